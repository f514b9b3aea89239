//! The folders that are upgraded in place. Their nodes read what format 1 wrote, and add to it in a way that format 1 cannot read.
//! So they refuse an old folder until its operator has taken this step.

use std::fs::File;
use std::path::Path;

use anyhow::Result;
use tallyline_store::DataFolder;

use crate::folders::{list, lock, name};

/// Upgrades a validator's or a witness's folder, and says whether it was of format 1.
pub fn log(data: &Path) -> Result<bool> {
    mark(DataFolder::Validator, data)
}

fn mark(kind: DataFolder, data: &Path) -> Result<bool> {
    let is_old = kind.is_old(data)?;
    if is_old {
        let _lock = lock(data)?;
        DataFolder::write_number(data)?;
    }
    Ok(is_old)
}

/// The same for an archive's, with any journals that it has yet to salvage. The archive builds a new index when it starts.
pub fn archive(data: &Path) -> Result<bool> {
    let mut was_old = DataFolder::Archive.is_old(data)?;
    for journal in list(data)?.iter().filter(|path| DataFolder::Archive.is_data(name(path))) {
        if DataFolder::Log.is_old(journal)? {
            let _lock = lock(journal)?;
            File::create(journal.join(DataFolder::STOP))?;
        }
        was_old |= mark(DataFolder::Log, journal)?;
    }
    Ok(was_old)
}
