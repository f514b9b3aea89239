//! What the archives have said since a read began, and what the books may therefore lack. Nothing here has sockets or clocks.
//!
//! Each read takes the next [`Question`]. Every archive is then asked for the rest of both its feeds, and its answer counts for all
//! the questions that were taken before it was asked. So reads that come together share a poll, and no read relies on an older one.
//!
//! An answer also says whether payments may be final that are in neither feed yet: for the whole bank, and for each account that the poll
//! named. A read waits until those that were there when it came have ended. So a payment that is stuck holds up no read about another
//! account, and a busy account needs no quiet moment.

use std::collections::BTreeMap;
use std::convert::Infallible;

use tallyline_api::archive::{KeyPrefix, MAX_NAMED_ACCOUNTS, NamedAccounts, Undecided};
use tallyline_poll::{Answer, Coverage, Need, Poll};
use tallyline_protocol::{PublicKey, Timestamp};

/// The number of a read, in the order in which reads came.
pub type Question = u64;

/// The horizon of an archive that has an undecided payment for a read. Any date may be that payment's.
const UNDATED: Timestamp = Timestamp(u64::MAX - 1);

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
    /// It has the accounts that the poll named, and what the archive said of those and of the bank.
    Answered(Covered, NamedAccounts, Vec<Undecided>),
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
    /// Payments that are undecided, and may be final.
    Undecided,
    /// Too few archives have answered.
    Anything,
}

/// The reads that are waiting, and the latest word of each listed archive.
#[derive(Debug, Default)]
pub struct Polls {
    reads: BTreeMap<Question, About>,
    voices: BTreeMap<PublicKey, Voice>,
}

#[derive(Clone, Debug, Default)]
struct Voice {
    /// Its last answer, with the last question for which that counts.
    answered: Option<(Question, Covered)>,
    /// The reads that it has answered, and for which it still has undecided payments.
    waits: BTreeMap<Question, Wait>,
    /// It is not awaited for any question up to this.
    failed: Question,
    is_slow: bool,
}

/// No payment that was final when a read came has a place above `newest`, in this run of the archive.
#[derive(Clone, Copy, Debug)]
struct Wait {
    run: Option<u64>,
    newest: u64,
    /// The last poll that named the read's account, or 0.
    named_in: Question,
}

impl About {
    fn prefix(self) -> Option<KeyPrefix> {
        if let Self::Account(key) = &self { Some(key.into()) } else { None }
    }
}

impl Wait {
    /// What is left to wait for after an answer with this item, if anything.
    fn after(before: Option<Self>, item: Option<&Undecided>) -> Option<Self> {
        let &Undecided { run, oldest, newest, .. } = item?;
        let newest = before.filter(|it| it.run == run).map_or(newest, |it| it.newest.min(newest));
        (oldest <= newest).then(|| Self { run, newest, named_in: before.map_or(0, |it| it.named_in) })
    }
}

impl Voice {
    fn handle_answer(
        &mut self,
        reads: &BTreeMap<Question, About>,
        (question, covered): (Question, Covered),
        named: &NamedAccounts,
        items: &[Undecided],
    ) {
        let items = BTreeMap::from_iter(items.iter().map(|it| (it.prefix, it)));
        let wait = |(&read, &about): (&Question, &About)| {
            let of_bank = Wait::after(self.waits.get(&read).copied(), items.get(&None).copied())?;
            // An archive of an earlier release gives no run, and takes no notice of the names.
            let Some(prefix) = about.prefix().filter(|it| named.0.contains(it) && of_bank.run.is_some())
            else {
                return Some((read, of_bank));
            };
            let of_account = Wait::after(Some(of_bank), items.get(&Some(prefix)).copied())?;
            Some((read, Wait { named_in: question, ..of_account }))
        };
        let is_open =
            |&(&read, about): &(&Question, &About)| !matches!(about, About::Orders) && self.is_open(read);
        self.waits = reads.range(..=question).filter(is_open).filter_map(wait).collect();
        self.answered = Some((question, covered));
        self.failed = 0;
    }

