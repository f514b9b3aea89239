//! Decides which links are read at full speed while forgers are about.
//!
//! The relay blames a forgery on its link, but only after paying to find it, and a new link starts with no blame.
//! So while invalid payments are pouring in, a link must have earned its speed with receipts, and all others share a
//! small toll. At any other time nobody waits, so that an honest burst on a new link pays nothing for this.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(1);
/// More invalid payments than this in one window are a flood.
const FLOOD: usize = 200;

/// Above one, so that an honest link's speed multiplies with each round trip.
const EARNED_BY_RECEIPT: usize = 8;
const LOST_BY_INVALID: usize = 256;
const MAX_CREDIT: usize = 1 << 16;

/// Whether the gateway is being flooded with invalid payments.
pub(crate) struct Alarm {
    window_start: Instant,
    invalid: usize,
    raised_until: Instant,
}

/// How many payments one link may submit without paying the toll.
#[derive(Default)]
pub(crate) struct Credit(usize);

impl Alarm {
    pub(crate) fn new(now: Instant) -> Self {
        Self { window_start: now, invalid: 0, raised_until: now }
    }

    pub(crate) fn handle_invalid(&mut self, now: Instant, count: usize) {
        if now.duration_since(self.window_start) >= WINDOW {
            (self.window_start, self.invalid) = (now, 0);
        }
        self.invalid += count;
        if self.invalid > FLOOD {
            self.raised_until = now + 2 * WINDOW;
        }
    }

    pub(crate) fn is_raised(&self, now: Instant) -> bool {
        now < self.raised_until
    }
}

impl Credit {
    pub(crate) fn handle_receipts(&mut self, count: usize) {
        self.0 = (self.0 + EARNED_BY_RECEIPT * count).min(MAX_CREDIT);
    }

    pub(crate) fn handle_invalid(&mut self, count: usize) {
        self.0 = self.0.saturating_sub(LOST_BY_INVALID * count);
    }

    /// How many of `wanted` payments it covers.
    pub(crate) fn spend(&mut self, wanted: usize) -> usize {
        let covered = wanted.min(self.0);
        self.0 -= covered;
        covered
    }
}
