//! A [`Dispatcher`] with real links, threads and time.
//!
//! One task owns the dispatcher and never waits for a socket. Each validator's link has a task of its own, which
//! reads it on the same thread: a bundle brings an answer from every validator, and passing each between threads would cost more than reading it.
//! Encrypting and sending a bundle for each may be left to other threads, and so are the jobs for which this one has no time.

mod bundler_link;
mod driver;
mod keepalives;
mod session;
mod stopwatch;
mod telling;
mod validator_link;

use std::sync::Arc;

use driver::Driver;
use session::{Doors, Unanswered};
pub use session::{Replies, Submitter};
use tallyline_protocol::wire::{Attempt, Failure, FromGateway};
use tallyline_protocol::{DeathBatch, Network, Payment, ProofFile, ReceiptBatch, SecretKey};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, mpsc, watch};

use crate::timing::{LATE, OUTAGE, TIMEOUT};
use crate::{Certified, Client, Dispatcher, Measure, Origin, Stage, bundlers_of};

/// Submissions are taken in microseconds, so this only has to cover a hiccup.
const QUEUED_SUBMISSIONS: usize = 256;
/// How many bundles a delivery node may fall behind: about a second of them.
const QUEUED_CERTIFIED: usize = 256;

/// How one payment has ended, as a batch of one.
#[derive(Clone, Debug)]
pub enum Ending {
    /// It is final.
    Confirmed(ReceiptBatch),
    /// It never will be.
    Dead(DeathBatch),
}

/// What a gateway's relay has, and a wallet's has not.
#[derive(Debug)]
pub struct Listed {
    /// Its link key. If the network file lists that after all the bundlers, the relay is an edge.
    pub identity: SecretKey,
    /// The runtime that writes to the validators, if not the relay's own.
    pub writers: Option<Handle>,
}

/// A running relay. It stops when the last clone and the last [`Submitter`] are dropped.
#[derive(Clone, Debug)]
pub struct Relay {
    doors: Arc<Doors>,
    sessions: session::Sessions,
    certified: broadcast::Sender<Arc<Certified>>,
    connected: watch::Receiver<usize>,
    answering: watch::Receiver<usize>,
    /// The network as it knows it, unless it was started on another's.
    own_network: Option<watch::Sender<Arc<Network>>>,
}

impl Relay {
    /// Starts connecting to every validator, as a `gateway` if given. Needs a Tokio runtime.
    pub fn start(network: Arc<Network>, gateway: Option<Listed>) -> Self {
        let (own_network, amended) = watch::channel(network);
        Self { own_network: Some(own_network), ..Self::start_measured(amended, gateway, |_| {}) }
    }

    /// Gives a relay from [`Self::start`] the amendments of `known` that it lacks.
    pub fn learn(&self, known: &Network) {
        let Some(own_network) = &self.own_network else { return };
        own_network.send_if_modified(|network| {
            let lacking = known.amendments_beyond(network.versions());
            lacking.filter(|signed| Arc::make_mut(network).amend(signed) == Ok(true)).count() > 0
        });
    }

    /// [`Self::start`], with each [`Measure`] passed to `measured`, which must be quick. It follows the network's amendments.
    pub fn start_measured(
        amended: watch::Receiver<Arc<Network>>,
        gateway: Option<Listed>,
        measured: impl FnMut(Measure) + Send + 'static,
    ) -> Self {
        Self::start_as(amended, gateway, false, measured)
    }

    /// A relay for the times when no gateway answers. It links as a stranger, and a validator that only it can reach still declares a gap.
    pub fn stand_by(amended: watch::Receiver<Arc<Network>>) -> Self {
        Self::start_as(amended, None, true, |_| {})
    }

