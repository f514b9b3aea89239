//! Ordered tables of any size that are written in bulk, for what a journal can give again.
//!
//! This is a log-structured merge tree without the log, which its owners already have. A *load* adds one sorted file, a
//! *layer*, to each table, and a manifest names the layers. Neighbouring layers of like size are merged in the background, so a
//! table has about one for each time that it has tripled.
//!
//! The promises: a load happens whole or not at all, across all tables, and is durable once it is committed. And every
//! byte is checked whenever it is read, so a read gives what was written or [`TablesError::Damaged`].

mod error;
mod layer;
mod manifest;
mod pages;
mod rows;
mod view;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind::StorageFull};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

pub(crate) use self::error::Result;
pub use self::error::TablesError;
use self::layer::{Layer, LayerWriter};
use self::manifest::Manifest;
pub use self::rows::Direction;
use self::rows::Rows;
pub use self::view::View;
use crate::disk::{Disk, File};

/// Loads wait for the merges when a table has this many layers, since a lookup may read them all.
const MAX_LAYERS: usize = 48;

/// Any thread may read while another loads.
pub struct Index(Arc<Shared>);

/// Rows on their way into an [`Index`]. If it is dropped before [`Self::commit`], nothing has changed.
pub struct Load<'a> {
    index: &'a Arc<Shared>,
    layers: Vec<(usize, Arc<Layer>)>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    /// Never held across I/O.
    view: RwLock<Arc<View>>,
    /// Its lock is the turn to change the manifest.
    turn: Mutex<Turn>,
    merge_ended: Condvar,
    is_closing: AtomicBool,
}

#[derive(Default)]
struct Turn {
    version: u64,
    /// The names of the layers that are being merged.
    merging: BTreeSet<String>,
    threads: Vec<JoinHandle<()>>,
    /// Why a merge or a manifest could not be written. Nothing more is, since a failed sync cannot be tried again.
    failure: Option<TablesError>,
    /// The bytes that a merge needs which found the disk full. It changed nothing, so it is tried again once there is room.
    wanted_bytes: Option<u64>,
}

impl Index {
    /// Makes an empty index with so many tables, in place of any that `disk` holds. Other files are left alone.
    pub fn create(disk: Arc<dyn Disk>, tables: u8) -> Result<Self> {
        files_on(&*disk)?.iter().try_for_each(|name| disk.remove(name))?;
        Manifest { version: 0, note: Vec::new(), tables: vec![Vec::new(); tables.into()] }
            .write(&*disk)??;
        Ok(Self::new(disk, 0, View { note: Arc::default(), tables: vec![Vec::new(); tables.into()] }))
    }

    /// Opens an index that was made with so many tables. One that is refused is left as it is.
    pub fn open(disk: Arc<dyn Disk>, tables: u8) -> Result<Self> {
        let manifest = Manifest::read(&*disk)?;
        if manifest.tables.len() != usize::from(tables) {
            return Err(TablesError::Damaged("it has other tables than it should".into()));
        }
        let open = |layers: &Vec<_>| layers.iter().cloned().map(|layer| Layer::open(&*disk, layer)).collect();
        let view = View {
            note: manifest.note[..].into(),
            tables: manifest.tables.iter().map(open).collect::<Result<_>>()?,
        };

        manifest.make_only(&*disk)?;
        let layers = view.tables.iter().flatten().map(|layer| layer.name());
        let listed: BTreeSet<_> = layers.chain([manifest.name()]).collect();
        files_on(&*disk)?
            .iter()
            .filter(|name| !listed.contains(*name))
            .try_for_each(|name| disk.remove(name))?;
        Ok(Self::new(disk, manifest.version, view))
    }

    /// Whether `disk` has any file of rows. If not, [make](Self::create) the index anew, since a crash may have left it half made.
    pub fn has_rows(disk: &dyn Disk) -> Result<bool> {
        Ok(disk.list()?.iter().any(|name| name.ends_with(pages::EXTENSION)))
    }

    /// Adds so many empty tables to an index that has just been opened. They become durable with the next load.
    pub fn add_tables(&mut self, count: u8) {
        Arc::make_mut(&mut self.0.view.write()).tables.extend((0..count).map(|_| Vec::new()));
    }

    /// The tables as the last load left them.
    pub fn view(&self) -> Arc<View> {
        self.0.view.read().clone()
    }

