//! One file of consecutive records, and where each of them starts.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::RwLock;

use crate::disk::SECTOR_BYTES;
use crate::name::SegmentId;
use crate::record::{HEADER_BYTES, Header, Part};
use crate::{Disk, Error, File, Record, Result};

/// Bounds a segment's index, and the time to build it, when its records are all heartbeats.
pub(crate) const MAX_RECORDS: u64 = 1 << 16;

/// How much of a file is read at once in a search for a header.
const SEARCH_BYTES: usize = 1 << 20;
/// The same, for the last header of a file.
const TAIL_BYTES: u64 = 1 << 16;
/// Indexing reads a header with the rest of its page, which the disk gives anyway, and where the next few may lie.
pub(crate) const PAGE_BYTES: u64 = 4096;

pub(crate) struct Segment {
    pub id: SegmentId,
    pub file: Arc<dyn File>,
    /// Record `first + i` lies between edges `i` and `i + 1`. The lock is never held across I/O.
    edges: RwLock<Vec<u64>>,
    /// Where the furthest read ended that met a lost sector. It is remembered, since a second try may succeed.
    unreadable_to: AtomicU64,
}

impl Segment {
    /// Makes an empty segment whose name is durable.
    pub fn create(disk: &dyn Disk, id: SegmentId) -> Result<Self> {
        let file = disk.create(&id.name())?;
        disk.sync()?;
        Ok(Self { id, file, edges: RwLock::new(vec![0]), unreadable_to: AtomicU64::new(0) })
    }

    /// Opens a segment and indexes it as far as its headers chain, checking no head or payload.
    pub fn open(disk: &dyn Disk, id: SegmentId) -> Result<Self> {
        let file = disk.open(&id.name())?;
        let segment = Self { id, file, edges: RwLock::new(vec![0]), unreadable_to: AtomicU64::new(0) };
        segment.index_from(0)?;
        Ok(segment)
    }

    /// Like [`Self::open`], but a damaged header costs only its own record, which is indexed and does not read back.
    ///
    /// That takes a search through records' contents, which strangers may have chosen. So only a salted file is searched.
    pub fn open_past_damage(disk: &dyn Disk, id: SegmentId) -> Result<Self> {
        let segment = Self::open(disk, id)?;
        while id.salt != 0
            && let Some((offset, header)) = segment.find_later_header()?
        {
            segment.edges.write().resize((header.number - id.first) as usize + 1, offset);
            segment.index_from(header.link)?;
        }
        Ok(segment)
    }

    /// The number after the last record in a file, going by the last whole header. Only the file's end is read.
    pub fn reach(disk: &dyn Disk, id: SegmentId) -> Result<u64> {
        let file = disk.open(&id.name())?;
        let len = file.len()?;
        for from in (0..len.div_ceil(TAIL_BYTES)).rev().map(|piece| piece * TAIL_BYTES) {
            let mut bytes = vec![0; (len - from).min(TAIL_BYTES + HEADER_BYTES as u64 - 1) as usize];
            file.read_past_damage(from, &mut bytes)?;
            let found = bytes.array_windows().enumerate().rev().find_map(|(at, bytes)| {
                let number = Header::claimed_number(bytes);
                let fits = number.checked_sub(id.first)? < MAX_RECORDS;
                let header = fits.then(|| Header::decode(bytes, id, number))??;
                (from + at as u64 + header.record_bytes() <= len).then_some(number + 1)
            });
            if let Some(next) = found {
                return Ok(next);
            }
        }
        Ok(id.first)
    }

    fn index_from(&self, mut link: u32) -> Result<()> {
        let (len, mut ahead, mut from) = (self.file.len()?, Vec::new(), self.end());
        for number in self.next()..self.id.first.saturating_add(MAX_RECORDS) {
            let header_end = self.end() + HEADER_BYTES as u64;
            if header_end > len {
                break;
            }
            if header_end > from + ahead.len() as u64 {
                from = self.end();
                let to = header_end.next_multiple_of(PAGE_BYTES).min(len);
                ahead.resize((to - from) as usize, 0);
                self.read_past_damage(from, &mut ahead)?;
            }
            let bytes = ahead[(self.end() - from) as usize..].first_chunk().expect("it has been read");
            let header = Header::decode(bytes, self.id, number);
            let Some(header) = header.filter(|h| h.link == link && self.end() + h.record_bytes() <= len)
            else {
                break;
            };
            link = header.checksum(self.id);
            self.push(header.record_bytes());
        }
        Ok(())
    }

