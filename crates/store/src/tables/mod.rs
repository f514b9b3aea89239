//! Ordered tables that are written together, and that show all that was written or say that they are damaged.
//!
//! A write goes to a [`Log`], and stays in memory. A checkpoint loads those rows into an [`Index`] and empties the log.
//!
//! A log alone cannot tell a damaged end from a write that a crash cut short. So before a write returns, the log's length
//! is also noted beside it. A log that is shorter than its note has lost a write that someone may have acted on,
//! and is refused as it stands.

mod batch;
mod folder;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound::Included;
use std::ops::RangeInclusive;
use std::path::Path;

use parking_lot::{Mutex, RwLock};

pub use self::batch::Batch;
use crate::folder::sync_folders;
use crate::index::{Direction, Index, Result};
use crate::log::Log;
use crate::record::MAX_PAYLOAD_BYTES;
use crate::segment::MAX_RECORDS;

/// The rows of one table that have changed since the last checkpoint. `None` hides an older value.
type Recent = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// The head of each record of a batch but the last. What a peer sends can make a batch longer than one record.
const CONTINUED: &[u8] = b"+";

/// What a folder of tables holds, and how much memory it may use.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// A table is known by its place in this list.
    pub names: &'static [&'static str],
    /// How long the log grows before a checkpoint. Its rows take a few times as much memory.
    pub log_bytes: u64,
}

/// Any thread may read while another writes, and sees only what is durable.
pub struct Tables {
    layout: Layout,
    recent: RwLock<Vec<Recent>>,
    index: Index,
    /// Its lock is the turn to write. It is last because it also locks the folder.
    log: Mutex<Log>,
}

impl Tables {
    /// Opens the tables in `folder`, or makes them if it is absent or empty.
    pub fn open(folder: &Path, layout: Layout) -> Result<Self> {
        let (index, mut log) =
            folder::open(folder, layout.names.len().try_into().expect("there are few tables"))?;
        let recent = replay(&mut log, layout)?;
        // What a killed predecessor wrote or named may be neither durable nor noted, and is about to be shown.
        sync_folders(folder)?;
        fs::File::open(folder.join(".."))?.sync_all()?;
        log.owe(log.next())?;
        Ok(Self { layout, recent: RwLock::new(recent), index, log: Mutex::new(log) })
    }

    /// A row's value.
    pub fn get(&self, table: u8, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        // A row leaves memory only once the index has it.
        let recent = self.recent.read()[usize::from(table)].get(key.as_ref()).cloned();
        recent.map_or_else(|| self.index.view().get(table, key.as_ref()), Ok)
    }

    /// The key and value of the first row in a range, which must not end before it starts.
    pub fn first(&self, table: u8, keys: RangeInclusive<&[u8]>) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        let recent = &self.recent.read()[usize::from(table)];
        let mut newer = recent.range::<[u8], _>((Included(*keys.start()), Included(*keys.end())));
        let newer = newer.find_map(|(key, value)| value.as_ref().map(|value| (key.clone(), value.clone())));
        // Scan the index only up to the row found in memory, however many removed rows lie beyond it.
        let end = newer.as_ref().map_or(*keys.end(), |(key, _)| key);
        let older = (self.index.view().scan(table, *keys.start()..=end, Direction::Ascending))
            .find(|row| !row.as_ref().is_ok_and(|(key, _)| recent.contains_key(key)));
        Ok(older.transpose()?.into_iter().chain(newer).min())
    }

    /// Makes a batch durable, and then visible. After an error it may have been written or not, so open the tables again.
    pub fn write(&self, batch: &Batch) -> Result<()> {
        let mut log = self.log.lock();
        // The log stays within one file, so that no part of it can go missing but its end.
        if log.bytes() >= self.layout.log_bytes || log.next() - log.first() >= MAX_RECORDS / 2 {
            self.checkpoint(&mut log)?;
        }
        let mut parts = batch.0.chunks(MAX_PAYLOAD_BYTES);
        let last = parts.next_back().unwrap_or_default();
        parts.try_for_each(|part| log.append(CONTINUED, &[part]).map(drop))?;
        let number = log.append(&[], &[last])?;
        log.sync()?;
        // A crash here leaves a write that is whole and was shown to nobody. The next start notes it.
        log.owe(number + 1)?;
        apply(&mut self.recent.write(), &batch.0).expect("a batch names tables of this layout");
        Ok(())
    }

    fn checkpoint(&self, log: &mut Log) -> Result<()> {
        let mut load = self.index.load()?;
        for (table, rows) in (0..).zip(&*self.recent.read()) {
            load.add(table, rows.iter().map(|(key, value)| Result::Ok((key, value.as_ref()))))?;
        }
        load.commit(&log.next().to_le_bytes())?;
        // A crash here leaves rows in both, and they agree.
        log.reset(log.next())?;
        let empty = vec![Recent::new(); self.layout.names.len()];
        let _freed_after_unlocking = std::mem::replace(&mut *self.recent.write(), empty);
        Ok(())
    }
}

/// Applies every whole batch, and drops the start of one that a crash cut short.
fn replay(log: &mut Log, layout: Layout) -> Result<Vec<Recent>> {
    let (mut recent, mut batch, mut whole) =
        (vec![Recent::new(); layout.names.len()], Vec::new(), log.first());
    for number in log.first()..log.next() {
        let record = log.reader().read(number)?;
        batch.extend_from_slice(&record.payload);
        if record.head != CONTINUED {
            apply(&mut recent, &std::mem::take(&mut batch)).ok_or(crate::error::Error::Corrupt { number })?;
            whole = number + 1;
        }
    }
    if whole < log.next() {
        log.truncate(whole)?;
    }
    Ok(recent)
}

fn apply(recent: &mut [Recent], mut batch: &[u8]) -> Option<()> {
    while !batch.is_empty() {
        let (table, key, value) = batch::take_change(&mut batch)?;
        recent.get_mut(usize::from(table))?.insert(key.into(), value.map(Vec::from));
    }
    Some(())
}
