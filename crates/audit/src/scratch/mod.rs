//! Working data that is too large for memory.
//!
//! It goes in unnamed files under `TMPDIR`, which the system takes back however the process ends. Little data
//! never touches a disk at all.

mod sorter;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::sorter::Merge;
pub use self::sorter::{Item, Sorted, Sorter};
use crate::error::Error;

/// A spool holds about this much in memory.
const TAIL_BYTES: usize = 256 << 10;

/// Values that are written once, one after another, and read back from anywhere.
#[derive(Default)]
pub(crate) struct Spool {
    file: Option<File>,
    written: u64,
    tail: Vec<u8>,
}

/// Where a value lies in a [`Spool`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Address {
    offset: u64,
    bytes: u32,
}

impl Spool {
    pub fn push(&mut self, value: &impl Serialize) -> Result<Address, Error> {
        let offset = self.end();
        self.tail = postcard::to_extend(value, std::mem::take(&mut self.tail)).expect("our types encode");
        if self.tail.len() >= TAIL_BYTES {
            self.write_tail().map_err(Error::Scratch)?;
        }
        Ok(Address { offset, bytes: (self.end() - offset) as u32 })
    }

    pub fn get<T: DeserializeOwned>(&self, address: Address) -> Result<T, Error> {
        let mut bytes = vec![0; address.bytes as usize];
        self.read(address.offset, &mut bytes)?;
        postcard::from_bytes(&bytes).map_err(damaged)
    }

    fn end(&self) -> u64 {
        self.written + self.tail.len() as u64
    }

    /// Gives up the memory of a spool that has a file anyway.
    fn close(&mut self) -> Result<(), Error> {
        if self.file.is_some() {
            self.write_tail().map_err(Error::Scratch)?;
        }
        self.tail.shrink_to_fit();
        Ok(())
    }

    fn write_tail(&mut self) -> io::Result<()> {
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        self.file.insert(file).write_all_at(&self.tail, self.written)?;
        self.written = self.end();
        self.tail.clear();
        Ok(())
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> Result<(), Error> {
        let on_disk = self.written.saturating_sub(offset).min(into.len() as u64);
        let (old, new) = into.split_at_mut(on_disk as usize);
        if let Some(file) = &self.file {
            file.read_exact_at(old, offset).map_err(Error::Scratch)?;
        }
        let start = offset.saturating_sub(self.written) as usize;
        new.copy_from_slice(&self.tail[start..start + new.len()]);
        Ok(())
    }
}

fn damaged(reason: postcard::Error) -> Error {
    Error::Scratch(io::Error::other(reason))
}
