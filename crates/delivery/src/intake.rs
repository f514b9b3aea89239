//! What following a gateway and following an archive have in common: the link, and verifying what comes over it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use tallyline_link::{Backoff, Error, Receiver, Sender, connect};
use tallyline_protocol::{Network, Parcel, SecretKey, ServiceInfo};
use tallyline_service::api::delivery::MAX_PAGE_BYTES;
use tokio::task::spawn_blocking;

use crate::metrics::Metrics;
use crate::shelf::Shelf;

/// One source may bring more bundles than one core can check.
pub(crate) const CHECKS_AT_ONCE: usize = 3;

#[derive(Clone)]
pub(crate) struct Intake {
    pub network: Arc<Network>,
    pub identity: SecretKey,
    pub shelf: Arc<Shelf>,
    pub metrics: Arc<Metrics>,
}

/// What is said on each link to one source.
pub(crate) trait Conversation {
    fn hold(&mut self, link: (Receiver, Sender)) -> impl Future<Output = Result<Infallible, Error>> + Send;
}

impl Intake {
    /// Holds the conversation on one link after another.
    pub async fn keep_linked(&self, source: &ServiceInfo, mut conversation: impl Conversation) {
        let mut backoff = Backoff::new();
        loop {
            let began = Instant::now();
            let Err(error) = match connect(
                &source.address,
                &source.link_key,
                Some(&self.identity),
                MAX_PAGE_BYTES,
            )
            .await
            {
                Ok(link) => conversation.hold(link.split()).await,
                Err(error) => Err(error),
            };
            if matches!(error, Error::Malformed(_)) {
                tracing::warn!(source.name, %error, "a source of receipts lies");
                self.metrics.false_parcels.inc();
            } else {
                tracing::debug!(source.name, %error, "the link to a source of receipts ended");
            }
            if began.elapsed() > Backoff::LONGEST {
                backoff.reset();
            }
            backoff.wait().await;
        }
    }

    /// Verifies parcels and shelves them. Returns how many of their payments were new.
    ///
    /// Clients verify too. But a false parcel that was passed on would take the true one's place, and turn them from this node.
    pub async fn take(&self, parcels: Vec<Parcel>) -> Result<u64, Error> {
        let shelve = |parcel: Parcel| async move {
            let (network, shelf) = (self.network.clone(), self.shelf.clone());
            let add =
                move || parcel.verify(&network).map(|verified| shelf.add(parcel, &verified, Instant::now()));
            spawn_blocking(add)
                .await
                .map_err(|_| Error::Closed)?
                .map_err(|error| Error::Malformed(error.to_string()))
        };
        let added: Vec<_> =
            stream::iter(parcels).map(shelve).buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
        Ok(added.into_iter().sum())
    }
}
