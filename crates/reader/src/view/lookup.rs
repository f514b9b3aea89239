//! A hash table that keeps no keys, for a million values whose keys are stored elsewhere already.
//!
//! With its keys such a table is five to eight times the size, most look-ups miss the processor's caches, and
//! growing it stalls every report.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

/// Each value is kept with 32 bits of its key's hash. Those may collide, so callers say which value is theirs.
/// The hash is seeded at random, against grinding; nothing here iterates, so the seed never shows.
#[derive(Debug)]
pub(super) struct Lookup<V> {
    table: HashTable<(u32, V)>,
    seed: RandomState,
}

/// The table takes its bucket from the low bits and its tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<V: Copy> Lookup<V> {
    pub(super) fn find(&self, key: &impl Hash, has_key: impl Fn(V) -> bool) -> Option<V> {
        let hash = self.hash(key);
        self.table.find(widen(hash), |&(other, value)| other == hash && has_key(value)).map(|found| found.1)
    }

    /// Brings these keys' slots into the processor's cache. Here the misses overlap; amid other work they come in turn.
    pub(super) fn warm<K: Hash>(&self, keys: impl Iterator<Item = K>) {
        let hashes: Vec<_> = keys.map(|key| self.hash(&key)).collect();
        let found =
            hashes.iter().filter(|&&hash| self.table.find(widen(hash), |slot| slot.0 == hash).is_some());
        std::hint::black_box(found.count());
    }

    /// The key must not be there already.
    pub(super) fn insert(&mut self, key: &impl Hash, value: V) {
        let hash = self.hash(key);
        self.table.insert_unique(widen(hash), (hash, value), |&(hash, _)| widen(hash));
    }

    /// Says whether `value` was there.
    pub(super) fn remove(&mut self, key: &impl Hash, value: V) -> bool
    where
        V: PartialEq,
    {
        let hash = self.hash(key);
        self.table
            .find_entry(widen(hash), |found| *found == (hash, value))
            .map(|found| found.remove())
            .is_ok()
    }

    pub(super) fn reserve(&mut self, more: usize) {
        self.table.reserve(more, |&(hash, _)| widen(hash));
    }

    fn hash(&self, key: &impl Hash) -> u32 {
        (self.seed.hash_one(key) >> 32) as u32
    }
}

impl<V> Default for Lookup<V> {
    fn default() -> Self {
        Self { table: HashTable::new(), seed: RandomState::default() }
    }
}
