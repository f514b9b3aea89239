//! Which version of the links' messages a program speaks, and how two programs find out that they differ.
//!
//! The client offers two ALPN names: its version's, and [`OTHER`]. A server of that version picks the first. Any other picks the
//! second, and sends a farewell that names both versions. A peer that takes no part in ALPN is of version 1.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Error;

/// The version of this program's links. Raise it with any change of a message that the last release could misread.
pub const VERSION: u32 = 2;
pub(crate) const WITHOUT_ALPN: u32 = 1;
pub(crate) const OTHER: &[u8] = b"tallyline/other";
/// A further name that a client offers, and no server picks, to say that its call is a [returning](crate::Call::Returning) one.
pub(crate) const RETURNING: &[u8] = b"tallyline/returning";
const PREFIX: &str = "tallyline/";

/// The least time between two warnings, since a refused peer dials again several times a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What a program of `version` offers or accepts, the preferred name first.
pub(crate) fn names(version: u32) -> Vec<Vec<u8>> {
    vec![format!("{PREFIX}{version}").into_bytes(), OTHER.to_vec()]
}

/// The version that an ALPN name stands for.
pub(crate) fn parse(name: &[u8]) -> Option<u32> {
    str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.parse().ok()
}

/// Logs a refusal here, since callers treat a link that cannot be made as routine, and this one needs an operator.
pub(crate) fn warn(peer: SocketAddr, error: &Error) {
    static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned_at = WARNED_AT.lock();
    if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
        *warned_at = Some(Instant::now());
        tracing::warn!(%peer, %error, "a link was refused");
    }
}
