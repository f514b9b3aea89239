//! A till's takings on disk: a log with one record for each, and an index of their ids.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Network, Payment, PaymentId, Timestamp, wire};
use tallyline_store::{Error as StoreError, Log, LogReader};
use tokio::sync::watch;

use crate::disk::{self, LogIndex, Proofs, Proven, Stored};
use crate::queue::Source;
use crate::{Cursors, Error, Mark};

type Result<T> = std::result::Result<T, Error>;

/// The index's one table, from an id to its taking's number.
const IDS: u8 = 0;
/// Ids go to the index once there are so many. The first save after opening reads those that have not.
const MAX_UNFILED: usize = 4096;

/// This file tells the next start that a taking has failed to read back.
const DAMAGED: &str = "damaged";

/// A payment as a till keeps it.
#[derive(Clone)]
pub(crate) struct Saved {
    pub proven: Proven,
    pub source: Source,
}

/// A taking's record, but for its proof.
#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub id: PaymentId,
    pub payment: Payment,
    pub source: Source,
    /// The latest `issued_at` of any taking up to this one.
    latest: Timestamp,
    /// The digest of the mark just after this taking.
    digest: Option<u128>,
    /// Only the last record of a write has them, so a write that is cut short moves no cursor.
    cursors: Option<Cursors>,
}

impl Head {
    /// Whether it ends a write, so that no later record shares its proof.
    pub fn is_last(&self) -> bool {
        self.cursors.is_some()
    }
}

pub(crate) struct TillStore {
    folder: PathBuf,
    writer: Mutex<Writer>,
    index: Arc<LogIndex>,
    proofs: Proofs,
    log: LogReader,
    /// Closes when the store is dropped. It is declared after the log, so that the folder is free by then.
    open: watch::Sender<()>,
}

struct Writer {
    log: Log,
    /// The takings that the index may lack.
    unfiled: HashMap<PaymentId, u64>,
    /// Those that have yet to be read into `unfiled`.
    unread: Range<u64>,
    /// Ends with how many takings the index then has.
    filing: Option<JoinHandle<Result<u64>>>,
}

impl TillStore {
    pub fn open(folder: &Path, network: Arc<Network>) -> Result<Self> {
        let log = disk::open_log(&folder.join("log")).map_err(|error| explain(folder, error))?;
        if log.first() > 0 || log.next() < log.owed() {
            return Err(Error::DamagedTill(folder.to_owned(), "its log has lost takings".to_owned()));
        }
        if let Ok(how) = std::fs::read_to_string(folder.join(DAMAGED)) {
            return Err(Error::DamagedTill(folder.to_owned(), how));
        }
        let store = Self {
            folder: folder.to_owned(),
            index: Arc::new(LogIndex::open(folder.join("index"), 1, log.reader())?),
            proofs: Proofs::new(network, log.reader()),
            log: log.reader(),
            writer: Mutex::new(Writer { log, unfiled: HashMap::default(), unread: 0..0, filing: None }),
            open: watch::Sender::new(()),
        };
        let mut writer = store.writer.lock();
        // A predecessor may have been killed before it noted its last write, which is about to be shown.
        writer.log.note_length().map_err(|error| explain(folder, error))?;
        writer.unread = store.index.read(|_| Ok(()))?.0..store.count();
        // So many, as after the loss of the index, must not hold up the first payment.
        if writer.unread.clone().nth(2 * MAX_UNFILED).is_some() {
            store.read_unfiled(&mut writer)?;
            store.file(&mut writer)?;
        }
        drop(writer);
        Ok(store)
    }

    /// Takes each payment of a damaged folder that still reads back.
    pub(super) fn salvage(&self, damaged: &Path, network: Arc<Network>) -> Result<()> {
        let log = match disk::open_log(&damaged.join("log")) {
            Err(StoreError::Corrupt { .. }) => return Ok(()),
            log => log.map_err(Error::Till)?,
        };
        let (reader, proofs) = (log.reader(), Proofs::new(network, log.reader()));
        let read = |number| {
            let Head { payment, source, .. } = wire::decode(&reader.head(number).ok()?).ok()?;
            Some(Saved { proven: proofs.proven(number, payment).ok()?, source })
        };
        for first in (log.first()..log.next()).step_by(MAX_UNFILED) {
            let payments = (first..log.next()).take(MAX_UNFILED).filter_map(read).collect();
            self.save(payments, &Cursors::new(), |_| Ok(()))?;
        }
        Ok(())
    }

