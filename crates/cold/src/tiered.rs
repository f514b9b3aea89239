//! A local folder some of whose files are also, or only, in cold storage.
//!
//! The folder's list names the stored files. A local file of a listed name is whole, since it is fetched under another name, and so it
//! takes the stored one's place. A file is listed before its local copy goes, and is fetched before it is written to.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use tallyline_store::{Disk, File, RealDisk, Whereabouts};

use crate::list::{self, LIST, List, UNFINISHED};
use crate::reader::Reader;
use crate::{ColdFile, ColdStore, Files, Stop};

/// A thread that could not fetch every file tries the rest again after this long.
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);
/// One request to a bucket seldom fills a line.
const PIECES_AT_ONCE: usize = 4;

/// The folder, held exclusively for as long as this value lives.
pub struct TieredDisk(Arc<Shared>, Arc<RealDisk>);

struct Shared {
    folder: PathBuf,
    reader: Reader,
    /// It is `None` once the disk is closed, after which nothing in the folder may change. Never held across I/O that may be long.
    state: Mutex<Option<State>>,
    /// Its lock is the turn to change the list, or a listed file's local copy. It is taken before the state's.
    turn: Mutex<()>,
}

struct State {
    local: Arc<RealDisk>,
    stored: Files,
    /// The stored files that have no local copy.
    cold: BTreeSet<String>,
    /// The files whose last fetch met a piece that cannot be used.
    unusable: BTreeSet<String>,
    handles: BTreeMap<String, Vec<Weak<Handle>>>,
}

/// An open file, which goes on working when it is fetched or let go.
struct Handle {
    shared: Arc<Shared>,
    name: String,
    source: RwLock<Source>,
}

#[derive(Clone)]
enum Source {
    Local(Arc<dyn File>),
    Cold(Arc<ColdFile>),
}

/// Opens a folder as [`RealDisk::open`] does. It reads any cold files from the place that [`lay_out`](crate::lay_out) was given, while a
/// thread fetches them all, and then removes the list. A read waits out an outage of that place, [until](ColdStore::until) `stop`.
pub fn open(folder: &Path, stop: Stop) -> io::Result<Arc<dyn Disk>> {
    let local = RealDisk::open(folder)?;
    let Some(List { place, prefix, files }) = list::read(folder)? else { return Ok(Arc::new(local)) };
    let disk = TieredDisk::new(folder, local, ColdStore::new(place, prefix).until(stop), files)?;
    // A log's newest files come first, since they are the most read.
    disk.fetch_behind(disk.cold().into_iter().rev().collect(), |shared| shared.change_list(Files::clear))?;
    Ok(Arc::new(disk))
}

impl TieredDisk {
    /// Opens a folder whose stored files are in `store`.
    pub fn open(folder: &Path, store: ColdStore) -> io::Result<Self> {
        let local = RealDisk::open(folder)?;
        Self::new(folder, local, store, list::read(folder)?.map(|list| list.files).unwrap_or_default())
    }

    /// The store that a folder's list names, if it has a list.
    pub fn store_of(folder: &Path, stop: Stop) -> io::Result<Option<ColdStore>> {
        Ok(list::read(folder)?.map(|list| ColdStore::new(list.place, list.prefix).until(stop)))
    }

    fn new(folder: &Path, local: RealDisk, store: ColdStore, stored: Files) -> io::Result<Self> {
        let (local, mut cold) = (Arc::new(local), BTreeSet::from_iter(stored.keys().cloned()));
        for name in local.list()? {
            cold.remove(&name);
            if name.starts_with(UNFINISHED) {
                local.remove(&name)?;
            }
        }
        let (unusable, handles) = Default::default();
        let state = Mutex::new(Some(State { local: local.clone(), stored, cold, unusable, handles }));
        let (folder, reader) = (folder.to_owned(), Reader::new(store));
        Ok(Self(Arc::new(Shared { folder, reader, state, turn: Mutex::default() }), local))
    }

