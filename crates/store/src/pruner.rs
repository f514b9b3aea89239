//! Removing a log's oldest segments.

use std::sync::Arc;

use crate::catalog::Shared;
use crate::{Error, Result};

/// Prunes a log from any thread, since freeing a large file is too slow for the one that appends.
#[derive(Clone)]
pub struct Pruner(pub(crate) Arc<Shared>);

impl Pruner {
    /// Removes every segment whose records are all below `before`, but never the last segment.
    pub fn prune(&self, before: u64) -> Result<()> {
        let _numbering = self.0.numbering.read();
        let mut start = self.0.start.lock();
        self.0.change(|| {
            loop {
                let Some((id, handle)) = self.0.catalog.lock().pop_oldest(before) else { return Ok(()) };
                let first = self.0.catalog.lock().first();
                let mut mark = || start.as_mut().map_or(Ok(()), |start| start.raise(&*self.0.disk, first));
                // If the disk has no room even for a name, note the new start after the removal. A crash between the two only
                // makes the file look lost.
                match mark() {
                    Err(Error::Full) => {}
                    marked => marked?,
                }
                self.0.disk.remove(&id.name())?;
                // An open file keeps its room.
                drop(handle);
                // Otherwise a crash could keep this segment and lose the next, leaving a hole.
                self.0.disk.sync()?;
                mark()?;
            }
        })
    }
}
