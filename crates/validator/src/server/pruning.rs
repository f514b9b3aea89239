//! Drops the part of the log that is past its retention time, behind the checkpoint, and in a majority of the archives.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_chain::{Chain, History, Pruner, Scrubber};
use tallyline_poll::reached_by_majority;
use tallyline_protocol::{Network, PublicKey, Sequence};
use tallyline_store::Disk;

use super::Error;
use crate::config::Config;
use crate::rules::Retention;

/// An archive repeats its word every second. A machine that dies closes no link, so silence must end a word too.
const WORD_LASTS: Duration = Duration::from_secs(5);

pub(super) struct Pruning {
    history: History,
    scrubber: Arc<Scrubber>,
    pruner: Pruner,
    disk: Arc<dyn Disk>,
    retention: Mutex<Retention>,
    reserve_bytes: u64,
    /// Whether the config leaves it to the network which archives are awaited.
    follows_network: bool,
    /// How far each archive has said it holds. They say it again after a restart, so it need not be saved.
    archived: Mutex<BTreeMap<PublicKey, Word>>,
    last: Mutex<Option<Pruned>>,
}

/// What an archive last said that it holds. It allows pruning only while it is fresh and the link that brought it is open, since an archive that is
/// away may have lost its disk.
#[derive(Default)]
struct Word {
    next: Sequence,
    link: Weak<()>,
    said_at: Option<Instant>,
}

impl Word {
    fn standing(&self) -> Sequence {
        let is_fresh = self.said_at.is_some_and(|at| at.elapsed() < WORD_LASTS);
        if is_fresh && self.link.strong_count() > 0 { self.next } else { Sequence(0) }
    }
}

/// The outcome of one round.
#[derive(Clone, Copy)]
pub(super) struct Pruned {
    /// Entries before this are no longer needed, by the witness either.
    pub(super) before: Sequence,
    /// How many published entries too few archives hold.
    pub(super) unarchived: u64,
    /// Whether more could go if the archives held more. If not, what is left is needed for a restart.
    waits_for_archives: bool,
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
            retention: Mutex::new(Retention::new(Duration::from_secs(config.retention_s))),
            reserve_bytes: config.tuning.reserve_mib << 20,
            follows_network: config.prune_after_archives.is_none(),
            archived: Mutex::new(archives.iter().map(|&key| (key, Word::default())).collect()),
            last: Mutex::default(),
        }
    }

    /// Amendments may have changed the archives. If they leave none, the last list stays, since waiting for nobody loses history.
    pub(super) fn handle_network(&self, network: &Network) {
        if self.follows_network && !network.file().archives.is_empty() {
            let mut archived = self.archived.lock();
            archived.retain(|key, _| network.archive_index(key).is_some());
            network
                .file()
                .archives
                .iter()
                .for_each(|archive| _ = archived.entry(archive.link_key).or_default());
        }
    }

    /// The latest word counts even if it is lower: an archive that has lost its disk needs the log again. It counts at most until
    /// `link` is dropped.
    pub(super) fn handle_archived(&self, peer: Option<PublicKey>, next: Sequence, link: &Arc<()>) {
        if let Some(key) = peer {
            self.archived.lock().entry(key).and_modify(|word| {
                *word = Word { next, link: Arc::downgrade(link), said_at: Some(Instant::now()) }
            });
        }
    }

    pub(super) fn is_short_of_room(&self) -> std::io::Result<bool> {
        Ok(self.disk.free_bytes()? < self.reserve_bytes)
    }

    /// The entries before this were no longer needed in the last round.
    pub(super) fn before(&self) -> Sequence {
        self.last.lock().map_or(Sequence(0), |it| it.before)
    }

    /// The reason for not being ready while the validator's own disk, or else its witness's, is nearly full.
    pub(super) fn why_no_room(&self, is_local: bool) -> String {
        let disk = if is_local { "the disk" } else { "the witness's disk" };
        let cure = match self.last.lock().map(|it| it.waits_for_archives) {
            None => "",
            Some(true) => ", or until a majority of the archives hold enough of the log to prune it",
            Some(false) => {
                ". No archive holds up pruning, so if this lasts, the disk is too small for the log that must be kept: enlarge it"
            }
        };
        format!("{disk} is nearly full; not signing until there is room{cure}")
    }

    /// Prunes, looks for damage, and measures the room left. It blocks on the disk.
    pub(super) fn run(
        &self,
        published: Sequence,
        uptime: Duration,
        short_of_room: bool,
    ) -> Result<Pruned, Error> {
        // The gauge uses what each archive last said, however long ago, so that an archive's restart raises no alarm.
        let last_said = reached_by_majority(self.archived.lock().values().map(|word| word.next));
        let archived = reached_by_majority(self.archived.lock().values().map(Word::standing));
        let before =
            match self.retention.lock().prunable(&self.history, published, uptime, archived, short_of_room) {
                Err(error) if self.scrubber.note(&error) => Sequence(0),
                before => before?,
            };
        self.pruner.prune(before.0)?;
        self.scrubber.step()?;
        let free_bytes = self.disk.free_bytes()?;
        let unarchived = last_said.map_or(0, |said| published.0.saturating_sub(said.0));
        let needed =
            self.history.head_if_whole(Sequence(published.0 - 1))?.map_or(published, |it| it.replay_from);
        let waits_for_archives = archived.is_some_and(|archived| archived < needed);
        Ok(*self.last.lock().insert(Pruned {
            before,
            unarchived,
            waits_for_archives,
            free_bytes,
            short_of_room: free_bytes < self.reserve_bytes,
        }))
    }
}
