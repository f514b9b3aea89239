//! One payment's votes, merged over its bundles, and what they say about time.

use rayon::prelude::*;
use tallyline_protocol::{Quorum, Sway, Timestamp};

use super::offence::{Ballot, Offence, Offences};
use super::sightings::Sighting;
use super::stamps::Cast;
use super::{Entry, State};
use crate::cut::Cut;

/// Counts votes under a series of cuts.
pub(super) struct Counter<'a> {
    pub quorum: Quorum,
    cuts: &'a [&'a Cut],
    heads: Vec<Timestamp>,
    bundles: &'a [&'a [Cast]],
    /// For each bundle, the standing of a payment that all its stamps cover, if there is nothing more to say.
    shared: Vec<Option<Standing>>,
}

/// A payment, and each validator's first vote for it.
pub(super) struct Tally<'a> {
    pub payment: &'a Sighting,
    pub ballots: Vec<Option<Ballot<'a>>>,
}

#[derive(Clone, Copy)]
struct Standing {
    votes: u16,
    timestamp: Option<Timestamp>,
    sway: Sway,
    confirmed_by: Option<u32>,
}

impl<'a> Counter<'a> {
    pub fn new(quorum: Quorum, cuts: &'a [&'a Cut], bundles: &'a [&'a [Cast]]) -> Self {
        let heads = cuts.last().expect("callers give a cut").timestamps();
        let mut counter = Self { quorum, cuts, heads, bundles, shared: Vec::new() };
        let shared = |casts: &&[Cast]| {
            let once_each = casts.is_sorted_by(|a, b| a.validator < b.validator);
            let whole = casts.iter().all(|cast| cast.exclusions.is_empty());
            (once_each && whole).then(|| counter.standing(casts.iter()))
        };
        counter.shared = bundles.par_iter().map(shared).collect();
        counter
    }

    /// The votes for a payment at one place.
    pub fn ballots(&self, sighting: &'a Sighting) -> impl Iterator<Item = Ballot<'a>> + use<'a> {
        let casts = self.bundles[sighting.bundle].iter().filter(|cast| cast.covers(sighting.index));
        casts.map(|cast| Ballot { cast, index: sighting.index })
    }

    /// Merges the votes for all the copies of one valid payment. A validator's first is the one that counts.
    pub fn tally(&self, copies: &[&'a Sighting], offences: &mut Offences<'a>) -> Tally<'a> {
        let mut ballots = vec![None; self.quorum.validators()];
        for ballot in copies.iter().flat_map(|copy| self.ballots(copy)) {
            let slot: &mut Option<Ballot> = &mut ballots[ballot.cast.validator.as_usize()];
            if let Some(other) = *slot
                && !ballot.is_indistinguishable_from(&other)
            {
                offences.note(Offence::DoubleVote(other, ballot));
            }
            if slot.is_none_or(|other| ballot.place() < other.place()) {
                *slot = Some(ballot);
            }
        }
        Tally { payment: copies[0], ballots }
    }

    /// The entry of a tallied payment, which is `otherwise` unless it is confirmed.
    pub fn entry(&self, tally: &Tally, otherwise: impl FnOnce() -> State) -> Entry {
        let standing = self.standing(tally.ballots.iter().flatten().map(|ballot| ballot.cast));
        standing.entry(tally.payment, standing.timestamp.map_or_else(otherwise, |_| State::Confirmed))
    }

    /// The usual case, at no cost for each validator: a payment's only copy is in a bundle that a quorum
    /// stamped whole. This gives what [`Self::tally`] and [`Self::entry`] would.
    pub fn shortcut(&self, only_copy: &Sighting) -> Option<Entry> {
        let standing = self.shared[only_copy.bundle].filter(|standing| standing.timestamp.is_some())?;
        Some(standing.entry(only_copy, State::Confirmed))
    }

    /// `casts` has at most one stamp of each validator.
    fn standing<'c>(&self, casts: impl Iterator<Item = &'c Cast>) -> Standing {
        let mut timestamps = vec![None; self.quorum.validators()];
        let mut first_cuts = Vec::with_capacity(self.quorum.validators());
        for cast in casts {
            timestamps[cast.validator.as_usize()] = Some(cast.timestamp);
            first_cuts.push(self.cuts.partition_point(|cut| cut.end(cast.validator) <= cast.sequence) as u32);
        }
        first_cuts.sort_unstable();
        Standing {
            votes: first_cuts.len() as u16,
            timestamp: self.quorum.confirmed(&timestamps),
            sway: self.quorum.sway(&timestamps, &self.heads),
            confirmed_by: first_cuts.get(self.quorum.size() - 1).copied(),
        }
    }
}

impl Standing {
    fn entry(self, &Sighting { id, payer, payee, range, .. }: &Sighting, state: State) -> Entry {
        let Self { votes, timestamp, sway, confirmed_by } = self;
        Entry { id, payer, payee, range, state, votes, timestamp, sway, confirmed_by }
    }
}
