//! What this validator has voted for on each account's line: the points taken in round 0, the bounds that those yeses have set,
//! and the votes of later rounds. This is all the state that safety needs.
//!
//! The table is sharded so that neither growing a shard nor copying one into the log holds up a seal for long.

#[cfg(test)]
mod footprint;
mod holes;
mod later;
mod later_quota;
mod line;
mod packing;
mod pages;
mod quota;
mod rebuilding;
mod rows;
mod shard;
mod slice;
mod starts;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use tallyline_chain::{AccountKey, Kept, LaterVote, Yes};
use tallyline_protocol::wire::{self, Refusal};
use tallyline_protocol::{BankRefusal, Range};

pub use holes::MOST_HOLES;
pub(super) use later::{Later, Search};
pub use later_quota::LATER_VOTES;
use later_quota::LaterQuota;
pub(super) use line::Line;
use quota::Quota;
pub use quota::RANGES_A_BANK;
pub(super) use rebuilding::Rebuilding;
use rows::Rows;
pub(super) use rows::WARMED;
use shard::Shard;
pub(super) use slice::Slice;

const TWO_TO_THE_32: f64 = (1u64 << 32) as f64;

pub(super) struct Ranges {
    shards: Vec<Shard>,
    most_holes: usize,
    quota: Quota,
    later_quota: LaterQuota,
}

/// How much of a range has had a round-0 yes, or lies below the floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Taken {
    Nothing,
    Part,
    All,
}

impl Ranges {
    pub(super) fn new(shard_bits: u8, most_holes: usize) -> Self {
        let shards = (0..1usize << shard_bits).map(|_| Shard::default()).collect();
        Self { shards, most_holes, quota: Quota::default(), later_quota: LaterQuota::default() }
    }

    /// Limits what each bank's accounts, and each archive's proposals, may add from here on.
    pub(super) fn with_quotas(mut self, ranges_a_bank: usize, later_votes: usize) -> Self {
        (self.quota.most, self.later_quota.most) = (ranges_a_bank, later_votes);
        self
    }

    pub(super) fn quota_used_percent(&self) -> usize {
        100 * self.quota.fullest() / self.quota.most.max(1)
    }

    pub(super) fn later_quota_used_percent(&self) -> usize {
        self.later_quota.fullest_percent()
    }

    pub(super) fn later_votes(&self) -> usize {
        self.shards.iter().map(|shard| shard.later.len()).sum()
    }

    pub(super) fn shards(&self) -> usize {
        self.shards.len()
    }

    pub(super) fn accounts(&self) -> usize {
        self.shards.iter().map(Shard::accounts).sum()
    }

    pub(super) fn accounts_in(&self, shard: usize) -> usize {
        self.shards[shard].accounts()
    }

    pub(super) fn busy_holes(&self) -> usize {
        self.shards.iter().map(Shard::busy_holes).sum()
    }

    /// Brings these accounts into the processor's cache. Fetched together, they share one wait for memory, where
    /// each claim alone would wait several times.
    pub(super) fn warm(&self, keys: impl Iterator<Item = AccountKey>) {
        Rows::warm(keys.map(|key| (self.shards[self.index(key)].searched(), key)));
    }

    /// An account's line, and how much of `range` is taken.
    pub(super) fn look(&self, key: AccountKey, range: Range) -> (Line, Taken) {
        self.shards[self.index(key)].look(key, range)
    }

    /// The later votes of the account's shard.
    pub(super) fn later(&self, key: AccountKey) -> &Later {
        &self.shards[self.index(key)].later
    }

    /// Whether the quotas leave room for a yes for a free range.
    pub(super) fn check_room(&self, key: AccountKey, yes: &Yes, by_bank: bool) -> Result<(), Refusal> {
        let (shard, bank) = (&self.shards[self.index(key)], key.bank());
        shard.check_holes(key, yes, (!by_bank).then(|| self.quota.holes_allowed(bank, self.most_holes)))?;
        if self.quota.is_spent(bank, by_bank) && shard.would_grow(key, yes) {
            return Err(Refusal::Bank(BankRefusal::OverQuota));
        }
        Ok(())
    }

    /// Whether an archive's quota leaves room for one more later vote of this account.
    pub(super) fn has_later_room(&self, key: AccountKey, archive: u16) -> bool {
        let later = self.later(key);
        self.later_quota.has_room(archive, key.bank(), later.count(key, archive), later.len())
    }

    /// One shard's slice of a checkpoint.
    pub(super) fn save_shard(&self, shard: usize) -> Bytes {
        wire::encode(&(shard, self.shards.len(), self.shards[shard].save()))
    }

    /// Records a vote, whatever the rules say.
    pub(super) fn keep(&mut self, key: AccountKey, vote: &Kept) {
        let (index, bank) = (self.index(key), key.bank());
        match vote {
            Kept::Yes(yes) => {
                let (ranges, forgotten) = self.shards[index].add(key, yes);
                self.quota.count(bank, ranges);
                forgotten.into_iter().for_each(|archive| self.later_quota.count(archive, bank, -1));
            }
            Kept::Later(vote) => {
                assert!(
                    self.shards[index].later.insert(key, vote),
                    "a round has one vote, and no yeses for rivals"
                );
                self.later_quota.count(vote.archive, bank, 1);
            }
        }
    }

    fn index(&self, key: AccountKey) -> usize {
        shard_of(key, self.shards.len())
    }
}

/// The last shard gets twice the share of the first. Equal shards would all fill up and double in the same
/// few seconds, on every validator at once.
fn shard_of(key: AccountKey, shards: usize) -> usize {
    let uniform =
        f64::from(u32::from_le_bytes(*key.0.first_chunk().expect("16 bytes hold 4"))) / TWO_TO_THE_32;
    // IEEE 754 fixes every bit of a square root, so an account's shard is the same on any machine.
    let sloped = (1.0 + 3.0 * uniform).sqrt() - 1.0;
    (sloped * shards as f64) as usize
}
