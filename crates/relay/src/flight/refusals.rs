//! Why validators leave payments out, and when that is reason enough to give up on one.
//!
//! Refusals are unsigned hints, and liars may send any. So nothing is given up until more than n − α validators
//! have refused it or are away, which leaves no quorum, and `Overlaps`, after which a wallet stops retrying, takes that many
//! who all say so.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::wire::{Failure, Refusal};
use tallyline_protocol::{BankRefusal, Quorum, Range};

use super::positions::Positions;

/// Each validator has holes of its own, so a wallet is told a few of each: the liars' cannot crowd out the rest.
const HOLES_FROM_ONE_VALIDATOR: usize = 16;
const MAX_HOLES: usize = 512;

#[derive(Debug, Default)]
struct Reasons {
    overlaps: usize,
    early: usize,
    banks: BTreeMap<BankRefusal, usize>,
    too_many_holes: usize,
    holes: BTreeSet<Range>,
}

/// By position.
#[derive(Debug, Default)]
pub(super) struct Refusals(BTreeMap<usize, Reasons>);

impl Refusals {
    /// Adds all of one validator's refusals, as far as they concern `open` payments.
    pub fn add(&mut self, mut refusals: Vec<(u16, Refusal)>, open: Positions) {
        refusals.retain(|&(position, _)| open.contains(usize::from(position)));
        refusals.sort_by_key(|&(position, _)| position);
        refusals.dedup_by_key(|(position, _)| *position);
        for (position, refusal) in refusals {
            let reasons = self.0.entry(usize::from(position)).or_default();
            match refusal {
                Refusal::OutOfTurn | Refusal::OwnYesNeeded | Refusal::ProposalQuota => {}
                Refusal::Overlaps | Refusal::BelowFloor => reasons.overlaps += 1,
                Refusal::Early => reasons.early += 1,
                Refusal::Bank(reason) => *reasons.banks.entry(reason).or_default() += 1,
                Refusal::TooManyHoles(holes) => {
                    reasons.too_many_holes += 1;
                    let room = HOLES_FROM_ONE_VALIDATOR.min(MAX_HOLES - reasons.holes.len());
                    reasons.holes.extend(holes.into_iter().take(room));
                }
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The `open` payments that cannot get a quorum, now that this many validators have answered and this many of
    /// the others are `away`.
    pub fn hopeless(
        &self,
        quorum: Quorum,
        answers: usize,
        away: usize,
        open: Positions,
    ) -> Vec<(usize, Failure)> {
        let spare = quorum.validators() - quorum.size();
        let verdict = |reasons: &Reasons| {
            let refused = reasons.overlaps
                + reasons.early
                + reasons.too_many_holes
                + reasons.banks.values().sum::<usize>();
            if reasons.overlaps > spare {
                Some(Failure::Overlaps)
            } else if answers < quorum.size() {
                // Mixed reasons wait for a quorum's answers, lest a few quick liars choose which is reported.
                None
            } else if reasons.too_many_holes > 0 && refused + away > spare {
                // The wallet can mend holes now, and need not wait for anyone to come back.
                Some(Failure::TooManyHoles(reasons.holes.iter().copied().collect()))
            } else {
                let commonest = reasons
                    .banks
                    .iter()
                    .filter(|&(_, &count)| count > reasons.early)
                    .max_by_key(|&(_, count)| count);
                (refused > spare)
                    .then(|| commonest.map_or(Failure::Early, |(&reason, _)| Failure::Bank(reason)))
            }
        };
        (self.0.iter().filter(|&(&position, _)| open.contains(position)))
            .filter_map(|(&position, reasons)| Some((position, verdict(reasons)?)))
            .collect()
    }
}
