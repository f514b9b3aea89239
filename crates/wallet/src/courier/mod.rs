//! Delivery alone: signed payments go in, and verified receipts and proofs of death come out.
//!
//! The [`Dispatcher`] decides. It sits behind one lock, which is never held while hashing, encoding or
//! checking a receipt, so a submission reaches its link's queue on the caller's own thread, and each route
//! verifies its receipts on a task of its own.
//!
//! It adds to the retry rule, though safety needs none of this. If a link is not up within 200 ms, it uses that gateway's HTTP API
//! until it is. From an age of 400 ms, each copy that does not rely on the gateways also goes straight to the validators. It has 512
//! backlog copies under way, the expired last, and more while their proofs come within 500 ms. They keep to one gateway for 4 s, so that they share
//! votes. It sends no hedge to a gateway that has been slow or busy since the payment left.

mod backlog;
mod connection;
mod delivery;
mod dispatcher;
mod http;
mod route;
mod routes;
mod timers;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

pub use delivery::{Confirmed, Counts, CourierOptions, Dead, Delivery, Outcome, Submission, VerifiedDeaths};
pub use dispatcher::Dispatcher;
use parking_lot::Mutex;
pub use route::Route;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{Network, Payment, PaymentId, Timestamp};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{Notify, OnceCell, SetOnce, mpsc, watch};
use tokio::task::JoinSet;

/// How many frames may wait for one route.
const MAX_QUEUED_FRAMES: usize = 4096;

/// Delivers payments until each has a final outcome. It stops when its last clone is dropped.
#[derive(Clone, Debug)]
pub struct Courier {
    shared: Arc<Shared>,
    max_in_flight: usize,
    _tasks: Arc<JoinSet<()>>,
}

/// The stream of a courier's news.
#[derive(Debug)]
pub struct Deliveries {
    news: mpsc::UnboundedReceiver<Vec<Delivery>>,
    unread: Arc<AtomicUsize>,
}

/// Nothing was submitted, because too much is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many payments are in flight; retry later")]
pub struct Full;

#[derive(Debug)]
struct Shared {
    network: Arc<Network>,
    dispatcher: Mutex<Dispatcher>,
    started: Instant,
    /// One queue for each route, and then the last resort's.
    frames: Vec<mpsc::Sender<(Attempt, Vec<Payment>)>>,
    /// Bounded by `unread`, which counts a submission until its outcome has been taken from here.
    news: mpsc::UnboundedSender<Vec<Delivery>>,
    unread: Arc<AtomicUsize>,
    connected: watch::Sender<usize>,
    has_timers: Notify,
    amendments: SetOnce<Amendments>,
    /// Made when a gateway is first tried over HTTP.
    http: OnceCell<reqwest::Client>,
}

