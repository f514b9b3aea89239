//! The one file in a local folder that lists those of its files which are in cold storage.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use sha2::{Digest, Sha256};
use tallyline_store::{DataFolder, Disk, RealDisk};
use tempfile::NamedTempFile;

use crate::{ColdFile, ColdStore};

pub(crate) const LIST: &str = "cold-files";
/// The names of unfinished files begin with this.
pub(crate) const UNFINISHED: &str = "fetching-";

/// A folder's files, by their names.
pub type Files = BTreeMap<String, ColdFile>;

#[derive(Deserialize)]
pub(crate) struct List {
    pub place: PathBuf,
    pub prefix: String,
    pub files: Files,
}

/// Whether a folder has a list of files in cold storage.
pub fn is_cold(folder: &Path) -> bool {
    folder.join(LIST).exists()
}

/// Whether a folder has such a list, and that passes its checksum.
pub fn is_list_whole(folder: &Path) -> io::Result<bool> {
    Ok(is_cold(folder) && decode(&fs::read(folder.join(LIST))?).is_some())
}

/// The files that a folder's list names.
pub fn listed(folder: &Path) -> io::Result<Files> {
    match read(folder) {
        // The last of them has just been fetched.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Files::new()),
        list => Ok(list?.map(|it| it.files).unwrap_or_default()),
    }
}

/// Makes a folder that is not in use stand for these files, all at once, in place of any of the same names.
pub fn lay_out(folder: &Path, store: &ColdStore, files: &Files) -> io::Result<()> {
    let local = RealDisk::open(folder)?;
    DataFolder::write_number(folder)?;
    local.list()?.iter().filter(|name| files.contains_key(*name)).try_for_each(|name| local.remove(name))?;
    local.sync()?;
    write(folder, store, files)
}

/// Durably leaves a folder that is not in use with its local files alone.
pub fn forget(folder: &Path) -> io::Result<()> {
    if is_cold(folder) {
        fs::remove_file(folder.join(LIST))?;
        fs::File::open(folder)?.sync_all()?;
    }
    Ok(())
}

pub(crate) fn read(folder: &Path) -> io::Result<Option<List>> {
    let damage =
        || io::Error::other(format!("{} is damaged; move its folder aside", folder.join(LIST).display()));
    is_cold(folder).then(|| decode(&fs::read(folder.join(LIST))?).ok_or_else(damage)).transpose()
}

fn decode(bytes: &[u8]) -> Option<List> {
    let (_, rest) = bytes.split_first_chunk::<32>().filter(|(hash, rest)| Sha256::digest(rest) == **hash)?;
    postcard::from_bytes(rest).ok()
}

/// With no file left, it removes the list.
pub(crate) fn write(folder: &Path, store: &ColdStore, files: &Files) -> io::Result<()> {
    if files.is_empty() {
        return forget(folder);
    }
    let list = postcard::to_stdvec(&(&store.path, &store.prefix, files)).map_err(io::Error::other)?;
    let mut file = unfinished_in(folder)?;
    file.write_all(&[&Sha256::digest(&list)[..], &list].concat())?;
    file.as_file().sync_all()?;
    file.persist(folder.join(LIST))?;
    fs::File::open(folder)?.sync_all()
}

pub(crate) fn unfinished_in(folder: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder)
}
