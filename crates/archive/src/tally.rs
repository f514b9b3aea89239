//! A bundle's tally: who has stamped it, where the proof is, and which of its payments need no more thought.
//!
//! Votes are kept for each bundle and not for each payment, which is what makes 18 million a second affordable.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    MAX_BUNDLE_PAYMENTS, Quorum, Record, Stamp, Timestamp, ValidatorIndex, ValidatorSet,
};

use crate::address::{Address, Bitmap, without};

/// One stamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ballot {
    pub validator: ValidatorIndex,
    /// The record or the imported receipt that proves it.
    pub source: Address,
    pub timestamp: Timestamp,
    /// Its record's stamps fill about so many times [`Ballot::WEIGHT_BYTES`], rounded down. Nearly always that is none.
    pub weight: u8,
    /// What the stamp leaves out, and what this validator had already voted for in this bundle.
    pub exclusions: Bitmap,
}

/// No two of its ballots have a vote of one validator for one payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Packed", into = "Packed")]
pub(crate) struct Tally {
    size: usize,
    ballots: Vec<Ballot>,
    /// The validators that have a ballot.
    voters: Bitmap,
    /// For each validator that has stamped the bundle again, the payments that it has not voted for. Only in memory.
    left: BTreeMap<ValidatorIndex, Bitmap>,
    /// Payments that no ballot covers, and those that are [set aside](Self::set_aside). They decide nothing, so however many there are, they cost no work.
    unvoted: Bitmap,
    validity: Validity,
    pub verdicts: Verdicts,
}

/// What the journal has said about a bundle's payments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Verdicts {
    /// Through this bundle or another.
    pub confirmed: Bitmap,
    pub dead: Bitmap,
    /// Forgeries that have gained no vote here since they were reviewed.
    pub invalid: Bitmap,
    /// For each void payment, how many of its votes here have been reported to its bank.
    pub reported: BTreeMap<usize, usize>,
    /// Payments that are confirmed, but perhaps not in a cut: by an imported receipt, or with the vote of a forker.
    pub awaits_logs: Bitmap,
    /// Payments that were found dead or contested, and have gained no vote here since.
    pub ruled_out: Bitmap,
}

/// Liars can forge payments in anyone's name. So a payment is listed under its payer when it is known to be valid, or before
/// that if it has the vote of a validator that is not known to vote for forgeries. Each liar can abuse that only until it is caught.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Validity {
    Unstamped,
    /// Only liars may have stamped the bundle, so a review must check it.
    Unchecked {
        unlisted: Bitmap,
    },
    /// By an honest validator, or by a review.
    Checked {
        forged: Bitmap,
    },
}

/// Whose stamps list a payment before it has been checked.
#[derive(Clone, Copy)]
pub(crate) struct Trust {
    pub quorum: Quorum,
    pub forgers: ValidatorSet,
    /// Then any stamp does, since the archive may once have answered from it.
    pub is_catching_up: bool,
}

/// What new stamps on a bundle mean for the index.
#[derive(Default)]
pub(crate) struct News {
    /// The payments that had no vote, and have one.
    pub voted: Bitmap,
    /// The payments that are now to be listed under their payers.
    pub listed: Bitmap,
    /// Those of the listed that have no vote.
    pub unvoted: Bitmap,
    /// The payments that a search by reference must now meet: see [`Tally::unsearchable`].
    pub searchable: Bitmap,
    /// The copies that have gained a vote and are forged, or may be. They list no payment, but their votes count for one.
    pub doubtful: Bitmap,
}

impl Ballot {
    pub const WEIGHT_BYTES: usize = 2048;

    pub fn weight_of(record: &Record) -> u8 {
        let bytes = |stamp: &Stamp| {
            34 + if stamp.ballot.exclusions().is_empty() { 0 } else { MAX_BUNDLE_PAYMENTS / 8 }
        };
        (record.stamps.iter().map(bytes).sum::<usize>() / Self::WEIGHT_BYTES).try_into().unwrap_or(u8::MAX)
    }

    pub fn covers(&self, index: usize) -> bool {
        !self.exclusions.contains(index)
    }
}

impl Tally {
    /// For a bundle of `size` payments, with room for a stamp from every validator.
    pub fn new(size: usize, quorum: Quorum) -> Self {
        Self {
            size,
            ballots: Vec::with_capacity(quorum.validators()),
            voters: Bitmap::default(),
            left: BTreeMap::new(),
            unvoted: (0..size).collect(),
            validity: Validity::Unstamped,
            verdicts: Verdicts::default(),
        }
    }

