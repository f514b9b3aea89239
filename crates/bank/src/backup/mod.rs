//! The bank's backup of its journal, books and statements, in cold storage.
//!
//! A backup is as good as both disks put back to one moment, which the teller already survives: it learns of every later order and
//! payment from the archives before it answers anyone. So an old, a missing or a damaged backup costs only time.

mod catalogue;
mod restore;
mod save;

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub use restore::{give_up, may_have_caused, open_journal};
use tallyline_cold::{ColdStore, Stop, is_cold};
use tallyline_service::{Clock, Monitor, Shutdown, SystemClock};
use tallyline_store::Disk;
use tokio::task::spawn_blocking;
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
/// While a backup is under way, it looks this often whether the place still answers.
const WATCH_EVERY: Duration = Duration::from_secs(10);

/// Makes a backup whenever one is due, until the bank stops.
pub async fn run(bank: Arc<Bank>, config: Config, shelf: Shelf, monitor: Monitor) -> Result<Infallible> {
    let saved_at =
        monitor.gauge("bank_backup_seconds", "When the newest backup that this process has made began");
    let failing = monitor.gauge("bank_backup_failing", "1 if the last backup failed, or lacks a part");
    let restoring =
        monitor.gauge("bank_restoring", "1 while some of the bank's files are only in its backup");
    let backups = backups_of(&config, (bank.network.id(), bank.index), &bank.key, &shelf.shutdown);
    let Some(backups) = backups.map(Arc::new) else { return std::future::pending().await };
    let every = Duration::from_secs(config.backup_every_s.map_or(EVERY_S, u32::from).into());
    let show_restoring = async {
        loop {
            restoring.set(folders(&config).iter().any(|it| is_cold(it)).into());
            sleep(LOOK_EVERY).await;
        }
    };
    let keep_saving = async {
        let mut due = Instant::now();
        loop {
            // A process that is cut off may have been superseded, and its backups would push out its successor's.
            if Instant::now() >= due && monitor.readiness().is_ok() {
                let began = SystemClock.now();
                let saved = tokio::select! {
                    saved = save::back_up(&bank, backups.clone(), config.clone(), shelf.clone()) => saved,
                    never = watch(&backups.store, || _ = failing.set(1)) => match never {},
                };
                failing.set(saved.is_err().into());
                due = Instant::now() + if saved.is_ok() { every } else { every / SOONER };
                match saved {
                    Ok(()) => _ = saved_at.set((began.0 / 1_000_000) as i64),
                    Err(error @ (Error::Stopping | Error::DamagedBooks(_))) => return Err(error),
                    Err(error) if error.is_given_up() => {}
                    Err(error) => tracing::error!(%error, "the backup has failed, and will be tried again"),
                }
            }
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        never = show_restoring => never,
        ended = keep_saving => ended,
    }
}

/// A backup that has to read files which have yet to be fetched waits out an outage, and so does not fail by itself.
async fn watch(store: &ColdStore, raise_alarm: impl Fn()) -> Infallible {
    loop {
        sleep(WATCH_EVERY).await;
        let store = store.clone();
        if !matches!(spawn_blocking(move || store.check_readable()).await, Ok(Ok(()))) {
            raise_alarm();
        }
    }
}

/// Opens one of the bank's folders. A read of what is still only in the backup waits for that until `stop`.
pub fn open_folder(folder: &Path, stop: &Shutdown) -> io::Result<Arc<dyn Disk>> {
    tallyline_cold::open(folder, stop_at(stop))
}

fn stop_at(stop: &Shutdown) -> Stop {
    let stop = stop.clone();
    Arc::new(move || stop.is_triggered())
}

/// The folders that a backup can stand for.
fn folders(config: &Config) -> Vec<PathBuf> {
    [&config.journal_folders()[..], &[config.books(), config.statements()]].concat()
}

/// The file that says which of the bank's files the backup has already, so that those need not be read again.
fn last_catalogue(config: &Config) -> PathBuf {
    config.data.join("last-backup")
}
