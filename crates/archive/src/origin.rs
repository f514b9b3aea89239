//! Telling a journal that was put back from a backup from one that has stayed where it was.
//!
//! A file in its folder says which file it is itself: its inode, and when that was made. No copy of it is that file. A snapshot of
//! the whole disk keeps both, so it still passes for the original.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

const ORIGIN: &str = "origin";

/// Whether there is a folder that was not marked where it is. An earlier release left no mark, and so neither do its backups.
pub(crate) fn may_be_a_copy(folder: &Path) -> io::Result<bool> {
    match File::open(folder.join(ORIGIN)) {
        Err(error) if error.kind() == ErrorKind::NotFound => folder.try_exists(),
        file => {
            let (file, said) = (file?, fs::read(folder.join(ORIGIN)));
            Ok(said.ok() != Some(identity(&file)?.into_bytes()))
        }
    }
}

/// Makes the folder an original, unless it is one.
pub(crate) fn mark(folder: &Path) -> io::Result<()> {
    if !may_be_a_copy(folder)? {
        return Ok(());
    }
    let unfinished = folder.join(ORIGIN).with_extension("new");
    let mut file = File::create(&unfinished)?;
    file.write_all(identity(&file)?.as_bytes())?;
    file.sync_all()?;
    fs::rename(unfinished, folder.join(ORIGIN))?;
    File::open(folder)?.sync_all()
}

fn identity(file: &File) -> io::Result<String> {
    let file = file.metadata()?;
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("{} {}\n", file.ino(), born.as_nanos()))
}
