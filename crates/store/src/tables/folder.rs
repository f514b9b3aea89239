//! Making a folder of tables, and checking one as it is opened.
//!
//! The folder is made under another name, so if it is there, every part of it must be.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use crate::folder::{FolderLock, sync_folders};
use crate::index::{Index, Result, TablesError};
use crate::log::{Log, Options};
use crate::real_disk::RealDisk;
use crate::recovery::reaches_its_note;

const LOG: &str = "log";
const INDEX: &str = "index";
/// Numbers start at 1, so that a note of 0 is one that was lost.
const FIRST_WRITE: u64 = 1;

/// Makes the folder if it is absent or empty. One that cannot be believed is refused with its log unchanged.
pub(super) fn open(folder: &Path, tables: u8) -> Result<(Index, Log)> {
    if is_vacant(folder)? {
        create(folder, tables)?;
    }
    let damaged = |how: &str| TablesError::Damaged(how.to_owned());
    let part = |name| match folder.join(name) {
        // The folder around it is of this format, so a part of another was put there by mistake, or has lost its number.
        path if path.try_exists()? => RealDisk::open(path).map_err(|error| match error.kind() {
            ErrorKind::Unsupported => damaged(&error.to_string()),
            _ => error.into(),
        }),
        _ => Err(damaged(&format!("its {name} is gone"))),
    };
    let disk = part(LOG)?;
    if !reaches_its_note(&disk)? {
        return Err(damaged("the log of its latest writes is cut short"));
    }
    let (index, log) = (Index::open(Arc::new(part(INDEX)?), tables)?, open_log(disk)?);
    // The index's note is the number of the first write that it lacks.
    let lacks = index.view().note().try_into().map_or(FIRST_WRITE, u64::from_le_bytes);
    if !(log.first()..=log.next()).contains(&lacks) {
        return Err(damaged("its index and its log are from different times"));
    }
    Ok((index, log))
}

fn is_vacant(folder: &Path) -> Result<bool> {
    Ok(!folder.try_exists()? || fs::read_dir(folder)?.next().is_none())
}

fn create(folder: &Path, tables: u8) -> Result<()> {
    let staging = std::path::absolute(folder)?.with_extension("new");
    let (_lock, draft) = (FolderLock::acquire(&staging)?, staging.join("draft"));
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    if is_vacant(folder)? {
        let mut log = open_log(RealDisk::open(draft.join(LOG))?)?;
        log.reset(FIRST_WRITE).and_then(|()| log.owe(FIRST_WRITE))?;
        Index::create(Arc::new(RealDisk::open(draft.join(INDEX))?), tables)?;
        sync_folders(&draft)?;
        fs::rename(&draft, folder)?;
    }
    Ok(fs::remove_dir(&staging)?)
}

fn open_log(disk: RealDisk) -> Result<Log> {
    Ok(Log::open(Arc::new(disk), Options { segment_bytes: u64::MAX })?)
}
