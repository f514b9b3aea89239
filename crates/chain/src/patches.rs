//! Entries taken from the other copy, in place of ones that are damaged.
//!
//! They go to a second log in the same folder, in any order. Nothing is ever written over, so repairing cannot make a copy
//! worse, and it does not matter whether the damage was to an entry's contents, its header or its whole file.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::{Sequence, wire};
use tallyline_store::{Disk, File, Log, LogReader, Options, Result};

use crate::{Entry, Head};

const SUFFIX: &str = ".patches";

pub(crate) struct Patches {
    log: Mutex<Log>,
    pub reader: LogReader,
    /// The number of the record that holds each entry. The lock is never held across I/O.
    places: Mutex<BTreeMap<Sequence, u64>>,
}

impl Patches {
    /// A patch that no longer reads back is left out, and the scrubber will ask for it again.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let log = Log::open_past_damage(Arc::new(Suffixed(disk)), options)?;
        let reader = log.reader();
        let place = |number| {
            let head: Head = wire::decode(&reader.head(number).ok()?).ok()?;
            Some((head.header.sequence, number))
        };
        let places = (log.first()..log.next()).filter_map(place).collect();
        Ok(Self { log: Mutex::new(log), reader, places: Mutex::new(places) })
    }

    pub fn place_of(&self, sequence: Sequence) -> Option<u64> {
        self.places.lock().get(&sequence).copied()
    }

    pub fn add(&self, entries: &[&Entry]) -> Result<()> {
        let (mut log, mut added) = (self.log.lock(), Vec::new());
        for entry in entries {
            added.push((entry.sequence(), entry.append_to(&mut log)?));
        }
        log.sync()?;
        self.places.lock().extend(added);
        Ok(())
    }

    /// Must come before any sequence number from `next` on is given to another entry.
    pub fn discard_from(&self, next: Sequence) -> Result<()> {
        let mut log = self.log.lock();
        if self.places.lock().range(next..).next().is_some() {
            self.places.lock().clear();
            let end = log.next();
            log.reset(end)?;
        }
        Ok(())
    }

    pub fn prune(&self, before: Sequence) -> Result<()> {
        let log = self.log.lock();
        let mut places = self.places.lock();
        if places.range(..before).next().is_none() {
            return Ok(());
        }
        *places = places.split_off(&before);
        let oldest_needed = places.values().min().copied().unwrap_or(log.next());
        drop(places);
        log.pruner().prune(oldest_needed)
    }
}

/// The files of a folder whose names end in [`SUFFIX`], as a folder of their own.
struct Suffixed(Arc<dyn Disk>);

impl Disk for Suffixed {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.list()?.iter().filter_map(|name| name.strip_suffix(SUFFIX)).map(str::to_owned).collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(&format!("{name}{SUFFIX}"))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(&format!("{name}{SUFFIX}"))
    }

    fn len_of(&self, name: &str) -> io::Result<u64> {
        self.0.len_of(&format!("{name}{SUFFIX}"))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(&format!("{name}{SUFFIX}"))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn salt(&self) -> std::num::NonZeroU32 {
        self.0.salt()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}
