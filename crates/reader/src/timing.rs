//! Every length of time that a reader uses. Safety depends on none of them.

use std::time::Duration;

// Periodic work is done at every heartbeat. Nobody is asked about a payment, or a log, before its promised time is up.
pub(crate) use tallyline_protocol::{HEARTBEAT, PROMISED as CONFIRMATION_DEADLINE};

/// Sockets are read, and turns taken, no more often than this. At the peak a record comes every 30 µs, and waking for
/// each costs more than reading it. Signatures are also cheaper in batches.
pub(crate) const BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// The granularity of every timer, and the allowance for jitter.
pub(crate) const TICK: Duration = Duration::from_millis(10);

/// Longer than a round trip between any two healthy nodes. By then a bundle's farthest votes have arrived.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_millis(250);

/// After this a source is taken to be late, and a log to have stopped. It outlasts two retransmissions by TCP.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection that is silent for this long, heartbeats and all, is replaced. A reconnection storm costs far more than
/// a repeated request, so this is several of those.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// With [`crate::Options::skip_holes`], how long a log waits for a body that nobody gives or denies. Skipping loses votes,
/// so this outlasts a validator's restart.
pub(crate) const SKIP_TIMEOUT: Duration = Duration::from_secs(60);
