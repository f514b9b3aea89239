//! Opening the data folder after a stop of any kind.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::Network;
use tallyline_store::Disk;

use super::{Indexer, Writer};
use crate::config::Tuning;
use crate::disk::{Checkpoint, Entry, Index, Journal};
use crate::docket::Docket;
use crate::error::{Error, Result};
use crate::holdings::Holdings;
use crate::splits::Splits;
use crate::summary::Summary;

const JOURNAL_FILE_BYTES: u64 = 1 << 30;

impl Writer {
    /// Opens the journal on `disk` and the index in `folder`, and replays what the index lacks.
    pub fn open(network: Arc<Network>, disk: Arc<dyn Disk>, folder: &Path, tuning: Tuning) -> Result<Self> {
        let journal = Arc::new(Journal::open(disk)?);
        let Checkpoint { summary, open, .. } = usable_checkpoint(&network, &journal, folder)?;
        let mut end = summary.end;
        let index = Index::open(&folder.join("tables"), tuning.cache_mib << 20)?;
        let holdings = Arc::new(Holdings::new(network, journal.clone(), index, summary));
        let mut indexer = Indexer {
            holdings: holdings.clone(),
            docket: Docket::new(tuning.open_bundles),
            splits: Splits::default(),
            touched: BTreeSet::new(),
            folder: folder.to_owned(),
            checkpoint_bytes: tuning.checkpoint_kib.max(1) << 10,
            checkpointed: end,
            checkpointing: None,
        };
        open.into_iter().for_each(|bundle| indexer.docket.handle_stamp(bundle, Duration::ZERO));
        while let Some((entry, next)) = journal.read_if_whole(end)? {
            indexer.apply(end, &entry, next)?;
            indexer.checkpoint_if_due()?;
            end = next;
        }
        // A quorum whose outcome was lost leaves its bundle open, so the docket finds it again.
        indexer.update_docket(Duration::ZERO)?;

        let appender = journal.append_from(end, JOURNAL_FILE_BYTES)?;
        let opened = Entry::Opened { network: holdings.network.id(), run: rand::random() };
        let mut writer = Self { holdings, appender, indexer };
        writer.commit(&[opened])?;
        // A run that was forgotten would send its cursors back to the very beginning.
        journal.sync()?;
        Ok(writer)
    }
}

/// Without a checkpoint that fits the journal, nothing in the index can be believed, and it is built afresh.
fn usable_checkpoint(network: &Network, journal: &Journal, folder: &Path) -> Result<Checkpoint> {
    match Checkpoint::load(folder)? {
        Some(checkpoint) if checkpoint.network != network.id() => {
            Err(Error::WrongNetwork(checkpoint.network))
        }
        Some(checkpoint)
            if checkpoint.summary.end.0 <= journal.length()? && folder.join("tables").is_dir() =>
        {
            Ok(checkpoint)
        }
        _ => {
            tracing::info!(journal_bytes = journal.length()?, "building the index from the journal");
            std::fs::remove_dir_all(folder).or_else(unless_missing)?;
            std::fs::create_dir_all(folder)?;
            Ok(Checkpoint { network: network.id(), summary: Summary::new(network), open: Vec::new() })
        }
    }
}

fn unless_missing(error: std::io::Error) -> std::io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
