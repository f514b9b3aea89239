//! A till's orders, in an SQLite database, so that any process can open a request or ask how it stands.
//!
//! SQLite has no checksums, so each row has one of its own, and an order is unknown only if two indexes both lack it. It also takes a damaged write-ahead log for one that a crash cut
//! short, and drops the rest. So the database counts its commits, and a note beside it has the count of some durable commit.
//!
//! A sale reads its order a dozen times, and each read would take two locks. So the latest rows are kept in memory. Before any process
//! commits, it adds the coming count to the note, and the memory is used only while the note shows no later commit than its own.

use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use rusqlite::{Connection, ErrorCode, TransactionBehavior};
use tallyline_store::{DataFolder, RealDisk, create_folder_durably};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::checked_files::{at, checked, with_checksum};
use super::order::Order;
use crate::{Error, Mark};

const FOLDER: &str = "orders";
const FILE: &str = "orders/orders.sqlite";
const LOG: &str = "orders/orders.sqlite-wal";
const NOTE: &str = "orders/commits";
/// An order's row by the first index, and whether the second has one. It is one statement, so no commit comes between the two.
const SELECT: &str = "SELECT (SELECT body FROM orders INDEXED BY sqlite_autoindex_orders_1 WHERE stem = ?1),
                             EXISTS (SELECT 1 FROM orders INDEXED BY second WHERE stem = ?1),
                             (SELECT coalesce(max(count), 0) FROM commits)";
/// The note has a durable count with its checksum, and then the count of the last commit that was begun.
const DURABLE_BYTES: usize = 12;
/// How many orders are kept in memory.
const MAX_KEPT: usize = 1024;
/// How long a write waits for another process's.
const BUSY: Duration = Duration::from_secs(60);

/// Changes an order, or fails and leaves it as it was.
pub(super) trait Change: FnOnce(&mut Order) -> Result<(), Error> {}
impl<F: FnOnce(&mut Order) -> Result<(), Error>> Change for F {}

type Waiting = ((String, Box<dyn Change + Send>), oneshot::Sender<Result<Order, Error>>);

pub(crate) struct OrderTable {
    home: PathBuf,
    /// Made at first use.
    connections: OnceLock<Connections>,
    /// The changes that wait for the next transaction. It is present while some thread is committing them.
    waiting: Mutex<Option<Vec<Waiting>>>,
}

/// There are two, so that no read waits for a sync.
struct Connections {
    reader: Mutex<Connection>,
    writer: Mutex<Connection>,
    note: File,
    kept: Mutex<Kept>,
    is_in_memory: bool,
    /// Those of the note, the database and its log, when they were opened.
    identities: [Option<u128>; 3],
}

/// Some orders, as they were after so many commits.
#[derive(Default)]
struct Kept {
    commits: i64,
    orders: HashMap<String, Order>,
}

impl Kept {
    /// Adds orders as they were after so many `commits`. No other has changed since there were `earlier` many.
    fn add(&mut self, (earlier, commits): (i64, i64), orders: impl IntoIterator<Item = (String, Order)>) {
        if self.commits <= commits {
            if self.commits < earlier || self.orders.len() >= MAX_KEPT {
                self.orders.clear();
            }
            self.commits = commits;
            self.orders.extend(orders);
        }
    }
}

impl Connections {
    /// The order with this stem, if it is in memory, and no commit has been begun since.
    fn kept(&self, stem: &str) -> Option<Order> {
        let (commits, order) = {
            let kept = self.kept.lock();
            (kept.commits.to_be_bytes(), kept.orders.get(stem)?.clone())
        };
        let mut note = [0; DURABLE_BYTES + 8];
        self.note.read_exact_at(&mut note, 0).ok()?;
        (note.starts_with(&commits) && note.ends_with(&commits)).then_some(order)
    }

    /// The writer's connection if it is free, since each commit empties the other's cache of pages.
    fn reader(&self) -> MutexGuard<'_, Connection> {
        self.writer.try_lock().unwrap_or_else(|| self.reader.lock())
    }
}

impl OrderTable {
    /// The orders of the till whose own folder is `home`.
    pub fn new(home: PathBuf) -> Self {
        Self { home, connections: OnceLock::new(), waiting: Mutex::default() }
    }

