//! Making folders durable, and keeping other processes out of them.

use std::fs::{self, TryLockError};
use std::io;
use std::path::Path;

/// Holds a folder exclusively for as long as it lives. The lock is on the folder itself, so there is no lock file to
/// delete or to copy by mistake.
#[derive(Debug)]
pub struct FolderLock(pub(crate) fs::File);

impl FolderLock {
    /// Locks the folder, making it if need be. Fails with [`io::ErrorKind::ResourceBusy`] if it is in use.
    pub fn acquire(path: &Path) -> io::Result<Self> {
        let folder = create_folder_durably(path).and_then(|()| fs::File::open(path))?;
        match folder.try_lock() {
            Ok(()) => Ok(Self(folder)),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(io::ErrorKind::ResourceBusy, "it is in use by another process"))
            }
        }
    }
}

impl Drop for FolderLock {
    /// Closing is not enough: a child that another thread is starting shares the lock until it runs its program.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Makes a folder and those above it. A synced file is still lost if the name of a folder above it is.
pub fn create_folder_durably(path: &Path) -> io::Result<()> {
    let path = &std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_folder_durably(parent)?;
    fs::create_dir_all(path)?;
    fs::File::open(parent)?.sync_all()
}

/// Makes the names in a folder durable, and those in every folder below it.
pub(crate) fn sync_folders(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            sync_folders(&entry.path())?;
        }
    }
    fs::File::open(path)?.sync_all()
}
