//! The time by which the lab measures: the wall clock as it was at the start, plus monotonic time since.
//! A wall clock that is stepped mid-run can then neither hide a slow payment nor invent one.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tallyline_protocol::Timestamp;
use tallyline_service::{Clock, SystemClock};

const MICROS_A_SECOND: u64 = 1_000_000;

static ORIGIN: LazyLock<(Timestamp, Instant)> = LazyLock::new(|| (SystemClock.now(), Instant::now()));

/// The time now.
pub fn now() -> Timestamp {
    ORIGIN.0 + ORIGIN.1.elapsed()
}

/// Sleeps until `time`.
pub async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time.since(now())).await;
}

/// The time that is `span` earlier than `time`.
pub fn before(time: Timestamp, span: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(span.as_micros() as u64))
}

/// The second since the Unix epoch in which `time` falls.
pub fn second_of(time: Timestamp) -> u64 {
    time.0 / MICROS_A_SECOND
}

/// The first whole second at or after `time`.
pub fn next_second(time: Timestamp) -> Timestamp {
    Timestamp(time.0.next_multiple_of(MICROS_A_SECOND))
}

/// Parses a number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().map_err(|_| "not a number of seconds")?;
    Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string())
}

/// Parses seconds since the Unix epoch.
pub fn parse_unix(text: &str) -> Result<Timestamp, String> {
    parse_seconds(text).map(|since_epoch| Timestamp::ZERO + since_epoch)
}
