//! Finding among the remembered payments those that a [`Refill`] needs.

use tallyline_protocol::{Range, Timestamp, ValidatorIndex};

use super::View;
use super::entry::Phase;
use super::memory::EntryKey;
use crate::Refill;

impl View {
    /// Sends a validator the confirmed payments that are remembered in the holes of the `refused` payment's account.
    pub(super) fn refill(
        &mut self,
        validator: ValidatorIndex,
        refused: EntryKey,
        holes: &[Range],
        now: Timestamp,
    ) {
        let (memory, entry) = (&self.memory, &self.memory[refused]);
        let refill = self.resending.refills.begin(validator, now);
        let Some(mut refill) = refill.filter(|_| entry.phase.is_waiting()) else { return };
        let in_holes =
            Refill::holes(holes).iter().flat_map(|&hole| memory.claims().starting_in(&entry.payer, hole));
        // Held, so that each is decoded once.
        let mut decoded = Vec::new();
        for key in in_holes {
            if !refill.look() {
                break;
            }
            let home = memory[key].home;
            if memory[key].phase == Phase::Confirmed {
                if !refill.decode(home.number(), || decoded.push_mut(memory.bundle(home)).ids().len()) {
                    break;
                }
                refill.add(*memory.seen(key).payment());
            }
        }
        // The answer is of no interest, and to await it would let liars push out the re-sends whose answers are.
        self.resending.ready.extend(refill.finish(&self.network).map(|bundle| (bundle, vec![validator])));
    }
}
