//! How many ranges one bank's accounts may have between them.
//!
//! A range is never forgotten, and a bank can open any number of accounts. Each has one range, and one more for each hole.
//! A bank at its quota is refused only what would add a range, so its accounts go on paying. Refusing is always safe.

use foldhash::HashMap;
use tallyline_protocol::BankIndex;

use super::packing::MAX_PACKED;

/// A bank's default quota. It takes about 2.8 GB of memory, if each range is of a different account.
pub const RANGES_A_BANK: usize = 1 << 26;

/// All banks together may fill this many quotas. Some thirty would make a slice of the checkpoint too large for the witness.
const QUOTAS_IN_ALL: usize = 8;
/// Whatever the others hold, a bank may have one part in so many of its quota.
const ASSURED_PART: usize = 64;

pub(super) struct Quota {
    pub(super) most: usize,
    held: HashMap<BankIndex, usize>,
    total: usize,
}

impl Default for Quota {
    fn default() -> Self {
        Self { most: usize::MAX, held: HashMap::default(), total: 0 }
    }
}

impl Quota {
    pub(super) fn count(&mut self, bank: BankIndex, change: isize) {
        if change != 0 {
            let held = self.held.entry(bank).or_default();
            *held = held.checked_add_signed(change).expect("only ranges that were counted are joined");
            self.total = self.total.saturating_add_signed(change);
        }
    }

    /// What the fullest bank holds, or what all hold for each quota that they may fill, if that is more.
    pub(super) fn fullest(&self) -> usize {
        self.held.values().copied().fold(self.total / QUOTAS_IN_ALL, usize::max)
    }

    /// Whether a bank's quota is used up. Payments that the bank signs itself have a sixteenth more, so that it can freeze
    /// accounts whatever its customers have used.
    pub(super) fn is_spent(&self, bank: BankIndex, by_bank: bool) -> bool {
        let most = self.most.saturating_add(if by_bank { self.most.div_ceil(16) } else { 0 });
        self.held(bank) >= if self.total / QUOTAS_IN_ALL < most { most } else { most.div_ceil(ASSURED_PART) }
    }

    /// The second half is not for accounts with many holes, or a few customers could use up their bank's quota.
    pub(super) fn holes_allowed(&self, bank: BankIndex, otherwise: usize) -> usize {
        if self.held(bank) < self.most / 2 { otherwise } else { otherwise.min(MAX_PACKED) }
    }

    fn held(&self, bank: BankIndex) -> usize {
        self.held.get(&bank).copied().unwrap_or(0)
    }
}
