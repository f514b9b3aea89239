//! A folder of the operating system's.

use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::name::SegmentId;
use crate::os_errors::{at, of_a_read, with_a_descriptor};
use crate::{DataFolder, Disk, File, FolderLock, format};

const RESERVED_BYTES: u64 = 4 << 20;
#[cfg(target_os = "linux")]
const PAGE_BYTES: u64 = 4096;
/// A file system in memory. Reserving blocks there spares no sync anything, and would take megabytes for each wallet.
#[cfg(target_os = "linux")]
const TMPFS: rustix::fs::FsWord = 0x0102_1994;

/// A real folder, held exclusively for as long as this value lives.
#[derive(Debug)]
pub struct RealDisk {
    path: PathBuf,
    folder: FolderLock,
}

impl RealDisk {
    /// Opens the folder, making it if need be. Fails with [`io::ErrorKind::ResourceBusy`] if it is in use, and with
    /// [`io::ErrorKind::Unsupported`] if it is in another format.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let folder = FolderLock::acquire(&path).map_err(at(&path))?;
        DataFolder::Log.claim_if_used(&path)?;
        Ok(Self { folder, path })
    }

    /// Whether anything has been written to a log in this folder. It takes no lock, so the folder may be in use.
    pub fn has_log(path: &Path) -> bool {
        fs::read_dir(path).into_iter().flatten().flatten().any(|file| {
            file.file_name().to_str().and_then(SegmentId::parse).is_some()
                && file.metadata().is_ok_and(|it| it.len() > 0)
        })
    }

    /// Whether this folder is kept in memory, so that syncing a file in it takes no time.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables, reason = "only Linux can tell"))]
    pub fn is_in_memory(path: &Path) -> bool {
        #[cfg(target_os = "linux")]
        return rustix::fs::statfs(path).is_ok_and(|it| it.f_type == TMPFS);
        #[cfg(not(target_os = "linux"))]
        false
    }

    /// The path, if it still leads to the folder that is held. Under a disk that was unmounted lies a folder on another disk.
    fn checked_path(&self) -> io::Result<&Path> {
        let found = identity(fs::metadata(&self.path)).map_err(at(&self.path))?;
        if found != identity(self.folder.0.metadata()).map_err(at(&self.path))? {
            return Err(at(&self.path)(io::Error::other(
                "the folder was unmounted or replaced while in use",
            )));
        }
        Ok(&self.path)
    }

    fn open_file(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let path = self.checked_path()?.join(name);
        let open = || OpenOptions::new().read(true).write(true).create_new(create).open(&path);
        let file = with_a_descriptor(open).map_err(at(&path))?;
        let identity = identity(file.metadata()).map_err(at(&path))?;
        Ok(Arc::new(RealFile { file, path, identity, reserved: AtomicU64::new(0) }))
    }
}

fn identity(file: io::Result<fs::Metadata>) -> io::Result<(u64, u64)> {
    file.map(|it| (it.dev(), it.ino()))
}

impl Disk for RealDisk {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let (path, mut names) = (self.checked_path()?, Vec::new());
        for entry in with_a_descriptor(|| fs::read_dir(path)).map_err(at(&self.path))? {
            let entry = entry.map_err(at(&self.path))?;
            if !entry.file_type()?.is_dir() {
                names.extend(
                    entry.file_name().into_string().ok().filter(|name| format::number(name).is_none()),
                );
            }
        }
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if DataFolder::Log.is_data(name) {
            DataFolder::write_number(self.checked_path()?)?;
        }
        self.open_file(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_file(name, false)
    }

    /// Does not open the file, since strangers can use up the process's descriptors.
    fn len_of(&self, name: &str) -> io::Result<u64> {
        let path = self.path.join(name);
        Ok(fs::metadata(&path).map_err(at(&path))?.len())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.checked_path()?.join(name)).map_err(at(&self.path))
    }

    fn rename_empty(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = &self.folder.0;
        rustix::fs::renameat(folder, from, folder, to).map_err(|error| at(&self.path)(error.into()))
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.0.sync_all().map_err(at(&self.path))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder.0)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }
}

struct RealFile {
    file: fs::File,
    path: PathBuf,
    /// Its device and inode.
    identity: (u64, u64),
    /// How far blocks have been asked for.
    reserved: AtomicU64,
}

impl RealFile {
    /// Allocates blocks ahead of the writes without changing the length, which spares each sync from
    /// writing the allocator's own state (see `journal/validators/log-on-disk.md`).
    fn reserve(&self, written: Range<u64>) {
        if written.end > self.reserved.load(Ordering::Relaxed) {
            let end = written.end + RESERVED_BYTES;
            self.reserved.store(end, Ordering::Relaxed);
            // Only a hint: if there is really no room, the write says so.
            #[cfg(target_os = "linux")]
            if !rustix::fs::fstatfs(&self.file).is_ok_and(|it| it.f_type == TMPFS) {
                let _ = rustix::fs::fallocate(
                    &self.file,
                    rustix::fs::FallocateFlags::KEEP_SIZE,
                    written.start,
                    end - written.start,
                );
            }
        }
    }
}

impl File for RealFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.reserve(offset..offset + bytes.len() as u64);
        self.file.write_all_at(bytes, offset).map_err(at(&self.path))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(of_a_read).map_err(at(&self.path))
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.len())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.reserved.store(0, Ordering::Relaxed);
        self.file.set_len(len).map_err(at(&self.path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(at(&self.path))?;
        self.check_in_place()
    }

    fn check_in_place(&self) -> io::Result<()> {
        match identity(fs::metadata(&self.path)) {
            Ok(found) if found == self.identity => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                Err(io::Error::new(io::ErrorKind::NotFound, "the file was removed or replaced while in use"))
            }
        }
        .map_err(at(&self.path))
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self, bytes: Range<u64>) -> io::Result<()> {
        // The last page stays, or the next append would wait for it to be read.
        let end = bytes.end.min(self.len()? / PAGE_BYTES * PAGE_BYTES);
        let Some(len) = std::num::NonZeroU64::new(end.saturating_sub(bytes.start)) else { return Ok(()) };
        rustix::fs::fadvise(&self.file, bytes.start, Some(len), rustix::fs::Advice::DontNeed)
            .map_err(|error| at(&self.path)(error.into()))
    }
}
