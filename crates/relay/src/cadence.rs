//! When a bundle is cut.
//!
//! A bundle costs the same to send, sign, check and read however few payments are in it, and the whole network
//! pays. So one that is not worth its votes comes out of a budget, which is the relay's share of the network's. The
//! share depends only on how many gateways the network file lists, so no validator can talk a relay into waiting.
//!
//! A quiet relay saves up a few cuts, so that in a trickle, or after a silence, a payment leaves at once.
//!
//! Where gateways are many, a courier sends each a run of payments in turn. A cut in the middle of a run makes two
//! bundles of it, and the second waits for the budget. So a busy relay lets a run end first.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::options::{Options, Pacing, ms};

const SAVED_CUTS: u32 = 3;
/// A run has ended when no payment has come for this long.
const LULL: Duration = ms(2);
/// Payments that keep coming for longer are a stream, whose end is not waited for.
const LONGEST_RUN: Duration = ms(16);

#[derive(Clone, Debug)]
pub(crate) struct Cadence {
    pacing: Pacing,
    enough_payments: usize,
    shortest: Duration,
    longest: Duration,
    last_cut: Option<Timestamp>,
    /// How long the last bundle took to gather, if it had enough payments.
    gathered_in: Option<Duration>,
    /// Each cut costs one longest interval, and this is how far ahead they have been spent.
    paid_until: Timestamp,
    /// When the first and the last payment of the newest run came.
    run: (Timestamp, Timestamp),
    /// A relay is busy for a while after each bundle with enough payments.
    busy_until: Timestamp,
}

impl Cadence {
    pub fn new(options: &Options) -> Self {
        Self {
            pacing: options.pacing,
            enough_payments: options.enough_payments,
            shortest: ms(options.shortest_interval_ms),
            longest: ms(options.longest_interval_ms),
            last_cut: None,
            gathered_in: None,
            paid_until: Timestamp::ZERO,
            run: Default::default(),
            busy_until: Timestamp::ZERO,
        }
    }

    pub fn last_cut(&self) -> Timestamp {
        self.last_cut.unwrap_or_default()
    }

    /// When to cut `waiting` payments, too few to fill a bundle, of which the first came at `oldest`.
    pub fn due(&self, waiting: usize, oldest: Timestamp) -> Timestamp {
        if self.pacing == Pacing::Fixed {
            let start = oldest.max(self.last_cut());
            return Timestamp(start.0 - start.0 % self.longest.as_micros() as u64) + self.longest;
        }
        let soonest = match waiting >= self.enough_payments {
            true => self.after_cut(self.shortest, oldest),
            false => self.due_if_small(oldest),
        };
        self.end_of_run().map_or(soonest, |end| end.min(oldest + self.longest).max(soonest))
    }

    pub fn note_payment(&mut self, at: Timestamp) {
        let (first, last) = self.run;
        self.run = if at.since(last) >= LULL { (at, at) } else { (first, last.max(at)) };
    }

    pub fn note_cut(&mut self, now: Timestamp, payments: usize, oldest: Timestamp) {
        self.last_cut = Some(now);
        self.gathered_in = (payments >= self.enough_payments).then(|| now.since(oldest));
        if self.gathered_in.is_some() {
            self.busy_until = now + self.longest * (SAVED_CUTS + 1);
        }
        // One cut may be owed, so that a lone payment between two runs waits for the second.
        self.paid_until = self.paid_until.clamp(now, now + self.longest * (SAVED_CUTS + 1)) + self.longest;
    }

    fn due_if_small(&self, oldest: Timestamp) -> Timestamp {
        let latest = oldest.max(self.last_cut()) + self.longest;
        let affordable = (self.paid_until - self.longest * SAVED_CUTS).min(latest);
        // A stream that takes longer than it did may have stopped, and its last payments need not wait.
        let stream = self.gathered_in.filter(|_| oldest < self.last_cut() + self.shortest);
        match stream {
            Some(took) => (oldest + (took * 9 / 8).max(self.shortest)).min(latest),
            None => affordable.max(self.after_cut(self.shortest / 2, oldest)),
        }
    }

    /// With few gateways, bundles are too close together for a run to be worth waiting for.
    fn end_of_run(&self) -> Option<Timestamp> {
        let (first, last) = self.run;
        (self.longest >= 2 * LONGEST_RUN && first < self.busy_until)
            .then(|| (last + LULL).min(first + LONGEST_RUN))
    }

    fn after_cut(&self, interval: Duration, oldest: Timestamp) -> Timestamp {
        self.last_cut.map_or(oldest, |cut| cut + interval)
    }
}
