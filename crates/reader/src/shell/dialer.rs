//! The connections to one validator, and the threads on which they are read.
//!
//! Each validator gets two connections that live and die together. The log has one to itself, so that the
//! reader can stop reading it while records wait for their bodies, and the bodies still get through.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use tallyline_link::{Backoff, Error, Outbox, Receiver, connect, outbox};
use tallyline_protocol::wire::{self, FromValidator, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Bundle, Network, SecretKey, ValidatorIndex};
use tokio::runtime::Builder;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;

use super::inbox::{self, Inbox, inbox};
use crate::follow::Peer;
use crate::timing::IDLE_TIMEOUT;

pub(super) const QUEUED_RECORDS: usize = 64;
/// All the bodies that a validator may owe, so that none is asked for again while it waits in a socket.
pub(super) const QUEUED_REPLIES: usize = 64;
/// The most that those may come to, in frames of the largest size. The log's queue stands still while a body is withheld.
const RECORD_FRAMES: usize = 1;
const REPLY_FRAMES: usize = 4;
pub(super) const OUTBOX_BYTES: usize = 1 << 20;
/// Room for all the proposals that an archive may have unanswered. The validators' queues share their bytes.
const REQUEST_BYTES: usize = 16 << 20;

/// What the threads that read share with the one that decides.
#[derive(Debug, Default)]
pub(super) struct Arrivals {
    pub(super) signal: Notify,
    pub(super) bytes: AtomicU64,
    /// How long input gathers just now, in microseconds.
    pub(super) gathering_us: AtomicU64,
}

#[derive(Debug)]
pub(super) struct Session {
    pub(super) log: Lane<FromValidator>,
    pub(super) requests: Lane<Reply>,
    /// The bodies asked for and not yet received. No more are hashed, however many the validator sends.
    pub(super) owed: Arc<AtomicUsize>,
}

#[derive(Debug)]
pub(super) struct Lane<T> {
    pub(super) outbox: Outbox,
    pub(super) inbox: Inbox<T>,
}

#[derive(Debug)]
pub(super) enum Reply {
    /// A body that has the root that it was sent under.
    Bundle(Arc<Bundle>),
    Other(FromValidator),
}

pub(super) struct Dialer {
    pub(super) network: Arc<Network>,
    pub(super) validator: ValidatorIndex,
    pub(super) identity: Option<SecretKey>,
    pub(super) opened: mpsc::Sender<Session>,
    pub(super) arrivals: Arc<Arrivals>,
}

/// Runs `tasks` on a new thread, until what is returned is dropped. It calls `on_idle` before it waits for its sockets.
pub(super) fn spawn(
    name: &str,
    on_idle: impl Fn() + Send + Sync + 'static,
    tasks: Vec<impl Future<Output = ()> + Send + 'static>,
) -> oneshot::Sender<()> {
    let (stop, stopped) = oneshot::channel();
    let work = move || {
        let runtime = Builder::new_current_thread().enable_all().on_thread_park(on_idle).build();
        runtime.expect("a runtime can be started").block_on(async {
            tasks.into_iter().for_each(|task| drop(tokio::spawn(task)));
            _ = stopped.await;
        });
    };
    thread::Builder::new().name(name.into()).spawn(work).expect("a thread can be started");
    stop
}

impl Arrivals {
    pub(super) fn gathering(&self) -> Duration {
        Duration::from_micros(self.gathering_us.load(Ordering::Relaxed))
    }

    /// Lets input gather, so that this thread reads its sockets no more often than that.
    pub(super) fn gather(&self) {
        thread_local!(static LOOKED_AT: Cell<Instant> = Cell::new(Instant::now()));
        thread::sleep(self.gathering().saturating_sub(LOOKED_AT.get().elapsed()));
        LOOKED_AT.set(Instant::now());
    }
}

/// Runs one session with `peer` after another.
pub(super) async fn redial<F: Future<Output = tallyline_link::Result<()>>>(
    peer: Peer,
    session: impl Fn() -> F,
) {
    let mut backoff = Backoff::new();
    loop {
        let started = Instant::now();
        if let Err(error) = session().await {
            tracing::debug!(?peer, %error, "a link ended");
        }
        if started.elapsed() > IDLE_TIMEOUT {
            backoff.reset();
        }
        backoff.wait().await;
    }
}

