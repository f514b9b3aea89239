//! Seeing saved receipts into the archives.
//!
//! A receipt is final, but a liar's vote in it may be in no log. Then no archive has the payment as confirmed, and the
//! payee's bank never credits it. So whoever keeps receipts makes sure that every archive has each of them.
//!
//! The receipts are numbered, and are durable before they get here. All that is noted is how far each archive has got.
//! If that note is lost, the archives are only asked again.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tallyline_protocol::Receipt;
use tallyline_service::api::client::CallError;
use tallyline_service::write_atomic;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use crate::{Error, Inquirer};

const FILE_NAME: &str = "forwarded.json";
/// The pause before each round. An archive nearly always has a payment from the logs by then, and needs no receipt.
const PAUSE: Duration = Duration::from_secs(1);
/// How many receipts one archive is asked about at once.
const WINDOW: usize = 16;

/// Reads the receipt with a number, if that number has one.
type Read = dyn Fn(u64) -> Result<Option<Receipt>, Error> + Send + Sync;

/// Works until it is dropped.
pub(crate) struct Forwarder {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

struct Shared {
    file: PathBuf,
    inquirer: Arc<Inquirer>,
    read: Box<Read>,
    count: watch::Receiver<u64>,
    progress: watch::Sender<BTreeMap<String, Progress>>,
    /// Cuts the pause short.
    hurry: watch::Sender<()>,
}

#[derive(Clone, Copy)]
struct Progress {
    /// The archive has every receipt below this number.
    held: u64,
    /// It has had a chance to take every receipt below this one.
    offered: u64,
}

impl Forwarder {
    /// `count` is how many numbers there are. The note is kept in `folder`.
    pub fn start(
        folder: &Path,
        inquirer: Arc<Inquirer>,
        count: watch::Receiver<u64>,
        read: impl Fn(u64) -> Result<Option<Receipt>, Error> + Send + Sync + 'static,
    ) -> Self {
        let file = folder.join(FILE_NAME);
        let mut noted = read_note(&file).unwrap_or_default();
        // The receipts were put back from an older copy than the note, so their numbers will be used again.
        if noted.values().any(|held| *held > *count.borrow()) {
            noted.clear();
            write_note(&file, &noted);
        }
        let start = |archive: &str| {
            let held = noted.get(archive).copied().unwrap_or(0);
            (archive.to_owned(), Progress { held, offered: held })
        };
        let progress = watch::Sender::new(inquirer.archives().into_iter().map(start).collect());
        let hurry = watch::Sender::new(());
        let shared = Arc::new(Shared { file, inquirer, read: Box::new(read), count, progress, hurry });
        let mut tasks = JoinSet::new();
        for archive in shared.inquirer.archives() {
            tasks.spawn(shared.clone().serve(archive.to_owned(), *shared.count.borrow()));
        }
        Self { shared, _tasks: tasks }
    }

    /// Waits until some archive has all the receipts so far, and each of the others has been offered them.
    pub async fn finish(&self) {
        let count = *self.shared.count.borrow();
        self.shared.hurry.send_replace(());
        let is_done = |archives: &BTreeMap<String, Progress>| {
            archives.values().all(|it| it.offered >= count)
                && (archives.is_empty() || archives.values().any(|it| it.held >= count))
        };
        let _never_closed = self.shared.progress.subscribe().wait_for(is_done).await.map(drop);
    }
}

impl Shared {
    /// Offers an archive the receipts below `end` at once, and later ones in rounds.
    async fn serve(self: Arc<Self>, archive: String, mut end: u64) {
        let (mut count, mut hurry) = (self.count.clone(), self.hurry.subscribe());
        let (mut next, mut refused) = (self.progress.borrow()[&archive].held, VecDeque::new());
        loop {
            let sent_any = self.round(&archive, &mut next, end, &mut refused).await;
            let held = refused.iter().copied().fold(next, u64::min);
            let mut note: BTreeMap<_, _> =
                self.progress.borrow().iter().map(|(url, it)| (url.clone(), it.held)).collect();
            let has_moved = note.insert(archive.clone(), held) != Some(held);
            self.progress.send_modify(|all| all.get_mut(&archive).expect("it was there").held = held);
            if sent_any && has_moved {
                let file = self.file.clone();
                let _only_a_note = spawn_blocking(move || write_note(&file, &note)).await;
            }
            self.progress.send_modify(|all| all.get_mut(&archive).expect("it was there").offered = end);
            if count.wait_for(|&count| count > held).await.is_err() {
                return;
            }
            end = *count.borrow();
            if tokio::time::timeout(PAUSE, hurry.changed()).await.is_ok() {
                end = *count.borrow();
            }
        }
    }

    /// New receipts go first, and then one window of those that were refused, so that none can stand in front of another.
    /// Returns whether there was anything to ask about.
    async fn round(&self, archive: &str, next: &mut u64, end: u64, refused: &mut VecDeque<u64>) -> bool {
        let (mut again, mut sent_any) = (refused.len().min(WINDOW), false);
        loop {
            let mut numbers: Vec<_> = (*next..end).take(WINDOW).collect();
            *next += numbers.len() as u64;
            if numbers.is_empty() {
                numbers.extend(refused.drain(..std::mem::take(&mut again)));
            }
            let outcomes = join_all(numbers.iter().map(|&number| self.offer(archive, number))).await;
            let failures: Vec<_> = numbers.iter().zip(&outcomes).filter(|(_, it)| it.is_err()).collect();
            refused.extend(failures.iter().map(|(number, _)| **number));
            sent_any |= outcomes.iter().any(|outcome| matches!(outcome, Ok(true)));
            let is_down =
                |outcome: &&Result<_, _>| matches!(outcome, Err(Error::Archive(CallError::Unreachable(_))));
            if numbers.is_empty() || failures.iter().map(|(_, outcome)| outcome).any(is_down) {
                return sent_any;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Returns whether there is a receipt with this number.
    async fn offer(&self, archive: &str, number: u64) -> Result<bool, Error> {
        let Some(receipt) = (self.read)(number)? else { return Ok(false) };
        let outcome = self.inquirer.forward(archive, &receipt).await;
        outcome
            .inspect_err(|error| tracing::debug!(archive, %error, "an archive did not take a receipt"))
            .map_err(Error::Archive)?;
        Ok(true)
    }
}

fn read_note(file: &Path) -> Option<BTreeMap<String, u64>> {
    let (note, checksum): (_, u32) = serde_json::from_slice(&std::fs::read(file).ok()?).ok()?;
    (checksum_of(&note) == checksum).then_some(note)
}

fn write_note(file: &Path, note: &BTreeMap<String, u64>) {
    if let Err(error) = write_atomic(file, serde_json::json!([note, checksum_of(note)]).to_string()) {
        tracing::debug!(%error, "cannot note which receipts the archives have");
        let _nor_may_an_older_note_be_believed = std::fs::remove_file(file);
    }
}

fn checksum_of(note: &BTreeMap<String, u64>) -> u32 {
    crc32fast::hash(&tallyline_protocol::wire::encode(note))
}
