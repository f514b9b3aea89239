//! Clients' links. Each has a bounded queue of its own, so one that never reads holds up only itself.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_link::{Awaited, Link, Outbox, Receiver, SharedRate, outbox, source};
use tallyline_protocol::wire::{
    self, FromValidator, LISTED_ALLOTMENT, MAX_BODY_REQUESTS, PlacesFound, PlacesWanted, STRANGER_ALLOTMENT,
    Start, ToValidator,
};
use tallyline_protocol::{
    Body, BundleRoot, Proposal, ProposalError, PublicKey, SealOrVote, Sequence, Sight, SignedAmendment,
    SignedDraft,
};
use tokio::sync::{mpsc, watch};

use super::allotment::Allotment;
use super::amendments::{Witnessed, lacking};
use super::event::Event;
use super::health::Health;
use super::pruning::Pruning;
use super::ratifying::Ratifier;
use super::served_log::{Bodies, ClientKind, ServedLog};
use super::{Error, PEER_TIMEOUT};
use crate::rules::{Client, SEAL_INTERVAL, Sender, Submission};

const OUTBOX_BYTES: usize = 1 << 20;
/// All of it is read, copied and held for nothing if the stranger never reads.
const STRANGER_OUTBOX_BYTES: usize = 128 << 10;

/// The shortest frame is as much work as receiving this many bytes.
const LEAST_FRAME_BYTES: usize = 4 << 10;

/// The same for starting a stream, which may read and sign a run of old seals.
const FOLLOW_BYTES: usize = 64 << 10;

/// Requests for bodies or places that may wait on one link before it is no longer read.
const BODY_REQUESTS: usize = 4;

/// With 150 validators, a seal then reaches readers up to 30 ms after it is signed. No payer or till waits for that.
const WRITES_TO_A_READER_PER_S: u32 = 5000;

type Answered = mpsc::UnboundedReceiver<FromValidator>;

enum Request {
    Bodies(Vec<(Sequence, BundleRoot)>),
    Places(Box<PlacesWanted>),
}

#[derive(Clone)]
pub(super) struct Shared {
    pub(super) served_log: Arc<ServedLog>,
    pub(super) pruning: Arc<Pruning>,
    pub(super) events: mpsc::Sender<Event>,
    pub(super) health: Health,
    pub(super) amendments: Witnessed,
    pub(super) ratifier: Ratifier,
    pub(super) welcoming: watch::Receiver<bool>,
}

struct Connection {
    shared: Shared,
    client: Client,
    sender: Sender,
    address: IpAddr,
    peer: Option<PublicKey>,
    sight: Sight,
    outbox: Outbox,
    awaited: Awaited,
}

/// A reader has a link to every validator, so its cost is in packets. Under load each write carries two seals, and in a large network
/// as many as keep all validators together to [`WRITES_TO_A_READER_PER_S`].
fn between_writes(validators: usize) -> Duration {
    (Duration::from_secs(validators as u64) / WRITES_TO_A_READER_PER_S).max(2 * SEAL_INTERVAL)
}

/// Serves one link until it ends.
pub(super) async fn serve(shared: Shared, client: Client, sender: Sender, rate: SharedRate, link: Link) {
    let (peer, address, evicted) = (link.peer(), link.peer_address(), link.evicted());
    let (awaited, (mut receiver, mut writer)) = (link.awaited(), link.split());
    let (outbox, drain) =
        outbox(if let Sender::Stranger(_) = sender { STRANGER_OUTBOX_BYTES } else { OUTBOX_BYTES });
    let sight = shared.amendments.in_effect.network().sight_of(peer);
    let connection =
        Connection { shared, client, sender, address: source(address.ip()), peer, sight, outbox, awaited };
    let mut joined = false;
    let converse = async {
        let answers = connection.greet(&mut receiver, &rate).await?;
        joined = true;
        connection.run(&mut receiver, answers, rate).await
    };
    let hangup = tokio::select! {
        Err(hangup) = converse => hangup,
        Err(error) = drain.run_on(&mut writer) => error.into(),
        error = evicted => error.into(),
    };
    let Shared { events, served_log, .. } = &connection.shared;
    match hangup {
        Hangup::Fatal(failure) => drop(events.send(Event::Failed(failure)).await),
        Hangup::Unreadable(error) if served_log.scrubber.note(&error) => {}
        Hangup::Unreadable(error) => tracing::error!(%error, "cannot read the log for a client"),
        Hangup::Link(error) => {
            tracing::debug!(%address, %error, "a client left");
            writer.hang_up(&error).await;
        }
    }
    // Only a client that has joined is reported as leaving. Until the validator has started, no event may queue ahead of the news
    // that it has forgotten a seal.
    if joined {
        let _ = events.send(Event::Left(client, sender)).await;
    }
}

