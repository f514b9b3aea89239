//! The gaps that seals declare.
//!
//! A gap runs from when a client was last heard to the first seal after the validator is back, however the absence began or
//! ended. So it may reach back over heartbeats, but never over a stamp or an earlier gap.

use std::time::Duration;

use tallyline_chain::{Error, History};
use tallyline_protocol::{Gap, STILL_HERE, SealHeader, Sequence, Timestamp};

/// A validator that has heard from no client for this long is cut off, whatever links it has.
const CUT_OFF_AFTER: Duration = STILL_HERE.saturating_mul(3);

/// Far more heartbeats than fit into that time. It bounds the search in a log whose timestamps stand still.
const MAX_QUIET_SEALS: usize = 256;

pub(super) struct Absence {
    heard_at: Duration,
    /// Every time up to this one was seen, or has been declared.
    accounted_to: Timestamp,
    /// No gap reaches back beyond this.
    earliest: Timestamp,
    /// Whether the validator has been away since `accounted_to`.
    was_away: bool,
}

/// How far a log accounts for its validator's time. A process leaves no note of when it last heard a client, so its last
/// heartbeats may be the start of a silence that it had not yet declared.
pub(super) fn accounted_to(history: &History, tip: &SealHeader) -> Result<Timestamp, Error> {
    let (earliest, mut time) = (tip.timestamp - CUT_OFF_AFTER, tip.timestamp);
    for sequence in (history.first().0..=tip.sequence.0).rev().take(MAX_QUIET_SEALS) {
        let Some(head) = history.head_if_whole(Sequence(sequence))? else { break };
        time = head.header.timestamp;
        if time <= earliest || head.header.gap.is_some() || !head.stamps.is_empty() {
            break;
        }
    }
    Ok(time.max(earliest))
}

impl Absence {
    /// That of a validator which has just started.
    pub(super) fn since(accounted_to: Timestamp, uptime: Duration) -> Self {
        Self { heard_at: uptime, accounted_to, earliest: accounted_to, was_away: true }
    }

    pub(super) fn handle_heard(&mut self, uptime: Duration) {
        self.handle_away(self.is_cut_off(uptime));
        self.heard_at = uptime;
    }

    /// Makes the next seal declare a gap, if `is_away`.
    pub(super) fn handle_away(&mut self, is_away: bool) {
        self.was_away |= is_away;
    }

    /// It turns out that the validator may have been away from this time on.
    pub(super) fn handle_away_since(&mut self, time: Timestamp) {
        self.accounted_to = self.accounted_to.min(time).max(self.earliest);
        self.was_away = true;
    }

    /// The gap for a seal of this time.
    pub(super) fn take_gap(&mut self, to: Timestamp, uptime: Duration, has_stamps: bool) -> Option<Gap> {
        self.handle_away(self.is_cut_off(uptime));
        let from = self.accounted_to;
        let gap = (self.was_away && from < to).then_some(Gap { from, to });
        self.was_away &= gap.is_none();
        let last_heard = to - uptime.saturating_sub(self.heard_at);
        if gap.is_some() || has_stamps {
            self.earliest = to;
        }
        self.accounted_to = from.max(last_heard).max(self.earliest);
        gap
    }

    fn is_cut_off(&self, uptime: Duration) -> bool {
        uptime.saturating_sub(self.heard_at) > CUT_OFF_AFTER
    }
}
