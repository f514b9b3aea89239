//! Following this bank's feeds at the archives.
//!
//! The bank follows both feeds of every archive, each from its own cursor, and verifies every item. So a liar can add
//! nothing, and what it leaves out comes from another. An item that proves nothing holds up no other: the saved cursor
//! stays before it until the archive serves it right, and a second cursor reads on meanwhile.
//!
//! While a delivery node brings the proofs, the first feed only names its payments: see [`Delivered`].
//!
//! [`Bookmark`] and [`CatchUp`] decide; this file does the I/O.

mod bookmark;
mod catch_up;
mod delivered;
mod health;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tallyline_link::Backoff;
use tallyline_protocol::{ServiceInfo, Timestamp};
use tallyline_service::Monitor;
use tallyline_service::api::archive::{FeedPage, FeedQuery, MAX_CURSOR_BYTES, MAX_FEED_PAGE_BYTES};
use tallyline_service::api::client::{self, CallError};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use self::bookmark::{Bookmark, Progress};
use self::delivered::Delivered;
use self::health::{Health, Kind};
use crate::Error;
use crate::bank::Bank;
use crate::statements::Coverage;

/// Enough for the largest page on a slow line.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// Lets a busy feed gather, since each page costs a quorum of signatures and an fsync however small it is.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Follower {
    bank: Arc<Bank>,
    http: reqwest::Client,
    health: Arc<Mutex<Health>>,
    coverage: watch::Sender<Coverage>,
    bad_pages: Counter,
    archive_proofs: Counter,
}

/// One feed of one archive.
struct Subscription {
    follower: Follower,
    delivered: Arc<Delivered>,
    archive: ServiceInfo,
    kind: Kind,
    /// Held while a page is checked. That goes on even if its cursor is dropped, which the archive can bring about.
    at_work: Arc<tokio::sync::Mutex<()>>,
}

impl Follower {
    pub fn new(bank: Arc<Bank>, http: reqwest::Client, monitor: Monitor) -> Self {
        let archives = bank.network.file().archives.iter().map(|archive| archive.link_key);
        Self {
            coverage: watch::Sender::new(Coverage::new(archives)),
            archive_proofs: monitor
                .counter("bank_archive_proofs", "Payments whose proofs came in an archive's feed"),
            bad_pages: monitor.counter("bank_bad_pages", "Pages of a feed with an item that did not verify"),
            health: Arc::new(Mutex::new(Health::new(
                &bank.network,
                bank.status.subscribe(),
                monitor,
                Instant::now(),
            ))),
            bank,
            http,
        }
    }

    /// Each task goes on until the bank's own disk fails.
    pub fn start(&self, tasks: &mut JoinSet<Result<Infallible, Error>>) {
        let delivered = Delivered::start(self.bank.clone(), self.http.clone(), tasks);
        for archive in &self.bank.network.file().archives {
            for kind in [Kind::Credits, Kind::Exceptions] {
                let (follower, delivered, archive) = (self.clone(), delivered.clone(), archive.clone());
                tasks.spawn(
                    Subscription { follower, delivered, archive, kind, at_work: Arc::default() }.run(),
                );
            }
        }
        let health = self.health.clone();
        tasks.spawn(async move {
            loop {
                sleep(PAUSE).await;
                health.lock().report(Instant::now());
            }
        });
    }

    /// The time at or below which payments may be missing from the books, if an archive says that it may lack some, or if a
    /// feed has not been read to an end that lies after the start. That archive may be the only honest one, and the books may be an old copy.
    pub fn horizon(&self) -> Option<Timestamp> {
        let (health, status) = (self.health.lock(), *self.bank.status.borrow());
        health.horizon().max(health.awaits_an_archive().then_some(status.horizon()))
    }

    /// Which periods the feeds have covered.
    pub fn coverage(&self) -> watch::Receiver<Coverage> {
        self.coverage.subscribe()
    }

