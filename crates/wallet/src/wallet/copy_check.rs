//! Telling a wallet's folder from a copy of it, which may be an old one.
//!
//! A copy of a file is born anew. So the name of an empty file notes when the log's newest file was born. It has to be that
//! one, since a tool that puts back only what differs leaves the others alone. An old copy that is written over the same file
//! leaves the note of the log's length behind, which gives it away too. A snapshot of the whole disk leaves no sign.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::fingerprint::fingerprint;

const EXTENSION: &str = "fingerprint";

/// Whether the log's newest file is the very one for which [`set`] was last called.
pub(super) fn holds(folder: &Path) -> io::Result<bool> {
    note(folder)?.try_exists()
}

/// Does nothing if the note [holds] already. A crash part-way leaves a folder that looks like a copy.
pub(super) fn set(folder: &Path) -> io::Result<()> {
    let note = note(folder)?;
    if !note.try_exists()? {
        files(folder, EXTENSION)?.into_iter().try_for_each(fs::remove_file)?;
        File::create(note)?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

fn note(folder: &Path) -> io::Result<PathBuf> {
    let newest = files(folder, "log")?.into_iter().max().ok_or(io::ErrorKind::NotFound)?.metadata()?;
    Ok(folder.join(format!("{}.{EXTENSION}", fingerprint(&newest))))
}

fn files(folder: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|it| it == extension));
    Ok(files)
}
