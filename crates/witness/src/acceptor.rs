//! Sorts the validator's links by their first message.
//!
//! A link about the log replaces the last such link. One about amendments is served beside it, so that signing
//! costs the validator no votes. Those are served one at a time, which keeps two signers from each missing the other.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::ToWitness;
use tallyline_link::{Listener, Receiver, Sender};
use tallyline_service::amendments::{Amendments, ExchangeError, NotTaken, drafts};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::readiness::Readiness;
use crate::requests::Requests;

/// A signer needs a few round trips and syncs. One that has hung must not keep the next waiting for ever.
const SIGNER_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Acceptor {
    sessions: mpsc::Receiver<(Requests, Sender)>,
    _sorting: JoinSet<()>,
}

impl Acceptor {
    pub fn open(listener: Listener, amendments: Amendments, data: PathBuf, readiness: Readiness) -> Self {
        let ((found, sessions), mut sorting) = (mpsc::channel(1), JoinSet::new());
        sorting.spawn(async move {
            let (copies, mut links) = (Arc::new(Mutex::new((amendments, data))), JoinSet::new());
            loop {
                let (link, found, copies) = (listener.accept().await, found.clone(), copies.clone());
                let readiness = readiness.clone();
                while links.try_join_next().is_some() {}
                links.spawn(async move {
                    let (mut receiver, sender) = link.split();
                    match receiver.next().await {
                        Ok(first @ (ToWitness::Amendments | ToWitness::Signing)) => {
                            let readiness = matches!(first, ToWitness::Amendments).then_some(&readiness);
                            let (amendments, data) = &*copies.lock().await;
                            let serving = keep_amendments(amendments, data, readiness, receiver, sender);
                            let _hung = timeout(SIGNER_PATIENCE, serving).await;
                        }
                        Err(error) => tracing::debug!(%error, "a link ended before its first message"),
                        Ok(first) => drop(found.send((Requests::after(first, receiver), sender)).await),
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

/// Exchanges the amendments in effect. Then answers each copy of the validator's drafts with the witness's own, once
/// that includes it on disk. Only a running validator's link bears on `readiness`, and it tries again until both have saved all.
async fn keep_amendments(
    amendments: &Amendments,
    data: &Path,
    readiness: Option<&Readiness>,
    mut receiver: Receiver,
    mut sender: Sender,
) -> Option<()> {
    let session = readiness.and_then(Readiness::session);
    let report = |are_equal| readiness.inspect(|it| it.handle_amendments(session, are_equal));
    let exchanged = amendments.exchange(&mut receiver, &mut sender).await;
    if let Err(ExchangeError::UnsavedThere | ExchangeError::NotTaken(NotTaken::Unsaved(_))) = exchanged {
        report(false);
    }
    exchanged.inspect_err(|error| tracing::warn!(%error, "cannot exchange amendments")).ok()?;
    loop {
        let (data, theirs) = (data.to_owned(), receiver.next().await.ok()?);
        let (merged, theirs) = spawn_blocking(move || (drafts::merge(&data, &theirs), theirs)).await.ok()?;
        let merged =
            merged.inspect_err(|error| tracing::error!(%error, "cannot keep the signed amendments")).ok()?;
        if merged == theirs {
            report(true);
        }
        sender.send(&merged).await.ok()?;
    }
}
