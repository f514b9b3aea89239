//! How long receipts usually take, and so when one is overdue. It is TCP's estimate: a running mean, and a margin
//! that grows with the scatter, so that a jittery network is not hedged all the time.

use std::time::Duration;

use tallyline_protocol::Timestamp;

/// However quick receipts usually are, a busy machine can lose this much time.
pub(super) const EARLIEST_OVERDUE: Duration = Duration::from_millis(100);
/// About how many samples are remembered.
const MEMORY: u32 = 16;
/// How many mean deviations above the mean a receipt may be.
const MARGIN: u32 = 4;

#[derive(Debug)]
pub(super) struct Usual {
    longest: Duration,
    /// How much longer than usual a payment may wait for its bundle, because gateways are many and small.
    bundling: Duration,
    /// `None` until the first receipt.
    mean: Option<Duration>,
    scatter: Duration,
    sampled_at: Timestamp,
}

impl Usual {
    /// Until receipts have shown otherwise, a payment is overdue after `longest`.
    pub fn new(longest: Duration, bundling: Duration) -> Self {
        Self { longest, bundling, mean: None, scatter: Duration::ZERO, sampled_at: Timestamp::ZERO }
    }

    pub fn note_receipt(&mut self, now: Timestamp, sent: Timestamp) {
        // One sample for each batch, or a single batch would be all that is remembered.
        if std::mem::replace(&mut self.sampled_at, now) == now {
            return;
        }
        let took = now.since(sent).min(self.longest);
        if self.mean.is_none() {
            self.scatter = (self.longest - took) / MARGIN;
        }
        let mean = self.mean.unwrap_or(took);
        self.scatter = (self.scatter * (MEMORY - 1) + mean.abs_diff(took)) / MEMORY;
        self.mean = Some((mean * (MEMORY - 1) + took) / MEMORY);
    }

    pub fn overdue_after(&self) -> Duration {
        let mean = self.mean.unwrap_or(self.longest);
        let margin = (mean / 5 + self.bundling).max(self.scatter * MARGIN);
        (mean + margin).max(EARLIEST_OVERDUE).min(self.longest)
    }
}
