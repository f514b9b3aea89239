//! Reading a log while it is being written.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::catalog::{Location, Shared};
use crate::segment::Segment;
use crate::{Record, Result};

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

    /// Fails if a file that is open has been removed. Its records still read back, but would not outlast the process.
    pub fn check_open_files(&self) -> Result<()> {
        let (_numbering, _pruning) = (self.0.numbering.read(), self.0.start.lock());
        let held = self.0.catalog.lock().held();
        let mut errors = held.iter().filter_map(|id| self.0.disk.open(&id.name()).err());
        // A replaced folder is `Other`. A lack of descriptors, which strangers can cause, says nothing of the file.
        let is_gone = |error: &io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Other);
        errors.find(is_gone).map_or(Ok(()), |error| Err(error.into()))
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
