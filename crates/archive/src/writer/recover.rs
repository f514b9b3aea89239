//! Opening the data folder after a stop of any kind.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::Network;
use tallyline_store::Disk;

use super::{Indexer, Writer};
use crate::address::Address;
use crate::disk::summary::Summary;
use crate::disk::{Checkpoint, Entry, Index, Journal};
use crate::endings::Proposer;
use crate::error::{Error, Result};
use crate::review_queue::ReviewQueue;
use crate::splits::Splits;
use crate::store::Store;

/// Replaying more than this takes so long that validators are told their newest seals first.
const LONG_REPLAY_BYTES: u64 = 1 << 30;

/// As in the [config](crate::Config).
#[derive(Clone, Copy)]
pub(crate) struct Sizes {
    pub checkpoint_kib: u64,
    pub period_kib: u64,
}

/// Is shown the journal before a replay that may take long.
type BeforeARebuild<'a> = &'a dyn Fn(&Journal) -> Result<()>;

impl Writer {
    /// [`Self::open_with`], where nobody waits for the newest seals.
    #[cfg(any(test, feature = "fuzzing"))]
    pub fn open(
        network: Arc<Network>,
        disk: Arc<dyn Disk>,
        folder: &Path,
        checkpoint_kib: u64,
    ) -> Result<Self> {
        let sizes = Sizes { checkpoint_kib, period_kib: crate::DEFAULT_PERIOD_KIB };
        Self::open_with(network, disk, folder, sizes, &|_| Ok(()))
    }

    /// Opens the journal on `disk` and the index in `folder`, and replays what the index lacks.
    pub fn open_with(
        network: Arc<Network>,
        disk: Arc<dyn Disk>,
        folder: &Path,
        sizes: Sizes,
        before_a_rebuild: BeforeARebuild,
    ) -> Result<Self> {
        let journal = Arc::new(Journal::open(disk)?);
        journal.rewrite_tail()?;
        let replay = || Self::replay(network.clone(), journal.clone(), folder, sizes, before_a_rebuild);
        match replay() {
            Err(error) if error.is_damage_to_index() => {
                tracing::warn!(%error, "the index does not read back");
                drop(Index::create(folder)?);
                replay()
            }
            opened => opened,
        }
    }

    fn replay(
        network: Arc<Network>,
        journal: Arc<Journal>,
        folder: &Path,
        sizes: Sizes,
        before_a_rebuild: BeforeARebuild,
    ) -> Result<Self> {
        let (index, summary, open) = open_index(&network, &journal, folder)?;
        // An index whose building was interrupted has a checkpoint, and may still be far from the end.
        let unindexed = journal.length()?.saturating_sub(summary.end.0);
        if unindexed > 0 && (summary.end == Address(0) || unindexed > LONG_REPLAY_BYTES) {
            before_a_rebuild(&journal)?;
        }
        let checkpointed = summary.end;
        let store = Arc::new(Store::new(network, journal.clone(), index, summary));
        let mut indexer = Indexer {
            store: store.clone(),
            review_queue: ReviewQueue::new(),
            splits: Splits::default(),
            doubts: super::Doubts::new(store.clone()),
            touched: BTreeSet::from_iter(open),
            checkpoint_bytes: sizes.checkpoint_kib.max(1) << 10,
            checkpointed,
            checkpointing: None,
        };
        indexer.replay()?;
        // A quorum whose outcome was lost leaves its bundle open, so the review queue finds it again.
        indexer.update_review_queue(Duration::ZERO)?;

        let end = store.summary.read().end;
        let appender = journal.append_from(end, sizes.period_kib.max(1).saturating_mul(1024))?;
        let opened = Entry::Opened { network: store.network.id(), run: tallyline_protocol::random::value() };
        let ((searches, unfinished, ended_lots, vouching, now), proposer) =
            (Default::default(), Proposer::new(store.network.clone(), None));
        let mut writer = Self {
            store,
            appender,
            indexer,
            proposer,
            link_key: None,
            searches,
            unfinished,
            ended_lots,
            vouching,
            now,
        };
        writer.commit(&[opened])?;
        // Make this start durable at once. If a crash forgot it, the cursors given out since would resume from the very
        // beginning.
        journal.sync()?;
        Ok(writer)
    }
}

/// Returns the index with its summary and review queue. Unless a checkpoint fits the journal, nothing in
/// the index can be believed, and it is built afresh.
fn open_index(network: &Network, journal: &Journal, folder: &Path) -> Result<(Index, Summary, Vec<Address>)> {
    match Index::open(folder)? {
        Some((_, checkpoint)) if checkpoint.network != network.id() => {
            return Err(Error::WrongNetwork(checkpoint.network));
        }
        Some((index, Checkpoint { summary, open, .. }))
            if summary.fits(network) && is_of(&summary, journal)? =>
        {
            return Ok((index, summary, open));
        }
        _ => {}
    }
    tracing::info!(journal_bytes = journal.length()?, "building the index from the journal");
    Ok((Index::create(folder)?, Summary::new(network), Vec::new()))
}

/// Whether the summary was made from this journal, and not from another archive's or from a copy that has gone its own way.
///
/// Only a copy has the same random tag at the same address, and a copy goes its own way only from an [`Entry::Opened`]. The tag is
/// the last entry that the summary covers, unless the checkpoint was made during a replay.
fn is_of(summary: &Summary, journal: &Journal) -> Result<bool> {
    let read = |address| match journal.read_if_whole(address) {
        Err(Error::DamagedJournal(_)) => Ok(None),
        read => read,
    };
    let mut at = match read(summary.tag.0)? {
        Some((Entry::Opened { run: tag, .. } | Entry::Tag(tag), next)) if tag == summary.tag.1 => next,
        _ => return Ok(false),
    };
    while at < summary.end {
        at = match read(at)? {
            None | Some((Entry::Opened { .. }, _)) => return Ok(false),
            Some((_, next)) => next,
        };
    }
    Ok(at == summary.end)
}
