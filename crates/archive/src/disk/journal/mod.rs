//! The journal: checksummed entries, end to end, in files named after their first address.
//!
//! Any entry is two reads away given its address, however old it is, with no table in memory. An entry's
//! checksum covers its address, so nothing stale or misplaced passes for it. A file is synced before the next
//! is begun, so only the last can be torn.
//!
//! A torn entry and a damaged one look alike, so each sync notes how far it reached before anybody is told. Only what
//! lies beyond the note is ever cut off.
//!
//! Older files are packed into periods, in which every entry keeps its address. Those may move to cold storage.

mod cold;
mod files;
mod packing;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use tallyline_cold::TieredDisk;
use tallyline_store::{Disk, File, Watermark};

pub(crate) use self::cold::PeriodFile;
use self::files::{Files, Stretch, name};
use super::Entry;
use super::damage::Damage;
use super::frame::{self, HEADER_BYTES, MAX_BYTES as MAX_ENTRY_BYTES, Source, header_of};
use super::period::Period;
use crate::address::Address;
use crate::error::{Error, Result};

const SECTOR_BYTES: u64 = 512;
/// The kernel writes no less than this, and reads the rest first.
const PAGE_BYTES: u64 = 4096;
/// An empty file beside a journal that was begun afresh or put back from a backup, until it has all that the other archives had.
const REFILLING: &str = "refilling";

/// Reads and syncs the journal from any thread.
pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    /// The same disk, if it has cold storage behind it.
    pub tier: Option<Arc<TieredDisk>>,
    files: Mutex<Files>,
    /// Where the last finished write ended. A file's length may be in the middle of an entry.
    written: AtomicU64,
    /// How far this run has synced. It can be read while a sync is under way.
    durable: AtomicU64,
    synced: Mutex<Synced>,
    pub damage: Mutex<Damage>,
    /// Pieces of mended entries that cannot be written yet, by the address of their page and their offset in it.
    held_back: Mutex<BTreeMap<u64, BTreeMap<usize, Vec<u8>>>>,
    /// For each sector in which an entry was sought in vain because of a read error, the first such address.
    unread: Mutex<BTreeMap<u64, Address>>,
    /// For each file in which an entry has failed to read, the last such address, until the scrubber takes it.
    suspects: Mutex<BTreeMap<u64, Address>>,
    is_refilling: AtomicBool,
}

struct Synced {
    length: Watermark,
    /// After a failed sync the kernel may call the lost pages clean, so a second one must not be believed.
    failed: bool,
}

/// The journal's one writer.
pub(crate) struct Appender {
    journal: Arc<Journal>,
    file_bytes: u64,
    written: u64,
    buffer: Vec<u8>,
}

