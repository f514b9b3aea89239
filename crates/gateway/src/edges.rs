//! Other gateways' links, on which they hand over their wallets' payments for this one to bundle.
//!
//! An edge has checked what it forwards, and is listed, so it has no reputation to earn. If it floods or forges all the same, the relay
//! treats its lanes as it would any client's.

use std::convert::Infallible;

use tallyline_link::{Error, Link, Receiver, Sender};
use tallyline_protocol::wire::{self, Forwarded, FromGateway};
use tallyline_relay::{Replies, Submitter, TIMEOUT};
use tokio::sync::Notify;
use tokio::time::timeout;

/// Serves the gateway at place `edge` in the network file.
pub(crate) async fn serve(link: Link, edge: usize, (submitter, replies): (Submitter, Replies)) {
    let (evicted, asked) = (link.evicted(), Notify::new());
    let (mut receiver, mut sender) = link.split();
    let error = tokio::select! {
        Err(error) = read(&mut receiver, edge, submitter, &asked) => error,
        Err(error) = write(&mut sender, replies, &asked) => error,
        error = evicted => error,
    };
    tracing::debug!(edge, %error, "an edge's link ended");
    sender.hang_up(&error).await;
}

async fn read(
    receiver: &mut Receiver,
    edge: usize,
    submitter: Submitter,
    asked: &Notify,
) -> Result<Infallible, Error> {
    loop {
        let payments: Vec<Forwarded> = receiver.next().await?;
        if payments.is_empty() {
            asked.notify_one();
        } else {
            submitter.forward(edge, payments).await;
        }
    }
}

async fn write(sender: &mut Sender, mut replies: Replies, asked: &Notify) -> Result<Infallible, Error> {
    loop {
        let first = tokio::select! {
            reply = replies.next() => reply.ok_or(Error::TimedOut)?,
            () = asked.notified() => FromGateway::Alive,
        };
        let write = async {
            for reply in std::iter::once(first).chain(std::iter::from_fn(|| replies.try_next())) {
                sender.feed(&wire::encode(&reply)).await?;
            }
            sender.flush().await
        };
        timeout(TIMEOUT, write).await.map_err(|_| Error::TimedOut)??;
    }
}
