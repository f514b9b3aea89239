//! Each account's newest allowance whose signature has been found to hold. A payer keeps one for many payments.
//!
//! An allowance is known by 64 bits of a hash that covers all that its check depends on, and a secret that never leaves the process.
//! So a forger can only guess, with one chance in 2⁶⁴ for each payment that it sends. See journal/validators/known-allowances.md.

use std::hash::BuildHasher as _;

use foldhash::HashMap;
use foldhash::quality::RandomState;

use crate::hash::{Digest, Domain};
use crate::network::Network;
use crate::payment::{Payment, Terms};

/// A shard is small, so that growing one holds up no batch.
const SHARDS: usize = 1 << 10;
/// What fills a table of 2¹⁴ slots. All shards together then hold 14.7 million accounts in 208 MiB.
pub(super) const MOST_IN_A_SHARD: usize = (1 << 14) / 8 * 7;

/// What stands for one account's allowance.
#[derive(Clone, Copy)]
pub(super) struct Fingerprint {
    pub shard: usize,
    /// Two accounts that share this and a shard only displace each other.
    pub account: u32,
    pub allowance: [u8; 8],
}

/// Makes fingerprints, with no lock.
pub(super) struct Secret([u8; 16], RandomState);

pub(super) struct Allowances(Vec<HashMap<u32, [u8; 8]>>);

impl Secret {
    /// One for each payment, or `None` if the network has no such key of its payer's bank.
    pub fn fingerprints(&self, network: &Network, payments: &[Payment]) -> Vec<Option<Fingerprint>> {
        let terms = || payments.iter().map(|payment| &payment.terms);
        let keys = Vec::from_iter(terms().map(|it| network.bank_key(it.payer.bank, it.allowance.term).ok()));
        let checked =
            terms().zip(&keys).map(|(it, key)| (network.id(), key, it.format, &it.payer, &it.allowance));
        let digests = Domain::Allowance.hash_each(checked.map(|all| (&self.0, all)));
        let print = |((terms, key), digest): ((&Terms, &Option<_>), Digest)| {
            let (place, allowance) = (self.1.hash_one(terms.payer), *digest.0.first_chunk()?);
            key.map(|_| Fingerprint {
                shard: (place >> 32) as usize % SHARDS,
                account: place as u32,
                allowance,
            })
        };
        terms().zip(&keys).zip(digests).map(print).collect()
    }
}

impl Allowances {
    pub fn has(&self, print: &Fingerprint) -> bool {
        self.0[print.shard].get(&print.account) == Some(&print.allowance)
    }

    pub fn add(&mut self, print: &Fingerprint) {
        let shard = &mut self.0[print.shard];
        if shard.len() == MOST_IN_A_SHARD {
            // Each new table has an order of its own, so the eighth that is forgotten is a random one.
            *shard = std::mem::take(shard).into_iter().skip(MOST_IN_A_SHARD / 8).collect();
        }
        shard.insert(print.account, print.allowance);
    }
}

impl Default for Secret {
    fn default() -> Self {
        Self(crate::random::value(), RandomState::default())
    }
}

impl Default for Allowances {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| HashMap::default()).collect())
    }
}
