//! Everything that has raised a limit, in two copies: the part of a bank that it cannot count on anyone to give back.
//!
//! Deposits are recorded nowhere else, and the archives may lose the history that credits and releases came from. So an
//! entry is durable in both copies before the books show it, and the books are a function of the journal. Whichever
//! copy is lost, no limit that was signed is lost with it.

use std::path::PathBuf;
use std::sync::Arc;

use tallyline_protocol::{BankIndex, NetworkId, wire};
use tallyline_store::{MirrorError, MirroredLog, Options, Pair, RealDisk, Record};

use crate::Error;
use crate::ledger::News;

/// Record 0 says whose the journal is.
const FIRST_ENTRY: u64 = 1;
const OPTIONS: Options = Options { segment_bytes: 16 << 20 };
/// Keeps a record to a few megabytes, whatever an archive puts in one page.
const NEWS_PER_ENTRY: usize = 2048;
const UNREADABLE: Error = Error::Inconsistent("its journal has an entry that this version cannot read");

pub struct Journal {
    folders: [PathBuf; 2],
    log: MirroredLog,
}

impl Journal {
    pub fn open(folders: [PathBuf; 2], owner: (NetworkId, BankIndex)) -> Result<Self, Error> {
        let (one, other) = (RealDisk::open(&folders[0])?, RealDisk::open(&folders[1])?);
        let log = MirroredLog::open([Arc::new(one), Arc::new(other)], OPTIONS, &wire::encode(&owner))?;
        let journal = Self { folders, log };
        journal.report_repairing([0; 2]);
        Ok(journal)
    }

    /// How many entries there are.
    pub fn count(&self) -> u64 {
        self.log.next() - FIRST_ENTRY
    }

    /// The entry that had `earlier` entries before it.
    pub fn read(&self, earlier: u64) -> Result<Vec<News>, Error> {
        wire::decode(&self.log.read(FIRST_ENTRY + earlier)?.payload).map_err(|_| UNREADABLE)
    }

    pub fn append(&mut self, news: &[News]) -> Result<(), Error> {
        let record = |news| Record { head: Default::default(), payload: wire::encode(&news) };
        Ok(self.log.append(&news.chunks(NEWS_PER_ENTRY).map(record).collect::<Vec<_>>())?)
    }

    /// See [`MirroredLog::pair_at`].
    pub fn pair_at(&self, number: u64) -> Option<Pair> {
        self.log.pair_at(number)
    }

    pub fn repair(&mut self, pair: &Pair) -> Result<(), MirrorError> {
        let before = self.log.repaired();
        self.log.repair(pair).inspect(|()| self.report_repairing(before))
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
