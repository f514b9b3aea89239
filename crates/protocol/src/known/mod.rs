//! The signatures that have lately been found to hold, so that they are not checked again: those of [allowances], and of payments
//! that come twice.
//!
//! Hedges and retries come just when validators are short of time. A payment is known by its Merkle leaf, which
//! covers the network, all its terms and both signatures, and so everything that its validity depends on. Only
//! verification adds anything, and forgetting costs only the check.

mod allowances;
pub(crate) mod votes;

use std::sync::{Arc, Mutex, MutexGuard};

use allowances::{Allowances, Fingerprint, Secret};

use crate::bundle::{Bundle, BundleError, ValidBundle};
use crate::hash::Digest;
use crate::network::Network;

/// The ring starts with room for this many leaves, which is two seconds at 120,000 payments a second. Each takes 40 bytes.
const LEAST_LEAVES: usize = 1 << 18;
const MOST_LEAVES: usize = 1 << 21;
const POSITION: u32 = MOST_LEAVES as u32 - 1;

/// The valid payments of the last few seconds, and each account's allowance. Threads share one, and hold its locks for no signature check.
#[derive(Default)]
pub struct KnownValid {
    payments: Mutex<Ring>,
    allowances: Mutex<Allowances>,
    secret: Secret,
}

/// What need not be checked of one payment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Known {
    /// It is valid, which says nothing of an allowance under a bank's later key.
    pub payment: bool,
    /// Its allowance's signature holds.
    pub allowance: bool,
}

/// A hash set would cost every new payment several cache misses. This costs it one, in `slots`.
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
        let prints: Vec<_> =
            bundles.iter().map(|it| self.secret.fingerprints(network, it.payments())).collect();
        let known: Vec<_> =
            bundles.iter().zip(&prints).map(|(it, prints)| self.look_up(it, prints)).collect();
        let verdicts = Bundle::verify_unknown(network, bundles, |bundle, index| known[bundle][index]);
        let verdicts: Vec<_> = verdicts.into_iter().map(|verdict| verdict.and_then(current)).collect();
        for ((verdict, prints), known) in verdicts.iter().zip(&prints).zip(&known) {
            verdict.iter().for_each(|valid| self.remember(valid, prints, known));
        }
        verdicts
    }

    /// The lookups follow one another closely, so that their waits for memory overlap.
    fn look_up(&self, bundle: &Bundle, prints: &[Option<Fingerprint>]) -> Vec<Known> {
        let (payments, allowances) = (self.lock(), lock(&self.allowances));
        let look_up = |(leaf, print): (_, &Option<_>)| Known {
            payment: payments.has(leaf),
            allowance: print.as_ref().is_some_and(|print| allowances.has(print)),
        };
        bundle.leaves().iter().zip(prints).map(look_up).collect()
    }

    fn remember(&self, valid: &ValidBundle, prints: &[Option<Fingerprint>], known: &[Known]) {
        let (mut payments, mut allowances) = (self.lock(), lock(&self.allowances));
        valid.leaves().iter().for_each(|leaf| payments.add(leaf));
        // A valid payment may have a forged allowance, but then it is refused.
        let is_new = |&index: &usize| !known[index].allowance && valid.bank_refusal(index).is_none();
        (0..prints.len()).filter(is_new).flat_map(|index| &prints[index]).for_each(|it| allowances.add(it));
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
        lock(&self.payments)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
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
