//! A local folder some of whose files are still in cold storage.
//!
//! One file in the folder lists them. A local file of a listed name is whole, since it is fetched under another name, and so it takes
//! the cold one's place. A file is fetched before it is written to, and a thread fetches the others. Then the list is removed.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_store::{DataFolder, Disk, File, RealDisk};
use tempfile::NamedTempFile;

use crate::pieces::Reader;
use crate::{ColdFile, ColdStore};

const LIST: &str = "cold-files";
/// The names of unfinished files begin with this.
const UNFINISHED: &str = "fetching-";
/// A thread that could not fetch every file tries the rest again after this long.
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);

/// A folder's files, by their names.
pub type Files = BTreeMap<String, ColdFile>;

#[derive(Serialize, Deserialize)]
struct List {
    place: PathBuf,
    prefix: String,
    files: Files,
}

struct TieredDisk(Arc<Shared>, Arc<RealDisk>);

struct Shared {
    folder: PathBuf,
    reader: Reader,
    /// It is `None` once the disk is closed, after which nothing in the folder may change.
    state: Mutex<Option<State>>,
}

struct State {
    local: Arc<RealDisk>,
    /// The files that have yet to be fetched.
    cold: Files,
    /// Whether the list on the disk names any other.
    has_fetched: bool,
}

/// A file that was cold when it was opened.
struct LateFile {
    shared: Arc<Shared>,
    name: String,
    cold: ColdFile,
    local: OnceLock<Arc<dyn File>>,
}

/// Whether a folder has files that have yet to be fetched.
pub fn is_cold(folder: &Path) -> bool {
    folder.join(LIST).exists()
}

/// Makes a folder that is not in use stand for these files, all at once, in place of any of the same names.
pub fn lay_out(folder: &Path, store: &ColdStore, files: &Files) -> io::Result<()> {
    let local = RealDisk::open(folder)?;
    DataFolder::write_number(folder)?;
    local.list()?.iter().filter(|name| files.contains_key(*name)).try_for_each(|name| local.remove(name))?;
    local.sync()?;
    write_list(folder, store, files)
}

/// Opens a folder as [`RealDisk::open`] does. It reads any cold files from the place that [`lay_out`] was given.
pub fn open(folder: &Path) -> io::Result<Arc<dyn Disk>> {
    let local = Arc::new(RealDisk::open(folder)?);
    if !is_cold(folder) {
        return Ok(local);
    }
    let List { place, prefix, files: mut cold } = read_list(folder)?;
    for name in local.list()? {
        cold.remove(&name);
        if name.starts_with(UNFINISHED) {
            local.remove(&name)?;
        }
    }
    let shared = Arc::new(Shared {
        folder: folder.to_owned(),
        reader: Reader::new(ColdStore::new(place, prefix)),
        state: Mutex::new(Some(State { local: local.clone(), cold, has_fetched: true })),
    });
    let fetcher = shared.clone();
    std::thread::Builder::new().name("fetch".into()).spawn(move || fetcher.fetch_all())?;
    Ok(Arc::new(TieredDisk(shared, local)))
}

fn read_list(folder: &Path) -> io::Result<List> {
    let bytes = fs::read(folder.join(LIST))?;
    let whole = bytes.split_first_chunk::<32>().filter(|(hash, rest)| Sha256::digest(rest) == **hash);
    whole.and_then(|(_, rest)| postcard::from_bytes(rest).ok()).ok_or_else(|| {
        io::Error::other(format!("{} is damaged; move its folder aside", folder.join(LIST).display()))
    })
}

/// With no file left, it removes the list.
fn write_list(folder: &Path, store: &ColdStore, files: &Files) -> io::Result<()> {
    if files.is_empty() {
        fs::remove_file(folder.join(LIST))
            .or_else(|error| if is_cold(folder) { Err(error) } else { Ok(()) })?;
    } else {
        let list = postcard::to_stdvec(&(&store.place, &store.prefix, files)).map_err(io::Error::other)?;
        let mut file = unfinished_in(folder)?;
        file.write_all(&[&Sha256::digest(&list)[..], &list].concat())?;
        file.as_file().sync_all()?;
        file.persist(folder.join(LIST))?;
    }
    fs::File::open(folder)?.sync_all()
}

fn unfinished_in(folder: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder)
}

