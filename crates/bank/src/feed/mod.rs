//! Following this bank's feeds at the archives.
//!
//! The bank follows both feeds of every archive, each from its own cursor, and verifies every item. So a liar can add
//! nothing, and what it leaves out comes from another. An item that proves nothing holds up no other: the saved cursor
//! stays before it until the archive serves it right, and a second cursor reads on meanwhile.
//!
//! While a delivery node or another archive brings the proofs, the first feed only names its payments: see [`Delivered`].
//!
//! [`Bookmark`] and [`CatchUp`](catch_up::CatchUp) decide; this file does the I/O. A read learns how complete the books are
//! from a [poll](polls) of its own.

mod bookmark;
mod catch_up;
mod delivered;
mod health;
mod pages;
mod poller;
mod polls;
mod provers;
mod stopwatch;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tallyline_api::archive::FeedPage;
use tallyline_link::Backoff;
use tallyline_protocol::Timestamp;
use tallyline_service::client::CallError;
use tallyline_service::{Clock, Monitor, SystemClock};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use self::bookmark::{Bookmark, Progress};
use self::catch_up::Kind;
use self::delivered::Delivered;
use self::health::Health;
use self::pages::{Checked, Pages, ReadAhead};
use self::poller::{LONG_PATIENCE, PATIENCE, Poller};
pub use self::polls::About;
use self::polls::{Awaited, Lack, Polls, Question};
use self::provers::Prover;
use self::stopwatch::Start;
use crate::Error;
use crate::bank::Bank;
use crate::knowledge::Knowledge;
use crate::statements::Coverage;

/// Lets a busy feed gather, since each page costs a quorum of signatures and an fsync however small it is.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Follower {
    bank: Arc<Bank>,
    http: reqwest::Client,
    health: Arc<Mutex<Health>>,
    coverage: watch::Sender<Coverage>,
    /// The number of the latest read.
    questions: watch::Sender<Question>,
    polls: watch::Sender<Polls>,
    polled_reads: Counter,
    bad_pages: Counter,
    archive_proofs: Counter,
    node_changes: Counter,
}

/// A read, for as long as its caller waits.
struct Waiting<'a> {
    polls: &'a watch::Sender<Polls>,
    read: Question,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.polls.send_if_modified(|polls| {
            polls.handle_end(self.read);
            false
        });
    }
}

/// One feed of one archive.
struct Subscription {
    follower: Follower,
    delivered: Arc<Delivered>,
    pages: Pages,
}

/// How one cursor is being read.
#[derive(Default)]
struct Reading {
    prover: Option<Prover>,
    ahead: Option<ReadAhead<JoinHandle<Checked>>>,
    /// The pages of ids that are being read ahead. Each follows on from the last, so they are dropped whenever the cursor does
    /// not move past one.
    named: Option<ReadAhead<(FeedPage, Start)>>,
}

impl Follower {
    pub fn new(bank: Arc<Bank>, http: reqwest::Client, monitor: Monitor) -> Self {
        let archives = bank.network.file().archives.iter().map(|archive| archive.link_key);
        let mut polls = Polls::default();
        polls.handle_listing(&Vec::from_iter(archives.clone()));
        Self {
            questions: watch::Sender::new(0),
            polls: watch::Sender::new(polls),
            coverage: watch::Sender::new(Coverage::new(archives)),
            archive_proofs: monitor
                .counter("bank_archive_proofs", "Payments whose proofs came in an archive's feed"),
            node_changes: monitor.counter("bank_node_changes", "Times that the bank left a delivery node"),
            polled_reads: monitor
                .counter("bank_polled_reads", "Requests that waited for a poll of the archives"),
            bad_pages: monitor.counter("bank_bad_pages", "Pages of a feed with an item that did not verify"),
            health: Arc::new(Mutex::new(Health::new(
                &bank.network,
                bank.status.subscribe(),
                monitor,
                bank.began,
            ))),
            bank,
            http,
        }
    }

    /// Each task goes on until the bank's own disk fails.
    pub fn start(&self, tasks: &mut JoinSet<Result<Infallible, Error>>) {
        let delivered =
            Delivered::start(self.bank.clone(), self.http.clone(), self.node_changes.clone(), tasks);
        tasks.spawn(self.clone().follow_listed(delivered));
        let (health, bank) = (self.health.clone(), self.bank.clone());
        tasks.spawn(async move {
            loop {
                sleep(PAUSE).await;
                let (mut health, end) =
                    (health.lock(), bank.amendments.network().end_of_bank_key(bank.index, bank.term));
                health.has_ended_key = SystemClock.now() > end;
                health.report(Instant::now());
            }
        });
    }

