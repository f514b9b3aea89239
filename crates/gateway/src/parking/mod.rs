//! Where single payments wait, before they reach the relay's door or after it has turned them away.
//!
//! A wallet that is refused comes back, with a new handshake that no queue can put behind new payments. So a wallet may ask for its payment
//! to be *held*. The payment then keeps its request and costs nothing, through an outage of any length. When the seats are full, the rest are given
//! times to come back at.
//!
//! The backlog goes on to the relay through a window, which widens only while its payments take no longer than the quickest did. So it drains in spare
//! capacity, wherever the bottleneck is. These threads, which know no priorities, are timed with the rest.

use std::future::pending;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::Duration;

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use tallyline_link::{Slots, source};
use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF, LONGEST_RETRY_AFTER};
use tallyline_relay::{INTERVAL, ROUND};
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::lag::Lag;
use crate::outage::Standing;

/// So many payments of the backlog may always be at the relay.
const NARROWEST: usize = 8;
/// Retries may hold one connection in so many, and so may expired payments. The rest of the backlog may hold half of them.
const CONNECTIONS_PER_PLACE: usize = 8;
/// Addresses are spread over so many lanes, which take turns at the window.
const LANES: usize = 256;
/// How often wallets that found no seat come back. Their handshakes then take an eighth of a core.
const RETURNS_PER_S: u32 = 500;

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
    backlog: Slots,
    expired: Slots,
    /// Each lets [`NARROWEST`] requests wait for the window, so that one address cannot put thousands in front of another's.
    lanes: Vec<Semaphore>,
    /// The lane of all expired payments, which lets one wait for the window.
    expired_lane: Semaphore,
    lane_of: RandomState,
    window: Semaphore,
    pace: Mutex<Pace>,
    standing: watch::Receiver<Standing>,
    lag: Lag,
}

struct Pace {
    /// By how much the window exceeds [`NARROWEST`].
    widened: usize,
    /// The least that a payment of this backlog has taken.
    quickest: Duration,
    /// When all that have been sent away will have come back.
    booked_until: Instant,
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
    pub fn new(max_connections: usize, standing: watch::Receiver<Standing>) -> Self {
        let places = |times| Slots::for_requests(times * max_connections.div_ceil(CONNECTIONS_PER_PLACE));
        Self {
            retries: places(1),
            backlog: places(CONNECTIONS_PER_PLACE / 2),
            expired: places(1),
            lanes: (0..LANES).map(|_| Semaphore::new(NARROWEST)).collect(),
            expired_lane: Semaphore::new(1),
            lane_of: RandomState::default(),
            window: Semaphore::new(NARROWEST),
            pace: Mutex::new(Pace { widened: 0, quickest: Duration::MAX, booked_until: Instant::now() }),
            standing,
            lag: Lag::default(),
        }
    }

    /// Awaits the relay's answer, unless there is no room for the request within a second.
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
                Kind::Backlog | Kind::Expired => match timeout(PROMISED, self.turn(client, kind)).await {
                    Ok(turn) => self.within_window(turn, answer).await,
                    Err(_) => Err(self.send_away(Duration::ZERO)),
                },
            }
        };
        tokio::select! {
            biased;
            () = self.full(client, kind) => Err(Failure::BUSY),
            answer = served => answer,
        }
    }

    /// Whether a refusal means only that the payment must wait, here or anywhere. It does not if this gateway may be the one at fault.
    pub fn is_shortage(&self, failure: &Failure, has_quorum: bool) -> bool {
        match failure {
            Failure::Busy { .. } => true,
            Failure::NoQuorum => !has_quorum && !self.is_cut_off(),
            _ => false,
        }
    }

    pub fn is_outage(&self) -> bool {
        *self.standing.borrow() == Standing::Outage
    }

    pub fn is_cut_off(&self) -> bool {
        *self.standing.borrow() == Standing::CutOff
    }

    /// What to say in place of such a refusal, of a payment that is not held here. In an outage it lets the wallet leave its payment where it is.
    pub fn excuse(&self, shortage: Failure) -> Failure {
        match (*self.standing.borrow(), shortage) {
            (Standing::Outage, _) => busy_for(LONGEST_RETRY_AFTER),
            (_, busy @ Failure::Busy { .. }) => busy,
            _ => busy_for(LONGEST_BACKOFF),
        }
    }

    /// Holds a payment of the backlog until `ask` gives an answer that is no shortage, for as long as it has a seat.
    pub async fn hold<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        client: IpAddr,
        is_expired: impl Fn() -> bool,
        has_quorum: impl Fn() -> bool,
        ask: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let kind = || Kind::of(Attempt::Backlog, is_expired());
        let served = async {
            let mut standing = self.standing.clone();
            loop {
                let known = standing.wait_for(|it| matches!(it, Standing::HasQuorum | Standing::CutOff));
                if !known.await.is_ok_and(|it| *it == Standing::HasQuorum) {
                    return Err(Failure::NoQuorum);
                }
                let turn = self.turn(client, kind()).await;
                if *standing.borrow() != Standing::HasQuorum {
                    continue;
                }
                match self.within_window(turn, ask()).await {
                    Err(failure) if self.is_shortage(&failure, has_quorum()) => sleep(PROMISED).await,
                    answer => return answer,
                }
            }
        };
        tokio::select! {
            biased;
            () = self.full(client, kind()) => Err(self.send_away(LONGEST_BACKOFF)),
            answer = served => answer,
        }
    }

    /// Books a time for a wallet to come back, after so long `at_least`.
    fn send_away(&self, at_least: Duration) -> Failure {
        let (until, now) = (&mut self.pace.lock().booked_until, Instant::now());
        let wait =
            until.saturating_duration_since(now).max(at_least) + Duration::from_secs(1) / RETURNS_PER_S;
        *until = now + wait.min(LONGEST_RETRY_AFTER);
        busy_for((*until - now).max(PROMISED))
    }

    async fn turn(&self, client: IpAddr, kind: Kind) -> SemaphorePermit<'_> {
        let lane = if kind == Kind::Expired { &self.expired_lane } else { &self.lanes[self.lane_of(client)] };
        let _in_lane = lane.acquire().await;
        self.window.acquire().await.expect("it is never closed")
    }

    /// A prompt proof widens a full window by one. Any other answer narrows it, so it starts narrow after an outage.
    async fn within_window<T>(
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
        match self.window.available_permits() {
            0 if is_prompt => {
                pace.widened += 1;
                self.window.add_permits(1);
            }
            // The next backlog may find another path.
            free if free + 1 == NARROWEST + pace.widened => {
                self.window.forget_permits(std::mem::take(&mut pace.widened));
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

    fn lane_of(&self, client: IpAddr) -> usize {
        self.lane_of.hash_one(source(client)) as usize % LANES
    }

    /// Holds a place for a request, and returns only once it has none. A first attempt needs one once its second is over.
    async fn full(&self, client: IpAddr, kind: Kind) {
        if kind == Kind::First {
            sleep(PROMISED).await;
        }
        let places = match kind {
            Kind::Retry => &self.retries,
            Kind::First | Kind::Backlog => &self.backlog,
            Kind::Expired => &self.expired,
        };
        places.within(client, pending::<()>()).await;
    }
}

fn busy_for(wait: Duration) -> Failure {
    Failure::Busy { retry_after_ms: wait.as_millis() as u16 }
}

#[cfg(test)]
mod tests;
