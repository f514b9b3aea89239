//! Checking the lists of files that fjall keeps for its keyspaces.
//!
//! fjall writes a checksum for each list and does not read it back. With a damaged list it opens an older state of
//! the table, or lets old rows hide new ones, and the archive would deny payments that it holds.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use lsm_tree::checksum::ChecksummedWriter;

/// Whether the database in `folder` exists, and each of its keyspaces has the list that its `current` file names.
pub(crate) fn has_whole_manifests(folder: &Path) -> io::Result<bool> {
    let check = || {
        let mut keyspaces = fs::read_dir(folder.join("keyspaces"))?;
        keyspaces.try_fold(true, |all, keyspace| io::Result::Ok(all && is_whole(&keyspace?.path())?))
    };
    check().or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(false) } else { Err(error) })
}

fn is_whole(keyspace: &Path) -> io::Result<bool> {
    let current = fs::read(keyspace.join("current"))?;
    let Some((&number, checksum)) = current.split_first_chunk() else { return Ok(false) };
    let mut hasher = ChecksummedWriter::new(io::sink());
    hasher.write_all(&fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(number))))?)?;
    Ok(checksum.starts_with(&hasher.checksum().into_u128().to_le_bytes()))
}
