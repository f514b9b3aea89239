//! Keeping one route connected, and verifying what comes back by it.

use std::sync::Arc;

use futures_util::FutureExt;
use tallyline_link::{Backoff, Link, Receiver, Sender};
use tallyline_protocol::wire::{self, FromGateway, LONGEST_BACKOFF, MAX_FRAME_BYTES, ToGateway};
use tallyline_protocol::{
    MAX_BUNDLE_PAYMENTS, Network, PROMISED, ProofError, ReceiptBatch, ServiceInfo, Topic,
};
use tallyline_relay::{OUTAGE, Relay, Replies};
use tokio::time::timeout;

use super::connection::{Connected, Queue, take_reply};
use super::{Shared, http};

/// Receipts that have already arrived are verified together, up to this many bundles.
const MAX_POOLED_CERTIFICATES: usize = 8;

/// A way to the validators.
#[derive(Clone)]
pub enum Route {
    /// Through a gateway: by its link, or over HTTP while that is out of reach.
    Gateway(ServiceInfo),
    /// Straight to the validators, as one's own gateway.
    Direct(Relay),
}

/// Why a route's link was given up.
#[derive(Debug, thiserror::Error)]
enum Ended {
    #[error(transparent)]
    Link(#[from] tallyline_link::Error),
    #[error("its receipts do not verify: {0}")]
    Lied(#[from] ProofError),
}

impl Route {
    /// Every gateway of the network file, in its order.
    pub fn gateways(network: &Network) -> Vec<Self> {
        network.file().gateways.iter().cloned().map(Self::Gateway).collect()
    }

    /// A relay of one's own, which connects to every validator. Needs a Tokio runtime.
    pub fn direct(network: Arc<Network>) -> Self {
        Self::Direct(Relay::start(network, None))
    }

    pub(super) async fn run(self, index: usize, mut queue: Queue, shared: Arc<Shared>) {
        let given = match self {
            Self::Gateway(gateway) => gateway,
            Self::Direct(relay) => return through_relay(relay, index, queue, &shared).await,
        };
        let mut listed = Some(given.clone());
        loop {
            let carry = async {
                match &listed {
                    Some(gateway) => through_gateway(gateway, index, &mut queue, &shared).await,
                    None => std::future::pending().await,
                }
            };
            listed = tokio::select! {
                biased;
                entry = relisting(&given, index, listed.as_ref(), &shared) => entry,
                () = carry => return,
            };
        }
    }
}

/// Waits until the route of the `given` gateway no longer leads to `before`, and returns where it does. A removed gateway's route
/// passes to one that has been added. If there is none, on a closed network it leads nowhere.
async fn relisting(
    given: &ServiceInfo,
    index: usize,
    before: Option<&ServiceInfo>,
    shared: &Shared,
) -> Option<ServiceInfo> {
    let entry = |now: &Network| {
        // A caller may name a gateway that was never listed, or another address of one.
        if now.version_of(Topic::Node(given.link_key))
            == shared.network.version_of(Topic::Node(given.link_key))
        {
            return Some(given.clone());
        }
        let listed = now.file().gateways.iter().find(|it| it.link_key == given.link_key);
        let added = now.file().gateways.iter().filter(|it| shared.network.role_of(&it.link_key).is_none());
        listed.or_else(|| added.cycle().nth(index)).or((!now.is_closed()).then_some(given)).cloned()
    };
    let mut amended = shared.amendments.wait().await.watch();
    entry(&amended.wait_for(|now| entry(now).as_ref() != before).await.expect("`shared` has the sender"))
}

async fn through_gateway(gateway: &ServiceInfo, index: usize, queue: &mut Queue, shared: &Shared) {
    let mut backoff = Backoff::new();
    loop {
        let link = tokio::select! {
            link = dial(gateway, &mut backoff) => link,
            never = http::carry(gateway, index, queue, shared) => match never {},
        };
        // A gateway that was paused has had its kernel drop our bytes, and TCP would back off for as long again. So it is dialled afresh.
        let (silent, (receiver, sender)) = (link.unanswered_for(OUTAGE), link.split());
        let connected = Connected::new(index, queue, shared);
        let Err(error) = tokio::select! {
            biased;
            ended = send(sender, queue) => ended,
            ended = receive(receiver, index, shared, &mut backoff) => ended,
            error = silent => Err(error.into()),
        };
        drop(connected);
        tracing::info!(gateway = gateway.name, %error, "lost a gateway");
        backoff.wait().await;
    }
}

async fn dial(gateway: &ServiceInfo, backoff: &mut Backoff) -> Link {
    loop {
        match tallyline_link::connect(&gateway.address, &gateway.link_key, None, MAX_FRAME_BYTES).await {
            Ok(link) => return link,
            Err(error) => tracing::debug!(gateway = gateway.name, %error, "cannot reach a gateway"),
        }
        backoff.wait().await;
    }
}

async fn through_relay(relay: Relay, index: usize, mut queue: Queue, shared: &Shared) {
    let mut backoff = Backoff::new();
    loop {
        let (submitter, replies) = relay.session();
        shared.set_connected(index, true);
        let send = async {
            while let Some((attempt, payments)) = queue.recv().await {
                submitter.submit(attempt, payments).await;
            }
        };
        tokio::select! {
            () = send => {},
            () = take_replies(replies, index, shared) => {},
            () = pass_on_amendments(&relay, shared) => {},
        }
        shared.set_connected(index, false);
        backoff.wait().await;
    }
}

/// Links to the validators take their seats for strangers, so these last only while copies keep coming.
pub(super) async fn as_last_resort(index: usize, mut queue: Queue, shared: Arc<Shared>) {
    while let mut next @ Some(_) = queue.recv().await {
        tracing::info!("no gateway helps, so payments go straight to the validators");
        let relay = Relay::start(shared.network.clone(), None);
        let (submitter, replies) = relay.session();
        let send = async {
            // Until it has a quorum of links, a relay refuses payments whose deadlines are near.
            let quorum = shared.network.quorum().size();
            _ = timeout(PROMISED, relay.watch_connected().wait_for(|&links| links >= quorum)).await;
            while let Some((attempt, payments)) = next {
                submitter.submit(attempt, payments).await;
                next = timeout(2 * LONGEST_BACKOFF, queue.recv()).await.unwrap_or(None);
            }
        };
        // A validator with a new link key cannot be dialled until that is known.
        let learn = async {
            shared.amendments.wait().await.catch_up().await;
            std::future::pending().await
        };
        tokio::select! {
            () = send => {},
            () = take_replies(replies, index, &shared) => {},
            () = learn => {},
            () = pass_on_amendments(&relay, &shared) => {},
        }
    }
}

/// Never ends. The relay may be all that a validator which has missed an amendment can hear from.
async fn pass_on_amendments(relay: &Relay, shared: &Shared) {
    let mut amended = shared.amendments.wait().await.watch();
    loop {
        let known = amended.borrow_and_update().clone();
        relay.learn(&known);
        amended.changed().await.expect("`shared` has the sender");
    }
}

async fn take_replies(mut replies: Replies, index: usize, shared: &Shared) {
    while replies.next().await.is_some_and(|reply| take_reply(reply, index, shared).is_ok()) {}
}

async fn send(mut sender: Sender, queue: &mut Queue) -> Result<std::convert::Infallible, Ended> {
    let mut frames = Vec::new();
    while queue.recv_many(&mut frames, 64).await > 0 {
        for (attempt, payments) in frames.drain(..) {
            sender.feed(&wire::encode(&ToGateway::Submit(attempt, payments))).await?;
        }
        sender.flush().await?;
    }
    Err(tallyline_link::Error::Closed.into())
}

async fn receive(
    mut receiver: Receiver,
    index: usize,
    shared: &Shared,
    backoff: &mut Backoff,
) -> Result<std::convert::Infallible, Ended> {
    loop {
        let mut reply = receiver.next().await?;
        while let FromGateway::Receipts(batch) = &mut reply
            && batch.certificates.len() < MAX_POOLED_CERTIFICATES
            && batch.entries.len() < MAX_BUNDLE_PAYMENTS
            && let Some(waiting) = receiver.next().now_or_never()
        {
            match waiting? {
                FromGateway::Receipts(more) => pool(batch, more),
                other => take_reply(other, index, shared)?,
            }
        }
        take_reply(reply, index, shared)?;
        backoff.reset();
        // A batch takes about a millisecond to verify, and payments may be waiting to leave.
        tokio::task::yield_now().await;
    }
}

/// Signatures by the same validators are cheaper to check together, so the further behind a route falls, the
/// less each receipt costs. Nothing waits to be pooled.
fn pool(batch: &mut ReceiptBatch, mut more: ReceiptBatch) {
    for placed in more.entries.iter_mut().flat_map(|entry| &mut entry.places) {
        placed.certificate = placed.certificate.saturating_add(batch.certificates.len() as u16);
    }
    batch.certificates.append(&mut more.certificates);
    batch.entries.append(&mut more.entries);
}
