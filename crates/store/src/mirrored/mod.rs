//! One log kept in two folders, either of which may be lost, rolled back or damaged.
//!
//! A record is durable in both before [`MirroredLog::append`] returns. Only then is the length noted, so a note in either
//! folder speaks of records that someone may have acted on. If neither copy reaches it, the log is refused.
//!
//! Both copies begin new files at the same records, and no file depends on another. So each [`Pair`] of files is
//! repaired alone, and an empty or old folder is only the case in which whole files are missing or short.

mod kinship;
mod pair;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

pub use self::pair::Pair;
use crate::catalog::Closed;
use crate::name::SegmentId;
use crate::segment::Segment;
use crate::watermark::Watermark;
use crate::{Disk, Error, Log, LogReader, Options, Record};

type Result<T> = std::result::Result<T, MirrorError>;

/// Why a mirrored log cannot be used. Retrying cannot help, unless the disk was full or failed a read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum MirrorError {
    #[error("record {0} is damaged or missing in both copies")]
    Lost(u64),
    #[error("the two copies have gone different ways at record {0}")]
    Diverged(u64),
    #[error(
        "the copy in {folder} is damaged or unreadable from record {record} on, and the other may not be of the same log, so neither file was changed; check that disk, and keep both copies, since each may hold records that the other lacks; to start from one alone, move the other aside"
    )]
    Unproven { folder: String, record: u64 },
    #[error(
        "record {record} does not read back from {folder}; check that disk, and keep both copies until it is replaced"
    )]
    Unreadable { folder: String, record: u64 },
    #[error("a folder holds another's log")]
    Foreign,
    #[error(transparent)]
    Disk(#[from] Error),
}

impl MirrorError {
    /// Names the disks that may have failed. A single log's advice, to move its data folder aside, could mean the sound copy here.
    fn on(self, disks: &[Arc<dyn Disk>]) -> Self {
        let Self::Disk(Error::Corrupt { number: record }) = self else { return self };
        Self::Unreadable { folder: Vec::from_iter(disks.iter().map(|it| it.name())).join(" or "), record }
    }
}

impl From<std::io::Error> for MirrorError {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.into())
    }
}

/// Two copies of a log whose record 0 says whose it is. After [`MirrorError::Disk`], open them again.
pub struct MirroredLog {
    disks: [Arc<dyn Disk>; 2],
    logs: [Log; 2],
    options: Options,
    repaired: [u64; 2],
}

/// Reads a [`MirroredLog`] from any thread.
#[derive(Clone)]
pub struct MirroredReader([LogReader; 2]);

/// One reading of all a log's files. It ends where the log did when it began, so a busy writer cannot keep it from ending.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scan {
    next: u64,
    end: Option<u64>,
}

impl MirroredLog {
    /// Opens or makes the log, and fills each copy from the other. It checks only the newest files and those that one
    /// folder lacks: see [`Self::next_pair`] for the rest. The options must never change.
    ///
    /// A record of an older file that neither copy has does not keep it from opening, whether or not a folder is being
    /// filled. Reading that record says so.
    pub fn open(disks: [Arc<dyn Disk>; 2], options: Options, owner: &[u8]) -> Result<Self> {
        let (one, other) = (survey(&*disks[0], owner)?, survey(&*disks[1], owner)?);
        let (noted, mut repaired) = (one.1.max(other.1), [0; 2]);
        even_out(&disks, [one.0, other.0], noted, &mut repaired)?;
        let mut log = Self { logs: open_logs(&disks, options)?, disks, options, repaired };
        if log.next() == 0 {
            log.append(&[Record { head: owner.to_vec().into(), payload: Default::default() }])?;
        }
        log.note_length().map(|()| log)
    }

    /// Notes in both folders that they are written together from now on. Call it before the first append. A copy that is put back from
    /// before then is not mended where a read error may hide that it has gone another way.
    pub fn mark_a_run(&self) -> Result<()> {
        kinship::mark_a_run(&self.disks)
    }

    /// The number that the next record will get.
    pub fn next(&self) -> u64 {
        self.logs[0].next()
    }

    /// How many records that were durable in each copy have been written again from the other, since they were opened.
    pub fn repaired(&self) -> [u64; 2] {
        self.repaired
    }

    /// Makes records durable in both copies. A crash part-way keeps a prefix of them.
    pub fn append(&mut self, records: &[Record]) -> Result<()> {
        let (end, mut is_one_displaced) = (self.next() + records.len() as u64, false);
        for log in &mut self.logs {
            let appended = records.iter().try_for_each(|it| log.append(&it.head, &[&it.payload]).map(drop));
            match appended.and_then(|()| log.sync()) {
                // Its file was removed or replaced, which is no failure of the disk. The other copy refills it.
                Err(Error::Io(error)) if error.kind() == ErrorKind::NotFound && !is_one_displaced => {
                    is_one_displaced = true;
                }
                synced => synced?,
            }
        }
        if is_one_displaced {
            self.reopen(end)?;
        }
        self.note_length()
    }

    /// A record, from a copy that has it whole.
    pub fn read(&self, number: u64) -> Result<Record> {
        self.reader().read(number)
    }

    /// A way to read from another thread. After a repair it may fail, so keep it only briefly.
    pub fn reader(&self) -> MirroredReader {
        MirroredReader(self.logs.each_ref().map(Log::reader))
    }

    /// Each copy's disk, and the name and the length of each of its files now. Those bytes change only by a repair.
    pub fn files(&self) -> [(Arc<dyn Disk>, impl Iterator<Item = (String, u64)> + use<>); 2] {
        self.logs.each_ref().map(|log| {
            let shared = log.reader().0;
            let catalog = shared.catalog.lock();
            let last = Closed { id: catalog.last.id, bytes: catalog.last.end() };
            (
                shared.disk.clone(),
                catalog.closed.clone().into_iter().chain([last]).map(|it| (it.id.name(), it.bytes)),
            )
        })
    }