impl Journal {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let names = disk.list()?;
        let files = Files::among(&names);
        let length = Watermark::recover(&*disk, &names, "synced").map_err(std::io::Error::other)?;
        let (is_new, is_marked) = (files.starts.is_empty(), names.iter().any(|name| name == REFILLING));
        // If the files after a period have been lost, an empty one takes their place.
        let last = files.starts.last().map(|last| files.packed.get(last).map(|packed| packed.shape.end().0));
        let journal = Self {
            damage: Mutex::new(Damage::recover(disk.clone(), &names)?),
            held_back: Mutex::default(),
            unread: Mutex::default(),
            suspects: Mutex::default(),
            is_refilling: AtomicBool::new(is_new || is_marked),
            disk,
            tier: None,
            files: Mutex::new(files),
            written: AtomicU64::new(0),
            durable: AtomicU64::new(0),
            synced: Mutex::new(Synced { length, failed: false }),
        };
        if is_new && !is_marked {
            journal.disk.create(REFILLING)?;
            journal.disk.sync()?;
        }
        if let Some(start) = last.unwrap_or(Some(0)) {
            journal.begin_file(start)?;
        }
        Ok(journal)
    }

    /// Marks a journal that is not open as one that [is refilling](Self::is_refilling).
    pub fn mark_refilling(folder: &Path) -> std::io::Result<()> {
        std::fs::File::create(folder.join(REFILLING))?;
        std::fs::File::open(folder)?.sync_all()
    }

    /// Whether it was begun afresh or is a copy, and may still lack what only other archives have.
    pub fn is_refilling(&self) -> bool {
        self.is_refilling.load(Ordering::Acquire)
    }

    /// What has been copied is made durable first, since the next disk may be replaced at once.
    pub fn end_refill(&self) -> Result<()> {
        if self.is_refilling() {
            self.sync()?;
            self.disk.remove(REFILLING)?;
            self.disk.sync()?;
            self.is_refilling.store(false, Ordering::Release);
        }
        Ok(())
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.disk.free_bytes()?)
    }

    /// Whether its disk could hold it twice, with some to spare for what comes meanwhile.
    pub fn has_room_for_a_copy(&self) -> Result<bool> {
        let lengths = self.disk.list()?.into_iter().filter_map(|name| self.disk.len_of(&name).ok());
        Ok(self.free_bytes()? / 5 > lengths.sum::<u64>() / 4)
    }

    /// The entry at an address that the index gave.
    pub fn read(&self, address: Address) -> Result<Entry<'static>> {
        let read = self.read_if_whole(address).and_then(|it| it.ok_or(Error::DamagedJournal(address.0)));
        if matches!(read, Err(Error::DamagedJournal(_))) {
            let start = self.files.lock().starts.range(..=address.0).next_back().copied();
            self.suspects.lock().insert(start.unwrap_or(0), address);
        }
        Ok(read?.0)
    }

    /// The files in which a [read](Self::read) has failed since the last call, unless it met damage that is known.
    pub fn take_suspect_files(&self) -> Vec<Range<Address>> {
        let mut suspects = std::mem::take(&mut *self.suspects.lock());
        suspects.retain(|_, at| self.damage.lock().end_of(*at).is_none());
        let (written, files) = (self.written(), self.files.lock());
        let end_of = |start: u64| files.starts.range(start + 1..).next().map_or(written, |it| Address(*it));
        suspects.into_keys().map(|start| Address(start)..end_of(start).min(written)).collect()
    }

    /// The entry at `address` and the address after it, or `None` where the journal ends or is torn.
    pub fn read_if_whole(&self, address: Address) -> Result<Option<(Entry<'static>, Address)>> {
        let decode =
            |bytes: &[u8], next| Ok((Entry::decode(bytes).ok_or(Error::DamagedJournal(address.0))?, next));
        self.look_at(address, decode, Period::read)
    }

    /// The second half of [`Self::read_if_whole`], by checksums alone.
    pub fn end_if_whole(&self, address: Address) -> Result<Option<Address>> {
        self.look_at(address, |_, next| Ok(next), Period::end_of)
    }

    fn look_at<T>(
        &self,
        address: Address,
        in_plain: impl FnOnce(&[u8], Address) -> Result<T>,
        in_period: impl FnOnce(&Period, Address) -> std::io::Result<Option<T>>,
    ) -> Result<Option<T>> {
        if address > Address::MAX {
            return Err(Error::DamagedIndex);
        }
        let Stretch { start, plain, period } = self.stretch_of(address.0)?;
        let framed = plain.map_or(Ok(None), |plain| plain.frame(address.0 - start, address));
        if let Ok(Some(bytes)) = framed {
            return in_plain(&bytes, Address(address.0 + (HEADER_BYTES + bytes.len()) as u64)).map(Some);
        }
        match period.map_or(Ok(None), |period| in_period(&period, address)) {
            Ok(None) => framed.map(|_| None),
            read => read,
        }
        .map_err(damage_at(address.0))
        .inspect_err(|_| self.note_unread(address))
    }

    /// The first whole entry at or after `from`, with its address and the next. After damage it is found by trying every
    /// byte, so it could be one that a payer hid in a payment: its checksum is no reason to believe it.
    pub fn find_whole(&self, from: Address) -> Result<Option<(Address, Entry<'static>, Address)>> {
        let mut at = from.0;
        loop {
            match self.read_if_whole(Address(at)) {
                Ok(Some((entry, next))) => return Ok(Some((Address(at), entry, next))),
                Ok(None) | Err(Error::DamagedJournal(_)) => {}
                Err(error) => return Err(error),
            }
            let Some(next) = self.next_byte(Address(at))? else { return Ok(None) };
            at = next.0;
        }
    }

    /// The next address that is worth trying. Files may have been lost or cut short, and each read of a lost sector may take seconds.
    pub fn next_byte(&self, after: Address) -> Result<Option<Address>> {
        let next = after.0 + 1;
        let next_file = self.files.lock().starts.range(next..).next().copied().map(Address);
        let Stretch { start, plain, period } = match self.stretch_of(after.0) {
            Err(Error::DamagedJournal(_)) => return Ok(next_file),
            found => found?,
        };
        let mut in_plain = None;
        if let Some(file) = plain
            && next < start + file.len()?
        {
            let offset = next - start;
            let is_lost = file.read_past_damage(offset, &mut [0])? > 0;
            if is_lost {
                self.note_unread(Address(next));
            }
            let offset =
                if is_lost { (offset + 1).next_multiple_of(SECTOR_BYTES).min(file.len()?) } else { offset };
            in_plain = Some(Address(start + offset));
        }
        Ok([in_plain, period.and_then(|period| period.next_after(after)), next_file]
            .into_iter()
            .flatten()
            .min())
    }

    /// The address after the last byte on disk, torn or not.
    pub fn length(&self) -> Result<u64> {
        let (start, file) = self.file_of(u64::MAX)?;
        Ok(start + file.len()?)
    }

    /// The first address of each of its files, in order.
    pub fn file_starts(&self) -> Vec<Address> {
        self.files.lock().starts.iter().copied().map(Address).collect()
    }

    pub fn file_count(&self) -> usize {
        self.files.lock().starts.len()
    }

    /// The first address of one of its files, at random.
    pub fn any_file(&self) -> Address {
        let starts = &self.files.lock().starts;
        Address(starts.iter().nth(tallyline_protocol::random::within(0..starts.len())).copied().unwrap_or(0))
    }

    /// Puts an entry back at the start of some damaged bytes. One that would reach beyond them is not written.
    pub fn write_back(&self, damaged: Range<Address>, entry: &Entry) -> Result<()> {
        self.write_back_bytes(damaged, &entry.encode())
    }

    /// The same, for an entry that is encoded.
    pub fn write_back_bytes(&self, damaged: Range<Address>, bytes: &[u8]) -> Result<()> {
        let address = damaged.start;
        if address.0 + (HEADER_BYTES + bytes.len()) as u64 > damaged.end.0 {
            return Ok(());
        }
        if let Stretch { start, plain: None, .. } = self.stretch_of(address.0)? {
            self.begin_file(start)?;
        }
        let (start, _) = self.file_of(address.0)?;
        let whole = [&header_of(address, bytes)[..], bytes].concat();
        let (mut at, mut rest) = (address.0, &whole[..]);
        while !rest.is_empty() {
            let room = PAGE_BYTES - (at - start) % PAGE_BYTES;
            let (piece, after) = rest.split_at(rest.len().min(room as usize));
            self.write_within_page(at, piece)?;
            (at, rest) = (at + room, after);
        }
        Ok(())
    }

    /// Makes durable whatever has been written back to these addresses. Until then they must count as damaged.
    pub fn sync_mended(&self, Range { start: mut at, end }: Range<Address>) -> Result<()> {
        while at < end {
            let Stretch { start, plain, .. } = self.stretch_of(at.0)?;
            // Remember a failed sync for the writer. The kernel reports it only once, and it may concern what the writer has
            // appended.
            let mut synced = self.synced.lock();
            plain.map_or(Ok(()), |file| file.sync()).inspect_err(|_| synced.failed = true)?;
            drop(synced);
            at = self.files.lock().starts.range(start + 1..).next().copied().map_or(end, Address);
        }
        Ok(())
    }

    /// A page with an unreadable sector takes only a write of all of it. But the error may pass, and the sector may have the only
    /// copy of another entry. So the piece is held back until there are pieces for all that cannot be read.
    fn write_within_page(&self, address: u64, piece: &[u8]) -> Result<()> {
        let (start, file) = self.file_of(address)?;
        let first = address - (address - start) % PAGE_BYTES;
        let length = (start + file.len()?).saturating_sub(first).min(PAGE_BYTES) as usize;
        let (mut page, mut is_missing) = ([0; PAGE_BYTES as usize], [false; PAGE_BYTES as usize]);
        for from in (0..length).step_by(SECTOR_BYTES as usize) {
            let sector = from..length.min(from + SECTOR_BYTES as usize);
            let lost = file.read_past_damage(first - start + from as u64, &mut page[sector.clone()])?;
            is_missing[sector].fill(lost > 0);
        }
        let mut held_back = self.held_back.lock();
        if is_missing.contains(&true) {
            let pieces = held_back.entry(first).or_default();
            pieces.insert((address - first) as usize, piece.to_vec());
            for (&from, piece) in &*pieces {
                page[from..][..piece.len()].copy_from_slice(piece);
                is_missing[from..][..piece.len()].fill(false);
            }
            if is_missing.contains(&true) {
                return Ok(());
            }
            file.write_at(first - start, &page[..length])?;
        }
        held_back.remove(&first);
        Ok(file.write_at(address - start, piece)?)
    }

    /// Has the scrubber of cold storage read the period that has this address.
    pub fn note_unread(&self, address: Address) {
        self.unread.lock().entry(address.0 / SECTOR_BYTES).or_insert(address);
    }

    /// Where read errors have hidden what may be entries, since it was opened.
    pub fn unread(&self) -> Vec<Address> {
        self.unread.lock().values().copied().collect()
    }

    /// Fails if the disk cannot read some of these bytes just now. Unlike bytes with a wrong checksum they may come back, and
    /// nothing shows that another archive has them. So only the operator may begin a salvage without them.
    pub fn check_readable(&self, within: Range<Address>) -> Result<()> {
        let starts = Vec::from_iter(self.files.lock().starts.iter().copied().chain([u64::MAX]));
        for &[start, next] in starts.array_windows() {
            if start < within.end.0 && within.start.0 < next {
                let file = match self.stretch_of(start) {
                    Err(Error::Io(error)) if error.kind() == ErrorKind::NotFound => continue,
                    Ok(Stretch { plain: Some(file), period: None, .. }) => file,
                    packed => {
                        packed?;
                        self.check_entries_readable(
                            Address(start).max(within.start)..Address(next).min(within.end),
                        )?;
                        continue;
                    }
                };
                let end = file.len()?.min(within.end.0 - start);
                for offset in (within.start.0.saturating_sub(start)..end).step_by(MAX_ENTRY_BYTES) {
                    let mut bytes = vec![0; (end - offset).min(MAX_ENTRY_BYTES as u64) as usize];
                    match file.read_at(offset, &mut bytes) {
                        Err(error) if error.kind() == ErrorKind::InvalidData => {
                            Err(Error::UnreadableJournal)?
                        }
                        read => read?,
                    }
                }
            }
        }
        Ok(())
    }

    /// A period keeps a sector that cannot be read, though its entries have been mended.
    fn check_entries_readable(&self, Range { start: mut at, end }: Range<Address>) -> Result<()> {
        while at < end {
            at = match self.end_if_whole(at) {
                Ok(Some(next)) => next,
                Ok(None) => self.next_byte(at)?.unwrap_or(end),
                Err(Error::DamagedJournal(_)) => return Err(Error::UnreadableJournal),
                Err(error) => return Err(error),
            };
        }
        Ok(())
    }

    /// The address after the last entry that can be read.
    pub fn written(&self) -> Address {
        Address(self.written.load(Ordering::Acquire))
    }

    /// Whether all that lies before `end` is known to be durable.
    pub fn is_durable(&self, end: Address) -> bool {
        end.0 <= self.durable.load(Ordering::Acquire)
    }

    /// Writes again all that lies beyond the note. If a sync failed in an earlier run, those pages may read back whole
    /// and yet count as clean, so that no later sync would cover them.
    pub fn rewrite_tail(&self) -> Result<()> {
        let (start, file) = self.file_of(u64::MAX)?;
        let (from, length) = (self.synced.lock().length.value.saturating_sub(start), file.len()?);
        for offset in (from..length).step_by(MAX_ENTRY_BYTES) {
            let mut bytes = vec![0; (length - offset).min(MAX_ENTRY_BYTES as u64) as usize];
            file.read_at(offset, &mut bytes).map_err(damage_at(start + offset))?;
            file.write_at(offset, &bytes)?;
        }
        Ok(())
    }

    /// Makes all that has been written durable.
    pub fn sync(&self) -> Result<()> {
        self.sync_up_to(Address(u64::MAX))
    }

    /// Makes durable all that lies before `end`. Callers that wait together share one sync.
    pub fn sync_up_to(&self, end: Address) -> Result<()> {
        let mut synced = self.synced.lock();
        if end.0 <= synced.length.value {
            return Ok(());
        }
        if std::mem::replace(&mut synced.failed, true) {
            return Err(std::io::Error::other("an earlier sync of the journal failed").into());
        }
        let written = self.written.load(Ordering::Acquire);
        self.file_of(u64::MAX)?.1.sync()?;
        // A crash here leaves the note behind, but nobody has yet been told of what it lacks.
        synced.length.raise(&*self.disk, written).map_err(std::io::Error::other)?;
        synced.failed = false;
        self.durable.store(written, Ordering::Release);
        Ok(())
    }

    /// Fails unless all that lies beyond `end` can be a torn tail.
    pub fn check_may_end_at(&self, end: Address) -> Result<()> {
        let (start, noted) = (self.file_of(u64::MAX)?.0, self.synced.lock().length.value);
        // With no noted length, as in an old journal or a copy, a whole entry beyond `end` shows damage and not a torn tail.
        if end.0 < start.max(noted) || (noted == 0 && self.find_whole(end)?.is_some()) {
            return Err(Error::DamagedJournal(end.0));
        }
        Ok(())
    }

    /// Drops the torn tail that begins at `end`, and starts writing there. If it is damage, nothing is changed.
    pub fn append_from(self: &Arc<Self>, end: Address, file_bytes: u64) -> Result<Appender> {
        self.check_may_end_at(end)?;
        let (start, file) = self.file_of(u64::MAX)?;
        file.truncate(end.0 - start)?;
        self.written.store(end.0, Ordering::Release);
        self.sync()?;
        self.disk.sync()?;
        Ok(Appender { journal: self.clone(), file_bytes, written: end.0, buffer: Vec::new() })
    }

    /// Lets go of open files that have been removed or replaced. They would read as whole, though they cannot outlast the
    /// process. The newest is kept while another has its name, so that its next sync fails: that other may lack its end.
    pub fn close_displaced_files(&self) {
        let is_removed =
            |start| self.disk.len_of(&name(start)).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let Files { starts, open, open_periods, .. } = &mut *self.files.lock();
        open.retain(|start, file| {
            !is_removed(*start) && (starts.last() == Some(start) || file.check_in_place().is_ok())
        });
        open_periods.retain(|_, period| period.file.check_in_place().is_ok());
    }

    /// The addresses of each file that ends before the next begins. A lost file gets an empty one in its place, to be mended.
    pub fn short_files(&self) -> Result<Vec<Range<Address>>> {
        self.close_displaced_files();
        let (starts, mut lost) = (Vec::from_iter(self.files.lock().starts.iter().copied()), Vec::new());
        for &[start, next] in starts.array_windows() {
            if self.has_whole_period(start, next)? {
                continue;
            }
            let length = match self.disk.len_of(&name(start)) {
                Err(error) if error.kind() == ErrorKind::NotFound => self.begin_file(start).map(|()| 0)?,
                length => length?,
            };
            lost.extend((start + length < next).then_some(Address(start)..Address(next)));
        }
        Ok(lost)
    }

    /// Has the scrubber read these addresses from the disk. Says whether what it has just read there may have been cached.
    pub fn uncache_ahead(&self, next: Range<Address>) -> Result<bool> {
        let Stretch { start, plain, period } = self.stretch_of(next.start.0)?;
        let in_plain =
            plain.map_or(Ok(false), |it| it.uncache_ahead(next.start.0 - start..next.end.0 - start))?;
        Ok(in_plain | period.map_or(Ok(false), |period| period.uncache_ahead(next))?)
    }

    /// Whether these addresses have a period that is neither lost nor cut short.
    fn has_whole_period(&self, start: u64, next: u64) -> Result<bool> {
        let packed = self.files.lock().packed.get(&start).map(|it| (it.shape, it.whole_length));
        let Some((shape, mut whole_length)) = packed else { return Ok(false) };
        if self.is_cold(shape) {
            return Ok(shape.end().0 >= next);
        }
        let length = match self.disk.len_of(&shape.name()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.files.lock().forget_period(start);
                return Ok(false);
            }
            length => length?,
        };
        if whole_length.is_none() {
            // It says so in a place with no checksum. If that is damaged, the entries are all read, and found whole.
            whole_length = self.stretch_of(start)?.period.and_then(|period| period.whole_length().ok()?);
            self.files.lock().packed.entry(start).and_modify(|packed| packed.whole_length = whole_length);
        }
        Ok(shape.end().0 >= next && whole_length.is_some_and(|whole| length >= whole))
    }

    fn stretch_of(&self, address: u64) -> Result<Stretch> {
        self.files.lock().stretch(&*self.disk, address)?.ok_or(Error::DamagedJournal(address))
    }

    fn file_of(&self, address: u64) -> Result<(u64, Arc<dyn File>)> {
        let mut files = self.files.lock();
        let start = *files.starts.range(..=address).next_back().ok_or(Error::DamagedJournal(address))?;
        Ok((start, files.plain(&*self.disk, start)?))
    }

    fn begin_file(&self, start: u64) -> Result<()> {
        self.disk.create(&name(start))?;
        self.disk.sync()?;
        let mut files = self.files.lock();
        files.starts.insert(start);
        files.packed.entry(start).and_modify(|packed| packed.has_plain = true);
        Ok(())
    }
}