    /// If the index ends at a header that is damaged, searches the rest of the file for that of a later record.
    fn find_later_header(&self) -> Result<Option<(u64, Header)>> {
        let (start, len, next) = (self.end(), self.file.len()?, self.next());
        if self.header_at(start, next)?.is_some() {
            return Ok(None);
        }
        for from in (start..len).step_by(SEARCH_BYTES) {
            let mut bytes = vec![0; (len - from).min((SEARCH_BYTES + HEADER_BYTES - 1) as u64) as usize];
            self.read_past_damage(from, &mut bytes)?;
            let found = (from..).zip(bytes.array_windows()).find_map(|(offset, bytes)| {
                let number = Header::claimed_number(bytes);
                let skipped = number.checked_sub(next)?;
                let fits = (1..=(offset - start) / HEADER_BYTES as u64).contains(&skipped)
                    && number - self.id.first < MAX_RECORDS;
                let header = fits.then(|| Header::decode(bytes, self.id, number))??;
                (offset + header.record_bytes() <= len).then_some((offset, header))
            });
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The number after the last indexed record.
    pub fn next(&self) -> u64 {
        self.id.first + (self.edges.read().len() as u64 - 1)
    }

    /// Where the last indexed record ends.
    pub fn end(&self) -> u64 {
        self.edges.read().last().copied().unwrap_or(0)
    }

    /// Where record `next` starts, or would.
    pub fn start_of(&self, next: u64) -> u64 {
        self.edges.read()[(next - self.id.first) as usize]
    }

    /// Indexes one more record.
    pub fn push(&self, record_bytes: u64) {
        let end = self.end() + record_bytes;
        self.edges.write().push(end);
    }

    /// Takes record `next` and all after it out of the index, and leaves the file as it is.
    pub fn forget_from(&self, next: u64) {
        self.edges.write().truncate((next - self.id.first) as usize + 1);
    }

    /// Durably drops record `next` and all after it, along with any bytes that are not indexed.
    pub fn cut(&self, next: u64) -> Result<()> {
        self.forget_from(next);
        self.file.truncate(self.end())?;
        Ok(self.file.sync()?)
    }

    /// What the next record's header must link to.
    pub fn link(&self) -> Result<u32> {
        self.link_before(self.next())
    }

    pub fn link_before(&self, next: u64) -> Result<u32> {
        let Some(number) = (self.id.first..next).next_back() else { return Ok(0) };
        Ok(self.header(number)?.checksum(self.id))
    }

    pub fn last_header(&self) -> Result<Option<Header>> {
        let Some(number) = (self.id.first..self.next()).next_back() else { return Ok(None) };
        self.header(number).map(Some)
    }

    pub fn head(&self, number: u64) -> Result<Bytes> {
        self.part(number, 0, self.header(number)?.head)
    }

    pub fn read(&self, number: u64) -> Result<Record> {
        let Header { head, payload, .. } = self.header(number)?;
        Ok(Record { head: self.part(number, 0, head)?, payload: self.part(number, head.len, payload)? })
    }

    pub fn attachment(&self, number: u64) -> Result<Bytes> {
        let Header { head, payload, attachment, .. } = self.header(number)?;
        self.part(number, head.len + payload.len, attachment)
    }

    /// Has a scrubber's read of this record come from the disk. One that is not indexed has no bytes.
    pub fn uncache_ahead(&self, number: u64) -> Result<()> {
        Ok(self.file.uncache_ahead(self.extent(number).unwrap_or_default()).map(drop)?)
    }

    /// The file up to where record `next` starts, unchecked, and how many of the bytes are zeros for what could not be read.
    pub fn bytes_before(&self, next: u64) -> Result<(Vec<u8>, u64)> {
        let mut bytes = vec![0; self.start_of(next) as usize];
        Ok(self.read_past_damage(0, &mut bytes).map(|lost| (bytes, lost))?)
    }

    /// Where a record's contents start, if its header says that these are they.
    pub fn place_for(&self, number: u64, head: &[u8], payload: &[u8]) -> Result<u64> {
        let header = self.header(number)?;
        let parts = [(header.head, head), (header.payload, payload)];
        if !parts.iter().all(|(part, bytes)| part.len == bytes.len() && part.matches(bytes)) {
            return Err(Error::Corrupt { number });
        }
        Ok(self.extent(number)?.start + HEADER_BYTES as u64)
    }

    /// Where the index ends at a damaged header, writes those of a copy that is indexed further over each that is damaged,
    /// for as long as the two agree. Returns how many it wrote. Open the file again to index them.
    pub fn mend_headers_from(&self, copy: &Self) -> Result<u64> {
        let (first, len, mut mended) = (self.next(), self.file.len()?, 0);
        if first >= copy.next() || self.link()? != copy.link_before(first)? {
            return Ok(0);
        }
        // A killed predecessor may not have synced what is about to be relied on.
        copy.file.sync()?;
        for number in first..copy.next() {
            let (extent, mut own) = (copy.extent(number)?, [0; HEADER_BYTES]);
            if extent.end > len {
                break;
            }
            let whole = copy.read_extent(number, extent.start..extent.start + HEADER_BYTES as u64)?;
            if !self.read_if_present(extent.start, &mut own)? {
                break;
            }
            match Header::decode(&own, self.id, number) {
                Some(_) if whole == own[..] => continue,
                Some(_) => break,
                None => self.file.write_at(extent.start, &whole)?,
            }
            mended += 1;
        }
        Ok(self.file.sync().map(|()| mended)?)
    }

    /// Writes the bytes of a copy over each page that cannot be read, and counts those pages. A disk takes a sector back into use
    /// only if all of it is written.
    ///
    /// The files should hold the records before `next`. Bytes that the copy lacks are given up only if it has all of those.
    /// A read error may pass, so no part of those records is written over unless their checksums vouch for what replaces it.
    /// The caller has shown that the copy is of the same log.
    pub fn mend_pages_from(&self, copy: &Self, next: u64) -> Result<u64> {
        let (mut bytes, copy_len, mut pages) =
            (vec![0; self.file.len()? as usize], copy.file.len()?, Vec::new());
        for (start, page) in (0..).step_by(PAGE_BYTES as usize).zip(bytes.chunks_mut(PAGE_BYTES as usize)) {
            if self.read_if_present(start, page)? {
                continue;
            }
            let (mut is_whole, mut borrowed) = (true, Vec::new());
            for (at, sector) in
                (start..).step_by(SECTOR_BYTES as usize).zip(page.chunks_mut(SECTOR_BYTES as usize))
            {
                let shared = sector.len().min(copy_len.saturating_sub(at) as usize);
                if !self.read_if_present(at, sector)? {
                    is_whole &= (shared == sector.len() || next <= copy.next())
                        && copy.read_if_present(at.min(copy_len), &mut sector[..shared])?;
                    borrowed.push(at as usize..at as usize + sector.len());
                }
            }
            if is_whole {
                pages.push((start as usize..start as usize + page.len(), borrowed));
            }
        }
        if pages.is_empty() {
            return Ok(0);
        }
        let mut theirs = vec![0; copy_len as usize];
        copy.read_past_damage(0, &mut theirs)?;
        for doubt in self.unproven([&bytes, &theirs], next) {
            pages.retain(|(_, borrowed)| {
                borrowed.iter().all(|it| it.end <= doubt.start || doubt.end <= it.start)
            });
        }
        for (page, _) in &pages {
            self.file.write_at(page.start as u64, &bytes[page.clone()])?;
            self.file.sync()?;
        }
        Ok(pages.len() as u64)
    }

    /// Where the records before `next` match their checksums in neither of two versions of this file.
    fn unproven(&self, versions: [&[u8]; 2], next: u64) -> Vec<Range<usize>> {
        let (mut start, mut link, mut doubts) = (0, 0, Vec::new());
        for number in self.id.first..next {
            let header = versions.iter().find_map(|bytes| {
                Header::decode(bytes.get(start..)?.first_chunk()?, self.id, number)
                    .filter(|it| it.link == link)
            });
            let Some(header) = header else {
                doubts.push(start..usize::MAX);
                break;
            };
            let contents = start + HEADER_BYTES..start + header.record_bytes() as usize;
            (start, link) = (contents.end, header.checksum(self.id));
            if !versions.iter().filter_map(|bytes| bytes.get(contents.clone())).any(|it| header.matches(it)) {
                doubts.push(contents);
            }
        }
        doubts
    }

    /// Whether a sector that could not be read may be why record `next` is not whole. If so, no torn write explains it.
    pub fn is_unreadable_from(&self, next: u64) -> bool {
        self.start_of(next) < self.unreadable_to.load(Ordering::Relaxed)
    }

    /// Whether record `next` starts inside a sector that cannot be read. A disk takes no write to a part of one.
    pub fn starts_in_a_lost_sector(&self, next: u64) -> Result<bool> {
        let (start, mut before) =
            (self.start_of(next), vec![0; (self.start_of(next) % SECTOR_BYTES) as usize]);
        Ok(self.read_past_damage(start - before.len() as u64, &mut before)? > 0)
    }

    /// How many bytes cannot be read, from where record `next` starts.
    pub fn unreadable_bytes_from(&self, next: u64) -> Result<u64> {
        let start = self.start_of(next);
        Ok(self.read_past_damage(start, &mut vec![0; (self.file.len()? - start) as usize])?)
    }

    /// Writes a record over itself if it is whole, and says whether it was.
    pub fn rewrite_if_whole(&self, number: u64) -> Result<bool> {
        match self.read(number).and_then(|_| self.attachment(number)) {
            Err(Error::Corrupt { .. }) => return Ok(false),
            checked => checked?,
        };
        let extent = self.extent(number)?;
        self.file.write_at(extent.start, &self.read_extent(number, extent)?)?;
        Ok(true)
    }

    /// The part that starts `skipped` bytes after the header.
    fn part(&self, number: u64, skipped: usize, part: Part) -> Result<Bytes> {
        let start = self.extent(number)?.start + (HEADER_BYTES + skipped) as u64;
        let bytes = self.read_extent(number, start..start + part.len as u64)?;
        if part.matches(&bytes) { Ok(bytes) } else { Err(Error::Corrupt { number }) }
    }

    fn header(&self, number: u64) -> Result<Header> {
        self.header_at(self.extent(number)?.start, number)?.ok_or(Error::Corrupt { number })
    }

    /// Callers ask only for records that belong here, so one that is not indexed has been lost.
    fn extent(&self, number: u64) -> Result<Range<u64>> {
        match self.edges.read().get((number - self.id.first) as usize..) {
            Some(&[start, end, ..]) => Ok(start..end),
            _ => Err(Error::Corrupt { number }),
        }
    }

    fn read_extent(&self, number: u64, extent: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (extent.end - extent.start) as usize];
        let present = self.read_if_present(extent.start, &mut bytes)?;
        if present { Ok(bytes.into()) } else { Err(Error::Corrupt { number }) }
    }

    fn header_at(&self, offset: u64, number: u64) -> Result<Option<Header>> {
        let mut bytes = [0; HEADER_BYTES];
        let present = self.read_if_present(offset, &mut bytes)?;
        Ok(Header::decode(&bytes, self.id, number).filter(|_| present))
    }

    fn read_if_present(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.read_past_damage(offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|lost| lost == 0),
        }
    }

    fn read_past_damage(&self, offset: u64, buffer: &mut [u8]) -> io::Result<u64> {
        let lost = self.file.read_past_damage(offset, buffer)?;
        if lost > 0 {
            self.unreadable_to.fetch_max(offset + buffer.len() as u64, Ordering::Relaxed);
        }
        Ok(lost)
    }
}
