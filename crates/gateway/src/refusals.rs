//! Pacing the refusals of an HTTP backlog.
//!
//! A refusal over HTTP takes as many packets as a receipt. After an outage, a backlog that asked every few seconds would fill the
//! gateway's network with refusals, and so never drain. So while they come faster than this pace, each asks for a longer wait.

use std::time::{Duration, Instant};

use tallyline_protocol::wire::LONGEST_RETRY_AFTER;

/// About half of what a gateway confirms at the peak.
const REFUSALS_PER_S: u32 = 4000;

pub(crate) struct RefusalPace {
    /// When all that have been refused would have come back, at that pace.
    until: Instant,
}

impl RefusalPace {
    pub fn new(now: Instant) -> Self {
        Self { until: now }
    }

    /// How many milliseconds one more refused payment should stay away.
    pub fn book(&mut self, now: Instant) -> u16 {
        let wait = self.until.saturating_duration_since(now) + Duration::from_secs(1) / REFUSALS_PER_S;
        self.until = now + wait.min(LONGEST_RETRY_AFTER);
        (self.until - now).as_millis() as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_backlog_is_asked_to_wait_and_never_beyond_the_bound() {
        let start = Instant::now();
        let mut pace = RefusalPace::new(start);
        let mut refuse =
            |second, count| (0..count).map(|_| pace.book(start + Duration::from_secs(second))).last();
        assert_eq!([refuse(0, 40), refuse(1, 40_000), refuse(2, 400_000)], [10, 10_000, 30_000].map(Some));
        assert_eq!(refuse(32, 1), Some(0));
    }
}
