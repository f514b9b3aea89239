//! Reading a log while it is being written.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::catalog::{Closed, Location, Shared};
use crate::segment::Segment;
use crate::{Error, Record, Result};

/// Reads a log from any thread. It sees only records that have been synced, and never waits for a sync.
#[derive(Clone)]
pub struct LogReader(pub(crate) Arc<Shared>);

impl LogReader {
    /// The number of the oldest record kept.
    pub fn first(&self) -> u64 {
        self.0.catalog.lock().first()
    }

    /// The number after the newest synced record.
    pub fn next(&self) -> u64 {
        self.0.catalog.lock().synced
    }

    /// A record's head, without touching its payload.
    pub fn head(&self, number: u64) -> Result<Bytes> {
        let _numbering = self.0.numbering.read();
        self.segment_of(number)?.head(number)
    }

    /// A record's attachment, without touching the rest.
    pub fn attachment(&self, number: u64) -> Result<Bytes> {
        let _numbering = self.0.numbering.read();
        self.segment_of(number)?.attachment(number)
    }

    /// A record's head and payload.
    pub fn read(&self, number: u64) -> Result<Record> {
        let _numbering = self.0.numbering.read();
        self.segment_of(number)?.read(number)
    }

    /// For a scrubber, before each record that it reads in order: has the record come from the disk, and not from a cache.
    pub fn uncache_ahead(&self, number: u64) -> Result<()> {
        let _numbering = self.0.numbering.read();
        match self.segment_of(number) {
            Err(Error::Pruned { .. } | Error::NotYet { .. }) => Ok(()),
            segment => segment?.uncache_ahead(number),
        }
    }

    /// Fails if any file of the log has been removed or cut short, or another has taken the name of one that is open.
    pub fn check_files(&self) -> Result<()> {
        let (_numbering, _pruning) = (self.0.numbering.read(), self.0.start.lock());
        let catalog = self.0.catalog.lock();
        let (held, mut files) = (catalog.held(), catalog.closed.clone());
        files.push_back(Closed { id: catalog.last.id, bytes: catalog.last.start_of(catalog.synced) });
        drop(catalog);
        held.iter().try_for_each(|segment| segment.file.check_in_place())?;
        for Closed { id, bytes } in files {
            if self.0.disk.len_of(&id.name())? < bytes {
                return Err(io::Error::other(format!("{} was cut short while in use", id.name())).into());
            }
        }
        Ok(())
    }

    /// The records that lie between the end of one file and the start of the next, oldest first. It reads the end of each file.
    pub fn missing(&self) -> Result<Vec<Range<u64>>> {
        let (_numbering, _pruning) = (self.0.numbering.read(), self.0.start.lock());
        let catalog = self.0.catalog.lock();
        let ids: Vec<_> = catalog.closed.iter().map(|closed| closed.id).chain([catalog.last.id]).collect();
        drop(catalog);
        let mut missing = Vec::new();
        for &[id, successor] in ids.array_windows() {
            let between = Segment::reach(&*self.0.disk, id)?..successor.first;
            missing.extend((!between.is_empty()).then_some(between));
        }
        Ok(missing)
    }

    fn segment_of(&self, number: u64) -> Result<Arc<Segment>> {
        self.0.check_not_poisoned()?;
        let id = match self.0.catalog.lock().locate(number)? {
            Location::Indexed(segment) => return Ok(segment),
            Location::OnDisk(id) => id,
        };
        let opened = Segment::open_past_damage(&*self.0.disk, id);
        let mut catalog = self.0.catalog.lock();
        // The segment may have been pruned meanwhile, which is no fault of the disk's.
        catalog.locate(number)?;
        let segment = Arc::new(opened?);
        catalog.remember(segment.clone());
        Ok(segment)
    }
}
