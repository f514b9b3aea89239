//! Telling a file from a copy of it, which may be an old backup.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

/// When the file was created, or its inode's number where the file system does not say. A copy has another, but a
/// snapshot of the whole disk has the same.
pub(crate) fn fingerprint(file: &Metadata) -> u128 {
    let created = file.created().ok().and_then(|created| created.duration_since(UNIX_EPOCH).ok());
    created.map_or(file.ino().into(), |created| created.as_nanos())
}
