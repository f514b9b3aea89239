//! Writing a whole file so that a crash leaves the old contents or the new, never a mixture.
//!
//! The bytes are synced under a temporary name, renamed into place, and then the folder is synced.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

/// Creates or replaces a file, durably.
///
/// A symbolic link stays, and the file behind it is replaced. A pipe or a device such as `/dev/stdout` is simply written to.
pub fn write_atomic(path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let path = path.as_ref();
    match path.canonicalize() {
        Ok(file) if file.is_file() => replace(&file, contents.as_ref()),
        _ if path.symlink_metadata().is_ok() => std::fs::write(path, contents),
        _ => replace(path, contents.as_ref()),
    }
}

/// Puts a new file in the place of whatever has that name, durably. A node mends its own files so, since what is there may be unusable.
pub(crate) fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    write(path, contents, PUBLIC, NamedTempFile::persist)
}

/// Like [`write_atomic`], for a file that only its owner may read. It follows no symbolic link.
pub fn write_private(path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write(path.as_ref(), contents.as_ref(), PRIVATE, NamedTempFile::persist)
}

/// Like [`write_private`], but fails if the file exists: a key that is overwritten cannot be had back.
pub fn create_private(path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write(path.as_ref(), contents.as_ref(), PRIVATE, NamedTempFile::persist_noclobber)
}

fn write<'a>(
    path: &'a Path,
    contents: &[u8],
    mode: u32,
    rename: fn(NamedTempFile, &'a Path) -> Result<File, tempfile::PersistError>,
) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    rename(file, path)?;
    File::open(folder)?.sync_all()
}
