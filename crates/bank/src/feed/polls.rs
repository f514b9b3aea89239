//! What the archives have said since a read began, and what the books may therefore lack. Nothing here has sockets or clocks.
//!
//! Each read takes the next [`Question`]. Every archive is then asked for the rest of both its feeds, and its answer counts for all
//! the questions that were taken before it was asked. So reads that come together share a poll, and no read relies on an older one.
//!
//! An answer also names the payments that may be final and are in neither feed yet. A read about one of their accounts waits for a later
//! answer that no longer names them. So a payment that is stuck holds up no read about another account.

use std::collections::BTreeMap;
use std::convert::Infallible;

use tallyline_api::archive::Undecided;
use tallyline_poll::{Answer, Coverage, Need, Poll};
use tallyline_protocol::{PaymentId, PublicKey, Timestamp};

/// The number of a read, in the order in which reads came.
pub type Question = u64;

pub type Read = (Question, About);

/// Whose payments a read's answer rests on.
#[derive(Clone, Copy, Debug)]
pub enum About {
    /// Only the bank's own orders.
    Orders,
    Account(PublicKey),
    AllAccounts,
}

/// What one archive's two feeds covered, once the bank had saved all that they listed.
#[derive(Clone, Copy, Debug)]
pub struct Covered {
    pub credits: Coverage,
    pub exceptions: Coverage,
}

/// How asking one archive ended.
#[derive(Clone, Debug)]
pub enum Outcome {
    Answered(Covered, Vec<Undecided>),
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

#[derive(Clone, Debug, Default)]
struct Voice {
    /// Its last answer, with the last question for which that counts.
    answered: Option<(Question, Covered)>,
    /// The payments that it names, by account. Each has its date, and the last question that was answered without naming it.
    undecided: BTreeMap<(PublicKey, PaymentId), (Timestamp, Question)>,
    /// It is not awaited for any question up to this.
    failed: Question,
    is_slow: bool,
}

impl Voice {
    fn handle_answer(&mut self, question: Question, covered: Covered, undecided: Vec<Undecided>) {
        let before = self.answered.replace((question, covered)).map_or(0, |(until, _)| until);
        let row = |Undecided { id, account, issued_at }| {
            (
                (account.key, id),
                self.undecided.get(&(account.key, id)).copied().unwrap_or((issued_at, before)),
            )
        };
        (self.undecided, self.failed) = (undecided.into_iter().map(row).collect(), 0);
    }

    /// The date of the latest payment that it has named in every answer since the read came.
    fn undecided_until(&self, (question, about): Read) -> Option<Timestamp> {
        let rows = match about {
            About::Orders => return None,
            About::Account(key) => {
                self.undecided.range((key, PaymentId([0; 32]))..=(key, PaymentId([!0; 32])))
            }
            About::AllAccounts => self.undecided.range(..),
        };
        rows.filter(|(_, (_, before))| *before < question).map(|(_, &(issued_at, _))| issued_at).max()
    }

    fn covered(&self, question: Question) -> Option<Covered> {
        self.answered.filter(|&(until, _)| question <= until).map(|(_, covered)| covered)
    }
}

impl Polls {
    /// From now on these are the archives.
    pub fn handle_listing(&mut self, archives: &[PublicKey]) {
        self.0 = archives.iter().map(|it| (*it, self.0.get(it).cloned().unwrap_or_default())).collect();
    }

    /// An archive was asked when `question` was the latest.
    pub fn handle_outcome(&mut self, archive: PublicKey, question: Question, outcome: Outcome) {
        self.0.entry(archive).and_modify(|voice| match outcome {
            Outcome::Answered(covered, undecided) => voice.handle_answer(question, covered, undecided),
            Outcome::Failed => voice.failed = question,
            Outcome::Silent => voice.failed = Question::MAX,
        });
    }

    /// An archive is taking longer than a quick read waits, or has just taken less.
    pub fn handle_pace(&mut self, archive: PublicKey, is_slow: bool) {
        self.0.entry(archive).and_modify(|voice| voice.is_slow = is_slow);
    }

    /// Whether an archive has answered for a read, and would have to be asked again to say more.
    pub fn wants_another(&self, read: Read) -> bool {
        self.0.values().any(|voice| voice.covered(read.0).is_some() && voice.undecided_until(read).is_some())
    }

    /// The best that can be said for a read. That is `None` while an archive that is awaited could improve it.
    pub fn lack(&self, read: Read, awaited: Awaited) -> Option<Lack> {
        // A network without archives credits nothing, so the books have all that they will ever have.
        if self.0.is_empty() {
            return Some(Lack::Nothing);
        }
        let horizon = |need: Need, part: fn(Covered) -> Coverage| {
            let poll = self.poll(read, awaited, need.fresh(), part);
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
        read @ (question, _): Read,
        awaited: Awaited,
        need: Need,
        part: fn(Covered) -> Coverage,
    ) -> Poll<Infallible, ()> {
        let mut poll = Poll::of_word(self.0.len(), need);
        for (place, voice) in self.0.values().enumerate() {
            let is_over = question <= voice.failed || voice.is_slow && awaited == Awaited::Quick;
            let Some(covered) = voice.covered(question).map(part) else {
                if is_over {
                    poll.handle_answer(place, Err(()));
                }
                continue;
            };
            let undecided = voice.undecided_until(read);
            if undecided.is_none() || is_over || awaited == Awaited::None {
                let decided = Coverage::new(undecided, Coverage::ALL.complete_until, true);
                poll.handle_answer(place, Ok(Answer::Nothing(covered.and(decided))));
            }
        }
        poll
    }
}
