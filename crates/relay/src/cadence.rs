//! When a bundle is cut.
//!
//! A bundle costs the same to send, sign, check and read however few payments are in it, and the whole network
//! pays. So one that is not worth its votes comes out of a token bucket, which is the relay's share of the network's
//! budget. The share depends only on how many gateways cut bundles.
//!
//! The budget cannot know what a machine, a link or a quota will bear. Those delay every validator's answer alike. So while
//! even the nearest are slow to answer, bundles are also self-clocked, as in Nagle's algorithm: only so many may be
//! unanswered, and the next one grows until an answer makes room. Bundles thus get fewer before any payment is shed.

use std::time::Duration;

use tallyline_protocol::{LEAST_COST, Timestamp};

use crate::timing::{INTERVAL, LATE, ROUND};

/// How many gateways cut bundles as a rule. At 120,000 payments a second each sends 1 Gbit/s, or twice that in a rebound with a quarter of them dead.
pub const BUNDLERS: usize = 32;

/// How many payments make a bundle worth its votes.
const ENOUGH: usize = 64;
/// How many of those all bundlers together cut in a second, unless they are full or would wait longer than smaller ones.
const BUNDLES_PER_S: u32 = 1000;
/// How many smaller bundles all gateways together may cut in a second.
const SMALL_BUNDLES_PER_S: u32 = 2000;
/// The bucket's depth. In a trickle, or after a silence, a payment leaves at once.
const SAVED_CUTS: u32 = 3;
/// How many bundles all gateways together may have unanswered while even the nearest validators are slow. The peak needs that many on a prompt path.
const UNANSWERED_BUNDLES: usize = 300;
/// Any relay may have so many: one being served, and one on its way.
const LEAST_UNANSWERED: usize = 2;

/// The bundles that have been cut, and have no answer from a quorum.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Unanswered {
    pub all: usize,
    /// Those of no more than [`LEAST_COST`] payments, which validators count as that many.
    pub tiny: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Cadence {
    /// What one cut takes out of the bucket, which is also the longest wait for one.
    price: Duration,
    /// The least time between two bundles that are worth their votes.
    interval: Duration,
    most_unanswered: usize,
    slow_at: Timestamp,
    last_cut: Timestamp,
    last_worthy_cut: Timestamp,
    /// When the bucket will be full again.
    paid_until: Timestamp,
}

impl Cadence {
    /// For one of so many gateways.
    pub fn new(gateways: usize) -> Self {
        let share = Duration::from_secs(gateways as u64) / SMALL_BUNDLES_PER_S;
        let price = share.clamp(3 * INTERVAL, 12 * INTERVAL);
        // If more gateways than `BUNDLERS` cut bundles, they are small ones, which seldom fill a bundle. So they need not share
        // this budget.
        let busy = if gateways <= BUNDLERS { gateways as u64 } else { 1 };
        let interval = (Duration::from_secs(busy) / BUNDLES_PER_S).clamp(INTERVAL, price);
        let most_unanswered = (UNANSWERED_BUNDLES / gateways.max(1)).max(LEAST_UNANSWERED);
        let never = Timestamp::ZERO;
        Self {
            price,
            interval,
            most_unanswered,
            slow_at: never,
            last_cut: never,
            last_worthy_cut: never,
            paid_until: never,
        }
    }

    /// The cadence of an edge's messages to its bundlers. A batch costs one message, and not one for each validator, so payments
    /// wait only long enough to be checked together.
    pub fn for_forwarding() -> Self {
        Self { price: Duration::ZERO, interval: INTERVAL / 2, ..Self::new(1) }
    }

    /// The relay now shares the network's budget with so many gateways, itself included.
    pub fn share_among(&mut self, gateways: usize) {
        let Self { price, interval, most_unanswered, .. } = Self::new(gateways);
        (self.price, self.interval, self.most_unanswered) = (price, interval, most_unanswered);
    }

    /// How long a payment may wait for its bundle while the validators are prompt.
    pub fn longest_wait(&self) -> Duration {
        self.price
    }

    pub fn most_unanswered(&self) -> usize {
        self.most_unanswered
    }

    /// When to cut a bundle of so many payments, of which the first came at `oldest`.
    pub fn due(&self, payments: usize, oldest: Timestamp, Unanswered { all, tiny }: Unanswered) -> Timestamp {
        let of_all = (all + 1).saturating_sub(self.most_unanswered);
        let of_tiny = if payments < LEAST_COST { (tiny + 1).saturating_sub(LEAST_UNANSWERED) } else { 0 };
        let held_until = match of_all.max(of_tiny) as u32 {
            0 => Timestamp::ZERO,
            // While the validators stay prompt, allow one more unanswered bundle after each `LATE`. Lifting the limit at once
            // would bring the queue back.
            excess => (self.slow_at + LATE * excess).min(self.last_cut + self.price + ROUND),
        };
        held_until.max(if payments >= 2 * ENOUGH {
            self.last_cut + self.interval.min(2 * INTERVAL)
        } else if payments >= ENOUGH {
            self.last_cut + self.interval
        } else {
            (self.paid_until - self.price * SAVED_CUTS)
                .min(oldest + self.price)
                .max(self.last_cut + INTERVAL / 2)
        })
    }

    pub fn handle_slow(&mut self, now: Timestamp) {
        self.slow_at = now;
    }

    /// A bundle that is worth its votes costs only a little more than the time since the last such. So a stream is never
    /// cut short, and its last payments wait no longer than the others. Any other cut may be owed, so that a lone payment
    /// between two runs joins the second.
    pub fn handle_cut(&mut self, now: Timestamp, payments: usize) {
        let mut price = self.price;
        if payments >= ENOUGH {
            price = price.min(now.since(std::mem::replace(&mut self.last_worthy_cut, now)) * 9 / 8);
        }
        let depth = self.price * (SAVED_CUTS + u32::from(price == self.price));
        (self.paid_until, self.last_cut) = (self.paid_until.clamp(now, now + depth) + price, now);
    }
}