impl Courier {
    /// Starts connecting to every route. Needs a Tokio runtime.
    pub fn start(network: Arc<Network>, routes: Vec<Route>, options: CourierOptions) -> (Self, Deliveries) {
        let (mut frames, queues): (Vec<_>, Vec<_>) =
            routes.iter().map(|_| mpsc::channel(MAX_QUEUED_FRAMES)).unzip();
        let (to_last_resort, last_resort) = mpsc::channel(MAX_QUEUED_FRAMES);
        frames.push(to_last_resort);
        let (news, received) = mpsc::unbounded_channel();
        let max_in_flight = options.max_in_flight;
        let shared = Arc::new(Shared {
            dispatcher: Mutex::new(Dispatcher::new(network.clone(), routes.len(), options)),
            network,
            started: Instant::now(),
            frames,
            news,
            unread: Arc::default(),
            connected: watch::Sender::new(0),
            has_timers: Notify::new(),
            amendments: SetOnce::new(),
            http: OnceCell::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(route::as_last_resort(routes.len(), last_resort, shared.clone()));
        for (index, (route, queue)) in routes.into_iter().zip(queues).enumerate() {
            tasks.spawn(route.run(index, queue, shared.clone()));
        }
        tasks.spawn(shared.clone().keep_time());
        let deliveries = Deliveries { news: received, unread: shared.unread.clone() };
        (Self { shared, max_in_flight, _tasks: Arc::new(tasks) }, deliveries)
    }

    /// On a closed network, a gateway that these amendments remove is sent nothing more. The last resort adds new keys to them,
    /// and its relays tell them to validators that have missed them.
    pub fn shun_removed(&self, amendments: Amendments) {
        let _the_first_stay = self.shared.amendments.set(amendments);
    }

    /// Starts delivering all of these payments, or none. It never waits, and needs no runtime.
    pub fn submit(&self, submissions: impl IntoIterator<Item = Submission>) -> Result<(), Full> {
        let identify = |submission: Submission| (submission.payment.id(&self.shared.network), submission);
        self.submit_identified(Vec::from_iter(submissions.into_iter().map(identify)).into_iter())
    }

    /// The same for payments whose ids have been worked out already.
    pub(crate) fn submit_identified(
        &self,
        submissions: impl ExactSizeIterator<Item = (PaymentId, Submission)>,
    ) -> Result<(), Full> {
        let admit = |unread| Some(unread + submissions.len()).filter(|&unread| unread <= self.max_in_flight);
        self.shared.unread.try_update(Ordering::Relaxed, Ordering::Relaxed, admit).map_err(|_| Full)?;
        self.shared.decide(|dispatcher, now| {
            dispatcher.handle_clock(now, SystemClock.now());
            submissions.for_each(|(id, submission)| dispatcher.handle_submission(now, id, submission));
        });
        Ok(())
    }

    /// Sends what closes a validator's holes, once, by the route that told of them. They get no outcome of their own.
    pub fn resend(&self, route: usize, payments: Vec<Payment>) {
        self.shared.decide(|dispatcher, _| dispatcher.handle_resend(route, payments));
    }

    /// Stops sending a payment, which then gets no outcome. Copies that have left may still confirm it.
    pub fn withdraw(&self, id: PaymentId) {
        let submissions = self.shared.dispatcher.lock().handle_withdrawal(id);
        self.shared.unread.fetch_sub(submissions, Ordering::Relaxed);
    }

    /// Waits until this many routes are connected. Payments submitted earlier wait for a route by themselves.
    pub async fn wait_connected(&self, routes: usize) {
        let _ = self.shared.connected.subscribe().wait_for(|&connected| connected >= routes).await;
    }

    /// What has been done so far.
    pub fn counts(&self) -> Counts {
        self.shared.dispatcher.lock().counts()
    }
}

impl Deliveries {
    /// The next news, or `None` once the courier has stopped. Cancel-safe.
    pub async fn next(&mut self) -> Option<Vec<Delivery>> {
        let news = self.news.recv().await?;
        let finished = news.iter().filter(|delivery| delivery.outcome.is_final()).count();
        self.unread.fetch_sub(finished, Ordering::Relaxed);
        Some(news)
    }
}

impl Shared {
    /// Gives the dispatcher an input, and carries out what it decides.
    fn decide(&self, input: impl FnOnce(&mut Dispatcher, Timestamp)) {
        let mut dispatcher = self.dispatcher.lock();
        // Far from zero, so that a payment's age can be taken from it.
        let now = Timestamp(1 << 52) + self.started.elapsed();
        let was_idle = dispatcher.is_idle();
        input(&mut dispatcher, now);
        while let Some((route, attempt, payments)) = dispatcher.poll_send() {
            if let Err(refused) = self.frames[route].try_send((attempt, payments)) {
                let busy = |payment: &Payment| {
                    (payment.id(&self.network), Failure::Busy { retry_after_ms: u16::MAX })
                };
                dispatcher.handle_failures(now, route, refused.into_inner().1.iter().map(busy).collect());
            }
        }
        let news = dispatcher.poll_deliveries();
        drop(dispatcher);
        if was_idle {
            self.has_timers.notify_one();
        }
        if !news.is_empty() {
            let _nobody_is_listening = self.news.send(news);
        }
    }

    fn set_connected(&self, route: usize, connected: bool) {
        self.decide(|dispatcher, now| {
            match connected {
                true => dispatcher.handle_connected(now, route),
                false => dispatcher.handle_disconnected(now, route),
            }
            self.connected.send_replace(dispatcher.connected());
        });
    }

    /// Looks at the timers at intervals while there are any, which wakes a busy courier once for many.
    async fn keep_time(self: Arc<Self>) {
        loop {
            self.has_timers.notified().await;
            while !self.dispatcher.lock().is_idle() {
                let mut is_behind = false;
                self.decide(|dispatcher, now| {
                    dispatcher.handle_timeout(now);
                    is_behind = dispatcher.poll_timeout().is_some_and(|due| due <= now);
                });
                if is_behind {
                    tokio::task::yield_now().await
                } else {
                    tokio::time::sleep(tallyline_relay::INTERVAL).await
                }
            }
        }
    }
}
