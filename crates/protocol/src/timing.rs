//! The lengths of time that several parties must agree on.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An honest payment is promised its receipt within this time.
pub const PROMISED: Duration = Duration::from_secs(1);

/// How often an idle validator seals. So honest logs can be this far apart, and past-perfect time can lag by as much.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// An archive signs that there is an outage once fewer than a quorum of the logs have grown for this long. It is three heartbeats.
pub const QUORUM_SILENCE: Duration = HEARTBEAT.saturating_mul(3);

/// Unless the network says otherwise, a floor passes only what ended this long ago. That leaves readers time to bring a payment to the validators that missed it.
pub const FLOOR_AGE: Duration = Duration::from_secs(3600);

/// How often a client that relays payments lets each validator hear from it. One that hears from nobody declares a gap.
pub const STILL_HERE: Duration = Duration::from_millis(500);

/// No payment's deadline is longer than this after its date, on any network.
pub const MAX_LIFETIME: Duration = Duration::from_secs(3600);

/// An archive proposes a later round only for a payment that has been open for this long.
pub const PROPOSE_AFTER: Duration = Duration::from_millis(300);

/// How long each archive has round 1 to itself, before the next in turn may propose too. It doubles with each round.
pub const TURN: Duration = Duration::from_secs(1);

/// The lengths of time that a network sets for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Times {
    /// How long after its date a payment's deadline may be. Validity depends on it, so the network id does too.
    pub longest_deadline_s: u32,
    /// How long the archives must have held a point's proof before a floor passes it.
    pub floor_age_s: u32,
}

impl Times {
    /// Whether they are the defaults.
    pub fn are_usual(&self) -> bool {
        *self == Self::default()
    }

    /// Whether both times are in range. The longest deadline is at least 10 s, since a wallet signs nothing with under 5 s left.
    pub(crate) fn are_allowed(&self) -> bool {
        (10..=Self::default().longest_deadline_s).contains(&self.longest_deadline_s) && self.floor_age_s > 0
    }
}

impl Default for Times {
    fn default() -> Self {
        Self { longest_deadline_s: MAX_LIFETIME.as_secs() as u32, floor_age_s: FLOOR_AGE.as_secs() as u32 }
    }
}
