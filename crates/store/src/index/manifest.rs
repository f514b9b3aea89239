//! The manifest: which layers make up each table, and the owner's note.
//!
//! Each version is a new file, and the last is durably gone before anyone acts on the new. So where the newest file
//! does not read back and an older one does, a crash cut the newest short, and where none does, that is damage.

use std::io;

use serde::{Deserialize, Serialize};

use super::error::{Result, TablesError};
use super::layer::Listing;
use crate::disk::Disk;

pub(super) const EXTENSION: &str = ".manifest";

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub version: u64,
    pub note: Vec<u8>,
    /// For each table, its layers from the oldest.
    pub tables: Vec<Vec<Listing>>,
}

impl Manifest {
    /// The newest that is whole. It changes nothing on the disk.
    pub fn read(disk: &dyn Disk) -> Result<Self> {
        let mut names = disk.list()?;
        names.sort_unstable();
        for name in names.iter().rev().filter(|name| name.ends_with(EXTENSION)) {
            let file = disk.open(name)?;
            let mut bytes = vec![0; file.len()? as usize];
            file.read_at(0, &mut bytes)?;
            let whole =
                bytes.split_first_chunk().filter(|(sum, rest)| **sum == crc32fast::hash(rest).to_le_bytes());
            let manifest = whole.and_then(|(_, rest)| postcard::from_bytes::<Self>(rest).ok());
            if let Some(manifest) = manifest.filter(|manifest| manifest.name() == *name) {
                return Ok(manifest);
            }
        }
        Err(TablesError::Damaged("its manifest is gone, or fails its checksum".into()))
    }

    /// Puts this in the place of the version before it. The contents of its layers must be durable. The inner error is a full
    /// disk, after which nothing has changed.
    pub fn write(&self, disk: &dyn Disk) -> Result<Result<()>> {
        // First the layers' names, so that no manifest can survive a crash without them.
        disk.sync()?;
        match self.draft(disk).map_err(TablesError::from) {
            Ok(()) => Ok(self.make_only(disk).map(Ok)?),
            Err(full) if full.is_full_disk() => Ok(self.withdraw(disk).map(|()| Err(full))?),
            Err(error) => Err(error),
        }
    }

    fn draft(&self, disk: &dyn Disk) -> io::Result<()> {
        let (file, body) = (disk.create(&self.name())?, postcard::to_stdvec(self).expect("it is plain data"));
        let bytes = [&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat();
        file.write_at(0, &bytes)?;
        file.truncate(bytes.len() as u64)
    }

    /// Durably removes whatever a failed [`Self::draft`] has left, so that no crash can bring it back without its layers.
    fn withdraw(&self, disk: &dyn Disk) -> io::Result<()> {
        if disk.list()?.contains(&self.name()) {
            disk.remove(&self.name())?;
        }
        disk.sync()
    }

    /// Removes every other version, once this one is durable. A killed process may have left it unsynced.
    pub fn make_only(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.open(&self.name())?.sync()?;
        disk.sync()?;
        let names = disk.list()?;
        let mut others = names.iter().filter(|name| name.ends_with(EXTENSION) && **name != self.name());
        others.try_for_each(|name| disk.remove(name))?;
        disk.sync()
    }

    pub fn name(&self) -> String {
        format!("{:020}{EXTENSION}", self.version)
    }
}
