//! A disk in memory that is as unkind as the crash model allows, and repeatably so.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::{Disk, File};

/// Smaller than any real sector, so that even a test's short records are torn.
const SECTOR_BYTES: usize = 64;

/// A folder in memory, for tests and simulation. Clones are the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

/// The files of a [`MemoryDisk`] at one moment, by name. The default is an empty disk.
pub type Snapshot = BTreeMap<String, Vec<u8>>;

type Names = BTreeMap<String, Arc<Mutex<Contents>>>;

#[derive(Default)]
struct Folder {
    names: Names,
    durable_names: Names,
    /// Files opened before the latest crash are dead, like the process that held them.
    boot: u64,
    changes_left: Option<u64>,
    capacity_bytes: Option<u64>,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
}

impl MemoryDisk {
    /// An empty disk with no limit on its size.
    pub fn new() -> Self {
        Self::default()
    }

    /// Cuts the power. The seed picks which unsynced sectors, lengths and names survive. Open files die,
    /// and [`fail_after`](Self::fail_after) is lifted.
    pub fn crash(&self, seed: u64) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut folder = self.0.lock();
        let names: BTreeSet<_> = folder.names.keys().chain(folder.durable_names.keys()).collect();
        let survivors = names.into_iter().filter_map(|name| {
            let side = if rng.random_bool(survival) { &folder.names } else { &folder.durable_names };
            Some((name.clone(), side.get(name)?.lock().after_power_loss(&mut rng, survival)))
        });
        let survivors = survivors.collect();
        folder.reboot_with(survivors);
    }

    /// Kills the process but not the machine: unsynced writes stay visible, and stay unsynced. Open files
    /// die, and [`fail_after`](Self::fail_after) is lifted.
    pub fn kill(&self) {
        self.0.lock().end_process();
    }

    /// A copy of every file as it now reads.
    pub fn snapshot(&self) -> Snapshot {
        self.0.lock().names.iter().map(|(name, file)| (name.clone(), file.lock().bytes.clone())).collect()
    }

    /// Replaces everything with a snapshot, durably. Open files die.
    pub fn restore(&self, snapshot: &Snapshot) {
        self.0.lock().reboot_with(snapshot.clone());
    }

    /// Lets this many more changes (writes, truncations, syncs, creations, removals) succeed. All later
    /// ones fail and do nothing, which with a crash stops a process between any two of its steps.
    pub fn fail_after(&self, changes: u64) {
        self.0.lock().changes_left = Some(changes);
    }

    /// Limits the total size of the files, or lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    fn handle(&self, folder: &Folder, name: &str) -> io::Result<Arc<dyn File>> {
        let contents = folder.names.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Arc::new(MemoryFile { disk: self.clone(), boot: folder.boot, contents }))
    }
}

impl Folder {
    fn end_process(&mut self) {
        self.boot += 1;
        self.changes_left = None;
    }

    fn reboot_with(&mut self, files: Snapshot) {
        let durable = |bytes: Vec<u8>| Contents { durable: bytes.clone(), bytes, ..Contents::default() };
        self.names = files.into_iter().map(|(name, bytes)| (name, Arc::new(durable(bytes).into()))).collect();
        self.durable_names = self.names.clone();
        self.end_process();
    }

    fn spend_change(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the simulated disk failed"))?;
        }
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        let used = || self.names.values().map(|file| file.lock().bytes.len() as u64).sum();
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(used()))
    }
}

impl Contents {
    fn resize(&mut self, len: usize) {
        self.mark_dirty(len.min(self.bytes.len())..len.max(self.bytes.len()));
        self.bytes.resize(len, 0);
    }

    fn mark_dirty(&mut self, range: Range<usize>) {
        self.dirty_sectors.extend(range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES));
    }

    fn sync(&mut self) {
        self.durable.resize(self.bytes.len(), 0);
        for sector in std::mem::take(&mut self.dirty_sectors) {
            copy_sector(&self.bytes, &mut self.durable, sector);
        }
    }

    fn after_power_loss(&self, rng: &mut Xoshiro256PlusPlus, survival: f64) -> Vec<u8> {
        let (old, new) = (self.durable.len(), self.bytes.len());
        let between = rng.random_range(old.min(new)..=old.max(new));
        let mut bytes = self.durable.clone();
        bytes.resize([old, between, new, new][rng.random_range(0..4)], 0);
        for &sector in self.dirty_sectors.iter().filter(|_| rng.random_bool(survival)) {
            copy_sector(&self.bytes, &mut bytes, sector);
        }
        bytes
    }
}

fn copy_sector(from: &[u8], to: &mut [u8], sector: usize) {
    let end = ((sector + 1) * SECTOR_BYTES).min(from.len()).min(to.len());
    let range = (sector * SECTOR_BYTES).min(end)..end;
    to[range.clone()].copy_from_slice(&from[range]);
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        if folder.names.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        folder.names.insert(name.to_owned(), Arc::default());
        self.handle(&folder, name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.handle(&self.0.lock(), name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        folder.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        folder.durable_names = folder.names.clone();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().free_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    boot: u64,
    contents: Arc<Mutex<Contents>>,
}

impl MemoryFile {
    fn folder(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let folder = self.disk.0.lock();
        if folder.boot == self.boot { Ok(folder) } else { Err(io::Error::other("opened before a crash")) }
    }
}

impl File for MemoryFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.folder()?;
        folder.spend_change()?;
        let free = folder.free_bytes() as usize;
        let mut contents = self.contents.lock();
        let (start, wanted_end) = (offset as usize, offset as usize + bytes.len());
        // A full disk takes what fits, as a real one does.
        let end = wanted_end.min(contents.bytes.len().saturating_add(free));
        if end > start {
            if end > contents.bytes.len() {
                contents.resize(end);
            }
            contents.bytes[start..end].copy_from_slice(&bytes[..end - start]);
            contents.mark_dirty(start..end);
        }
        if end == wanted_end { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _folder = self.folder()?;
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(self.contents.lock().bytes.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        let _folder = self.folder()?;
        Ok(self.contents.lock().bytes.len() as u64)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.folder()?.spend_change()?;
        self.contents.lock().resize(len as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.folder()?.spend_change()?;
        self.contents.lock().sync();
        Ok(())
    }
}
