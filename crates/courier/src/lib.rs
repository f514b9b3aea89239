//! Delivery alone: signed payments go in, and verified receipts and proofs of death come out.
//!
//! A [`Caller`] decides for a wallet, which dials on demand and follows the rule of an [`Errand`]. A [`Dispatcher`] decides for a server, which keeps every
//! route connected. Either sits behind one lock, which is never held while hashing, encoding or checking a receipt, so a submission reaches its link's
//! queue on the caller's own thread, and each route verifies its receipts on a task of its own. If a link is out of reach, that gateway's HTTP API is used.

mod backlog;
mod caller;
mod connection;
mod decider;
mod delivery;
mod dispatcher;
mod errand;
mod http;
mod last_resort;
mod parcel;
pub mod retry;
mod route;
mod routes;
mod timers;

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

pub use caller::{Caller, Order};
use connection::{Frames, Line};
use decider::Decider;
pub use delivery::{
    Confirmed, Counts, CourierOptions, Dead, Delivery, Dialling, Outcome, Submission, VerifiedDeaths,
};
pub use dispatcher::Dispatcher;
pub use errand::{Errand, Plan, Server, Setback, Step};
use foldhash::HashMap;
use parking_lot::Mutex;
pub use route::Route;
use tallyline_link::Call;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{Network, PROMISED, Payment, PaymentId, Timestamp};
use tallyline_relay::{INTERVAL, SLACK};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, SystemClock};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OnceCell, SetOnce, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Delivers payments until each has a final outcome. It stops when its last clone is dropped.
#[derive(Clone, Debug)]
pub struct Courier {
    shared: Arc<Shared>,
    max_in_flight: usize,
    _running: Arc<DropGuard>,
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
    routes: Vec<Route>,
    is_on_demand: bool,
    state: Mutex<State>,
    started: Instant,
    /// Bounded by `unread`, which counts a submission until its outcome has been taken from here.
    news: mpsc::UnboundedSender<Vec<Delivery>>,
    unread: Arc<AtomicUsize>,
    connected: watch::Sender<usize>,
    has_earlier_timer: Notify,
    amendments: SetOnce<Amendments>,
    /// The last payment that went to an archive.
    unserved: Mutex<Option<PaymentId>>,
    /// Made when a server is first tried over HTTP.
    http: OnceCell<reqwest::Client>,
    /// The file that keeps the time of a handshake between launches, and the time that it has.
    remembered: Option<Mutex<(PathBuf, Option<Duration>)>>,
    // What it takes to start a line's task from any thread.
    itself: Weak<Self>,
    runtime: Handle,
    stopped: CancellationToken,
}

#[derive(Debug)]
struct State {
    decider: Decider,
    /// The routes that have a task. The way straight to the validators is numbered after the others.
    lines: HashMap<usize, Frames>,
    /// When the timers are next looked at.
    wakes_at: Option<Timestamp>,
}

impl Courier {
    /// Starts connecting: to every route, or to one if it [dials on demand](Dialling::OnDemand). Needs a Tokio runtime.
    pub fn start(network: Arc<Network>, routes: Vec<Route>, options: CourierOptions) -> (Self, Deliveries) {
        Self::start_with(network, routes, options, None)
    }

    /// Starts one that dials on demand, and keeps in `file` how long a handshake takes from here. Without that, a wallet that has
    /// just been launched could not tell a slow line from a gateway that hangs. A file that is lost or damaged costs a connection or two.
    pub fn remembering(
        network: Arc<Network>,
        routes: Vec<Route>,
        options: CourierOptions,
        file: PathBuf,
    ) -> (Self, Deliveries) {
        let milliseconds =
            std::fs::read_to_string(&file).ok().and_then(|text| text.trim().parse::<u16>().ok());
        let handshake = milliseconds.map(|it| Duration::from_millis(it.into()));
        let options = CourierOptions { dialling: Dialling::OnDemand { handshake }, ..options };
        Self::start_with(network, routes, options, Some((file, handshake).into()))
    }

    fn start_with(
        network: Arc<Network>,
        routes: Vec<Route>,
        options: CourierOptions,
        remembered: Option<Mutex<(PathBuf, Option<Duration>)>>,
    ) -> (Self, Deliveries) {
        let (news, received) = mpsc::unbounded_channel();
        let (max_in_flight, is_on_demand) = (options.max_in_flight, options.dialling != Dialling::Always);
        let decider = Decider::new(network.clone(), routes.len(), options);
        let shared = Arc::new_cyclic(|itself| Shared {
            state: Mutex::new(State { decider, lines: HashMap::default(), wakes_at: None }),
            network,
            routes,
            is_on_demand,
            started: Instant::now(),
            news,
            unread: Arc::default(),
            connected: watch::Sender::new(0),
            has_earlier_timer: Notify::new(),
            amendments: SetOnce::new(),
            unserved: Mutex::default(),
            http: OnceCell::new(),
            remembered,
            itself: itself.clone(),
            runtime: Handle::current(),
            stopped: CancellationToken::new(),
        });
        if is_on_demand {
            shared.connect_ahead();
        } else {
            shared
                .state
                .lock()
                .lines
                .extend((0..shared.routes.len()).map(|it| (it, Line::start(it, Call::New, &shared))));
        }
        tokio::spawn(shared.stopped.clone().run_until_cancelled_owned(shared.clone().keep_time()));
        let deliveries = Deliveries { news: received, unread: shared.unread.clone() };
        (Self { _running: shared.stopped.clone().drop_guard().into(), shared, max_in_flight }, deliveries)
    }