    fn start_as(
        amended: watch::Receiver<Arc<Network>>,
        gateway: Option<Listed>,
        is_standing_by: bool,
        measured: impl FnMut(Measure) + Send + 'static,
    ) -> Self {
        let network = amended.borrow().clone();
        let [(submissions, submitted), (echoes, echoed)] =
            [(); 2].map(|()| mpsc::channel(QUEUED_SUBMISSIONS));
        let (count, connected) = watch::channel(0);
        let (count_answering, answering) = watch::channel(0);
        let sessions = session::Sessions::default();
        let place = gateway.as_ref().and_then(|it| network.gateway_place(&it.identity.public()));
        let dispatcher =
            place.map_or_else(|| Dispatcher::new(network.clone()), |it| Dispatcher::at(network.clone(), it));
        let certified = broadcast::Sender::new(QUEUED_CERTIFIED);
        let driver = Driver::new(
            amended,
            dispatcher,
            sessions.clone(),
            certified.clone(),
            count,
            count_answering,
            Box::new(measured),
        );
        let stopwatches = driver.stopwatches.clone();
        let bundlers = place.map(bundlers_of).unwrap_or_default();
        tokio::spawn(driver.run(gateway, is_standing_by, bundlers, submitted, echoed));
        Self {
            doors: Arc::new(Doors { network, submissions, echoes, stopwatches }),
            sessions,
            certified,
            connected,
            answering,
            own_network: None,
        }
    }

    /// A stream of payments in and replies out, which takes its own turn among the relay's clients.
    pub fn session(&self) -> (Submitter, Replies) {
        self.session_from(None)
    }

    /// Submits one payment and waits for its receipt or its proof of death, or for the reason why there is none yet. In an outage
    /// that is [`Failure::Busy`] or [`Failure::NoQuorum`] within a few seconds, though the relay goes on trying with what it has sent.
    pub async fn confirm(&self, payment: Payment) -> Result<ProofFile, Failure> {
        let quorum = self.doors.network.quorum();
        Ok(match self.confirm_from(Origin(0), Attempt::First, payment).await? {
            Ending::Confirmed(batch) => ProofFile::Receipt(batch.receipt(quorum, &batch.entries[0], payment)),
            Ending::Dead(batch) => ProofFile::Death(batch.proof(quorum, &batch.0.entries[0], payment)),
        })
    }

    /// [`Self::confirm`] on behalf of `origin`, with the proof as a batch of one. Sessions count their own origins up
    /// from 1, so choose it above 2⁶³. If this is cancelled, a payment that is still parked goes no further.
    pub async fn confirm_from(
        &self,
        origin: Origin,
        attempt: Attempt,
        payment: Payment,
    ) -> Result<Ending, Failure> {
        let _stopwatch = self.doors.stopwatches.start(Stage::Request);
        let (submitter, mut replies) = self.session_from(Some(origin));
        submitter.submit(attempt, vec![payment]).await;
        let mut unanswered = Unanswered(&submitter, Some(&payment));
        // One that has left waits little longer for a silent quorum than one that is parked.
        let silence = async {
            tokio::time::sleep(OUTAGE + LATE).await;
            _ = self.watch_answering().wait_for(|&it| it < self.doors.network.quorum().size()).await;
        };
        let reply = tokio::select! {
            biased;
            reply = replies.next() => reply,
            _ = tokio::time::timeout(TIMEOUT, silence) => return Err(Failure::NoQuorum),
        };
        unanswered.1.take();
        match reply {
            Some(FromGateway::Receipts(batch)) => Ok(Ending::Confirmed(batch)),
            Some(FromGateway::Deaths(batch)) => Ok(Ending::Dead(batch)),
            Some(FromGateway::Failed(mut failed)) => Err(failed.swap_remove(0).1),
            Some(FromGateway::Alive | FromGateway::Outage(_)) | None => Err(Failure::NoQuorum),
        }
    }

    /// Every bundle's receipts from now on, if the network lists delivery nodes.
    pub fn certified(&self) -> broadcast::Receiver<Arc<Certified>> {
        self.certified.subscribe()
    }

    /// How many validators have a link, as that changes.
    pub fn watch_connected(&self) -> watch::Receiver<usize> {
        self.connected.clone()
    }

    /// How many of those have not fallen silent. A relay with no identity finds that out only while it waits for their votes.
    pub fn watch_answering(&self) -> watch::Receiver<usize> {
        self.answering.clone()
    }

    /// Whether a quorum is answering. It is never older than the last reply.
    pub fn has_quorum(&self) -> bool {
        *self.answering.borrow() >= self.doors.network.quorum().size()
    }

    /// A [`Self::session`] whose payments count as those of `origin`, if it is given.
    pub fn session_from(&self, origin: Option<Origin>) -> (Submitter, Replies) {
        let (session, replies) = self.sessions.open();
        let client = Client { session, origin: origin.unwrap_or(Origin(session)) };
        (Submitter { client, doors: self.doors.clone(), is_echo: Arc::default() }, replies)
    }
}
