//! A file that is written once, and whose every byte is checked whenever it is read.
//!
//! Each page ends in a checksum of the file's id, the page's number and its contents. So whoever reads through this
//! gets the bytes that were written or an error, and a page from elsewhere is an error too.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::error::damage;
use crate::disk::{Disk, File};

pub(super) const EXTENSION: &str = ".run";
const PAGE_BYTES: usize = 2048;
const SUM_BYTES: usize = 4;
const CONTENT_BYTES: usize = PAGE_BYTES - SUM_BYTES;
/// How much a reader or a writer that goes straight through a file moves at a time.
const STREAM_PAGES: usize = 128;
/// A long write is synced this often, since its one sync at the end would hold up every other on the disk.
const SYNC_BYTES: u64 = 32 << 20;

/// What it takes to read a file back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    /// Random, so that no other index has a file like it.
    id: u64,
    /// Without the checksums.
    bytes: u64,
}

pub(super) struct PageWriter {
    file: Arc<dyn File>,
    id: u64,
    written: u64,
    /// Whole pages, and then the start of one.
    unwritten: Vec<u8>,
}

#[derive(Clone)]
pub(super) struct PageReader {
    file: Arc<dyn File>,
    extent: Extent,
    position: u64,
    /// Checked pages, and the number of the first.
    held: (Vec<u8>, u64),
    pages_at_once: usize,
}

fn checksum(id: u64, page: u64, content: &[u8]) -> [u8; SUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([id, page].map(u64::to_le_bytes).as_flattened());
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

impl Extent {
    pub fn name(self) -> String {
        format!("{:016x}{EXTENSION}", self.id)
    }

    pub fn bytes(self) -> u64 {
        self.bytes
    }

    fn bytes_on_disk(self) -> u64 {
        self.bytes + self.bytes.div_ceil(CONTENT_BYTES as u64) * SUM_BYTES as u64
    }
}

impl PageWriter {
    pub fn create(disk: &dyn Disk) -> io::Result<Self> {
        let id = tallyline_protocol::random::value();
        Ok(Self {
            file: disk.create(&Extent { id, bytes: 0 }.name())?,
            id,
            written: 0,
            unwritten: Vec::new(),
        })
    }

    pub fn name(&self) -> String {
        Extent { id: self.id, bytes: 0 }.name()
    }

    /// Makes the contents durable, but not the file's name.
    pub fn finish(mut self) -> io::Result<PageReader> {
        let length = self.written + self.unwritten.len() as u64;
        let bytes = length - length / PAGE_BYTES as u64 * SUM_BYTES as u64;
        if !self.unwritten.len().is_multiple_of(PAGE_BYTES) {
            self.end_page();
        }
        self.write_out()?;
        // This gives back the room that a real disk sets aside for a file to grow.
        self.file.truncate(self.written)?;
        self.file.sync()?;
        Ok(PageReader::new(self.file, Extent { id: self.id, bytes }))
    }

    fn end_page(&mut self) {
        let start = self.unwritten.len() / PAGE_BYTES * PAGE_BYTES;
        let page = (self.written + start as u64) / PAGE_BYTES as u64;
        self.unwritten.extend(checksum(self.id, page, &self.unwritten[start..]));
    }

    fn write_out(&mut self) -> io::Result<()> {
        self.file.write_at(self.written, &self.unwritten)?;
        self.written += self.unwritten.len() as u64;
        self.unwritten.clear();
        if self.written.is_multiple_of(SYNC_BYTES) { self.file.sync() } else { Ok(()) }
    }
}

impl Write for PageWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(CONTENT_BYTES - self.unwritten.len() % PAGE_BYTES);
        self.unwritten.extend_from_slice(&bytes[..taken]);
        if self.unwritten.len() % PAGE_BYTES == CONTENT_BYTES {
            self.end_page();
        }
        if self.unwritten.len() == STREAM_PAGES * PAGE_BYTES {
            self.write_out()?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl PageReader {
    pub fn open(disk: &dyn Disk, extent: Extent) -> io::Result<Self> {
        let file = disk.open(&extent.name()).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => damage(&extent.name(), "is gone"),
            _ => error,
        })?;
        if file.len()? < extent.bytes_on_disk() {
            return Err(damage(&extent.name(), "is cut short"));
        }
        Ok(Self::new(file, extent))
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// Another reader, for going straight through.
    pub fn streaming(&self) -> Self {
        Self { pages_at_once: STREAM_PAGES, ..self.clone() }
    }

    fn new(file: Arc<dyn File>, extent: Extent) -> Self {
        Self { file, extent, position: 0, held: (Vec::new(), 0), pages_at_once: 2 }
    }

    /// The contents of a page that the file has.
    fn page(&mut self, page: u64) -> io::Result<&[u8]> {
        let (held, first) = &self.held;
        if !(*first..first + held.len().div_ceil(PAGE_BYTES) as u64).contains(&page) {
            let (mut pages, start) = (std::mem::take(&mut self.held.0), page * PAGE_BYTES as u64);
            let left = self.extent.bytes_on_disk() - start;
            pages.resize(left.min((self.pages_at_once * PAGE_BYTES) as u64) as usize, 0);
            self.file.read_at(start, &mut pages).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => damage(&self.extent.name(), "is cut short"),
                _ => error,
            })?;
            for (number, bytes) in (page..).zip(pages.chunks(PAGE_BYTES)) {
                let (content, sum) = bytes.split_at(bytes.len() - SUM_BYTES);
                if sum != checksum(self.extent.id, number, content) {
                    return Err(damage(&self.extent.name(), &format!("fails its checksum at page {number}")));
                }
            }
            self.held = (pages, page);
        }
        let (held, first) = &self.held;
        let bytes = held.chunks(PAGE_BYTES).nth((page - first) as usize).expect("it is held");
        Ok(&bytes[..bytes.len() - SUM_BYTES])
    }
}

impl Read for PageReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let position = self.position;
        if position >= self.extent.bytes {
            return Ok(0);
        }
        let page = self.page(position / CONTENT_BYTES as u64)?;
        let read = (&page[(position % CONTENT_BYTES as u64) as usize..]).read(buffer)?;
        self.position += read as u64;
        Ok(read)
    }
}

impl Seek for PageReader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(step) => self.extent.bytes.checked_add_signed(step),
            SeekFrom::Current(step) => self.position.checked_add_signed(step),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
