//! Where the [`Daybook`] lies between requests. The statements' routes and the backup share it.

use std::path::PathBuf;
use std::sync::Arc;

use tallyline_protocol::BankIndex;
use tallyline_service::Shutdown;
use tallyline_store::{File, Whereabouts};
use tokio::sync::Mutex;

use super::daybook::{Daybook, check_replaceable};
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
        let files = shelved.as_ref().map_or(Ok(Vec::new()), Daybook::files)?;
        let Some((name, _)) = files.iter().find(|(_, file)| file.whereabouts() == Whereabouts::Unusable)
        else {
            return Ok(files);
        };
        let how = format!("{name} cannot be fetched from the backup");
        // It stays open unless it can be built again, so that the fetching goes on.
        check_replaceable(how.clone(), journal, &self.shutdown)?;
        *shelved = None;
        Daybook::discard(&self.folder, how, journal, &self.shutdown).map(|()| Vec::new())
    }
}
