//! Rebuilding the table from the votes and slices of a log, given in the log's order.
//!
//! Adding a vote costs a few waits for memory, and half of those in a replay need not be added at all: a slice was
//! copied from a table that had every vote before it. The rest wait beside their shard, and are added to several shards
//! at once.

use parking_lot::Mutex;

use super::shard::Shard;
use super::{AccountKey, Kept, Ranges, Rows, Slice, WARMED};

/// No more votes wait, at 80 bytes each.
const MAX_WAITING: usize = 1 << 20;

type Waiting = (AccountKey, Kept);

pub(in crate::rules) struct Rebuilding {
    ranges: Ranges,
    /// For each shard, the votes that it lacks, or `None` while its slice is still to come.
    waiting: Vec<Option<Vec<Waiting>>>,
    count: usize,
    threads: usize,
}

impl Rebuilding {
    /// A replay `from_checkpoint` meets a slice of every shard. The result is the same for any number of `threads`.
    pub(in crate::rules) fn new(ranges: Ranges, from_checkpoint: bool, threads: usize) -> Self {
        Self { waiting: vec![(!from_checkpoint).then(Vec::new); ranges.shards()], ranges, count: 0, threads }
    }

    pub(in crate::rules) fn handle_vote(&mut self, account: AccountKey, vote: Kept) {
        let Some(waiting) = &mut self.waiting[self.ranges.index(account)] else { return };
        waiting.push((account, vote));
        self.count += 1;
        if self.count == MAX_WAITING {
            self.add_waiting();
        }
    }

    pub(in crate::rules) fn handle_slice(&mut self, slice: Slice) {
        self.ranges.shards[slice.number] = slice.shard;
        self.waiting[slice.number] = Some(Vec::new());
    }

    /// `None` if a slice that was to come has not.
    pub(in crate::rules) fn finish(mut self) -> Option<Ranges> {
        self.add_waiting();
        let Ranges { shards, quota, later_quota, .. } = &mut self.ranges;
        shards
            .iter()
            .flat_map(Shard::sizes)
            .for_each(|(key, ranges)| quota.count(key.bank(), ranges as isize));
        for (key, vote) in shards.iter().flat_map(|shard| shard.later.iter()) {
            later_quota.count(vote.archive, key.bank(), 1);
        }
        self.waiting.iter().all(Option::is_some).then_some(self.ranges)
    }

    fn add_waiting(&mut self) {
        let shards = Mutex::new(self.ranges.shards.iter_mut().zip(&mut self.waiting));
        let work = || {
            for (shard, waiting) in std::iter::from_fn(|| shards.lock().next()) {
                add(shard, &waiting.as_mut().map(std::mem::take).unwrap_or_default());
            }
        };
        std::thread::scope(|scope| {
            (1..self.threads).for_each(|_| drop(scope.spawn(work)));
            work();
        });
        self.count = 0;
    }
}

fn add(shard: &mut Shard, votes: &[Waiting]) {
    for votes in votes.chunks(WARMED) {
        Rows::warm(votes.iter().map(|&(key, ..)| (shard.searched(), key)));
        for (key, vote) in votes {
            match vote {
                Kept::Yes(yes) => _ = shard.add(*key, yes),
                Kept::Later(vote) => _ = shard.later.insert(*key, vote),
            }
        }
    }
}
