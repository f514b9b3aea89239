//! Why validators give payments no yes, and when that is reason enough to give up on one.
//!
//! Refusals are unsigned hints, and liars may send any, or say no to anything. So nothing is given up until more than n − α
//! validators have done so or are away, which leaves no quorum of yeses, nor while it may yet get a quorum of noes.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::wire::{Failure, Refusal};
use tallyline_protocol::{BankRefusal, Choice, Quorum, Range};

use super::positions::Positions;
use super::tally::{Tally, fate};

/// Each validator has holes of its own, so a wallet is told a few of each: the liars' cannot crowd out the rest.
const HOLES_FROM_ONE_VALIDATOR: usize = 16;
pub(crate) const MAX_HOLES: usize = 512;

/// How far the validators have come with a bundle.
#[derive(Clone, Copy, Debug)]
pub(super) struct Turnout {
    pub answers: usize,
    /// How many of the others have no link, are silent, or are ignored.
    pub gone: usize,
    /// How many of the others have no link, are behind, or are ignored.
    pub away: usize,
    /// Whether some answer has votes that cannot be counted yet, and may be soon.
    pub awaits_cited_votes: bool,
}

#[derive(Debug, Default)]
struct Reasons {
    overlaps: usize,
    early: usize,
    banks: BTreeMap<BankRefusal, usize>,
    too_many_holes: usize,
    holes: BTreeSet<Range>,
}

#[derive(Debug, Default)]
pub(super) struct Refusals {
    /// By position.
    reasons: BTreeMap<usize, Reasons>,
    /// The payments that have a refusal or a no.
    opposed: Positions,
}

impl Refusals {
    /// Adds all of one validator's refusals and `noes`, as far as they concern `open` payments. It counts once against each.
    pub fn add(&mut self, refusals: Vec<(u16, Refusal)>, noes: Positions, open: Positions) {
        let mut opposed = noes;
        for (position, refusal) in refusals.into_iter().map(|(position, it)| (usize::from(position), it)) {
            if !open.contains(position) || !opposed.insert(position) {
                continue;
            }
            let reasons = self.reasons.entry(position).or_default();
            match refusal {
                Refusal::Overlaps | Refusal::BelowFloor => reasons.overlaps += 1,
                Refusal::Early => reasons.early += 1,
                Refusal::Bank(reason) => *reasons.banks.entry(reason).or_default() += 1,
                Refusal::TooManyHoles(holes) => {
                    reasons.too_many_holes += 1;
                    let room = HOLES_FROM_ONE_VALIDATOR.min(MAX_HOLES - reasons.holes.len());
                    reasons.holes.extend(holes.into_iter().take(room));
                }
                // These answer proposals, which a relay never makes.
                Refusal::OutOfTurn | Refusal::OwnYesNeeded | Refusal::ProposalQuota | Refusal::BallotFull => {
                }
            }
        }
        self.opposed = self.opposed | opposed;
    }

    /// Whether anyone opposes any of these payments.
    pub fn concern(&self, payments: Positions) -> bool {
        !(self.opposed & payments).is_empty()
    }

    /// The `open` payments that can get neither proof.
    pub fn hopeless(
        &self,
        quorum: Quorum,
        turnout: Turnout,
        votes: &Tally,
        open: Positions,
        is_cancel: impl Fn(usize) -> bool,
    ) -> Vec<(usize, Failure)> {
        let none = Reasons::default();
        let failure = |position| {
            let reasons = self.reasons.get(&position).unwrap_or(&none);
            let [yeses, noes] = [Choice::Yes, Choice::No].map(|choice| votes.count(choice, position));
            Some((position, reasons.failure(quorum, turnout, yeses, noes, is_cancel(position))?))
        };
        (self.opposed & open).iter().filter_map(failure).collect()
    }
}

impl Reasons {
    fn failure(
        &self,
        quorum: Quorum,
        Turnout { answers, gone, away, awaits_cited_votes }: Turnout,
        yeses: usize,
        noes: usize,
        is_cancel: bool,
    ) -> Option<Failure> {
        let spare = quorum.validators() - quorum.size();
        let holes = || Failure::TooManyHoles(self.holes.iter().copied().collect());
        if self.overlaps > spare {
            // A cancel that can get no receipt still needs the other validators' yeses for a release. So its payer must hear of
            // their holes, however slow they are to name them.
            if is_cancel && answers + gone.max(away) < quorum.validators() {
                return None;
            }
            return Some(if is_cancel && self.too_many_holes > 0 { holes() } else { Failure::Overlaps });
        }
        let may_die = fate(quorum, 0, noes + quorum.validators() - answers - gone).is_final();
        // Mixed reasons wait for a quorum's answers, lest a few quick liars choose which is reported.
        if answers < quorum.size() || may_die {
            return None;
        }
        let for_good = noes + self.overlaps;
        let opposed = for_good + self.early + self.too_many_holes + self.banks.values().sum::<usize>();
        // Count every answer without a yes as unhelpful. A liar need not refuse a payment: it can say nothing of it, or sign
        // falsely.
        let unhelpful = if awaits_cited_votes { opposed } else { opposed.max(answers.saturating_sub(yeses)) };
        if for_good > spare {
            Some(Failure::Split)
        } else if self.too_many_holes > 0 && unhelpful + away > spare {
            // The wallet can mend holes now, and need not wait for anyone to come back.
            Some(holes())
        } else if for_good + gone > spare {
            Some(Failure::Split)
        } else {
            let commonest =
                self.banks.iter().filter(|&(_, &count)| count > self.early).max_by_key(|&(_, count)| count);
            (opposed > spare).then(|| commonest.map_or(Failure::Early, |(&reason, _)| Failure::Bank(reason)))
        }
    }
}
