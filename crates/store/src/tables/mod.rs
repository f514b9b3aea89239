//! Ordered tables that are written together, and that show all that was written or say that they are damaged.
//!
//! fjall's own journal cannot promise that (see [`crate::find_damage`]), so a write goes to a [`Log`] instead, whose checksums
//! cover each record's place, and stays in memory. A checkpoint ingests those rows into fjall and empties the log.
//!
//! A log alone cannot tell a damaged end from a write that a crash cut short. So before a write returns, the log's length
//! is also noted beside it. A log that is shorter than its note has lost a write that someone may have acted on,
//! and is refused as it stands.

mod batch;
mod error;
mod folder;

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use fjall::{Database, Keyspace, Slice};
use parking_lot::{Mutex, RwLock};

pub use self::batch::Batch;
pub use self::error::TablesError;
use self::folder::{check, create, is_vacant, keyspaces, open_database, open_log};
use crate::segment::MAX_RECORDS;
use crate::{Log, MAX_PAYLOAD_BYTES, make_room_to_ingest, sync_folders};

type Result<T> = std::result::Result<T, TablesError>;
/// The rows of one table that have changed since the last checkpoint. `None` hides an older value.
type Recent = BTreeMap<Slice, Option<Slice>>;

/// The head of each record of a batch but the last. What a peer sends can make a batch longer than one record.
const CONTINUED: &[u8] = b"+";

/// What a folder of tables holds, and how much memory it may use.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// A table is known by its place in this list.
    pub names: &'static [&'static str],
    /// For rows that were read from disk.
    pub cache_bytes: u64,
    /// How long the log grows before a checkpoint. Its rows take a few times as much memory.
    pub log_bytes: u64,
}

/// Any thread may read while another writes, and sees only what is durable.
pub struct Tables {
    layout: Layout,
    recent: RwLock<Vec<Recent>>,
    keyspaces: Vec<Keyspace>,
    database: Database,
    /// Its lock is the turn to write. It is last because it also locks the folder.
    log: Mutex<Log>,
}

impl Tables {
    /// Opens the tables in `folder`, or makes them if it is absent or empty.
    pub fn open(folder: &Path, layout: Layout) -> Result<Self> {
        if is_vacant(folder)? {
            create(folder, layout)?;
        }
        let mut log = open_log(check(folder)?)?;
        let recent = replay(&mut log, layout)?;
        // What a killed predecessor wrote or named may be neither durable nor noted, and is about to be shown.
        sync_folders(folder)?;
        fs::File::open(folder.join(".."))?.sync_all()?;
        log.owe(log.next())?;

        let database = open_database(folder, layout)?;
        if let Some(name) = layout.names.iter().find(|name| !database.keyspace_exists(name)) {
            return Err(TablesError::Damaged(format!("its {name} are gone")));
        }
        let keyspaces = keyspaces(&database, layout)?;
        Ok(Self { layout, recent: RwLock::new(recent), keyspaces, database, log: Mutex::new(log) })
    }

    /// A row's value.
    pub fn get(&self, table: u8, key: impl AsRef<[u8]>) -> Result<Option<Slice>> {
        // A row leaves memory only once fjall has it.
        let recent = self.recent.read()[usize::from(table)].get(key.as_ref()).cloned();
        recent.map_or_else(|| Ok(self.keyspaces[usize::from(table)].get(key)?), Ok)
    }

    /// The key and value of the first row in a range, which must not end before it starts.
    pub fn first(&self, table: u8, keys: RangeInclusive<&[u8]>) -> Result<Option<(Slice, Slice)>> {
        let (recent, keys) = (self.recent.read(), Slice::from(*keys.start())..=Slice::from(*keys.end()));
        let (recent, keyspace) = (&recent[usize::from(table)], &self.keyspaces[usize::from(table)]);
        let newer = recent.range(keys.clone()).find_map(|(key, value)| Some((key.clone(), value.clone()?)));
        let mut older = keyspace.range(keys).map(|row| row.into_inner());
        let older = older.find(|row| !row.as_ref().is_ok_and(|(key, _)| recent.contains_key(key)));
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
        let recent = self.recent.read();
        for (keyspace, rows) in self.keyspaces.iter().zip(&*recent).filter(|(_, rows)| !rows.is_empty()) {
            make_room_to_ingest(&self.database, keyspace)?;
            let mut ingestion = keyspace.start_ingestion()?;
            for (key, value) in rows {
                match value {
                    Some(value) => ingestion.write(key.clone(), value.clone())?,
                    None => ingestion.write_tombstone(key.clone())?,
                }
            }
            ingestion.finish()?;
        }
        drop(recent);
        // A crash up to here leaves some tables ahead of the others, and the whole log to hide that.
        log.reset(log.next())?;
        let empty = vec![Recent::new(); self.keyspaces.len()];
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
            apply(&mut recent, &std::mem::take(&mut batch)).ok_or(crate::Error::Corrupt { number })?;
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
        recent.get_mut(usize::from(table))?.insert(key.into(), value.map(Slice::from));
    }
    Some(())
}