    /// The files that make up the index now, by their names. They never change, and stay readable whatever it does next.
    /// The last is the manifest, which is the only one whose name another index may use too.
    pub fn files(&self) -> Result<Vec<(String, Arc<dyn File>)>> {
        let (_turn, disk) = (self.0.turn.lock(), &*self.0.disk);
        let manifest = Manifest::read(disk)?;
        let layers = manifest.tables.iter().flatten().map(|layer| layer.extent.name());
        layers.chain([manifest.name()]).map(|name| Ok((name.clone(), disk.open(&name)?))).collect()
    }

    /// Starts a load, once the merges are not far behind. It fails if one of those has, or still has no room.
    pub fn load(&self) -> Result<Load<'_>> {
        self.wait_while(|view| view.tables.iter().any(|layers| layers.len() >= MAX_LAYERS))?;
        Ok(Load { index: &self.0, layers: Vec::new() })
    }

    /// Waits until nothing is left to merge. Closing abandons merges, so a program that runs briefly should call this.
    pub fn finish_merges(&self) -> Result<()> {
        self.wait_while(|_| true)
    }

    fn new(disk: Arc<dyn Disk>, version: u64, view: View) -> Self {
        let (view, turn) = (RwLock::new(Arc::new(view)), Mutex::new(Turn { version, ..Turn::default() }));
        Self(Arc::new(Shared { disk, view, turn, merge_ended: Condvar::new(), is_closing: false.into() }))
    }

    fn wait_while(&self, is_behind: impl Fn(&View) -> bool) -> Result<()> {
        let mut turn = self.0.turn.lock();
        if let Some(wanted) = turn.wanted_bytes
            && self.0.disk.free_bytes()? >= wanted
        {
            turn.wanted_bytes = None;
        }
        self.0.start_merges(&mut turn);
        while turn.failure.is_none() && !turn.merging.is_empty() && is_behind(&self.view()) {
            self.0.merge_ended.wait(&mut turn);
        }
        turn.check()?;
        let full = |bytes| format!("no space left on the disk: merging the index needs {bytes} bytes");
        turn.wanted_bytes.map_or(Ok(()), |bytes| Err(io::Error::new(StorageFull, full(bytes)).into()))
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.0.is_closing.store(true, Ordering::Relaxed);
        let threads = std::mem::take(&mut self.0.turn.lock().threads);
        threads.into_iter().for_each(|thread| thread.join().expect("a merge does not panic"));
    }
}

impl Load<'_> {
    /// Sets rows, or removes those that have no value. Their keys must ascend strictly. It stops at the first error.
    pub fn add<K: AsRef<[u8]>, V: AsRef<[u8]>, E: From<TablesError>>(
        &mut self,
        table: u8,
        rows: impl IntoIterator<Item = std::result::Result<(K, Option<V>), E>>,
    ) -> std::result::Result<(), E> {
        let mut rows = rows.into_iter().peekable();
        if rows.peek().is_some() {
            let mut layer = LayerWriter::create(&*self.index.disk)?;
            for row in rows {
                let (key, value) = row?;
                layer.add(key.as_ref(), value.as_ref().map(V::as_ref))?;
            }
            self.layers.extend(layer.finish()?.map(|layer| (table.into(), layer)));
        }
        Ok(())
    }

    /// Makes the rows durable and then visible, together with a note that replaces the last. After an error they may
    /// have been written or not, so open the index again. Merges get this thread's priority.
    pub fn commit(self, note: &[u8]) -> Result<()> {
        let mut turn = self.index.turn.lock();
        self.index.change(&mut turn, |view| {
            view.note = note.into();
            self.layers.into_iter().for_each(|(table, layer)| view.tables[table].push(layer));
        })?;
        self.index.start_merges(&mut turn);
        Ok(())
    }
}

impl Shared {
    fn change(&self, turn: &mut Turn, change: impl FnOnce(&mut View)) -> Result<()> {
        turn.check()?;
        let mut view = View::clone(&self.view.read());
        change(&mut view);
        let tables =
            view.tables.iter().map(|layers| layers.iter().map(|layer| layer.listing.clone()).collect());
        turn.version += 1;
        let manifest = Manifest { version: turn.version, note: view.note.to_vec(), tables: tables.collect() };
        match manifest.write(&*self.disk) {
            Ok(found_room) => found_room?,
            Err(failure) => turn.failure = Some(failure),
        }
        turn.check()?;
        let _freed_after_unlocking = std::mem::replace(&mut *self.view.write(), Arc::new(view));
        Ok(())
    }

