//! When a bundle is cut.
//!
//! A bundle costs the same to send, sign, check and read however few payments are in it, and the whole network
//! pays. So one that is not worth its votes comes out of a token bucket, which is the relay's share of the network's
//! budget. The share depends only on how many gateways the network file lists, so nobody can talk a relay into waiting.

use std::time::Duration;

use tallyline_protocol::Timestamp;

/// The least time between two bundles that are worth their votes. Each validator gets 2,000 a second at the peak.
/// Timeouts are looked at as often, and nothing on the usual path waits for that.
pub(crate) const INTERVAL: Duration = Duration::from_millis(8);
/// How many payments make a bundle worth its votes.
const ENOUGH: usize = 64;
/// How many smaller bundles all gateways together may cut in a second.
const SMALL_BUNDLES_PER_S: u32 = 2000;
/// The bucket's depth. In a trickle, or after a silence, a payment leaves at once.
const SAVED_CUTS: u32 = 3;

#[derive(Clone, Debug)]
pub(crate) struct Cadence {
    /// What one cut takes out of the bucket, which is also the longest wait for one.
    price: Duration,
    last_cut: Timestamp,
    /// When the bucket will be full again.
    paid_until: Timestamp,
}

impl Cadence {
    /// For one of so many gateways.
    pub fn new(gateways: usize) -> Self {
        let share = Duration::from_secs(gateways as u64) / SMALL_BUNDLES_PER_S;
        let price = share.clamp(3 * INTERVAL, 12 * INTERVAL);
        Self { price, last_cut: Timestamp::ZERO, paid_until: Timestamp::ZERO }
    }

    pub fn longest_wait(&self) -> Duration {
        self.price
    }

    /// When to cut a bundle of so many payments.
    pub fn due(&self, payments: usize) -> Timestamp {
        if payments >= ENOUGH {
            return self.last_cut + INTERVAL;
        }
        (self.paid_until - self.price * SAVED_CUTS).max(self.last_cut + INTERVAL / 2)
    }

    /// A bundle that is worth its votes costs only a little more time than it took to gather. So a stream is never cut
    /// short, and its last payments wait no longer than the others.
    pub fn handle_cut(&mut self, now: Timestamp, payments: usize) {
        let gathered_in = now.since(std::mem::replace(&mut self.last_cut, now));
        let price = if payments >= ENOUGH { self.price.min(gathered_in * 9 / 8) } else { self.price };
        self.paid_until = self.paid_until.clamp(now, now + self.price * SAVED_CUTS) + price;
    }
}
