//! Every fact that the books have counted, in two copies.
//!
//! The archives may lose the history that the facts came from. So an entry is durable in both copies before anyone is shown
//! what follows from it. Whichever copy is lost, no limit that was signed is lost with it.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{BankIndex, NetworkId, wire};
use tallyline_service::Shutdown;
use tallyline_store::{Disk, MirrorError, MirroredLog, MirroredReader, Options, Pair, Record, Scan};

use crate::Error;
use crate::backup::open_folder;
use crate::books::Fact;

/// Record 0 says whose the journal is.
const FIRST_ENTRY: u64 = 1;
/// That record may be lost, so the name of an empty file in each folder says it too. It begins with this.
const OWNER: &str = "owner-";
const OPTIONS: Options = Options { segment_bytes: 16 << 20 };
/// Keeps a record to a few megabytes, whatever an archive puts in one page.
const FACTS_PER_ENTRY: usize = 2048;
const UNREADABLE: Error = Error::Inconsistent("its journal has an entry that this version cannot read");

/// A place between two entries. A journal that was put back, or begun anew, has other entries at the same counts.
/// So each write has a random tag, and two journals that share a place share all that comes before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// How many entries come before it.
    pub entries: u64,
    /// That of the last of them.
    pub tag: [u8; 16],
}

/// Both copies of the journal.
pub struct Journal {
    folders: [PathBuf; 2],
    log: MirroredLog,
    /// Whether a write has repaired a copy, and the scrubber has yet to count that.
    pub has_uncounted_repair: bool,
}

/// The entries that were durable in both copies at some moment. Reading them holds up no write.
pub struct JournalReader {
    log: MirroredReader,
    count: u64,
}

impl JournalReader {
    /// The entry that ends at a place, if the place is one of this journal's.
    pub fn ending_at(&self, place: Place) -> Result<Option<Vec<Fact>>, Error> {
        match place.entries.checked_sub(1) {
            None => Ok(Some(Vec::new())),
            Some(entries) if entries >= self.count => Ok(None),
            Some(entries) => {
                let (facts, end) = self.read(Place { entries, ..place })?;
                Ok((end == place).then_some(facts))
            }
        }
    }

    /// Whether no entry follows the place.
    pub fn ends_at(&self, place: Place) -> bool {
        place.entries >= self.count
    }

    /// The entry that follows a place, and the place after that.
    pub fn read(&self, from: Place) -> Result<(Vec<Fact>, Place), Error> {
        let record = self.log.read(FIRST_ENTRY + from.entries)?;
        let (tag, facts) = wire::decode(&record.payload).map_err(|_| UNREADABLE)?;
        Ok((facts, Place { entries: from.entries + 1, tag }))
    }

    /// The entry that follows so many others, unless neither copy has it.
    pub fn read_unless_lost(&self, entries: u64) -> Result<Option<Vec<Fact>>, Error> {
        match self.read(Place { entries, ..Place::default() }) {
            Err(Error::Journal(MirrorError::Lost(_))) => Ok(None),
            read => Ok(Some(read?.0)),
        }
    }

    /// Reads every entry. Nothing that was built from the journal may be given up until this has succeeded: its damage may be
    /// a read error that passes, and it may be all that is left of some record.
    pub fn check_whole(&self, shutdown: &Shutdown) -> Result<(), Error> {
        let mut place = Place::default();
        while !self.ends_at(place) {
            if shutdown.is_triggered() {
                return Err(Error::Stopping);
            }
            place = self.read(place)?.1;
        }
        Ok(())
    }
}

impl Journal {
    /// Opens or makes the journal of a network's bank in these folders.
    pub fn open(folders: [PathBuf; 2], owner: (NetworkId, BankIndex)) -> Result<Self, Error> {
        Self::open_until(folders, owner, &Shutdown::new())
    }

    /// The same. A read of what is still only in the backup waits for that until `stop`.
    pub fn open_until(
        folders: [PathBuf; 2],
        owner: (NetworkId, BankIndex),
        stop: &Shutdown,
    ) -> Result<Self, Error> {
        let (one, other) = (open_folder(&folders[0], stop)?, open_folder(&folders[1], stop)?);
        let mark = format!("{OWNER}{}-{}", owner.0, owner.1);
        if [one.list()?, other.list()?].concat().iter().any(|name| name.starts_with(OWNER) && *name != mark) {
            return Err(MirrorError::Foreign.into());
        }
        let log = MirroredLog::open([one, other], OPTIONS, &wire::encode(&owner))?;
        log.mark_a_run()?;
        for folder in folders.iter().filter(|folder| !folder.join(&mark).exists()) {
            File::create(folder.join(&mark))?;
            File::open(folder)?.sync_all()?;
        }
        let journal = Self { folders, log, has_uncounted_repair: false };
        journal.report_repairing([0; 2]);
        Ok(journal)
    }

    /// Whether the place is one of this journal's.
    pub fn has(&self, place: Place) -> Result<bool, Error> {
        Ok(self.reader().ending_at(place)?.is_some())
    }

    /// Whether no entry follows the place.
    pub fn ends_at(&self, place: Place) -> bool {
        place.entries == self.count()
    }

    /// The entry that follows a place, and the place after that.
    pub fn read(&self, from: Place) -> Result<(Vec<Fact>, Place), Error> {
        self.reader().read(from)
    }

    /// The journal as it is now, for another thread.
    pub fn reader(&self) -> JournalReader {
        JournalReader { log: self.log.reader(), count: self.count() }
    }

    /// Returns the new end, if there were any facts.
    pub fn append(&mut self, facts: &[Fact]) -> Result<Option<Place>, Error> {
        if facts.is_empty() {
            return Ok(None);
        }
        let tag = tallyline_protocol::random::value::<[u8; 16]>();
        let record = |facts| Record { head: Default::default(), payload: wire::encode(&(tag, facts)) };
        let before = self.log.repaired();
        self.log.append(&facts.chunks(FACTS_PER_ENTRY).map(record).collect::<Vec<_>>())?;
        self.has_uncounted_repair |= self.log.repaired() != before;
        self.report_repairing(before);
        Ok(Some(Place { entries: self.count(), tag }))
    }

    /// How many of the two copies have been repaired since they were opened.
    pub fn repaired_copies(&self) -> u64 {
        self.log.repaired().iter().filter(|&&records| records > 0).count() as u64
    }

    /// See [`MirroredLog::files`]. The copy in `mirror` comes first.
    pub fn files(&self) -> [(Arc<dyn Disk>, impl Iterator<Item = (String, u64)> + use<>); 2] {
        self.log.files()
    }

    /// See [`MirroredLog::next_pair`].
    pub fn next_pair(&self, scan: &mut Scan) -> Option<Pair> {
        self.log.next_pair(scan)
    }

    /// See [`MirroredLog::repair`].
    pub fn repair(&mut self, pair: &Pair) -> Result<(), MirrorError> {
        let before = self.log.repaired();
        self.log.repair(pair).inspect(|()| self.report_repairing(before))
    }

    /// How many entries it has.
    pub fn count(&self) -> u64 {
        self.log.next() - FIRST_ENTRY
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
