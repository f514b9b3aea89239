//! When a bundle is cut.
//!
//! A bundle costs the same to send, sign, check and read however few payments are in it, and the whole network
//! pays. So one that is not worth its votes comes out of a token bucket, which is the relay's share of the network's
//! budget. The share depends only on how many gateways cut bundles.
//!
//! A wait for the cut matters in proportion to the time that the bundle then takes. So where validators are near and have time to spare, cuts are
//! cheaper, down to that share. As they get busy their answers take longer, and bundles grow again.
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
/// A relay whose payments keep coming has about so many small bundles under way, if the budget allows. With eight, they cost a busy
/// machine more time than they saved. See journal/gateways/cuts-that-follow-the-path.md.
const UNDER_WAY: u32 = 3;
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
    /// The bounds of what one cut takes out of the bucket, which is also the longest wait for one.
    least_price: Duration,
    most_price: Duration,
    /// The least time between two bundles that are worth their votes.
    interval: Duration,
    /// How long bundles have lately taken to get their proofs.
    took: Duration,
    most_unanswered: usize,
    slow_at: Timestamp,
    last_cut: Timestamp,
    last_worthy_cut: Timestamp,
    /// From when the bucket holds the price of a cut.
    affordable_at: Timestamp,
}

impl Cadence {
    /// For one of so many gateways.
    pub fn new(gateways: usize) -> Self {
        let share = Duration::from_secs(gateways as u64) / SMALL_BUNDLES_PER_S;
        let most_price = share.clamp(3 * INTERVAL, 12 * INTERVAL);
        // If more gateways than `BUNDLERS` cut bundles, they are small ones, which seldom fill a bundle. So they need not share
        // this budget.
        let busy = if gateways <= BUNDLERS { gateways as u64 } else { 1 };
        let interval = (Duration::from_secs(busy) / BUNDLES_PER_S).clamp(INTERVAL, most_price);
        let most_unanswered = (UNANSWERED_BUNDLES / gateways.max(1)).max(LEAST_UNANSWERED);
        let never = Timestamp::ZERO;
        Self {
            least_price: share.min(most_price),
            most_price,
            interval,
            took: ROUND,
            most_unanswered,
            slow_at: never,
            last_cut: never,
            last_worthy_cut: never,
            affordable_at: never,
        }
    }

    /// The cadence of an edge's messages to its bundlers. A batch costs one message, and not one for each validator, so payments
    /// wait only long enough to be checked together.
    pub fn for_forwarding() -> Self {
        Self {
            least_price: Duration::ZERO,
            most_price: Duration::ZERO,
            interval: INTERVAL / 2,
            ..Self::new(1)
        }
    }

    /// The relay now shares the network's budget with so many gateways, itself included.
    pub fn share_among(&mut self, gateways: usize) {
        let Self { least_price, most_price, interval, most_unanswered, .. } = Self::new(gateways);
        (self.least_price, self.most_price) = (least_price, most_price);
        (self.interval, self.most_unanswered) = (interval, most_unanswered);
    }

    /// How long a payment may wait for its bundle while the validators are prompt.
    pub fn longest_wait(&self) -> Duration {
        self.most_price
    }

    pub fn most_unanswered(&self) -> usize {
        self.most_unanswered
    }

    /// When to cut a bundle of so many payments, of which the first came at `oldest`.
    pub fn due(&self, payments: usize, oldest: Timestamp, Unanswered { all, tiny }: Unanswered) -> Timestamp {
        let price = self.price();
        let interval = if price < self.most_price { self.interval.min(price) } else { self.interval };
        let of_all = (all + 1).saturating_sub(self.most_unanswered);
        let of_tiny = if payments < LEAST_COST { (tiny + 1).saturating_sub(LEAST_UNANSWERED) } else { 0 };
        let held_until = match of_all.max(of_tiny) as u32 {
            0 => Timestamp::ZERO,
            // While the validators stay prompt, allow one more unanswered bundle after each `LATE`. Lifting the limit at once
            // would bring the queue back.
            excess => (self.slow_at + LATE * excess).min(self.last_cut + self.most_price + ROUND),
        };
        held_until.max(if payments >= 2 * ENOUGH {
            self.last_cut + interval.min(2 * INTERVAL)
        } else if payments >= ENOUGH {
            self.last_cut + interval
        } else if price < self.most_price && tiny >= (3 * UNDER_WAY) as usize {
            // The path has become slower than its last answers show. Cheap cuts would use up the window before the first late one comes.
            self.last_cut + self.most_price
        } else {
            self.affordable_at.min(oldest + price).max(self.last_cut + interval.min(INTERVAL / 2))
        })
    }

    fn price(&self) -> Duration {
        (self.took / UNDER_WAY).clamp(self.least_price, self.most_price)
    }

    /// Liars can hurry a quorum's answers, and so this takes the time to a proof.
    pub fn handle_timed(&mut self, took: Duration) {
        self.took = (7 * self.took + took.min(2 * ROUND)) / 8;
    }

    pub fn handle_slow(&mut self, now: Timestamp) {
        self.slow_at = now;
    }

    /// A bundle that is worth its votes costs only a little more than the time since the last such. So a stream is never
    /// cut short, and its last payments wait no longer than the others. Any other cut may be owed, so that a lone payment
    /// between two runs joins the second.
    pub fn handle_cut(&mut self, now: Timestamp, payments: usize) {
        let full = self.price();
        let mut price = full;
        if payments >= ENOUGH {
            price = price.min(now.since(std::mem::replace(&mut self.last_worthy_cut, now)) * 9 / 8);
        }
        let owed = if price == full { full } else { Duration::ZERO };
        self.affordable_at = self.affordable_at.clamp(now - full * SAVED_CUTS, now + owed) + price;
        self.last_cut = now;
    }
}
