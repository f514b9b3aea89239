//! The validator's end of the link to its witness.

use std::sync::Arc;

use tallyline_chain::{FromWitness, MAX_FRAME_BYTES, Salt, ToWitness, WitnessStatus};
use tallyline_link::{Backoff, Receiver, Sender, connect};
use tallyline_protocol::{SecretKey, Sequence, Shorthand};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::PEER_TIMEOUT;
use super::amendments::Witnessed;
use super::disk::WriterHandle;
use super::handover::SecondCopy;
use super::health::Health;
use super::pruning::Pruning;
use super::threads::run_on;
use crate::config::WitnessAddress;
use crate::rules::{Phase, ReconcileError, Reconciler, RivalWatch, Shortage, Step};

/// Connects to the witness and compares logs.
#[derive(Clone)]
pub(super) struct WitnessDialer {
    /// The threads that serve the link.
    pub(super) links: Handle,
    pub(super) witness: WitnessAddress,
    pub(super) link_key: SecretKey,
    pub(super) salt: Salt,
    pub(super) amendments: Witnessed,
    pub(super) bequest: SecondCopy,
    pub(super) writer: WriterHandle,
    pub(super) health: Health,
    pub(super) pruning: Arc<Pruning>,
    /// What keeps the logs from being made equal, until they are.
    pub(super) shortage: watch::Sender<Option<Shortage>>,
}

/// A link on which the two logs were equal.
pub(super) struct WitnessLink {
    /// Where both logs ended.
    pub(super) next: Sequence,
    pub(super) status: WitnessStatus,
    /// The seals in flight bound both queues, but for two small requests a second.
    requests: mpsc::UnboundedSender<ToWitness>,
    replies: mpsc::UnboundedReceiver<tallyline_link::Result<FromWitness>>,
    _serving: JoinSet<()>,
}

enum Failure {
    Transient(String),
    NoRoom(Shortage),
    Fatal(ReconcileError),
}

impl WitnessDialer {
    /// Tries until the logs are equal, or never can be. Meanwhile the validator is not ready, and says why.
    pub(super) async fn reconcile(&self, phase: Phase) -> Result<WitnessLink, ReconcileError> {
        let dialer = self.clone();
        run_on(&self.links, async move { dialer.keep_trying(phase).await }).await
    }

    async fn keep_trying(&self, phase: Phase) -> Result<WitnessLink, ReconcileError> {
        let (mut backoff, mut reported) = (Backoff::new(), String::new());
        let mut rivals = RivalWatch::default();
        self.health.set_witness(None);
        loop {
            match self.attempt(phase, &mut rivals).await {
                Ok(link) => {
                    self.shortage.send_replace(None);
                    return Ok(link);
                }
                Err(Failure::NoRoom(shortage)) => {
                    self.shortage.send_replace(Some(shortage));
                    self.health.monitor.set_not_ready(self.pruning.why_no_room(shortage.is_local));
                    backoff.wait().await;
                    continue;
                }
                Err(Failure::Fatal(error)) => return Err(error),
                Err(Failure::Transient(reason)) if reason == reported => {}
                Err(Failure::Transient(reason)) => {
                    tracing::warn!(witness = self.witness.address, reason, "waiting for the witness");
                    reported = reason;
                }
            }
            self.health.set_witness(None);
            self.health
                .monitor
                .set_not_ready(format!("waiting for the witness at {}: {reported}", self.witness.address));
            backoff.wait().await;
        }
    }

