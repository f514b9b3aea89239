//! Slows the reading of links that send too much.
//!
//! A server can shed what it is sent, but receiving it and saying so still cost something, and a link that is not
//! read costs nothing. So what a link sends earns it a pause, longer for each other link of the same toll that is
//! pausing. Together they keep to the toll's rate, and a link that sends little waits little.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// How far ahead of its share a link may be before it is made to pause.
const BURST: Duration = Duration::from_millis(10);

/// One link's account. Its clones share the rate.
#[derive(Clone, Debug)]
pub struct Toll {
    per_second: u32,
    pausing: Arc<AtomicU32>,
    paid_until: Instant,
}

/// Counts one link as pausing, until it is dropped.
struct Pause<'a>(&'a AtomicU32);

impl Toll {
    /// Lets through this many a second of whatever the caller counts.
    pub fn new(per_second: u32) -> Self {
        Self { per_second, pausing: Arc::default(), paid_until: Instant::now() }
    }

    /// Pays for `count` of them, and pauses if the link is over its share.
    pub async fn pay(&mut self, count: usize) {
        let (now, sharers) = (Instant::now(), 1 + self.pausing.load(Relaxed));
        self.paid_until =
            self.paid_until.max(now) + Duration::from_secs(count as u64) * sharers / self.per_second;
        if self.paid_until > now + BURST {
            self.pausing.fetch_add(1, Relaxed);
            let _pause = Pause(&self.pausing);
            sleep_until(self.paid_until).await;
        }
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
