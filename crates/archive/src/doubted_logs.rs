//! The logs of which the archive may once have held more than it does, because its journal is a copy or began empty.
//!
//! It vouches for no validator's disks with such a log. Only that validator's word on where its log ends lifts the doubt, however
//! complete the other logs are. Each has an empty file beside the journal, since a restart must neither lift nor renew the doubt.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tallyline_protocol::{Quorum, ValidatorIndex, ValidatorSet};
use tallyline_store::origin;

use crate::error::Result;
use crate::store::Store;

#[derive(Clone, Default)]
pub(crate) struct DoubtedLogs {
    journal: PathBuf,
    logs: ValidatorSet,
}

impl DoubtedLogs {
    /// Turns a doubt about the whole folder into one about each log.
    pub fn open(journal: &Path, quorum: Quorum) -> io::Result<Self> {
        let mut doubted = Self { journal: journal.to_owned(), logs: ValidatorSet::default() };
        let is_replaced = origin::is_in_doubt(journal)?;
        for log in ValidatorSet::all(quorum).iter() {
            if is_replaced {
                File::create(doubted.note(log))?;
            }
            if doubted.note(log).try_exists()? {
                doubted.logs.insert(log);
            }
        }
        if let Err(error) = origin::confirm(journal) {
            tracing::warn!(%error, "cannot note the journal's origin");
        }
        Ok(doubted)
    }

    pub fn contains(&self, log: ValidatorIndex) -> bool {
        self.logs.contains(log)
    }

    fn note(&self, log: ValidatorIndex) -> PathBuf {
        self.journal.join(format!("{}.doubted", log.0))
    }
}

impl Store {
    /// Lifts the doubt from logs that are held as far as their validators have said that they go. If any was in doubt, it
    /// waits for the disk.
    pub(crate) fn lift_doubt(&self, level: ValidatorSet) -> Result<()> {
        let doubted = self.doubted_logs.lock().clone();
        let lifted = doubted.logs & level;
        if !lifted.is_empty() {
            self.journal.sync()?;
            let removed = lifted.iter().try_for_each(|log| fs::remove_file(doubted.note(log)));
            if let Err(error) = removed.and_then(|()| File::open(&doubted.journal)?.sync_all()) {
                tracing::warn!(%error, "cannot note that a log has caught up");
            }
            self.doubted_logs.lock().logs = doubted.logs - lifted;
        }
        Ok(())
    }
}
