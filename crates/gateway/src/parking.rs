//! How many HTTP requests may wait for room. Each holds a connection, and new payments must always find one free.

use std::future::pending;

use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::Attempt;
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// Retries may hold one connection in so many, and the backlog twice that.
const CONNECTIONS_PER_PLACE: usize = 8;

pub(crate) struct Parking {
    retries: Semaphore,
    backlog: Semaphore,
}

impl Parking {
    pub fn new(max_connections: usize) -> Self {
        let places = |times: usize| {
            Semaphore::new(
                (times * max_connections.div_ceil(CONNECTIONS_PER_PLACE)).min(Semaphore::MAX_PERMITS),
            )
        };
        Self { retries: places(1), backlog: places(2) }
    }

    /// Holds a place for a request, and returns only if there is none. A first attempt needs one once its second is over.
    pub async fn full(&self, attempt: Attempt) {
        if attempt == Attempt::First {
            sleep(PROMISED).await;
        }
        let places = if attempt == Attempt::Retry { &self.retries } else { &self.backlog };
        if let Ok(_place) = places.try_acquire() {
            pending().await
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_full_backlog_turns_away_only_more_backlog() {
        let parking = Parking::new(8);
        let is_refused = |attempt| parking.full(attempt).now_or_never().is_some();
        {
            let mut parked = [(); 2].map(|()| Box::pin(parking.full(Attempt::Backlog)));
            assert!(parked.iter_mut().all(|request| request.now_or_never().is_none()));
            assert_eq!(Attempt::ALL.map(is_refused), [false, false, true]);
        }
        assert!(!is_refused(Attempt::Backlog));
    }
}
