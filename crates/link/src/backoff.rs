//! How long to wait before connecting again.

use std::time::Duration;

/// About a round trip, since nothing can be learned sooner.
const SHORTEST: Duration = Duration::from_millis(20);

/// Waits that double from 20 ms to 500 ms, jittered so that a restarted node's clients do not arrive as one.
#[derive(Debug, Clone)]
pub struct Backoff {
    ceiling: Duration,
}

impl Backoff {
    /// Short enough that a returning validator is back in use well within the second that the promises allow.
    pub const LONGEST: Duration = Duration::from_millis(500);

    /// Starts at the shortest wait.
    pub fn new() -> Self {
        Self { ceiling: SHORTEST * 2 }
    }

    /// The next wait, for a caller that keeps its own timer.
    pub fn next_delay(&mut self) -> Duration {
        let delay = tallyline_protocol::random::within(self.ceiling / 2..=self.ceiling);
        self.ceiling = Self::LONGEST.min(self.ceiling * 2);
        delay
    }

    /// Sleeps for the next wait.
    pub async fn wait(&mut self) {
        tokio::time::sleep(self.next_delay()).await;
    }

    /// Goes back to the shortest wait. Call it once a link has proved useful, not merely connected.
    pub fn reset(&mut self) {
        *self = Self::new();
    }
}

impl Default for Backoff {
    fn default() -> Self {
        Self::new()
    }
}