    async fn attempt(&self, phase: Phase, rivals: &mut RivalWatch) -> Result<WitnessLink, Failure> {
        let WitnessAddress { address, link_key } = &self.witness;
        let link = connect(address, link_key, Some(&self.link_key), MAX_FRAME_BYTES).await?;
        let (stranded, (mut receiver, mut sender)) = (link.stranded(), link.split());
        if self.shortage.borrow().is_none() {
            self.health.monitor.set_not_ready("comparing logs with the witness");
        }
        let short_of_room =
            self.pruning.is_short_of_room().map_err(|error| Failure::Transient(error.to_string()))?;
        let ((mut reconciler, mut request), local) = self
            .writer
            .borrow(move |chain| (Reconciler::start(phase, chain, short_of_room), chain.extent()))
            .await;
        loop {
            let sent = tokio::time::timeout(PEER_TIMEOUT, sender.send(&request)).await;
            sent.unwrap_or(Err(tallyline_link::Error::TimedOut))?;
            // Time out only on silence. A reply may be megabytes of the log, which would otherwise have to come again from the
            // start.
            let reply = receiver.next_unless_silent(PEER_TIMEOUT).await?;
            if let FromWitness::Holds { extent, ref version, .. } = reply {
                self.health.set_witness(Some(version.clone()));
                rivals.handle_extents(local, extent)?;
            }
            let step;
            (step, reconciler) =
                self.writer.borrow(move |chain| (reconciler.handle(chain, reply), reconciler)).await;
            if let Err(ReconcileError::NoRoom(shortage)) = step {
                sender.send(&ToWitness::Prune(self.pruning.before())).await?;
                receiver.next_unless_silent::<FromWitness>(PEER_TIMEOUT).await?;
                return Err(Failure::NoRoom(shortage));
            }
            match step? {
                Step::Send(next) => request = next,
                Step::Done(next, status) => {
                    // The witness turns ready only after the amendments are compared, and so only once it has the bequest.
                    let copied = self.bequest.make_equal(&self.witness, &self.link_key).await;
                    copied.map_err(|error| Failure::Transient(error.to_string()))?;
                    let ((requests, queued), (replied, replies)) =
                        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
                    let (mut serving, salt) = (JoinSet::new(), self.salt);
                    serving.spawn(async move {
                        let error = tokio::select! {
                            Err(error) = send_requests(queued, sender, salt) => error,
                            Err(error) = pass_replies(receiver, &replied) => error,
                            error = stranded => error,
                        };
                        let _ = replied.send(Err(error));
                    });
                    let amendments = self.amendments.clone();
                    serving.spawn(async move { match amendments.keep_in_step().await {} });
                    return Ok(WitnessLink { next, status, requests, replies, _serving: serving });
                }
            }
        }
    }
}

async fn send_requests(
    mut queued: mpsc::UnboundedReceiver<ToWitness>,
    mut sender: Sender,
    salt: Salt,
) -> tallyline_link::Result<()> {
    let mut shorthand = Shorthand::default();
    while let Some(request) = queued.recv().await {
        sender.send(&request.abridged(salt).shortened(&mut shorthand)).await?;
    }
    Ok(())
}

async fn pass_replies(
    mut receiver: Receiver,
    replied: &mpsc::UnboundedSender<tallyline_link::Result<FromWitness>>,
) -> tallyline_link::Result<()> {
    // A witness is asked something twice a second. A proxy can keep a connection open that leads nowhere, and TCP never notices.
    while replied.send(Ok(receiver.next_unless_silent(PEER_TIMEOUT).await?)).is_ok() {}
    Ok(())
}

impl WitnessLink {
    /// If the link has failed, [`Self::reply`] says so.
    pub(super) fn send(&self, request: ToWitness) {
        let _ = self.requests.send(request);
    }

    /// The next reply. Cancel-safe.
    pub(super) async fn reply(&mut self) -> tallyline_link::Result<FromWitness> {
        self.replies.recv().await.unwrap_or(Err(tallyline_link::Error::Closed))
    }
}

impl From<tallyline_link::Error> for Failure {
    fn from(error: tallyline_link::Error) -> Self {
        Self::Transient(error.to_string())
    }
}

impl From<ReconcileError> for Failure {
    fn from(error: ReconcileError) -> Self {
        if error.is_transient() { Self::Transient(error.to_string()) } else { Self::Fatal(error) }
    }
}
