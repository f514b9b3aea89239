//! Removing a log's oldest segments.

use std::sync::Arc;

use crate::Result;
use crate::catalog::Shared;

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
                let Some((id, _handle)) = self.0.catalog.lock().pop_oldest(before) else { return Ok(()) };
                if let Some(start) = &mut *start {
                    let first = self.0.catalog.lock().first();
                    start.raise(&*self.0.disk, first)?;
                }
                self.0.disk.remove(&id.name())?;
                // Otherwise a crash could keep this segment and lose the next, leaving a hole.
                self.0.disk.sync()?;
            }
        })
    }
}