enum Hangup {
    /// The client left or broke the protocol.
    Link(tallyline_link::Error),
    Unreadable(tallyline_chain::Error),
    /// The validator must stop.
    Fatal(Error),
}

impl Connection {
    async fn run(&self, receiver: &mut Receiver, answers: Answered, rate: SharedRate) -> Result<(), Hangup> {
        let allotment = Allotment::new(if let Sender::Stranger(_) = self.sender {
            STRANGER_ALLOTMENT
        } else {
            LISTED_ALLOTMENT
        });
        let (follow, starts) = watch::channel(None);
        let (ask, requests) = mpsc::channel(BODY_REQUESTS);
        let (probe, keepalives) = mpsc::channel(1);
        let listen = async {
            let open = Arc::new(());
            loop {
                let frame = receiver.frame().await?;
                match wire::decode(&frame).map_err(Hangup::malformed)? {
                    ToValidator::Submit(root, body) => self.submit(&allotment, root, body, None).await?,
                    ToValidator::Propose(proposal) => {
                        let (root, body) = (proposal.bundle, proposal.body.clone());
                        if let Sender::Archive(_) = self.sender {
                            self.submit(&allotment, root, body, Some(proposal.into())).await?;
                        } else {
                            self.send(&FromValidator::Declined(
                                root,
                                proposal.round,
                                ProposalError::NotAnArchive,
                            ))
                            .await?;
                        }
                    }
                    ToValidator::Follow(start) => {
                        self.awaited.add(1);
                        follow.send_replace(Some(start));
                        rate.spend(FOLLOW_BYTES).await;
                    }
                    ToValidator::GetBodies(wanted) if wanted.is_empty() => {
                        self.tell(Event::StillHere).await?
                    }
                    ToValidator::GetBodies(wanted) if wanted.len() <= MAX_BODY_REQUESTS => {
                        drop(ask.send(Request::Bodies(wanted)).await)
                    }
                    ToValidator::GetPlaces(wanted) if wanted.ids.is_empty() && wanted.stamps.is_empty() => {
                        drop(probe.try_send(wanted))
                    }
                    ToValidator::GetPlaces(wanted) => drop(ask.send(Request::Places(wanted)).await),
                    ToValidator::Archived(next) => {
                        self.shared.pruning.handle_archived(self.peer, next, &open)
                    }
                    ToValidator::Greeting(_)
                    | ToValidator::Describe
                    | ToValidator::Amend(_)
                    | ToValidator::GetAmendments(_)
                    | ToValidator::Ratify(..)
                    | ToValidator::GetUnfinished
                    | ToValidator::GetBodies(_) => {
                        return Err(Hangup::malformed(
                            "it belongs at the start of a link, or names too many bodies",
                        ));
                    }
                }
                rate.spend(frame.len().max(LEAST_FRAME_BYTES)).await;
            }
        };
        tokio::select! {
            outcome = listen => outcome,
            outcome = self.send_answers(answers, &allotment) => outcome,
            outcome = self.follow(starts) => outcome,
            outcome = self.serve_requests(requests) => outcome,
            outcome = self.answer_keepalives(keepalives) => outcome,
        }
    }

    async fn submit(
        &self,
        allotment: &Allotment,
        root: BundleRoot,
        body: Body,
        proposal: Option<Arc<Proposal>>,
    ) -> Result<(), Hangup> {
        let Self { client, sender, address, .. } = *self;
        let (submission, read_at) =
            (Submission { client, sender, address, root, body, proposal }, Instant::now());
        allotment.spend(root, submission.cost()).await;
        self.awaited.add(1);
        self.tell(Event::Submitted(submission, read_at)).await
    }

