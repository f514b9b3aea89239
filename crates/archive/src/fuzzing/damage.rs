//! The ways in which a fuzz target damages an archive's files.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use tallyline_store::{Direction, FaultyDisk, Index, RealDisk, TablesError};

use crate::address::Address;
use crate::disk::{TABLES, header_of};

/// A kind of damage, what it hits, where in that, and bytes to put there. Numbers wrap around.
pub type Damage = (u8, u16, u32, Vec<u8>);

#[derive(Clone, Default)]
pub(super) struct Files {
    journal: BTreeMap<String, Vec<u8>>,
    pub index: BTreeMap<String, Vec<u8>>,
}

impl Files {
    pub fn gather(disk: &FaultyDisk, folder: &Path) -> Self {
        let read =
            |file: fs::DirEntry| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
        Self { journal: disk.snapshot(), index: fs::read_dir(folder).unwrap().flatten().map(read).collect() }
    }

    /// Writes the index to `folder`, and returns the journal's disk.
    pub fn lay_out(&self, folder: &Path) -> FaultyDisk {
        _ = fs::remove_dir_all(folder);
        fs::create_dir_all(folder).unwrap();
        self.index.iter().for_each(|(path, bytes)| fs::write(folder.join(path), bytes).unwrap());
        let disk = FaultyDisk::new();
        disk.restore(&self.journal);
        disk
    }

    /// Overwrites, cuts short or removes a file of the journal or of the index.
    pub fn corrupt(&mut self, damage: &Damage) {
        if damage.0.is_multiple_of(4) {
            rot_one(&mut self.journal, damage)
        } else {
            rot_one(&mut self.index, damage)
        }
    }

    /// Overwrites part of a journal entry, the checkpoint or an index row, with checksums to match.
    pub fn lay_out_forged(&self, folder: &Path, damage: &[Damage]) -> FaultyDisk {
        let (mut files, of_kind) = (self.clone(), |kind| damage.iter().filter(move |it| it.0 % 3 == kind));
        of_kind(0).for_each(|damage| forge_entry(files.journal.values_mut().next().unwrap(), damage));
        let disk = files.lay_out(folder);
        let index = Index::open(Arc::new(RealDisk::open(folder).unwrap()), TABLES).unwrap();
        let mut checkpoint = index.view().note().to_vec();
        of_kind(1).for_each(|damage| overwrite(&mut checkpoint, damage));
        let mut load = index.load().unwrap();
        for damage in of_kind(2) {
            let table = damage.0 / 3 % TABLES;
            load.add(table, forge_row(&index, table, damage).map(Ok::<_, TablesError>)).unwrap();
        }
        load.commit(&checkpoint).unwrap();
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
fn forge_row(index: &Index, table: u8, damage: &Damage) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
    let &(kind, row, position, ref new) = damage;
    let rows: Vec<_> =
        index.view().scan(table, &[][..]..=&[0xff; 33][..], Direction::Ascending).flatten().collect();
    let (key, value) = rows.get(usize::from(row) % rows.len().max(1))?;
    let mut bytes = [&key[..], &value[..]].concat();
    let position = position as usize % bytes.len();
    bytes.resize(bytes.len().max(position + new.len()), 0);
    overwrite(&mut bytes, &(kind, row, position as u32, damage.3.clone()));
    let value = bytes.split_off(key.len());
    Some((bytes, Some(value)))
}