    /// The order with this stem, which is empty if the till knows nothing of it.
    pub async fn read(self: &Arc<Self>, stem: &str) -> Result<Order, Error> {
        let Some(connections) = self.connections().await? else { return Ok(Order::default()) };
        if let Some(order) = connections.kept(stem) {
            return Ok(order);
        }
        let (order, commits) = self.select(&connections.reader(), stem)?;
        connections.kept.lock().add((commits, commits), [(stem.to_owned(), order.clone())]);
        Ok(order)
    }

    /// The orders of the stems that are given. Beginning a transaction costs far more than a row does, so they share one.
    pub async fn read_all(
        self: &Arc<Self>,
        stems: &[Option<impl AsRef<str>>],
    ) -> Result<Vec<Option<Order>>, Error> {
        let connections = if stems.iter().any(Option::is_some) { self.connections().await? } else { None };
        let Some(connections) = connections else { return Ok(vec![None; stems.len()]) };
        let kept = |stem: &Option<_>| {
            stem.as_ref().map_or(Some(None), |it| connections.kept(AsRef::<str>::as_ref(it)).map(Some))
        };
        if let Some(all) = stems.iter().map(kept).collect() {
            return Ok(all);
        }
        let mut reader = connections.reader();
        let transaction = reader.transaction().map_err(|error| self.explain(error))?;
        stems
            .iter()
            .map(|stem| stem.as_ref().map(|it| Ok(self.select(&transaction, it.as_ref())?.0)).transpose())
            .collect()
    }

    /// Tells these orders from a copy, from orders that were made anew, and from what is left after a loss. It is none if there are none.
    pub fn identity(&self) -> Option<u128> {
        self.connections.get().map_or_else(|| self.identities(), |it| it.identities)[0]
    }

    fn identities(&self) -> [Option<u128>; 3] {
        [NOTE, FILE, LOG].map(|name| self.home.join(name).metadata().ok().as_ref().map(identity))
    }

    /// SQLite goes on with files that have been moved or removed, and the next start would lack what it wrote there.
    fn check_in_place(&self) -> Result<(), Error> {
        if self.connect()?.identities == self.identities() {
            return Ok(());
        }
        let advice = "it was moved, removed or replaced while the till had it open; start the till again";
        Err(at(&self.home.join(FOLDER))(io::Error::new(ErrorKind::NotFound, advice)))
    }

    /// Reading makes no database.
    async fn connections(self: &Arc<Self>) -> Result<Option<&Connections>, Error> {
        if self.connections.get().is_none() {
            if ![FILE, NOTE].iter().any(|name| self.home.join(name).exists()) {
                return Ok(None);
            }
            let table = self.clone();
            spawn_blocking(move || table.connect().map(drop)).await.map_err(|_| Error::TillStopped)??;
        }
        self.connect().map(Some)
    }

    /// Whether the orders are open in a folder that is kept in memory. A small write then takes less time than handing it to another thread.
    pub(super) fn is_in_memory(&self) -> bool {
        self.connections.get().is_some_and(|it| it.is_in_memory)
    }

    /// Changes an order, and returns it once that is durable. The changes that arrive during one sync share the next.
    pub(super) async fn update(
        self: &Arc<Self>,
        stem: &str,
        change: impl Change + Send + 'static,
    ) -> Result<Order, Error> {
        if self.is_in_memory() && self.connect().is_ok_and(|it| !it.writer.is_locked()) {
            return self.update_all([(stem, change)])?.remove(0);
        }
        let (reply, answer) = oneshot::channel();
        let start = || {
            let table = self.clone();
            spawn_blocking(move || table.commit_what_waits());
            Vec::new()
        };
        self.waiting.lock().get_or_insert_with(start).push(((stem.to_owned(), Box::new(change)), reply));
        answer.await.unwrap_or(Err(Error::TillStopped))
    }