    async fn greet(&self, receiver: &mut Receiver, rate: &SharedRate) -> Result<Answered, Hangup> {
        let opening = async {
            let answer = match receiver.next().await? {
                ToValidator::Describe => wire::encode(&self.shared.health.describe()),
                ToValidator::Amend(signed) => wire::encode(&self.amend(*signed, rate).await),
                ToValidator::Ratify(signed, consents) => {
                    self.charge_for_signatures(rate).await;
                    let answer = self.shared.ratifier.sign(SignedDraft { consents, ..(*signed).into() });
                    wire::encode(&answer.map_err(|error| error.to_string()))
                }
                ToValidator::GetAmendments(known) => {
                    let answer = wire::encode(&lacking(&self.shared.amendments.in_effect.network(), known));
                    rate.spend(answer.len().max(LEAST_FRAME_BYTES)).await;
                    answer
                }
                ToValidator::GetUnfinished => {
                    let answer =
                        wire::encode(&self.shared.ratifier.unfinished().map(|it| (it.signed(), it.consents)));
                    rate.spend(answer.len().max(LEAST_FRAME_BYTES)).await;
                    answer
                }
                first => return Ok(first),
            };
            let _closed = self.outbox.try_push(answer);
            receiver.next().await
        };
        let first = tokio::time::timeout(PEER_TIMEOUT, opening).await;
        let ToValidator::Greeting(greeting) = first.unwrap_or(Err(tallyline_link::Error::TimedOut))? else {
            return Err(Hangup::malformed("a link must start with a greeting"));
        };
        let served_log = &self.shared.served_log;
        if greeting.network != served_log.identity.network.id() {
            return Err(Hangup::malformed("the greeting is for another network"));
        }
        let vote = greeting.newest_vote.map(|(bundle, vote)| SealOrVote::Vote(bundle, vote));
        for shown in greeting.newest_seal.map(SealOrVote::Seal).into_iter().chain(vote) {
            if let Some(amnesia) = served_log.check_shown(shown, self.kind()).await? {
                return Err(Hangup::Fatal(amnesia.into()));
            }
        }
        let _ = self.shared.welcoming.clone().wait_for(|&welcoming| welcoming).await;
        self.send(&FromValidator::Welcome { first: served_log.first(), next: served_log.end() }).await?;
        let (answers, answered) = mpsc::unbounded_channel();
        self.tell(Event::Joined { client: self.client, answers, submits: greeting.submits }).await?;
        Ok(answered)
    }

