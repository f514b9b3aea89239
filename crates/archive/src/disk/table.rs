//! A sorted map whose newest rows are in memory and the rest in fjall.
//!
//! Rows reach fjall only by bulk ingestion, which skips its write-ahead log and its memtable: our journal
//! already is the one, and `open` the other. A row moves from `open` to `frozen` to `disk`, each time under the
//! one lock, so a reader never misses it. Nobody holds that lock while waiting for the disk.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions};
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::wire;
use tallyline_store::make_room_to_ingest;

use super::layer::Layer;
use super::snapshot::Snapshot;
use crate::error::{Error, Result};

const FIRST_PAGE_ROWS: usize = 16;
const MAX_PAGE_ROWS: usize = 4096;

/// What a table can hold.
pub(crate) trait Value: Clone + Serialize + DeserializeOwned {}
impl<T: Clone + Serialize + DeserializeOwned> Value for T {}

/// Keys are `N` numbers, compared in order.
pub(crate) struct Table<const N: usize, V> {
    layers: RwLock<Layers<N, V>>,
    keyspace: Keyspace,
    database: Database,
}

struct Layers<const N: usize, V> {
    open: Layer<N, V>,
    frozen: Arc<Layer<N, V>>,
    disk: Arc<Snapshot>,
}

/// Which end of a range a scan starts from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Ascending,
    Descending,
}

/// What a checkpoint needs of a table.
pub(crate) trait Layered {
    /// Sets aside the rows in memory. The last [`Self::ingest`] must have finished.
    fn freeze(&self);
    /// Makes the rows that were set aside durable, and frees their memory.
    fn ingest(&self) -> Result<()>;
    /// The highest key on disk, or no bytes if there is none.
    fn last_key(&self) -> Result<Vec<u8>>;
    /// Whether the disk still has what [`Self::last_key`] once gave.
    fn has_key(&self, key: &[u8]) -> Result<bool>;
}

impl<const N: usize, V: Value> Table<N, V> {
    /// Bloom filters pay only in a table that is often asked for a key that it lacks.
    pub fn open(database: &Database, name: &str, with_filters: bool) -> Result<Self> {
        let options = || {
            // Keys are hashes, which do not compress. Partitions keep a cold lookup to a few small reads.
            let options = KeyspaceCreateOptions::default()
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
                .index_block_partitioning_policy(PartitioningPolicy::all(true));
            if with_filters { options } else { options.filter_policy(FilterPolicy::disabled()) }
        };
        let keyspace = database.keyspace(name, options)?;
        let disk = Arc::new(Snapshot::of(&keyspace));
        Ok(Self {
            layers: RwLock::new(Layers { open: Layer::new(), frozen: Arc::new(Layer::new()), disk }),
            keyspace,
            database: database.clone(),
        })
    }

    /// How many rows have changed since the last freeze.
    pub fn changed(&self) -> usize {
        self.layers.read().open.len()
    }

    pub fn insert(&self, rows: impl IntoIterator<Item = ([u64; N], V)>) {
        let mut layers = self.layers.write();
        rows.into_iter().for_each(|(key, value)| layers.open.insert(key, value));
    }

    /// Adds rows whose keys start with a hash, that never change, and that only [`Self::scan`] looks for.
    pub fn scatter(&self, rows: impl IntoIterator<Item = ([u64; N], V)>) {
        let mut layers = self.layers.write();
        rows.into_iter().for_each(|(key, value)| layers.open.pile(key, value));
    }

    pub fn get(&self, key: [u64; N]) -> Result<Option<V>> {
        self.inspect(key, V::clone)
    }

    /// Looks at a row without copying it.
    pub fn inspect<T>(&self, key: [u64; N], look: impl FnOnce(&V) -> T) -> Result<Option<T>> {
        let layers = self.layers.read();
        if let Some(value) = layers.open.get(&key).or_else(|| layers.frozen.get(&key)) {
            return Ok(Some(look(value)));
        }
        let disk = layers.disk.clone();
        drop(layers);
        disk.get(&encode_key(key))?.map(|bytes| Ok(look(&decode_value(&bytes)?))).transpose()
    }

    /// Changes a row that exists. Only the one writer may call it.
    pub fn update<T>(&self, key: [u64; N], change: impl FnOnce(&mut V) -> T) -> Result<T> {
        if let Some(value) = self.layers.write().open.get_mut(&key) {
            return Ok(change(value));
        }
        let mut value = self.get(key)?.ok_or(Error::DamagedIndex)?;
        let result = change(&mut value);
        self.insert([(key, value)]);
        Ok(result)
    }

