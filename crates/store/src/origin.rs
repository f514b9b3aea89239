//! Whether a node's folder may lack some of what the node once had in it, because it was copied or began empty.
//!
//! The note is an empty file, named for its own [`fingerprint`], which no copy of it shares. A snapshot of the whole disk leaves no
//! sign. Nor does a folder from before there were notes, which is believed.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::copy_check::{files, fingerprint};
use crate::os_errors::{at, with_a_descriptor};

const EXTENSION: &str = "origin";

/// Whether the folder is a copy, or was [doubted](doubt), since it was last [confirmed](confirm).
pub fn is_in_doubt(folder: &Path) -> io::Result<bool> {
    for note in with_a_descriptor(|| files(folder, EXTENSION)).map_err(at(folder))? {
        if note != own_name(&note)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Durably puts a folder in doubt. Call it before anything is written to an empty one.
pub fn doubt(folder: &Path) -> io::Result<()> {
    let write = || File::create(unnamed(folder)).and_then(|_| File::open(folder)?.sync_all());
    with_a_descriptor(write).map_err(at(folder))
}

/// Durably notes that the folder has caught up. A crash part-way leaves it in doubt.
pub fn confirm(folder: &Path) -> io::Result<()> {
    let notes = with_a_descriptor(|| files(folder, EXTENSION)).map_err(at(folder))?;
    if !notes.is_empty() && !is_in_doubt(folder)? {
        return Ok(());
    }
    doubt(folder)?;
    let note = unnamed(folder);
    notes.iter().filter(|&old| *old != note).try_for_each(fs::remove_file).map_err(at(folder))?;
    fs::rename(&note, own_name(&note)?).map_err(at(folder))?;
    with_a_descriptor(|| File::open(folder)?.sync_all()).map_err(at(folder))
}

fn unnamed(folder: &Path) -> PathBuf {
    folder.join(format!("unknown.{EXTENSION}"))
}

fn own_name(note: &Path) -> io::Result<PathBuf> {
    Ok(note.with_file_name(format!("{}.{EXTENSION}", fingerprint(&note.metadata().map_err(at(note))?))))
}
