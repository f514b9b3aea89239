//! Following this bank's feed at one archive.
//!
//! The bank follows every archive, each from its own cursor, and verifies every page. So a liar can add
//! nothing, and what it leaves out comes from another. [`Bookmark`] and [`CatchUp`] decide; this file does the I/O.

mod bookmark;
mod catch_up;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bookmark::{Bookmark, Progress};
use catch_up::CatchUp;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tallyline_link::Backoff;
use tallyline_protocol::{PublicKey, ServiceInfo, Timestamp};
use tallyline_service::api::archive::{FeedPage, FeedQuery, MAX_CURSOR_BYTES};
use tallyline_service::api::client::{CallError, call};
use tallyline_service::{Clock, Monitor, SystemClock};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Error;
use crate::bank::Bank;

const PATIENCE: Duration = Duration::from_secs(20);
/// Lets a busy feed gather, since each page costs a quorum of signatures and an fsync however small it is.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Follower {
    bank: Arc<Bank>,
    http: reqwest::Client,
    monitor: Monitor,
    catch_up: Arc<Mutex<CatchUp>>,
    credited: Counter,
    bad_pages: Counter,
    caught_up_to: Gauge,
    horizon: Gauge,
}

impl Follower {
    pub fn new(bank: Arc<Bank>, http: reqwest::Client, monitor: Monitor) -> Self {
        let archives = bank.network.file().archives.iter().map(|archive| archive.link_key);
        Self {
            catch_up: Arc::new(Mutex::new(CatchUp::new(archives))),
            credited: monitor.counter("bank_credited_payments", "Incoming payments credited"),
            bad_pages: monitor.counter("bank_bad_pages", "Pages of an archive's feed that did not verify"),
            caught_up_to: monitor
                .gauge("bank_caught_up_to_seconds", "The time up to which a feed has been taken"),
            horizon: monitor
                .gauge("bank_horizon_seconds", "The time up to which credits may be missing, or 0"),
            bank,
            http,
            monitor,
        }
    }

    /// Follows `archive` until the bank's own disk fails.
    pub async fn run(self, archive: ServiceInfo) -> Result<Infallible, Error> {
        let mut bookmark = Bookmark::new(self.bank.cursor(&archive.link_key)?);
        let mut backoff = Backoff::new();
        loop {
            let progress = self.turn(&archive, &mut bookmark).await?;
            self.note(&archive.link_key, &progress);
            match progress {
                Progress::More => backoff.reset(),
                Progress::Stalled | Progress::Ended(_) => {
                    backoff.reset();
                    sleep(PAUSE).await;
                }
                Progress::Refused | Progress::Failed => backoff.wait().await,
            }
        }
    }

    /// Asks for one page, and takes it.
    async fn turn(&self, archive: &ServiceInfo, bookmark: &mut Bookmark) -> Result<Progress, Error> {
        let page = match self.fetch(archive, bookmark.query()).await {
            Ok(page) => page,
            Err(error) => {
                tracing::debug!(archive = archive.name, %error, "cannot follow an archive");
                return Ok(bookmark.handle_error(&error));
            }
        };
        let Some(page) = self.take(archive, page).await? else { return Ok(Progress::Failed) };
        if !page.more {
            let seconds = (page.caught_up_to.min(SystemClock.now()).0 / 1_000_000) as i64;
            self.caught_up_to.set(self.caught_up_to.get().max(seconds));
        }
        Ok(bookmark.handle_page(&page))
    }

    /// The time at or below which payments may be missing from the books, if no archive has shown a whole history.
    pub fn horizon(&self) -> Option<Timestamp> {
        self.catch_up.lock().horizon()
    }

    fn note(&self, archive: &PublicKey, progress: &Progress) {
        let mut catch_up = self.catch_up.lock();
        let (before, now) = (catch_up.horizon(), Instant::now());
        match *progress {
            Progress::Ended(reach) => catch_up.handle_end(archive, reach, now),
            Progress::Failed => catch_up.handle_failure(archive, now),
            Progress::More | Progress::Stalled | Progress::Refused => catch_up.handle_answer(archive),
        }
        let horizon = catch_up.horizon();
        self.horizon.set(horizon.map_or(0, |horizon| horizon.0.div_ceil(1_000_000) as i64));
        if let (None, Some(horizon)) = (before, horizon) {
            tracing::warn!(%horizon, "no archive has shown a whole history yet, so credits may be missing");
        }
        if catch_up.is_done(now) {
            self.monitor.set_ready();
        } else if horizon.is_some() && self.monitor.readiness().is_err() {
            self.monitor.set_not_ready("an archive has lost history, so it is waiting for another's feed");
        }
    }

    async fn fetch(&self, archive: &ServiceInfo, query: FeedQuery) -> Result<FeedPage, CallError> {
        let request = self.http.get(format!("{}/v1/banks/{}/feed", archive.http, self.bank.index));
        let page: FeedPage = call(request.query(&query), PATIENCE).await?;
        let too_long = || CallError::Malformed("its cursor is too long".to_owned());
        (page.cursor.len() <= MAX_CURSOR_BYTES).then_some(page).ok_or_else(too_long)
    }

    /// Verifies and saves a page, and gives it back unless it proves nothing.
    async fn take(&self, archive: &ServiceInfo, page: FeedPage) -> Result<Option<FeedPage>, Error> {
        let (this, archive) = (self.clone(), archive.clone());
        let take = move || match page.verify(&this.bank.network) {
            Ok(feed) => {
                this.credited.inc_by(this.bank.take_feed(&archive.link_key, &feed, &page.cursor)? as u64);
                Ok(Some(page))
            }
            Err(error) => {
                tracing::warn!(archive = archive.name, %error, "an archive's feed does not verify");
                this.bad_pages.inc();
                Ok(None)
            }
        };
        spawn_blocking(take).await.map_err(std::io::Error::other)?
    }
}
