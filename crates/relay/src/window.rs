//! How much may be in flight while the validators are not keeping up.
//!
//! While every bundle finishes within the target delay there is no limit, so a burst after silence leaves at
//! once. Otherwise the limit is what finished during the last such delay. By Little's law that holds the delay
//! near the target at whatever rate the validators can do. If they do nothing, almost nothing is sent, and so
//! few payments have their votes spread over several bundles when they return.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::Timestamp;

/// Always allowed, so that a stalled relay finds out when the stall is over.
const LEAST_PAYMENTS: usize = 512;
/// The limit is spent in this many bundles or more, so that every client's turn comes round before it is shed.
const STEPS: usize = 16;

#[derive(Debug)]
pub(crate) struct Window {
    target: Duration,
    /// How many payments finished at each time, during the last `target`.
    finished: VecDeque<(Timestamp, usize)>,
    total: usize,
    limited_until: Timestamp,
}

impl Window {
    pub fn new(target: Duration) -> Self {
        Self { target, finished: VecDeque::new(), total: 0, limited_until: Timestamp::ZERO }
    }

    pub fn record(&mut self, now: Timestamp, payments: usize) {
        self.forget(now);
        self.finished.push_back((now, payments));
        self.total += payments;
    }

    /// How many payments the next bundle may have, given when the oldest flight left and how many are in flight.
    pub fn room(&mut self, now: Timestamp, oldest: Option<Timestamp>, load: impl FnOnce() -> usize) -> usize {
        if oldest.is_some_and(|sent_at| now.since(sent_at) > self.target) {
            // Lifting the limit at the first good news would let all that waits rush in, and make it late again.
            self.limited_until = now + self.target;
        }
        if now >= self.limited_until {
            return usize::MAX;
        }
        self.forget(now);
        let limit = LEAST_PAYMENTS + self.total;
        if load() < limit { limit / STEPS } else { 0 }
    }

    fn forget(&mut self, now: Timestamp) {
        while let Some((_, payments)) = self.finished.pop_front_if(|(at, _)| now.since(*at) > self.target) {
            self.total -= payments;
        }
    }
}