    /// Where its files are stored.
    pub fn store(&self) -> &ColdStore {
        &self.0.reader.store
    }

    /// The files that are in cold storage, with or without a local copy.
    pub fn stored(&self) -> Files {
        self.0.state().map(|state| state.stored.clone()).unwrap_or_default()
    }

    /// The names of those without.
    pub fn cold(&self) -> Vec<String> {
        self.0.state().map(|state| Vec::from_iter(state.cold.iter().cloned())).unwrap_or_default()
    }

    /// Whether there are any of those.
    pub fn has_cold(&self) -> bool {
        self.0.state().is_ok_and(|state| !state.cold.is_empty())
    }

    /// The names of the stored files of which cold storage lacks a piece, or has one that is too short.
    pub fn incomplete(&self) -> io::Result<Vec<String>> {
        self.store().incomplete(self.stored())
    }

    /// Whether a file is in cold storage.
    pub fn is_stored(&self, name: &str) -> bool {
        self.0.state().is_ok_and(|state| state.stored.contains_key(name))
    }

    /// Whether it is only there.
    pub fn is_cold(&self, name: &str) -> bool {
        self.0.state().is_ok_and(|state| state.cold.contains(name))
    }

    /// Durably lists a file that will never change, and was stored from this handle. It does nothing if the file has been removed since.
    pub fn note_stored(&self, name: &str, handle: &dyn File, stored: ColdFile) -> io::Result<()> {
        let _turn = self.0.turn.lock();
        match handle.check_in_place() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            checked => {
                checked.and_then(|()| self.0.change_list(|all| _ = all.insert(name.to_owned(), stored)))
            }
        }
    }

    /// Reads back all that was stored of a listed file, and stores again what does not. It returns `None` if there is no local copy.
    pub fn check_stored(&self, name: &str) -> io::Result<Option<ColdFile>> {
        let Some(stored) = self.0.state()?.stored.get(name).cloned() else { return Ok(None) };
        let original = self.open(name)?;
        if self.is_cold(name) {
            return Ok(None);
        }
        (0..stored.hashes().len()).try_for_each(|at| self.store().check(&stored, at, &*original))?;
        Ok(Some(stored))
    }

    /// Removes the local copy of a listed file, once that has been [checked](Self::check_stored).
    pub fn let_go(&self, name: &str) -> io::Result<()> {
        let Some(stored) = self.check_stored(name)? else { return Ok(()) };
        let _turn = self.0.turn.lock();
        if self.0.state()?.stored.get(name) == Some(&stored) {
            self.1.remove(name)?;
            let _closed_after_unlocking = self.0.state()?.turn_cold(name);
        }
        Ok(())
    }

    /// Gives a listed file a local copy, if it has none.
    pub fn fetch(&self, name: &str) -> io::Result<()> {
        self.0.fetch(name)
    }

    /// Has a thread fetch these files in turn, until the disk is closed.
    pub fn fetch_soon(&self, names: Vec<String>) -> io::Result<()> {
        if names.is_empty() { Ok(()) } else { self.fetch_behind(names, |_| Ok(())) }
    }

    fn fetch_behind(&self, names: Vec<String>, then: fn(&Shared) -> io::Result<()>) -> io::Result<()> {
        let shared = self.0.clone();
        let fetch_all = move || {
            loop {
                let failure =
                    names.iter().filter_map(|name| shared.fetch(name).err()).reduce(|first, _| first);
                let (_turn, folder) = (shared.turn.lock(), shared.folder.display());
                match failure.map_or_else(|| then(&shared), Err) {
                    Ok(()) => return tracing::info!(%folder, "every file has been fetched from cold storage"),
                    Err(_) if shared.state().is_err() => return,
                    Err(error) => {
                        tracing::error!(%folder, %error, "cannot fetch every file from cold storage yet")
                    }
                }
                drop(_turn);
                std::thread::sleep(AFTER_A_FAILURE);
            }
        };
        std::thread::Builder::new().name("fetch".into()).spawn(fetch_all).map(drop)
    }

    fn handle(&self, name: &str, source: Source, state: &mut State) -> Arc<dyn File> {
        let (shared, source) = (self.0.clone(), RwLock::new(source));
        let handle = Arc::new(Handle { shared, name: name.to_owned(), source });
        state.handles.retain(|_, handles| {
            handles.retain(|it| it.strong_count() > 0);
            !handles.is_empty()
        });
        state.handles.entry(name.to_owned()).or_default().push(Arc::downgrade(&handle));
        handle
    }
}

