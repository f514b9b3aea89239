//! Checksums for what a till saves outside its log, and errors that name the file.

use std::io;
use std::path::Path;

use crate::Error;

pub(super) fn with_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_be_bytes()].concat()
}

pub(super) fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (saved, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(saved).to_be_bytes() == *sum).then_some(saved)
}

pub(super) fn at(path: &Path) -> impl FnOnce(io::Error) -> Error + use<> {
    let path = path.to_owned();
    |error| Error::File(path, error)
}