impl Shared {
    fn state(&self) -> io::Result<parking_lot::MappedMutexGuard<'_, State>> {
        MutexGuard::try_map(self.state.lock(), Option::as_mut).or(Err(io::Error::other("the disk is closed")))
    }

    fn cold(&self, name: &str) -> io::Result<Option<ColdFile>> {
        Ok(self.state()?.cold.get(name).cloned())
    }

    /// Runs until the list is gone, or the disk is closed. A log's newest files come first, since they are the most read.
    fn fetch_all(&self) {
        while let Ok(names) = self.state().map(|state| Vec::from_iter(state.cold.keys().rev().cloned())) {
            let mut failure = None;
            for name in names {
                failure = failure.or(self.fetch(&name).err());
            }
            let folder = self.folder.display();
            match failure.map_or_else(|| self.state()?.save(self), Err) {
                Ok(()) => return tracing::info!(%folder, "every file has been fetched from cold storage"),
                Err(_) if self.state().is_err() => return,
                Err(error) => {
                    tracing::error!(%folder, %error, "cannot fetch every file from cold storage yet")
                }
            }
            std::thread::sleep(AFTER_A_FAILURE);
        }
    }

    fn fetch(&self, name: &str) -> io::Result<()> {
        let Some(cold) = self.cold(name)? else { return Ok(()) };
        let mut file = self.state().and_then(|_open| unfinished_in(&self.folder))?;
        for index in 0..cold.hashes().len() {
            if !self.state()?.cold.contains_key(name) {
                return Ok(());
            }
            file.write_all(&self.reader.store.fetch(&cold, index)?)?;
            // One sync at the end of a large file would hold up every other on the disk.
            file.as_file().sync_data()?;
        }
        let mut state = self.state()?;
        if state.cold.contains_key(name) {
            file.persist(self.folder.join(name))?;
            // Whoever writes to it next takes its name to be durable.
            state.local.sync()?;
            state.cold.remove(name);
            state.has_fetched = true;
        }
        Ok(())
    }
}

impl State {
    fn save(&mut self, shared: &Shared) -> io::Result<()> {
        self.local.sync()?;
        write_list(&shared.folder, &shared.reader.store, &self.cold)?;
        self.has_fetched = false;
        Ok(())
    }
}

impl Drop for TieredDisk {
    fn drop(&mut self) {
        self.0.state.lock().take();
    }
}

impl Disk for TieredDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let state = self.0.state()?;
        let mut names = self.1.list()?;
        names.retain(|name| name != LIST && !name.starts_with(UNFINISHED));
        names.extend(state.cold.keys().cloned());
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.0.cold(name)?.is_some() { Err(ErrorKind::AlreadyExists.into()) } else { self.1.create(name) }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let Some(cold) = self.0.cold(name)? else { return self.1.open(name) };
        Ok(Arc::new(LateFile { shared: self.0.clone(), name: name.to_owned(), cold, local: OnceLock::new() }))
    }

    /// The list forgets the name first, or the cold file would come back at the next start.
    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.state()?;
        match state.cold.remove(name) {
            Some(cold) => state.save(&self.0).inspect_err(|_| _ = state.cold.insert(name.to_owned(), cold)),
            None if state.has_fetched => state.save(&self.0).and_then(|()| self.1.remove(name)),
            None => self.1.remove(name),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.1.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.1.free_bytes()
    }

    fn name(&self) -> String {
        self.1.name()
    }
}

impl LateFile {
    /// The local file, once there is one.
    fn local(&self) -> io::Result<Option<&Arc<dyn File>>> {
        if self.local.get().is_none()
            && let Ok(state) = self.shared.state()
            && !state.cold.contains_key(&self.name)
        {
            match state.local.open(&self.name) {
                // It has been removed, and a handle must go on working.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                opened => _ = self.local.set(opened?),
            }
        }
        Ok(self.local.get())
    }

    fn fetched(&self) -> io::Result<&Arc<dyn File>> {
        if self.local.get().is_none() {
            self.shared.fetch(&self.name)?;
        }
        self.local()?.ok_or(ErrorKind::NotFound.into())
    }
}

impl File for LateFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.fetched()?.write_at(offset, bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.local()? {
            Some(local) => local.read_at(offset, buffer),
            None => self.shared.reader.read_at(&self.cold, offset, buffer),
        }
    }

    fn len(&self) -> io::Result<u64> {
        self.local()?.map_or(Ok(self.cold.bytes()), |local| local.len())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.fetched()?.truncate(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.local()?.map_or(Ok(()), |local| local.sync())
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.local()?.map_or(Ok(()), |local| local.check_in_place())
    }

    fn uncache(&self, bytes: Range<u64>) -> io::Result<()> {
        self.local()?.map_or(Ok(()), |local| local.uncache(bytes))
    }
}
