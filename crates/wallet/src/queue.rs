//! A durable work queue: something that must be done for each of a run of saved receipts, however long it takes.
//!
//! The items are numbered, and are durable before they get here. All that is noted is how many are done. If that note is
//! lost the work is done again, so it must be safe to repeat.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tallyline_protocol::{Network, PROMISED, Payment, PaymentId, ProofFile, PublicKey, ServiceInfo};
use tallyline_service::client::CallError;
use tallyline_service::write_atomic;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::disk::Stored;
use crate::lanes::{Lane, Lanes};
use crate::{Error, Inquirer, Listed};

/// How many items are worked on at once.
const WINDOW: usize = 16;
/// So many new items take turns. Later ones wait in their order.
const LOOK_AHEAD: usize = 16_384;

/// A note costs two syncs. So a queue whose items are mostly found done in the till's own files saves it only this often, unless somebody
/// waits for it.
const BETWEEN_NOTES: Duration = PROMISED.saturating_mul(10);

/// Where a receipt came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Source {
    /// A gateway or an archive. An archive needs it only if it does not have the payment as confirmed.
    Network,
    /// Its payer. Every archive gets it, since a vote in it that is in no log is evidence.
    Payer,
}

/// An item's proof. Every archive is owed the receipts and the releases.
pub(crate) struct Owed {
    pub proof: Stored,
    pub source: Source,
    /// Reads a payment of a batch, given its place there and its id.
    pub payment: Box<dyn Fn(usize, PaymentId) -> Result<Payment, Error> + Send + Sync>,
}

/// The payment of an item, if an archive that lists it is owed nothing of that item. It spares reading the proof.
pub(crate) type LoneId = dyn Fn(u64) -> Option<PaymentId> + Send + Sync;

/// Works until it is dropped.
pub(crate) struct WorkQueue {
    count: watch::Receiver<u64>,
    progress: watch::Receiver<Progress>,
    /// Cuts the pause short.
    hurry: Arc<Notify>,
    again: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

/// One queue for each archive that is listed. They work until this is dropped.
pub(crate) struct Forwarding {
    queues: Arc<Mutex<Arc<[WorkQueue]>>>,
    _relisting: AbortOnDropHandle<()>,
}

impl Forwarding {
    pub fn queues(&self) -> Arc<[WorkQueue]> {
        self.queues.lock().clone()
    }
}

#[derive(Clone, Copy)]
struct Progress {
    /// Every item below this number is done.
    done: u64,
    /// Every item below this one has had its chance.
    tried: u64,
}

struct Worker<W> {
    note: PathBuf,
    seal: Box<dyn Fn(u64) -> Option<String> + Send + Sync>,
    lane: Box<dyn Fn(u64) -> Lane + Send + Sync>,
    work: W,
    between_notes: Duration,
    /// Every item below this is done, or in one of the following.
    next: u64,
    fresh: Lanes,
    failed: Lanes,
}

impl WorkQueue {
    /// `count` is how many items there are, and `note` is the file that says how many are done. `seal` gives a text
    /// that stands for the first so many items, and a note counts only if it has that text.
    fn start<W, F>(
        note: PathBuf,
        count: watch::Receiver<u64>,
        seal: impl Fn(u64) -> Option<String> + Send + Sync + 'static,
        work: W,
    ) -> Self
    where
        W: Fn(u64) -> F + Send + Sync + 'static,
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        Self::spawn((note, Duration::ZERO), count, seal, |_| None, work)
    }

