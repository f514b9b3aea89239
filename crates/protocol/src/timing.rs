//! The lengths of time that several parties must agree on. Safety depends on none of them.

use std::time::Duration;

/// An honest payment is promised its receipt within this time.
pub const PROMISED: Duration = Duration::from_secs(1);

/// How often an idle validator seals. So honest logs can be this far apart, and past-perfect time can lag by as much.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// A floor passes only what ended this long ago. That leaves readers time to bring a payment to the validators that missed it.
pub const FLOOR_AGE: Duration = Duration::from_secs(3600);

/// How often a client that relays payments lets each validator hear from it. One that hears from nobody declares a gap.
pub const STILL_HERE: Duration = Duration::from_millis(500);
