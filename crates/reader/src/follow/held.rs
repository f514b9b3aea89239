//! The roots of the bodies that the consumer has.

use std::collections::VecDeque;

use foldhash::HashSet;
use tallyline_protocol::BundleRoot;

/// About eight minutes at peak.
const MAX_ROOTS: usize = 900_000;
/// Rehashing a million roots at once would stall every report. Grinding roots only brings that stall back.
const SHARDS: usize = 64;

#[derive(Debug)]
pub(super) struct Held {
    shards: Vec<HashSet<BundleRoot>>,
    /// Oldest first. It may still list roots that were removed.
    order: VecDeque<BundleRoot>,
}

fn shard(root: &BundleRoot) -> usize {
    usize::from(root.0[0]) % SHARDS
}

impl Held {
    pub(super) fn new() -> Self {
        Self { shards: (0..SHARDS).map(|_| HashSet::default()).collect(), order: VecDeque::new() }
    }

    pub(super) fn contains(&self, root: &BundleRoot) -> bool {
        self.shards[shard(root)].contains(root)
    }

    /// Says whether `root` is new. If there is no room for it, the oldest goes.
    pub(super) fn insert(&mut self, root: BundleRoot) -> bool {
        if !self.shards[shard(&root)].insert(root) {
            return false;
        }
        if self.order.len() == MAX_ROOTS
            && let Some(oldest) = self.order.pop_front()
        {
            self.remove(&oldest);
        }
        self.order.push_back(root);
        true
    }

    pub(super) fn remove(&mut self, root: &BundleRoot) {
        self.shards[shard(root)].remove(root);
    }
}
