//! Rebuilding the table from the stamps and slices of a log, given in the log's order.
//!
//! Adding a stamp costs a few waits for memory, and half of those in a replay need not be added at all: a slice was
//! copied from a table that had every stamp before it. So stamps wait until their shard's first slice. They are dropped
//! only if it is known to be of exactly that shard, and in every other case they are added.

use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, Offset, Range};

use super::{AccountKey, Ranges, Slice};

/// A stamped payment's account, floor and range.
pub(in crate::rules) type Claim = (AccountKey, Offset, Range);

pub(in crate::rules) struct Rebuilding {
    ranges: Ranges,
    /// For each shard, until its first slice. One comes within a cycle of the checkpoint, which bounds these.
    waiting: Vec<Option<Vec<Claim>>>,
}

impl Rebuilding {
    pub(in crate::rules) fn new(ranges: Ranges) -> Self {
        Self { waiting: vec![Some(Vec::new()); ranges.shards()], ranges }
    }

    pub(in crate::rules) fn handle_claims(&mut self, mut claims: Vec<Claim>) {
        claims.retain(|claim| {
            let waiting = self.waiting[self.ranges.index(claim.0)].as_mut();
            waiting.map(|waiting| waiting.push(*claim)).is_none()
        });
        self.add(&claims);
    }

    pub(in crate::rules) fn handle_slice(&mut self, mut slice: Slice) {
        let waiting = self.waiting[slice.number].take().unwrap_or_default();
        if slice.is_in_place {
            std::mem::swap(&mut self.ranges.shards[slice.number], &mut slice.shard);
        }
        if !slice.is_whole {
            slice.shard.for_each(|key, ranges| self.ranges.add(key, ranges));
            self.add(&waiting);
        }
    }

    pub(in crate::rules) fn finish(mut self) -> Ranges {
        std::mem::take(&mut self.waiting).into_iter().flatten().for_each(|claims| self.add(&claims));
        self.ranges
    }

    fn add(&mut self, claims: &[Claim]) {
        for claims in claims.chunks(MAX_BUNDLE_PAYMENTS) {
            self.ranges.warm(claims.iter().map(|&(key, ..)| key));
            claims.iter().for_each(|&(key, floor, range)| self.ranges.restore(key, floor, range));
        }
    }
}
