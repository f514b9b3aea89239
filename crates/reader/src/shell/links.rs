//! A follower's links to the validators.
//!
//! Each validator gets two connections that live and die together. The log has one to itself, so that the
//! reader can stop reading it while records wait for their bodies, and the bodies still get through.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tallyline_link::{Backoff, Error, Outbox, Receiver, connect, outbox};
use tallyline_protocol::wire::{self, FromValidator, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Network, SecretKey, Timestamp, ValidatorIndex};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::Follower;

/// Turns are at least this far apart, so that seals are checked in batches worth having.
const GATHER: Duration = Duration::from_millis(2);
const QUEUED_RECORDS: usize = 64;
const QUEUED_REPLIES: usize = 32;
const OUTBOX_BYTES: usize = 1 << 20;
/// A log that is silent for this long, heartbeats and all, is tried on a new connection.
const SILENCE: Duration = Duration::from_secs(10);

/// Links to every validator, which reconnect by themselves until this is dropped.
#[derive(Debug)]
pub struct Links {
    peers: Vec<Peer>,
    pub(super) arrivals: Arc<Arrivals>,
    started: (Instant, Timestamp),
    last_turn: Instant,
    _tasks: JoinSet<()>,
}

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    signal: Notify,
    pub(super) bytes: AtomicU64,
}

#[derive(Debug)]
struct Peer {
    sessions: mpsc::Receiver<Session>,
    session: Option<Session>,
}

#[derive(Debug)]
struct Session {
    log: Lane,
    requests: Lane,
}

#[derive(Debug)]
struct Lane {
    outbox: Outbox,
    inbox: mpsc::Receiver<FromValidator>,
}

impl Links {
    /// Starts connecting. Needs a Tokio runtime.
    pub fn start(network: &Arc<Network>, identity: Option<&SecretKey>) -> Self {
        let (arrivals, mut tasks) = (Arc::<Arrivals>::default(), JoinSet::new());
        let peer = |(validator, _)| {
            let (opened, sessions) = mpsc::channel(1);
            let (network, identity, arrivals) = (network.clone(), identity.cloned(), arrivals.clone());
            tasks.spawn(Dialer { network, validator, identity, opened, arrivals }.run());
            Peer { sessions, session: None }
        };
        let peers = network.validators().map(peer).collect();
        let now = Instant::now();
        Self { peers, arrivals, started: (now, SystemClock.now()), last_turn: now, _tasks: tasks }
    }

    /// The time to give the follower. It started as the wall clock's, and never steps.
    pub fn now(&self) -> Timestamp {
        self.started.1 + self.started.0.elapsed()
    }

    /// The bytes received in frames from all validators so far.
    pub fn bytes_received(&self) -> u64 {
        self.arrivals.bytes.load(Ordering::Relaxed)
    }

    /// Sends what `follower` has to send, waits until there is input or a tick has passed, and gives it the
    /// input. Returns the time for the `handle_timeout` that must come next. Cancel-safe.
    pub async fn turn(&mut self, follower: &mut Follower) -> Timestamp {
        self.flush(follower);
        // Under load the deadlines below have passed already, and the links' tasks must still get to run.
        tokio::task::yield_now().await;
        sleep_until(self.last_turn + GATHER).await;
        _ = timeout_at(self.last_turn + Follower::TICK, self.arrivals.signal.notified()).await;
        self.last_turn = Instant::now();
        let now = self.now();
        for (validator, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            peer.deliver(validator, follower, now);
        }
        follower.check_records(super::checking::verify_each, now);
        now
    }

    /// Sends what `follower` has to send. [`Self::turn`] does so too.
    pub fn flush(&mut self, follower: &mut Follower) {
        while let Some((validator, message)) = follower.poll_transmit() {
            let Some(session) = &self.peers[validator.as_usize()].session else { continue };
            let for_log = matches!(message, ToValidator::Greeting(_) | ToValidator::Follow(_));
            let lane = if for_log { &session.log } else { &session.requests };
            // The follower asks again for whatever goes unanswered.
            _ = lane.outbox.try_push(wire::encode(&message));
        }
    }
}

impl Peer {
    fn deliver(&mut self, validator: ValidatorIndex, follower: &mut Follower, now: Timestamp) {
        if let Ok(session) = self.sessions.try_recv() {
            self.session = Some(session);
            follower.handle_connected(validator, now);
        }
        let Some(Session { log, requests }) = &mut self.session else { return };
        let closed = log.inbox.is_closed();
        for message in std::iter::from_fn(|| requests.inbox.try_recv().ok()).take(QUEUED_REPLIES) {
            if matches!(message, FromValidator::Body(..) | FromValidator::Answer(_)) {
                follower.handle_message(validator, message, now);
            }
        }
        for _ in 0..QUEUED_RECORDS {
            let ready = follower.wants_records(validator) || !follower.progress(validator).connected;
            let Some(message) = ready.then(|| log.inbox.try_recv().ok()).flatten() else { break };
            follower.handle_message(validator, message, now);
        }
        if closed {
            self.session = None;
            follower.handle_disconnected(validator);
        }
    }
}

struct Dialer {
    network: Arc<Network>,
    validator: ValidatorIndex,
    identity: Option<SecretKey>,
    opened: mpsc::Sender<Session>,
    arrivals: Arc<Arrivals>,
}

impl Dialer {
    async fn run(self) {
        let mut backoff = Backoff::new();
        loop {
            let started = Instant::now();
            if let Err(error) = self.session().await {
                tracing::debug!(validator = %self.validator, %error, "the link to a validator ended");
            }
            if started.elapsed() > SILENCE {
                backoff.reset();
            }
            backoff.wait().await;
        }
    }

    async fn session(&self) -> tallyline_link::Result<()> {
        let info = self.network.validator(self.validator).expect("the index came from the network");
        let dial = || connect(&info.address, &info.link_key, self.identity.as_ref(), MAX_FRAME_BYTES);
        let (log, requests) = tokio::try_join!(dial(), dial())?;
        let ((log_in, log_out), (replies_in, mut requests_out)) = (log.split(), requests.split());
        let greeting =
            Greeting { network: self.network.id(), newest_seal: None, newest_vote: None, submits: false };
        requests_out.send(&ToValidator::Greeting(Box::new(greeting))).await?;

        let ((log_outbox, log_drain), (outbox, drain)) = (outbox(OUTBOX_BYTES), outbox(OUTBOX_BYTES));
        let ((records, log_inbox), (replies, inbox)) =
            (mpsc::channel(QUEUED_RECORDS), mpsc::channel(QUEUED_REPLIES));
        let session =
            Session { log: Lane { outbox: log_outbox, inbox: log_inbox }, requests: Lane { outbox, inbox } };
        _ = self.opened.send(session).await;
        self.arrivals.signal.notify_one();
        tokio::select! {
            ended = self.receive(log_in, records, SILENCE) => ended,
            ended = self.receive(replies_in, replies, Duration::MAX) => ended,
            ended = log_drain.run(log_out) => ended,
            ended = drain.run(requests_out) => ended,
        }
    }

    async fn receive(
        &self,
        mut link: Receiver,
        inbox: mpsc::Sender<FromValidator>,
        patience: Duration,
    ) -> tallyline_link::Result<()> {
        loop {
            let frame = timeout(patience, link.frame()).await.map_err(|_| Error::TimedOut)??;
            self.arrivals.bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
            let message = wire::decode(&frame).map_err(|error| Error::Malformed(error.to_string()))?;
            if inbox.send(message).await.is_err() {
                return Ok(());
            }
            self.arrivals.signal.notify_one();
        }
    }
}