    /// Changes these orders in one durable transaction, and returns each. It blocks.
    pub fn update_all(
        &self,
        changes: impl IntoIterator<Item = (impl AsRef<str>, impl FnOnce(&mut Order) -> Result<(), Error>)>,
    ) -> Result<Vec<Result<Order, Error>>, Error> {
        let (Connections { writer, note, kept, .. }, mut changed_rows, mut earlier) =
            (self.connect()?, Vec::new(), 0);
        self.check_in_place()?;
        let (mut writer, failed) = (writer.lock(), |error| self.explain(error));
        let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate).map_err(failed)?;
        let upsert = "INSERT INTO orders VALUES (?1, ?2) ON CONFLICT (stem) DO UPDATE SET body = ?2";
        let (mut upsert, mut orders) = (transaction.prepare_cached(upsert).map_err(failed)?, Vec::new());
        for (stem, change) in changes {
            let changed = self.select(&transaction, stem.as_ref()).and_then(|(saved, commits)| {
                earlier = commits;
                let mut order = saved.clone();
                change(&mut order).map(|()| (order != saved, order))
            });
            if let Ok((true, order)) = &changed {
                let body = with_checksum(&order.to_row(stem.as_ref()));
                upsert.execute((stem.as_ref(), body)).map_err(failed)?;
                changed_rows.push((stem.as_ref().to_owned(), order.clone()));
            }
            orders.push(changed.map(|(_, order)| order));
        }
        drop(upsert);
        if !changed_rows.is_empty() {
            let (upsert, count) = ("INSERT OR REPLACE INTO commits VALUES (0, ?1)", earlier + 1);
            transaction.prepare_cached(upsert).and_then(|mut it| it.execute([count])).map_err(failed)?;
            note.write_all_at(&count.to_be_bytes(), DURABLE_BYTES as u64)
                .map_err(|error| at(&self.home.join(NOTE))(error))?;
            transaction.commit().map_err(failed)?;
            kept.lock().add((earlier, count), changed_rows);
            // The orders are saved whatever becomes of the note, which a power cut can only leave too low.
            _ = note.write_all_at(&with_checksum(&count.to_be_bytes()), 0);
            self.check_in_place()?;
        }
        Ok(orders)
    }

    /// The mark before which the orders have heard of every taking. It is saved with them, so it goes back if they do. It blocks.
    pub(super) fn taken(&self) -> Option<Mark> {
        let connections = self.home.join(FILE).exists().then(|| self.connect().ok())??;
        let mark =
            connections.reader.lock().query_row("SELECT mark FROM taken", (), |row| row.get::<_, String>(0));
        mark.ok()?.parse().ok()
    }

    /// Saves that mark, if there are orders. It blocks.
    pub(super) fn set_taken(&self, mark: Mark) {
        let upsert = "INSERT INTO taken VALUES (0, ?1) ON CONFLICT (id) DO UPDATE SET mark = ?1";
        let _or_the_takings_are_read_again =
            self.connections.get().map(|it| it.writer.lock().execute(upsert, [mark.to_string()]));
    }

    /// Keeps out every other process that asks for the same. It makes the till's folder if need be.
    pub fn lock(&self) -> Result<File, Error> {
        DataFolder::Till.claim(&self.home).map_err(Error::Folder)?;
        let folder = self.home.join(FOLDER);
        let lock = || {
            create_folder_durably(&folder)?;
            let folder = File::open(&folder)?;
            folder.lock().map(|()| folder)
        };
        lock().map_err(at(&folder))
    }

    fn commit_what_waits(self: Arc<Self>) {
        let mut next = Some(self);
        while let Some(table) = next.take() {
            let all = table.waiting.lock().replace(Vec::new()).unwrap_or_default();
            let (changes, replies): (Vec<_>, Vec<_>) = all.into_iter().unzip();
            let orders = table.update_all(changes);
            // The table is let go before the last replies, so that a caller who then drops it has closed the database.
            let is_last = table.waiting.lock().take_if(|all| all.is_empty()).is_some();
            next = (!is_last).then_some(table);
            match orders {
                Ok(orders) => {
                    replies.into_iter().zip(orders).for_each(|(reply, order)| _ = reply.send(order))
                }
                Err(error) => replies.into_iter().for_each(|reply| _ = reply.send(Err(copy(&error)))),
            }
        }
    }

    /// An order, and how many commits there have been.
    fn select(&self, connection: &Connection, stem: &str) -> Result<(Order, i64), Error> {
        let select = connection.prepare_cached(SELECT);
        let row = select.and_then(|mut select| {
            select.query_row([stem], |row| Ok(((row.get(0)?, row.get(1)?), row.get(2)?)))
        });
        let (row, commits) = row.map_err(|error| self.explain(error))?;
        let body: Vec<u8> = match row {
            (None, false) => return Ok((Order::default(), commits)),
            (None, true) => return Err(self.damaged(format!("an index lacks the order {stem:?}"))),
            (Some(body), _) => body,
        };
        // A damaged index can lead to another order's row.
        let saved = checked(&body).and_then(Order::from_row);
        let order = saved.and_then(|(owner, order)| (owner == stem).then_some((order, commits)));
        order.ok_or_else(|| self.damaged(format!("the order {stem:?} fails its checksum")))
    }

    fn connect(&self) -> Result<&Connections, Error> {
        if let Some(connections) = self.connections.get() {
            return Ok(connections);
        }
        // SQLite does not wait for another process that is making the database.
        let (folder, path) = (self.lock()?, self.home.join(FILE));
        if !path.exists() {
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path).map_err(at(&path))?;
        }
        // The note is read first, since another process may be committing.
        let (note, noted) = self.open_note().map_err(at(&self.home.join(NOTE)))?;
        let connect = |setup: &str| {
            let connection = Connection::open(&path)?;
            connection.busy_timeout(BUSY)?;
            connection.execute_batch(setup).map(|()| Mutex::new(connection))
        };
        // The checkpoint syncs what a process wrote that was killed before its own sync, since that is about to be shown.
        // A sale writes some seven pages to the log, so those of a new database are small.
        let writer = connect(
            "PRAGMA page_size = 1024; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;
             PRAGMA wal_autocheckpoint = 16384; PRAGMA wal_checkpoint;
             CREATE TABLE IF NOT EXISTS orders (stem TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT;
             CREATE INDEX IF NOT EXISTS second ON orders (stem);
             CREATE TABLE IF NOT EXISTS commits (id INTEGER PRIMARY KEY, count INTEGER NOT NULL) STRICT;
             CREATE TABLE IF NOT EXISTS taken (id INTEGER PRIMARY KEY, mark TEXT NOT NULL) STRICT",
        );
        let connections = writer.and_then(|writer| {
            Ok(Connections {
                reader: connect("")?,
                writer,
                note,
                kept: Mutex::default(),
                is_in_memory: RealDisk::is_in_memory(&self.home),
                identities: self.identities(),
            })
        });
        let connections = connections.map_err(|error| self.explain(error))?;
        if commits(&connections.reader.lock()).map_err(|error| self.explain(error))? < noted {
            let advice = "the till has lost the latest changes to its orders; remove this file to go on with the rest, \
                          then open each unfinished label again for the same amount, and give up again what was given up";
            return Err(at(&self.home.join(NOTE))(io::Error::new(ErrorKind::InvalidData, advice)));
        }
        folder.sync_all().map_err(at(&path))?;
        Ok(self.connections.get_or_init(|| connections))
    }

    /// The note, and its count. One that is new or torn has 0.
    fn open_note(&self) -> io::Result<(File, i64)> {
        let path = self.home.join(NOTE);
        let note =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        let count = std::fs::read(path)?
            .get(..DURABLE_BYTES)
            .and_then(checked)
            .and_then(|count| count.try_into().ok());
        Ok((note, count.map_or(0, i64::from_be_bytes)))
    }

    fn explain(&self, error: rusqlite::Error) -> Error {
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => self.damaged(error.to_string()),
            _ => at(&self.home.join(FILE))(io::Error::other(error)),
        }
    }

    fn damaged(&self, how: String) -> Error {
        let advice = format!(
            "{how}; stop the till, move this folder aside, and open each unfinished label again for the same amount"
        );
        at(&self.home.join(FOLDER))(io::Error::new(ErrorKind::InvalidData, advice))
    }
}

/// A file keeps its number and its time of birth when it is renamed, and a copy gets others.
fn identity(file: &Metadata) -> u128 {
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    born.unwrap_or_default().as_nanos() << 64 | u128::from(file.ino())
}

fn commits(connection: &Connection) -> rusqlite::Result<i64> {
    connection.prepare_cached("SELECT coalesce(max(count), 0) FROM commits")?.query_row((), |row| row.get(0))
}

/// A transaction's failure, for one of those who waited for it.
fn copy(error: &Error) -> Error {
    match error {
        Error::File(path, cause) => {
            Error::File(path.clone(), io::Error::new(cause.kind(), cause.to_string()))
        }
        other => Error::Folder(io::Error::other(other.to_string())),
    }
}