impl Dialer {
    pub(super) async fn run(self: Arc<Self>) {
        redial(Peer::Validator(self.validator), || self.session()).await;
    }

    async fn session(self: &Arc<Self>) -> tallyline_link::Result<()> {
        let has_left = self.network.departure_from(self.validator);
        let info = self.network.validator(self.validator).expect("the index came from the network");
        let dial = || connect(&info.address, &info.link_key, self.identity.as_ref(), MAX_FRAME_BYTES);
        let (log, requests) = tokio::try_join!(dial(), dial())?;
        let stranded = log.stranded();
        let ((log_in, log_out), (replies_in, mut requests_out)) = (log.split(), requests.split());
        let greeting = Greeting::to_read(self.network.id());
        requests_out.send(&ToValidator::Greeting(Box::new(greeting))).await?;

        let ((log_outbox, log_drain), (outbox, drain)) = (outbox(OUTBOX_BYTES), outbox(REQUEST_BYTES));
        let ((records, log_inbox), (replies, inbox)) =
            (inbox(QUEUED_RECORDS, RECORD_FRAMES), inbox(QUEUED_REPLIES, REPLY_FRAMES));
        let (log, owed) = (Lane { outbox: log_outbox, inbox: log_inbox }, Arc::<AtomicUsize>::default());
        _ = self.opened.send(Session { log, requests: Lane { outbox, inbox }, owed: owed.clone() }).await;
        self.arrivals.signal.notify_one();
        // Tasks of their own, so that a record wakes only the one that reads it.
        let (mut tasks, this) = (JoinSet::new(), self.clone());
        tasks.spawn(log_drain.run(log_out));
        tasks.spawn(drain.run(requests_out));
        tasks.spawn(async { Err(stranded.await) });
        tasks.spawn(async move {
            let is_owed = || owed.load(Ordering::Relaxed) > 0;
            this.receive(replies_in, replies, is_owed, || false, |message| this.unpack(message, &owed)).await
        });
        let this = self.clone();
        tasks.spawn(async move { this.receive(log_in, records, || true, has_left, |message| message).await });
        tasks.join_next().await.expect("there are five").expect("no link's task panics")
    }

    /// It gives up on a link that stays silent while something `is_due` on it, and once the validator `has_left` its seat.
    async fn receive<T>(
        &self,
        mut link: Receiver,
        inbox: inbox::Sender<T>,
        is_due: impl Fn() -> bool,
        has_left: impl Fn() -> bool,
        prepare: impl Fn(FromValidator) -> T + Sync,
    ) -> tallyline_link::Result<()> {
        while !has_left() {
            // A log that waits for room in the inbox is silent through no fault of the path.
            link.set_listening(true);
            let was_due = is_due();
            let frame = match link.frame_unless_silent(IDLE_TIMEOUT).await {
                Err(Error::TimedOut) if !was_due => continue,
                frame => frame?,
            };
            link.set_listening(false);
            self.arrivals.bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
            let decode =
                || wire::decode(&frame).map(&prepare).map_err(|error| Error::Malformed(error.to_string()));
            if !inbox.send(frame.len(), decode).await? {
                return Ok(());
            }
            self.arrivals.signal.notify_one();
        }
        Ok(())
    }

    /// Saves the follower the hashing of a good body. It judges any other for itself.
    fn unpack(&self, message: FromValidator, owed: &AtomicUsize) -> Reply {
        // Only this task lowers the count, so it cannot go below zero.
        if let FromValidator::Body(root, body) = &message
            && owed.load(Ordering::Relaxed) > 0
        {
            owed.fetch_sub(1, Ordering::Relaxed);
            let sight = self.network.sight_of(self.identity.as_ref().map(SecretKey::public));
            if let Some(Ok(bundle)) = body.clone().map(|body| sight.decode_as(&self.network, *root, body)) {
                return Reply::Bundle(Arc::new(bundle));
            }
        }
        Reply::Other(message)
    }
}