    /// Whether most archives' feeds of payments have been read to their ends since the bank started.
    pub fn has_read_a_majority(&self) -> bool {
        2 * self.health.lock().feeds_read() > self.bank.network.file().archives.len()
    }

    /// Fails, with the reason, until the bank has caught up for the first time since it started.
    pub fn check_caught_up(&self) -> Result<(), &'static str> {
        self.health.lock().check_caught_up()
    }
}

impl Subscription {
    async fn run(self) -> Result<Infallible, Error> {
        let mut saved = Bookmark::new(self.follower.bank.cursor(self.name()).await?);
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
        let mut backoff = Backoff::new();
        loop {
            let progress = self.turn(saved, true).await?;
            self.follower.health.lock().handle_progress(&self.archive, self.kind, &progress, Instant::now());
            if let Progress::Ended(reach) = progress {
                let archive = self.archive.link_key;
                self.follower.coverage.send_modify(|it| match self.kind {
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
        let mut backoff = Backoff::new();
        loop {
            let progress = match self.turn(&mut ahead, false).await? {
                Progress::Flawed { next, more } => ahead.skip_to(next, more),
                progress => progress,
            };
            pause(&progress, &mut backoff).await;
        }
    }

    /// Asks for one page, and takes it.
    async fn turn(&self, bookmark: &mut Bookmark, saves_cursor: bool) -> Result<Progress, Error> {
        let page = match self.fetch_what_is_needed(bookmark).await {
            Ok(page) => page,
            Err(error) => {
                tracing::debug!(archive = self.archive.name, %error, "cannot follow an archive");
                return Ok(bookmark.handle_error(&error));
            }
        };
        let (network, turn) = (self.follower.bank.network.clone(), self.at_work.clone().lock_owned().await);
        let verify = move || (page.verify_each(&network), page, turn);
        let ((feed, errors), page, _turn) = spawn_blocking(verify).await.map_err(std::io::Error::other)?;
        let resume = (saves_cursor && errors.is_empty()).then(|| (self.name(), page.cursor.clone()));
        self.follower.bank.take_feed(&feed, resume).await?;
        self.delivered.handle_saved(&feed);
        self.follower.archive_proofs.inc_by(feed.confirmed.len() as u64);
        match (page, errors.first()) {
            (page, None) => Ok(bookmark.handle_page(&page)),
            (FeedPage { cursor, more, .. }, Some(error)) => {
                tracing::warn!(archive = self.archive.name, %error, "an item of an archive's feed does not verify");
                self.follower.bad_pages.inc();
                Ok(Progress::Flawed { next: cursor, more })
            }
        }
    }

    /// The next page. It has no payments if the bank has them all on its disks.
    async fn fetch_what_is_needed(&self, bookmark: &Bookmark) -> Result<FeedPage, CallError> {
        if self.kind == Kind::Credits && self.delivered.is_live() {
            let page = self.fetch(FeedQuery { ids: true, ..bookmark.query() }).await?;
            let ids = page.names().map_err(|error| CallError::Malformed(error.to_string()))?;
            let are_new = bookmark.has_ended() && !page.more;
            if self.delivered.secure(&self.archive.http, ids, are_new).await {
                return Ok(page);
            }
        }
        self.fetch(bookmark.query()).await
    }

    async fn fetch(&self, query: FeedQuery) -> Result<FeedPage, CallError> {
        let url =
            format!("{}/v1/banks/{}/{}", self.archive.http, self.follower.bank.index, self.kind.route());
        let answer = self
            .follower
            .bank
            .passes
            .open(self.follower.http.get(url).query(&query).timeout(REQUEST_TIMEOUT))
            .await?;
        let page: FeedPage = client::read(answer, MAX_FEED_PAGE_BYTES).await?;
        let too_long = || CallError::Malformed("its cursor is too long".to_owned());
        (page.cursor.len() <= MAX_CURSOR_BYTES).then_some(page).ok_or_else(too_long)
    }

    /// Under which the cursor is saved.
    fn name(&self) -> String {
        format!("{}/{}", self.archive.link_key, self.kind.route())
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
