//! Making a folder of tables, and checking one before it is opened.
//!
//! The folder is made under another name, so if it is there, every part of it must be.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use fjall::{Database, Keyspace, KeyspaceCreateOptions};

use super::{Layout, Result, TablesError};
use crate::engine::has_journaled;
use crate::recovery::reaches_its_note;
use crate::{Log, Options, RealDisk, find_damage, sync_folders};

const LOG: &str = "log";

/// Refuses a folder that cannot be believed, before anything in it is changed. Returns its log's folder, locked.
pub(super) fn check(folder: &Path) -> Result<RealDisk> {
    let cut_short = || TablesError::Damaged("the log of its latest writes is cut short or gone".into());
    if !folder.join(LOG).try_exists()? {
        return Err(if has_journaled(folder)? { TablesError::EarlierLayout } else { cut_short() });
    }
    let disk = RealDisk::open(folder.join(LOG))?;
    if !reaches_its_note(&disk)? {
        return Err(cut_short());
    }
    match find_damage(folder)? {
        Some(file) => Err(TablesError::Damaged(format!("{} is missing or fails its check", file.display()))),
        None => Ok(disk),
    }
}

pub(super) fn is_vacant(folder: &Path) -> Result<bool> {
    Ok(!folder.try_exists()? || fs::read_dir(folder)?.next().is_none())
}

pub(super) fn create(folder: &Path, layout: Layout) -> Result<()> {
    let workshop = std::path::absolute(folder)?.with_extension("new");
    let (_lock, draft) = (RealDisk::open(&workshop)?, workshop.join("draft"));
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    if is_vacant(folder)? {
        // Numbers start at 1, so that a note of 0 is one that was lost.
        let mut log = open_log(RealDisk::open(draft.join(LOG))?)?;
        log.reset(1).and_then(|()| log.owe(1))?;
        keyspaces(&open_database(&draft, layout)?, layout)?;
        sync_folders(&draft)?;
        fs::rename(&draft, folder)?;
    }
    Ok(fs::remove_dir(&workshop)?)
}

pub(super) fn open_log(disk: RealDisk) -> Result<Log> {
    Ok(Log::open(Arc::new(disk), Options { segment_bytes: u64::MAX })?)
}

pub(super) fn open_database(folder: &Path, layout: Layout) -> fjall::Result<Database> {
    // A second worker would spin whenever a compaction is queued behind another.
    Database::builder(folder).worker_threads(1).cache_size(layout.cache_bytes).open()
}

pub(super) fn keyspaces(database: &Database, layout: Layout) -> fjall::Result<Vec<Keyspace>> {
    layout.names.iter().map(|name| database.keyspace(name, KeyspaceCreateOptions::default)).collect()
}
