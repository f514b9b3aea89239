//! What keeps copies that come over HTTP from delaying new payments, before they reach the relay's door.
//!
//! Each request that waits holds a connection, and new payments must always find one free. Each also takes the threads that serve
//! wallets, which know no priorities. So the backlog has a window, which closes while work waits for those.

use std::future::pending;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::quality::RandomState;
use tallyline_link::{Slots, source};
use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_relay::{ROUND, SLACK};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::lag::Lag;

/// So many requests of the backlog may always be at the relay. Their answers take the threads a few milliseconds.
const NARROWEST: usize = 64;
/// Retries may hold one connection in so many, and so may expired payments. The rest of the backlog may hold twice that.
const CONNECTIONS_PER_PLACE: usize = 8;
/// Addresses are spread over so many lanes, which take turns at a window.
const LANES: usize = 256;

/// Which places a request competes for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    First,
    Retry,
    Backlog,
    /// Of the backlog, and past its deadline. However many there are, they must leave room for those that can still be confirmed.
    Expired,
}

pub(crate) struct Parking {
    retries: Slots,
    backlog: Backlog,
    expired: Backlog,
    lanes: RandomState,
    lag: Lag,
}

struct Backlog {
    places: Slots,
    /// Each lets [`NARROWEST`] requests wait for the window, so that one address cannot put thousands in front of another's.
    lanes: Vec<Semaphore>,
    window: Semaphore,
    /// By how much `window` exceeds [`NARROWEST`].
    widened: AtomicUsize,
}

impl Kind {
    pub fn of(attempt: Attempt, is_expired: bool) -> Self {
        match attempt {
            Attempt::First => Self::First,
            Attempt::Retry => Self::Retry,
            Attempt::Backlog if is_expired => Self::Expired,
            Attempt::Backlog => Self::Backlog,
        }
    }
}

impl Parking {
    pub fn new(max_connections: usize) -> Self {
        let places =
            |times: usize| Slots::for_requests(times * max_connections.div_ceil(CONNECTIONS_PER_PLACE));
        let backlog = |places| Backlog {
            places,
            lanes: (0..LANES).map(|_| Semaphore::new(NARROWEST)).collect(),
            window: Semaphore::new(NARROWEST),
            widened: AtomicUsize::new(0),
        };
        Self {
            retries: places(1),
            backlog: backlog(places(2)),
            expired: backlog(places(1)),
            lanes: RandomState::default(),
            lag: Lag::default(),
        }
    }

    /// Awaits the relay's answer, unless there is no room for the request.
    pub async fn admit<T>(
        &self,
        client: IpAddr,
        kind: Kind,
        answer: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let served = async {
            match kind {
                // Refuse a retry while these threads lag. Its first copy is then most likely just late, from the same queue.
                Kind::Retry if self.lag.get() > ROUND => Err(Failure::BUSY),
                Kind::First | Kind::Retry => answer.await,
                Kind::Backlog => self.within_window(&self.backlog, client, answer).await,
                Kind::Expired => self.within_window(&self.expired, client, answer).await,
            }
        };
        tokio::select! {
            biased;
            () = self.full(client, kind) => Err(Failure::BUSY),
            answer = served => answer,
        }
    }

    /// A prompt proof widens a full window by one. Any other answer narrows it, so it starts narrow after an outage.
    async fn within_window<T>(
        &self,
        Backlog { lanes, window, widened, .. }: &Backlog,
        client: IpAddr,
        answer: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let turn = async {
            let _in_lane = lanes[self.lane_of(client)].acquire().await;
            window.acquire().await.expect("it is never closed")
        };
        let turn = timeout(PROMISED, turn).await.map_err(|_| Failure::BUSY)?;
        let answer = answer.await;
        if answer.is_err() || self.lag.get() > SLACK {
            if widened.fetch_update(Relaxed, Relaxed, |widened| widened.checked_sub(1)).is_ok() {
                turn.forget();
            }
        } else if window.available_permits() == 0 {
            widened.fetch_add(1, Relaxed);
            window.add_permits(1);
        }
        answer
    }

