//! An honest validator's no in round 0, and any yes of its, has the reason that the protocol gives for it.
//!
//! A wrong answer here breaks a promise only with much bad luck: a no that has no lasting reason can become a yes after a
//! restart. So the rules themselves are checked. The order of the votes in one seal is not known, and either is allowed.

use std::collections::BTreeMap;

use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{Account, Terms, Timestamp, ValidatorIndex};

use super::{Judge, Promise};

/// Whether a yes for `earlier` rules out one for `terms`, as far as that can be told without following runs.
fn bars(earlier: &Terms, terms: &Terms) -> bool {
    let are_transfers = !earlier.is_self_payment() && !terms.is_self_payment();
    earlier.range().overlaps(&terms.range())
        || earlier.allowance.generation > terms.allowance.generation
        || (are_transfers && earlier.range().end > terms.known)
}

impl Judge {
    pub(super) fn check_reasons(&mut self) {
        let mut yeses = BTreeMap::<(ValidatorIndex, Account), Vec<(Timestamp, &Terms)>>::new();
        for (id, terms) in self.votes.payments() {
            for (validator, _, at) in self.votes.yeses_of_round_0(&id) {
                yeses.entry((validator, terms.payer)).or_default().push((at, terms));
            }
        }
        let mut broken = None;
        for (id, terms) in self.votes.payments() {
            let on_the_line = |validator| yeses.get(&(validator, terms.payer)).into_iter().flatten();
            for (validator, at) in self.votes.noes_of_round_0(&id) {
                let has_a_reason = at > terms.deadline
                    || self.scenario.has_ended_key(terms, at)
                    || self.votes.has_said_yes(&id, validator)
                    || on_the_line(validator).any(|(then, earlier)| *then <= at && bars(earlier, terms));
                broken = broken.or((!has_a_reason).then_some((validator, "no", id)));
            }
            let first_yeses = self.votes.yeses_of_round_0(&id).map(|(validator, _, at)| (validator, at));
            for (validator, at) in first_yeses.chain(self.votes.later_yeses(&id)) {
                let known = if terms.is_self_payment() { terms.offset } else { terms.known };
                let is_below =
                    on_the_line(validator).any(|(then, it)| *then < at && it.allowance.floor > known);
                broken = broken.or(is_below.then_some((validator, "yes", id)));
            }
        }
        self.require(broken.is_none(), Promise::P5, || format!("a vote against the rules: {broken:?}"));
    }

    /// A holder can use up its quota of holes, and must not keep its bank from freezing the account.
    pub(super) fn check_refusals(&mut self, answer: &Answer) {
        for (index, _) in answer.refusals.iter().filter(|(_, why)| matches!(why, Refusal::TooManyHoles(_))) {
            let terms = self.bundle(&answer.bundle).payments()[usize::from(*index)].terms;
            let is_the_banks = terms.signer() == self.scenario.sample.bank_key(terms.payer.bank).public();
            self.require(!is_the_banks, Promise::OrderHolds, || {
                format!("the bank is refused {:?} for holes", terms.range())
            });
        }
    }
}
