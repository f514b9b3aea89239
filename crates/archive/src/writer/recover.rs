//! Opening the data folder after a stop of any kind.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::Network;

use super::{Indexer, Writer};
use crate::address::Address;
use crate::cold::Cold;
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

/// Is shown the journal, and how much of it is indexed, before a replay that may take long.
type BeforeARebuild<'a> = &'a dyn Fn(&Journal, &Summary) -> Result<()>;

impl Writer {
    /// [`Self::open_with`], where nobody waits for the newest seals.
    #[cfg(any(test, feature = "fuzzing"))]
    pub fn open(
        network: Arc<Network>,
        disk: Arc<dyn tallyline_store::Disk>,
        folder: &Path,
        checkpoint_kib: u64,
    ) -> Result<Self> {
        let sizes = Sizes { checkpoint_kib, period_kib: crate::DEFAULT_PERIOD_KIB };
        Self::open_with(network, Journal::open(disk)?, (folder, &Arc::default()), sizes, &|_, _| Ok(()))
    }

    /// Opens the index in `folder`, and replays what it lacks of the journal.
    pub fn open_with(
        network: Arc<Network>,
        journal: Journal,
        (folder, cold): (&Path, &Arc<Cold>),
        sizes: Sizes,
        before_a_rebuild: BeforeARebuild,
    ) -> Result<Self> {
        let journal = Arc::new(journal);
        journal.rewrite_tail()?;
        let replay =
            || Self::replay(network.clone(), journal.clone(), (folder, cold), sizes, before_a_rebuild);
        match replay() {
            Err(error) if error.is_damage_to_index() => {
                tracing::warn!(%error, "the index does not read back");
                cold.discard_index(folder)?;
                replay()
            }
            opened => opened,
        }
    }

    fn replay(
        network: Arc<Network>,
        journal: Arc<Journal>,
        (folder, cold): (&Path, &Arc<Cold>),
        sizes: Sizes,
        before_a_rebuild: BeforeARebuild,
    ) -> Result<Self> {
        let (index, summary, open) = open_index(&network, &journal, folder, cold)?;
        index.fetch_soon()?;
        // An index whose building was interrupted has a checkpoint, and may still be far from the end.
        let unindexed = journal.length()?.saturating_sub(summary.end.0);
        if unindexed > 0 && (summary.end == Address(0) || unindexed > LONG_REPLAY_BYTES) {
            before_a_rebuild(&journal, &summary)?;
        }
        let checkpointed = summary.end;
        let store = Arc::new(Store::new(network, journal.clone(), index, summary, cold.clone()));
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
        // A parked bundle too may hold a payment that is final.
        for row in store.index.parked.walk([0]..=[u64::MAX]) {
            indexer.note_open_payments(Address(row?.0[0]))?;
        }

        let end = store.summary.read().end;
        let appender = journal.append_from(end, sizes.period_kib.max(1).saturating_mul(1024))?;
        let opened = Entry::Opened { network: store.network.id(), run: tallyline_protocol::random::value() };
        let ((searches, unfinished, ended_lots, vouching, cold_reads, now), proposer) =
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
            cold_reads,
            now,
        };
        writer.commit(&[opened])?;
        // Make this start durable at once. If a crash forgot it, the cursors given out since would resume from the very
        // beginning.
        journal.sync()?;
        Ok(writer)
    }
}

/// An index with its summary and review queue.
type Opened = (Index, Summary, Vec<Address>);

/// Unless a checkpoint fits the journal, nothing in an index can be believed. If none in cold storage does either, it is built afresh.
fn open_index(network: &Network, journal: &Journal, folder: &Path, cold: &Cold) -> Result<Opened> {
    if let Some(opened) = open_if_it_fits(network, journal, folder, cold)? {
        return Ok(opened);
    }
    for saved in cold.saved_indexes(journal)? {
        cold.lay_out_index(folder, &saved)?;
        match open_if_it_fits(network, journal, folder, cold) {
            Ok(Some(opened)) => {
                tracing::warn!(up_to = opened.1.end.0, "the index comes back from cold storage");
                return Ok(opened);
            }
            Err(error) if !error.is_damage_to_index() => return Err(error),
            _ => tracing::warn!("an index in cold storage is damaged, or does not fit"),
        }
    }
    tracing::info!(journal_bytes = journal.length()?, "building the index from the journal");
    Ok((Index::create(folder, cold)?, Summary::new(network), Vec::new()))
}

fn open_if_it_fits(
    network: &Network,
    journal: &Journal,
    folder: &Path,
    cold: &Cold,
) -> Result<Option<Opened>> {
    let Some((index, Checkpoint { network: id, summary, open })) = Index::open(folder, cold)? else {
        return Ok(None);
    };
    if id != network.id() {
        return Err(Error::WrongNetwork(id));
    }
    Ok((summary.fits(network) && is_of(&summary, journal)?).then_some((index, summary, open)))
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
