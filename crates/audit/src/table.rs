//! An ordered table of any size, for what can be worked out again from signed output.
//!
//! It is only ever loaded in bulk. The store writes a load as new files, syncs them, and then names them all in
//! one rename. So after a crash a kept table has the whole of a load or none of it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::wire;
use tallyline_store::{create_folder_durably, find_damage, make_room_to_ingest, sync_folders};
use tempfile::TempDir;

use crate::error::Error;

const CACHE_BYTES: u64 = 64 << 20;
/// A temporary table stays in memory until it has this many rows.
const MEMORY_ROWS: usize = 16_384;

/// A key, and its new value, or `None` to remove it.
pub(crate) type Row = (Slice, Option<Slice>);

pub(crate) struct Table {
    /// All of a temporary table, until it has a store.
    memory: BTreeMap<Slice, Slice>,
    store: Option<(Keyspace, Database)>,
    /// Where a kept table lives. Nothing is made there before the first load.
    home: Option<PathBuf>,
    /// Last, so that the store is closed before its files go.
    temporary: Option<TempDir>,
}

pub(crate) fn row(key: &[u8], value: &impl Serialize) -> Row {
    (key.into(), Some(Slice::from(&*wire::encode(value))))
}

impl Table {
    pub fn temporary() -> Self {
        Self { memory: BTreeMap::new(), store: None, home: None, temporary: None }
    }

    /// The caller must hold a lock that covers `home`. A table that is damaged is started afresh.
    pub fn kept(home: &Path) -> Result<Self, Error> {
        let mut table = Self { home: Some(home.to_owned()), ..Self::temporary() };
        if matches!(find_damage(home), Ok(None)) {
            table.store = open(home).ok();
        }
        if table.store.is_none() {
            table.clear()?;
        }
        Ok(table)
    }

    pub fn is_kept(&self) -> bool {
        self.home.is_some()
    }

    pub fn clear(&mut self) -> Result<(), Error> {
        (self.memory, self.store, self.temporary) = (BTreeMap::new(), None, None);
        let Some(home) = self.home.as_ref().filter(|home| home.exists()) else { return Ok(()) };
        // Renamed first, so that a crash cannot leave half a table under its name.
        let discarded = home.with_extension("discarded");
        let _ = std::fs::remove_dir_all(&discarded);
        let removed = std::fs::rename(home, &discarded).and_then(|()| std::fs::remove_dir_all(&discarded));
        removed.map_err(Error::file(home))
    }

    pub fn get<V: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<V>, Error> {
        let found = match &self.store {
            Some((keyspace, _)) => keyspace.get(key)?,
            None => self.memory.get(key).cloned(),
        };
        found.as_deref().map(decode).transpose()
    }

    /// Visits the values of a range of keys, in order.
    pub fn scan<V: DeserializeOwned>(
        &self,
        keys: Range<&[u8]>,
        mut visit: impl FnMut(V) -> Result<(), Error>,
    ) -> Result<(), Error> {
        match &self.store {
            Some((keyspace, _)) => keyspace.range(keys).try_for_each(|row| visit(decode(&row.value()?)?)),
            None => (self.memory.iter().filter(|(key, _)| keys.contains(&&key[..])))
                .try_for_each(|(_, value)| visit(decode(value)?)),
        }
    }

    /// The keys must ascend strictly.
    pub fn load(&mut self, mut rows: impl Iterator<Item = Result<Row, Error>>) -> Result<(), Error> {
        while self.home.is_none() && self.store.is_none() && self.memory.len() < MEMORY_ROWS {
            match rows.next().transpose()? {
                Some((key, Some(value))) => self.memory.insert(key, value),
                Some((key, None)) => self.memory.remove(&key),
                None => return Ok(()),
            };
        }
        let store = self.store.take().map_or_else(|| self.create(), Ok)?;
        let (keyspace, database) = self.store.insert(store);
        make_room_to_ingest(database, keyspace)?;
        if !self.memory.is_empty() {
            let held = std::mem::take(&mut self.memory).into_iter();
            ingest(keyspace, held.map(|(key, value)| Ok((key, Some(value)))))?;
        }
        ingest(keyspace, rows)
    }

    fn create(&mut self) -> Result<(Keyspace, Database), Error> {
        let folder = match &self.home {
            Some(home) => home,
            None => self.temporary.insert(TempDir::with_prefix("tallyline-").map_err(Error::Scratch)?).path(),
        };
        Ok(open(folder)?)
    }
}

fn open(folder: &Path) -> fjall::Result<(Keyspace, Database)> {
    create_folder_durably(folder)?;
    let database = Database::builder(folder).cache_size(CACHE_BYTES).worker_threads(1).open()?;
    // Keys are mostly hashes, which do not compress. Filters and indexes come and go through the cache in
    // small parts, since whole ones would grow with the table.
    let options = || {
        KeyspaceCreateOptions::default()
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
            .filter_block_partitioning_policy(PartitioningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .filter_block_pinning_policy(PinningPolicy::all(false))
    };
    let keyspace = database.keyspace("rows", options)?;
    sync_folders(folder)?;
    Ok((keyspace, database))
}

fn ingest(keyspace: &Keyspace, rows: impl Iterator<Item = Result<Row, Error>>) -> Result<(), Error> {
    let mut ingestion = keyspace.start_ingestion()?;
    for row in rows {
        match row? {
            (key, Some(value)) => ingestion.write(key, value)?,
            (key, None) => ingestion.write_tombstone(key)?,
        }
    }
    Ok(ingestion.finish()?)
}

fn decode<V: DeserializeOwned>(bytes: &[u8]) -> Result<V, Error> {
    wire::decode(bytes).map_err(|reason| Error::Index(io::Error::other(reason).into()))
}
