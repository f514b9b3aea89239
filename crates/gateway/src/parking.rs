//! What keeps copies that come over HTTP from delaying new payments, before they reach the relay's door.
//!
//! Each request that waits holds a connection, and new payments must always find one free. Each also takes the threads that serve
//! wallets, which know no priorities. So the backlog has a window, which closes while work waits for those.

use std::future::pending;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_relay::{ROUND, SLACK};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::lag::Lag;

/// So many requests of the backlog may always be at the relay. Their answers take the threads a few milliseconds.
const NARROWEST: usize = 64;
/// Retries may hold one connection in so many, and the backlog twice that.
const CONNECTIONS_PER_PLACE: usize = 8;

pub(crate) struct Parking {
    retries: Semaphore,
    backlog: Semaphore,
    window: Semaphore,
    /// By how much `window` exceeds [`NARROWEST`].
    widened: AtomicUsize,
    lag: Lag,
}

impl Parking {
    pub fn new(max_connections: usize) -> Self {
        let places = |times: usize| {
            Semaphore::new(
                (times * max_connections.div_ceil(CONNECTIONS_PER_PLACE)).min(Semaphore::MAX_PERMITS),
            )
        };
        Self {
            retries: places(1),
            backlog: places(2),
            window: Semaphore::new(NARROWEST),
            widened: AtomicUsize::new(0),
            lag: Lag::default(),
        }
    }

    /// Awaits the relay's answer, unless there is no room for the request.
    pub async fn admit<T>(
        &self,
        attempt: Attempt,
        answer: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let served = async {
            match attempt {
                // Refuse a retry while these threads lag. Its first copy is then most likely just late, from the same queue.
                Attempt::Retry if self.lag.get() > ROUND => Err(Failure::BUSY),
                Attempt::First | Attempt::Retry => answer.await,
                Attempt::Backlog => self.within_window(answer).await,
            }
        };
        tokio::select! {
            biased;
            () = self.full(attempt) => Err(Failure::BUSY),
            answer = served => answer,
        }
    }

    /// A prompt proof widens a full window by one. Any other answer narrows it, so it starts narrow after an outage.
    async fn within_window<T>(&self, answer: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let turn = timeout(PROMISED, self.window.acquire()).await.map_err(|_| Failure::BUSY)?;
        let answer = answer.await;
        if answer.is_err() || self.lag.get() > SLACK {
            if self.widened.fetch_update(Relaxed, Relaxed, |widened| widened.checked_sub(1)).is_ok() {
                turn.expect("it is never closed").forget();
            }
        } else if self.window.available_permits() == 0 {
            self.widened.fetch_add(1, Relaxed);
            self.window.add_permits(1);
        }
        answer
    }

    /// Holds a place for a request, and returns only if there is none. A first attempt needs one once its second is over.
    async fn full(&self, attempt: Attempt) {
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

    /// How many of a long backlog reach the relay at once.
    fn width(parking: &Parking) -> usize {
        let reached = AtomicUsize::new(0);
        let reach = || async {
            reached.fetch_add(1, Relaxed);
            pending::<Result<(), Failure>>().await
        };
        let mut requests =
            Vec::from_iter((0..1000).map(|_| Box::pin(parking.admit(Attempt::Backlog, reach()))));
        requests
            .iter_mut()
            .for_each(|request| assert!(tokio::task::unconstrained(request).now_or_never().is_none()));
        reached.load(Relaxed)
    }

    #[tokio::test]
    async fn while_the_threads_are_behind_hedges_are_refused_and_the_backlog_narrows() {
        let parking =
            Parking { window: Semaphore::new(NARROWEST + 9), widened: 9.into(), ..Parking::new(8000) };
        assert_eq!(width(&parking), NARROWEST + 9);
        parking.lag.get();
        std::thread::sleep(2 * ROUND);
        let answer = |attempt| parking.admit(attempt, async { Ok(()) }).now_or_never().unwrap();
        for _ in 0..10 {
            assert_eq!(Attempt::ALL.map(answer), [Ok(()), Err(Failure::BUSY), Ok(())]);
        }
        assert_eq!(width(&parking), NARROWEST);
    }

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