    fn lane_of(&self, client: IpAddr) -> usize {
        self.lanes.hash_one(source(client)) as usize % LANES
    }

    /// Holds a place for a request, and returns only once it has none. A first attempt needs one once its second is over.
    async fn full(&self, client: IpAddr, kind: Kind) {
        if kind == Kind::First {
            sleep(PROMISED).await;
        }
        let places = match kind {
            Kind::Retry => &self.retries,
            Kind::First | Kind::Backlog => &self.backlog.places,
            Kind::Expired => &self.expired.places,
        };
        places.within(client, pending::<()>()).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::task::unconstrained;

    use super::*;
    use crate::tests::CROWD;

    /// How many of a long backlog reach the relay at once.
    fn width(parking: &Parking) -> usize {
        let reached = AtomicUsize::new(0);
        let reach = || async {
            reached.fetch_add(1, Relaxed);
            pending::<Result<(), Failure>>().await
        };
        let mut requests =
            Vec::from_iter((0..1000).map(|_| Box::pin(parking.admit(CROWD, Kind::Backlog, reach()))));
        requests.iter_mut().for_each(|request| assert!(unconstrained(request).now_or_never().is_none()));
        reached.load(Relaxed)
    }

    /// A thousand requests that get no answer, oldest first.
    fn crowd(parking: &Parking, kind: Kind) -> Vec<impl Future> {
        let mut requests =
            Vec::from_iter((0..1000).map(|_| Box::pin(parking.admit::<()>(CROWD, kind, pending()))));
        requests.iter_mut().for_each(|request| assert!(unconstrained(request).now_or_never().is_none()));
        requests
    }

    #[tokio::test]
    async fn while_the_threads_are_behind_hedges_are_refused_and_the_backlog_narrows() {
        let mut parking = Parking::new(8000);
        (parking.backlog.window, parking.backlog.widened) = (Semaphore::new(NARROWEST + 9), 9.into());
        assert_eq!(width(&parking), NARROWEST + 9);
        parking.lag.get();
        std::thread::sleep(2 * ROUND);
        let answer = |attempt| {
            parking.admit(CROWD, Kind::of(attempt, false), async { Ok(()) }).now_or_never().unwrap()
        };
        for _ in 0..10 {
            assert_eq!(Attempt::ALL.map(answer), [Ok(()), Err(Failure::BUSY), Ok(())]);
        }
        assert_eq!(width(&parking), NARROWEST);
    }

    #[tokio::test]
    async fn a_full_backlog_turns_away_only_more_backlog() {
        let parking = Parking::new(8);
        let is_refused = |attempt| parking.full(CROWD, Kind::of(attempt, false)).now_or_never().is_some();
        {
            let mut parked = [(); 2].map(|()| Box::pin(parking.full(CROWD, Kind::Backlog)));
            assert!(parked.iter_mut().all(|request| request.now_or_never().is_none()));
            assert_eq!(Attempt::ALL.map(is_refused), [false, false, true]);
        }
        assert!(!is_refused(Attempt::Backlog));
    }

    #[tokio::test]
    async fn expired_payments_take_no_room_from_the_rest_of_the_backlog() {
        let parking = Parking::new(8000);
        let _expired = crowd(&parking, Kind::of(Attempt::Backlog, true));
        assert_eq!(width(&parking), NARROWEST);
    }

    #[tokio::test]
    async fn a_request_waits_behind_only_one_window_of_another_address_s() {
        let parking = Parking::new(8000);
        let mut addresses = (0..=255).map(|last| IpAddr::from([192, 0, 2, last]));
        let other = addresses.find(|&it| parking.lane_of(it) != parking.lane_of(CROWD)).unwrap();
        let mut crowd = crowd(&parking, Kind::Backlog);
        let mut request = Box::pin(parking.admit(other, Kind::Backlog, async { Ok(()) }));
        assert_eq!((&mut request).now_or_never(), None);
        crowd.drain(..2 * NARROWEST);
        assert_eq!(request.now_or_never(), Some(Ok(())));
    }
}
