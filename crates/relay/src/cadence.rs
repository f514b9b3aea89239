//! When a bundle is cut.
//!
//! A bundle costs the same to send, sign, check and read however few payments are in it, and the whole network
//! pays. So one that is not worth its votes comes out of a budget, which is the relay's share of the network's. The
//! share depends only on how many gateways the network file lists, so no validator can talk a relay into waiting.
//!
//! A quiet relay saves up a few cuts, so that in a trickle, or after a silence, a payment leaves at once.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::options::{Options, Pacing, ms};

const SAVED_CUTS: u32 = 3;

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
        }
    }

    pub fn last_cut(&self) -> Timestamp {
        self.last_cut.unwrap_or_default()
    }

    /// When to cut `waiting` payments, too few to fill a bundle, of which the first came at `oldest`.
    pub fn due(&self, waiting: usize, oldest: Timestamp) -> Timestamp {
        let after = |interval| self.last_cut.map_or(oldest, |cut| cut + interval);
        match self.pacing {
            Pacing::Adaptive if waiting >= self.enough_payments => after(self.shortest),
            Pacing::Adaptive => {
                let affordable = after(self.shortest / 2).max(self.paid_until - self.longest * SAVED_CUTS);
                // A stream that takes longer than it did may have stopped, and its last payments need not wait.
                let stopped = self.gathered_in.map(|took| oldest + (took * 9 / 8).max(self.shortest));
                stopped.map_or(affordable, |stopped| stopped.min(after(self.longest)))
            }
            Pacing::Fixed => {
                let start = oldest.max(self.last_cut.unwrap_or_default());
                Timestamp(start.0 - start.0 % self.longest.as_micros() as u64) + self.longest
            }
        }
    }

    pub fn note_cut(&mut self, now: Timestamp, payments: usize, oldest: Timestamp) {
        self.last_cut = Some(now);
        self.gathered_in = (payments >= self.enough_payments).then(|| now.since(oldest));
        self.paid_until = self.paid_until.clamp(now, now + self.longest * SAVED_CUTS) + self.longest;
    }
}
