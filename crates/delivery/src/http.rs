//! The public API. Its types are in `tallyline_api::delivery`.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use axum::routing::get;
use futures_util::stream;
use parking_lot::Mutex;
use tallyline_api::archive::KEEP_ALIVE;
use tallyline_api::delivery::{Audience, Binary, Page, StreamQuery, wanted};
use tallyline_protocol::{Account, BankIndex, Network, PublicKey};
use tallyline_service::Problem;
use tokio::time::{Instant, Sleep, sleep, sleep_until};
use utoipa::OpenApi;

use crate::hedging::{Peers, report_pause};
use crate::metrics::{Counted, Metrics};
use crate::shelf::{Carries, Cursor, Reading, Shelf};

/// Ids only check another node's work, so they are gathered until the first is this old.
const IDS_GATHERED: Duration = Duration::from_millis(400);
/// None is sent sooner. Otherwise a short stall of the other node would send all its tills here at once, each with three new connections.
const IDS_LEAST_AGE: Duration = Duration::from_millis(200);
/// A node that is short of time holds ids back for so many times its lag. That leaves the time to proofs, and it draws no tills from
/// another node that is as late as itself.
const IDS_WAIT_LAGS: u32 = 20;
const LONGEST_IDS_WAIT: Duration = Duration::from_secs(4);
/// A busy shop's receipts are gathered, since a write costs more than its bytes.
const TILL_PAUSE: Duration = Duration::from_millis(5);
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
    paths(
        follow_account,
        account_receipts,
        follow_bank,
        bank_receipts,
        follow_parcels,
        crate::expiries::expiries
    )
)]
struct Api;

#[derive(Clone)]
struct Node {
    network: Arc<Network>,
    shelf: Arc<Shelf>,
    peers: Arc<Mutex<Peers>>,
    metrics: Arc<Metrics>,
}

struct Stream {
    reading: Reading,
    node: Node,
    /// The place of the node that sends this till its proofs, if that is another.
    lead: Option<usize>,
    is_over: bool,
    pace: Pace,
    audience: Audience,
    /// When the last page was made, unless the next is due at once.
    level_at: Option<Instant>,
    /// When the next is to be made, if there is news for it.
    due_at: Option<Instant>,
    /// Putting a timer off takes no lock, and setting a new one for each page would.
    keep_alive: Pin<Box<Sleep>>,
    _open: Option<Counted>,
}

/// When news is sent, unless the last page was full.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    /// As soon as the last page is this old.
    Prompt(Duration),
    /// Once it has gathered, and another node has had time to prove it.
    Checking,
}

pub(crate) fn routes(
    network: Arc<Network>,
    shelf: Arc<Shelf>,
    peers: Arc<Mutex<Peers>>,
    metrics: Arc<Metrics>,
) -> Router {
    let monitor = metrics.monitor.router();
    Router::new()
        .route("/v1/accounts/{account}/receipts", get(follow_account).post(account_receipts))
        .route("/v1/banks/{bank}/receipts", get(follow_bank).post(bank_receipts))
        .route("/v1/parcels", get(follow_parcels))
        .with_state(Node { network, shelf, peers, metrics })
        .merge(monitor)
        .merge(tallyline_service::http::openapi(Api::openapi()))
}

/// The payments that others make to an account, each as it is confirmed, as an endless run of pages. The first page comes at
/// once, and another at least every 5 s.
#[utoipa::path(get, path = "/v1/accounts/{account}/receipts",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), StreamQuery),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = 202, body = Binary, content_type = "application/vnd.tallyline.pages",
            description = "The archives are late in judging the pass. One empty page comes, and the rest only once the pass holds."),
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

/// The id of the first payment of each parcel that this node has sent out. The other nodes follow it, and send the receipts with
/// which this one is late.
#[utoipa::path(get, path = "/v1/parcels",
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn follow_parcels(State(node): State<Node>) -> Response {
    let pace = Pace::Prompt(report_pause(&node.network));
    node.stream(Audience::Nodes, None, Carries::Ids { lead: None }, pace)
}