impl Appender {
    /// The address that the next entry will get.
    pub fn end(&self) -> Address {
        Address(self.written + self.buffer.len() as u64)
    }

    /// Adds an entry. It cannot be read until the next [`Self::write`].
    pub fn append(&mut self, entry: &Entry) -> Address {
        let (address, bytes) = (self.end(), entry.encode());
        assert!(bytes.len() <= MAX_ENTRY_BYTES, "whatever is journalled came in one frame");
        frame::push(&mut self.buffer, address, &bytes);
        address
    }

    /// Makes every appended entry readable, though not yet durable.
    pub fn write(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let (start, file) = self.journal.file_of(self.written)?;
        file.write_at(self.written - start, &self.buffer)?;
        self.written = self.end().0;
        self.journal.written.store(self.written, Ordering::Release);
        self.buffer.clear();
        if self.written - start >= self.file_bytes {
            self.journal.sync()?;
            self.journal.begin_file(self.written)?;
        }
        Ok(())
    }
}

/// A sector that the disk cannot read is damage, and another archive may mend it.
fn damage_at(address: u64) -> impl FnOnce(std::io::Error) -> Error {
    move |error| {
        if error.kind() == ErrorKind::InvalidData { Error::DamagedJournal(address) } else { error.into() }
    }
}
