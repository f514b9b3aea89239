//! Fetching and verifying the pages of one archive's feed.

use std::sync::Arc;
use std::time::Duration;

use tallyline_api::archive::{Feed, FeedError, FeedPage, FeedQuery, MAX_CURSOR_BYTES, MAX_FEED_PAGE_BYTES};
use tallyline_protocol::ServiceInfo;
use tallyline_service::client::{self, CallError};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::bookmark::{Bookmark, Progress};
use super::catch_up::Kind;
use super::stopwatch::{Start, Stopwatch};
use crate::bank::Bank;

/// Enough for the largest page on a slow line.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// Ids only check another source's work, so they are asked for no more often than this.
const IDS_EVERY: Duration = Duration::from_millis(200);
/// Enough pages of ids for the time that a late payment is waited for.
const IDS_AHEAD: usize = 4;

/// One feed of one archive.
#[derive(Clone)]
pub struct Pages {
    pub archive: ServiceInfo,
    pub kind: Kind,
    bank: Arc<Bank>,
    http: reqwest::Client,
    /// Held while a page is checked. That goes on even if its cursor is dropped, which the archive can bring about.
    at_work: Arc<Mutex<()>>,
}

/// A page, what it proves, and what is wrong with the rest.
pub struct Checked {
    pub page: FeedPage,
    pub feed: Feed,
    pub errors: Vec<FeedError>,
}

/// Pages, one after another, up to the first error.
pub struct ReadAhead<Page> {
    pages: mpsc::Receiver<Result<Page, CallError>>,
    _task: AbortOnDropHandle<()>,
}

impl Pages {
    pub fn new(bank: Arc<Bank>, http: reqwest::Client, archive: ServiceInfo, kind: Kind) -> Self {
        Self { archive, kind, bank, http, at_work: Arc::default() }
    }

    /// The name under which the feed's cursor is saved.
    pub fn name(&self) -> String {
        self.name_of(self.kind)
    }

    fn name_of(&self, kind: Kind) -> String {
        format!("{}/{}", self.archive.link_key, kind.route())
    }

    pub async fn fetch(&self, query: &FeedQuery) -> Result<FeedPage, CallError> {
        let mut query = query.clone();
        // A poll saves no cursor, and has a read waiting.
        if self.kind == Kind::Credits && !query.fresh {
            query.exceptions = self.bank.cursor(self.name_of(Kind::Exceptions)).await.ok().flatten();
        }
        let url = format!("{}/v1/banks/{}/{}", self.archive.http, self.bank.index, self.kind.route());
        let answer = self.bank.passes.open(self.http.get(url).query(&query).timeout(REQUEST_TIMEOUT)).await?;
        let page: FeedPage = client::read(answer, MAX_FEED_PAGE_BYTES).await?;
        let too_long = || CallError::Malformed("its cursor is too long".to_owned());
        (page.cursor.len() <= MAX_CURSOR_BYTES).then_some(page).ok_or_else(too_long)
    }

    /// Begins to check a page, once the last has been checked.
    pub async fn check(&self, page: FeedPage) -> JoinHandle<Checked> {
        let (network, turn) = (self.bank.network.clone(), self.at_work.clone().lock_owned().await);
        spawn_blocking(move || {
            let ((feed, errors), _turn) = (page.verify_each(&network), turn);
            Checked { page, feed, errors }
        })
    }

    /// Pages of ids, each with the time when it came. So the wait for one late payment does not put off the next one's.
    pub fn name_ahead(&self, mut bookmark: Bookmark, stopwatch: Stopwatch) -> ReadAhead<(FeedPage, Start)> {
        let (this, (ready, pages)) = (self.clone(), mpsc::channel(IDS_AHEAD));
        let task = tokio::spawn(async move {
            while let Ok(place) = ready.reserve().await {
                let asked_at = Instant::now();
                let page = match this.fetch(&FeedQuery { ids: true, ..bookmark.query() }).await {
                    Ok(page) => page,
                    Err(error) => return place.send(Err(error)),
                };
                let progress = bookmark.handle_page(&page);
                place.send(Ok((page, stopwatch.start())));
                if progress != Progress::More {
                    sleep_until(asked_at + IDS_EVERY).await;
                }
            }
        });
        ReadAhead { pages, _task: AbortOnDropHandle::new(task) }
    }

    /// Whole pages, up to the feed's end. One is fetched while the last is checked and the one before it is saved.
    pub fn read_ahead(&self, mut query: FeedQuery) -> ReadAhead<JoinHandle<Checked>> {
        let (this, (ready, pages)) = (self.clone(), mpsc::channel(1));
        let task = tokio::spawn(async move {
            loop {
                let page = match this.fetch(&query).await {
                    Ok(page) => page,
                    Err(error) => return ready.send(Err(error)).await.unwrap_or_default(),
                };
                let goes_on = page.more && query.cursor.replace(page.cursor.clone()) != query.cursor;
                if ready.send(Ok(this.check(page).await)).await.is_err() || !goes_on {
                    return;
                }
            }
        });
        ReadAhead { pages, _task: AbortOnDropHandle::new(task) }
    }
}

impl<Page> ReadAhead<Page> {
    /// How many have come, and not been taken.
    pub fn waiting(&self) -> usize {
        self.pages.len()
    }

    pub async fn next(&mut self) -> Result<Page, CallError> {
        self.pages.recv().await.unwrap_or(Err(CallError::Silent))
    }
}
