//! A disk that is as unkind as the [crash model](crate::Disk) allows, with its files in memory or in a real folder.
//!
//! Each change keeps the bytes that it replaces until a sync has *returned*. A power cut undoes those changes, and
//! puts back the sectors that happen to survive. So over real files it holds only what is unsynced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::{Disk, File, RealDisk, disk};

/// Smaller than any real sector, so that even a test's short records are torn.
const SECTOR_BYTES: usize = 64;

/// A folder that loses what was not synced, for tests, the simulator and the lab. Clones are the same disk.
#[derive(Clone, Default)]
pub struct FaultyDisk {
    folder: Arc<Mutex<Folder>>,
    before_sync: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// The files of a [`FaultyDisk`] at one moment, by name. The default is an empty disk.
pub type Snapshot = BTreeMap<String, Vec<u8>>;

type Names = BTreeMap<String, Arc<Contents>>;

#[derive(Default)]
struct Folder {
    real: Option<Arc<RealDisk>>,
    names: Names,
    /// With the number of the sync that made them so.
    durable_names: (u64, Names),
    /// Files opened before the latest crash are dead, like the process that held them.
    boot: u64,
    changes: u64,
    last_change: Option<u64>,
    capacity_bytes: Option<u64>,
    is_quota: bool,
}

struct Contents {
    file: Arc<dyn File>,
    /// Oldest first.
    unsynced: Mutex<Vec<Undo>>,
    bad_sectors: Mutex<Vec<Range<u64>>>,
}

struct Undo {
    number: u64,
    changed: Range<usize>,
    bytes: Vec<u8>,
    length: usize,
}

impl FaultyDisk {
    /// An empty disk in memory, with no limit on its size.
    pub fn new() -> Self {
        Self::default()
    }

    /// A real folder, of which all is taken to be durable. `before_sync` may make syncs slow.
    pub fn over(real: RealDisk, before_sync: impl Fn() + Send + Sync + 'static) -> io::Result<Self> {
        let open = |name: String| Ok((name.clone(), Contents::new(real.open(&name)?)));
        let names = real.list()?.into_iter().map(open).collect::<io::Result<_>>()?;
        let mut folder = Folder { real: Some(Arc::new(real)), names, ..Folder::default() };
        folder.reboot();
        Ok(Self { folder: Arc::new(folder.into()), before_sync: Some(Arc::new(before_sync)) })
    }

    /// Cuts the power. The seed picks which unsynced sectors, lengths and names survive. Open files die,
    /// and [`fail_after`](Self::fail_after) is lifted.
    pub fn crash(&self, seed: u64) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let survivor = |now, durable| {
            let side: Option<Arc<Contents>> = if rng.random_bool(survival) { now } else { durable };
            let Some(contents) = side else { return Ok(None) };
            let ((old, new), dirty) = (contents.lengths()?, contents.dirty_sectors());
            let between = rng.random_range(old.min(new)..=old.max(new));
            let length = [old, between, new, new][rng.random_range(0..4)];
            contents.roll_back(length, dirty.into_iter().filter(|_| rng.random_bool(survival)))?;
            Ok(Some(contents))
        };
        self.folder.lock().cut_power(survivor).expect("the disk underneath works");
    }

    /// The cut that loses most, for a run that has only one: all that survives is a part of each file's oldest unsynced
    /// write, which the seed picks. The power stays off.
    pub fn lose_power(&self, seed: u64) -> io::Result<()> {
        let (mut rng, mut folder) = (Xoshiro256PlusPlus::seed_from_u64(seed), self.folder.lock());
        folder.cut_power(|_, durable| {
            let Some(contents) = durable else { return Ok(None) };
            let oldest = contents.unsynced.lock().first().map_or(0..0, |undo| undo.changed.clone());
            let tear = rng.random_range(oldest.start..=oldest.end) / SECTOR_BYTES;
            let length = contents.lengths()?.0.max(tear * SECTOR_BYTES);
            contents.roll_back(length, oldest.start / SECTOR_BYTES..tear)?;
            Ok(Some(contents))
        })?;
        folder.last_change = Some(folder.changes);
        Ok(())
    }

    /// Kills the process but not the machine: unsynced writes stay visible, and stay unsynced. Open files
    /// die, and [`fail_after`](Self::fail_after) is lifted.
    pub fn kill(&self) {
        self.folder.lock().end_process();
    }

    /// A copy of every file as it now reads.
    pub fn snapshot(&self) -> Snapshot {
        let read = |contents: &Contents| contents.read(0..usize::MAX).expect("the disk underneath works");
        self.folder.lock().names.iter().map(|(name, contents)| (name.clone(), read(contents))).collect()
    }

    /// Replaces everything with a snapshot, durably. Open files die.
    pub fn restore(&self, snapshot: &Snapshot) {
        let mut folder = self.folder.lock();
        for name in folder.names.keys().chain(snapshot.keys()).cloned().collect::<BTreeSet<_>>() {
            folder.replace(&name, snapshot.get(&name).cloned()).expect("the disk underneath works");
        }
        folder.reboot();
    }