    /// The same, for items that take turns by their lanes, and that are cheap to repeat.
    pub fn in_lanes<W, F>(
        note: PathBuf,
        count: watch::Receiver<u64>,
        seal: impl Fn(u64) -> Option<String> + Send + Sync + 'static,
        lane: impl Fn(u64) -> Lane + Send + Sync + 'static,
        work: W,
    ) -> Self
    where
        W: Fn(u64) -> F + Send + Sync + 'static,
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        Self::spawn((note, BETWEEN_NOTES), count, seal, lane, work)
    }

    fn spawn<F: Future<Output = Result<(), Error>> + Send + 'static>(
        (note, between_notes): (PathBuf, Duration),
        count: watch::Receiver<u64>,
        seal: impl Fn(u64) -> Option<String> + Send + Sync + 'static,
        lane: impl Fn(u64) -> Lane + Send + Sync + 'static,
        work: impl Fn(u64) -> F + Send + Sync + 'static,
    ) -> Self {
        let (mut done, backlog) = (read_note(&note, &seal).unwrap_or(0), *count.borrow());
        // The items were put back from an older copy than the note, so their numbers will be used again.
        if done > backlog {
            done = 0;
            let _the_next_start_tries_again = std::fs::remove_file(&note);
        }
        let ((reporter, progress), hurry) =
            (watch::channel(Progress { done, tried: done }), Arc::<Notify>::default());
        let (fresh, failed) = Default::default();
        let worker = Worker {
            note,
            seal: Box::new(seal),
            lane: Box::new(lane),
            work,
            between_notes,
            next: done,
            fresh,
            failed,
        };
        let again = Arc::<Notify>::default();
        let task = tokio::spawn(worker.run(backlog, count.clone(), reporter, hurry.clone(), again.clone()));
        Self { count, progress, hurry, again, _task: AbortOnDropHandle::new(task) }
    }

    /// Has every item done again, once the present round has ended.
    pub fn start_over(&self) {
        self.again.notify_one();
    }

    /// One queue for each archive, that hands it every receipt which it lacks, and every release.
    ///
    /// A receipt is final, but a liar's vote in it may be in no log. Then no archive has the payment as confirmed, and
    /// the payee's bank never credits it. An archive is not asked about a payment that it has `listed`.
    pub fn forwarding(
        folder: &Path,
        inquirer: &Arc<Inquirer>,
        listed: Option<(&Listed, Arc<LoneId>)>,
        count: &watch::Receiver<u64>,
        seal: impl Fn(u64) -> Option<String> + Clone + Send + Sync + 'static,
        read: impl Fn(u64) -> Result<Owed, Error> + Clone + Send + Sync + 'static,
    ) -> Forwarding {
        let (amendments, listed) =
            (inquirer.amendments.clone(), listed.map(|(listed, id)| (listed.clone(), id)));
        let (folder, inquirer, count) = (folder.to_owned(), inquirer.clone(), count.clone());
        let start = move |archive: &ServiceInfo| {
            let listed = listed.clone().map(|(listed, id)| (listed, archive.link_key, id));
            let (inquirer, url, read) = (inquirer.clone(), archive.http.clone(), read.clone());
            Self::start(
                folder.join(format!("forwarded-{:.16}", archive.link_key)),
                count.clone(),
                seal.clone(),
                move |number| {
                    let (inquirer, url, listed, read) =
                        (inquirer.clone(), url.clone(), listed.clone(), read.clone());
                    async move {
                        if let Some((listed, key, lone_id)) = &listed
                            && let Some(id) = lone_id(number)
                            && listed.by(key, id).await
                        {
                            return Ok(());
                        }
                        let listed = listed.map(|(listed, key, _)| (listed, key));
                        Box::pin(forward(&inquirer, &url, listed, read(number)?)).await
                    }
                },
            )
        };
        let start_all = move |network: &Network| network.file().archives.iter().map(&start).collect();
        let mut network = amendments.network();
        let queues = Arc::new(Mutex::new(start_all(&network)));
        let current = Arc::downgrade(&queues);
        let relist = async move {
            loop {
                amendments.relisted(&network).await;
                network = amendments.network();
                current.upgrade().inspect(|queues| *queues.lock() = start_all(&network));
            }
        };
        Forwarding { queues, _relisting: AbortOnDropHandle::new(tokio::spawn(relist)) }
    }

    /// Has each of these queues try all its items so far, at once. Says whether each has done them. Once one has, the others
    /// are waited for only until `leave_at`.
    pub async fn try_each(queues: &[Self], leave_at: Instant) -> bool {
        let try_one = async |queue: &Self| {
            let (count, mut progress) = (*queue.count.borrow(), queue.progress.clone());
            queue.hurry.notify_one();
            progress.wait_for(|it| it.tried >= count).await.is_ok_and(|it| it.done >= count)
        };
        let (mut tries, mut done) = (queues.iter().map(try_one).collect::<FuturesUnordered<_>>(), 0);
        while let Some(is_done) = match done {
            0 => tries.next().await,
            _ => timeout_at(leave_at, tries.next()).await.unwrap_or(None),
        } {
            done += usize::from(is_done);
        }
        done == queues.len()
    }

    /// Waits until one of these queues has done all its items so far, and each of the others has tried.
    pub async fn finish_one(queues: &[Self]) {
        let reach = |queue: &Self, part: fn(&Progress) -> u64| {
            let (count, mut progress) = (*queue.count.borrow(), queue.progress.clone());
            queue.hurry.notify_one();
            Box::pin(async move {
                if progress.wait_for(|progress| part(progress) >= count).await.is_err() {
                    std::future::pending().await
                }
            })
        };
        if !queues.is_empty() {
            let done =
                futures_util::future::select_all(queues.iter().map(|queue| reach(queue, |it| it.done)));
            tokio::join!(done, join_all(queues.iter().map(|queue| reach(queue, |it| it.tried))));
        }
    }
}

