//! A backup of format 1 that has been copied over an upgraded wallet or till. Its folder then has files of both formats, and the
//! number of the later one.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tallyline_store::{DataFolder, FORMAT, Log, Options, RealDisk};

use crate::folders::{Scratch, list, lock, name, rename};

/// The folder, within the log's own, that takes the files which are sorted out.
const ASIDE: &str = "overlaid";

/// Which format's files stay.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Keep {
    Old,
    New,
}

/// Leaves such a log with the files of one format. It changes no other log. `room` is a folder for work in progress.
pub(crate) fn sort_out(log: &Path, keep: Keep, room: &Path) -> Result<()> {
    if !DataFolder::is_claimed(log) {
        return Ok(());
    }
    let (paths, mut old, mut new) = (list(log)?, Vec::new(), Vec::new());
    for path in paths.iter().filter(|path| DataFolder::Log.is_data(name(path))) {
        if is_old(path, room)? { &mut old } else { &mut new }.push(path.clone());
    }
    if old.is_empty() {
        return Ok(());
    }
    let _lock = lock(log)?;
    // Each list ends with whatever shows that the log is mixed, so a run that is killed is repeated.
    new.push(log.join(format!("FORMAT-{FORMAT}")));
    let lengths = paths.iter().filter(|path| name(path).ends_with(".owed"));
    let mut aside = lengths.chain(if keep == Keep::Old { &new } else { &old });
    aside.try_for_each(|path| rename(path, &log.join(ASIDE).join(name(path))))
}

/// Every record of format 2 has an attachment, and none of format 1 has.
fn is_old(file: &Path, room: &Path) -> Result<bool> {
    let scratch = Scratch::within(room)?;
    DataFolder::write_number(&scratch.0)?;
    fs::copy(file, scratch.0.join(name(file)))?;
    let log = Log::open(Arc::new(RealDisk::open(&scratch.0)?), Options { segment_bytes: 16 << 20 });
    Ok(log.and_then(|log| log.reader().attachment(log.first())).is_ok_and(|attachment| attachment.is_empty()))
}
