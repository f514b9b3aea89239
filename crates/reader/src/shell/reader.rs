//! A whole reader, running in a task.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tallyline_protocol::{Confirmation, Network, ProofError, Receipt, Seal, Timestamp, ValidatorIndex};
use tallyline_service::amendments::Amendments;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use super::dialer::Arrivals;
use super::links::Links;
use super::outbox::{Batch, Outbox, Room};
use crate::timing::REQUEST_TIMEOUT;
use crate::{Core, Event, Follower, Options, ScratchError};

const QUEUED_QUESTIONS: usize = 64;

type Question = Box<dyn FnOnce(&mut Core) + Send>;

/// A running full reader. It stops when dropped, and pauses while its events are not being taken.
#[derive(Debug)]
pub struct Reader {
    batches: mpsc::UnboundedReceiver<(Batch, Room)>,
    questions: mpsc::Sender<Question>,
    arrivals: Arc<Arrivals>,
    amended: watch::Receiver<Arc<Network>>,
    _task: JoinSet<()>,
}

impl Reader {
    /// Starts following every validator, and the amendments. Needs a Tokio runtime, and at peak takes up to half of one of its threads.
    /// Reading and checking have threads of their own: see [`Links`].
    pub fn start(network: Arc<Network>, options: Options) -> Self {
        let (reports, batches) = Outbox::new(options.memory_bytes);
        let (questions, asked) = mpsc::channel(QUEUED_QUESTIONS);
        let mut task = JoinSet::new();
        let (mut links, amendments) = (Links::start(&network, &options), Amendments::new(network.clone()));
        let amended = amendments.watch();
        links.follow_listing(amended.clone());
        task.spawn(async move { match amendments.follow().await {} });
        let arrivals = links.arrivals.clone();
        task.spawn(run(network, options, links, reports, asked));
        Self { batches, questions, arrivals, amended, _task: task }
    }

    /// The network with the amendments that the reader has learned.
    pub fn network(&self) -> Arc<Network> {
        self.amended.borrow().clone()
    }

    /// The next events, in order and never none. After an error, every call gives that error. Cancel-safe.
    pub async fn next(&mut self) -> Result<Vec<Event>, ScratchError> {
        self.batches.recv().await.expect("the task lives as long as the reader").0
    }

    /// The bytes received in frames from all validators so far.
    pub fn bytes_received(&self) -> u64 {
        self.arrivals.bytes.load(Ordering::Relaxed)
    }

    /// Looks at or acts on the reader's state, which may be ahead of the events taken so far. A payment's receipt,
    /// for one, is `reader.ask(move |core| core.view.receipt(&id))`.
    pub async fn ask<T: Send + 'static>(&self, question: impl FnOnce(&mut Core) -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        _ = self.questions.send(Box::new(|core| _ = answer.send(question(core)))).await;
        answered.await.expect("the task lives as long as the reader")
    }

    /// See [`Core::handle_receipt`].
    pub async fn import(&self, receipt: Receipt) -> Result<Confirmation, ProofError> {
        self.ask(move |core| core.handle_receipt(&receipt)).await
    }
}

async fn run(
    network: Arc<Network>,
    options: Options,
    mut links: Links,
    reports: Outbox,
    mut asked: mpsc::Receiver<Question>,
) {
    let mut waits = Waits::new(&network, links.now());
    let mut core = Core::new(network, &options, links.now());
    core.view.open_scratch();
    loop {
        if let Some(failure) = core.view.failure().cloned() {
            report(&reports, Err(failure), &mut asked, &mut core).await;
            continue;
        }
        let now = links.turn(&mut core.follower).await;
        core.view.set_archives(links.archives());
        let questions = std::iter::from_fn(|| asked.try_recv().ok());
        questions.take(QUEUED_QUESTIONS).for_each(|question| question(&mut core));
        core.follower.handle_timeout(now);
        // Requests leave before the view's work. After a long turn they would be overdue as soon as they were sent.
        links.flush(&mut core.follower);
        core.feed_view(now, |_| {});
        waits.warn(&core.follower, now);
        let batch: Vec<_> = std::iter::from_fn(|| core.view.poll_event()).collect();
        if !batch.is_empty() {
            report(&reports, Ok(batch), &mut asked, &mut core).await;
        }
    }
}

/// Questions are answered even while the user takes no events, since it may be waiting for the answer.
async fn report(reports: &Outbox, batch: Batch, asked: &mut mpsc::Receiver<Question>, core: &mut Core) {
    let room = loop {
        tokio::select! {
            room = reports.reserve(&batch) => break room,
            Some(question) = asked.recv() => question(core),
        }
    };
    reports.send(batch, room);
}

/// Tells the user of logs that wait for a part which nobody supplies.
struct Waits {
    /// As of the last look.
    taken: Vec<Option<Seal>>,
    waiting: usize,
    look_at: Timestamp,
}

impl Waits {
    fn new(network: &Network, now: Timestamp) -> Self {
        Self { taken: vec![None; network.quorum().validators()], waiting: 0, look_at: now + REQUEST_TIMEOUT }
    }

    fn warn(&mut self, follower: &Follower, now: Timestamp) {
        if now < self.look_at {
            return;
        }
        self.look_at = now + REQUEST_TIMEOUT;
        let mut waiting = 0;
        for (validator, taken) in (0..).map(ValidatorIndex).zip(&mut self.taken) {
            let progress = follower.progress(validator);
            waiting +=
                usize::from(std::mem::replace(taken, progress.taken) == progress.taken && progress.pruned);
        }
        if std::mem::replace(&mut self.waiting, waiting) != waiting && waiting > 0 {
            tracing::warn!(
                "{waiting} logs are waiting for history that their validators have pruned and no archive has supplied; \
                 nothing is skipped, so if it is gone for good, start from a later time"
            );
        }
    }
}
