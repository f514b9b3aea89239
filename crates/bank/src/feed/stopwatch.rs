//! The time in which a bank could have taken more from its node. It stands still while the bank has no room for more.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Clones show the same time.
#[derive(Clone, Default)]
pub struct Stopwatch(Arc<Mutex<Stops>>);

#[derive(Default)]
struct Stops {
    ended: Duration,
    since: Option<Instant>,
}

/// A time from which a stopwatch counts.
#[derive(Clone, Copy)]
pub struct Start {
    pub at: Instant,
    stopped: Duration,
}

impl Stopwatch {
    pub fn set_stopped(&self, is_stopped: bool) {
        let Stops { ended, since } = &mut *self.0.lock();
        *ended += since.map_or(Duration::ZERO, |since| since.elapsed());
        *since = is_stopped.then(Instant::now);
    }

    pub fn start(&self) -> Start {
        let (Stops { ended, since }, at) = (&*self.0.lock(), Instant::now());
        Start { at, stopped: *ended + since.map_or(Duration::ZERO, |since| at - since) }
    }

    /// How long it has run since then.
    pub fn since(&self, start: Start) -> Duration {
        let now = self.start();
        (now.at - start.at).saturating_sub(now.stopped - start.stopped)
    }
}