    /// Each merge has a thread, so that one of the whole history holds up none of the newest layers.
    fn start_merges(self: &Arc<Self>, turn: &mut MutexGuard<Turn>) {
        if turn.failure.is_some() || turn.wanted_bytes.is_some() || self.is_closing.load(Ordering::Relaxed) {
            return;
        }
        turn.threads.extract_if(.., |thread| thread.is_finished()).for_each(drop);
        let view = self.view.read().clone();
        for (table, layers) in view.tables.iter().enumerate() {
            let free = layers
                .iter()
                .rposition(|layer| turn.merging.contains(&layer.name()))
                .map_or(0, |busy| busy + 1);
            let sizes: Vec<_> = layers[free..].iter().map(|layer| layer.listing.extent.bytes()).collect();
            let Some(first) = merge_from(&sizes).map(|first| free + first) else { continue };
            let (shared, layers) = (self.clone(), layers[first..].to_vec());
            turn.merging.extend(layers.iter().map(|layer| layer.name()));
            let thread = std::thread::Builder::new().name("merge".into());
            match thread.spawn(move || shared.merge(table, &layers, first == 0)) {
                Ok(thread) => turn.threads.push(thread),
                Err(error) => turn.failure = Some(error.into()),
            }
        }
    }

    fn merge(self: Arc<Self>, table: usize, layers: &[Arc<Layer>], are_oldest: bool) {
        let merged = self.write_merged(layers, are_oldest);
        let mut turn = self.turn.lock();
        let replace = |merged: Option<Arc<Layer>>| {
            let changed = self.change(&mut turn, |view| {
                let all = &mut view.tables[table];
                let first = all
                    .iter()
                    .position(|layer| Arc::ptr_eq(layer, &layers[0]))
                    .expect("nobody else merges it");
                all.splice(first..first + layers.len(), merged.clone());
            });
            if changed.is_err() && turn.failure.is_none() {
                merged.iter().try_for_each(|unlisted| self.disk.remove(&unlisted.name()))?;
            }
            changed?;
            // A view that still reads these has them open.
            Ok(layers.iter().try_for_each(|layer| self.disk.remove(&layer.name()))?)
        };
        let outcome = merged.and_then(replace);
        if outcome.as_ref().is_err_and(TablesError::is_full_disk) {
            let bytes = layers.iter().map(|layer| layer.listing.extent.bytes()).sum();
            turn.wanted_bytes = turn.wanted_bytes.max(Some(bytes));
        } else {
            turn.failure = turn.failure.take().or(outcome.err());
        }
        layers.iter().for_each(|layer| _ = turn.merging.remove(&layer.name()));
        self.start_merges(&mut turn);
        self.merge_ended.notify_all();
    }

    fn write_merged(&self, layers: &[Arc<Layer>], are_oldest: bool) -> Result<Option<Arc<Layer>>> {
        let (mut rows, mut merged) = (Rows::all(layers)?, LayerWriter::create(&*self.disk)?);
        while let Some((key, value)) = rows.next()? {
            if self.is_closing.load(Ordering::Relaxed) {
                return Err(TablesError::Disk("the index is closing".into()));
            }
            // A removal must be kept for as long as there is an older layer for it to hide.
            if value.is_some() || !are_oldest {
                merged.add(key, value)?;
            }
        }
        merged.finish()
    }
}

impl Turn {
    fn check(&self) -> Result<()> {
        match &self.failure {
            None => Ok(()),
            Some(TablesError::Damaged(how)) => Err(TablesError::Damaged(how.clone())),
            Some(other) => Err(TablesError::Disk(other.to_string().into())),
        }
    }
}

pub(crate) fn is_an_index_file(name: &str) -> bool {
    let number = name.strip_suffix(pages::EXTENSION).or(name.strip_suffix(manifest::EXTENSION));
    number.is_some_and(|it| it.len() >= 16 && it.bytes().all(|digit| digit.is_ascii_hexdigit()))
}

fn files_on(disk: &dyn Disk) -> Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| is_an_index_file(name)).collect())
}

/// Of layers with these sizes, oldest first, the first that those after it outweigh by half as much again. It is merged
/// with them all, so three of a size become one.
fn merge_from(sizes: &[u64]) -> Option<usize> {
    (0..sizes.len()).find(|&first| 3 * sizes[first] <= 2 * sizes[first + 1..].iter().sum::<u64>())
}
