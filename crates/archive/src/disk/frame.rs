//! A frame: a length, a checksum that also covers an address, and that many bytes. Nothing stale or misplaced passes for one.

use std::io::{self, ErrorKind};

use tallyline_protocol::wire;
use tallyline_store::File;

use crate::address::Address;

pub(super) const HEADER_BYTES: usize = 8;
pub(super) const MAX_BYTES: usize = 2 * wire::MAX_FRAME_BYTES;

/// Bytes that are in a file, or have yet to be written to one.
pub(super) trait Source {
    /// As [`File::read_at`].
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// What the frame at `offset` holds, unless it is torn, damaged, or not for this address.
    fn frame(&self, offset: u64, address: Address) -> io::Result<Option<Vec<u8>>> {
        let is_there = |offset, buffer: &mut [u8]| match self.fill(offset, buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            other => other.map(|()| true),
        };
        let mut header = [0; HEADER_BYTES];
        let present = is_there(offset, &mut header)?;
        let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
        if !present || !(1..=MAX_BYTES).contains(&length) {
            return Ok(None);
        }
        let mut bytes = vec![0; length];
        let is_whole =
            is_there(offset + HEADER_BYTES as u64, &mut bytes)? && header == header_of(address, &bytes);
        Ok(is_whole.then_some(bytes))
    }
}

impl Source for dyn File + '_ {
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }
}

impl Source for [u8] {
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

/// Adds a frame to `out`.
pub(super) fn push(out: &mut Vec<u8>, address: Address, bytes: &[u8]) {
    out.extend_from_slice(&header_of(address, bytes));
    out.extend_from_slice(bytes);
}

pub(crate) fn header_of(address: Address, bytes: &[u8]) -> [u8; HEADER_BYTES] {
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&address.0.to_le_bytes());
    checksum.update(bytes);
    (bytes.len() as u64 | u64::from(checksum.finalize()) << 32).to_le_bytes()
}
