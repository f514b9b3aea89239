//! A sorted map whose newest rows are in memory and the rest on disk.
//!
//! A checkpoint moves a row from `open` to `frozen`, and drops it from there only once the disk has it. A reader looks
//! in that order, so it never misses one. Nobody holds the lock while waiting for the disk.
//!
//! The writer may also leave rows to be made later, by another thread. Whoever looks for such rows first makes any that are
//! left, so nobody can tell the difference.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::wire;
use tallyline_store::{Direction, Load};

use super::layer::{Layer, first};
use crate::error::{Error, Result};

const FIRST_PAGE_ROWS: usize = 16;
const MAX_PAGE_ROWS: usize = 4096;
/// The writer makes deferred rows itself once this many lots of them wait.
const MAX_DEFERRED: usize = 256;

/// Makes or hides some rows.
type Deferred<const N: usize, V> = Box<dyn FnOnce(&Table<N, V>) + Send>;

/// What a table can hold.
pub(crate) trait Value: Clone + Serialize + DeserializeOwned {}
impl<T: Clone + Serialize + DeserializeOwned> Value for T {}

/// Keys are `N` numbers, compared in order.
pub(crate) struct Table<const N: usize, V> {
    layers: RwLock<Layers<N, V>>,
    deferred: Mutex<Vec<Deferred<N, V>>>,
    /// Held from taking deferred rows until they are in the open layer.
    settling: Mutex<()>,
    disk: Arc<tallyline_store::Index>,
    number: u8,
}

struct Layers<const N: usize, V> {
    open: Layer<N, V>,
    frozen: Arc<Layer<N, V>>,
}

/// What a checkpoint needs of a table.
pub(crate) trait Layered {
    /// Sets aside the rows in memory. Those that were last set aside must have been dropped.
    fn freeze(&self);
    /// Adds the rows that were set aside to a load.
    fn add_frozen(&self, load: &mut Load) -> Result<()>;
    /// Frees their memory, once the load has been committed.
    fn drop_frozen(&self);
}

impl<const N: usize, V: Value> Table<N, V> {
    /// The table that has this number on disk.
    pub fn new(disk: &Arc<tallyline_store::Index>, number: u8) -> Self {
        let layers = RwLock::new(Layers { open: Layer::new(), frozen: Arc::new(Layer::new()) });
        Self { layers, deferred: Mutex::default(), settling: Mutex::default(), disk: disk.clone(), number }
    }

    /// How many rows have changed since the last freeze.
    pub fn changed(&self) -> usize {
        self.layers.read().open.len()
    }

    pub fn insert(&self, rows: impl IntoIterator<Item = ([u64; N], V)>) {
        let mut layers = self.layers.write();
        rows.into_iter().for_each(|(key, value)| layers.open.insert(key, value));
    }

    /// Adds rows whose keys start with a hash, that are as good as any other with their key, and that only [`Self::scan`] looks for.
    pub fn scatter(&self, rows: impl IntoIterator<Item = ([u64; N], V)>) {
        let mut layers = self.layers.write();
        rows.into_iter().for_each(|(key, value)| layers.open.pile(key, value));
    }

    /// [`Self::scatter`], with the work left to [`Self::settle`].
    pub fn defer(&self, rows: impl FnOnce() -> Vec<([u64; N], V)> + Send + 'static) {
        self.leave(Box::new(|table| table.scatter(rows())));
    }

    /// Leaves it to [`Self::settle`] to remove rows that a checkpoint has probably seen. That reads nothing, and always leaves a mark.
    pub fn defer_hiding(&self, keys: impl FnOnce() -> Vec<[u64; N]> + Send + 'static) {
        self.leave(Box::new(|table| {
            let (keys, mut layers) = (keys(), table.layers.write());
            for key in keys {
                layers.open.remove(&key);
                layers.open.hide(key);
            }
        }));
    }

    fn leave(&self, work: Deferred<N, V>) {
        let mut deferred = self.deferred.lock();
        deferred.push(work);
        if deferred.len() >= MAX_DEFERRED {
            drop(deferred);
            self.settle();
        }
    }

    /// Returns once every row that has been deferred so far is in the table. Says whether this call made any.
    pub fn settle(&self) -> bool {
        let _turn = self.settling.lock();
        let deferred = std::mem::take(&mut *self.deferred.lock());
        let is_any = !deferred.is_empty();
        deferred.into_iter().for_each(|work| work(self));
        is_any
    }

    /// Removes a row that only [`Self::scan`] looks for. Only the one writer may call it.
    pub fn remove(&self, key: [u64; N]) -> Result<()> {
        self.settle();
        self.layers.write().open.remove(&key);
        // Most rows are removed before a checkpoint has seen them, and leave nothing behind.
        if !self.scan(key..=key, Direction::Ascending, 1)?.is_empty() {
            self.layers.write().open.hide(key);
        }
        Ok(())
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
        drop(layers);
        let stored = self.disk.view().get(self.number, &encode_key(key))?;
        stored.map(|bytes| Ok(look(&decode_value(&bytes)?))).transpose()
    }

    /// Changes a row that exists. Only the one writer may call it.
    pub fn update<T>(&self, key: [u64; N], change: impl FnOnce(&mut V) -> T) -> Result<T> {
        self.update_or(key, || Err(Error::DamagedIndex), change)
    }

    /// The same for a row that `new` makes if need be.
    pub fn update_or<T>(
        &self,
        key: [u64; N],
        new: impl FnOnce() -> Result<V>,
        change: impl FnOnce(&mut V) -> T,
    ) -> Result<T> {
        if let Some(value) = self.layers.write().open.get_mut(&key) {
            return Ok(change(value));
        }
        let mut value = self.get(key)?.map_or_else(new, Ok)?;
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
        self.settle();
        let mut found = BTreeMap::new();
        let layers = self.layers.read();
        let mut hidden = BTreeSet::from_iter(layers.open.hidden(&range));
        let frozen = layers.frozen.range(&range, direction, limit.saturating_add(hidden.len()));
        found.extend(frozen.filter(|(key, _)| !hidden.contains(key)));
        found.extend(layers.open.range(&range, direction, limit));
        hidden.extend(layers.frozen.hidden(&range));
        drop(layers);
        let [start, end] = [*range.start(), *range.end()].map(encode_key);
        let view = self.disk.view();
        let stored: Vec<_> = match view.few(self.number, &start[..]..=&end[..])? {
            Some(few) => few.collect(),
            None => {
                let rows = view.scan(self.number, &start[..]..=&end[..], direction);
                rows.take(limit.saturating_add(hidden.len())).collect::<std::result::Result<_, _>>()?
            }
        };
        for (key, value) in stored {
            let key = decode_key(&key)?;
            if !hidden.contains(&key) {
                found.entry(key).or_insert(decode_value(&value)?);
            }
        }
        Ok(first(found.into_iter(), direction, limit).collect())
    }
}

impl<const N: usize, V: Value> Layered for Table<N, V> {
    fn freeze(&self) {
        self.settle();
        let mut layers = self.layers.write();
        assert!(layers.frozen.len() == 0, "one checkpoint at a time");
        layers.frozen = Arc::new(std::mem::replace(&mut layers.open, Layer::new()));
    }

    fn add_frozen(&self, load: &mut Load) -> Result<()> {
        let frozen = self.layers.read().frozen.clone();
        load.add(
            self.number,
            frozen.changes().map(|(key, value)| Ok((encode_key(*key), value.map(encode_value)))),
        )
    }

    fn drop_frozen(&self) {
        let _freed_after_unlocking =
            std::mem::replace(&mut self.layers.write().frozen, Arc::new(Layer::new()));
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
