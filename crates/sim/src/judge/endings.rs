//! Each payment has one end, and comes to it in time.

use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Fate, PaymentId, Release, Round, Standing};

use super::reports::Report;
use super::{Judge, Promise};
use crate::address::Address;
use crate::dice::ms;
use crate::setting::RECOVERY;

/// How long a payment may stay open after its deadline, or after a rival's first vote.
const ENDING: Duration = ms(5000);

impl Judge {
    /// An honest archive holds the payment's proof.
    pub fn ended(&mut self, by: Address, id: PaymentId, Standing { fate, round }: Standing, now: Duration) {
        if fate == Fate::Dead {
            self.called_dead(by, id);
        } else {
            self.require(self.votes.is_confirmable(&id), Promise::P1, || format!("{by:?} confirms {id:?}"));
        }
        if by == Address::ARCHIVE && self.ends.insert(id, now).is_none() {
            self.count(match (fate, round) {
                (Fate::Dead, Round::FIRST) => "deaths in round 0",
                (Fate::Dead, Round(1)) => "deaths in round 1",
                (Fate::Dead, _) => "deaths after round 1",
                (_, Round::FIRST) => "receipts of round 0",
                (_, Round(1)) => "receipts of round 1",
                (_, _) => "receipts after round 1",
            });
        }
    }

    pub fn called_dead(&mut self, by: Address, id: PaymentId) {
        self.require(self.votes.can_be_proved_dead(&id), Promise::OneEnd, || {
            format!("{by:?} calls {id:?} dead, with no quorum against it")
        });
        self.reports.push((by, id, Report::Dead));
    }

    pub fn called_released(&mut self, release: &Release) {
        for &range in release.points().ranges() {
            let is_true = !self.votes.releasable(release.account(), range).contains(&false);
            self.require(is_true, Promise::MoneyConserved, || {
                format!("{range:?} is released with no quorum")
            });
        }
    }

    /// Votes only accumulate, so a run that passes this at its end would have passed it at any time.
    pub(super) fn check_single_ends(&mut self) {
        let confirmable = self.votes.payments().filter(|(id, _)| self.votes.is_confirmable(id));
        for (id, terms) in confirmable.map(|(id, terms)| (id, *terms)).collect::<Vec<_>>() {
            self.require(!self.votes.can_be_proved_dead(&id), Promise::OneEnd, || {
                format!("{id:?} can have both a receipt and a proof of death")
            });
            let rival = self.votes.rivals(&id).iter().copied().find(|rival| self.votes.is_confirmable(rival));
            self.require(rival.is_none(), Promise::P8, || {
                format!("{id:?} and its rival {rival:?} can both have receipts")
            });
            self.require(!self.votes.can_go_unseen(&id), Promise::Deadline, || {
                format!("{id:?} can have a receipt, though a quorum gave it no yes by its deadline")
            });
            if !terms.is_self_payment() {
                let is_releasable = self.votes.releasable(terms.payer, terms.range()).contains(&true);
                self.require(!is_releasable, Promise::MoneyConserved, || {
                    format!("what {id:?} spends can be released too")
                });
            }
        }
    }

    /// An honest validator that has obeyed a generation of an account obeys no lower one afterwards.
    pub(super) fn check_generations(&mut self) {
        let mut yeses = Vec::new();
        for (id, terms) in self.votes.payments() {
            let generation = terms.allowance.generation;
            yeses.extend(
                self.votes.yeses_of_round_0(&id).map(|(by, at, _)| ((by, terms.payer), at, generation, id)),
            );
        }
        yeses.sort();
        let revoked = yeses.windows(2).find(|pair| pair[0].0 == pair[1].0 && pair[0].2 > pair[1].2);
        self.require(revoked.is_none(), Promise::P8, || {
            format!("a yes under a revoked allowance: {revoked:?}")
        });
    }

    /// The payments to others that have an honest yes, unless their own bank has signed a false floor.
    fn bound_to_end(&self) -> impl Iterator<Item = PaymentId> {
        let is_bound = |(id, terms): &(_, &tallyline_protocol::Terms)| {
            !terms.is_self_payment()
                && self.votes.honest(id) > 0
                && !self.scenario.has_false_floor(&terms.payer)
        };
        self.votes.payments().filter(is_bound).map(|(id, _)| id)
    }

    pub(super) fn open_payment(&self) -> Option<PaymentId> {
        self.bound_to_end().find(|id| !self.ends.contains_key(id))
    }

    pub(super) fn check_ending_times(&mut self) {
        let setting = &self.scenario.clone().setting;
        let sound_from =
            if setting.only_victims.is_some() { Duration::ZERO } else { setting.heals_at + RECOVERY };
        for id in self.bound_to_end().collect::<Vec<_>>() {
            let (Some(voted_at), Some(&ended_at)) = (self.votes.voted_at(&id), self.ends.get(&id)) else {
                continue;
            };
            let terms = self.votes.terms(&id);
            let rivals = self.votes.rivals(&id).iter().filter_map(|rival| self.votes.voted_at(rival));
            let from = rivals.fold(terms.deadline.since(Sample::EPOCH), Ord::min).max(voted_at);
            if voted_at >= sound_from {
                self.count("endings timed");
                self.require(ended_at <= from + ENDING, Promise::PaymentEnds, || {
                    format!("{id:?} was due to end from {from:?}, and ended at {ended_at:?}")
                });
            }
        }
    }
}
