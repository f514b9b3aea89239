//! The lengths of time by which a relay judges its peers and its queues, shortest first.

use std::time::Duration;

use tallyline_protocol::Timestamp;

/// The least time between two bundles that are worth their votes. Timeouts are looked at as often, and nothing on the usual path waits for that.
pub const INTERVAL: Duration = Duration::from_millis(8);

/// A delay up to this is noise. A validator that queues a bundle for longer is behind, and a gateway gives a sign of life after it.
pub const SLACK: Duration = Duration::from_millis(50);

/// A little more than the round trip to the furthest validator.
pub const ROUND: Duration = Duration::from_millis(100);

/// A bundle that takes longer is late, and a payment that has waited longer for one is no longer new. It is well above a round trip on a
/// noisy day, and below the age at which wallets send a second copy.
pub(crate) const LATE: Duration = Duration::from_millis(300);

/// How often a quiet peer is tried, or told that this one is still there.
pub const PROBE: Duration = Duration::from_secs(1);

/// What tells a stall from a lasting change. Payments are parked for this long, a validator that is silent for longer is down, and a delay
/// that lasts longer is the path's own.
pub const OUTAGE: Duration = Duration::from_millis(2200);

/// How long an answer that may never come is waited for: a liar's, the last vote of a contested payment, or a deaf
/// wallet's reading of its replies. It is longer than a payment is parked and then queued.
pub const TIMEOUT: Duration = Duration::from_secs(5);

/// How long a peer is ignored after a false signature. Links are authenticated, so it is a liar, and this makes the batches that it spoils rare.
pub(crate) const DISTRUST: Duration = Duration::from_secs(30);

/// The least of the times that were taken lately: in the present span and the one before. A time with no samples does not count.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Quickest {
    /// The earlier span's, and the present one's.
    least: Option<[Duration; 2]>,
    since: Timestamp,
}

impl Quickest {
    pub fn get(&self) -> Option<Duration> {
        self.least.map(|[earlier, present]| earlier.min(present))
    }

    pub fn add(&mut self, now: Timestamp, took: Duration, span: Duration) {
        let [earlier, present] = self.least.get_or_insert([took; 2]);
        if now.since(self.since) > span {
            (*earlier, *present, self.since) = (*present, took, now);
        }
        *present = took.min(*present);
    }
}
