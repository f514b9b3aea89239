//! A token bucket that may be overdrawn, for costs that are known only afterwards.

use tallyline_protocol::Timestamp;

const MICROS_PER_S: i128 = 1_000_000;

#[derive(Clone, Debug)]
pub(crate) struct TokenBucket {
    per_s: i128,
    /// This and `balance` are in millionths, so that frequent small top-ups lose nothing to rounding.
    full: i128,
    balance: i128,
    updated_at: Timestamp,
}

impl TokenBucket {
    /// A full budget, which holds `burst`.
    pub(crate) fn new(per_s: u64, burst: u64) -> Self {
        let per_s = i128::from(per_s.min(u64::from(u32::MAX)));
        let full = i128::from(burst) * MICROS_PER_S;
        Self { per_s, full, balance: full, updated_at: Timestamp::ZERO }
    }

    pub(crate) fn advance(&mut self, now: Timestamp) {
        let elapsed_us = i128::from(now.0.saturating_sub(self.updated_at.0));
        self.balance = self.full.min(self.balance + elapsed_us * self.per_s);
        self.updated_at = now;
    }

    pub(crate) fn spend(&mut self, cost: usize) {
        self.balance -= cost as i128 * MICROS_PER_S;
    }

    pub(crate) fn refund(&mut self, cost: usize) {
        self.balance = self.full.min(self.balance + cost as i128 * MICROS_PER_S);
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.balance <= 0
    }
}
