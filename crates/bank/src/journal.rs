//! Everything that has raised a limit, in two copies: the part of a bank that it cannot count on anyone to give back.
//!
//! Deposits are recorded nowhere else, and the archives may lose the history that credits and releases came from. So an
//! entry is durable in both copies before the books show it, and the books are a function of the journal. Whichever
//! copy is lost, no limit that was signed is lost with it.

use std::path::PathBuf;
use std::sync::Arc;

use tallyline_protocol::{BankIndex, NetworkId, wire};
use tallyline_store::{MirrorError, MirroredLog, Options, Pair, RealDisk, Record, copy_check};

use crate::Error;
use crate::ledger::{News, Order};

/// Record 0 says whose the journal is.
const FIRST_ENTRY: u64 = 1;
const OPTIONS: Options = Options { segment_bytes: 16 << 20 };
/// Keeps a record to a few megabytes, whatever an archive puts in one page.
const NEWS_PER_ENTRY: usize = 2048;
const UNREADABLE: Error = Error::Inconsistent("its journal has an entry that this version cannot read");

pub struct Journal {
    folders: [PathBuf; 2],
    log: MirroredLog,
    may_be_behind: bool,
    /// A record of the files that were the newest when they were last noted.
    noted: u64,
}

/// An order is a record's head, and news is its payload.
pub enum Entry {
    Order(Order),
    News(Vec<News>),
}

impl Journal {
    pub fn open(folders: [PathBuf; 2], owner: (NetworkId, BankIndex)) -> Result<Self, Error> {
        let (one, other) = (RealDisk::open(&folders[0])?, RealDisk::open(&folders[1])?);
        let may_be_behind = !(copy_check::holds(&folders[0])? || copy_check::holds(&folders[1])?);
        let log = MirroredLog::open([Arc::new(one), Arc::new(other)], OPTIONS, &wire::encode(&owner))?;
        let journal = Self { noted: log.next() - 1, folders, log, may_be_behind };
        journal.report_repairing([0; 2]);
        Ok(journal)
    }

    /// Whether it may lack entries that the bank once acted on: it is new, or both folders are copies.
    pub fn may_be_behind(&self) -> bool {
        self.may_be_behind
    }

    /// Notes that these very files are the journal. Whatever follows from [`Self::may_be_behind`] must be in it first.
    pub fn note_files(&mut self) -> std::io::Result<()> {
        self.noted = self.log.next() - 1;
        self.folders.iter().try_for_each(|folder| copy_check::set(folder))
    }

    /// How many entries there are.
    pub fn count(&self) -> u64 {
        self.log.next() - FIRST_ENTRY
    }

    /// The entry that had `earlier` entries before it.
    pub fn read(&self, earlier: u64) -> Result<Entry, Error> {
        let Record { head, payload } = self.log.read(FIRST_ENTRY + earlier)?;
        let entry = match head.is_empty() {
            true => wire::decode(&payload).map(Entry::News),
            false => wire::decode(&head).map(Entry::Order),
        };
        entry.map_err(|_| UNREADABLE)
    }

    pub fn append_order(&mut self, order: &Order) -> Result<(), Error> {
        self.append(&[Record { head: wire::encode(order), payload: Default::default() }])
    }

    pub fn append_news(&mut self, news: &[News]) -> Result<(), Error> {
        let record = |news| Record { head: Default::default(), payload: wire::encode(&news) };
        self.append(&news.chunks(NEWS_PER_ENTRY).map(record).collect::<Vec<_>>())
    }

    /// See [`MirroredLog::pair_at`].
    pub fn pair_at(&self, number: u64) -> Option<Pair> {
        self.log.pair_at(number)
    }

    pub fn repair(&mut self, pair: &Pair) -> Result<(), MirrorError> {
        let before = self.log.repaired();
        self.log.repair(pair).inspect(|()| self.report_repairing(before))
    }

    fn append(&mut self, records: &[Record]) -> Result<(), Error> {
        self.log.append(records)?;
        let has_new_files = self.pair_at(self.noted).is_some_and(|pair| pair.end() < self.log.next());
        if has_new_files {
            self.note_files()?;
        }
        Ok(())
    }

    fn report_repairing(&self, before: [u64; 2]) {
        for ((folder, now), before) in self.folders.iter().zip(self.log.repaired()).zip(before) {
            if now > before {
                let (folder, records) = (folder.display(), now - before);
                tracing::warn!(%folder, records, "repaired one copy of the journal from the other");
            }
        }
    }
}
