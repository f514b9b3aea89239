//! The books' rows on disk. The journal is their only log: new rows stay in memory, and another thread adds them to an [`Index`]
//! now and then, with the place in the journal that they reach. A start replays the journal from there.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::{BankIndex, NetworkId, PublicKey, wire};
use tallyline_service::Shutdown;
use tallyline_store::{Direction, Index, TablesError, View};

use super::journal::Place;
use super::sieve::Sieve;
use crate::books::{Key, Memory, Rows, Standing, Table, decode};
use crate::directory::Directory;
use crate::{Error, Result};

/// A checkpoint begins at whichever of these comes first. They bound the memory, and the work of a start after a crash.
const CHECKPOINT_ROWS: usize = 1 << 19;
const CHECKPOINT_AFTER: Duration = Duration::from_secs(10);
/// One thread loads the accounts whose keys begin with any of so many bytes.
const PART: u8 = 64;

pub struct Database {
    /// How much of the journal the rows show.
    pub place: Place,
    owner: (NetworkId, BankIndex),
    /// It has the row of every opened account, so those are never read from the disk.
    directory: Arc<Directory>,
    unopened: Sieve,
    recent: Layer,
    /// The rows of the last checkpoint, which may still be under way.
    older: Arc<Layer>,
    saving: Option<JoinHandle<Result<(), TablesError>>>,
    saved_at: Instant,
    index: Arc<Index>,
}

/// Rows that have yet to reach the index. `None` stands for one that was removed.
#[derive(Default)]
struct Layer {
    scanned: Memory,
    /// Keeping these in order too would take a third of the writer's time, so the checkpoint's thread sorts them.
    others: HashMap<Key, Option<Box<[u8]>>>,
}

/// The rows at one moment.
pub struct Snapshot(Arc<View>);

impl Snapshot {
    /// All of one table, even one that is not otherwise read in order.
    pub fn rows(&self, table: Table) -> impl Iterator<Item = Result<(Key, Vec<u8>)>> {
        let rows = self.0.scan(table as u8, &[][..]..=&[0xff; 64][..], Direction::Ascending);
        rows.map(move |row| Ok(row.map(|(key, value)| (table.key(&[&key]), value))?))
    }
}

impl Layer {
    fn len(&self) -> usize {
        self.scanned.0.len() + self.others.len()
    }

    fn get(&self, key: &Key) -> Option<&Option<Box<[u8]>>> {
        if key.table.is_scanned() { self.scanned.0.get(key) } else { self.others.get(key) }
    }

    fn sorted(&self, table: Table) -> Vec<(Key, Option<&[u8]>)> {
        let others = self.others.iter().filter(|(key, _)| key.table == table);
        let rows = self.scanned.0.range(table.keys(&[])).chain(others);
        let mut rows = Vec::from_iter(rows.map(|(key, value)| (*key, value.as_deref())));
        rows.sort_unstable_by_key(|&(key, _)| key);
        rows
    }
}

impl Database {
    /// Opens or makes the books in `folder`, and fills the directory from them.
    pub fn open(
        folder: &Path,
        owner: (NetworkId, BankIndex),
        directory: Arc<Directory>,
        stop: &Shutdown,
    ) -> Result<Self> {
        let (disk, tables) = (crate::backup::open_folder(folder, stop)?, Table::ALL.len() as u8);
        let index =
            if Index::has_rows(&*disk)? { Index::open(disk, tables)? } else { Index::create(disk, tables)? };
        let view = index.view();
        let (found, place) =
            if view.note().is_empty() { (owner, Place::default()) } else { decode(view.note())? };
        if found != owner {
            return Err(Error::ForeignBooks);
        }
        let unopened = load_accounts(&view, &directory)?;
        let (recent, older, saving) = Default::default();
        Ok(Self {
            place,
            owner,
            directory,
            unopened,
            recent,
            older,
            saving,
            saved_at: Instant::now(),
            index: Arc::new(index),
        })
    }

    /// Begins a checkpoint, if one is due. The rows must show just what the journal has up to [`Self::place`].
    pub fn checkpoint_if_due(&mut self) -> Result<()> {
        let is_due = self.recent.len() >= CHECKPOINT_ROWS || self.saved_at.elapsed() >= CHECKPOINT_AFTER;
        if is_due { self.begin_checkpoint() } else { Ok(()) }
    }

    /// Makes every row durable, so that the next start replays nothing.
    pub fn checkpoint(&mut self) -> Result<()> {
        self.begin_checkpoint().and_then(|()| self.finish_checkpoint())
    }

    /// The rows as the last checkpoint left them.
    pub fn index(&self) -> Arc<Index> {
        self.index.clone()
    }

