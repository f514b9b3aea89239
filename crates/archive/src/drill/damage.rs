//! The ways in which a drill damages an archive's files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use fjall::{Database, KeyspaceCreateOptions};
use tallyline_store::MemoryDisk;

use crate::address::Address;
use crate::disk::header_of;

/// A kind of damage, what it hits, where in that, and bytes to put there. Numbers wrap around.
pub type Damage = (u8, u16, u32, Vec<u8>);

/// fjall makes its own log long and empty. We never write to it.
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Clone, Default)]
pub(super) struct Files {
    journal: BTreeMap<String, Vec<u8>>,
    /// By their paths within the index's folder.
    pub index: BTreeMap<PathBuf, Vec<u8>>,
    folders: Vec<PathBuf>,
}

impl Files {
    pub fn gather(disk: &MemoryDisk, folder: &Path) -> Self {
        let (mut files, mut unread) =
            (Self { journal: disk.snapshot(), ..Self::default() }, vec![PathBuf::new()]);
        while let Some(path) = unread.pop() {
            let whole = folder.join(&path);
            if whole.is_dir() {
                unread
                    .extend(fs::read_dir(whole).unwrap().map(|entry| path.join(entry.unwrap().file_name())));
                files.folders.push(path);
            } else {
                let is_small = whole.metadata().unwrap().len() <= MAX_FILE_BYTES;
                files.index.insert(path, if is_small { fs::read(whole).unwrap() } else { Vec::new() });
            }
        }
        files
    }

    /// Writes the index to `folder`, and returns the journal's disk.
    pub fn lay_out(&self, folder: &Path) -> MemoryDisk {
        _ = fs::remove_dir_all(folder);
        self.folders.iter().for_each(|path| fs::create_dir_all(folder.join(path)).unwrap());
        self.index.iter().for_each(|(path, bytes)| fs::write(folder.join(path), bytes).unwrap());
        let disk = MemoryDisk::new();
        disk.restore(&self.journal);
        disk
    }

    /// Overwrites, cuts short or removes a file of the journal or of the index.
    pub fn rot(&mut self, damage: &Damage) {
        if damage.0.is_multiple_of(4) {
            rot_one(&mut self.journal, damage)
        } else {
            rot_one(&mut self.index, damage)
        }
    }

    /// Overwrites part of a journal entry, the checkpoint or an index row, with checksums to match.
    pub fn lay_out_forged(&self, folder: &Path, damage: &[Damage]) -> MemoryDisk {
        let (mut files, of_kind) = (self.clone(), |kind| damage.iter().filter(move |it| it.0 % 3 == kind));
        of_kind(0).for_each(|damage| forge_entry(files.journal.values_mut().next().unwrap(), damage));
        for damage in of_kind(1) {
            let (sum, rest) =
                files.index.get_mut(Path::new("checkpoint")).unwrap().split_first_chunk_mut().unwrap();
            overwrite(rest, damage);
            *sum = crc32fast::hash(rest).to_le_bytes();
        }
        let disk = files.lay_out(folder);
        of_kind(2).for_each(|damage| forge_row(&folder.join("tables"), damage));
        disk
    }
}

fn overwrite(bytes: &mut [u8], (_, _, position, new): &Damage) {
    let position = *position as usize % bytes.len().max(1);
    bytes[position..].iter_mut().zip(new).for_each(|(byte, new)| *byte = *new);
}

fn rot_one<K: Ord + Clone>(files: &mut BTreeMap<K, Vec<u8>>, damage @ &(kind, file, position, _): &Damage) {
    let Some(name) = files.keys().nth(usize::from(file) % files.len().max(1)).cloned() else { return };
    let bytes = files.get_mut(&name).unwrap();
    match kind / 4 % 4 {
        0 => drop(files.remove(&name)),
        1 => bytes.truncate(position as usize % bytes.len().max(1)),
        _ => overwrite(bytes, damage),
    }
}

/// Entries count from the end, where they are replayed as well as read.
fn forge_entry(journal: &mut [u8], damage: &Damage) {
    let length = |start: usize| Some(u32::from_le_bytes(*journal.get(start..)?.first_chunk()?) as usize);
    let starts = std::iter::successors(Some(0), |&start| Some(start + 8 + length(start)?));
    let bounds: Vec<_> = starts.collect();
    let at = bounds.len() - 2 - usize::from(damage.1) % (bounds.len() - 1);
    let (header, entry) = journal[bounds[at]..bounds[at + 1]].split_first_chunk_mut().unwrap();
    overwrite(entry, damage);
    *header = header_of(Address(bounds[at] as u64), entry);
}

/// The key and the value are overwritten as one, and the value grows if the new bytes run past its end.
fn forge_row(folder: &Path, damage @ &(kind, row, position, ref new): &Damage) {
    let database = Database::builder(folder).worker_threads(1).open().unwrap();
    let mut names = database.list_keyspace_names();
    names.sort();
    let name = &names[usize::from(kind / 3) % names.len()];
    let keyspace = database.keyspace(name, KeyspaceCreateOptions::default).unwrap();
    let rows: Vec<_> = keyspace.iter().map(|row| row.into_inner().unwrap()).collect();
    let Some((key, value)) = rows.get(usize::from(row) % rows.len().max(1)) else { return };
    let mut bytes = [&key[..], &value[..]].concat();
    let position = position as usize % bytes.len();
    bytes.resize(bytes.len().max(position + new.len()), 0);
    overwrite(&mut bytes, &(kind, row, position as u32, damage.3.clone()));
    let mut ingestion = keyspace.start_ingestion().unwrap();
    ingestion.write(&bytes[..key.len()], &bytes[key.len()..]).unwrap();
    ingestion.finish().unwrap();
}