/// The receipts of some payments to an account. The body is up to 1,024 ids, end to end. Ask again for those that did not fit.
#[utoipa::path(post, path = "/v1/accounts/{account}/receipts",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$")),
    request_body(content = Option<Binary>, content_type = "application/octet-stream"),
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
    request_body(content = Option<Binary>, content_type = "application/octet-stream"),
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
        if !query.ids {
            return Ok(self.stream(audience, cursor, Carries::Proofs, Pace::Prompt(pause)));
        }
        // An unknown lead is no error, since the client's network file may list a node that this one's does not.
        let key = query.lead.and_then(|key| key.parse::<PublicKey>().ok());
        let lead = self.network.file().delivery.iter().position(|node| Some(node.link_key) == key);
        if self.is_no_check_on(lead) {
            return Err(Problem::unavailable("not_ready", "this node is as late as the lead; take the next"));
        }
        Ok(self.stream(audience, cursor, Carries::Ids { lead }, Pace::Checking))
    }

    fn stream(self, audience: Audience, cursor: Option<Cursor>, carries: Carries, pace: Pace) -> Response {
        let stream = Stream {
            reading: self.shelf.read(audience, cursor, carries, Instant::now().into_std()),
            pace,
            audience,
            level_at: None,
            due_at: None,
            keep_alive: Box::pin(sleep(KEEP_ALIVE)),
            _open: (audience != Audience::Nodes).then(|| Counted::new(&self.metrics.streams)),
            lead: carries.lead(),
            is_over: false,
            node: self,
        };
        Page::stream(stream::unfold(stream, async |mut stream| Some((stream.next().await?, stream))))
    }

    fn is_no_check_on(&self, lead: Option<usize>) -> bool {
        lead.is_some_and(|lead| self.peers.lock().are_both_late(lead))
    }

    fn fetch(self, audience: Audience, ids: &[u8]) -> Result<Page, Problem> {
        self.metrics.fetches.inc();
        let ids = wanted(ids)?;
        if let Some(missed) = ids.first().and_then(|id| self.shelf.missed(audience, id)) {
            let node = &self.network.file().delivery[missed.lead].name;
            if self.peers.lock().handle_fetch(missed, Instant::now().into_std()) {
                tracing::warn!(node, "a crowd of tills lacks receipts from another delivery node");
                self.metrics.exoduses.inc();
            }
        }
        Ok(count(&self.metrics, self.shelf.fetch(audience, &ids)))
    }
}

impl Stream {
    /// `None` ends the stream of a node that has stopped hearing, or is as late as the lead, so that its client goes to another.
    async fn next(&mut self) -> Option<Page> {
        if self.is_over {
            return None;
        }
        let page = loop {
            let Some(level_at) = self.level_at else { break self.page() };
            if self.due_at.take_if(|due_at| *due_at <= Instant::now()).is_some() {
                let page = self.page();
                if page.gap || !page.is_empty() {
                    break page;
                }
            }
            tokio::select! {
                biased;
                () = self.reading.news(), if self.due_at.is_none() => {
                    if self.node.is_no_check_on(self.lead) {
                        self.node.metrics.sent_on.inc();
                        self.is_over = true;
                        // That there is more tells the till not to pause before it connects elsewhere.
                        let page = Page { more: true, ..self.page() };
                        return Some(count(&self.node.metrics, page));
                    }
                    self.due_at = Some(self.due_after(level_at));
                }
                () = self.reading.hedge_due() => {
                    let page = self.reading.hedges();
                    if !page.is_empty() {
                        self.node.metrics.receipts_hedged.inc_by(receipts(&page));
                        return Some(page);
                    }
                }
                () = async { sleep_until(self.due_at.unwrap_or(level_at)).await }, if self.due_at.is_some() => {}
                () = &mut self.keep_alive, if self.due_at.is_none() => {
                    self.node.metrics.monitor.readiness().ok()?;
                    break self.page();
                }
            }
        };
        let now = Instant::now();
        self.level_at = (!page.more).then_some(now);
        self.keep_alive.as_mut().reset(now + KEEP_ALIVE);
        Some(if self.audience == Audience::Nodes { page } else { count(&self.node.metrics, page) })
    }