    /// Counts the votes of a stamp that are the validator's first in this bundle. A repeat changes nothing.
    pub fn add(&mut self, mut ballot: Ballot) {
        if self.voters.contains(ballot.validator.as_usize()) {
            let left = self.left.entry(ballot.validator).or_insert_with(|| {
                let mut left: Bitmap = (0..self.size).collect();
                let earlier = self.ballots.iter().filter(|earlier| earlier.validator == ballot.validator);
                earlier.for_each(|earlier| left.intersect(&earlier.exclusions));
                left
            });
            let before = left.clone();
            left.intersect(&ballot.exclusions);
            if *left == before {
                return;
            }
            ballot.exclusions.unite(&(0..self.size).filter(|&index| !before.contains(index)).collect());
        }
        if (0..self.size).any(|index| ballot.covers(index)) {
            self.unvoted.intersect(&ballot.exclusions);
            self.verdicts.ruled_out.intersect(&ballot.exclusions);
            self.verdicts.invalid.intersect(&ballot.exclusions);
            self.voters.insert(ballot.validator.as_usize());
            self.ballots.push(ballot);
        }
    }

    /// Adds ballots, and says what they mean for the index.
    pub fn add_all(&mut self, ballots: Vec<Ballot>, trust: Trust) -> News {
        let before = self.ballots.len();
        let news = self.noting_searchable(|tally| tally.count(ballots, trust));
        let has_gained = |&index: &usize| self.ballots[before..].iter().any(|ballot| ballot.covers(index));
        let doubtful = self.forged().cloned().unwrap_or_else(|| self.unlisted());
        News { doubtful: doubtful.iter().filter(has_gained).collect(), ..news }
    }

    /// All the payments are known to be valid, except the `forged`.
    pub fn mark_checked(&mut self, forged: &Bitmap) -> News {
        self.noting_searchable(|tally| tally.list_all_but(forged))
    }

    fn noting_searchable(&mut self, change: impl FnOnce(&mut Self) -> News) -> News {
        let (before, news) = (self.unsearchable(), change(self));
        News { searchable: without(&before, &self.unsearchable()), ..news }
    }

    /// A search by reference meets only the listed payments that have a vote and are not ruled out. A stranger can make any
    /// number of the others for nothing.
    fn unsearchable(&self) -> Bitmap {
        let mut all = self.unlisted();
        [&self.unvoted, &self.verdicts.ruled_out]
            .into_iter()
            .chain(self.forged())
            .for_each(|it| all.unite(it));
        all
    }

    fn count(&mut self, ballots: Vec<Ballot>, trust: Trust) -> News {
        let (unvoted, mut left) = (self.unvoted.clone(), self.unlisted());
        for ballot in ballots {
            if !trust.forgers.contains(ballot.validator) {
                left.intersect(&ballot.exclusions);
            }
            self.add(ballot);
        }
        let voted = without(&unvoted, &self.unvoted);
        if self.is_vouched_for(trust.quorum) {
            return News { voted, ..self.list_all_but(&Bitmap::default()) };
        }
        if matches!(self.validity, Validity::Checked { .. }) {
            return News { voted, ..News::default() };
        }
        let unlisted = if trust.is_catching_up { Bitmap::default() } else { left };
        News { voted, ..self.list(unlisted.clone(), Validity::Unchecked { unlisted }) }
    }

    fn list_all_but(&mut self, forged: &Bitmap) -> News {
        if self.forged().is_some() {
            return News::default();
        }
        self.list(forged.clone(), Validity::Checked { forged: forged.clone() })
    }

    /// The invalid payments, once those are known.
    pub fn forged(&self) -> Option<&Bitmap> {
        if let Validity::Checked { forged } = &self.validity { Some(forged) } else { None }
    }

    /// Whether it has stamps, and may have a forgery that has not been found.
    pub fn needs_check(&self) -> bool {
        matches!(self.validity, Validity::Unchecked { .. })
    }

    fn unlisted(&self) -> Bitmap {
        match &self.validity {
            Validity::Unstamped => (0..self.size).collect(),
            Validity::Unchecked { unlisted } => unlisted.clone(),
            Validity::Checked { .. } => Bitmap::default(),
        }
    }

    fn list(&mut self, except: Bitmap, validity: Validity) -> News {
        let listed = without(&self.unlisted(), &except);
        self.validity = validity;
        let mut unvoted = listed.clone();
        unvoted.intersect(&self.unvoted);
        News { listed, unvoted, ..News::default() }
    }

    /// Treats a payment as having no vote here, until it gains one. Its votes then all count again, and it is reviewed afresh.
    pub fn set_aside(&mut self, index: usize) {
        self.unvoted.insert(index);
        self.verdicts.invalid = self.verdicts.invalid.iter().filter(|&other| other != index).collect();
    }

    /// Whether it can be the tally of a bundle of `size` payments in this network.
    pub fn fits(&self, size: usize, quorum: Quorum) -> bool {
        self.size == size
            && self.ballots.iter().all(|ballot| ballot.validator.as_usize() < quorum.validators())
    }