    /// The allotment comes back only once an answer is on its way, so a client that does not read is soon not read either.
    async fn send_answers(&self, mut answers: Answered, allotment: &Allotment) -> Result<(), Hangup> {
        while let Some(answer) = answers.recv().await {
            self.awaited.remove(1);
            self.send(&answer).await?;
            match answer {
                FromValidator::Answer(answer) | FromValidator::Voted(_, answer) => {
                    allotment.restore(answer.bundle)
                }
                FromValidator::Rejected(root, _) | FromValidator::Declined(root, ..) => {
                    allotment.restore(root)
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn amend(&self, signed: SignedAmendment, rate: &SharedRate) -> Result<u32, String> {
        self.charge_for_signatures(rate).await;
        self.shared.amendments.take(signed).await.map_err(|error| error.to_string())
    }

    /// Anyone may bring an amendment or a draft, so the client pays for a check of every validator's signature.
    async fn charge_for_signatures(&self, rate: &SharedRate) {
        rate.spend(LEAST_FRAME_BYTES * self.shared.served_log.identity.network.quorum().validators()).await;
    }

    async fn follow(&self, mut starts: watch::Receiver<Option<Start>>) -> Result<(), Hangup> {
        loop {
            let start = *starts.borrow_and_update();
            let stream = async {
                if let Some(start) = start {
                    self.send_records(start).await?;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = starts.changed() => {}
                failure = stream => return failure,
            }
        }
    }

    async fn send_records(&self, start: Start) -> Result<(), Hangup> {
        let served_log = &self.shared.served_log;
        let mut next = served_log.find(start, self.kind()).await?;
        loop {
            let frames = match served_log.records(next, self.kind()).await {
                Ok(frames) => frames,
                Err(error) => {
                    return self
                        .send(&FromValidator::Pruned(served_log.gone_until(&error).ok_or(error)?))
                        .await;
                }
            };
            for frame in frames {
                self.outbox.push(frame).await?;
                next = next.next();
            }
            if next >= served_log.published() {
                tokio::time::sleep(between_writes(served_log.identity.network.quorum().validators())).await;
            }
        }
    }

    async fn serve_requests(&self, mut requests: mpsc::Receiver<Request>) -> Result<(), Hangup> {
        while let Some(request) = requests.recv().await {
            match request {
                Request::Bodies(wanted) => self.send_bodies(wanted).await?,
                Request::Places(wanted) => self.send_places(&wanted).await?,
            }
        }
        Ok(())
    }

    /// A gateway counts whoever answers towards its quorum, so the answer waits while this validator cannot sign.
    async fn answer_keepalives(
        &self,
        mut keepalives: mpsc::Receiver<Box<PlacesWanted>>,
    ) -> Result<(), Hangup> {
        while let Some(nothing) = keepalives.recv().await {
            self.shared.health.wait_until_it_can_sign().await;
            self.send_places(&nothing).await?;
        }
        Ok(())
    }

    async fn send_bodies(&self, wanted: Vec<(Sequence, BundleRoot)>) -> Result<(), Hangup> {
        let (served_log, mut held) = (&self.shared.served_log, None::<Arc<Bodies>>);
        for (sequence, root) in wanted {
            if held.as_ref().is_none_or(|bodies| bodies.sequence != sequence) {
                held = served_log.bodies(sequence, self.kind()).await?;
            }
            if held.as_ref().is_some_and(|bodies| bodies.are_lost)
                && let Some(notice) = served_log.loss_notice(sequence, root, self.kind()).await?
            {
                self.send(&FromValidator::Lost(Box::new(notice))).await?;
            }
            self.send(&FromValidator::Body(root, held.as_ref().and_then(|bodies| bodies.get(root)))).await?;
            // Other links wait for this thread.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn send_places(&self, wanted: &PlacesWanted) -> Result<(), Hangup> {
        let mut found = PlacesFound::new(wanted);
        for (sequence, stamp) in &wanted.stamps {
            if let Some(bundle) = self.shared.served_log.bundle(*sequence, stamp.bundle, self.kind()).await? {
                found.search(stamp, &bundle);
            }
            tokio::task::yield_now().await;
        }
        self.send(&found.finish()).await
    }

    fn kind(&self) -> ClientKind {
        if let Sender::Stranger(_) = self.sender { ClientKind::Stranger } else { ClientKind::Listed }
    }

    async fn send(&self, message: &FromValidator) -> Result<(), Hangup> {
        let frame = match self.sight {
            Sight::Whole => wire::encode(message),
            Sight::Veiled => wire::encode(&message.clone().veiled(&self.shared.served_log.identity.network)),
        };
        Ok(self.outbox.push(frame).await?)
    }

    async fn tell(&self, event: Event) -> Result<(), Hangup> {
        self.shared.events.send(event).await.map_err(|_| tallyline_link::Error::Closed.into())
    }
}

impl Hangup {
    fn malformed(reason: impl ToString) -> Self {
        Self::Link(tallyline_link::Error::Malformed(reason.to_string()))
    }
}

impl From<tallyline_link::Error> for Hangup {
    fn from(error: tallyline_link::Error) -> Self {
        Self::Link(error)
    }
}

impl From<tallyline_link::PushError> for Hangup {
    fn from(_: tallyline_link::PushError) -> Self {
        Self::Link(tallyline_link::Error::Closed)
    }
}

impl From<tallyline_chain::Error> for Hangup {
    fn from(error: tallyline_chain::Error) -> Self {
        Self::Unreadable(error)
    }
}
