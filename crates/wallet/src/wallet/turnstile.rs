//! The way in to a wallet that several processes want.
//!
//! Whoever waits for the log's lock holds another, on the wallet's folder. So a process that closes the wallet cannot open it
//! again first, and one that has it open can see that it is awaited. Only the log's lock keeps the wallet safe.

use std::fs::{File, TryLockError};
use std::path::Path;

use tallyline_store::{FolderLock, Log};
use tokio::time::{Instant, sleep};

use super::storage;
use crate::inquiry::PATIENCE;
use crate::{Error, POLL};

/// Opens the log of the wallet in `folder`, after whoever was waiting for it already.
pub(super) async fn enter(folder: &Path) -> Result<Log, Error> {
    let (deadline, mut place) = (Instant::now() + PATIENCE, None);
    loop {
        place = place.or_else(|| FolderLock::acquire(folder).ok());
        // The process in front may have been stopped, so the last try does without a place.
        let is_last = Instant::now() >= deadline;
        if place.is_some() || is_last {
            match storage::open(folder) {
                Err(Error::InUse(_)) if !is_last => {}
                opened => return opened,
            }
        }
        sleep(POLL).await;
    }
}

/// Whether anybody waits to open the wallet in `folder`.
pub(super) fn is_awaited(folder: &Path) -> bool {
    let Ok(folder) = File::open(folder) else { return false };
    // Closing is not enough: a child that another thread is starting would share the lock.
    matches!(folder.try_lock_shared().map(|()| folder.unlock()), Err(TryLockError::WouldBlock))
}
