//! Fetching pages of skipped logs, one at a time.

use std::time::Duration;

use tallyline_link::{Result, connect};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{SealHeader, SecretKey, ServiceInfo, Timestamp};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{Recollection, View};

const PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Recalling {
    archives: Vec<ServiceInfo>,
    identity: Option<SecretKey>,
    asked: JoinSet<Option<Vec<SealHeader>>>,
}

impl Recalling {
    pub(super) fn new(archives: Vec<ServiceInfo>, identity: Option<SecretKey>) -> Self {
        Self { archives, identity, asked: JoinSet::new() }
    }

    /// Gives `view` the page that has come, if one has, and asks for its next.
    pub(super) fn exchange(&mut self, view: &mut View, now: Timestamp) {
        if let Some(Ok(Some(page))) = self.asked.try_join_next() {
            view.handle_recalled(&page);
        }
        if self.asked.is_empty()
            && let Some(Recollection { validator, from, turn }) = view.poll_recall(now)
            && !self.archives.is_empty()
        {
            let archive = self.archives[turn % self.archives.len()].clone();
            let page = fetch(archive, self.identity.clone(), ToArchive::Records(validator, from));
            self.asked.spawn(async { timeout(PATIENCE, page).await.ok()?.ok() });
        }
    }
}

async fn fetch(
    archive: ServiceInfo,
    identity: Option<SecretKey>,
    question: ToArchive,
) -> Result<Vec<SealHeader>> {
    let link = connect(&archive.address, &archive.link_key, identity.as_ref(), MAX_FRAME_BYTES).await?;
    let (mut answers, mut questions) = link.split();
    questions.send(&question).await?;
    let FromArchive::Records(records) = answers.next().await? else { return Ok(Vec::new()) };
    Ok(records.iter().map(|record| record.seal.header).collect())
}