    /// Whether it could say more for a read.
    fn is_open(&self, read: Question) -> bool {
        self.covered(read).is_none() || self.waits.contains_key(&read)
    }

    fn covered(&self, question: Question) -> Option<Covered> {
        self.answered.filter(|&(until, _)| question <= until).map(|(_, covered)| covered)
    }
}

impl Polls {
    /// From now on these are the archives.
    pub fn handle_listing(&mut self, archives: &[PublicKey]) {
        self.voices =
            archives.iter().map(|it| (*it, self.voices.get(it).cloned().unwrap_or_default())).collect();
    }

    /// A read has come. No archive may be asked for its question before this.
    pub fn handle_read(&mut self, read: Question, about: About) {
        self.reads.insert(read, about);
    }

    /// A read has been answered, or its caller has left.
    pub fn handle_end(&mut self, read: Question) {
        self.reads.remove(&read);
    }

    /// The accounts that an archive's next poll names. If too many reads wait for it, those that have gone longest unnamed come first.
    pub fn to_name(&self, archive: &PublicKey) -> NamedAccounts {
        let Some(voice) = self.voices.get(archive) else { return NamedAccounts::default() };
        let turn = |(read, about): (&Question, &About)| {
            Some((voice.waits.get(read).map_or(0, |it| it.named_in), *read, about.prefix()?))
        };
        let mut turns = Vec::from_iter(self.reads.iter().filter(|it| voice.is_open(*it.0)).filter_map(turn));
        turns.sort_unstable();
        let mut named = NamedAccounts::default();
        for (_, _, prefix) in turns {
            if named.0.len() < MAX_NAMED_ACCOUNTS {
                named.0.insert(prefix);
            }
        }
        named
    }

    /// An archive was asked when `question` was the latest.
    pub fn handle_outcome(&mut self, archive: PublicKey, question: Question, outcome: Outcome) {
        self.voices.entry(archive).and_modify(|voice| match outcome {
            Outcome::Answered(covered, named, items) => {
                voice.handle_answer(&self.reads, (question, covered), &named, &items)
            }
            Outcome::Failed => voice.failed = question,
            Outcome::Silent => voice.failed = Question::MAX,
        });
    }

    /// An archive is taking longer than a quick read waits, or has just taken less.
    pub fn handle_pace(&mut self, archive: PublicKey, is_slow: bool) {
        self.voices.entry(archive).and_modify(|voice| voice.is_slow = is_slow);
    }

    /// Whether an archive has answered for a read, and would have to be asked again to say more.
    pub fn wants_another(&self, read: Question) -> bool {
        self.voices.values().any(|voice| voice.waits.contains_key(&read))
    }

    /// The best that can be said for a read. That is `None` while an archive that is awaited could improve it.
    pub fn lack(&self, read: Question, awaited: Awaited) -> Option<Lack> {
        // A network without archives credits nothing, so the books have all that they will ever have.
        if self.voices.is_empty() {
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
            Some(UNDATED) if !has_credits => Lack::Undecided,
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
        let mut poll = Poll::of_word(self.voices.len(), need);
        for (place, voice) in self.voices.values().enumerate() {
            let is_over = question <= voice.failed || voice.is_slow && awaited == Awaited::Quick;
            let Some(covered) = voice.covered(question).map(part) else {
                if is_over {
                    poll.handle_answer(place, Err(()));
                }
                continue;
            };
            let undecided = voice.waits.contains_key(&question).then_some(UNDATED);
            if undecided.is_none() || is_over || awaited == Awaited::None {
                let decided = Coverage::new(undecided, Coverage::ALL.complete_until, true);
                poll.handle_answer(place, Ok(Answer::Nothing(covered.and(decided))));
            }
        }
        poll
    }
}
