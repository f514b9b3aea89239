//! Clients' links. Each has a bounded queue of its own, so one that never reads holds up only itself.

use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::Entry;
use tallyline_link::{Link, Listener, Outbox, Receiver, outbox};
use tallyline_protocol::wire::{self, FromValidator, Greeting, MAX_BODY_REQUESTS, Start, ToValidator};
use tallyline_protocol::{BundleRoot, Network, PublicKey, Sequence, Utterance};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinSet;

use super::Error;
use super::feed::{Feed, Standing};
use super::node::Event;
use super::pruning::Pruning;
use crate::rules::{Client, Sender, Submission};

const OUTBOX_BYTES: usize = 1 << 20;
const GREETING_PATIENCE: Duration = Duration::from_secs(10);

/// With their queues and buffers full, this many take under a gigabyte.
const MAX_STRANGERS: usize = 256;

/// Requests for bodies that may wait on one link before it is no longer read.
const BODY_REQUESTS: usize = 16;

/// Accepts clients, and holds them at their greeting until it is opened fully.
pub(super) struct Door {
    welcoming: watch::Sender<bool>,
    _accepting: JoinSet<()>,
    _strangers_stop: oneshot::Sender<()>,
}

#[derive(Clone)]
struct Shared {
    feed: Arc<Feed>,
    pruning: Arc<Pruning>,
    events: mpsc::Sender<Event>,
    welcoming: watch::Receiver<bool>,
}

struct Connection {
    shared: Shared,
    client: Client,
    sender: Sender,
    peer: Option<PublicKey>,
    outbox: Outbox,
}

impl Door {
    pub(super) fn open(
        listener: Listener,
        feed: Arc<Feed>,
        pruning: Arc<Pruning>,
        events: mpsc::Sender<Event>,
    ) -> std::io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_time().build()?;
        let strangers = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel::<()>();
        std::thread::Builder::new().name("strangers".into()).spawn(move || runtime.block_on(stopped))?;

        let welcoming = watch::Sender::new(false);
        let mut accepting = JoinSet::new();
        accepting.spawn(accept(
            listener,
            strangers,
            Shared { feed, pruning, events, welcoming: welcoming.subscribe() },
        ));
        Ok(Self { welcoming, _accepting: accepting, _strangers_stop: stop })
    }

    pub(super) fn welcome(&self) {
        self.welcoming.send_replace(true);
    }
}

async fn accept(listener: Listener, strangers: Handle, shared: Shared) {
    let seats = Arc::new(Semaphore::new(MAX_STRANGERS));
    let mut connections = JoinSet::new();
    for client in (0..).map(Client) {
        let link = listener.accept().await;
        while connections.try_join_next().is_some() {}
        if let Some(number) = link.peer().and_then(|key| listed(&shared.feed.identity.network, key)) {
            connections.spawn(serve(shared.clone(), client, Sender::Listed(number), link));
        } else if let Ok(seat) = seats.clone().try_acquire_owned() {
            let serving = serve(shared.clone(), client, Sender::Stranger(client), link);
            connections.spawn_on(async move { drop((serving.await, seat)) }, &strangers);
        }
    }
}

fn listed(network: &Network, key: PublicKey) -> Option<usize> {
    network.file().gateways.iter().chain(&network.file().archives).position(|service| service.link_key == key)
}

async fn serve(shared: Shared, client: Client, sender: Sender, link: Link) {
    let (peer, address) = (link.peer(), link.peer_address());
    let (receiver, writer) = link.split();
    let (outbox, drain) = outbox(OUTBOX_BYTES);
    let connection = Connection { shared, client, sender, peer, outbox };
    let outcome = tokio::select! {
        outcome = connection.run(receiver) => outcome,
        outcome = drain.run(writer) => outcome.map_err(Hangup::from),
    };
    let events = &connection.shared.events;
    match outcome {
        Err(Hangup::Fatal(failure)) => drop(events.send(Event::Failed(failure)).await),
        Err(Hangup::Unreadable(error)) => tracing::error!(%error, "cannot read the log for a client"),
        Err(Hangup::Client(reason)) => tracing::debug!(%address, reason, "a client left"),
        Ok(()) => {}
    }
    let _ = events.send(Event::Left(client)).await;
}

enum Hangup {
    /// The client left or broke the protocol.
    Client(String),
    Unreadable(tallyline_chain::Error),
    /// The validator must stop.
    Fatal(Error),
}