    /// Lets this many more changes (writes, truncations, syncs, creations, removals) succeed. All later
    /// ones fail and do nothing, which with a crash stops a process between any two of its steps.
    pub fn fail_after(&self, changes: u64) {
        let mut folder = self.folder.lock();
        folder.last_change = Some(folder.changes.saturating_add(changes));
    }

    /// Makes the sector that holds this byte unreadable, until it is written whole or cut off. A write to a part of it fails,
    /// as it does where the kernel must first read the rest.
    pub fn lose_sector(&self, name: &str, offset: u64) {
        let start = offset - offset % disk::SECTOR_BYTES;
        self.folder.lock().names[name].bad_sectors.lock().push(start..start + disk::SECTOR_BYTES);
    }

    /// Makes every lost sector readable again, as after a passing fault.
    pub fn regain_sectors(&self) {
        self.folder.lock().names.values().for_each(|contents| contents.bad_sectors.lock().clear());
    }

    /// Limits the total size of the files, or lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.folder.lock().capacity_bytes = bytes;
    }

    /// Makes that limit a quota, which fails a write with another error, and which the free space does not show.
    pub fn limit_by_quota(&self) {
        self.folder.lock().is_quota = true;
    }

    /// The folder, unless the machine has crashed since that boot.
    fn folder(&self, boot: u64) -> io::Result<MutexGuard<'_, Folder>> {
        let folder = self.folder.lock();
        if folder.boot == boot { Ok(folder) } else { Err(io::Error::other("opened before a crash")) }
    }

    fn handle(&self, folder: &Folder, name: &str) -> io::Result<Arc<dyn File>> {
        let contents = folder.names.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Arc::new(Handle { disk: self.clone(), boot: folder.boot, contents }))
    }
}

impl Folder {
    /// `survivor` is given what a name stands for now and what it did at the last sync, and says what is left of it.
    fn cut_power(
        &mut self,
        mut survivor: impl FnMut(
            Option<Arc<Contents>>,
            Option<Arc<Contents>>,
        ) -> io::Result<Option<Arc<Contents>>>,
    ) -> io::Result<()> {
        for name in self.names.keys().chain(self.durable_names.1.keys()).cloned().collect::<BTreeSet<_>>() {
            let now = self.names.get(&name).cloned();
            let left = survivor(now.clone(), self.durable_names.1.get(&name).cloned())?;
            if left.as_ref().map(Arc::as_ptr) != now.as_ref().map(Arc::as_ptr) {
                self.replace(&name, left.map(|contents| contents.read(0..usize::MAX)).transpose()?)?;
            }
        }
        self.reboot();
        Ok(())
    }

    /// Removes any file of this name, and makes a new one if there are `bytes`.
    fn replace(&mut self, name: &str, bytes: Option<Vec<u8>>) -> io::Result<()> {
        if let (Some(_), Some(real)) = (self.names.remove(name), &self.real) {
            real.remove(name)?;
        }
        if let Some(bytes) = bytes {
            let file =
                self.real.as_ref().map_or(Ok(Arc::new(Memory::default()) as _), |real| real.create(name))?;
            file.write_at(0, &bytes)?;
            self.names.insert(name.to_owned(), Contents::new(file));
        }
        Ok(())
    }

    fn end_process(&mut self) {
        self.boot += 1;
        self.last_change = None;
    }

    fn reboot(&mut self) {
        self.durable_names.1 = self.names.clone();
        self.end_process();
    }

    /// Numbers a change, if the disk still takes any.
    fn change(&mut self) -> io::Result<u64> {
        if self.last_change == Some(self.changes) {
            return Err(io::Error::other("the simulated disk failed"));
        }
        self.changes += 1;
        Ok(self.changes)
    }

    /// What is left of the capacity, if one is set.
    fn room(&self) -> Option<u64> {
        let used = || self.names.values().filter_map(|contents| contents.file.len().ok()).sum();
        self.capacity_bytes.map(|capacity| capacity.saturating_sub(used()))
    }
}

impl Contents {
    fn new(file: Arc<dyn File>) -> Arc<Self> {
        Arc::new(Self { file, unsynced: Mutex::default(), bad_sectors: Mutex::default() })
    }

    fn check_readable(&self, bytes: Range<u64>) -> io::Result<()> {
        match self.bad_sectors.lock().iter().any(|bad| bad.start.max(bytes.start) < bad.end.min(bytes.end)) {
            true => Err(io::Error::new(io::ErrorKind::InvalidData, "a simulated sector cannot be read")),
            false => Ok(()),
        }
    }

    /// As much of the range as there is.
    fn read(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let end = range.end.min(self.file.len()? as usize);
        let mut bytes = vec![0; end.saturating_sub(range.start)];
        self.file.read_at(range.start.min(end) as u64, &mut bytes).map(|()| bytes)
    }

    /// To be called before `changed` is, when the file has this `length`.
    fn remember(&self, number: u64, changed: Range<usize>, length: usize) -> io::Result<()> {
        let bytes = self.read(changed.clone())?;
        self.unsynced.lock().push(Undo { number, changed, bytes, length });
        Ok(())
    }

