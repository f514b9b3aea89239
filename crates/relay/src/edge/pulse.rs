//! Whether a bundler's machine and connection are running, which shows long before a proof is overdue.
//!
//! An edge keeps asking for a sign of life, one at a time. That needs no validator, so a late one is the bundler's own trouble.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::race::MARGIN;
use crate::timing::{INTERVAL, OUTAGE, Quickest, ROUND};

#[derive(Debug, Default)]
pub(super) struct Pulse {
    asked_at: Timestamp,
    /// For how long the edge has been running with no answer, if one is owed.
    waited: Option<Duration>,
    looked_at: Timestamp,
    round_trip: Quickest,
    /// Until when the bundler is avoided, since a machine that has stalled is likely to do so again.
    falters_until: Timestamp,
    /// It has lost a race while it owed a sign of life, so no payment need find out when it is back.
    pub has_stopped: bool,
}

impl Pulse {
    /// Whether a sign of life is late, or has been lately.
    pub fn falters(&self, now: Timestamp) -> bool {
        now < self.falters_until
    }

    /// Whether its distance is known.
    pub fn has_answered(&self) -> bool {
        self.round_trip.get().is_some()
    }

    /// Lets time pass, and returns whether the bundler has begun to falter.
    pub fn look(&mut self, now: Timestamp) -> bool {
        // Count only a little of a long pause between two looks, since the edge itself may have stood still, with the answer
        // unread.
        let passed = now.since(std::mem::replace(&mut self.looked_at, now)).min(MARGIN / 2);
        self.waited = self.waited.map(|waited| waited + passed);
        self.is_late() && std::mem::replace(&mut self.falters_until, now + OUTAGE) <= now
    }

    /// Whether to ask for a sign of life now.
    pub fn poll_question(&mut self, now: Timestamp) -> bool {
        let is_due = self.waited.is_none() && now.since(self.asked_at) >= 2 * INTERVAL;
        if is_due {
            (self.asked_at, self.looked_at, self.waited) = (now, now, Some(Duration::ZERO));
        }
        is_due
    }

    pub fn handle_lost_race(&mut self) {
        self.has_stopped = self.is_late();
    }

    pub fn handle_answer(&mut self, now: Timestamp) {
        self.has_stopped = false;
        if self.waited.take().is_some() {
            self.round_trip.add(now, now.since(self.asked_at), OUTAGE);
        }
    }

    fn is_late(&self) -> bool {
        self.waited > Some(self.round_trip.get().unwrap_or(ROUND) + MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn neither_distance_nor_the_edge_s_own_stall_is_blamed_on_a_bundler() {
        let (mut pulse, at) = (Pulse::default(), |ms| Sample::EPOCH + Duration::from_millis(ms));
        let mut blamed_after = |asked, answered, step| {
            assert!(pulse.poll_question(at(asked)));
            let blamed = (asked..=answered).step_by(step).find(|&ms| pulse.look(at(ms)));
            pulse.handle_answer(at(answered));
            blamed.map(|ms| ms - asked)
        };
        assert_eq!(blamed_after(0, 80, 4), None);
        assert_eq!(blamed_after(80, 580, 500), None);
        assert_eq!(blamed_after(580, 1080, 4), Some(112));
        assert!(pulse.falters(at(2000)) && !pulse.falters(at(4000)));
    }
}
