//! Keeping one route connected, and verifying what comes back by it.

use std::sync::Arc;

use futures_util::FutureExt;
use tallyline_link::{Backoff, Link, Receiver, Sender};
use tallyline_protocol::wire::{self, FromGateway, MAX_FRAME_BYTES, ToGateway};
use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, Network, ProofError, ReceiptBatch, Retry, ServiceInfo, Topic};
use tallyline_relay::{OUTAGE, Relay, Replies};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::connection::{Line, Queue, take_reply};
use crate::retry::SILENCE;
use crate::{Setback, Shared, http};

/// Receipts that have already arrived are verified together, up to this many bundles.
const MAX_POOLED_CERTIFICATES: usize = 8;

/// A way to the validators.
#[derive(Clone, Debug)]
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

    pub(crate) async fn run(&self, line: &Line, mut queue: Queue) {
        let given = match self {
            Self::Gateway(gateway) => gateway,
            Self::Direct(relay) => return Box::pin(through_relay(relay, line, queue)).await,
        };
        let mut listed = Some(given.clone());
        loop {
            let carry = async {
                match &listed {
                    Some(gateway) if line.shared.is_on_demand => once(gateway, line, &mut queue).await,
                    Some(gateway) => Box::pin(through_gateway(gateway, line, &mut queue)).await,
                    None if line.shared.is_on_demand => line.report(Err(Setback::Unreachable)),
                    None => std::future::pending().await,
                }
            };
            listed = tokio::select! {
                biased;
                entry = relisting(given, line.index, listed.as_ref(), &line.shared) => entry,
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

/// Keeps a gateway connected. Its link gets a head start over HTTP, and takes over once it is up.
async fn through_gateway(gateway: &ServiceInfo, line: &Line, queue: &mut Queue) {
    let mut backoff = Backoff::new();
    loop {
        let link = tokio::select! {
            link = dial(gateway, &mut backoff) => link,
            never = sleep(SILENCE).then(|()| http::carry(gateway, line, queue)) => match never {},
        };
        // A gateway that was paused has had its kernel drop our bytes, and TCP would back off for as long again. So it is dialled afresh.
        let silent = link.unanswered_for(OUTAGE);
        carry(gateway, link, (line, queue), &mut backoff, silent).await;
        backoff.wait().await;
    }
}

/// Connects a gateway once. HTTP is tried only if the link's port is out of reach: a gateway that takes the call and is slow to
/// answer is short of time, and a second handshake would add to that.
async fn once(gateway: &ServiceInfo, line: &Line, queue: &mut Queue) {
    let (reached, failed) = (Notify::new(), Notify::new());
    let dial = async {
        let tell = || reached.notify_one();
        match tallyline_link::connect_telling(
            &gateway.address,
            &gateway.link_key,
            MAX_FRAME_BYTES,
            line.call,
            tell,
        )
        .await
        {
            Ok(link) => return Some(link),
            Err(tallyline_link::Error::Busy) => return None,
            Err(error) => tracing::debug!(gateway = gateway.name, %error, "cannot reach a gateway"),
        }
        line.report(Err(Setback::Unreachable));
        failed.notify_one();
        std::future::pending().await
    };
    let over_http = async {
        let patience = SILENCE + line.shared.state.lock().decider.handshake().unwrap_or_default() / 2;
        if timeout(patience, reached.notified()).await.is_ok() {
            failed.notified().await;
        }
        Box::pin(http::carry_once(gateway, line, queue)).await;
    };
    let mut dial = std::pin::pin!(dial);
    let link = tokio::select! {
        link = &mut dial => link,
        () = over_http => dial.await,
    };
    let Some(link) = link else { return line.report(Err(Setback::Overloaded)) };
    link.fail_if_forgotten();
    carry(gateway, link, (line, queue), &mut Backoff::new(), std::future::pending()).await;
}

/// Carries the route's payments on a link until that ends or is `silent`.
async fn carry(
    gateway: &ServiceInfo,
    link: Link,
    (line, queue): (&Line, &mut Queue),
    backoff: &mut Backoff,
    silent: impl Future<Output = tallyline_link::Error>,
) {
    let ((receiver, sender), mut connected) = (link.split(), line.connected(queue));
    let Err(error) = tokio::select! {
        biased;
        ended = send(sender, queue) => ended,
        ended = receive(receiver, line, backoff) => ended,
        error = silent => Err(error.into()),
    };
    connected.ends_by = match error {
        Ended::Link(tallyline_link::Error::Farewell { retry: Retry::Later, .. }) => Setback::Overloaded,
        Ended::Lied(_) => Setback::Unable,
        Ended::Link(_) => Setback::Unreachable,
    };
    tracing::info!(gateway = gateway.name, %error, "lost a gateway");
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

async fn through_relay(relay: &Relay, line: &Line, mut queue: Queue) {
    let mut backoff = Backoff::new();
    loop {
        let (submitter, replies) = relay.session();
        line.report(Ok(()));
        let send = async {
            while let Some((attempt, payments)) = queue.recv().await {
                submitter.submit(attempt, payments).await;
            }
        };
        tokio::select! {
            () = send => {},
            () = take_replies(replies, line) => {},
            () = pass_on_amendments(relay, &line.shared) => {},
        }
        line.report(Err(Setback::Unreachable));
        backoff.wait().await;
    }
}

/// Never ends. The relay may be all that a validator which has missed an amendment can hear from.
pub(crate) async fn pass_on_amendments(relay: &Relay, shared: &Shared) {
    let mut amended = shared.amendments.wait().await.watch();
    loop {
        let known = amended.borrow_and_update().clone();
        relay.learn(&known);
        amended.changed().await.expect("`shared` has the sender");
    }
}

pub(crate) async fn take_replies(mut replies: Replies, line: &Line) {
    while replies.next().await.is_some_and(|reply| take_reply(reply, line).is_ok()) {}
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
    line: &Line,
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
                other => take_reply(other, line)?,
            }
        }
        take_reply(reply, line)?;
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