    /// At the last sync, and now.
    fn lengths(&self) -> io::Result<(usize, usize)> {
        let now = self.file.len()? as usize;
        Ok((self.unsynced.lock().first().map_or(now, |undo| undo.length), now))
    }

    fn dirty_sectors(&self) -> BTreeSet<usize> {
        let sectors =
            |undo: &Undo| undo.changed.start / SECTOR_BYTES..undo.changed.end.div_ceil(SECTOR_BYTES);
        self.unsynced.lock().iter().flat_map(sectors).collect()
    }

    /// Goes back to the last sync, but for the length and these sectors.
    fn roll_back(&self, length: usize, sectors: impl Iterator<Item = usize>) -> io::Result<()> {
        let read = |start: usize| Ok((start, self.read(start..length.min(start + SECTOR_BYTES))?));
        let kept: Vec<_> = sectors.map(|sector| read(sector * SECTOR_BYTES)).collect::<io::Result<_>>()?;
        for undo in self.unsynced.lock().drain(..).rev() {
            self.file.write_at(undo.changed.start as u64, &undo.bytes)?;
            self.file.truncate(undo.length as u64)?;
        }
        kept.iter().try_for_each(|(start, bytes)| self.file.write_at(*start as u64, bytes))?;
        self.file.truncate(length as u64)
    }
}

impl Disk for FaultyDisk {
    /// Always the same, so that a run can be repeated.
    fn salt(&self) -> std::num::NonZeroU32 {
        std::num::NonZeroU32::MAX
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.folder.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut folder = self.folder.lock();
        folder.change()?;
        if folder.names.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        folder.replace(name, Some(Vec::new()))?;
        self.handle(&folder, name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.handle(&self.folder.lock(), name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.folder.lock();
        folder.change()?;
        folder.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        folder.replace(name, None)
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.folder.lock();
        let (synced, boot, real) =
            ((folder.change()?, folder.names.clone()), folder.boot, folder.real.clone());
        drop(folder);
        self.before_sync.iter().for_each(|wait| wait());
        real.iter().try_for_each(|real| real.sync())?;
        let mut folder = self.folder(boot)?;
        if synced.0 > folder.durable_names.0 {
            folder.durable_names = synced;
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let folder = self.folder.lock();
        folder
            .room()
            .filter(|_| !folder.is_quota)
            .map_or_else(|| folder.real.as_deref().map_or(Ok(u64::MAX), Disk::free_bytes), Ok)
    }
}

struct Handle {
    disk: FaultyDisk,
    boot: u64,
    contents: Arc<Contents>,
}

impl File for Handle {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.disk.folder(self.boot)?;
        let (number, length) = (folder.change()?, self.contents.file.len()? as usize);
        let (start, wanted_end) = (offset as usize, offset as usize + bytes.len());
        let covered = offset..if wanted_end < length { wanted_end as u64 } else { u64::MAX };
        self.contents.bad_sectors.lock().retain(|bad| bad.start < covered.start || covered.end < bad.end);
        self.contents.check_readable(covered).map_err(io::Error::other)?;
        // A full disk takes what fits, as a real one does.
        let end =
            folder.room().map_or(wanted_end, |room| wanted_end.min(length.saturating_add(room as usize)));
        if end > start {
            self.contents.remember(number, start.min(length)..end, length)?;
            self.contents.file.write_at(offset, &bytes[..end - start])?;
        }
        let full = if folder.is_quota { io::ErrorKind::QuotaExceeded } else { io::ErrorKind::StorageFull };
        if end == wanted_end { Ok(()) } else { Err(full.into()) }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        drop(self.disk.folder(self.boot)?);
        self.contents.check_readable(offset..offset + buffer.len() as u64)?;
        self.contents.file.read_at(offset, buffer)
    }

    fn len(&self) -> io::Result<u64> {
        self.disk.folder(self.boot).and_then(|_| self.contents.file.len())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let mut folder = self.disk.folder(self.boot)?;
        let (number, old, new) = (folder.change()?, self.contents.file.len()? as usize, len as usize);
        self.contents.remember(number, old.min(new)..old.max(new), old)?;
        self.contents.bad_sectors.lock().retain(|bad| bad.start < len);
        self.contents.file.truncate(len)
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.contents.file.check_in_place()
    }

    fn uncache(&self, bytes: std::ops::Range<u64>) -> io::Result<()> {
        self.contents.file.uncache(bytes)
    }

    /// Only changes made before the sync began are safe, and only once it has ended.
    fn sync(&self) -> io::Result<()> {
        let began = self.disk.folder(self.boot)?.change()?;
        self.disk.before_sync.iter().for_each(|wait| wait());
        self.contents.file.sync()?;
        self.disk.folder(self.boot).map(|_| self.contents.unsynced.lock().retain(|undo| undo.number > began))
    }
}

#[derive(Default)]
struct Memory(Mutex<Vec<u8>>);

impl File for Memory {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut all, range) = (self.0.lock(), offset as usize..offset as usize + bytes.len());
        let length = all.len().max(range.end);
        all.resize(length, 0);
        all[range].copy_from_slice(bytes);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(self.0.lock().get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.lock().resize(len as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