    /// Ends once the folder can be opened again.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut open = self.open.subscribe();
        async move { _ = open.changed().await }
    }

    /// How many takings are durable.
    pub fn count(&self) -> u64 {
        self.log.next()
    }

    /// The mark before taking `next`, if there are that many.
    pub fn mark(&self, next: u64) -> Result<Option<Mark>> {
        match next {
            0 => Ok(Some(Mark::START)),
            _ if next > self.count() => Ok(None),
            _ => Ok(self.head(next - 1)?.digest.map(|digest| Mark { next, digest })),
        }
    }

    /// The cursors that were saved last.
    pub(super) fn cursors(&self) -> Result<Cursors> {
        let mut saved = (0..self.count()).rev().map(|number| Ok(self.head(number)?.cursors));
        saved.find_map(Result::transpose).unwrap_or(Ok(Cursors::new()))
    }

    pub(super) fn head(&self, number: u64) -> Result<Head> {
        let head = self
            .log
            .head(number)
            .and_then(|head| wire::decode(&head).or(Err(StoreError::Corrupt { number })));
        head.map_err(|error| explain(&self.folder, error))
    }

    /// The number of the first taking that was issued at `time` or later, or else [`Self::count`].
    pub fn first_since(&self, time: Timestamp) -> Result<u64> {
        let (mut low, mut high) = (0, self.count());
        while low < high {
            let middle = low + (high - low) / 2;
            if self.head(middle)?.latest < time { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }

    /// A durable taking, with a receipt that this process has verified.
    pub fn taking(&self, number: u64) -> Result<Proven> {
        self.proofs.proven(number, self.head(number)?.payment).map_err(|error| explain(&self.folder, error))
    }

    /// A taking's proof, as it was saved.
    pub fn proof(&self, number: u64) -> Result<Stored> {
        self.proofs.stored(number).map_err(|error| explain(&self.folder, error))
    }

    /// Numbers the payments that the till has not taken, each once, and returns how many there were. `before` sees them first.
    /// The cursors are saved only together with news, so an archive that repeats itself costs no writes.
    pub fn save(
        &self,
        mut payments: Vec<Saved>,
        cursors: &Cursors,
        before: impl FnOnce(&[Saved]) -> Result<()>,
    ) -> Result<u64> {
        let (mut writer, mut seen) = (self.writer.lock(), HashSet::default());
        payments.retain(|it| seen.insert(it.proven.id()));
        self.keep_new(&mut writer, &mut payments, |it| it.proven.id())?;
        if payments.is_empty() {
            return self.file(&mut writer).map(|()| 0);
        }
        before(&payments)?;

        let (first, mut heads) = (self.count(), Vec::with_capacity(payments.len()));
        let mut mark = self.mark(first)?.expect("it has so many takings");
        let mut latest = if first == 0 { Timestamp::ZERO } else { self.head(first - 1)?.latest };
        for Saved { proven, source } in &payments {
            latest = latest.max(proven.payment().terms.issued_at);
            mark = mark.after(proven.id());
            let cursors = (heads.len() + 1 == payments.len()).then(|| cursors.clone());
            let (id, payment) = (proven.id(), *proven.payment());
            heads.push(wire::encode(&Head {
                id,
                payment,
                source: *source,
                latest,
                digest: Some(mark.digest),
                cursors,
            }));
        }
        let proven: Vec<_> = payments.into_iter().map(|it| it.proven).collect();
        disk::write(&mut writer.log, heads.into_iter().zip(self.proofs.encode(first, &proven)))
            .map_err(|error| explain(&self.folder, error))?;
        writer.unfiled.extend(proven.iter().map(Proven::id).zip(first..));
        self.file(&mut writer).map(|()| proven.len() as u64)
    }

    /// Those of these payments that the till has not taken.
    pub(super) fn lacking(&self, mut ids: Vec<PaymentId>) -> Result<Vec<PaymentId>> {
        self.keep_new(&mut self.writer.lock(), &mut ids, |&id| id).map(|()| ids)
    }

    fn keep_new<T: Sync>(
        &self,
        writer: &mut Writer,
        payments: &mut Vec<T>,
        id: fn(&T) -> PaymentId,
    ) -> Result<()> {
        self.read_unfiled(writer)?;
        payments.retain(|it| !writer.unfiled.contains_key(&id(it)));
        let (_, filed) = self.index.read(|view| disk::search(payments, |it| view.get(IDS, &id(it).0)))?;
        let mut filed = filed.into_iter();
        payments.retain(|_| filed.next().flatten().is_none());
        Ok(())
    }

    fn read_unfiled(&self, writer: &mut Writer) -> Result<()> {
        for number in writer.unread.clone() {
            writer.unfiled.insert(self.head(number)?.id, number);
        }
        writer.unread = 0..0;
        Ok(())
    }

    /// Moves ids to the index in the background, if it is time to.
    fn file(&self, writer: &mut Writer) -> Result<()> {
        assert!(writer.unread.is_empty(), "the index would cover takings that it lacks");
        if let Some(thread) = writer.filing.take_if(|thread| thread.is_finished()) {
            let filed = thread.join().expect("filing does not panic")?;
            writer.unfiled.retain(|_, number| *number >= filed);
        }
        if writer.filing.is_none() && writer.unfiled.len() >= MAX_UNFILED {
            let (index, count, unfiled) = (self.index.clone(), self.count(), writer.unfiled.clone());
            writer.filing = Some(std::thread::spawn(move || {
                let rows = unfiled.iter().map(|(id, number)| (id.0.to_vec(), number.to_be_bytes().to_vec()));
                index.add(count, [rows.collect()]).map(|()| count)
            }));
        }
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _the_next_start_files_them_again = self.filing.take().map(JoinHandle::join);
    }
}

fn explain(folder: &Path, error: StoreError) -> Error {
    match error {
        StoreError::Corrupt { number } => {
            let how = format!("taking {number} does not read back");
            let _or_the_next_start_finds_it_again = std::fs::write(folder.join(DAMAGED), &how);
            Error::DamagedTill(folder.to_owned(), how)
        }
        error => Error::Till(error),
    }
}
