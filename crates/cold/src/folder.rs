//! A folder as a place, and how it is told from the mount point beneath it.
//!
//! A folder that has been written to holds an empty file with a random name, which is its *identity*. A process keeps to the first
//! that it finds. Each call opens the folder, looks for that file in it, and changes things only through the open folder. So
//! whatever is mounted or unmounted meanwhile, nothing lands anywhere else.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::OnceLock;

use rustix::fs::{AtFlags, Dir, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat};
use rustix::io::Errno;

use crate::Object;
use crate::waiting::{Pulse, SILENCE};

/// The operator makes a file of this name, to say that a folder with no identity is the right place.
pub const MOUNTED: &str = "mounted";
/// The name of an identity begins with this.
const IDENTITY: &str = "store-";
/// The name of an object that is being written has this in it.
const UNFINISHED: char = '#';
const READ_BYTES: u64 = 256 << 10;
/// It syncs after so many bytes, since only a sync shows that a distant volume is making progress.
const WRITE_BYTES: usize = 4 << 20;
const PATIENCE_FOR_A_SYNC: u32 = 6;

pub(crate) struct Folder {
    path: PathBuf,
    /// Earlier releases gave a folder no identity. Theirs is known by an entry whose name begins with this.
    owner: String,
    identity: OnceLock<String>,
}

impl Folder {
    pub fn new(path: PathBuf, owner: &str) -> Self {
        Self { path, owner: owner.to_owned(), identity: OnceLock::new() }
    }

    pub fn put(&self, key: &str, bytes: &[u8], pulse: &Pulse) -> io::Result<()> {
        let mut folder = self.open()?;
        pulse.expect_within(PATIENCE_FOR_A_SYNC * SILENCE)?;
        if self.identity.get().is_none() {
            let identity = format!("{IDENTITY}{}", random());
            create(&folder, &identity)?;
            folder.sync_all()?;
            _ = self.identity.set(identity);
        }
        let (parents, name) = key.rsplit_once('/').expect("every object is under a prefix");
        for parent in parents.split('/') {
            match mkdirat(&folder, parent, Mode::from_raw_mode(0o777)) {
                Err(Errno::EXIST) => {}
                made => made.map_err(io::Error::from).and_then(|()| folder.sync_all())?,
            }
            folder = openat(&folder, parent, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into();
        }
        let unfinished = format!("{name}{UNFINISHED}{}", random());
        let write = || {
            let mut file = create(&folder, &unfinished)?;
            for part in bytes.chunks(WRITE_BYTES) {
                file.write_all(part).and_then(|()| file.sync_data())?;
                pulse.expect_within(PATIENCE_FOR_A_SYNC * SILENCE)?;
            }
            renameat(&folder, &unfinished, &folder, name)?;
            folder.sync_all()
        };
        write().inspect_err(|_| _ = unlinkat(&folder, &unfinished, AtFlags::empty()))
    }

    pub fn delete(&self, key: &str, pulse: &Pulse) -> io::Result<()> {
        let folder = self.open()?;
        pulse.expect_within(SILENCE)?;
        match unlinkat(&folder, key, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            removed => Ok(removed?),
        }
    }

    /// As much of the range as the object has.
    pub fn get(&self, key: &str, range: Range<u64>, pulse: &Pulse) -> io::Result<Vec<u8>> {
        self.look(|| {
            let (mut file, mut bytes) = (File::open(self.path.join(key))?, Vec::new());
            file.seek(SeekFrom::Start(range.start))?;
            let mut wanted = file.take(range.end - range.start);
            while wanted.by_ref().take(READ_BYTES).read_to_end(&mut bytes)? > 0 {
                pulse.expect_within(SILENCE)?;
            }
            Ok(bytes)
        })
    }

    pub fn list(&self, key: &str, most: usize, pulse: &Pulse) -> io::Result<Vec<Object>> {
        self.look(|| {
            let mut objects = Vec::new();
            for entry in unless_missing(fs::read_dir(self.path.join(key)))?.into_iter().flatten() {
                let entry = entry?;
                if let Ok(name) = entry.file_name().into_string()
                    && !name.contains(UNFINISHED)
                    && let Some(found) = unless_missing(fs::metadata(entry.path()))?
                    && !found.is_dir()
                {
                    objects.push(Object { name, bytes: found.len(), written_at: found.modified()? });
                }
                pulse.expect_within(SILENCE)?;
                if objects.len() == most {
                    break;
                }
            }
            Ok(objects)
        })
    }

    /// What `look` finds by its path counts only if that leads to the right folder both before and after.
    fn look<T>(&self, look: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let (before, found, after) = (self.open()?, look(), self.open()?);
        let inode = |folder: &File| folder.metadata().map(|it| (it.dev(), it.ino()));
        if inode(&before)? == inode(&after)? { found } else { Err(io::Error::other("it was replaced")) }
    }

    /// It never fails with [`ErrorKind::NotFound`], which would say that an object is missing.
    fn open(&self) -> io::Result<File> {
        let folder = File::open(&self.path).map_err(io::Error::other)?;
        self.check_identity(&folder).map_err(io::Error::other)?;
        Ok(folder)
    }

    fn check_identity(&self, folder: &File) -> io::Result<()> {
        if let Some(identity) = self.identity.get() {
            return match statat(folder, identity, AtFlags::empty()) {
                Err(Errno::NOENT) => Err(io::Error::other(format!(
                    "the folder has lost its file `{identity}`, so its volume is not mounted or is another; mount it, or to begin in a new place, put a file `{MOUNTED}` there and restart"
                ))),
                found => Ok(found.map(drop)?),
            };
        }
        let mut is_meant = false;
        for entry in Dir::read_from(folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(IDENTITY) {
                _ = self.identity.set(name);
                return Ok(());
            }
            is_meant |= name == MOUNTED || name.starts_with(&self.owner);
        }
        is_meant.then_some(()).ok_or_else(|| {
            io::Error::other(format!(
                "nothing is stored in the folder, as if its volume were not mounted; if it is the right place, put a file `{MOUNTED}` there"
            ))
        })
    }
}

fn create(folder: &File, name: &str) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(openat(folder, name, flags, Mode::from_raw_mode(0o666))?.into())
}

fn unless_missing<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

fn random() -> String {
    format!("{:016x}", RandomState::new().hash_one(()))
}
