//! The wall clock, behind a trait so that tests can skew and step it.

use std::time::{SystemTime, UNIX_EPOCH};

use tallyline_protocol::Timestamp;

/// A source of wall-clock time. It may jump either way; whoever signs a time guards against that.
pub trait Clock: Send + Sync + 'static {
    /// The time now.
    fn now(&self) -> Timestamp;
}

/// The operating system's clock.
#[derive(Debug, Clone, Copy, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Timestamp {
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Timestamp(u64::try_from(since_epoch.as_micros()).unwrap_or(u64::MAX))
    }
}
