//! The public API. Its types are in `tallyline_service::api::delivery`.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use axum::routing::get;
use futures_util::stream;
use tallyline_protocol::{Account, BankIndex};
use tallyline_service::Problem;
use tallyline_service::api::archive::KEEP_ALIVE;
use tallyline_service::api::delivery::{Audience, Binary, Page, StreamQuery, wanted};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::OpenApi;

use crate::metrics::{Counted, Metrics};
use crate::shelf::{Reading, Shelf};

/// Ids only check another node's work, so they are gathered for this long.
const IDS_GATHERED: Duration = Duration::from_millis(350);
/// None is sent sooner. Otherwise a short stall of the other node would send all its tills here at once, each with three new connections.
const IDS_LEAST_AGE: Duration = Duration::from_millis(200);
/// A node that is short of time holds ids back for so many times its lag. That leaves the time to proofs, and it draws no tills from
/// another node that is as late as itself.
const IDS_WAIT_LAGS: u32 = 20;
const LONGEST_IDS_WAIT: Duration = Duration::from_secs(4);
/// A lag below this is only the machine's jitter.
const SLIGHT_LAG: Duration = Duration::from_millis(40);
/// A busy shop's receipts are gathered, since a write costs more than its bytes.
const TILL_PAUSE: Duration = Duration::from_millis(10);
/// One page in so many is timed.
const TIMED_ONE_IN: u64 = 16;
/// A bank checks a page's signatures in batches and syncs its disks once for it, so its receipts are gathered for longer.
const BANK_PAUSE: Duration = Duration::from_millis(100);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tallyline delivery node",
        description = "A delivery node is untrusted. Check the receipts that it serves, and ask the archives whether any is missing."
    ),
    paths(follow_account, account_receipts, follow_bank, bank_receipts)
)]
struct Api;

#[derive(Clone)]
struct Node {
    shelf: Arc<Shelf>,
    metrics: Arc<Metrics>,
}

struct Stream {
    reading: Reading,
    metrics: Arc<Metrics>,
    /// The least time between two pages of proofs, unless the first was full.
    pause: Duration,
    only_ids: bool,
    is_timed: bool,
    /// When the last page was made, unless the next is due at once.
    level_at: Option<Instant>,
    _open: Counted,
}

pub(crate) fn routes(shelf: Arc<Shelf>, metrics: Arc<Metrics>) -> Router {
    let monitor = metrics.monitor.router();
    Router::new()
        .route("/v1/accounts/{account}/receipts", get(follow_account).post(account_receipts))
        .route("/v1/banks/{bank}/receipts", get(follow_bank).post(bank_receipts))
        .with_state(Node { shelf, metrics })
        .merge(monitor)
        .merge(tallyline_service::http::openapi(Api::openapi()))
}

/// The payments that others make to an account, each as it is confirmed, as an endless run of pages. The first page comes at
/// once, and another at least every 15 s.
#[utoipa::path(get, path = "/v1/accounts/{account}/receipts",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), StreamQuery),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn follow_account(
    State(node): State<Node>,
    Path(account): Path<Account>,
    Query(query): Query<StreamQuery>,
) -> Result<Response, Problem> {
    node.follow(Audience::Account(account), query, TILL_PAUSE)
}

/// The same for payments from or to a bank's accounts.
#[utoipa::path(get, path = "/v1/banks/{bank}/receipts", params(("bank" = u16, Path, maximum = 65535), StreamQuery),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn follow_bank(
    State(node): State<Node>,
    Path(bank): Path<u16>,
    Query(query): Query<StreamQuery>,
) -> Result<Response, Problem> {
    node.follow(Audience::Bank(BankIndex(bank)), query, BANK_PAUSE)
}

/// The receipts of some payments to an account. The body is up to 1,024 ids, end to end. Ask again for those that did not fit.
#[utoipa::path(post, path = "/v1/accounts/{account}/receipts",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$")),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn account_receipts(
    State(node): State<Node>,
    Path(account): Path<Account>,
    ids: Bytes,
) -> Result<Page, Problem> {
    node.fetch(Audience::Account(account), &ids)
}

/// The same for payments from or to a bank's accounts.
#[utoipa::path(post, path = "/v1/banks/{bank}/receipts", params(("bank" = u16, Path, maximum = 65535)),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn bank_receipts(State(node): State<Node>, Path(bank): Path<u16>, ids: Bytes) -> Result<Page, Problem> {
    node.fetch(Audience::Bank(BankIndex(bank)), &ids)
}

impl Node {
    fn follow(self, audience: Audience, query: StreamQuery, pause: Duration) -> Result<Response, Problem> {
        let cursor = query.cursor.filter(|text| !text.is_empty()).map(|text| text.parse()).transpose();
        let cursor = cursor
            .map_err(|why| Problem::bad_request("malformed", format!("the cursor is malformed: {why}")))?;
        self.metrics.monitor.readiness().map_err(|reason| Problem::unavailable("not_ready", reason))?;
        self.metrics.streams_opened.inc();
        let stream = Stream {
            reading: self.shelf.read(audience, cursor, query.ids, Instant::now().into_std()),
            pause,
            is_timed: !query.ids && matches!(audience, Audience::Account(_)),
            only_ids: query.ids,
            level_at: None,
            _open: Counted::new(&self.metrics.streams),
            metrics: self.metrics,
        };
        Ok(Page::stream(stream::unfold(stream, async |mut stream| Some((stream.next().await?, stream)))))
    }

    fn fetch(self, audience: Audience, ids: &[u8]) -> Result<Page, Problem> {
        self.metrics.fetches.inc();
        Ok(count(&self.metrics, self.shelf.fetch(audience, &wanted(ids)?)))
    }
}

impl Stream {
    /// `None` ends the stream of a node that has stopped hearing, so that its client goes to another.
    async fn next(&mut self) -> Option<Page> {
        let page = loop {
            let Some(level_at) = self.level_at else { break self.page() };
            if timeout_at(level_at + KEEP_ALIVE, self.reading.news()).await.is_err() {
                self.metrics.monitor.readiness().ok()?;
                break self.page();
            }
            let wait = if self.only_ids {
                let lag = self.metrics.lag().saturating_sub(SLIGHT_LAG);
                (IDS_WAIT_LAGS * lag).clamp(IDS_GATHERED, LONGEST_IDS_WAIT)
            } else {
                self.pause.saturating_sub(level_at.elapsed())
            };
            if !wait.is_zero() {
                sleep(wait).await;
            }
            let page = self.page();
            if page.gap || !page.is_empty() {
                break page;
            }
        };
        self.level_at = (!page.more).then(Instant::now);
        Some(count(&self.metrics, page))
    }

    fn page(&mut self) -> Page {
        let now = Instant::now().into_std();
        let (page, heard) = self.reading.page(now.checked_sub(IDS_LEAST_AGE).filter(|_| self.only_ids));
        if let Some(heard) =
            heard.filter(|_| self.is_timed && self.metrics.receipts_sent.get().is_multiple_of(TIMED_ONE_IN))
        {
            self.metrics.send.observe(now.duration_since(heard).as_secs_f64());
        }
        page
    }
}

fn count(metrics: &Metrics, page: Page) -> Page {
    metrics.receipts_sent.inc_by(page.parcels.iter().map(|parcel| parcel.payments.len() as u64).sum());
    metrics.ids_sent.inc_by(page.ids.len() as u64);
    metrics.gaps.inc_by(page.gap.into());
    page
}
