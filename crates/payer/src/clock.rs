//! The time by which payments are dated. A wrong one can cost a payment its life, but no money.

use std::time::Duration;

use tallyline_protocol::{MAX_ISSUED_AHEAD, Timestamp};

/// A reading of the machine's two clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// The time of day, which may be wrong, and may leap.
    pub wall: Timestamp,
    /// A clock that starts anywhere and never goes back. Timers run on it.
    pub steady: Timestamp,
}

impl Now {
    /// How much time may have passed. The steady clock stands still while the machine sleeps, and the time of day may be set
    /// back, so a deadline goes by whichever has run further.
    pub(crate) fn at_most_since(self, then: Self) -> Duration {
        self.steady.since(then.steady).max(self.wall.since(then.wall))
    }
}

impl From<Timestamp> for Now {
    fn from(time: Timestamp) -> Self {
        Self { wall: time, steady: time }
    }
}

/// What the network has said of the time, each with the steady time at which it said so.
#[derive(Clone, Debug, Default)]
pub(crate) struct Clock {
    signed: Option<Now>,
    archives: Option<Now>,
}

impl Clock {
    /// A quorum's median was `time`, so it is no earlier than that.
    pub fn handle_signed(&mut self, now: Now, time: Timestamp) {
        if time > self.date(now) {
            self.signed = Some(Now { wall: time, ..now });
        }
    }

    /// A majority of the archives say that it is no later than `time`.
    pub fn handle_archives(&mut self, now: Now, time: Timestamp) {
        self.archives = Some(Now { wall: time, ..now });
    }

    /// The machine's own time, unless validators would not vote on that date, or have signed a later one.
    pub fn date(&self, now: Now) -> Timestamp {
        let by_now = |then: Now| then.wall + now.steady.since(then.steady);
        let slowed = self.archives.map(by_now).filter(|&time| now.wall > time + MAX_ISSUED_AHEAD);
        slowed.unwrap_or(now.wall).max(self.signed.map_or(Timestamp::ZERO, by_now))
    }
}
