//! The lengths of time that several parties must agree on.

use std::time::Duration;

/// An honest payment is promised its receipt within this time.
pub const PROMISED: Duration = Duration::from_secs(1);

/// How often an idle validator seals. So honest logs can be this far apart, and past-perfect time can lag by as much.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// A floor passes only what ended this long ago. That leaves readers time to bring a payment to the validators that missed it.
pub const FLOOR_AGE: Duration = Duration::from_secs(3600);

/// How often a client that relays payments lets each validator hear from it. One that hears from nobody declares a gap.
pub const STILL_HERE: Duration = Duration::from_millis(500);

/// No payment's deadline is longer than this after its date.
pub const MAX_LIFETIME: Duration = Duration::from_secs(3600);

/// An archive proposes a later round only for a payment that has been open for this long.
pub const PROPOSE_AFTER: Duration = Duration::from_millis(300);

/// How long each archive has round 1 to itself, before the next in turn may propose too. It doubles with each round.
pub const TURN: Duration = Duration::from_secs(1);