impl<W: Fn(u64) -> F, F: Future<Output = Result<(), Error>>> Worker<W> {
    /// Takes the items below `end` at once, and later ones in rounds.
    async fn run(
        mut self,
        mut end: u64,
        mut count: watch::Receiver<u64>,
        reporter: watch::Sender<Progress>,
        hurry: Arc<Notify>,
        again: Arc<Notify>,
    ) {
        let (mut noted, mut note_at) = (self.next, Instant::now());
        loop {
            let seen = *count.borrow();
            let is_cut_short = self.round(end).await;
            let done = self.failed.numbers().chain(self.fresh.numbers()).fold(self.next, u64::min);
            let looked_at = Instant::now();
            if done > noted
                && note_at <= looked_at
                && let Some(seal) = (self.seal)(done)
            {
                (noted, note_at) = (done, Instant::now() + self.between_notes);
                let (note, text) = (self.note.clone(), format!("{done} {seal}"));
                let _at_worst_the_work_is_repeated = spawn_blocking(move || write_atomic(note, text)).await;
            }
            let tried = if is_cut_short { self.fresh.numbers().fold(self.next, u64::min) } else { end };
            reporter.send_replace(Progress { done, tried });
            if is_cut_short {
                end = seen;
                continue;
            }
            let items = tokio::select! {
                biased;
                () = again.notified() => {
                    (noted, self.next, self.fresh, self.failed) = Default::default();
                    reporter.send_replace(Progress { done: 0, tried: 0 });
                    continue;
                }
                () = sleep_until(note_at), if done > noted && note_at > looked_at => continue,
                items = async { count.wait_for(|&count| count > done).await.map(|count| *count) } => items,
            };
            let Ok(items) = items else { return };
            // After this pause, archives and banks nearly always have a payment from the logs.
            (end, note_at) = match tokio::time::timeout(PROMISED, hurry.notified()).await {
                Ok(()) => (*count.borrow(), Instant::now()),
                Err(_) => (items, note_at),
            };
        }
    }