    /// Follows the archives that are listed. When the list changes, each feed goes on from its saved cursor.
    async fn follow_listed(self, delivered: Arc<Delivered>) -> Result<Infallible, Error> {
        loop {
            let (network, mut feeds) = (self.bank.amendments.network(), JoinSet::new());
            let keys = Vec::from_iter(network.file().archives.iter().map(|archive| archive.link_key));
            self.health.lock().handle_listing(&keys, Instant::now());
            self.coverage.send_modify(|coverage| coverage.handle_listing(&keys));
            self.polls.send_modify(|polls| polls.handle_listing(&keys));
            for archive in network.file().archives.iter().cloned() {
                let [credits, exceptions] = [Kind::Credits, Kind::Exceptions]
                    .map(|kind| Pages::new(self.bank.clone(), self.http.clone(), archive.clone(), kind));
                for pages in [credits.clone(), exceptions.clone()] {
                    feeds.spawn(
                        Subscription { follower: self.clone(), delivered: delivered.clone(), pages }.run(),
                    );
                }
                let (follower, delivered) = (self.clone(), delivered.clone());
                feeds.spawn(Poller { follower, delivered, archive, credits, exceptions }.run());
            }
            tokio::select! {
                Some(Ok(failure)) = feeds.join_next() => return failure,
                // Wait for them to end, so that no removed archive has another word.
                () = self.bank.amendments.relisted(&network) => feeds.shutdown().await,
            }
        }
    }

    /// Polls the archives, and says how far the books are then complete. It fails, with the reason, until the bank has first caught up.
    pub async fn knowledge(&self, about: About) -> Result<Knowledge, &'static str> {
        self.poll(about, Awaited::Quick, PATIENCE).await
    }

    /// The same for a read that is refused unless the poll succeeds. It waits for slow archives too.
    pub async fn patient_knowledge(&self, about: About) -> Result<Knowledge, &'static str> {
        self.poll(about, Awaited::SlowToo, LONG_PATIENCE).await
    }

    async fn poll(
        &self,
        about: About,
        awaited: Awaited,
        patience: Duration,
    ) -> Result<Knowledge, &'static str> {
        self.health.lock().check_caught_up()?;
        self.polled_reads.inc();
        let mut polls = self.polls.subscribe();
        let waiting = self.begin_read(about);
        let read = waiting.read;
        let is_over = |polls: &Polls| {
            let is_over = polls.lack(read, awaited).is_some();
            if !is_over && polls.wants_another(read) {
                self.questions.send_modify(|latest| *latest += 1);
            }
            is_over
        };
        _ = timeout(patience, polls.wait_for(is_over)).await;
        self.knowledge_for(read)
    }

    fn begin_read(&self, about: About) -> Waiting<'_> {
        let mut read = 0;
        // An answer is taken under this lock too, so none counts for the read before it is known. No other read need be woken.
        self.polls.send_if_modified(|polls| {
            self.questions.send_modify(|latest| {
                *latest += 1;
                read = *latest;
            });
            polls.handle_read(read, about);
            false
        });
        Waiting { polls: &self.polls, read }
    }

    /// The same at once, with no poll. It always has a horizon, so it serves only an answer that rests on what the books do show.
    pub fn knowledge_without_a_poll(&self) -> Result<Knowledge, &'static str> {
        self.knowledge_for(Question::MAX)
    }

    fn knowledge_for(&self, read: Question) -> Result<Knowledge, &'static str> {
        let lack = self.polls.borrow().lack(read, Awaited::None).unwrap_or(Lack::Anything);
        let read_until = self.coverage.borrow().read_until();
        self.health.lock().knowledge(lack, read_until)
    }

    /// The horizon alone, after a poll. Before the bank has caught up, that is the present.
    pub async fn horizon(&self) -> Result<Option<Timestamp>, &'static str> {
        let knowledge = self.knowledge(About::AllAccounts).await;
        knowledge.map(|it| it.horizon).or_else(|reason| self.health.lock().present().map(Some).ok_or(reason))
    }

    /// Which periods the feeds have covered.
    pub fn coverage(&self) -> watch::Receiver<Coverage> {
        self.coverage.subscribe()
    }
}

impl Subscription {
    async fn run(self) -> Result<Infallible, Error> {
        let mut saved = Bookmark::new(self.follower.bank.cursor(self.pages.name()).await?);
        loop {
            let flaw =
                |progress| if let Progress::Flawed { next, .. } = progress { Some(next) } else { None };
            let next = self.follow(&mut saved, flaw).await?;
            tokio::select! {
                caught_up = self.follow(&mut saved, |it| matches!(it, Progress::Ended(_)).then_some(())) => caught_up?,
                Err(error) = self.read_on(Bookmark::new(Some(next))) => return Err(error),
            }
        }
    }