    pub fn ballots(&self) -> &[Ballot] {
        &self.ballots
    }

    /// The votes for one payment, from different validators.
    pub fn votes(&self, index: usize) -> impl Iterator<Item = &Ballot> {
        self.ballots.iter().filter(move |ballot| ballot.covers(index))
    }

    pub fn voters(&self, index: usize) -> ValidatorSet {
        self.votes(index).map(|ballot| ballot.validator).collect()
    }

    /// Whether the payment has votes here that its bank has not been told of.
    pub fn has_unreported_votes(&self, index: usize) -> bool {
        self.votes(index).count() > self.verdicts.reported.get(&index).copied().unwrap_or(0)
    }

    /// Whether an honest validator has stamped the bundle, so that all its payments are valid.
    pub fn is_vouched_for(&self, quorum: Quorum) -> bool {
        self.voters.iter().count() > quorum.byzantine()
    }

    /// The payments with votes here that are not accounted for: undecided ones, and dead ones that have gained a vote.
    pub fn open(&self) -> impl Iterator<Item = usize> {
        (0..self.size).filter(|&index| self.is_open(index))
    }

    pub fn needs_review(&self) -> bool {
        self.needs_check() || !self.verdicts.awaits_logs.is_empty() || self.open().next().is_some()
    }

    pub fn is_open(&self, index: usize) -> bool {
        let Verdicts { confirmed, dead, invalid, .. } = &self.verdicts;
        !(confirmed.contains(index) || invalid.contains(index) || self.unvoted.contains(index))
            && (!dead.contains(index) || self.has_unreported_votes(index))
    }

    /// Stops awaiting the logs for the payments that have a quorum in this logged bundle without the `forkers`.
    pub fn note_logged(&mut self, quorum: Quorum, forkers: ValidatorSet) {
        let is_short = |&index: &usize| (self.voters(index) - forkers).len() < quorum.size();
        self.verdicts.awaits_logs = self.verdicts.awaits_logs.iter().filter(is_short).collect();
    }

    /// The open payments that have a quorum in this bundle alone.
    pub fn newly_confirmed(&self, quorum: Quorum) -> Bitmap {
        let Some(spare) = self.ballots.len().checked_sub(quorum.size()) else { return Bitmap::default() };
        let mut open = self.open().peekable();
        if open.peek().is_none() {
            return Bitmap::default();
        }
        let choosy: Vec<_> = self.ballots.iter().filter(|ballot| !ballot.exclusions.is_empty()).collect();
        open.filter(|&index| choosy.iter().filter(|ballot| !ballot.covers(index)).count() <= spare).collect()
    }
}

/// On disk, each ballot's address and time are the difference from the last's, which halves a tally's size.
#[derive(Serialize, Deserialize)]
struct Packed {
    size: usize,
    ballots: Vec<(ValidatorIndex, i64, i64, u8, Bitmap)>,
    unvoted: Bitmap,
    validity: Validity,
    verdicts: Verdicts,
}

impl From<Tally> for Packed {
    fn from(Tally { size, ballots, unvoted, validity, verdicts, .. }: Tally) -> Self {
        let step =
            |last: &mut u64, value: u64| value.wrapping_sub(std::mem::replace(last, value)).cast_signed();
        let (mut source, mut time) = (0, 0);
        let pack = |ballot: Ballot| {
            (
                ballot.validator,
                step(&mut source, ballot.source.0),
                step(&mut time, ballot.timestamp.0),
                ballot.weight,
                ballot.exclusions,
            )
        };
        Self { size, ballots: ballots.into_iter().map(pack).collect(), unvoted, validity, verdicts }
    }
}

impl TryFrom<Packed> for Tally {
    type Error = &'static str;
    fn try_from(Packed { size, ballots, unvoted, validity, verdicts }: Packed) -> Result<Self, Self::Error> {
        if size > MAX_BUNDLE_PAYMENTS
            || ballots.iter().any(|ballot| ballot.0.as_usize() >= MAX_BUNDLE_PAYMENTS)
        {
            return Err("a position or a validator does not fit in a bitmap");
        }
        let (mut source, mut time) = (0u64, 0u64);
        let unpack = |(validator, source_step, time_step, weight, exclusions)| {
            (source, time) = (source.wrapping_add_signed(source_step), time.wrapping_add_signed(time_step));
            Ballot { validator, source: Address(source), timestamp: Timestamp(time), weight, exclusions }
        };
        let ballots: Vec<_> = ballots.into_iter().map(unpack).collect();
        let voters = ballots.iter().map(|ballot| ballot.validator.as_usize()).collect();
        Ok(Self { size, ballots, voters, left: BTreeMap::new(), unvoted, validity, verdicts })
    }
}