    /// Connects to the gateway that the next payment will use, or to another if that one is out of reach. It returns once there is a link, or
    /// after two seconds at most, and says which. Payments do not need it.
    pub async fn connect(&self) -> bool {
        self.shared.connect_ahead();
        timeout(2 * PROMISED, self.wait_connected(1)).await.is_ok()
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

    /// The same for payments whose ids have been worked out already. Each id must be its payment's.
    pub fn submit_identified(
        &self,
        submissions: impl ExactSizeIterator<Item = (PaymentId, Submission)>,
    ) -> Result<(), Full> {
        let admit = |unread| Some(unread + submissions.len()).filter(|&unread| unread <= self.max_in_flight);
        self.shared.unread.try_update(Ordering::Relaxed, Ordering::Relaxed, admit).map_err(|_| Full)?;
        self.shared.decide(|decider, now| decider.handle_submissions(now, SystemClock.now(), submissions));
        Ok(())
    }

    /// Sends what closes a validator's holes, once, by the route that told of them. They get no outcome of their own.
    pub fn resend(&self, route: usize, payments: Vec<Payment>) {
        self.shared.decide(|decider, _| decider.handle_resend(route, payments));
    }

    /// Stops sending a payment, which then gets no outcome. Copies that have left may still confirm it.
    pub fn withdraw(&self, id: PaymentId) {
        let mut submissions = 0;
        self.shared.decide(|decider, _| submissions = decider.handle_withdrawal(id));
        self.shared.unread.fetch_sub(submissions, Ordering::Relaxed);
    }

    /// Waits until this many routes are connected. Payments submitted earlier wait for a route by themselves.
    pub async fn wait_connected(&self, routes: usize) {
        let _ = self.shared.connected.subscribe().wait_for(|&connected| connected >= routes).await;
    }

    /// What has been done so far.
    pub fn counts(&self) -> Counts {
        self.shared.state.lock().decider.counts()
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
    /// Far from zero, so that a payment's age can be taken from it.
    fn now(&self) -> Timestamp {
        Timestamp(1 << 52) + self.started.elapsed()
    }

    fn connect_ahead(&self) {
        self.decide(|decider, now| decider.wallet().into_iter().for_each(|it| it.handle_connect_ahead(now)));
    }

    /// Hands a frame to its route's task. Returns the payments if there is no room for it.
    fn send(
        &self,
        lines: &mut HashMap<usize, Frames>,
        route: usize,
        frame: (Attempt, Vec<Payment>),
    ) -> Option<Vec<Payment>> {
        if route > self.routes.len() {
            last_resort::post(Line::new(route, Call::New, self), frame);
            return None;
        }
        if route == self.routes.len() {
            lines.entry(route).or_insert_with(|| Line::start(route, Call::New, self));
        }
        Some(lines.get(&route)?.queue.try_send(frame).err()?.into_inner().1)
    }

    /// Gives the decider an input, and carries out what it decides.
    fn decide(&self, input: impl FnOnce(&mut Decider, Timestamp)) {
        let mut state = self.state.lock();
        let (State { decider, lines, wakes_at }, now) = (&mut *state, self.now());
        input(decider, now);
        while let Some(order) = decider.poll_order() {
            match order {
                Order::Dial(route, call) => drop(lines.insert(route, Line::start(route, call, self))),
                Order::HangUp(route) => {
                    lines.remove(&route);
                    self.connected.send_replace(decider.connected());
                }
                Order::Send(route, attempt, payments) => {
                    let Some(refused) = self.send(lines, route, (attempt, payments)) else { continue };
                    let busy = |payment: &Payment| {
                        (payment.id(&self.network), Failure::Busy { retry_after_ms: u16::MAX })
                    };
                    decider.handle_failures(now, route, refused.iter().map(busy).collect());
                }
            }
        }
        if let Some(due) = decider.poll_timeout().filter(|&due| wakes_at.is_none_or(|at| due + INTERVAL < at))
        {
            *wakes_at = Some(due);
            self.has_earlier_timer.notify_one();
        }
        let news = decider.poll_deliveries();
        // Send under the lock, so that a payment's final news is its last.
        if !news.is_empty() {
            let _nobody_is_listening = self.news.send(news);
        }
    }

    /// Saves the time of a handshake if that has changed by more than noise, so an ordinary launch writes nothing.
    fn remember_handshake(&self) {
        let (Some(remembered), Some(took)) = (&self.remembered, self.state.lock().decider.handshake()) else {
            return;
        };
        let (file, saved) = &mut *remembered.lock();
        if saved.is_none_or(|saved| saved.abs_diff(took) > SLACK) {
            *saved = Some(took);
            let _the_next_launch_measures_it_again = std::fs::write(file, took.as_millis().to_string());
        }
    }

    /// Sleeps for longer if the timer fires [late](retry::grace).
    async fn sleep(&self, time: Duration) {
        let began = Instant::now();
        sleep(time).await;
        let late = began.elapsed().saturating_sub(time);
        let grace =
            self.state.lock().decider.wallet().map_or(Duration::ZERO, |it| it.grace(self.now(), late));
        if !grace.is_zero() {
            sleep(grace).await;
        }
    }

    /// Sleeps until a timer is due, but for an interval at least, which wakes a busy courier once for many.
    async fn keep_time(self: Arc<Self>) {
        loop {
            self.decide(Decider::handle_timeout);
            let (due, now) = {
                let mut state = self.state.lock();
                state.wakes_at = state.decider.poll_timeout();
                (state.wakes_at, self.now())
            };
            match due {
                Some(due) if due <= now => tokio::task::yield_now().await,
                Some(due) => tokio::select! {
                    () = self.sleep(due.since(now).max(INTERVAL)) => {}
                    () = self.has_earlier_timer.notified() => {}
                },
                None => self.has_earlier_timer.notified().await,
            }
        }
    }
}
