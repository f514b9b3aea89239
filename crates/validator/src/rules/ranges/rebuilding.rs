//! Rebuilding the table from the stamps and slices of a log, given in the log's order.
//!
//! Adding a stamp costs a few waits for memory, and half of those in a replay need not be added at all: a slice was
//! copied from a table that had every stamp before it. So stamps wait beside their shard. They are dropped only for a
//! slice that is known to be of exactly that shard. The rest are added at the end, to several shards at once.

use parking_lot::Mutex;
use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, Offset, Range};

use super::shard::Shard;
use super::{AccountKey, Ranges, Slice, touch};

/// No more wait for one shard. At the peak, that is more than come between two of its slices.
const MAX_WAITING: usize = 4096;

/// A stamped payment's account, floor and range.
pub(in crate::rules) type Claim = (AccountKey, Offset, Range);

pub(in crate::rules) struct Rebuilding {
    ranges: Ranges,
    /// For each shard.
    waiting: Vec<Vec<Claim>>,
}

impl Rebuilding {
    pub(in crate::rules) fn new(ranges: Ranges) -> Self {
        Self { waiting: vec![Vec::new(); ranges.shards()], ranges }
    }

    pub(in crate::rules) fn handle_claim(&mut self, claim: Claim) {
        let index = self.ranges.index(claim.0);
        self.waiting[index].push(claim);
        if self.waiting[index].len() == MAX_WAITING {
            add(&mut self.ranges.shards[index], &std::mem::take(&mut self.waiting[index]));
        }
    }

    pub(in crate::rules) fn handle_slice(&mut self, mut slice: Slice) {
        if slice.is_in_place {
            // It is usually much the larger, so it becomes the shard.
            std::mem::swap(&mut self.ranges.shards[slice.number], &mut slice.shard);
        }
        if slice.is_whole {
            self.waiting[slice.number] = Vec::new();
        } else {
            slice.shard.for_each(|key, ranges| self.ranges.add(key, ranges));
        }
    }

    /// The result is the same for any number of `threads`.
    pub(in crate::rules) fn finish(mut self, threads: usize) -> Ranges {
        let shards = Mutex::new(self.ranges.shards.iter_mut().zip(self.waiting));
        let work =
            || std::iter::from_fn(|| shards.lock().next()).for_each(|(shard, claims)| add(shard, &claims));
        std::thread::scope(|scope| {
            (1..threads).for_each(|_| drop(scope.spawn(work)));
            work();
        });
        self.ranges
    }
}

fn add(shard: &mut Shard, claims: &[Claim]) {
    for claims in claims.chunks(MAX_BUNDLE_PAYMENTS) {
        touch(claims.iter().map(|&(key, ..)| shard.searched(key)));
        claims.iter().for_each(|&(key, floor, range)| shard.add(key, &[Range::below(floor), range]));
    }
}
