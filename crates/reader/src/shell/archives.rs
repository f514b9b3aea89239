//! Asking the archives which seals they were shown.
//!
//! A validator that shows each reader a different log contradicts itself to none of them. Seals are chained,
//! so comparing any one seal after the fork finds it.

use tallyline_link::connect;
use tallyline_protocol::wire::{self, FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Network, Seal, SecretKey, ServiceInfo, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::timing::{CONFIRMATION_DEADLINE, IDLE_TIMEOUT};

/// The newest seals of every archive in the network file, fetched once a second until this is dropped.
#[derive(Debug)]
pub struct ArchiveSeals {
    seals: mpsc::Receiver<Seal>,
    _tasks: JoinSet<()>,
}

impl ArchiveSeals {
    /// Starts asking every archive but the one whose link key is `identity`. Needs a Tokio runtime.
    pub fn start(network: &Network, identity: Option<&SecretKey>) -> Self {
        let validators = network.quorum().validators();
        let (found, seals) = mpsc::channel(validators);
        let mut tasks = JoinSet::new();
        let own_key = identity.map(SecretKey::public);
        for archive in network.file().archives.iter().filter(|archive| Some(archive.link_key) != own_key) {
            let (archive, identity, found) = (archive.clone(), identity.cloned(), found.clone());
            tasks.spawn(async move {
                loop {
                    if let Err(error) = ask(&archive, identity.as_ref(), validators, &found).await {
                        tracing::debug!(archive = archive.name, %error, "cannot compare seals");
                    }
                    sleep(CONFIRMATION_DEADLINE).await;
                }
            });
        }
        Self { seals, _tasks: tasks }
    }

    /// A seal for [`crate::View::handle_seal`], if one is waiting. It may be forged.
    pub fn poll(&mut self) -> Option<Seal> {
        self.seals.try_recv().ok()
    }
}

async fn ask(
    archive: &ServiceInfo,
    identity: Option<&SecretKey>,
    validators: usize,
    found: &mpsc::Sender<Seal>,
) -> tallyline_link::Result<()> {
    let link = connect(&archive.address, &archive.link_key, identity, MAX_FRAME_BYTES).await?;
    let (mut answers, mut questions) = link.split();
    loop {
        for validator in (0..).map(ValidatorIndex).take(validators) {
            questions.feed(&wire::encode(&ToArchive::NewestSeal(validator))).await?;
        }
        questions.flush().await?;
        for _ in 0..validators {
            let answer = timeout(IDLE_TIMEOUT, answers.next())
                .await
                .map_err(|_| tallyline_link::Error::TimedOut)??;
            if let FromArchive::NewestSeal(Some(seal)) = answer {
                _ = found.send(*seal).await;
            }
        }
        sleep(CONFIRMATION_DEADLINE).await;
    }
}
