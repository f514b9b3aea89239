//! The log's one writer.
//!
//! Every change is ordered so that a crash between any two steps leaves consecutive records with no hole:
//! segments are added after their predecessor is durable, and removed from one end, one at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::catalog::{Catalog, Shared};
use crate::name::SegmentId;
use crate::record::Header;
use crate::recovery::{Copies, Recovered, SetAside, recover};
use crate::segment::{MAX_RECORDS, Segment};
use crate::watermark::Watermark;
use crate::{Disk, Error, LogReader, Pruner, Result, start};

/// Appends are gathered into one write for each sync, unless they come to more than this.
const MAX_BUFFERED_BYTES: usize = 4 << 20;

/// How a log is laid out.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A segment takes no more records once it is this large. It is the unit of pruning.
    pub segment_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { segment_bytes: 128 << 20 }
    }
}

/// An append-only log. After any failed write or sync, every later call fails with [`Error::Poisoned`].
pub struct Log {
    shared: Arc<Shared>,
    options: Options,
    last: Arc<Segment>,
    link: u32,
    synced: u64,
    /// The end of the last segment, not yet written.
    buffer: Vec<u8>,
    aside: Option<SetAside>,
    owed: Watermark,
    term: Watermark,
}

impl Log {
    /// Opens the log in a folder, drops a torn tail and makes the rest durable. An empty folder gives an
    /// empty log that starts at 0. Files that are not the log's are left alone.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        Self::recovered(recover(&*disk, Copies::One)?, None, disk, options)
    }

    /// [`open`](Self::open), for a log that can be repaired from elsewhere. A damaged header then costs
    /// only its own record, and not those after it. Damaged records at the end are [set aside](Self::set_aside_from) if a torn
    /// write cannot explain them. The records of a lost oldest file read as damaged, not as pruned.
    pub fn open_past_damage(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let mut recovered = recover(&*disk, Copies::Two)?;
        let start = start::recover(&*disk, &mut recovered.catalog)?;
        Self::recovered(recovered, Some(start), disk, options)
    }

    fn recovered(
        recovered: Recovered,
        start: Option<Watermark>,
        disk: Arc<dyn Disk>,
        options: Options,
    ) -> Result<Self> {
        let last = recovered.catalog.last.clone();
        Ok(Self {
            shared: Arc::new(Shared::new(disk, recovered.catalog, start)),
            options,
            link: last.link()?,
            synced: last.next(),
            last,
            buffer: Vec::new(),
            aside: recovered.aside,
            owed: recovered.owed,
            term: recovered.term,
        })
    }

    /// A handle that reads synced records from any thread.
    pub fn reader(&self) -> LogReader {
        LogReader(self.shared.clone())
    }

    /// A handle that prunes from any thread.
    pub fn pruner(&self) -> Pruner {
        Pruner(self.shared.clone())
    }

    /// The number of the oldest record kept. The log is empty if this equals [`next`](Self::next).
    pub fn first(&self) -> u64 {
        self.shared.catalog.lock().first()
    }

    /// The number of the first record of the newest file.
    pub fn newest_file_from(&self) -> u64 {
        self.last.id.first
    }

    /// The number that the next appended record will get.
    pub fn next(&self) -> u64 {
        self.last.next()
    }

    /// The highest value ever given to [`owe`](Self::owe), or the end of what is set aside, or 0.
    pub fn owed(&self) -> u64 {
        self.owed.value.max(self.aside.as_ref().map_or(0, |aside| aside.owed))
    }

    /// The highest value ever given to [`enter_term`](Self::enter_term), or 0.
    pub fn term(&self) -> u64 {
        self.term.value
    }

    /// The size of the records kept.
    pub fn bytes(&self) -> u64 {
        self.shared.catalog.lock().bytes()
    }

    /// The room left on the disk.
    pub fn free_bytes(&self) -> Result<u64> {
        self.shared.check_not_poisoned()?;
        Ok(self.shared.disk.free_bytes()?)
    }

    /// Adds a record and returns its number. It is neither durable nor readable until the next sync.
    pub fn append(&mut self, head: &[u8], payload: &[&[u8]]) -> Result<u64> {
        self.append_with_attachment(head, payload, &[])
    }

    /// [`append`](Self::append), with a third part that only [`LogReader::attachment`] reads.
    pub fn append_with_attachment(
        &mut self,
        head: &[u8],
        payload: &[&[u8]],
        attachment: &[&[u8]],
    ) -> Result<u64> {
        let mut header = Header::new(self.next(), self.synced, self.link, [&[head], payload, attachment])?;
        self.change(|log| {
            log.drop_what_is_aside()?;
            if log.last_is_full() {
                log.roll(log.next())?;
                header.link = log.link;
            }
            let id = log.last.id;
            header.encode(id, &mut log.buffer);
            log.buffer.extend_from_slice(head);
            payload.iter().chain(attachment).for_each(|piece| log.buffer.extend_from_slice(piece));
            log.link = header.checksum(id);
            log.last.push(header.record_bytes());
            if log.buffer.len() > MAX_BUFFERED_BYTES {
                log.write_buffer()?;
            }
            Ok(header.number)
        })
    }

    /// Makes every appended record durable, and then readable.
    pub fn sync(&mut self) -> Result<()> {
        self.change(|log| {
            if log.synced < log.next() {
                log.write_buffer()?;
                log.last.file.sync()?;
                log.synced = log.next();
                log.shared.catalog.lock().synced = log.synced;
            }
            Ok(())
        })
    }

    /// Durably drops record `next` and all after it, and syncs the rest. A crash part-way drops fewer.
    /// Fails with [`Error::Pruned`], and changes nothing, if `next` is below [`first`](Self::first).
    pub fn truncate(&mut self, next: u64) -> Result<()> {
        self.sync()?;
        let shared = self.shared.clone();
        let _numbering = shared.numbering.write();
        if next < self.first() {
            return Err(Error::Pruned { number: next, first: self.first() });
        }
        self.change(|log| log.step_back(next).and_then(|()| log.drop_what_is_aside()))
    }

    /// Does without record `next` and all after it, and [owes](Self::owed) them. They stay on the disk until the records next change, so
    /// a later start may yet read them. `next` must not be below [`first`](Self::first).
    pub fn set_aside_from(&mut self, next: u64) -> Result<()> {
        self.sync()?;
        let (shared, owed) = (self.shared.clone(), self.owed().max(self.next()));
        let _numbering = shared.numbering.write();
        self.aside.get_or_insert_default().owed = owed;
        self.change(|log| log.step_back(next))
    }

    /// Whether an end that was set aside is still on the disk.
    pub fn has_end_aside(&self) -> bool {
        self.aside.is_some()
    }

    /// Durably drops every record, all at once. The next record will be number `first`.
    pub fn reset(&mut self, first: u64) -> Result<()> {
        let shared = self.shared.clone();
        let _numbering = shared.numbering.write();
        let mut start = shared.start.lock();
        self.change(|log| {
            log.drop_what_is_aside()?;
            let closed = log.shared.catalog.lock().closed.clone();
            let old = log.last.id;
            if let Some(start) = &mut *start {
                *start = start::mark(&*log.shared.disk, old.epoch + 1)?;
                start.raise(&*log.shared.disk, first)?;
            }
            // This is the moment of the reset. After a crash, recovery removes what is left of the old epoch.
            let fresh = Segment::create(&*log.shared.disk, SegmentId { epoch: old.epoch + 1, first, ..old })?;
            log.adopt(Catalog::new(VecDeque::new(), Arc::new(fresh)))?;
            for id in closed.iter().map(|closed| closed.id).chain([old]) {
                log.shared.disk.remove(&id.name())?;
            }
            if start.is_some() {
                start::keep_only(&*log.shared.disk, old.epoch + 1)?;
            }
            Ok(())
        })
    }

    /// Durably goes on at record `next`. Those that it passes over read as damaged.
    pub fn skip_to(&mut self, next: u64) -> Result<()> {
        self.change(|log| if log.next() < next { log.roll(next) } else { Ok(()) })
    }

    /// Durably notes that this log is being refilled, and is not whole until it reaches `next`. The note
    /// only ever rises, and survives [`reset`](Self::reset) and [`truncate`](Self::truncate).
    pub fn owe(&mut self, next: u64) -> Result<()> {
        self.change(|log| log.owed.raise(&*log.shared.disk, next))
    }

    /// Like [`owe`](Self::owe) for what has been synced, so that a later start can tell a damaged end from a torn one.
    /// It costs no sync, so a power cut may lose the note. A log should use one or the other.
    pub fn note_length(&mut self) -> Result<()> {
        self.change(|log| log.owed.raise_lazily(&*log.shared.disk, log.synced))
    }

    /// Durably raises a second number that is kept like [`owe`](Self::owe)'s. Two copies of a log can use it to
    /// tell which of them is the newer.
    pub fn enter_term(&mut self, term: u64) -> Result<()> {
        self.change(|log| log.term.raise(&*log.shared.disk, term))
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.shared.clone().change(|| change(self))
    }

    /// Ends the log before record `next` in memory, and changes no file.
    fn step_back(&mut self, next: u64) -> Result<()> {
        let (mut closed, mut last) = (self.shared.catalog.lock().closed.clone(), self.last.clone());
        let aside = self.aside.get_or_insert_default();
        while let Some(previous) = closed.pop_back_if(|_| next < last.id.first) {
            aside.files.push(last.id);
            last = Arc::new(Segment::open_past_damage(&*self.shared.disk, previous.id)?);
        }
        if last.next() < next.min(self.next()) {
            return Err(Error::Corrupt { number: last.next() });
        }
        last.forget_from(next.min(last.next()));
        self.adopt(Catalog::new(closed, last))
    }

    fn drop_what_is_aside(&mut self) -> Result<()> {
        let Some(SetAside { owed, files }) = self.aside.take() else { return Ok(()) };
        // Noted first, since the cut drops the only sign that the end was not a torn one.
        self.owed.raise(&*self.shared.disk, owed)?;
        for id in files {
            self.shared.disk.remove(&id.name())?;
            self.shared.disk.sync()?;
        }
        self.last.cut(self.next())
    }

    fn last_is_full(&self) -> bool {
        let records = self.next() - self.last.id.first;
        records == MAX_RECORDS || (records > 0 && self.last.end() >= self.options.segment_bytes)
    }

    fn roll(&mut self, first: u64) -> Result<()> {
        self.drop_what_is_aside()?;
        self.sync()?;
        // Gives back any room that the disk had set aside past the end.
        self.last.file.truncate(self.last.end())?;
        let id = SegmentId { first, ..self.last.id };
        self.last = Arc::new(Segment::create(&*self.shared.disk, id)?);
        (self.link, self.synced) = (0, first);
        self.shared.catalog.lock().roll(self.last.clone());
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        if !self.buffer.is_empty() {
            self.last.file.write_at(self.last.end() - self.buffer.len() as u64, &self.buffer)?;
            self.buffer.clear();
            self.buffer.shrink_to(2 * MAX_BUFFERED_BYTES);
        }
        Ok(())
    }

    fn adopt(&mut self, catalog: Catalog) -> Result<()> {
        self.last = catalog.last.clone();
        self.link = self.last.link()?;
        self.synced = catalog.synced;
        self.buffer.clear();
        let _closed_after_unlocking = std::mem::replace(&mut *self.shared.catalog.lock(), catalog);
        Ok(())
    }
}
