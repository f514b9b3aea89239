//! Whether a node's folder may lack some of what the node once had in it, because it was copied or began empty.
//!
//! The note is an empty file, named for its own [`fingerprint`], which no copy of it shares. Each start renames it, so a tool that
//! puts back only what differs has to copy the note of an earlier run too. A backup from the same run is seen by [`inspect`].
//! A snapshot of the whole disk leaves no sign. Nor does a folder from before there were notes, which is believed.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::copy_check::{files, fingerprint};
use crate::os_errors::{at, with_a_descriptor};

const EXTENSION: &str = "origin";

/// Whether the folder is a copy, or was [doubted](doubt), since it was last [confirmed](confirm).
pub fn is_in_doubt(folder: &Path) -> io::Result<bool> {
    for note in list(folder, EXTENSION)? {
        if !note.file_name().unwrap_or_default().to_string_lossy().starts_with(&prefix(&note)?) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Doubts the folder if a file with this extension has been put back since the note was made. Such a file was born after it was
/// last written. Call this before anything is written.
pub fn inspect(folder: &Path, extension: &str) -> io::Result<()> {
    let times = |file: &PathBuf| file.metadata().and_then(|it| Ok((it.created()?, it.modified()?))).ok();
    let Some((noted, _)) = list(folder, EXTENSION)?.first().and_then(times) else { return Ok(()) };
    let is_put_back = |(born, written)| born > noted && born > written;
    if list(folder, extension)?.iter().filter_map(times).any(is_put_back) { doubt(folder) } else { Ok(()) }
}

/// Durably puts a folder in doubt. Call it before anything is written to an empty one.
pub fn doubt(folder: &Path) -> io::Result<()> {
    let write = || File::create(unnamed(folder)).and_then(|_| File::open(folder)?.sync_all());
    with_a_descriptor(write).map_err(at(folder))
}

/// Durably notes that the folder has caught up. A crash part-way leaves it in doubt only if it was before.
pub fn confirm(folder: &Path) -> io::Result<()> {
    let notes = list(folder, EXTENSION)?;
    let note = match notes.first() {
        Some(note) if !is_in_doubt(folder)? => note.clone(),
        _ => doubt(folder).map(|()| unnamed(folder))?,
    };
    notes.iter().filter(|&old| *old != note).try_for_each(fs::remove_file).map_err(at(folder))?;
    let run = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    fs::rename(&note, folder.join(format!("{}{run}.{EXTENSION}", prefix(&note)?))).map_err(at(folder))?;
    with_a_descriptor(|| File::open(folder)?.sync_all()).map_err(at(folder))
}

fn list(folder: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    with_a_descriptor(|| files(folder, extension)).map_err(at(folder))
}

fn unnamed(folder: &Path) -> PathBuf {
    folder.join(format!("unknown.{EXTENSION}"))
}

fn prefix(note: &Path) -> io::Result<String> {
    Ok(format!("{}.", fingerprint(&note.metadata().map_err(at(note))?)))
}
