//! What the writer, the readers and the pruner share: which segments exist, and how far they are durable.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};

use crate::name::SegmentId;
use crate::segment::Segment;
use crate::watermark::Watermark;
use crate::{Disk, Error, Result};

/// How many closed segments stay open and indexed, at up to 512 kB each.
const MAX_INDEXED: usize = 16;

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    /// Never held across I/O, so nobody waits here for another's fsync.
    pub catalog: Mutex<Catalog>,
    /// Held alone by `truncate` and `reset`, the only calls that give a number a new meaning, and shared
    /// by reads and by pruning.
    pub numbering: RwLock<()>,
    /// How far pruning has gone, if the log keeps [that mark](crate::start). It is taken after `numbering`, and keeps
    /// two pruners from removing segments out of order.
    pub start: Mutex<Option<Watermark>>,
    poisoned: AtomicBool,
}

impl Shared {
    pub fn new(disk: Arc<dyn Disk>, catalog: Catalog, start: Option<Watermark>) -> Self {
        Self {
            disk,
            catalog: Mutex::new(catalog),
            numbering: RwLock::new(()),
            start: Mutex::new(start),
            poisoned: AtomicBool::new(false),
        }
    }

    pub fn check_not_poisoned(&self) -> Result<()> {
        if self.poisoned.load(Ordering::Acquire) { Err(Error::Poisoned) } else { Ok(()) }
    }

    /// Runs a change to the disk. After a failed fsync the kernel may call the lost pages clean, and a
    /// second fsync would then succeed; so one failure is final.
    pub fn change<T>(&self, change: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_not_poisoned()?;
        change().inspect_err(|_| self.poisoned.store(true, Ordering::Release))
    }
}

/// A segment that is whole, durable and no longer written.
#[derive(Clone, Copy)]
pub(crate) struct Closed {
    pub id: SegmentId,
    pub bytes: u64,
}

pub(crate) enum Location {
    Indexed(Arc<Segment>),
    OnDisk(SegmentId),
}

pub(crate) struct Catalog {
    /// Oldest first. Each ends where the next begins.
    pub closed: VecDeque<Closed>,
    pub last: Arc<Segment>,
    /// Every record below this is durable.
    pub synced: u64,
    /// Least recently read first.
    indexed: VecDeque<Arc<Segment>>,
}

impl Catalog {
    pub fn new(closed: VecDeque<Closed>, last: Arc<Segment>) -> Self {
        Self { closed, synced: last.next(), last, indexed: VecDeque::new() }
    }

    pub fn first(&self) -> u64 {
        self.closed.front().map_or(self.last.id, |oldest| oldest.id).first
    }

    pub fn bytes(&self) -> u64 {
        self.closed.iter().map(|closed| closed.bytes).sum::<u64>() + self.last.end()
    }

    pub fn locate(&mut self, number: u64) -> Result<Location> {
        if number < self.first() {
            return Err(Error::Pruned { number, first: self.first() });
        }
        if number >= self.synced {
            return Err(Error::NotYet { number });
        }
        if number >= self.last.id.first {
            return Ok(Location::Indexed(self.last.clone()));
        }
        let id = self.closed[self.closed.partition_point(|closed| closed.id.first <= number) - 1].id;
        let Some(segment) = self.indexed.iter().find(|segment| segment.id == id).cloned() else {
            return Ok(Location::OnDisk(id));
        };
        self.remember(segment.clone());
        Ok(Location::Indexed(segment))
    }

    /// The segments whose files are open.
    pub fn held(&self) -> Vec<Arc<Segment>> {
        self.indexed.iter().chain([&self.last]).cloned().collect()
    }

    pub fn remember(&mut self, segment: Arc<Segment>) {
        // An open handle would keep a pruned segment's space from being freed.
        if segment.id.first < self.first() {
            return;
        }
        self.indexed.retain(|other| other.id != segment.id);
        if self.indexed.len() == MAX_INDEXED {
            self.indexed.pop_front();
        }
        self.indexed.push_back(segment);
    }

    pub fn roll(&mut self, fresh: Arc<Segment>) {
        self.synced = fresh.id.first;
        let full = std::mem::replace(&mut self.last, fresh);
        self.closed.push_back(Closed { id: full.id, bytes: full.end() });
        self.remember(full);
    }

    /// Forgets the oldest closed segment if all of its records are below `before`. Its open handle, if
    /// any, goes to the caller, because closing it can take as long as freeing the file.
    pub fn pop_oldest(&mut self, before: u64) -> Option<(SegmentId, Option<Arc<Segment>>)> {
        let next = self.closed.get(1).map_or(self.last.id, |second| second.id).first;
        let id = self.closed.pop_front_if(|_| next <= before)?.id;
        let position = self.indexed.iter().position(|segment| segment.id == id);
        Some((id, position.and_then(|position| self.indexed.remove(position))))
    }
}
