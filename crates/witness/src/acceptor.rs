//! Sorts the validator's links by their first message.
//!
//! A link about the log replaces the last such link. One about amendments is served beside it, so that signing
//! costs the validator no votes. Their drafts are served one link at a time, so that of two rival signers the first succeeds.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::ToWitness;
use tallyline_link::{Listener, Receiver, Sender};
use tallyline_protocol::{Drafts, Network, PublicKey};
use tallyline_service::amendments::{Amendments, ExchangeError, NotTaken, drafts};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::handover;
use crate::readiness::Readiness;
use crate::requests::Requests;

/// The validator's next step needs a round trip and a few syncs. A signer that has hung must not keep the next waiting for ever.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Acceptor {
    sessions: mpsc::Receiver<(Requests, Sender)>,
    _sorting: JoinSet<()>,
}

impl Acceptor {
    pub fn open(
        listener: Listener,
        (validator, amendments): (PublicKey, Amendments),
        data: PathBuf,
        readiness: Readiness,
    ) -> Self {
        let ((found, sessions), mut sorting) = (mpsc::channel(1), JoinSet::new());
        let listener = Arc::new(listener);
        let (known, door) = (amendments.clone(), listener.clone());
        let link_key = move |network: &Network| {
            Vec::from_iter(network.tenure_of(&validator).map(|(_, it)| it.newest.link_key))
        };
        sorting.spawn(async move { match known.keep_listing(&door, link_key).await {} });
        sorting.spawn(async move {
            let (copies, mut links) =
                (Arc::new(Copies { amendments, data: Mutex::new(data.clone()) }), JoinSet::new());
            loop {
                let (link, found, copies) = (listener.accept().await, found.clone(), copies.clone());
                let (readiness, data) = (readiness.clone(), data.clone());
                while links.try_join_next().is_some() {}
                links.spawn(async move {
                    let (mut receiver, sender) = link.split();
                    match receiver.next().await {
                        Ok(first @ (ToWitness::Amendments | ToWitness::Signing)) => {
                            let readiness = matches!(first, ToWitness::Amendments).then_some(&readiness);
                            copies.serve(readiness, receiver, sender).await;
                        }
                        Ok(ToWitness::Handover) => drop(handover::serve(data, receiver, sender).await),
                        Err(error) => tracing::debug!(%error, "a link ended before its first message"),
                        Ok(first) => {
                            let requests = Requests::after(first, receiver, copies.amendments.network());
                            drop(found.send((requests, sender)).await);
                        }
                    }
                });
            }
        });
        Self { sessions, _sorting: sorting }
    }

    /// The next link about the log. Cancel-safe.
    pub async fn accept(&mut self) -> (Requests, Sender) {
        self.sessions.recv().await.expect("the sorting never ends")
    }
}

/// The witness's copies of the amendments in effect and of the drafts.
struct Copies {
    amendments: Amendments,
    /// The folder with the drafts.
    data: Mutex<PathBuf>,
}

impl Copies {
    /// Exchanges the amendments in effect. Then answers each copy of the validator's drafts with the witness's own, once that
    /// includes it on disk. Only a running validator's link bears on `readiness`, and it tries again until both have saved all.
    async fn serve(
        &self,
        readiness: Option<&Readiness>,
        mut receiver: Receiver,
        mut sender: Sender,
    ) -> Option<()> {
        let session = readiness.and_then(Readiness::session);
        let report = |are_equal| readiness.inspect(|it| it.handle_amendments(session, are_equal));
        // Exchange amendments before taking the signers' lock, since a validator's start waits for the exchange.
        let exchanged = timeout(PATIENCE, self.amendments.exchange(&mut receiver, &mut sender)).await.ok()?;
        if let Err(ExchangeError::UnsavedThere | ExchangeError::NotTaken(NotTaken::Unsaved(_))) = exchanged {
            report(false);
        }
        exchanged.inspect_err(|error| tracing::warn!(%error, "cannot exchange amendments")).ok()?;

        let data = self.data.lock().await;
        loop {
            let (data, theirs) = (data.clone(), timeout(PATIENCE, receiver.next()).await.ok()?.ok()?);
            let mut merging = pin!(async {
                if readiness.is_some() {
                    self.amendments.scrub().await;
                }
                spawn_blocking(move || (drafts::merge(&data, &theirs), theirs)).await.ok()
            });
            let (merged, theirs) = match timeout(PATIENCE, &mut merging).await {
                Ok(merged) => merged?,
                // Go on waiting with the lock held, so that a disk that hangs ties up only one thread.
                Err(_) => {
                    tracing::error!("the disk does not answer for the `amendments` folder");
                    report(false);
                    merging.await?
                }
            };
            let merged =
                merged.inspect_err(|error| tracing::error!(%error, "cannot keep the signed amendments"));
            report(merged.as_ref().is_ok_and(|merged| *merged == theirs));
            if let (Some(readiness), Ok(merged)) = (readiness, &merged) {
                readiness.drafts_lost.set((*merged == Drafts::lost()).into());
            }
            let answer = merged.map_err(|error| error.to_string());
            timeout(PATIENCE, sender.send(&answer)).await.ok()?.ok()?;
        }
    }
}
