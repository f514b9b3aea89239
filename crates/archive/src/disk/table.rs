//! A sorted map whose newest rows are in memory and the rest in fjall.
//!
//! Rows reach fjall only by bulk ingestion, which skips its write-ahead log and its memtable: our journal
//! already is the one, and `open` the other. A row moves from `open` to `frozen` to disk, and is in the next
//! place before it leaves the last, so a reader that looks in that order never misses it.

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

use crate::error::{Error, Result};

/// What a table can hold.
pub(crate) trait Value: Clone + Serialize + DeserializeOwned {}
impl<T: Clone + Serialize + DeserializeOwned> Value for T {}

type Rows<const N: usize, V> = BTreeMap<[u64; N], V>;

/// Keys are `N` numbers, compared in order.
pub(crate) struct Table<const N: usize, V> {
    memory: RwLock<Memory<N, V>>,
    disk: Keyspace,
}

struct Memory<const N: usize, V> {
    open: Rows<N, V>,
    frozen: Arc<Rows<N, V>>,
}

/// Which end of a range a scan starts from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Ascending,
    Descending,
}

/// The two steps of a checkpoint.
pub(crate) trait Layered {
    /// Sets aside the rows in memory. The last [`Self::ingest`] must have finished.
    fn freeze(&self);
    /// Makes the rows that were set aside durable, and frees their memory.
    fn ingest(&self) -> Result<()>;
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
        let memory = RwLock::new(Memory { open: Rows::new(), frozen: Arc::default() });
        Ok(Self { memory, disk: database.keyspace(name, options)? })
    }

    /// How many rows have changed since the last freeze.
    pub fn changed(&self) -> usize {
        self.memory.read().open.len()
    }

    pub fn insert(&self, rows: impl IntoIterator<Item = ([u64; N], V)>) {
        self.memory.write().open.extend(rows);
    }

    pub fn get(&self, key: [u64; N]) -> Result<Option<V>> {
        self.inspect(key, V::clone)
    }

    /// Looks at a row without copying it.
    pub fn inspect<T>(&self, key: [u64; N], look: impl FnOnce(&V) -> T) -> Result<Option<T>> {
        let memory = self.memory.read();
        if let Some(value) = memory.open.get(&key).or_else(|| memory.frozen.get(&key)) {
            return Ok(Some(look(value)));
        }
        drop(memory);
        self.disk.get(encode_key(key))?.map(|bytes| Ok(look(&decode_value(&bytes)?))).transpose()
    }

    /// Changes a row that exists. Only the one writer may call it.
    pub fn update(&self, key: [u64; N], change: impl FnOnce(&mut V)) -> Result<()> {
        if let Some(value) = self.memory.write().open.get_mut(&key) {
            change(value);
            return Ok(());
        }
        let mut value = self.get(key)?.ok_or(Error::DamagedIndex)?;
        change(&mut value);
        self.insert([(key, value)]);
        Ok(())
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
        let mut found = Rows::new();
        let memory = self.memory.read();
        for layer in [&*memory.frozen, &memory.open] {
            let rows = direction.take(layer.range(range.clone()), limit);
            found.extend(rows.map(|(key, value)| (*key, value.clone())));
        }
        drop(memory);
        for row in
            direction.take(self.disk.range(encode_key(*range.start())..=encode_key(*range.end())), limit)
        {
            let (key, value) = row.into_inner()?;
            found.entry(decode_key(&key)?).or_insert(decode_value(&value)?);
        }
        Ok(direction.take(found.into_iter(), limit).collect())
    }
}

impl<const N: usize, V: Value> Layered for Table<N, V> {
    fn freeze(&self) {
        let mut memory = self.memory.write();
        assert!(memory.frozen.is_empty(), "one checkpoint at a time");
        memory.frozen = Arc::new(std::mem::take(&mut memory.open));
    }

    fn ingest(&self) -> Result<()> {
        let frozen = self.memory.read().frozen.clone();
        if !frozen.is_empty() {
            let mut ingestion = self.disk.start_ingestion()?;
            for (key, value) in frozen.iter() {
                ingestion.write(key.map(u64::to_be_bytes).as_flattened(), &*encode_value(value))?;
            }
            ingestion.finish()?;
        }
        self.memory.write().frozen = Arc::default();
        Ok(())
    }
}

impl Direction {
    fn take<T>(self, mut rows: impl DoubleEndedIterator<Item = T>, limit: usize) -> impl Iterator<Item = T> {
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
