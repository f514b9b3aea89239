//! The dates of the bank's own payments. Its clock may be wrong, so it is held to times that validators have signed.

use tallyline_payer::Now;
use tallyline_protocol::{MAX_ISSUED_AHEAD, Network, Timestamp};

/// The median time of the last votes on one of the bank's payments, and the steady time at which they were cast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Calendar(Option<Now>);

impl Calendar {
    /// The machine's time, unless that is before the last votes, or further beyond them than time has passed. Before any votes it is
    /// zero, so the first payment dies at once, and its noes tell the time.
    pub fn date(&self, now: Now) -> Timestamp {
        self.0.map_or(Timestamp::ZERO, |then| now.wall.clamp(then.wall, self.latest(now)))
    }

    /// The time of the last votes, and all that has passed since.
    pub fn latest(&self, now: Now) -> Timestamp {
        self.0.map_or(Timestamp::ZERO, |then| then.wall + now.steady.since(then.steady))
    }

    /// The time whose day daily limits go by. The books have every payment that can yet be dated before `read_until`.
    ///
    /// A day ends only once no payment can be dated in it any more, or each such payment would make room for another. If the archives
    /// do not show that, the calendar does in the end, since all honest yeses for one payment lie within its lifetime.
    pub fn today(&self, now: Now, network: &Network, read_until: Timestamp) -> Timestamp {
        let date = self.date(now);
        read_until.clamp(date - (network.longest_deadline() + MAX_ISSUED_AHEAD), date)
    }

    /// Whether it has had any votes.
    pub fn is_set(&self) -> bool {
        self.0.is_some()
    }

    /// The votes were cast at some time since the steady time `sent_at`. Within that, their age is what the calendar says.
    pub(super) fn handle_votes(&mut self, now: Now, sent_at: Timestamp, median: Timestamp) {
        let age = self.latest(now).since(median).min(now.steady.since(sent_at));
        self.0 = Some(Now { wall: median, steady: now.steady - age });
    }
}
