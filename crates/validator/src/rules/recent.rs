//! The stamps of recent payments, so that one that comes again gets its original vote.
//!
//! Nothing here bears on safety: the ranges alone keep a payment from being stamped twice. Forgetting one, or
//! mixing up two whose ids start alike, costs the payer a visit to an archive.
//!
//! A vote on another bundle is of no use without that bundle's body. So once that is pruned, the payer is sent to an archive too.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use tallyline_protocol::{BundleRoot, PaymentId, Sequence, Stamp, Timestamp, Vote};

use super::Identity;
use super::claims::Claim;

/// The oldest generation is dropped whole, which costs nothing for each payment.
const GENERATIONS: usize = 4;

/// A stamp takes about as much memory as this many payments.
pub(super) const STAMP_WEIGHT: usize = 8;

/// A stamp and its place in the log.
#[derive(Debug)]
pub(super) struct Logged {
    pub(super) stamp: Stamp,
    pub(super) sequence: Sequence,
    timestamp: Timestamp,
    vote: OnceLock<Vote>,
}

struct Generation {
    stamps: Vec<Arc<Logged>>,
    by_payment: HashMap<[u8; 8], u32>,
}

pub(super) struct Recent {
    generations: VecDeque<Generation>,
    generation_size: usize,
    /// The oldest entry that has not been pruned.
    pub(super) first: Sequence,
}

impl Logged {
    pub(super) fn new(stamp: Stamp, sequence: Sequence, timestamp: Timestamp) -> Arc<Self> {
        Arc::new(Self { stamp, sequence, timestamp, vote: OnceLock::new() })
    }

    /// Signs the stamp, once. The caller answers for its entry being on both disks.
    pub(super) fn vote(&self, identity: &Identity) -> Vote {
        let seal = (identity.index, self.sequence, self.timestamp);
        self.vote.get_or_init(|| Vote::sign(&identity.network, &identity.key, seal, &self.stamp)).clone()
    }
}

fn fingerprint(id: &PaymentId) -> [u8; 8] {
    *id.0.first_chunk().expect("32 bytes hold 8")
}

impl Recent {
    pub(super) fn new(payments: usize, first: Sequence) -> Self {
        Self { generations: VecDeque::new(), generation_size: payments / GENERATIONS, first }
    }

    /// The stamp of a payment that has come again, in `bundle`.
    pub(super) fn find(&self, id: &PaymentId, bundle: BundleRoot) -> Option<&Arc<Logged>> {
        let mut newest_first = self.generations.iter().rev();
        newest_first
            .find_map(|held| held.by_payment.get(&fingerprint(id)).map(|&at| &held.stamps[at as usize]))
            .filter(|logged| logged.sequence >= self.first || logged.stamp.bundle == bundle)
    }

    /// Remembers a stamp.
    pub(super) fn insert(&mut self, logged: &Arc<Logged>, claims: &[Claim]) {
        let generation = self.generation_with_room(claims.len());
        let at = generation.stamps.len() as u32;
        generation.by_payment.extend(claims.iter().map(|claim| (fingerprint(&claim.id), at)));
        generation.stamps.push(logged.clone());
    }

    fn generation_with_room(&mut self, payments: usize) -> &mut Generation {
        let weight = |held: &Generation| held.by_payment.len() + STAMP_WEIGHT * held.stamps.len();
        if self.generations.back().is_none_or(|newest| weight(newest) + payments > self.generation_size) {
            if self.generations.len() == GENERATIONS {
                self.generations.pop_front();
            }
            // Sized at once, because growing a table this large would hold up a seal.
            let by_payment = HashMap::with_capacity_and_hasher(self.generation_size, Default::default());
            self.generations.push_back(Generation { stamps: Vec::new(), by_payment });
        }
        self.generations.back_mut().expect("one was just ensured")
    }
}