    fn due_after(&self, level_at: Instant) -> Instant {
        match self.pace {
            Pace::Prompt(pause) => level_at + pause,
            Pace::Checking => {
                self.reading.left_since.map_or_else(Instant::now, Instant::from_std)
                    + (IDS_WAIT_LAGS * self.node.metrics.serious_lag()).clamp(IDS_GATHERED, LONGEST_IDS_WAIT)
            }
        }
    }

    fn page(&mut self) -> Page {
        let (now, is_checking) = (Instant::now().into_std(), self.pace == Pace::Checking);
        let (page, heard) = self.reading.page(now.checked_sub(IDS_LEAST_AGE).filter(|_| is_checking));
        if let (Some(heard), Audience::Account(_), false) = (heard, self.audience, page.parcels.is_empty())
            && self.node.metrics.receipts_sent.get().is_multiple_of(TIMED_ONE_IN)
        {
            self.node.metrics.send.observe(now.duration_since(heard).as_secs_f64());
        }
        page
    }
}

fn receipts(page: &Page) -> u64 {
    page.parcels.iter().map(|parcel| parcel.payments.len() as u64).sum()
}

fn count(metrics: &Metrics, page: Page) -> Page {
    metrics.receipts_sent.inc_by(receipts(&page));
    metrics.ids_sent.inc_by(page.ids.len() as u64);
    metrics.gaps.inc_by(page.gap.into());
    page
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Bundle, PROMISED, Parcel, PaymentId, wire};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_payment_is_named_between_200_and_400_ms_after_it_was_heard() {
        let (sample, shelf) = (Sample::new(1, 6), Arc::new(Shelf::new(1 << 20)));
        let node = Node {
            network: sample.network.clone().into(),
            shelf: shelf.clone(),
            peers: Mutex::new(Peers::new(0..0)).into(),
            metrics: Metrics::new().into(),
        };
        let till = Audience::Account(sample.account(1));
        let answer = node.stream(till, None, Carries::Ids { lead: None }, Pace::Checking);
        let named = answer.into_body().into_data_stream().flat_map(|frame| {
            let page: Page = wire::decode(&frame.unwrap()[4..]).unwrap();
            stream::iter(vec![Instant::now(); page.ids.len()])
        });
        let pay = async |number: u64| {
            sleep(Duration::from_millis(number * number % 311)).await;
            let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, number, 1)]);
            let parcel = Parcel::new(&sample.batch(&bundle), bundle.payments());
            shelf.add(parcel.clone(), &parcel.verify(&sample.network).unwrap(), Instant::now().into_std());
            Instant::now()
        };
        let (heard, named): (Vec<_>, Vec<_>) =
            tokio::join!(stream::iter(0..200).then(&pay).collect(), named.take(200).collect());
        for age_ms in heard.into_iter().zip(named).map(|(heard, named)| (named - heard).as_millis()) {
            assert!((200..=400).contains(&age_ms), "{age_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_node_sends_on_the_tills_of_a_late_lead_and_keeps_the_others() {
        let (sample, shelf) = (Sample::new(1, 6), Arc::new(Shelf::new(1 << 20)));
        let (mut peers, began) = (Peers::new(1..3), Instant::now().into_std());
        let parcels = Vec::from_iter((0..100).map(|it| PaymentId([it; 32])));
        peers.handle_report(1, parcels.clone(), began);
        peers.handle_own(parcels, began + PROMISED, Duration::ZERO);
        let (network, metrics) = (sample.network.clone().into(), Metrics::new().into());
        let node = Node { network, shelf: shelf.clone(), peers: Mutex::new(peers).into(), metrics };
        let till = Audience::Account(sample.account(1));
        let [kept, sent_on] = [1, 2].map(|lead| {
            let answer = node.clone().stream(till, None, Carries::Ids { lead: Some(lead) }, Pace::Checking);
            let pages = answer.into_body().into_data_stream().take(3);
            pages.map(|frame| wire::decode::<Page>(&frame.unwrap()[4..]).unwrap().more).collect::<Vec<_>>()
        });
        let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]);
        let parcel = Parcel::new(&sample.batch(&bundle), bundle.payments());
        shelf.add(parcel.clone(), &parcel.verify(&sample.network).unwrap(), began);
        node.metrics.monitor.set_ready();
        assert_eq!(tokio::join!(kept, sent_on), (vec![false; 3], vec![false, true]));
    }
}
