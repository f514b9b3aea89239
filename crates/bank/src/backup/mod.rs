//! The bank's backup of its journal, books and statements, in cold storage.
//!
//! A backup is as good as both disks put back to one moment, which the teller already survives: it learns of every later order and
//! payment from the archives before it answers anyone. So an old or a missing backup costs only time.

mod catalogue;
mod restore;
mod save;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use restore::open_journal;
use tallyline_service::{Clock, Monitor, SystemClock};
use tokio::time::{Instant, sleep};

use self::catalogue::backups_of;
use crate::bank::Bank;
use crate::statements::Shelf;
use crate::{Config, Error, Result};

const EVERY_S: u32 = 600;
/// How often it looks whether a backup is due.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// After a failure, the next backup is due this many times sooner.
const SOONER: u32 = 10;

/// Makes a backup whenever one is due, until the bank stops.
pub async fn run(bank: Arc<Bank>, config: Config, shelf: Shelf, monitor: Monitor) -> Result<Infallible> {
    let saved_at =
        monitor.gauge("bank_backup_seconds", "When the newest backup that this process has made began");
    let failing = monitor.gauge("bank_backup_failing", "1 if the last backup failed, or lacks a piece");
    let restoring =
        monitor.gauge("bank_restoring", "1 while some of the bank's files are only in its backup");
    let Some(backups) = backups_of(&config, (bank.network.id(), bank.index), &bank.key).map(Arc::new) else {
        return std::future::pending().await;
    };
    let every = Duration::from_secs(config.backup_every_s.map_or(EVERY_S, u32::from).into());
    let folders = [&config.journal_folders()[..], &[config.books(), config.statements()]].concat();
    let mut due = Instant::now();
    loop {
        restoring.set(folders.iter().any(|it| tallyline_cold::is_cold(it)).into());
        // A process that is cut off may have been superseded, and its backups would push out its successor's.
        if Instant::now() >= due && monitor.readiness().is_ok() {
            let began = SystemClock.now();
            let saved = save::back_up(&bank, backups.clone(), last_catalogue(&config), shelf.clone()).await;
            failing.set(saved.is_err().into());
            due = Instant::now() + if saved.is_ok() { every } else { every / SOONER };
            match saved {
                Ok(()) => _ = saved_at.set((began.0 / 1_000_000) as i64),
                Err(Error::Stopping) => return Err(Error::Stopping),
                Err(error) => tracing::error!(%error, "the backup has failed, and will be tried again"),
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The file that says which of the bank's files the backup has already, so that those need not be read again.
fn last_catalogue(config: &Config) -> PathBuf {
    config.data.join("last-backup")
}
