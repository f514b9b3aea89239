//! A real disk that can be slow, and that can lose what was not synced.
//!
//! Killing a process loses nothing, because the kernel still holds its writes. So each write here keeps the bytes
//! that it replaces until a sync has *returned*. Losing power puts them back, but for a random part of the oldest
//! such write, which is left torn. Files whose names were never synced vanish.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_store::{Disk, File};

const SECTOR_BYTES: u64 = 512;

/// How much longer a sync takes now.
pub type SyncDelay = Box<dyn Fn() -> Duration + Send + Sync>;

/// A folder that misbehaves on demand.
#[derive(Clone)]
pub struct FaultyDisk(Arc<Shared>);

struct Shared {
    real: Box<dyn Disk>,
    sync_delay: SyncDelay,
    /// Every change is made under this lock. It is `None` once the power is off.
    unsynced: Mutex<Option<Unsynced>>,
}

#[derive(Default)]
struct Unsynced {
    /// By the number of the change. Bounded by what the validator writes between two syncs.
    changes: BTreeMap<u64, Change>,
    next: u64,
}

struct Change {
    name: Arc<str>,
    /// How to undo a write, or `None` for the creation of the name.
    undo: Option<Undo>,
}

struct Undo {
    file: Arc<dyn File>,
    offset: u64,
    bytes: Vec<u8>,
    length: u64,
    /// Where the write ended.
    end: u64,
}

struct FaultyFile {
    disk: Arc<Shared>,
    name: Arc<str>,
    real: Arc<dyn File>,
}

impl FaultyDisk {
    pub fn new(real: impl Disk + 'static, sync_delay: SyncDelay) -> Self {
        Self(Arc::new(Shared {
            real: Box::new(real),
            sync_delay,
            unsynced: Mutex::new(Some(Unsynced::default())),
        }))
    }

    /// Undoes what was not synced, and returns how many changes that was. Every later write and sync fails.
    pub fn lose_power(&self) -> io::Result<usize> {
        let changes = self.0.unsynced.lock().take().unwrap_or_default().changes;
        let oldest = changes.keys().next().copied();
        for (number, change) in changes.iter().rev() {
            match &change.undo {
                Some(undo) => undo.apply(Some(*number) == oldest)?,
                None => _ = self.0.real.remove(&change.name),
            }
        }
        Ok(changes.len())
    }

    fn wrap(&self, name: &str, real: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(FaultyFile { disk: self.0.clone(), name: name.into(), real })
    }
}

impl Undo {
    fn apply(&self, torn: bool) -> io::Result<()> {
        let tear =
            if torn { rand::random_range(self.offset..=self.end) / SECTOR_BYTES * SECTOR_BYTES } else { 0 };
        let kept = tear.saturating_sub(self.offset);
        if let Some(bytes) = self.bytes.get(kept as usize..).filter(|bytes| !bytes.is_empty()) {
            self.file.write_at(self.offset + kept, bytes)?;
        }
        self.file.truncate(self.length.max(tear))
    }
}

impl Shared {
    fn change<T>(&self, act: impl FnOnce() -> io::Result<(T, Option<Change>)>) -> io::Result<T> {
        let mut unsynced = self.unsynced.lock();
        let unsynced = unsynced.as_mut().ok_or_else(powerless)?;
        let (value, change) = act()?;
        unsynced.changes.extend(change.map(|change| (unsynced.next, change)));
        unsynced.next += 1;
        Ok(value)
    }

    /// Only changes made before the sync began are safe, and only once it has ended.
    fn sync(
        &self,
        sync: impl FnOnce() -> io::Result<()>,
        covers: impl Fn(&Change) -> bool,
    ) -> io::Result<()> {
        let began = self.unsynced.lock().as_ref().ok_or_else(powerless)?.next;
        std::thread::sleep((self.sync_delay)());
        sync()?;
        let mut unsynced = self.unsynced.lock();
        let changes = &mut unsynced.as_mut().ok_or_else(powerless)?.changes;
        changes.retain(|number, change| *number >= began || !covers(change));
        Ok(())
    }
}

fn powerless() -> io::Error {
    io::Error::other("the power is off")
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.real.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let change = Change { name: name.into(), undo: None };
        self.0.change(|| Ok((self.wrap(name, self.0.real.create(name)?), Some(change))))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.0.real.open(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.change(|| Ok((self.0.real.remove(name)?, None)))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync(|| self.0.real.sync(), |change| change.undo.is_none())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.real.free_bytes()
    }
}

impl FaultyFile {
    /// Runs `act`, which changes the bytes from `offset` to `end` at most.
    fn overwrite(&self, offset: u64, end: u64, act: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.disk.change(|| {
            let length = self.real.len()?;
            let mut bytes = vec![0; end.min(length).saturating_sub(offset) as usize];
            self.real.read_at(offset.min(length), &mut bytes)?;
            let undo = Undo { file: self.real.clone(), offset, bytes, length, end };
            Ok((act()?, Some(Change { name: self.name.clone(), undo: Some(undo) })))
        })
    }
}

impl File for FaultyFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.overwrite(offset, offset + bytes.len() as u64, || self.real.write_at(offset, bytes))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.real.read_at(offset, buffer)
    }

    fn len(&self) -> io::Result<u64> {
        self.real.len()
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.overwrite(len, self.real.len()?.max(len), || self.real.truncate(len))
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync(|| self.real.sync(), |change| change.undo.is_some() && change.name == self.name)
    }
}
