//! Slows the reading of links that send too much.
//!
//! A server can shed what it is sent, but receiving it and saying so still cost something, and a link that is not
//! read costs nothing. So while the links that share a rate are over it together, what each sends earns it a pause,
//! longer for each other link that is pausing. That shares the rate evenly, and a link that sends little waits little.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// How far ahead of the rate the links may be before any is made to pause.
const BURST: Duration = Duration::from_millis(20);
/// A flood is forgiven this long after its end, at the latest.
const MAX_DEBT: Duration = Duration::from_secs(1);

/// A rate that its clones share.
#[derive(Clone, Debug)]
pub struct SharedRate {
    per_second: u32,
    usage: Arc<Mutex<Usage>>,
}

#[derive(Debug)]
struct Usage {
    spent_until: Instant,
    pausing: u32,
}

/// Counts one link as pausing, until it is dropped.
struct Pause<'a>(&'a Mutex<Usage>);

impl SharedRate {
    /// Lets through this many a second of whatever the caller counts.
    pub fn new(per_second: u32) -> Self {
        Self { per_second, usage: Arc::new(Mutex::new(Usage { spent_until: Instant::now(), pausing: 0 })) }
    }

    /// Counts `count` of them, and pauses if the links are over the rate.
    pub async fn spend(&self, count: usize) {
        let (now, worth) = (Instant::now(), Duration::from_secs(count as u64) / self.per_second);
        let sharers = {
            let mut usage = self.usage.lock();
            usage.spent_until = usage.spent_until.clamp(now, now + MAX_DEBT) + worth;
            if usage.spent_until <= now + BURST {
                return;
            }
            usage.pausing += 1;
            usage.pausing
        };
        let _pause = Pause(&self.usage);
        sleep(worth * sharers).await;
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.lock().pausing -= 1;
    }
}