impl Connection {
    async fn run(&self, mut receiver: Receiver) -> Result<(), Hangup> {
        match tokio::time::timeout(GREETING_PATIENCE, receiver.next()).await {
            Ok(Ok(ToValidator::Greeting(greeting))) => self.greet(*greeting).await?,
            Ok(Err(error)) => return Err(error.into()),
            _ => return Err(Hangup::Client("it did not start with a greeting".into())),
        }
        let (follow, starts) = watch::channel(None);
        let (ask, requests) = mpsc::channel(BODY_REQUESTS);
        let listen = async {
            loop {
                match receiver.next().await? {
                    ToValidator::Submit(root, body) => {
                        let Self { client, sender, .. } = *self;
                        self.tell(Event::Submitted(Submission { client, sender, root, body })).await?;
                    }
                    ToValidator::Follow(start) => drop(follow.send_replace(Some(start))),
                    ToValidator::GetBodies(wanted) if wanted.len() <= MAX_BODY_REQUESTS => {
                        drop(ask.send(wanted).await)
                    }
                    ToValidator::Archived(next) => self.shared.pruning.handle_archived(self.peer, next),
                    ToValidator::Greeting(_) | ToValidator::GetBodies(_) => {
                        return Err(Hangup::Client("it greeted twice or asked for too many bodies".into()));
                    }
                }
            }
        };
        tokio::select! {
            outcome = listen => outcome,
            outcome = self.follow(starts) => outcome,
            outcome = self.send_bodies(requests) => outcome,
        }
    }

    async fn greet(&self, greeting: Greeting) -> Result<(), Hangup> {
        let feed = &self.shared.feed;
        if greeting.network != feed.identity.network.id() {
            return Err(Hangup::Client("it means another network".into()));
        }
        let vote = greeting.newest_vote.map(|(bundle, vote)| Utterance::Vote(bundle, vote));
        for shown in greeting.newest_seal.map(Utterance::Seal).into_iter().chain(vote) {
            feed.check_shown(shown).await.map_err(|failure| match failure {
                Error::Log(error) => Hangup::Unreadable(error),
                failure => Hangup::Fatal(failure),
            })?;
        }
        let _ = self.shared.welcoming.clone().wait_for(|&welcoming| welcoming).await;
        self.tell(Event::Joined {
            client: self.client,
            outbox: self.outbox.clone(),
            submits: greeting.submits,
        })
        .await?;
        self.send(&FromValidator::Welcome { first: feed.first(), next: feed.released() }).await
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
        let feed = &self.shared.feed;
        let mut next = feed.find(start, self.standing()).await?;
        loop {
            let frames = match feed.records(next, self.standing()).await {
                Err(error) if error.is_pruned() => {
                    return self.send(&FromValidator::Pruned(feed.first())).await;
                }
                frames => frames?,
            };
            for frame in frames {
                self.outbox.push(frame).await?;
                next = next.next();
            }
        }
    }

    async fn send_bodies(
        &self,
        mut requests: mpsc::Receiver<Vec<(Sequence, BundleRoot)>>,
    ) -> Result<(), Hangup> {
        while let Some(wanted) = requests.recv().await {
            let mut held: Option<Arc<Entry>> = None;
            for (sequence, root) in wanted {
                if held.as_ref().is_none_or(|entry| entry.sequence() != sequence) {
                    held = self.shared.feed.entry(sequence, self.standing()).await?;
                }
                let found =
                    held.as_ref().and_then(|entry| entry.bodies().find(|(stamp, _)| stamp.bundle == root));
                self.send(&FromValidator::Body(root, found.map(|(_, body)| body))).await?;
            }
        }
        Ok(())
    }

    fn standing(&self) -> Standing {
        if let Sender::Listed(_) = self.sender { Standing::Listed } else { Standing::Stranger }
    }

    async fn send(&self, message: &FromValidator) -> Result<(), Hangup> {
        Ok(self.outbox.push(wire::encode(message)).await?)
    }

    async fn tell(&self, event: Event) -> Result<(), Hangup> {
        self.shared.events.send(event).await.map_err(|_| Hangup::Client("the validator is stopping".into()))
    }
}

impl From<tallyline_link::Error> for Hangup {
    fn from(error: tallyline_link::Error) -> Self {
        Self::Client(error.to_string())
    }
}

impl From<tallyline_link::PushError> for Hangup {
    fn from(error: tallyline_link::PushError) -> Self {
        Self::Client(error.to_string())
    }
}

impl From<tallyline_chain::Error> for Hangup {
    fn from(error: tallyline_chain::Error) -> Self {
        Self::Unreadable(error)
    }
}
