//! The payments whose signatures have lately been found to hold, so that a second copy is not checked again.
//!
//! Hedges and retries come just when validators are short of time. A payment is known by its Merkle leaf, which
//! covers the network, all its terms and both signatures, and so everything that its validity depends on. Only
//! verification adds a leaf, and forgetting one costs only the check.

pub(crate) mod votes;

use std::sync::{Arc, Mutex, MutexGuard};

use crate::bundle::{Bundle, BundleError, ValidBundle};
use crate::hash::Digest;
use crate::network::Network;

/// The ring starts with room for this many leaves, which is two seconds at 120,000 payments a second. Each takes 40 bytes.
const LEAST_LEAVES: usize = 1 << 18;
const MOST_LEAVES: usize = 1 << 21;
const POSITION: u32 = MOST_LEAVES as u32 - 1;

/// The valid payments of the last few seconds. Threads share one, and hold its lock for no signature check.
#[derive(Debug, Default)]
pub struct KnownValid(Mutex<Ring>);

/// A hash set would cost every new payment several cache misses. This costs it one, in `slots`.
#[derive(Debug)]
struct Ring {
    leaves: Vec<Digest>,
    next: u32,
    /// A hash table into the ring, with two slots for each leaf that there is room for. A slot names its newest leaf: the
    /// position in the low bits, and the tag above. It is only a hint.
    slots: Vec<u32>,
}

impl KnownValid {
    /// Gives the verdicts of [`Bundle::verify_each`], and remembers the payments of the valid bundles. These are bundles to vote
    /// on, so one that has a payment of format 1 is refused.
    pub fn verify_each(
        &self,
        network: &Network,
        bundles: Vec<Arc<Bundle>>,
    ) -> Vec<Result<ValidBundle, BundleError>> {
        let known: Vec<Vec<bool>> = {
            let held = self.lock();
            bundles.iter().map(|bundle| bundle.leaves().iter().map(|leaf| held.has(leaf)).collect()).collect()
        };
        let verdicts = Bundle::verify_unknown(network, bundles, |bundle, index| known[bundle][index]);
        let verdicts: Vec<_> = verdicts.into_iter().map(|verdict| verdict.and_then(current)).collect();
        let mut held = self.lock();
        verdicts.iter().flatten().flat_map(|valid| valid.leaves()).for_each(|leaf| held.add(leaf));
        verdicts
    }

    /// Grows to hold so many payments, up to two million. It never shrinks.
    pub fn make_room_for(&self, payments: usize) {
        let (room, mut held) = (payments.min(MOST_LEAVES).next_power_of_two(), self.lock());
        if room > held.room() {
            let old = std::mem::replace(&mut *held, Ring::new(room));
            let (newer, older) = old.leaves.split_at(old.next as usize);
            older.iter().chain(newer).for_each(|leaf| held.add(leaf));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Ring> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn current(bundle: ValidBundle) -> Result<ValidBundle, BundleError> {
    for (index, payment) in (0..).zip(bundle.payments()) {
        payment.terms.check_current().map_err(|reason| BundleError::Invalid { index, reason })?;
    }
    Ok(bundle)
}

impl Default for Ring {
    fn default() -> Self {
        Self::new(LEAST_LEAVES)
    }
}

impl Ring {
    fn new(room: usize) -> Self {
        Self { leaves: Vec::new(), next: 0, slots: vec![0; 2 * room] }
    }

    fn room(&self) -> usize {
        self.slots.len() / 2
    }

    fn slot_and_tag(&self, leaf: &Digest) -> (usize, u32) {
        let bits = u64::from_le_bytes(*leaf.0.first_chunk().expect("32 bytes hold 8"));
        (bits as usize & (self.slots.len() - 1), (bits >> 32) as u32 & !POSITION)
    }

    fn has(&self, leaf: &Digest) -> bool {
        let (slot, tag) = self.slot_and_tag(leaf);
        let hint = self.slots[slot];
        hint & !POSITION == tag && self.leaves.get((hint & POSITION) as usize) == Some(leaf)
    }

    fn add(&mut self, leaf: &Digest) {
        let (slot, tag) = self.slot_and_tag(leaf);
        self.slots[slot] = tag | self.next;
        match self.leaves.get_mut(self.next as usize) {
            Some(oldest) => *oldest = *leaf,
            None => self.leaves.push(*leaf),
        }
        self.next = (self.next + 1) & (self.room() as u32 - 1);
    }
}

#[cfg(test)]
mod tests;
