//! A hash map that grows in small steps. Rehashing a million entries at once would stall every report.

use std::hash::Hash;

use foldhash::HashMap;
use tallyline_protocol::BundleRoot;

const SHARDS: usize = 64;

/// A key with a byte that is evenly spread. Grinding it only brings back the stalls of a single map.
pub(crate) trait Spread: Eq + Hash {
    fn byte(&self) -> u8;
}

#[derive(Debug)]
pub(crate) struct Sharded<K, V>(Vec<HashMap<K, V>>);

impl<K: Spread, V> Sharded<K, V> {
    pub(crate) fn of(&self, key: &K) -> &HashMap<K, V> {
        &self.0[usize::from(key.byte()) % SHARDS]
    }

    pub(crate) fn of_mut(&mut self, key: &K) -> &mut HashMap<K, V> {
        &mut self.0[usize::from(key.byte()) % SHARDS]
    }
}

impl<K, V> Default for Sharded<K, V> {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| HashMap::default()).collect())
    }
}

impl Spread for BundleRoot {
    fn byte(&self) -> u8 {
        self.0[0]
    }
}
