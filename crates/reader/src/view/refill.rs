//! Filling a validator's holes, when it refuses a stuck payment for having too many.
//!
//! That is the payer's job, but a payer whose receipt rests on hidden votes has no reason to do it. Any liar can ask
//! for this, so each validator has a small budget of its own, and none takes from what stuck payments may use.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{Bundle, Range, Timestamp, ValidatorIndex};

use super::View;
use super::entry::Phase;
use super::memory::EntryKey;
use crate::budget::Budget;

const PAYMENTS_PER_S: usize = 256;
/// As many as an honest validator names.
const MAX_HOLES: usize = 16;

pub(super) type Refills = BTreeMap<ValidatorIndex, Budget>;

impl View {
    /// Sends a validator the confirmed payments that are remembered in the holes of the `refused` payment's account.
    pub(super) fn refill(
        &mut self,
        validator: ValidatorIndex,
        refused: EntryKey,
        holes: &[Range],
        now: Timestamp,
    ) {
        let budget = self.resending.refills.entry(validator).or_insert(Budget::new(PAYMENTS_PER_S as u64, 1));
        budget.refill(now);
        let (memory, entry) = (&self.memory, &self.memory[refused]);
        if budget.is_spent() || !entry.phase.is_waiting() {
            return;
        }
        let in_holes =
            holes.iter().take(MAX_HOLES).flat_map(|&hole| memory.claims().starting_in(&entry.payer, hole));
        let mut keys: BTreeSet<_> = in_holes.take(PAYMENTS_PER_S).collect();
        budget.spend(keys.len());
        keys.retain(|&key| memory[key].phase == Phase::Confirmed);
        let mut payments: Vec<_> = keys.into_iter().map(|key| *memory.seen(key).payment()).collect();
        // From one end, since a payment in the middle of a hole would make two.
        payments.sort_by_key(|payment| payment.terms.offset);
        if !payments.is_empty() {
            self.resending.send(Bundle::new(&self.network, payments), vec![validator]);
        }
    }
}
