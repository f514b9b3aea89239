//! An index of the first so many records of a log, so that opening reads only the rest.
//!
//! An index of another log would hide payments that this one has. So every write to a log draws a random token, and the index
//! notes that of its last record. Two logs that have the same token at the same number have the same records up to there.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use tallyline_store::{Index, LogReader, RealDisk, TablesError, View};
use tokio::sync::SetOnce;

use crate::Error;

/// A key and its value.
pub(crate) type Row = (Vec<u8>, Vec<u8>);

pub(crate) struct LogIndex {
    folder: PathBuf,
    /// Empty while the log is too short to need an index.
    index: OnceLock<Index>,
    damage: SetOnce<String>,
    /// It is last, because the log's lock also keeps other processes out of the index.
    log: LogReader,
}

impl LogIndex {
    /// Opens the index in `folder`. One that is damaged, or is not this log's, is removed.
    pub fn open(folder: PathBuf, tables: u8, log: LogReader) -> Result<Self, Error> {
        let own = Self { folder, index: OnceLock::new(), damage: SetOnce::new(), log };
        if own.folder.exists() {
            let disk = RealDisk::open(&own.folder).map_err(TablesError::from);
            match disk.and_then(|disk| Index::open(Arc::new(disk), tables)) {
                Ok(index) if own.fits(&index.view()) => return Ok(Self { index: index.into(), ..own }),
                Ok(_) | Err(TablesError::Damaged(_)) => {}
                Err(error) => return Err(Error::Index(error)),
            }
            tracing::warn!(folder = %own.folder.display(), "the index does not fit its log, and is made again");
            std::fs::remove_dir_all(&own.folder).map_err(|error| Error::File(own.folder.clone(), error))?;
        }
        Ok(own)
    }

    /// Gives `read` the index, if there is one. Also returns how many records that covers.
    pub fn read<T: Default>(
        &self,
        read: impl FnOnce(&View) -> Result<T, TablesError>,
    ) -> Result<(u64, T), Error> {
        let Some(view) = self.index.get().map(Index::view) else { return Ok((0, T::default())) };
        Ok((covered(&view), read(&view).map_err(|error| self.explain(error))?))
    }

    /// Adds rows to each table, with which the index covers so many durable records. Calls must not overlap.
    pub fn add<const TABLES: usize>(&self, records: u64, tables: [Vec<Row>; TABLES]) -> Result<(), Error> {
        let note = self.note(records)?;
        let add = || {
            if self.index.get().is_none() {
                _ = self.index.set(Index::create(Arc::new(RealDisk::open(&self.folder)?), TABLES as u8)?);
            }
            let mut load = self.index.get().expect("it has just been made").load()?;
            for (table, mut rows) in (0..).zip(tables) {
                rows.sort_unstable();
                load.add(
                    table,
                    rows.into_iter().map(|(key, value)| Ok::<_, TablesError>((key, Some(value)))),
                )?;
            }
            load.commit(&note)
        };
        add().map_err(|error| self.explain(error))
    }

    /// Waits for the index's files to be merged. Closing abandons that, and many files make every look-up slow.
    pub fn finish_merges(&self) -> Result<(), Error> {
        self.index.get().map_or(Ok(()), Index::finish_merges).map_err(|error| self.explain(error))
    }

    /// Waits until the index is found to be damaged. Only the next opening makes it again.
    pub async fn damage(&self) -> Error {
        Error::DamagedIndex(self.damage.wait().await.clone())
    }

    fn fits(&self, view: &View) -> bool {
        covered(view) > 0 && self.note(covered(view)).is_ok_and(|note| note == view.note())
    }

    fn note(&self, records: u64) -> tallyline_store::Result<Vec<u8>> {
        Ok([&records.to_be_bytes(), &self.log.attachment(records - 1)?[..]].concat())
    }

    fn explain(&self, error: TablesError) -> Error {
        match error {
            TablesError::Damaged(how)
                if std::fs::remove_dir_all(&self.folder).is_ok() || !self.folder.exists() =>
            {
                _ = self.damage.set(how.clone());
                Error::DamagedIndex(how)
            }
            error => Error::Index(error),
        }
    }
}

fn covered(view: &View) -> u64 {
    view.note().first_chunk().map_or(0, |&bytes| u64::from_be_bytes(bytes))
}
