//! One question to all the listed archives, and what their answers come to.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;

use crate::coverage::{Coverage, Need};
use crate::majority::{is_majority, majority};

/// What one archive says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<T = Infallible> {
    /// It gave what was sought, and the caller has verified the proof.
    Found(T),
    /// It has nothing, or nothing beyond what it has listed, in this part of history.
    Nothing(Coverage),
}

/// What a poll comes to. `E` is the caller's error for an archive that gave no answer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Verdict<T = Infallible, E = ()> {
    /// One archive proved it.
    Found(T),
    /// A majority of the archives ruled it out.
    Absent(Absent),
    /// Neither. This never means that the thing did not happen.
    Unknown(Unknown<E>),
}

impl<T, E> Verdict<T, E> {
    /// The majority's word, if that is the verdict.
    pub fn absent(&self) -> Option<&Absent> {
        if let Self::Absent(absent) = self { Some(absent) } else { None }
    }

    /// The majority's word, if each of them was also [fresh](Coverage::is_fresh).
    pub fn basis(&self) -> Option<Basis> {
        self.absent().filter(|it| it.0.is_fresh).map(|_| Basis(()))
    }
}

/// Shows that a majority of the archives have given all that was final when they were asked. Nothing else lets a wallet say that
/// a bill is unpaid, that an earlier payment has not gone back, or that a list is whole. Only a [`Verdict`] gives one, where there
/// are archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis(());

impl Basis {
    /// Where no archive is `listed`, nobody could know more than the wallet does.
    pub fn without_archives<A>(listed: &[A]) -> Option<Self> {
        listed.is_empty().then_some(Self(()))
    }
}

/// The word of a majority of the listed archives that there is nothing more. Only a [`Poll`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Absent(Coverage);

impl Absent {
    /// What every archive of that majority covers. It meets the poll's [`Need`], and may go beyond it.
    pub fn coverage(&self) -> Coverage {
        self.0
    }
}

/// What is known when a poll ends undecided.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unknown<E = ()> {
    /// What stood in the way.
    pub why: Why,
    /// How many archives answered, whatever their answers covered.
    pub heard: usize,
    /// What all the archives cover, if every one answered. Nobody then has more to show, even if history is lost.
    pub of_all: Option<Coverage>,
    /// The error of the first in the list that failed, so that a message does not depend on which failed sooner.
    pub failure: Option<E>,
}

/// Why a poll is undecided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Why {
    /// No archive is listed.
    NoArchive,
    /// So many archives have lost history that matters that the rest are no majority. Waiting does not help.
    Lost,
    /// A majority hold that history and have answered, but too few of them are up to date.
    Behind,
    /// Too few archives have answered.
    TooFew,
}

#[derive(Clone, Copy, Debug)]
enum Voice {
    Awaited,
    Failed,
    Nothing(Coverage),
}

/// Counts the archives' answers to one question. An archive is named by its place in the list that was taken when the question
/// was put.
#[derive(Debug)]
pub struct Poll<T = Infallible, E = ()> {
    need: Need,
    voices: Vec<Voice>,
    /// Whether an archive may bring a proof, and so is worth waiting for even when no majority can be had.
    seeks_proof: bool,
    found: Option<T>,
    failures: BTreeMap<usize, E>,
}

impl<E> Poll<Infallible, E> {
    /// A poll that wants only the archives' word. It is decided as soon as a majority is out of reach, so a caller that can use
    /// [`Unknown::of_all`] needs [`Poll::new`].
    pub fn of_word(listed: usize, need: Need) -> Self {
        Self { seeks_proof: false, ..Self::new(listed, need) }
    }
}

impl<T, E> Poll<T, E> {
    /// A poll of so many `listed` archives, any of which may bring a proof.
    pub fn new(listed: usize, need: Need) -> Self {
        Self {
            need,
            voices: vec![Voice::Awaited; listed],
            seeks_proof: true,
            found: None,
            failures: BTreeMap::new(),
        }
    }

    /// The verdict on answers that are already in hand: one for each listed archive, with an error for each that gave none.
    pub fn judge(need: Need, answers: impl IntoIterator<Item = Result<Answer<T>, E>>) -> Verdict<T, E> {
        let answers = Vec::from_iter(answers);
        let mut poll = Self::new(answers.len(), need);
        answers.into_iter().enumerate().for_each(|(archive, answer)| poll.handle_answer(archive, answer));
        poll.end()
    }

    /// An archive has answered, or has failed to. A later answer replaces its earlier one, but a failure takes nothing back.
    pub fn handle_answer(&mut self, archive: usize, answer: Result<Answer<T>, E>) {
        let voice = &mut self.voices[archive];
        match answer {
            Ok(Answer::Found(found)) => drop(self.found.get_or_insert(found)),
            Ok(Answer::Nothing(coverage)) => *voice = Voice::Nothing(coverage),
            Err(error) => {
                self.failures.insert(archive, error);
                if matches!(voice, Voice::Awaited) {
                    *voice = Voice::Failed;
                }
            }
        }
    }

    /// Whether there is no reason to wait for the archives that have yet to answer.
    pub fn is_decided(&self) -> bool {
        let awaited = self.voices.iter().filter(|it| matches!(it, Voice::Awaited)).count();
        let (listed, meeting) = (self.voices.len(), self.count(|it| it.meets(self.need)));
        let suiting = self.count(|it| it.suits(self.need));
        let is_enough = is_majority(suiting, listed)
            || (is_majority(meeting, listed) && !is_majority(suiting + awaited, listed));
        let is_hopeless = !self.seeks_proof && !is_majority(meeting + awaited, listed);
        self.found.is_some() || is_enough || awaited == 0 || is_hopeless
    }

    /// The verdict on the answers so far. A caller that stops waiting early gets `Unknown`, never `Absent`.
    pub fn end(mut self) -> Verdict<T, E> {
        if let Some(found) = self.found.take() {
            return Verdict::Found(found);
        }
        let listed = self.voices.len();
        let can_suit = is_majority(self.count(|it| it.suits(self.need)), listed);
        let counts = if can_suit { Coverage::suits } else { Coverage::meets };
        let mut meeting = Vec::from_iter(self.answers().filter(|&it| counts(it, self.need)));
        // The majority is of those that have come furthest, so that a slow archive does not hold the coverage down.
        meeting.sort_by_key(|it| Reverse(it.complete_until));
        if let Some(best) = meeting.get(..majority(listed)) {
            return Verdict::Absent(Absent(best.iter().copied().fold(Coverage::ALL, Coverage::and)));
        }
        let (heard, whole) = (self.answers().count(), self.count(|it| it.is_whole_for(self.need)));
        let why = match listed {
            0 => Why::NoArchive,
            _ if !is_majority(listed - (heard - whole), listed) => Why::Lost,
            _ if is_majority(whole, listed) => Why::Behind,
            _ => Why::TooFew,
        };
        let of_all = self.answers().reduce(Coverage::and).filter(|_| heard == listed);
        Verdict::Unknown(Unknown { why, heard, of_all, failure: self.failures.into_values().next() })
    }

    fn answers(&self) -> impl Iterator<Item = Coverage> {
        self.voices.iter().filter_map(|voice| if let Voice::Nothing(it) = voice { Some(*it) } else { None })
    }

    fn count(&self, holds: impl Fn(&Coverage) -> bool) -> usize {
        self.answers().filter(holds).count()
    }
}
