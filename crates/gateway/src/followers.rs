//! Delivery nodes' links. Each gets the receipts of every bundle that this gateway confirms, as soon as the payers do.
//!
//! A frame is a list of parcels, and an empty list is a sign of life. No node is waited for. One that falls behind misses
//! bundles, and gets them from the archives.

use std::convert::Infallible;
use std::sync::Arc;

use tallyline_link::{Error, Link, Sender};
use tallyline_protocol::{Parcel, wire};
use tallyline_relay::{Certified, PROBE, TIMEOUT};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::timeout;

pub(crate) async fn serve(link: Link, certified: Receiver<Arc<Certified>>) {
    let (node, evicted) = (link.peer_address(), link.evicted());
    let (_unread, mut sender) = link.split();
    let error = tokio::select! {
        Err(error) = send(&mut sender, certified) => error,
        error = evicted => error,
    };
    tracing::debug!(%node, %error, "a delivery node's link ended");
}

async fn send(sender: &mut Sender, mut certified: Receiver<Arc<Certified>>) -> Result<Infallible, Error> {
    let sign_of_life = [wire::encode::<[Parcel]>(&[])];
    loop {
        let next = match timeout(PROBE, certified.recv()).await {
            Ok(Ok(next)) => Some(next),
            Ok(Err(RecvError::Closed)) => return Err(Error::Closed),
            Ok(Err(RecvError::Lagged(_))) | Err(_) => None,
        };
        let write = async {
            for frame in next.as_deref().map_or(&sign_of_life[..], Certified::frames) {
                sender.feed(frame).await?;
            }
            if certified.is_empty() { sender.flush().await } else { Ok(()) }
        };
        timeout(TIMEOUT, write).await.map_err(|_| Error::TimedOut)??;
    }
}
