//! Where the [`Daybook`] lies between requests. The statements' routes and the backup share it.

use std::path::PathBuf;
use std::sync::Arc;

use tallyline_protocol::BankIndex;
use tallyline_service::Shutdown;
use tallyline_store::File;
use tokio::sync::Mutex;

use super::daybook::Daybook;
use crate::disk::JournalReader;

/// The daybook, which is opened when it is first needed.
#[derive(Clone)]
pub struct Shelf {
    pub folder: PathBuf,
    pub daybook: Arc<Mutex<Option<Daybook>>>,
    pub shutdown: Shutdown,
}

impl Shelf {
    pub fn new(folder: PathBuf, shutdown: Shutdown) -> Self {
        Self { folder, daybook: Arc::default(), shutdown }
    }

    /// The daybook's files, if a statement has ever been asked for. It blocks.
    pub fn files(
        &self,
        bank: BankIndex,
        journal: &JournalReader,
    ) -> crate::Result<Vec<(String, Arc<dyn File>)>> {
        let mut shelved = self.daybook.blocking_lock();
        if shelved.is_none() && self.folder.try_exists()? {
            *shelved = Some(Daybook::open(&self.folder, bank, journal, &self.shutdown)?);
        }
        shelved.as_ref().map_or(Ok(Vec::new()), Daybook::files)
    }
}
