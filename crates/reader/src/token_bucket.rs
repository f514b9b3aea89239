//! A token bucket that may be overdrawn, for costs that are known only afterwards.

use std::time::Duration;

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
        self.earn(now.since(self.updated_at));
        self.updated_at = now;
    }

    pub(crate) fn spend(&mut self, cost: usize) {
        self.balance -= cost as i128 * MICROS_PER_S;
    }

    pub(crate) fn refund(&mut self, cost: usize) {
        self.balance = self.full.min(self.balance + cost as i128 * MICROS_PER_S);
    }

    /// Adds what it would have earned in this much more time.
    pub(crate) fn earn(&mut self, time: Duration) {
        self.balance = self.full.min(self.balance + time.as_micros() as i128 * self.per_s);
    }

    /// What it would take to fill it.
    pub(crate) fn shortfall(&self) -> usize {
        ((self.full - self.balance) / MICROS_PER_S) as usize
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.balance <= 0
    }
}
