//! Where a log that can be repaired is meant to start, so that a lost oldest file does not pass for a pruned one.
//!
//! The mark rises before any file is pruned. A reset may start lower, so each epoch has a mark of its own.

use crate::catalog::{Catalog, Closed};
use crate::name::SegmentId;
use crate::segment::Segment;
use crate::watermark::Watermark;
use crate::{Disk, Result};

const EXTENSION: &str = "start";

/// The mark of `epoch`, which is 0 if it was never raised.
pub(crate) fn mark(disk: &dyn Disk, epoch: u64) -> Result<Watermark> {
    Watermark::recover(disk, &disk.list()?, &format!("{epoch}.{EXTENSION}"))
}

/// Removes the marks of every other epoch.
pub(crate) fn keep_only(disk: &dyn Disk, epoch: u64) -> Result<()> {
    let (any, ours) = (format!(".{EXTENSION}"), format!(".{epoch}.{EXTENSION}"));
    for name in disk.list()?.iter().filter(|name| name.ends_with(&any) && !name.ends_with(&ours)) {
        disk.remove(name)?;
    }
    Ok(())
}

/// Puts an empty file in the place of oldest files that are lost. Their records then read as damaged, like any other lost file's.
pub(crate) fn recover(disk: &dyn Disk, catalog: &mut Catalog) -> Result<Watermark> {
    let last = catalog.last.id;
    keep_only(disk, last.epoch)?;
    let start = mark(disk, last.epoch)?;
    if start.value < catalog.first() {
        let id = Segment::create(disk, SegmentId { first: start.value, ..last })?.id;
        catalog.closed.push_front(Closed { id, bytes: 0 });
    }
    Ok(start)
}
