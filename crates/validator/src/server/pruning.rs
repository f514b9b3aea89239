//! Drops the part of the log that is past its retention time, behind the checkpoint, and in every archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_chain::{Chain, History, Pruner, Scrubber};
use tallyline_protocol::{PublicKey, Sequence};
use tallyline_store::Disk;

use super::Error;
use crate::config::Config;
use crate::rules::prunable;

pub(super) struct Pruning {
    history: History,
    scrubber: Arc<Scrubber>,
    pruner: Pruner,
    disk: Arc<dyn Disk>,
    retention: Duration,
    reserve_bytes: u64,
    /// How far each archive has said it holds. They say it again after a restart, so it need not be saved.
    archived: Mutex<BTreeMap<PublicKey, Sequence>>,
}

/// The outcome of one round.
pub(super) struct Pruned {
    /// Entries before this are no longer needed, by the witness either.
    pub(super) before: Sequence,
    pub(super) free_bytes: u64,
    pub(super) short_of_room: bool,
}

impl Pruning {
    pub(super) fn new(config: &Config, archives: &[PublicKey], chain: &Chain, disk: Arc<dyn Disk>) -> Self {
        Self {
            history: chain.history().clone(),
            scrubber: chain.scrubber().clone(),
            pruner: chain.pruner(),
            disk,
            retention: Duration::from_secs(config.retention_s),
            reserve_bytes: config.tuning.reserve_mib << 20,
            archived: Mutex::new(archives.iter().map(|&key| (key, Sequence(0))).collect()),
        }
    }

    /// The latest word counts even if it is lower: an archive that has lost its disk needs the log again.
    pub(super) fn handle_archived(&self, peer: Option<PublicKey>, next: Sequence) {
        if let Some(key) = peer {
            self.archived.lock().entry(key).and_modify(|held| *held = next);
        }
    }

    /// Prunes, looks for damage, and measures the room left. It blocks on the disk.
    pub(super) fn run(&self, released: Sequence) -> Result<Pruned, Error> {
        let archived = self.archived.lock().values().min().copied();
        let before = match prunable(&self.history, released, self.retention, archived) {
            Err(error) if self.scrubber.note(&error) => Sequence(0),
            before => before?,
        };
        self.pruner.prune(before.0)?;
        self.scrubber.step()?;
        let free_bytes = self.disk.free_bytes()?;
        Ok(Pruned { before, free_bytes, short_of_room: free_bytes < self.reserve_bytes })
    }
}
