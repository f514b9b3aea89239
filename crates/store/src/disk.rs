//! All that the store asks of a disk.
//!
//! The crash model: a write, or a change of length, is durable only after [`File::sync`], and a new or
//! removed name only after [`Disk::sync`]. Before that, any subset of them may be lost, sector by sector.
//! A crash never damages bytes that were not being written.

use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

/// The kernel caches a file in aligned pieces of up to this size, and drops only whole ones.
const CACHE_WINDOW_BYTES: u64 = 2 << 20;

/// The least that a disk can fail to read.
pub(crate) const SECTOR_BYTES: u64 = 512;

/// One folder of files.
pub trait Disk: Send + Sync {
    /// The names of the files, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, and fails if the name is taken.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file to read and write.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// The length of an existing file.
    fn len_of(&self, name: &str) -> io::Result<u64> {
        self.open(name)?.len()
    }
    /// Removes a name. Handles that are already open keep working.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Gives an empty file another name. A crash may leave it both names, or neither.
    fn rename_empty(&self, from: &str, to: &str) -> io::Result<()> {
        self.create(to).and_then(|_| self.remove(from))
    }
    /// Makes every earlier `create` and `remove` durable.
    fn sync(&self) -> io::Result<()>;
    /// How much more could be written.
    fn free_bytes(&self) -> io::Result<u64>;
    /// What to call the folder in a message.
    fn name(&self) -> String {
        "a simulated folder".to_owned()
    }
    /// A number that no stranger can guess, for a new log's checksums.
    fn salt(&self) -> NonZeroU32 {
        tallyline_protocol::random::value()
    }
}

/// Where a file's bytes are, on a disk that has cold storage behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// On the disk itself.
    Here,
    /// Only in cold storage.
    Elsewhere,
    /// Only there, and the last try to fetch them met a part that cannot be used.
    Unusable,
}

/// An open file, which many threads may use at once.
#[allow(clippy::len_without_is_empty)]
pub trait File: Send + Sync {
    /// Writes all of `bytes`, growing the file if need be. On failure, any part may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Fills all of `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`]. If the disk has lost some of the bytes, it fails
    /// with [`io::ErrorKind::InvalidData`]. That is damage, like a wrong checksum, and another copy can mend it.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// The length in bytes.
    fn len(&self) -> io::Result<u64>;
    /// Sets the length.
    fn truncate(&self, len: u64) -> io::Result<()>;
    /// Makes the contents and the length durable. It fails if the file is [displaced](Self::check_in_place).
    fn sync(&self) -> io::Result<()>;
    /// Fails with [`io::ErrorKind::NotFound`] if the file was removed, or another has taken its name. What is written to it
    /// then still reads back, but would not outlast the process.
    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }
    /// Where its bytes are.
    fn whereabouts(&self) -> Whereabouts {
        Whereabouts::Here
    }
    /// Drops these bytes from the operating system's cache, if they have been synced.
    fn uncache(&self, _bytes: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

impl dyn File {
    /// [`File::read_at`], with zeros for the sectors that the disk has lost. Returns how many bytes that is. The caller's
    /// checksums then show what is damaged, but it must not take that for a torn write and cut it off.
    pub fn read_past_damage(&self, offset: u64, buffer: &mut [u8]) -> io::Result<u64> {
        let is_lost = |offset, buffer: &mut [u8]| match self.read_at(offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(true),
            read => read.map(|()| false),
        };
        if !is_lost(offset, buffer)? {
            return Ok(0);
        }
        let unaligned = buffer.len().min((offset.next_multiple_of(SECTOR_BYTES) - offset) as usize);
        let ((first, rest), mut at, mut lost) = (buffer.split_at_mut(unaligned), offset, 0);
        for sector in std::iter::once(first).chain(rest.chunks_mut(SECTOR_BYTES as usize)) {
            if is_lost(at, sector)? {
                sector.fill(0);
                lost += sector.len() as u64;
            }
            at += sector.len() as u64;
        }
        Ok(lost)
    }

    /// For a scrubber, which reads a file from its start and must see the disk, since a cached page hides rot until the next
    /// boot. Drops each window of the cache that begins within the `next` bytes, and says whether there was one.
    pub fn uncache_ahead(&self, next: Range<u64>) -> io::Result<bool> {
        let [start, end] = [next.start, next.end].map(|edge| edge.next_multiple_of(CACHE_WINDOW_BYTES));
        if start < end { self.uncache(start..end).map(|()| true) } else { Ok(false) }
    }
}
