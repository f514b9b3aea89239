//! The time that goes into seals.
//!
//! A timestamp can never be taken back, so a wrong wall clock could put a validator in the future for years. The uptime
//! shows a step of the wall clock, but not a slew, since NTP slews both. So the wall clock is held against the *reference*:
//! the witness's clock, less the steps that the witness has made alone. If it strays from both that and the witness's clock
//! itself, whether at once or over days, an alarm is raised and seals stop following it.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use super::Moment;

/// Two clocks that differ by more than this do not agree. Synchronised clocks never do, and it is far below the 30 s by
/// which a payment may be dated ahead.
const LEAP: Duration = Duration::from_secs(5);

/// A reading of the witness's clock is a step if it is this far from what the last one foretold, beyond any slew.
const STEP: Duration = Duration::from_secs(1);

/// A slew changes a clock by less than one part in this many. chrony's default limit is one in twelve.
const SLEW: u32 = 8;

/// A time that was believed at some uptime, and so can be carried forward.
#[derive(Clone, Copy)]
struct Anchor {
    time: Timestamp,
    uptime: Duration,
}

pub(super) struct Timekeeper {
    believed: Anchor,
    witness: Anchor,
    /// `None` until the first reading.
    reference: Option<Anchor>,
    alarm: bool,
    is_confirmed: bool,
}

impl Anchor {
    fn at(&self, uptime: Duration) -> Timestamp {
        self.time + uptime.saturating_sub(self.uptime)
    }
}

fn apart(one: Timestamp, other: Timestamp) -> Duration {
    one.since(other).max(other.since(one))
}

impl Timekeeper {
    pub(super) fn new(last_sealed: Timestamp, witness: Timestamp, uptime: Duration) -> Self {
        Self {
            believed: Anchor { time: last_sealed, uptime },
            witness: Anchor { time: witness, uptime },
            reference: None,
            alarm: false,
            is_confirmed: false,
        }
    }

    pub(super) fn handle_witness_clock(&mut self, time: Timestamp, uptime: Duration) {
        let foretold = self.witness.at(uptime);
        let is_step = apart(time, foretold) > STEP + uptime.saturating_sub(self.witness.uptime) / SLEW;
        if let Some(reference) = self.reference.as_mut().filter(|_| !is_step) {
            *reference =
                Anchor { time: reference.at(uptime) + time.since(foretold) - foretold.since(time), uptime };
        }
        self.witness = Anchor { time, uptime };
    }

    /// The best guess at the time. It may be below an earlier guess; the caller keeps seals from going back.
    pub(super) fn read(&mut self, Moment { wall, uptime }: Moment) -> Timestamp {
        let (expected, witness) = (self.believed.at(uptime), self.witness.at(uptime));
        // The time to use if the wall clock is in doubt: the expected time, or the earlier of the two clocks if both are past
        // that.
        let in_doubt = expected.max(wall.min(witness));
        self.is_confirmed = apart(wall, witness) <= LEAP;
        let reference = match self.reference {
            _ if self.is_confirmed => witness,
            Some(reference) => reference.at(uptime),
            None => {
                // With no reference yet, take the witness's clock unless it is over three leaps from our own guess. Seals lead a
                // sound witness by about one leap, and the guess by two, so restarts cannot add to that lead.
                let guess = if apart(wall, expected) <= LEAP { wall } else { in_doubt };
                if apart(guess, witness) > 3 * LEAP { guess } else { witness }
            }
        };
        self.alarm = apart(wall, reference) > LEAP;
        let time = if self.alarm { in_doubt.min(reference.max(wall.min(witness)) + LEAP) } else { wall };
        // Once both clocks have left the reference behind, the earlier of them takes its place.
        let both = wall.min(witness);
        self.reference =
            Some(Anchor { time: if both > reference + LEAP { both } else { reference }, uptime });
        self.believed = Anchor { time, uptime };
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
