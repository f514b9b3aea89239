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

#[derive(Debug)]
pub(crate) struct Window {
    target: Duration,
    /// How many payments finished at each time, during the last `target`.
    finished: VecDeque<(Timestamp, usize)>,
    total: usize,
}

impl Window {
    pub fn new(target: Duration) -> Self {
        Self { target, finished: VecDeque::new(), total: 0 }
    }

    pub fn record(&mut self, now: Timestamp, payments: usize) {
        self.forget(now);
        self.finished.push_back((now, payments));
        self.total += payments;
    }

    /// Whether a bundle sent at `sent_at` has taken longer than it should.
    pub fn is_late(&self, now: Timestamp, sent_at: Timestamp) -> bool {
        now.since(sent_at) > self.target
    }

    /// How many payments may be in flight while any is late.
    pub fn limit(&mut self, now: Timestamp) -> usize {
        self.forget(now);
        LEAST_PAYMENTS + self.total
    }

    fn forget(&mut self, now: Timestamp) {
        while let Some((_, payments)) = self.finished.pop_front_if(|(at, _)| now.since(*at) > self.target) {
            self.total -= payments;
        }
    }
}
