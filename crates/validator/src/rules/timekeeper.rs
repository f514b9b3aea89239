//! The time that goes into seals.
//!
//! A timestamp can never be taken back, so one wrong reading of the wall clock could put a validator in the
//! future for years. Small steps are followed. A leap is followed only if the witness's clock has made it too;
//! until then time runs on from the last believed reading, and an alarm is raised. Steps that the witness has not
//! made add up, so a clock that runs away in small ones is caught as a leap too.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use super::Moment;

/// Two clocks that differ by more than this do not agree. Synchronised clocks never do, and it is far below the 30 s by
/// which a payment may be dated ahead.
const LEAP: Duration = Duration::from_secs(5);

/// A clock may gain or lose one part in this many for ever. That is twice the most that NTP slews by.
const DRIFT: u32 = 1000;

/// A time that was believed at some uptime, and so can be carried forward.
#[derive(Clone, Copy)]
struct Anchor {
    time: Timestamp,
    uptime: Duration,
}

pub(super) struct Timekeeper {
    believed: Anchor,
    witness: Anchor,
    alarm: bool,
    is_confirmed: bool,
}

impl Anchor {
    fn at(&self, uptime: Duration) -> Timestamp {
        self.time + uptime.saturating_sub(self.uptime)
    }
}

impl Timekeeper {
    pub(super) fn new(last_sealed: Timestamp, witness: Timestamp, uptime: Duration) -> Self {
        Self {
            believed: Anchor { time: last_sealed, uptime },
            witness: Anchor { time: witness, uptime },
            alarm: false,
            is_confirmed: false,
        }
    }

    pub(super) fn handle_witness_clock(&mut self, time: Timestamp, uptime: Duration) {
        self.witness = Anchor { time, uptime };
    }

    /// The best guess at the time. It may be below an earlier guess; the caller keeps seals from going back.
    pub(super) fn read(&mut self, now: Moment) -> Timestamp {
        let (expected, witness) = (self.believed.at(now.uptime), self.witness.at(now.uptime));
        let agrees = |other: Timestamp| now.wall.since(other).max(other.since(now.wall)) <= LEAP;
        self.alarm = !agrees(expected) && !agrees(witness);
        // In doubt, it is at least as late as both clocks say.
        let time = if self.alarm { expected.max(now.wall.min(witness)) } else { now.wall };
        let drift = now.uptime.saturating_sub(self.believed.uptime) / DRIFT;
        self.is_confirmed = agrees(witness);
        let is_unconfirmed = !self.alarm && !self.is_confirmed;
        let believed = if is_unconfirmed { time.clamp(expected - drift, expected + drift) } else { time };
        self.believed = Anchor { time: believed, uptime: now.uptime };
        time
    }

    pub(super) fn alarm(&self) -> bool {
        self.alarm
    }

    /// Whether the two clocks agreed at the last reading.
    pub(super) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }
}