    /// Moves the saved cursor past each whole page, until `stop` says otherwise.
    async fn follow<T>(
        &self,
        saved: &mut Bookmark,
        stop: impl Fn(Progress) -> Option<T>,
    ) -> Result<T, Error> {
        let (mut backoff, mut reading) = (Backoff::new(), Reading::default());
        let Pages { ref archive, kind, .. } = self.pages;
        loop {
            let progress = self.turn(saved, &mut reading, true).await?;
            self.follower.health.lock().handle_progress(archive, kind, &progress, Instant::now());
            if let Progress::Ended(reach) = progress {
                let archive = archive.link_key;
                self.follower.coverage.send_modify(|it| match kind {
                    Kind::Credits => it.handle_credits(archive, reach.caught_up_to, reach.horizon),
                    Kind::Exceptions => it.handle_exceptions(archive, reach.caught_up_to),
                });
            }
            pause(&progress, &mut backoff).await;
            if let Some(reason) = stop(progress) {
                return Ok(reason);
            }
        }
    }

    /// Takes what lies beyond a flawed page, and saves no cursor.
    async fn read_on(&self, mut ahead: Bookmark) -> Result<Infallible, Error> {
        let (mut backoff, mut reading) = (Backoff::new(), Reading::default());
        loop {
            let progress = match self.turn(&mut ahead, &mut reading, false).await? {
                Progress::Flawed { next, more } => ahead.skip_to(next, more),
                progress => progress,
            };
            pause(&progress, &mut backoff).await;
        }
    }

    /// Gets one page, and takes it.
    async fn turn(
        &self,
        bookmark: &mut Bookmark,
        reading: &mut Reading,
        saves_cursor: bool,
    ) -> Result<Progress, Error> {
        let archive = &self.pages.archive.name;
        let Checked { page, feed, errors } = match self.next_page(bookmark, reading).await {
            Ok(checking) => checking.await.map_err(std::io::Error::other)?,
            Err(error) => {
                tracing::debug!(archive, %error, "cannot follow an archive");
                *reading = Reading::default();
                return Ok(bookmark.handle_error(&error));
            }
        };
        let resume = (saves_cursor && errors.is_empty()).then(|| (self.pages.name(), page.cursor.clone()));
        self.follower.bank.take_feed(&feed, resume).await?;
        self.follower.archive_proofs.inc_by(feed.confirmed.len() as u64);
        let progress = match (page, errors.first()) {
            (page, None) => bookmark.handle_page(&page),
            (FeedPage { cursor, more, .. }, Some(error)) => {
                tracing::warn!(archive, %error, "an item of an archive's feed does not verify");
                self.follower.bad_pages.inc();
                reading.named = None;
                Progress::Flawed { next: cursor, more }
            }
        };
        let is_spare = self.delivered.handle_saved(&feed, reading.prover.as_mut());
        match progress {
            Progress::More if !is_spare => {}
            Progress::Ended(_) if !is_spare && !self.delivered.is_live() => reading.ahead = None,
            _ => (reading.prover, reading.ahead) = (None, None),
        }
        Ok(progress)
    }

    /// The next page, which is being checked. It has no payments if the bank has them all on its disks.
    async fn next_page(
        &self,
        bookmark: &Bookmark,
        reading: &mut Reading,
    ) -> Result<JoinHandle<Checked>, CallError> {
        if self.pages.kind == Kind::Credits && reading.prover.is_none() {
            reading.prover = self.delivered.volunteer();
        }
        let named = reading.named.take();
        if self.pages.kind == Kind::Credits && reading.prover.is_none() {
            let stopwatch = &self.delivered.stopwatch;
            let mut named =
                named.unwrap_or_else(|| self.pages.name_ahead(bookmark.clone(), stopwatch.clone()));
            // Of the pages that wait, only the last needs its cursor saved.
            for left in (0..named.waiting().max(1)).rev() {
                let (page, named_at) = named.next().await?;
                let ids = page.names().map_err(|error| CallError::Malformed(error.to_string()))?;
                let are_new = bookmark.has_ended() && !page.more;
                reading.prover =
                    self.delivered.secure(&self.pages.archive.http, ids, are_new, named_at).await.err();
                if reading.prover.is_some() {
                    break;
                } else if left == 0 {
                    reading.named = Some(named);
                    return Ok(self.pages.check(page).await);
                }
            }
        }
        reading.ahead.get_or_insert_with(|| self.pages.read_ahead(bookmark.query())).next().await
    }
}

async fn pause(progress: &Progress, backoff: &mut Backoff) {
    match progress {
        Progress::More => backoff.reset(),
        Progress::Stalled | Progress::Ended(_) => {
            backoff.reset();
            sleep(PAUSE).await;
        }
        Progress::Refused | Progress::Failed | Progress::Flawed { .. } => backoff.wait().await,
    }
}
