//! Filling a validator's holes, when it refuses a stuck payment for having too many.
//!
//! That is the payer's job, but a payer whose receipt rests on hidden votes has no reason to do it. Any liar can ask
//! for this, so each validator has a small budget of its own, and none takes from what stuck payments may use.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tallyline_protocol::{Bundle, Range, Timestamp, ValidatorIndex};

use super::View;
use super::entry::Phase;
use super::memory::EntryKey;
use crate::budget::Budget;

const PAYMENTS_PER_S: usize = 256;
/// To get at one payment, its whole bundle is decoded. In payments, so that 29 liars together cost one more peak.
const DECODED_PER_S: u64 = 4096;
/// As many as an honest validator names.
const MAX_HOLES: usize = 16;

pub(super) type Refills = BTreeMap<ValidatorIndex, Budgets>;

#[derive(Debug)]
pub(super) struct Budgets {
    payments: Budget,
    decoding: Budget,
}

impl Default for Budgets {
    fn default() -> Self {
        Self { payments: Budget::new(PAYMENTS_PER_S as u64, 1), decoding: Budget::new(DECODED_PER_S, 1) }
    }
}

impl View {
    /// Sends a validator the confirmed payments that are remembered in the holes of the `refused` payment's account.
    pub(super) fn refill(
        &mut self,
        validator: ValidatorIndex,
        refused: EntryKey,
        holes: &[Range],
        now: Timestamp,
    ) {
        let Budgets { payments: budget, decoding } = self.resending.refills.entry(validator).or_default();
        budget.refill(now);
        decoding.refill(now);
        let (memory, entry) = (&self.memory, &self.memory[refused]);
        if budget.is_spent() || !entry.phase.is_waiting() {
            return;
        }
        let in_holes =
            holes.iter().take(MAX_HOLES).flat_map(|&hole| memory.claims().starting_in(&entry.payer, hole));
        // By offset, and so from one end: a payment in the middle of a hole would make two.
        let (mut payments, mut decoded) = (BTreeMap::new(), BTreeMap::new());
        for key in in_holes.take(PAYMENTS_PER_S) {
            budget.spend(1);
            let home = memory[key].home;
            if memory[key].phase != Phase::Confirmed {
                continue;
            }
            if let Entry::Vacant(slot) = decoded.entry(home.number()) {
                if decoding.is_spent() {
                    break;
                }
                decoding.spend(slot.insert(memory.bundle(home)).ids().len());
            }
            let payment = *memory.seen(key).payment();
            payments.insert((payment.terms.offset, key), payment);
        }
        if !payments.is_empty() {
            // The answer is of no interest, and to await it would let liars push out the re-sends whose answers are.
            let bundle = Bundle::new(&self.network, payments.into_values().collect());
            self.resending.ready.push_back((bundle, vec![validator]));
        }
    }
}
