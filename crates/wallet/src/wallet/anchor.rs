//! Telling a purse's folder from a copy of it, which may be an old one.
//!
//! No tool that copies files can set the time at which a file's status last changed. So the folder has an empty file that
//! is never touched, and another whose name holds that time. A change of owner looks like a copy too, which costs only
//! a restore. A snapshot of the whole disk does not.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const ANCHOR: &str = "anchor";

/// Whether these are the very files for which [`set`] was last called.
pub(super) fn holds(folder: &Path) -> io::Result<bool> {
    match note(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        note => note?.try_exists(),
    }
}

/// A crash part-way leaves a folder that looks like a copy.
pub(super) fn set(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(ANCHOR) {
            fs::remove_file(entry.path())?;
        }
    }
    File::create(folder.join(ANCHOR))?.sync_all()?;
    File::create(note(folder)?)?;
    File::open(folder)?.sync_all()
}

fn note(folder: &Path) -> io::Result<PathBuf> {
    let anchor = folder.join(ANCHOR).metadata()?;
    Ok(folder.join(format!("{ANCHOR}-{}-{}", anchor.ctime(), anchor.ctime_nsec())))
}