    /// Every row as it is now. It makes them durable.
    pub fn snapshot(&mut self) -> Result<Snapshot> {
        self.checkpoint().map(|()| Snapshot(self.index.view()))
    }

    fn begin_checkpoint(&mut self) -> Result<()> {
        self.finish_checkpoint()?;
        let rows = Arc::new(std::mem::take(&mut self.recent));
        let saved = std::mem::replace(&mut self.older, rows.clone());
        let (index, note) = (self.index.clone(), wire::encode(&(self.owner, self.place)));
        let save = move || {
            drop(saved);
            let mut load = index.load()?;
            for table in Table::ALL {
                let row = |(key, value): (Key, _)| {
                    Ok::<_, TablesError>((key.bytes()[..table.key_bytes()].to_vec(), value))
                };
                load.add(table as u8, rows.sorted(table).into_iter().map(row))?;
            }
            load.commit(&note)
        };
        self.saving = Some(std::thread::Builder::new().name("checkpoint".into()).spawn(save)?);
        self.saved_at = Instant::now();
        Ok(())
    }

    fn finish_checkpoint(&mut self) -> Result<()> {
        Ok(self.saving.take().map_or(Ok(()), |thread| thread.join().expect("a checkpoint does not panic"))?)
    }

    /// `Some(None)` if the row has lately been removed.
    fn in_memory(&self, key: &Key) -> Option<Option<Vec<u8>>> {
        self.recent.get(key).or_else(|| self.older.get(key)).map(|value| value.as_deref().map(Vec::from))
    }
}

/// Shows the opened accounts in the directory, and returns the others. That is most of a large bank's start, so threads share it.
fn load_accounts(view: &View, directory: &Directory) -> Result<Sieve> {
    let unopened = Mutex::new(Sieve::default());
    let load = |part: u8| {
        let (first, mut last) = ([part * PART], [0xff; 32]);
        last[0] = first[0] + (PART - 1);
        for row in view.scan(Table::Accounts as u8, &first[..]..=&last[..], Direction::Ascending) {
            let (key, row) = row?;
            if Standing::decode(&row)?.was_opened {
                directory.show(decode(&key)?, &row);
            } else {
                unopened.lock().insert(&key);
            }
        }
        Ok::<_, Error>(())
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..=u8::MAX / PART).map(|part| scope.spawn(move || load(part))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("loading does not panic"))
    })?;
    Ok(unopened.into_inner())
}

impl Drop for Database {
    /// Waits for the checkpoint's thread, which would otherwise keep the folder locked against a successor.
    fn drop(&mut self) {
        let _the_journal_has_it = self.finish_checkpoint();
    }
}

impl Rows for Database {
    fn get(&self, key: &Key) -> Result<Option<Vec<u8>>> {
        let bytes = key.bytes();
        if key.table == Table::Accounts {
            let account = PublicKey(bytes.as_chunks().0[0]);
            let row = self.directory.read(&account, <[u8]>::to_vec);
            if row.is_some() || !self.unopened.may_have(&account.0) {
                return Ok(row);
            }
        }
        match self.in_memory(key) {
            Some(value) => Ok(value),
            None => Ok(self.index.view().get(key.table as u8, &bytes[..key.table.key_bytes()])?),
        }
    }

    fn first(&self, keys: RangeInclusive<Key>) -> Result<Option<(Key, Vec<u8>)>> {
        let (from, mut to, mut found) = (*keys.start(), *keys.end(), None);
        assert!(from.table.is_scanned());
        // Each layer is read only up to what the one before has found, however many removed rows lie beyond that.
        for layer in [&self.recent, &self.older] {
            if let Some(row) =
                layer.scanned.0.range(from..=to).find_map(|(key, _)| Some((*key, self.in_memory(key)??)))
            {
                (to, found) = (row.0, Some(row));
            }
        }
        let (table, from, to) = (from.table, from.bytes(), to.bytes());
        let used = ..table.key_bytes();
        for row in self.index.view().scan(table as u8, &from[used]..=&to[used], Direction::Ascending) {
            let (key, value) = row.map(|(key, value)| (table.key(&[&key]), value))?;
            if self.in_memory(&key).is_none() {
                return Ok(Some((key, value)));
            }
        }
        Ok(found)
    }

    fn set(&mut self, key: Key, value: Option<&[u8]>) {
        if key.table == Table::Accounts && !value.is_some_and(Standing::is_of_an_opened_account) {
            self.unopened.insert(&key.bytes()[..Table::Accounts.key_bytes()]);
        }
        if key.table.is_scanned() {
            self.recent.scanned.set(key, value);
        } else {
            self.recent.others.insert(key, value.map(Box::from));
        }
    }
}
