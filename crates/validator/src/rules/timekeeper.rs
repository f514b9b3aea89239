//! The time that goes into seals.
//!
//! A timestamp can never be taken back, so a wrong wall clock could put a validator in the future for years. The uptime
//! shows a step of the wall clock, but not a slew, since NTP slews both. So the wall clock is held against the *reference*:
//! the witness's clock, less the steps that the witness has made alone. If it strays from both that and the witness's clock
//! itself, whether at once or over days, seals stop following it.
//!
//! A step of the witness's clock looks just like a pause of this machine, in which both of its own clocks stood still. So any
//! disagreement raises the alarm, and its time is declared a gap.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use super::Moment;

/// Two clocks that differ by more than this do not agree. Synchronised clocks never do, and it is far below the 30 s by
/// which a payment may be dated ahead.
pub(super) const LEAP: Duration = Duration::from_secs(5);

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
    disagrees: bool,
    /// The time that the witness's clock has stepped over, if that may have been a pause of this whole machine, ends here.
    maybe_slept_to: Timestamp,
    /// How far its last step went back. A reply that was held up looks so, and the next one makes up for it.
    held_up: Duration,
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
            disagrees: false,
            maybe_slept_to: Timestamp::ZERO,
            held_up: Duration::ZERO,
        }
    }

    /// Says whether this machine may have been paused since the last reading.
    pub(super) fn handle_witness_clock(&mut self, time: Timestamp, uptime: Duration) -> bool {
        let foretold = self.witness.at(uptime);
        let is_step = apart(time, foretold) > STEP + uptime.saturating_sub(self.witness.uptime) / SLEW;
        if let Some(reference) = self.reference.as_mut().filter(|_| !is_step) {
            *reference =
                Anchor { time: reference.at(uptime) + time.since(foretold) - foretold.since(time), uptime };
        }
        self.witness = Anchor { time, uptime };
        if !is_step {
            return false;
        }
        let (now, step) = (self.believed.at(uptime), time.since(foretold));
        let held_up = std::mem::replace(&mut self.held_up, foretold.since(time));
        // A witness that was far behind is being corrected, as far as it only catches up.
        let unexplained =
            if now.since(foretold) > LEAP + held_up { Duration::ZERO } else { step.saturating_sub(held_up) };
        let slept = unexplained.max(step.min(time.since(now)));
        if slept <= STEP {
            return false;
        }
        // Beyond a leap the clocks disagree, which lasts until one of them is corrected.
        if time.since(now) <= LEAP {
            self.maybe_slept_to = self.maybe_slept_to.max(now + slept);
        }
        true
    }

    /// The best guess at the time. It may be below an earlier guess; the caller keeps seals from going back.
    pub(super) fn read(&mut self, Moment { wall, uptime }: Moment) -> Timestamp {
        let (expected, witness) = (self.believed.at(uptime), self.witness.at(uptime));
        // The time to use if the wall clock is in doubt: the expected time, or the earlier of the two clocks if both are past
        // that.
        let in_doubt = expected.max(wall.min(witness));
        self.disagrees = apart(wall, witness) > LEAP;
        let reference = match self.reference {
            _ if !self.disagrees => witness,
            Some(reference) => reference.at(uptime),
            None => {
                // With no reference yet, take the witness's clock unless it is over three leaps from our own guess. Seals lead a
                // sound witness by about one leap, and the guess by two, so restarts cannot add to that lead.
                let guess = if apart(wall, expected) <= LEAP { wall } else { in_doubt };
                if apart(guess, witness) > 3 * LEAP { guess } else { witness }
            }
        };
        let has_strayed = apart(wall, reference) > LEAP;
        let time = if has_strayed { in_doubt.min(reference.max(wall.min(witness)) + LEAP) } else { wall };
        // Once both clocks have left the reference behind, the earlier of them takes its place.
        let both = wall.min(witness);
        self.reference =
            Some(Anchor { time: if both > reference + LEAP { both } else { reference }, uptime });
        self.believed = Anchor { time, uptime };
        time
    }

    /// Whether the two clocks disagreed at the last reading.
    pub(super) fn disagrees(&self) -> bool {
        self.disagrees
    }

    /// Whether the validator may have been away just after `time`, for all that its own clocks show.
    pub(super) fn doubts_after(&self, time: Timestamp) -> bool {
        self.disagrees || time < self.maybe_slept_to
    }

    /// Whether `time` is more than a leap after the last reading.
    pub(super) fn is_far_ahead(&self, time: Timestamp) -> bool {
        time.since(self.believed.time) > LEAP
    }
}
