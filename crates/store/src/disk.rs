//! All that the store asks of a disk.
//!
//! The crash model: a write, or a change of length, is durable only after [`File::sync`], and a new or
//! removed name only after [`Disk::sync`]. Before that, any subset of them may be lost, sector by sector.
//! A crash never damages bytes that were not being written.

use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;

/// One folder of files.
pub trait Disk: Send + Sync {
    /// The names of the files, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, and fails if the name is taken.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file to read and write.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Removes a name. Handles that are already open keep working.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes every earlier `create` and `remove` durable.
    fn sync(&self) -> io::Result<()>;
    /// How much more could be written.
    fn free_bytes(&self) -> io::Result<u64>;
    /// A number that no stranger can guess, for a new log's checksums.
    fn salt(&self) -> NonZeroU32 {
        tallyline_protocol::random::value()
    }
}

/// An open file, which many threads may use at once.
#[allow(clippy::len_without_is_empty)]
pub trait File: Send + Sync {
    /// Writes all of `bytes`, growing the file if need be. On failure, any part may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Fills all of `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// The length in bytes.
    fn len(&self) -> io::Result<u64>;
    /// Sets the length.
    fn truncate(&self, len: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
}
