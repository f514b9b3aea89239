//! A hash table that keeps no keys, for a million values whose keys are stored elsewhere already.
//!
//! With its keys such a table is five to eight times the size, and most look-ups miss the processor's caches.
//!
//! It is in shards, because a table is rebuilt whole: when it grows, and for ever after whenever removals have left too
//! many dead slots. Making room beforehand does not prevent that. The shards are of unequal sizes, so that they do not
//! all come due in the same moment.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

const SHARDS: usize = 256;

/// Each value is kept with 32 bits of its key's hash. Those may collide, so callers say which value is theirs.
/// The hash is seeded at random, against grinding; nothing here iterates, so the seed never shows.
#[derive(Debug)]
pub(super) struct Lookup<V> {
    shards: Vec<HashTable<(u32, V)>>,
    seed: RandomState,
}

/// A table takes its bucket from the low bits and its tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// The first shard gets twice the share of the last, and the others lie between.
fn shard(bits: u16) -> usize {
    let even = u64::from(bits);
    let bent = (2 * even + ((even * even) >> 16)) / 3;
    (bent as usize * SHARDS) >> 16
}

impl<V: Copy> Lookup<V> {
    pub(super) fn find(&self, key: &impl Hash, has_key: impl Fn(V) -> bool) -> Option<V> {
        let (shard, hash) = self.place(key);
        let is_it = |&(other, value): &_| other == hash && has_key(value);
        self.shards[shard].find(widen(hash), is_it).map(|found| found.1)
    }

    /// Brings these keys' slots into the processor's cache. Here the misses overlap; amid other work they come in turn.
    pub(super) fn warm<K: Hash>(&self, keys: impl Iterator<Item = K>) {
        let places: Vec<_> = keys.map(|key| self.place(&key)).collect();
        let find = |(shard, hash): (usize, u32)| self.shards[shard].find(widen(hash), |slot| slot.0 == hash);
        std::hint::black_box(places.into_iter().filter_map(find).count());
    }

    /// The key must not be there already.
    pub(super) fn insert(&mut self, key: &impl Hash, value: V) {
        let (shard, hash) = self.place(key);
        self.shards[shard].insert_unique(widen(hash), (hash, value), |&(hash, _)| widen(hash));
    }

    /// Says whether `value` was there.
    pub(super) fn remove(&mut self, key: &impl Hash, value: V) -> bool
    where
        V: PartialEq,
    {
        let (shard, hash) = self.place(key);
        let found = self.shards[shard].find_entry(widen(hash), |found| *found == (hash, value));
        found.map(|found| found.remove()).is_ok()
    }

    #[cfg(test)]
    pub(super) fn capacity(&self) -> usize {
        self.shards.iter().map(HashTable::capacity).sum()
    }

    fn place(&self, key: &impl Hash) -> (usize, u32) {
        let hash = self.seed.hash_one(key);
        (shard(hash as u16), (hash >> 32) as u32)
    }
}

impl<V> Default for Lookup<V> {
    fn default() -> Self {
        Self { shards: (0..SHARDS).map(|_| HashTable::new()).collect(), seed: RandomState::default() }
    }
}
