//! How many payments of a backlog may be at the relay at once.

use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::wire::Failure;
use tallyline_relay::INTERVAL;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// So many may always be there.
pub(super) const NARROWEST: usize = 8;
/// Addresses are spread over so many lanes, which take turns at a window.
pub(super) const LANES: usize = 256;

pub(super) struct Window {
    /// Each lets [`NARROWEST`] requests wait for a place, so that one address cannot put thousands in front of another's.
    lanes: Vec<Semaphore>,
    places: Semaphore,
    pace: Mutex<Pace>,
}

struct Pace {
    /// By how much the window exceeds [`NARROWEST`].
    widened: usize,
    /// The least that a payment of this backlog has taken.
    quickest: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self {
            lanes: (0..LANES).map(|_| Semaphore::new(NARROWEST)).collect(),
            places: Semaphore::new(NARROWEST),
            pace: Mutex::new(Pace { widened: 0, quickest: Duration::MAX }),
        }
    }

    pub async fn turn(&self, lane: usize) -> SemaphorePermit<'_> {
        let _in_lane = self.lanes[lane].acquire().await;
        self.places.acquire().await.expect("it is never closed")
    }

    /// A prompt proof widens a full window by one. Any other answer narrows it, so it starts narrow after an outage.
    pub async fn within<T>(
        &self,
        turn: SemaphorePermit<'_>,
        answer: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (began, answer) = (Instant::now(), answer.await);
        let (took, mut pace) = (began.elapsed(), self.pace.lock());
        if answer.is_ok() {
            pace.quickest = pace.quickest.min(took);
        }
        let is_prompt = answer.is_ok() && took <= pace.quickest.saturating_mul(3) / 2 + INTERVAL;
        match self.places.available_permits() {
            0 if is_prompt => {
                pace.widened += 1;
                self.places.add_permits(1);
            }
            // The next backlog may find another path.
            free if free + 1 == NARROWEST + pace.widened => {
                self.places.forget_permits(std::mem::take(&mut pace.widened));
                pace.quickest = Duration::MAX;
            }
            _ if !is_prompt && pace.widened > 0 => {
                pace.widened -= 1;
                turn.forget();
            }
            _ => {}
        }
        answer
    }
}
