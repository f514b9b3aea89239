//! What the archives have said since a read began, and what the books may therefore lack. Nothing here has sockets or clocks.
//!
//! Each read takes the next [`Question`]. Every archive is then asked for the rest of both its feeds, and its answer counts for all
//! the questions that were taken before it was asked. So reads that come together share a poll, and no read relies on an older one.

use std::collections::BTreeMap;
use std::convert::Infallible;

use tallyline_poll::{Answer, Coverage, Need, Poll};
use tallyline_protocol::{PublicKey, Timestamp};

/// The number of a read, in the order in which reads came.
pub type Question = u64;

/// What one archive's two feeds covered, once the bank had saved all that they listed.
#[derive(Clone, Copy, Debug)]
pub struct Covered {
    pub credits: Coverage,
    pub exceptions: Coverage,
}

/// How asking one archive ended.
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    Answered(Covered),
    /// It is down, is behind, or has listed what it does not prove.
    Failed,
    /// It took too long. No read waits for it until it has answered or failed again.
    Silent,
}

/// Which archives a read waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    None,
    /// For a read that can be answered with a horizon.
    Quick,
    /// For a read that would otherwise be refused.
    SlowToo,
}

/// What the books may lack of the payments that were final when a read began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Nothing,
    /// Only releases of dead payments that were issued by this time.
    ReleasesUntil(Timestamp),
    /// Payments that were issued by this time, since too many archives may have lost them.
    PaymentsUntil(Timestamp),
    /// Too few archives have answered.
    Anything,
}

/// The latest word of each listed archive.
#[derive(Debug, Default)]
pub struct Polls(BTreeMap<PublicKey, Voice>);

#[derive(Clone, Copy, Debug, Default)]
struct Voice {
    /// Its last answer, with the last question for which that counts.
    answered: Option<(Question, Covered)>,
    /// It is not awaited for any question up to this.
    failed: Question,
    is_slow: bool,
}

impl Polls {
    /// From now on these are the archives.
    pub fn handle_listing(&mut self, archives: &[PublicKey]) {
        self.0 = archives.iter().map(|it| (*it, self.0.get(it).copied().unwrap_or_default())).collect();
    }

    /// An archive was asked when `question` was the latest.
    pub fn handle_outcome(&mut self, archive: PublicKey, question: Question, outcome: Outcome) {
        self.0.entry(archive).and_modify(|voice| match outcome {
            Outcome::Answered(covered) => (voice.answered, voice.failed) = (Some((question, covered)), 0),
            Outcome::Failed => voice.failed = question,
            Outcome::Silent => voice.failed = Question::MAX,
        });
    }

    /// An archive is taking longer than a quick read waits, or has just taken less.
    pub fn handle_pace(&mut self, archive: PublicKey, is_slow: bool) {
        self.0.entry(archive).and_modify(|voice| voice.is_slow = is_slow);
    }

    /// The best that can be said for a read. That is `None` while an archive that is awaited could improve it.
    pub fn lack(&self, question: Question, awaited: Awaited) -> Option<Lack> {
        // A network without archives credits nothing, so the books have all that they will ever have.
        if self.0.is_empty() {
            return Some(Lack::Nothing);
        }
        let horizon = |need: Need, part: fn(Covered) -> Coverage| {
            let poll = self.poll(question, awaited, need.fresh(), part);
            (poll.is_decided() || awaited == Awaited::None)
                .then(|| poll.end().absent().map(|it| it.coverage().horizon()))
        };
        let (whole, both) = (Need::since(Timestamp::ZERO), |it: Covered| it.credits.and(it.exceptions));
        if horizon(whole, both)?.is_some() {
            return Some(Lack::Nothing);
        }
        // A credit that an archive may lack gives a horizon to both its feeds.
        let has_credits = horizon(whole, |it| it.credits)?.is_some();
        Some(match horizon(Need::ANY, both)?.flatten() {
            Some(time) if has_credits => Lack::ReleasesUntil(time),
            Some(time) => Lack::PaymentsUntil(time),
            None => Lack::Anything,
        })
    }

    fn poll(
        &self,
        question: Question,
        awaited: Awaited,
        need: Need,
        part: fn(Covered) -> Coverage,
    ) -> Poll<Infallible, ()> {
        let mut poll = Poll::of_word(self.0.len(), need);
        for (place, voice) in self.0.values().enumerate() {
            match voice.answered.filter(|&(until, _)| question <= until) {
                Some((_, covered)) => poll.handle_answer(place, Ok(Answer::Nothing(part(covered)))),
                None if question <= voice.failed || voice.is_slow && awaited == Awaited::Quick => {
                    poll.handle_answer(place, Err(()))
                }
                None => {}
            }
        }
        poll
    }
}