    /// The next files of a scan. They can be checked while the log is being written.
    pub fn next_pair(&self, scan: &mut Scan) -> Option<Pair> {
        let end = *scan.end.get_or_insert(self.next());
        let pair = self.pair_at(scan.next).filter(|_| scan.next < end)?;
        scan.next = pair.end;
        Some(pair)
    }

    /// The files that hold a record, if there is such a record.
    fn pair_at(&self, number: u64) -> Option<Pair> {
        let reader = self.logs[0].reader();
        let catalog = reader.0.catalog.lock();
        let later = catalog.closed.partition_point(|closed| closed.id.first <= number);
        let (id, end, is_closed) =
            match catalog.closed.get(later).map_or(catalog.last.id, |closed| closed.id).first {
                end if number < end => (catalog.closed[later - 1].id, end, true),
                _ => (catalog.last.id, catalog.synced, false),
            };
        (number < end).then(|| Pair { disks: self.disks.clone(), id, end, is_closed })
    }

    /// Repairs each of two files from the other, and fails if some record is in neither.
    pub fn repair(&mut self, pair: &Pair) -> Result<()> {
        // The files may have grown since they were checked.
        let lost = self.pair_at(pair.id.first).expect("the record exists").repair(&mut self.repaired)?;
        // Reopen even if a record is lost. A log that was opened without one of its files does not know of that file, and would
        // never have it repaired.
        self.reopen(self.next())?;
        lost.map_or(Ok(()), |number| Err(MirrorError::Lost(number)))
    }

    fn reopen(&mut self, length: u64) -> Result<()> {
        let files = [files_in(&self.disks[0].list()?), files_in(&self.disks[1].list()?)];
        even_out(&self.disks, files, length, &mut self.repaired)?;
        self.logs = open_logs(&self.disks, self.options)?;
        Ok(())
    }

    fn note_length(&mut self) -> Result<()> {
        Ok(self.logs.iter_mut().try_for_each(Log::note_length)?)
    }
}

impl MirroredReader {
    /// A record, from a copy that has it whole.
    pub fn read(&self, number: u64) -> Result<Record> {
        for copy in &self.0 {
            match copy.read(number) {
                Err(Error::Corrupt { .. }) => {}
                read => return Ok(read?),
            }
        }
        Err(MirrorError::Lost(number))
    }
}

/// A folder's files and its note. No record is changed.
fn survey(disk: &dyn Disk, owner: &[u8]) -> Result<(BTreeSet<SegmentId>, u64)> {
    disk.sync()?;
    let names = disk.list()?;
    let files = files_in(&names);
    // A mirrored log is never salted or reset.
    if files.iter().any(|id| (id.epoch, id.salt) != (0, 0))
        || files.contains(&SegmentId::default())
            && Segment::open(disk, SegmentId::default())?.head(0).is_ok_and(|head| head != owner)
    {
        return Err(MirrorError::Foreign);
    }
    Ok((files, Watermark::recover(disk, &names, "owed")?.value))
}

fn files_in(names: &[String]) -> BTreeSet<SegmentId> {
    names.iter().filter_map(|name| SegmentId::parse(name)).collect()
}

/// Gives each folder the files that only the other has, and repairs the newest, which must reach `length`.
///
/// If neither has the oldest, both get an empty one. Its records then count as lost, and not as pruned.
fn even_out(
    disks: &[Arc<dyn Disk>; 2],
    [one, other]: [BTreeSet<SegmentId>; 2],
    length: u64,
    repaired: &mut [u64; 2],
) -> Result<()> {
    let files = Vec::from_iter(&(&one | &other) | &BTreeSet::from([SegmentId::default()]));
    let is_odd = |id: &SegmentId| !(one.contains(id) && other.contains(id));
    // Oldest first, so that a crash leaves each copy with no hole, and a fork is found before it is copied.
    for (id, next) in files.iter().zip(files.iter().skip(1).map(Some).chain([None])) {
        if is_odd(id) || next.is_none_or(is_odd) {
            let (end, is_closed) = next.map_or((length, false), |next| (next.first, true));
            Pair { disks: disks.clone(), id: *id, end, is_closed }.repair(repaired)?;
        }
    }
    Ok(())
}

/// Opening drops what follows a damaged header in the newest file, so that file must have been repaired first.
fn open_logs(disks: &[Arc<dyn Disk>; 2], options: Options) -> Result<[Log; 2]> {
    let open = |side: usize| {
        Log::open(disks[side].clone(), options).map_err(|it| MirrorError::from(it).on(&disks[side..=side]))
    };
    let logs = [open(0)?, open(1)?];
    let (one, other) = (logs[0].next(), logs[1].next());
    if one == other { Ok(logs) } else { Err(MirrorError::Lost(one.min(other))) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FaultyDisk, RealDisk};

    #[test]
    fn the_copy_that_does_not_read_back_is_named() {
        let (folder, failing) = (tempfile::tempdir().unwrap(), FaultyDisk::new());
        let mut disks: [Arc<dyn Disk>; 2] =
            [Arc::new(RealDisk::open(&folder).unwrap()), Arc::new(failing.clone())];
        MirroredLog::open(disks.clone(), Options::default(), b"ours").unwrap();
        failing.lose_sector(&SegmentId::default().name(), 0);
        for _ in 0..2 {
            let said = open_logs(&disks, Options::default()).err().unwrap().to_string();
            assert!(said.contains(&format!("from {};", failing.name())) && !said.contains("empty"), "{said}");
            disks.reverse();
        }
    }
}