impl Shared {
    fn state(&self) -> io::Result<parking_lot::MappedMutexGuard<'_, State>> {
        let closed = |_| io::Error::new(ErrorKind::NotConnected, "the disk is closed");
        MutexGuard::try_map(self.state.lock(), Option::as_mut).map_err(closed)
    }

    /// The caller has the turn.
    fn change_list(&self, change: impl FnOnce(&mut Files)) -> io::Result<()> {
        let (local, mut stored) = self.state().map(|state| (state.local.clone(), state.stored.clone()))?;
        change(&mut stored);
        local.sync()?;
        list::write(&self.folder, &self.reader.store, &stored)?;
        let mut state = self.state()?;
        state.cold.retain(|name| stored.contains_key(name));
        state.stored = stored;
        Ok(())
    }

    fn fetch(&self, name: &str) -> io::Result<()> {
        let fetched = self.try_fetch(name);
        if let Ok(mut state) = self.state() {
            match &fetched {
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    _ = state.unusable.insert(name.to_owned())
                }
                Err(_) => {}
                Ok(()) => _ = state.unusable.remove(name),
            }
        }
        fetched
    }

    fn try_fetch(&self, name: &str) -> io::Result<()> {
        let Some(cold) = self.state()?.cold_file(name) else { return Ok(()) };
        let mut file = self.state().and_then(|_open| list::unfinished_in(&self.folder))?;
        for indexes in Vec::from_iter(0..cold.hashes().len()).chunks(PIECES_AT_ONCE) {
            if !self.state()?.cold.contains(name) {
                return Ok(());
            }
            std::thread::scope(|scope| {
                let (store, cold) = (&self.reader.store, &cold);
                let fetch = |&index: &usize| {
                    std::thread::Builder::new().spawn_scoped(scope, move || store.fetch(cold, index))
                };
                let mut pieces = Vec::from_iter(indexes.iter().map(fetch)).into_iter();
                pieces.try_for_each(|piece| file.write_all(&piece?.join().expect("a fetch does not panic")?))
            })?;
            // One sync at the end of a large file would hold up every other on the disk.
            file.as_file().sync_data()?;
        }
        let _turn = self.turn.lock();
        let local = self.state()?.local.clone();
        if self.state()?.cold.contains(name) {
            file.persist(self.folder.join(name))?;
            // Whoever writes to it next takes its name to be durable.
            local.sync()?;
            let (source, mut state) = (Source::Local(local.open(name)?), self.state()?);
            state.cold.remove(name);
            state.redirect(name, &source);
        }
        Ok(())
    }
}

impl State {
    fn cold_file(&self, name: &str) -> Option<ColdFile> {
        self.stored.get(name).filter(|_| self.cold.contains(name)).cloned()
    }

    /// For a listed file that has no local copy any more. Returns what its handles had.
    fn turn_cold(&mut self, name: &str) -> Vec<Source> {
        let Some(stored) = self.stored.get(name).cloned() else { return Vec::new() };
        self.cold.insert(name.to_owned());
        self.redirect(name, &Source::Cold(Arc::new(stored)))
    }

