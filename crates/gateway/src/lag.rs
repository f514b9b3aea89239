//! How long work waits for the threads that serve wallets. The relay's window cannot see that queue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_relay::{INTERVAL, PROBE};
use tokio::task::spawn_blocking;

/// The lag of those threads. It is measured only while somebody asks.
#[derive(Default)]
pub(crate) struct Lag(Arc<Mutex<Probes>>);

#[derive(Default)]
struct Probes {
    waiting_since: Option<Instant>,
    /// When the last one ran, and how long it had waited.
    last: Option<(Instant, Duration)>,
}

impl Lag {
    pub fn get(&self) -> Duration {
        let (mut probes, now) = (self.0.lock(), Instant::now());
        if probes.waiting_since.is_none() && probes.last.is_none_or(|(at, _)| now > at + INTERVAL) {
            probes.waiting_since = Some(now);
            let shared = self.0.clone();
            let probe = async move {
                *shared.lock() = Probes { waiting_since: None, last: Some((Instant::now(), now.elapsed())) };
            };
            // Spawn the probe from another thread, so that it joins the same queue as the relay's replies.
            spawn_blocking(|| drop(tokio::spawn(probe)));
        }
        let last = probes.last.filter(|&(at, _)| now < at + PROBE).map(|(_, waited)| waited);
        last.max(probes.waiting_since.map(|since| now - since)).unwrap_or_default()
    }
}