    /// Every row of a range, ascending, read as it is needed.
    pub fn walk(&self, range: RangeInclusive<[u64; N]>) -> impl Iterator<Item = Result<([u64; N], V)>> {
        let (mut from, mut limit, mut page) = (Some(*range.start()), FIRST_PAGE_ROWS, Vec::new().into_iter());
        std::iter::from_fn(move || {
            if page.len() == 0 {
                let mut rows = match self.scan(from.take()?..=*range.end(), Direction::Ascending, limit + 1) {
                    Ok(rows) => rows,
                    Err(error) => return Some(Err(error)),
                };
                from = rows.drain(limit.min(rows.len())..).next().map(|(key, _)| key);
                (page, limit) = (rows.into_iter(), MAX_PAGE_ROWS.min(4 * limit));
            }
            page.next().map(Ok)
        })
    }

    /// The first `limit` rows of a range.
    pub fn scan(
        &self,
        range: RangeInclusive<[u64; N]>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<([u64; N], V)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let mut found = BTreeMap::new();
        let layers = self.layers.read();
        found.extend(
            [&*layers.frozen, &layers.open].into_iter().flat_map(|it| it.range(&range, direction, limit)),
        );
        let disk = layers.disk.clone();
        drop(layers);
        for row in direction.take(disk.range(encode_key(*range.start())..=encode_key(*range.end())), limit) {
            let (key, value) = row?;
            found.entry(decode_key(&key)?).or_insert(decode_value(&value)?);
        }
        Ok(direction.take(found.into_iter(), limit).collect())
    }
}

impl<const N: usize, V: Value> Layered for Table<N, V> {
    fn freeze(&self) {
        let mut layers = self.layers.write();
        assert!(layers.frozen.len() == 0, "one checkpoint at a time");
        layers.frozen = Arc::new(std::mem::replace(&mut layers.open, Layer::new()));
    }

    fn ingest(&self) -> Result<()> {
        let frozen = self.layers.read().frozen.clone();
        if frozen.len() > 0 {
            make_room_to_ingest(&self.database, &self.keyspace)?;
            let mut ingestion = self.keyspace.start_ingestion()?;
            for (key, value) in frozen.sorted() {
                ingestion.write(key.map(u64::to_be_bytes).as_flattened(), &*encode_value(value))?;
            }
            ingestion.finish()?;
        }
        let disk = Arc::new(Snapshot::of(&self.keyspace));
        let mut layers = self.layers.write();
        layers.frozen = Arc::new(Layer::new());
        let superseded = std::mem::replace(&mut layers.disk, disk);
        // Freeing the rows and deleting merged files are slow, so they come after the lock.
        drop(layers);
        drop((frozen, superseded));
        Ok(())
    }

    fn last_key(&self) -> Result<Vec<u8>> {
        Ok(self
            .keyspace
            .last_key_value()
            .map(|row| row.key())
            .transpose()?
            .map_or(Vec::new(), |key| key.to_vec()))
    }

    fn has_key(&self, key: &[u8]) -> Result<bool> {
        Ok(key.is_empty() || self.keyspace.contains_key(key)?)
    }
}

impl Direction {
    pub(super) fn take<T>(
        self,
        mut rows: impl DoubleEndedIterator<Item = T>,
        limit: usize,
    ) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || if self == Self::Ascending { rows.next() } else { rows.next_back() })
            .take(limit)
    }
}

fn encode_key<const N: usize>(key: [u64; N]) -> Vec<u8> {
    key.map(u64::to_be_bytes).as_flattened().to_vec()
}

fn decode_key<const N: usize>(bytes: &[u8]) -> Result<[u64; N]> {
    let words: [[u8; 8]; N] = bytes.as_chunks().0.try_into().map_err(|_| Error::DamagedIndex)?;
    Ok(words.map(u64::from_be_bytes))
}

fn encode_value<V: Value>(value: &V) -> Bytes {
    if size_of::<V>() == 0 { Bytes::new() } else { wire::encode(value) }
}

fn decode_value<V: Value>(bytes: &[u8]) -> Result<V> {
    wire::decode(bytes).map_err(|_| Error::DamagedIndex)
}
