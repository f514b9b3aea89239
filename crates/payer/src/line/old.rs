//! What a payer knows of the line that its account had under format 1.
//!
//! Validators no longer guard that line, so only the bank's total shows that the payer knows every bill which was paid on it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{PaymentId, Terms};

use crate::PaymentState;
use crate::entry::Opening;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OldLine {
    pub opening: Option<Opening>,
    /// The sum of the confirmed payments to others.
    pub paid: u128,
    pub pending: BTreeSet<PaymentId>,
}

impl Opening {
    /// A payment is no longer unsettled once it has ended. If it has a receipt, that is one more to account for.
    pub(crate) fn handle_state(&mut self, id: PaymentId, terms: &Terms, state: PaymentState) {
        if let Some(place) = self.unsettled.iter().position(|&(other, _)| other == id && state.is_settled()) {
            self.unsettled.remove(place);
            self.paid = self.paid.saturating_add(paid_by(terms, state));
        }
    }
}

impl OldLine {
    pub fn handle_state(&mut self, id: PaymentId, terms: &Terms, state: PaymentState) {
        _ = if state.is_open() { self.pending.insert(id) } else { self.pending.remove(&id) };
        self.paid += paid_by(terms, state);
        self.opening.iter_mut().for_each(|opening| opening.handle_state(id, terms, state));
    }

    pub fn held_back(&self) -> impl Iterator<Item = PaymentId> {
        self.opening.iter().flat_map(|it| &it.unsettled).filter_map(|&(id, is_held)| is_held.then_some(id))
    }

    pub fn unsettled(&self) -> impl Iterator<Item = PaymentId> {
        self.opening.iter().flat_map(|it| &it.unsettled).map(|&(id, _)| id)
    }

    /// Whether the account has paid a bill, or may have, that the payer does not know.
    pub fn is_short(&self) -> bool {
        self.opening.as_ref().filter(|it| !it.is_waived).is_some_and(|opening| {
            self.paid < opening.paid || self.unsettled().any(|id| !self.pending.contains(&id))
        })
    }

    /// The pending payments whose amounts the bank seems neither to have taken nor to hold. Sums cannot show that they are dead.
    pub fn uncounted(&self) -> Vec<PaymentId> {
        let has_every_receipt = self.opening.as_ref().is_none_or(|it| self.paid >= it.paid);
        let pending = has_every_receipt.then_some(&self.pending).into_iter().flatten();
        pending.copied().filter(|&id| self.held_back().all(|held| held != id)).collect()
    }
}

fn paid_by(terms: &Terms, state: PaymentState) -> u128 {
    if state == PaymentState::Confirmed && !terms.is_self_payment() { terms.amount.0.into() } else { 0 }
}
