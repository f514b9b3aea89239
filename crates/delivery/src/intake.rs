//! What following a gateway and following an archive have in common: the link, and verifying what comes over it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use tallyline_api::delivery::{BATCHED_AT_ONCE, Batches, MAX_PAGE_BYTES, Threads};
use tallyline_link::{Backoff, Error, Receiver, Sender, connect};
use tallyline_passes::Passes;
use tallyline_protocol::{KnownCertificates, Network, Parcel, ParcelError, SecretKey, ServiceInfo};
use tallyline_service::{Clock, SystemClock};

use crate::metrics::Metrics;
use crate::shelf::Shelf;
use crate::skips::Skips;

/// Verifies parcels, each with the time when it came, and shelves them. It says how many payments of each were new.
type Shelving = Batches<(Parcel, Instant), Result<u64, ParcelError>>;

#[derive(Clone)]
pub(crate) struct Intake {
    /// Held while an archive is asked for receipts, so that the others are not asked for the same.
    pub fetching: Arc<tokio::sync::Mutex<()>>,
    pub skips: Arc<parking_lot::Mutex<Skips>>,
    shelving: Arc<Shelving>,
    pub identity: SecretKey,
    pub http: reqwest::Client,
    pub passes: Passes,
    pub shelf: Arc<Shelf>,
    pub metrics: Arc<Metrics>,
}

/// What is said on each link to one source.
pub(crate) trait Conversation {
    fn hold(&mut self, link: (Receiver, Sender)) -> impl Future<Output = Result<Infallible, Error>> + Send;
}

impl Intake {
    pub fn new(
        network: Arc<Network>,
        identity: SecretKey,
        (http, passes): (reqwest::Client, Passes),
        shelf: Arc<Shelf>,
        metrics: Arc<Metrics>,
        threads: Threads,
    ) -> Self {
        let (known, own) = (KnownCertificates::default(), (shelf.clone(), metrics.clone()));
        let shelving = Batches::new(threads, move |parcels: Vec<(Parcel, Instant)>| {
            let ((shelf, metrics), lists) =
                (&own, Vec::from_iter(parcels.iter().map(|(it, _)| it.certificates.clone())));
            let shelve = |((parcel, came_at), votes): ((Parcel, Instant), Result<_, ParcelError>)| {
                let verified = parcel.open(&network)?.verify(&network, votes?)?;
                let added = shelf.add(parcel, &verified, Instant::now());
                if let Some((confirmation, _)) = verified.iter().next().filter(|_| added > 0) {
                    metrics.hear.observe(SystemClock.now().since(confirmation.timestamp()).as_secs_f64());
                    metrics.handle_checked(came_at.elapsed());
                }
                Ok(added)
            };
            parcels.into_iter().zip(known.verify_each(&network, &lists)).map(shelve).collect()
        });
        let skips = Arc::new(Skips::new(Instant::now()).into());
        Self { fetching: Arc::default(), skips, shelving, identity, http, passes, shelf, metrics }
    }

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
        let added = stream::iter(parcels).map(|parcel| self.shelving.run((parcel, Instant::now())));
        let added: Result<Vec<_>, _> = added.buffer_unordered(BATCHED_AT_ONCE).try_collect().await;
        Ok(added.map_err(|error| Error::Malformed(error.to_string()))?.into_iter().sum())
    }
}
