//! Easing a gateway that has more than it can send, before anything is late.
//!
//! Its queue shows as receipts that take longer than they did. While they do, and another route is clearly
//! quicker, a growing share of its new payments goes there instead. The share shrinks far more slowly than it
//! grows, so the load settles near what the gateway can carry. Nothing is sent twice, so this cannot feed an
//! overload, and when every route is slow none is quicker, and no more moves than it takes to find that out.

use std::time::Duration;

use tallyline_protocol::Timestamp;

/// A route is crowded once its receipts take this much longer than they can.
const QUEUE: Duration = Duration::from_millis(20);
/// About how many receipts are remembered.
const MEMORY: u32 = 4;
/// A route that has not answered for this long may have changed.
const STALE: Duration = Duration::from_secs(2);
/// The quickest time rises by one part in this many of the time that passes, so a lasting change is accepted.
const DRIFT: u32 = 256;
/// A share is kept as the time that it took to grow, and would be everything after this long.
const WHOLE: Duration = Duration::from_millis(640);
/// What tries a route of which nothing is known, and what always stays, to show when the queue has gone.
const SAMPLE: Duration = Duration::from_millis(40);
/// How many times more slowly a share shrinks than it grows.
const RELUCTANCE: u32 = 16;
/// How many payments in a row go the same way, so that they share a bundle.
const RUN: u32 = 16;

/// How another route compares with a crowded one, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prospect {
    Quicker,
    Unknown,
    NoQuicker,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Crowding {
    /// How long its receipts take, and the least that they have lately.
    took: Duration,
    quickest: Duration,
    /// The time between two batches. A payment may have spent that long waiting for its bundle.
    spacing: Duration,
    sampled_at: Option<Timestamp>,
    /// The route that takes the share.
    pub relief: Option<usize>,
    share: Duration,
    /// The part of a run that the share has earned so far.
    earned: Duration,
    payments: u32,
}

impl Crowding {
    /// Notes how long the newest payment of a batch took, which waited least for its bundle.
    /// Returns the time since the batch before.
    pub fn note_batch(&mut self, now: Timestamp, took: Duration) -> Duration {
        let Some(before) = self.sampled_at.replace(now) else {
            (self.took, self.quickest) = (took, took);
            return Duration::ZERO;
        };
        let passed = now.since(before);
        self.took = if passed >= STALE { took } else { (self.took * (MEMORY - 1) + took) / MEMORY };
        self.spacing = (self.spacing * (MEMORY - 1) + passed.min(STALE)) / MEMORY;
        self.quickest = self.took.min(self.quickest + passed / DRIFT);
        passed
    }

    pub fn is_crowded(&self) -> bool {
        self.took >= self.quickest + self.spacing + QUEUE
    }

    pub fn prospect(&self, now: Timestamp, other: &Self) -> Prospect {
        match other.sampled_at.filter(|&at| now.since(at) < STALE) {
            None => Prospect::Unknown,
            Some(_) if other.took + QUEUE.max(self.took / 5) <= self.took => Prospect::Quicker,
            Some(_) => Prospect::NoQuicker,
        }
    }

    /// Moves the share for the time that has `passed`, given the relief's prospect if one is needed.
    pub fn adjust(&mut self, passed: Duration, relief: Option<Prospect>) {
        let shrunk = self.share.saturating_sub(passed / RELUCTANCE);
        self.share = match relief {
            Some(Prospect::Quicker) => (self.share + passed.min(SAMPLE)).clamp(SAMPLE, WHOLE - SAMPLE),
            Some(Prospect::Unknown) => shrunk.max(SAMPLE),
            Some(Prospect::NoQuicker) | None => shrunk,
        };
    }

    /// The relief, if the next payment falls in its share.
    pub fn divert(&mut self) -> Option<usize> {
        self.payments = (self.payments + 1) % RUN;
        if self.payments == 0 {
            self.earned = self.earned.checked_sub(WHOLE).unwrap_or(self.earned) + self.share;
        }
        self.relief.filter(|_| self.earned >= WHOLE)
    }
}
