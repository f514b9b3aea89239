//! Telling a log's folder from a copy of it, which may be an old one.
//!
//! A copy of a file is born anew. So the name of an empty file notes when the log's newest file was born. It has to be that
//! one, since a tool that puts back only what differs leaves the others alone. An old copy that is written over the same file
//! leaves the note of the log's length behind, which gives it away too. A snapshot of the whole disk leaves no sign.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

const EXTENSION: &str = "fingerprint";

/// Whether the log's newest file is the very one for which [`set`] was last called.
pub fn holds(folder: &Path) -> io::Result<bool> {
    match note(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        note => note?.try_exists(),
    }
}

/// Does nothing if the note [holds] already. A crash part-way leaves a folder that looks like a copy.
pub fn set(folder: &Path) -> io::Result<()> {
    let note = note(folder)?;
    if !note.try_exists()? {
        files(folder, EXTENSION)?.into_iter().try_for_each(fs::remove_file)?;
        File::create(note)?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

/// When the file was created, or its inode's number where the file system does not say. A copy has another, but a
/// snapshot of the whole disk has the same.
pub fn fingerprint(file: &Metadata) -> u128 {
    let created = file.created().ok().and_then(|created| created.duration_since(UNIX_EPOCH).ok());
    created.map_or(file.ino().into(), |created| created.as_nanos())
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
