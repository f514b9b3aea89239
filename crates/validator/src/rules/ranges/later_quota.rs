//! How many votes of later rounds each archive's proposals may make a validator keep.
//!
//! An archive has a quota of its own, so a liar uses up nobody else's. One bank may have a quarter of it, and one account a
//! small part of that. The second half of each is for accounts that have few, so that some payers who split their own votes
//! on purpose cannot keep others' payments from ending.

use foldhash::HashMap;
use tallyline_protocol::BankIndex;

/// An archive's default quota. It takes about 1.2 GB of memory, if each vote is a yes for a different account.
pub const LATER_VOTES: usize = 1 << 22;

const BANKS_PART: usize = 4;
/// One account may have one part in this many of the quota. By default that is 65,536 votes: two rounds of all that two wallets
/// may have open.
const ACCOUNTS_PART: usize = 64;
const FEW: usize = 32;

/// A whole shard must fit in one entry of the log, at up to 120 bytes a vote. In a shard that has this many votes, an account may
/// have only a few.
const CROWDED_SHARD: usize = 1 << 18;

pub(super) struct LaterQuota {
    pub(super) most: usize,
    /// By archive, for each bank and in all.
    held: HashMap<(u16, Option<BankIndex>), usize>,
}

impl Default for LaterQuota {
    fn default() -> Self {
        Self { most: LATER_VOTES, held: HashMap::default() }
    }
}

impl LaterQuota {
    pub(super) fn count(&mut self, archive: u16, bank: BankIndex, change: isize) {
        for part in [None, Some(bank)] {
            let held = self.held.entry((archive, part)).or_default();
            *held = held.checked_add_signed(change).expect("only votes that were counted are forgotten");
        }
    }

    pub(super) fn has_room(&self, archive: u16, bank: BankIndex, of_account: usize, in_shard: usize) -> bool {
        let used = self.used_percent(archive, None).max(self.used_percent(archive, Some(bank)));
        let is_roomy = used < 50 && in_shard < CROWDED_SHARD;
        used < 100 && (of_account < FEW || is_roomy && of_account < self.most / ACCOUNTS_PART)
    }

    pub(super) fn fullest_percent(&self) -> usize {
        self.held.keys().map(|&(archive, part)| self.used_percent(archive, part)).max().unwrap_or(0)
    }

    fn used_percent(&self, archive: u16, part: Option<BankIndex>) -> usize {
        let most = if part.is_some() { self.most / BANKS_PART } else { self.most };
        100 * self.held.get(&(archive, part)).unwrap_or(&0) / most.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_gains_nothing_by_spreading_over_banks() {
        let mut quota = LaterQuota { most: 1000, ..LaterQuota::default() };
        let has_room =
            |bank: &BankIndex| quota.has_room(0, *bank, 0, 0).then(|| quota.count(0, *bank, 1)).is_some();
        assert_eq!((0..5000).map(BankIndex).filter(has_room).count(), 1000);
    }
}
