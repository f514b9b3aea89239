//! Fetching and verifying the pages of one archive's feed.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::ServiceInfo;
use tallyline_service::api::archive::{
    Feed, FeedError, FeedPage, FeedQuery, MAX_CURSOR_BYTES, MAX_FEED_PAGE_BYTES,
};
use tallyline_service::api::client::{self, CallError};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

use super::health::Kind;
use crate::bank::Bank;

/// Enough for the largest page on a slow line.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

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

/// Whole pages, one after another, up to the feed's end or the first error. One is fetched while the last is checked and the one
/// before it is saved.
pub struct ReadAhead {
    pages: mpsc::Receiver<Result<JoinHandle<Checked>, CallError>>,
    _task: AbortOnDropHandle<()>,
}

impl Pages {
    pub fn new(bank: Arc<Bank>, http: reqwest::Client, archive: ServiceInfo, kind: Kind) -> Self {
        Self { archive, kind, bank, http, at_work: Arc::default() }
    }

    pub async fn fetch(&self, query: &FeedQuery) -> Result<FeedPage, CallError> {
        let url = format!("{}/v1/banks/{}/{}", self.archive.http, self.bank.index, self.kind.route());
        let answer = self.bank.passes.open(self.http.get(url).query(query).timeout(REQUEST_TIMEOUT)).await?;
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

    pub fn read_ahead(&self, mut query: FeedQuery) -> ReadAhead {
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

impl ReadAhead {
    pub async fn next(&mut self) -> Result<JoinHandle<Checked>, CallError> {
        self.pages.recv().await.unwrap_or(Err(CallError::Silent))
    }
}
