//! How many new payments one route may have in flight before the rest go by the next.
//!
//! A gateway cannot tell its own full link from slow validators, but a sender that uses two gateways can. So a route that
//! is clearly slower than the next is held to what it delivers in that one's time (Little's law). Nothing waits for this,
//! and nothing is sent twice.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::retry::PROMISED;

/// How much slower than the next a route may be. It is a little more than a busy link takes over one bundle.
const MARGIN: Duration = Duration::from_millis(30);

/// One copy's departure. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Departure {
    number: u64,
    in_flight: u64,
    at: Timestamp,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Window {
    sent: u64,
    /// The number of the newest copy that has a receipt. No older one counts as in flight.
    confirmed: u64,
    /// Since when copies have been in flight with no receipt.
    waiting_since: Timestamp,
    limit: u64,
    limited_until: Timestamp,
    /// The time that the last receipts took, and the least that any did.
    took: Option<Duration>,
    quickest: Option<Duration>,
}

impl Window {
    pub fn is_full(&self, now: Timestamp) -> bool {
        now < self.limited_until && self.sent - self.confirmed >= self.limit
    }

    /// How long receipts take, if there is any sign of that. A route that delivers nothing looks ever slower.
    pub fn delay(&self, now: Timestamp) -> Option<Duration> {
        let waited = (self.sent > self.confirmed).then(|| now.since(self.waiting_since));
        self.took.max(waited)
    }

    pub fn handle_sent(&mut self, at: Timestamp) -> Departure {
        if self.sent == self.confirmed {
            self.waiting_since = at;
        }
        self.sent += 1;
        Departure { number: self.sent, in_flight: self.sent - self.confirmed, at }
    }

    /// Only the `newest` of a batch is timed, since the others waited for their bundle. The delay `elsewhere` is taken to be
    /// no less than this route's best.
    pub fn handle_confirmed(&mut self, now: Timestamp, newest: Departure, elsewhere: Option<Duration>) {
        let took = now.since(newest.at).max(Duration::from_micros(1));
        let quickest = self.quickest.unwrap_or(took).min(took);
        let target = elsewhere.unwrap_or_default().max(quickest) + MARGIN;
        (self.took, self.quickest, self.waiting_since) = (Some(took), Some(quickest), now);
        self.confirmed = newest.number.clamp(self.confirmed, self.sent);
        if took > target || now < self.limited_until && newest.in_flight >= self.limit {
            self.limited_until = now + PROMISED;
        }
        self.limit = 1 + (newest.in_flight as f64 * target.div_duration_f64(took)) as u64;
    }
}
