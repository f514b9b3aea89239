//! Making damaged takings again. The archives have them all, but for receipts that payers have just handed over.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::Network;
use tallyline_service::{Clock, SystemClock};

use super::checked_files::at;
use super::store::TillStore;
use crate::Error;

/// Replaces the takings in `folder` with those that still read back, in their order and with no cursors, so that the archives
/// bring the rest. The damaged folder is kept beside it.
pub(super) fn mend(folder: &Path, network: &Arc<Network>) -> Result<(), Error> {
    let (new, aside) =
        (folder.with_extension("new"), folder.with_extension(format!("damaged-{}", SystemClock.now().0)));
    if new.exists() {
        fs::remove_dir_all(&new).map_err(at(&new))?;
    }
    TillStore::open(&new, network.clone())?.salvage(folder, network.clone())?;
    fs::rename(folder, &aside).map_err(at(folder))?;
    finish(folder)?;
    tracing::warn!(aside = %aside.display(), "the till's takings were damaged, and are being fetched again");
    Ok(())
}

/// Moves mended takings into place. The damaged ones go only once those are whole, so this is right after a crash at any point.
pub(super) fn finish(folder: &Path) -> Result<(), Error> {
    let (new, home) = (folder.with_extension("new"), folder.parent().expect("it is in the till's folder"));
    if !folder.try_exists().map_err(at(folder))? && new.try_exists().map_err(at(&new))? {
        fs::rename(&new, folder).and_then(|()| File::open(home)?.sync_all()).map_err(at(folder))?;
    }
    Ok(())
}
