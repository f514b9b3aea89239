//! Checking the lists of files that fjall keeps for its keyspaces.
//!
//! fjall writes a checksum for each list and does not read it back. With a damaged list it opens an older state of
//! the table, or lets old rows hide new ones, so an archive would deny payments that it holds, and a bank or
//! a till would count them twice.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use lsm_tree::checksum::ChecksummedWriter;

/// The state of a database's lists, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Manifests {
    /// Each keyspace has the list that its `current` file names.
    Whole,
    /// The database or a list is not there, as before a first start has finished.
    Missing,
    /// A list fails its checksum.
    Damaged,
}

impl Manifests {
    /// Checks the database in `folder`, before it is opened.
    pub fn check(folder: &Path) -> io::Result<Self> {
        let or_missing = |error: io::Error| {
            if error.kind() == ErrorKind::NotFound { Ok(Self::Missing) } else { Err(error) }
        };
        let check = |keyspace: io::Result<fs::DirEntry>| {
            is_whole(&keyspace?.path())
                .map(|whole| if whole { Self::Whole } else { Self::Damaged })
                .or_else(or_missing)
        };
        match fs::read_dir(folder.join("keyspaces")) {
            Ok(mut keyspaces) => {
                keyspaces.try_fold(Self::Whole, |worst, keyspace| Ok(worst.max(check(keyspace)?)))
            }
            Err(error) => or_missing(error),
        }
    }
}

fn is_whole(keyspace: &Path) -> io::Result<bool> {
    let current = fs::read(keyspace.join("current"))?;
    let Some((&number, checksum)) = current.split_first_chunk() else { return Ok(false) };
    let mut hasher = ChecksummedWriter::new(io::sink());
    hasher.write_all(&fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(number))))?)?;
    Ok(checksum.starts_with(&hasher.checksum().into_u128().to_le_bytes()))
}
