//! What can be tuned. The defaults suit a trickle and a peak alike.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_protocol::MAX_BUNDLE_PAYMENTS;

/// A longer wait, and a round trip, would have wallets hedging.
const LONGEST_SHARE_MS: u64 = 100;

/// When a bundle is cut. A full one always is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Pacing {
    /// Once it is worth its votes, and otherwise once in [`Options::longest_interval_ms`] on average. So in a
    /// trickle, or after a silence, a payment leaves at once.
    Adaptive,
    /// At every multiple of [`Options::longest_interval_ms`].
    Fixed,
}

/// A relay's tuning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// When a bundle is cut.
    pub pacing: Pacing,
    /// How many payments make a bundle worth its votes.
    pub enough_payments: usize,
    /// How many payments fill a bundle. The protocol's own limit applies too.
    pub full_payments: usize,
    /// The least time between two bundles that are not full. A trickle waits half of it.
    pub shortest_interval_ms: u64,
    /// The most time between two bundles while payments wait.
    pub longest_interval_ms: u64,
    /// How many bundles a second all listed gateways together may cut before they are worth their votes. If a
    /// gateway's share is less than one in each longest interval, adaptive pacing stretches that, up to 100 ms.
    pub network_bundles_per_s: u64,
    /// A payment that has waited this long for a bundle is answered `Busy`.
    pub max_wait_ms: u64,
    /// How many payments may wait for a bundle before the busiest clients are answered `Busy` at once.
    pub max_waiting: usize,
    /// When bundles take longer than this, new ones leave only as fast as old ones finish.
    pub target_delay_ms: u64,
    /// Up to this much delay is not counted against the target, if it comes from a time in which nothing finished.
    pub longest_stall_ms: u64,
    /// The most payments held in bundles that have not finished. Each validator's vote counts as one too.
    pub max_in_flight: usize,
    /// A validator that has left a bundle unanswered for this long, and for half as long again as its quickest
    /// answer took, is spared new ones while a quorum can do without it.
    pub spare_after_ms: u64,
    /// A validator that is this far behind the quorum gets no more bundles until it catches up.
    pub straggler_ms: u64,
    /// A payment that has no quorum after this long is answered `NoQuorum`.
    pub timeout_ms: u64,
    /// How many jobs of one kind run at once. Each checks about 80,000 payments a second.
    pub workers: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            pacing: Pacing::Adaptive,
            enough_payments: 64,
            full_payments: 512,
            shortest_interval_ms: 8,
            longest_interval_ms: 25,
            network_bundles_per_s: 2_000,
            max_wait_ms: 150,
            max_waiting: 32_768,
            target_delay_ms: 500,
            longest_stall_ms: 2_000,
            max_in_flight: 131_072,
            spare_after_ms: 120,
            straggler_ms: 400,
            timeout_ms: 5_000,
            workers: 3,
        }
    }
}

impl Options {
    /// The longest that a payment waits for its bundle to be due, at one of so many `gateways`.
    pub fn longest_wait(&self, gateways: usize) -> Duration {
        let share_ms = match self.pacing {
            Pacing::Adaptive => 1000 * gateways as u64 / self.network_bundles_per_s.max(1),
            Pacing::Fixed => 0,
        };
        ms(self.longest_interval_ms.max(share_ms.clamp(1, LONGEST_SHARE_MS)))
    }

    /// The same for one of so many `gateways`, with any value that would stop all progress moved to the nearest
    /// one that does not.
    pub(crate) fn workable(self, gateways: usize) -> Self {
        let longest_interval_ms = self.longest_wait(gateways).as_millis() as u64;
        Self {
            full_payments: self.full_payments.clamp(1, MAX_BUNDLE_PAYMENTS),
            longest_interval_ms,
            max_wait_ms: self.max_wait_ms.max(longest_interval_ms.saturating_mul(2)),
            max_waiting: self.max_waiting.max(1),
            max_in_flight: self.max_in_flight.max(1),
            workers: self.workers.max(1),
            ..self
        }
    }
}

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
