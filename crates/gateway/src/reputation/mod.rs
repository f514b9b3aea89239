//! Decides which links are read at full speed during a flood of forgeries, replays or payments that validators refuse.
//!
//! The relay blames a forgery on its link, but only after paying to find it, and a new link starts with no blame.
//! A replay is dearer still, since its votes are on a bundle of its own, and anyone can copy one out of the log.
//! So while such waste is pouring in, a link must have earned its speed with new receipts, and all others share a
//! small rate. At any other time nobody waits, so that an honest burst on a new link pays nothing for this.
//!
//! A link's first payment never waits, since its handshake has already cost about as much as finding a forgery. So a payer
//! with one payment pays nothing for a flood, and any link soon shows what it is. Those that bring waste then have a rate of
//! their own, so that no other waits its turn among them.
//!
//! A payment that is declared a retry is served after all first attempts, so it can do little harm, and costs little
//! here. Otherwise the retries that follow an outage would be taken for a flood, and hold up new payments behind them.
//! For the same reason a death is waste only if it may be a first attempt's.

#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::time::Instant;

use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{BankRefusal, BatchEntry, Payment, ReceiptBatch, Timestamp};
use tallyline_relay::PROBE;

/// More wasted payments than this in a second are a flood. One bad bundle does not pass for that.
const FLOOD: usize = 200;

/// What a first attempt costs. A retry costs one point.
pub(crate) const POINTS: usize = 32;
/// Above what a payment costs, so that an honest link's speed multiplies with each round trip.
const EARNED_BY_RECEIPT: usize = 8 * POINTS;
const LOST_BY_INVALID: usize = 256 * POINTS;
const MAX_POINTS: usize = POINTS << 16;
/// Caps the count of a link's copies. It is more than the relay holds of one link at a time.
const MAX_COPIES: usize = 1 << 16;

/// Whether the gateway is being flooded.
pub(crate) struct Alarm {
    window_start: Instant,
    waste: usize,
    raised_until: Instant,
    /// By the validators' clocks, so that a wrong clock here cannot make every receipt look old.
    newest_receipt: Timestamp,
}

/// How much one link may submit without waiting for the shared rate.
#[derive(Default)]
pub(crate) struct Reputation {
    points: usize,
    /// Whether the link has brought waste, and nothing new since.
    blamed: bool,
    has_spent: bool,
    /// How many deaths its retries and its backlog account for.
    copies: usize,
}

impl Alarm {
    pub(crate) fn new(now: Instant) -> Self {
        Self { window_start: now, waste: 0, raised_until: now, newest_receipt: Timestamp::ZERO }
    }

    /// Returns how many of the receipts are for new payments.
    pub(crate) fn handle_receipts(
        &mut self,
        now: Instant,
        time_of_day: Timestamp,
        batch: &ReceiptBatch,
    ) -> usize {
        let Some(first) = batch.entries.first() else { return 0 };
        let times = |entry| vote_times(batch, entry);
        // The median of a quorum is beyond the reach of lying validators. A bundler can forge one, so no time in the future is believed.
        let mut sample: Vec<_> = times(first).collect();
        sample.sort_unstable();
        let median = sample.get(sample.len() / 2).copied().unwrap_or_default();
        self.newest_receipt = self.newest_receipt.max(median.min(time_of_day));
        // A receipt is for a replay if even its last vote is this old.
        let stale = self.newest_receipt - tallyline_protocol::PROMISED;
        let new = batch.entries.iter().filter(|entry| times(entry).any(|time| time > stale)).count();
        self.handle_waste(now, batch.entries.len() - new);
        new
    }

    pub(crate) fn handle_waste(&mut self, now: Instant, count: usize) {
        if now.duration_since(self.window_start) >= PROBE {
            (self.window_start, self.waste) = (now, 0);
        }
        self.waste += count;
        if count > 0 && self.waste > FLOOD {
            self.raised_until = now + 2 * PROBE;
        }
    }

    pub(crate) fn is_raised(&self, now: Instant) -> bool {
        now < self.raised_until
    }
}

/// Whether a payer can make a payment fail so, as often as it likes and at no cost. A payment from a bank that does not exist
/// needs no account at all. The customers of a bank that is suspended or at its limit do need one, and most of them have not heard of that.
pub(crate) fn is_waste(failure: &Failure) -> bool {
    !matches!(
        failure,
        Failure::Busy { .. }
            | Failure::NoQuorum
            | Failure::Bank(BankRefusal::Suspended | BankRefusal::OverLimit)
    )
}

/// How many of these payments are copies of another. The relay answers all the copies that it has in hand as one, so
/// its answers never show a flood of them.
pub(crate) fn repeats(payments: &[Payment]) -> usize {
    let distinct: HashSet<_> =
        payments.iter().map(|payment| payment.signature.0.first_chunk::<16>()).collect();
    payments.len() - distinct.len()
}

pub(crate) fn price(attempt: Attempt) -> usize {
    if attempt == Attempt::First { POINTS } else { 1 }
}

fn vote_times<'a>(batch: &'a ReceiptBatch, entry: &'a BatchEntry) -> impl Iterator<Item = Timestamp> {
    let votes =
        entry.places.iter().flat_map(|place| batch.certificates[usize::from(place.certificate)].votes.iter());
    votes.map(|vote| vote.timestamp)
}

impl Reputation {
    pub(crate) fn handle_submitted(&mut self, attempt: Attempt, payments: usize) {
        if attempt != Attempt::First {
            self.copies = (self.copies + payments).min(MAX_COPIES);
        }
    }

    /// Returns how many of the deaths are waste.
    pub(crate) fn handle_deaths(&mut self, deaths: usize) -> usize {
        let of_copies = deaths.min(self.copies);
        self.copies -= of_copies;
        deaths - of_copies
    }

    pub(crate) fn handle_receipts(&mut self, new: usize) {
        self.points = (self.points + EARNED_BY_RECEIPT * new).min(MAX_POINTS);
        self.blamed = new == 0;
    }

    /// The `invalid` payments are among the `waste`.
    pub(crate) fn handle_failures(&mut self, waste: usize, invalid: usize) {
        self.points = self.points.saturating_sub(LOST_BY_INVALID * invalid);
        self.blamed |= waste > 0;
    }

    /// How many of `wanted` payments it covers, of which there is at least one.
    pub(crate) fn spend(&mut self, attempt: Attempt, wanted: usize) -> usize {
        let covered = wanted.min(self.points / price(attempt));
        self.points -= covered * price(attempt);
        if std::mem::replace(&mut self.has_spent, true) { covered } else { covered.max(1) }
    }

    /// How many first attempts it covers.
    pub(crate) fn left(&self) -> usize {
        self.points / POINTS
    }

    pub(crate) fn is_blamed(&self) -> bool {
        self.blamed
    }
}