    fn redirect(&self, name: &str, source: &Source) -> Vec<Source> {
        let handles = self.handles.get(name).into_iter().flatten().filter_map(Weak::upgrade);
        handles.map(|handle| std::mem::replace(&mut *handle.source.write(), source.clone())).collect()
    }
}

impl Drop for TieredDisk {
    fn drop(&mut self) {
        let _turn = self.0.turn.lock();
        self.0.state.lock().take();
    }
}

impl Disk for TieredDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let _turn = self.0.turn.lock();
        let mut names = BTreeSet::from_iter(self.1.list()?);
        names.retain(|name| name != LIST && !name.starts_with(UNFINISHED));
        names.extend(self.0.state()?.stored.keys().cloned());
        Ok(Vec::from_iter(names))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.is_stored(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let source = Source::Local(self.1.create(name)?);
        Ok(self.handle(name, source, &mut *self.0.state()?))
    }

    /// A listed file whose local copy has been lost is read from cold storage.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.state()?;
        let source = match self.1.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound && state.stored.contains_key(name) => {
                state.turn_cold(name);
                Source::Cold(Arc::new(state.stored[name].clone()))
            }
            opened => Source::Local(opened?),
        };
        Ok(self.handle(name, source, &mut state))
    }

    fn len_of(&self, name: &str) -> io::Result<u64> {
        match self.1.len_of(name) {
            Err(error) if error.kind() == ErrorKind::NotFound && self.is_stored(name) => {
                self.open(name)?.len()
            }
            length => length,
        }
    }

    /// The list forgets the name first, or the stored file would come back at the next start.
    fn remove(&self, name: &str) -> io::Result<()> {
        // An empty file never joins the list. A journal removes one at each sync, and must not wait for a long list to be written.
        let _turn = (self.is_stored(name) || self.1.len_of(name)? > 0).then(|| self.0.turn.lock());
        let was_cold = self.is_cold(name);
        if self.is_stored(name) {
            self.0.change_list(|all| _ = all.remove(name))?;
        }
        self.0.state()?.handles.remove(name);
        if was_cold { Ok(()) } else { self.1.remove(name) }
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

impl Handle {
    fn source(&self) -> Source {
        self.source.read().clone()
    }

    fn fetched(&self) -> io::Result<Arc<dyn File>> {
        if let Source::Cold(_) = self.source() {
            self.shared.reader.insist(|| self.shared.fetch(&self.name))?;
        }
        let Source::Local(file) = self.source() else { return Err(ErrorKind::NotFound.into()) };
        Ok(file)
    }

    fn if_local(&self, act: impl FnOnce(&dyn File) -> io::Result<()>) -> io::Result<()> {
        if let Source::Local(file) = self.source() { act(&*file) } else { Ok(()) }
    }
}

impl File for Handle {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.fetched()?.write_at(offset, bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.source() {
            Source::Local(file) => file.read_at(offset, buffer),
            Source::Cold(file) => self.shared.reader.read_at(&file, offset, buffer),
        }
    }

    fn len(&self) -> io::Result<u64> {
        match self.source() {
            Source::Local(file) => file.len(),
            Source::Cold(file) => Ok(file.bytes()),
        }
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.fetched()?.truncate(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.if_local(|file| file.sync())
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.if_local(|file| file.check_in_place())
    }

    fn whereabouts(&self) -> Whereabouts {
        match self.source() {
            Source::Local(_) => Whereabouts::Here,
            Source::Cold(_) if self.shared.state().is_ok_and(|it| it.unusable.contains(&self.name)) => {
                Whereabouts::Unusable
            }
            Source::Cold(_) => Whereabouts::Elsewhere,
        }
    }

    fn uncache(&self, bytes: Range<u64>) -> io::Result<()> {
        match self.source() {
            Source::Local(file) => file.uncache(bytes),
            Source::Cold(file) if bytes.start == 0 => {
                self.shared.reader.uncache(&file);
                Ok(())
            }
            Source::Cold(_) => Ok(()),
        }
    }
}
