//! Wallets' links. Each is one session of the relay, so a wallet that floods, forges or never reads harms only
//! its own payments.

use std::time::Duration;

use tallyline_link::{Error, Link, Listener, Receiver, Sender};
use tallyline_protocol::MAX_BODY_BYTES;
use tallyline_protocol::wire::{self, ToGateway};
use tallyline_relay::{Relay, Replies, Submitter};
use tallyline_service::Monitor;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// The largest submission, with its variant number.
pub(crate) const MAX_FRAME_BYTES: usize = MAX_BODY_BYTES + 1;
/// Replies pile up while one cannot be written, so this bounds the memory that a deaf wallet holds.
const WRITE_PATIENCE: Duration = Duration::from_secs(5);

/// Serves links until it is dropped.
pub(crate) async fn serve(listener: Listener, relay: &Relay, monitor: &Monitor) {
    let open = monitor.gauge("gateway_client_links", "Wallets' links that are open");
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            link = listener.accept() => drop(links.spawn(serve_one(link, relay.session()))),
            Some(_ended) = links.join_next() => {}
        }
        open.set(links.len() as i64);
    }
}

async fn serve_one(link: Link, (submitter, replies): (Submitter, Replies)) {
    let client = link.peer_address();
    let (receiver, sender) = link.split();
    if let Err(error) = tokio::try_join!(read(receiver, submitter), write(sender, replies)) {
        tracing::debug!(%client, %error, "a wallet's link ended");
    }
}

async fn read(mut receiver: Receiver, submitter: Submitter) -> Result<(), Error> {
    loop {
        let ToGateway::Submit(payments) = receiver.next().await?;
        submitter.submit(payments).await;
    }
}

async fn write(mut sender: Sender, mut replies: Replies) -> Result<(), Error> {
    loop {
        let reply = match replies.try_next() {
            Some(reply) => reply,
            None => {
                timeout(WRITE_PATIENCE, sender.flush()).await.map_err(|_| Error::TimedOut)??;
                replies.next().await.ok_or(Error::TimedOut)?
            }
        };
        timeout(WRITE_PATIENCE, sender.feed(&wire::encode(&reply))).await.map_err(|_| Error::TimedOut)??;
    }
}
