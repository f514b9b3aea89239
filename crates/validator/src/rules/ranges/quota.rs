//! How many ranges one bank's accounts may have between them.
//!
//! A range is never forgotten, and a bank can open any number of accounts. Each has one range, and one more for each hole.
//! A bank at its quota is refused only what would add a range, so its accounts go on paying. Refusing is always safe.

use foldhash::HashMap;
use tallyline_protocol::BankIndex;

use super::packing::MAX_PACKED;

/// A bank's default quota. It takes about 2.8 GB of memory, if each range is of a different account.
pub const RANGES_A_BANK: usize = 1 << 26;

pub(super) struct Quota {
    pub(super) most: usize,
    held: HashMap<BankIndex, usize>,
}

impl Default for Quota {
    fn default() -> Self {
        Self { most: usize::MAX, held: HashMap::default() }
    }
}

impl Quota {
    pub(super) fn count(&mut self, bank: BankIndex, change: isize) {
        if change != 0 {
            let held = self.held.entry(bank).or_default();
            *held = held.checked_add_signed(change).expect("only ranges that were counted are joined");
        }
    }

    pub(super) fn fullest(&self) -> usize {
        self.held.values().copied().max().unwrap_or(0)
    }

    /// Whether a bank's quota is used up. Payments that the bank signs itself have a sixteenth more, so that it can freeze
    /// accounts whatever its customers have used.
    pub(super) fn is_spent(&self, bank: BankIndex, by_bank: bool) -> bool {
        self.held(bank) >= self.most.saturating_add(if by_bank { self.most.div_ceil(16) } else { 0 })
    }

    /// The second half is not for accounts with many holes, or a few customers could use up their bank's quota.
    pub(super) fn holes_allowed(&self, bank: BankIndex, otherwise: usize) -> usize {
        if self.held(bank) < self.most / 2 { otherwise } else { otherwise.min(MAX_PACKED) }
    }

    fn held(&self, bank: BankIndex) -> usize {
        self.held.get(&bank).copied().unwrap_or(0)
    }
}
