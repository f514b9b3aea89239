//! Where single payments wait, before they reach the relay's door or after it has turned them away.
//!
//! A wallet that is refused comes back, with a new handshake that no queue can put behind new payments. So a wallet may ask for its payment
//! to be *held*. The payment then keeps its request and costs nothing, through an outage of any length. When every place for a held payment is taken,
//! further wallets are each told when to come back.
//!
//! The backlog goes on to the relay through a window, which widens only while its payments take no longer than the quickest did. So it drains in spare
//! capacity, and what is held also keeps to a [pace](pace). These threads, which know no priorities, are timed with the rest.

mod pace;
mod window;

use std::future::pending;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use tallyline_link::{Slots, source};
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF, LONGEST_RETRY_AFTER};
use tallyline_protocol::{PROMISED, QUORUM_SILENCE};
use tallyline_relay::ROUND;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::pace::Pace;
use self::window::{Lane, Window};
use crate::lag::Lag;
use crate::outage::{Notices, Standing};

/// Retries may hold one connection in so many, and so may expired payments. The rest of the backlog may hold half of them.
const CONNECTIONS_PER_PLACE: usize = 8;
/// How many wallets that found no place may come back in a second. Their handshakes then take an eighth of a core.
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
    lane_of: RandomState,
    window: Window,
    /// Expired payments have a window of their own, since they may get no answer for long.
    expired_window: Window,
    /// When the last wallet that has been sent away is due to come back.
    booked_until: Mutex<Instant>,
    standing: watch::Receiver<Standing>,
    pub notices: Arc<Notices>,
    pub pace: Arc<Pace>,
    lag: Lag,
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
    pub fn new(
        max_connections: usize,
        standing: watch::Receiver<Standing>,
        notices: Arc<Notices>,
        pace: Arc<Pace>,
    ) -> Self {
        let places = |times| Slots::for_requests(times * max_connections.div_ceil(CONNECTIONS_PER_PLACE));
        Self {
            retries: places(1),
            backlog: places(CONNECTIONS_PER_PLACE / 2),
            expired: places(1),
            lane_of: RandomState::default(),
            window: Window::default(),
            expired_window: Window::default(),
            booked_until: Mutex::new(Instant::now()),
            standing,
            notices,
            pace,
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
                Kind::Backlog | Kind::Expired => {
                    match timeout(PROMISED, self.window(kind).turn(self.lane_of(client))).await {
                        Ok(turn) => turn.take(true, answer).await,
                        Err(_) => Err(self.send_away(Duration::ZERO)),
                    }
                }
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
            Failure::NoQuorum => self.holds_at_once(has_quorum),
            _ => false,
        }
    }

    pub fn is_outage(&self) -> bool {
        *self.standing.borrow() == Standing::Outage
    }

    /// Whether a payment that may be held is held without being offered to the relay. Whatever the relay passes on while there is no
    /// quorum is confirmed all at once when the quorum returns, and would delay the new payments.
    pub fn holds_at_once(&self, has_quorum: bool) -> bool {
        !has_quorum && !self.is_cut_off()
    }

    pub fn is_cut_off(&self) -> bool {
        *self.standing.borrow() == Standing::CutOff
    }

    /// Turns a [shortage](Self::is_shortage) into the `busy` answer for a payment that is not held here. In an outage that answer has the
    /// longest wait, so that the wallet does not try elsewhere. While this gateway may be the one at fault, it has a short one.
    pub fn excuse(&self, shortage: Failure) -> Failure {
        match (*self.standing.borrow(), shortage) {
            (Standing::Outage, _) => busy_for(LONGEST_RETRY_AFTER),
            (_, busy @ Failure::Busy { .. }) => busy,
            _ => Failure::BUSY,
        }
    }

    /// Holds a payment of the backlog until `ask` gives an answer that is no shortage, for as long as the payment has a place.
    pub async fn hold<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        client: IpAddr,
        is_expired: impl Fn() -> bool,
        has_quorum: impl Fn() -> bool,
        ask: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let kind = || Kind::of(Attempt::Backlog, is_expired());
        let served = async {
            loop {
                let turn = self.window(kind()).turn(self.lane_of(client)).await;
                // A payment that has its turn keeps it through an outage, so that the payments behind it stay in their order.
                _ = self.standing.clone().wait_for(|&it| it == Standing::HasQuorum).await;
                match turn.take(!self.pace.wait().await, ask()).await {
                    Err(failure) if self.is_shortage(&failure, has_quorum()) => sleep(PROMISED).await,
                    answer => return answer,
                }
            }
        };
        let unseated = async {
            self.full(client, kind()).await;
            // Let its wallet have the notice first, or it would ask the archives itself.
            if self.is_outage() {
                sleep(2 * QUORUM_SILENCE).await;
            }
        };
        tokio::select! {
            biased;
            _ = async { self.standing.clone().wait_for(|&it| it == Standing::CutOff).await.is_ok() } => Err(Failure::NoQuorum),
            () = unseated => Err(self.send_away(LONGEST_BACKOFF)),
            answer = served => answer,
        }
    }

    /// Books a time for a wallet to come back, no sooner than `at_least` from now, and returns the `busy` answer that says when.
    fn send_away(&self, at_least: Duration) -> Failure {
        let (until, now) = (&mut *self.booked_until.lock(), Instant::now());
        let wait =
            until.saturating_duration_since(now).max(at_least) + Duration::from_secs(1) / RETURNS_PER_S;
        *until = now + wait.min(LONGEST_RETRY_AFTER);
        busy_for((*until - now).max(PROMISED))
    }

    fn window(&self, kind: Kind) -> &Window {
        if kind == Kind::Expired { &self.expired_window } else { &self.window }
    }

    fn lane_of(&self, client: IpAddr) -> Lane {
        self.lane_of.hash_one(source(client)) as Lane
    }

    /// Holds a place for a request, and returns only once the request has none. A first attempt needs no place for its first second.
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