    /// New items go first, and then one window of those that failed, so that none can stand in front of another.
    /// Says whether it was cut short, to let in the items that have come meanwhile. It has then served as their pause.
    async fn round(&mut self, end: u64) -> bool {
        let began = Instant::now();
        loop {
            while self.next < end && self.fresh.count() < LOOK_AHEAD {
                self.fresh.push((self.lane)(self.next), self.next);
                self.next += 1;
                tokio::task::consume_budget().await;
            }
            let is_last = self.fresh.count() == 0 || began.elapsed() >= PROMISED;
            let numbers = if is_last { &mut self.failed } else { &mut self.fresh }.take(WINDOW);
            let mut is_over = false;
            let outcomes = join_all(numbers.iter().copied().map(&self.work).collect::<Vec<_>>()).await;
            for (number, error) in
                numbers.into_iter().zip(outcomes).filter_map(|(at, it)| Some((at, it.err()?)))
            {
                tracing::debug!(queue = %self.note.display(), number, %error, "it will be tried again");
                self.failed.push((self.lane)(number), number);
                is_over |= matches!(
                    error,
                    Error::Archive(CallError::Unreachable(_) | CallError::Silent)
                        | Error::Bank(CallError::Unreachable(_))
                );
            }
            if is_over || is_last {
                return !is_over && self.fresh.count() > 0;
            }
            tokio::task::yield_now().await;
        }
    }
}

/// Hands an archive what it lacks of one item.
async fn forward(
    inquirer: &Inquirer,
    archive: &str,
    listed: Option<(Listed, PublicKey)>,
    Owed { proof, source, payment }: Owed,
) -> Result<(), Error> {
    let lacks = async |id| {
        Ok::<_, Error>(match &listed {
            _ if source == Source::Payer => true,
            Some((listed, key)) if listed.by(key, id).await => false,
            _ => !inquirer.has_confirmed(archive, id).await.map_err(Error::Archive)?,
        })
    };
    match proof {
        Stored::File(ProofFile::Receipt(receipt)) => {
            if lacks(receipt.payment().id(inquirer.network())).await? {
                inquirer.hand_over(archive, &receipt).await.map_err(Error::Archive)?;
            }
        }
        Stored::File(release @ ProofFile::Release(_)) => {
            inquirer.hand_in_release(archive, &release).await.map_err(Error::Archive)?
        }
        Stored::Batch(batch) => {
            // Payments that name the same certificates have the same votes, so one is asked about for all. It is drawn, so that
            // nobody can hide the others by handing in its receipt. If a vote left only some out, the archives end those by themselves.
            let certificates = |at: usize| batch.entries[at].places.iter().map(|placed| placed.certificate);
            let places = Vec::from_iter(0..batch.entries.len());
            for alike in
                Vec::from_iter(places.chunk_by(|&one, &other| certificates(one).eq(certificates(other))))
            {
                let drawn = alike[tallyline_protocol::random::value::<u32>() as usize % alike.len()];
                if lacks(batch.entries[drawn].id).await? {
                    for &at in alike {
                        let entry = &batch.entries[at];
                        if alike.len() == 1 || lacks(entry.id).await? {
                            let receipt =
                                batch.receipt(inquirer.network().quorum(), entry, payment(at, entry.id)?);
                            inquirer.hand_over(archive, &receipt).await.map_err(Error::Archive)?;
                        }
                    }
                }
            }
        }
        Stored::Nothing | Stored::File(_) | Stored::Earlier(_) => {}
    }
    Ok(())
}

fn read_note(note: &Path, seal: impl Fn(u64) -> Option<String>) -> Option<u64> {
    let text = std::fs::read_to_string(note).ok()?;
    let (done, sealed) = text.split_once(' ')?;
    done.parse().ok().filter(|&done| seal(done).as_deref() == Some(sealed))
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn a_caller_with_no_time_left_waits_for_one_queue_to_finish_and_not_for_one_that_hangs() {
        let (_items, count) = watch::channel(1);
        let start = |takes| {
            WorkQueue::start(
                PathBuf::new(),
                count.clone(),
                |_| None,
                move |_| async move {
                    sleep(takes).await;
                    Ok(())
                },
            )
        };
        let queues = [Duration::MAX, Duration::from_millis(20)].map(start);
        let tried = timeout(Duration::from_secs(30), WorkQueue::try_each(&queues, Instant::now())).await;
        assert_eq!((tried, queues[1].progress.borrow().done), (Ok(false), 1));
    }
}
