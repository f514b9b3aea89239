//! An index of what can be worked out again from signed output. It may be kept between runs, or temporary.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::wire;
use tallyline_store::{Direction, Load, RealDisk, TablesError};
use tempfile::TempDir;

use crate::error::Error;

/// Begins the note. An index with another layout is made again.
const LAYOUT: &[u8] = b"audit index 2\n";

/// Nothing is made on disk before the first load.
pub(crate) struct Index {
    tables: u8,
    stored: Option<tallyline_store::Index>,
    home: Option<PathBuf>,
    /// Last, so that the index is closed before its files go.
    temporary: Option<TempDir>,
}

impl Index {
    pub fn temporary(tables: u8) -> Self {
        Self { tables, stored: None, home: None, temporary: None }
    }

    /// The caller must hold a lock that covers `home`. An index that cannot be opened is started afresh.
    pub fn kept(home: &Path, tables: u8) -> Self {
        let disk = home.exists().then(|| RealDisk::open(home).ok()).flatten();
        let stored = disk.and_then(|disk| tallyline_store::Index::open(Arc::new(disk), tables).ok());
        Self { tables, stored, home: Some(home.to_owned()), temporary: None }
    }

    pub fn is_kept(&self) -> bool {
        self.home.is_some()
    }

    /// The files are replaced at the next load, and until then are as true as they were.
    pub fn clear(&mut self) {
        self.stored = None;
    }

    /// What the last load said, unless there was none or it does not decode.
    pub fn note<V: DeserializeOwned>(&self) -> Option<V> {
        decode(self.stored.as_ref()?.view().note().strip_prefix(LAYOUT)?).ok()
    }

    pub fn get<V: DeserializeOwned>(&self, table: u8, key: &[u8]) -> Result<Option<V>, Error> {
        let Some(stored) = &self.stored else { return Ok(None) };
        stored.view().get(table, key)?.as_deref().map(decode).transpose()
    }

    /// The values of the keys up to `last`, in order.
    pub fn up_to<V: DeserializeOwned>(
        &self,
        table: u8,
        last: &[u8],
    ) -> impl Iterator<Item = Result<V, Error>> {
        let rows = self
            .stored
            .iter()
            .flat_map(move |it| it.view().scan(table, &[][..]..=last, Direction::Ascending));
        rows.map(|row| decode(&row?.1))
    }

    /// Writes what `add` adds, and the note, all or nothing.
    pub fn load(
        &mut self,
        note: &impl Serialize,
        add: impl FnOnce(&mut Load) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let stored = self.stored.take().map_or_else(|| self.create(), Ok)?;
        let stored = self.stored.insert(stored);
        let mut load = stored.load()?;
        add(&mut load)?;
        load.commit(&[LAYOUT, &wire::encode(note)].concat())?;
        Ok(stored.finish_merges()?)
    }

    fn create(&mut self) -> Result<tallyline_store::Index, Error> {
        let folder = match &self.home {
            Some(home) => home,
            None => self.temporary.insert(TempDir::with_prefix("tallyline-").map_err(Error::Scratch)?).path(),
        };
        let disk = RealDisk::open(folder).map_err(Error::file(folder))?;
        Ok(tallyline_store::Index::create(Arc::new(disk), self.tables)?)
    }
}

fn decode<V: DeserializeOwned>(bytes: &[u8]) -> Result<V, Error> {
    wire::decode(bytes).map_err(|_| TablesError::Damaged("a row does not decode".into()).into())
}
