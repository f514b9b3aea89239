//! The public API. Its JSON is in `tallyline_api::archive`.
//!
//! An archive that is not ready may give what proves itself, but never says that something is missing or that a list has ended.
//! Each read gives a [`Finding`], which a handler cannot use without choosing between those. The tests in `behind.rs` hold every
//! route in [`Api`] to that.
//!
//! A ready archive may still be seconds behind. So a list says how far it reaches and whether it is `fresh`, and a 404 about a payment or a
//! bundle goes through [`Frontend::deny_only_when_fresh`].
//!
//! After a start it *lacks* a log until it has reached that validator, and holds all that the validator had then. Meanwhile:
//!
//! - An undecided payment from before the start is `catching_up`, if an unheard validator or archive could make it final, or if it
//!   is a transfer that β more noes would kill. A list that may lack such a payment, or shows it as undecided, has a `horizon`.
//! - An unseen id is `catching_up` until the other archives are copied, and then `unknown_payment` with `unheard` and a `horizon`.
//! - A bank's exceptions have a `horizon` until it has every log, has copied the others, and has no such transfer of that bank's.
//! - Evidence and amendments are `catching_up` until it has heard the other archives, but it gives any amendment that it holds.
//!
//! Only the first of these waits for a minority of the archives that is down.

mod accounts;
mod amendments;
mod banks;
mod handed_in;
mod held;
mod lines;
mod logs;
mod outage;
mod passes;
mod payments;
mod receipts;
mod requests;
mod turns;

use std::fmt::Display;
use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{ConnectInfo, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{Html, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Serialize;
use tallyline_api::archive::Status;
use tallyline_api::gateway::NetworkDescription;
use tallyline_gateway::LastResort;
use tallyline_protocol::{Retry, SecretKey};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, Problem, SystemClock, doors};
use utoipa::OpenApi;

use crate::completeness::Finding;
use crate::frontend::{CLIENT, Frontend};
use crate::query::HistoryCursor;

/// One file with no outside assets, built from `explorer/src` and committed.
const EXPLORER: &str = include_str!("../../../../explorer/dist/index.html");

const DEFAULT_PAGE: u32 = 50;
const MAX_PAGE: u32 = 500;
/// The longest that a request is held. It is less than a proxy waits for an answer.
const MAX_WAIT_MS: u32 = 25_000;

type Answer<T> = Result<T, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tallyline archive",
        description = "An archive is untrusted. Check the proofs that it serves. On a closed network, terms are \
                       shown only with a pass, sent as `Authorization: Bearer` or as `?pass=`."
    ),
    paths(
        status,
        outage::word,
        network,
        passes::check,
        passes::check_each,
        payments::search,
        payments::status,
        payments::receipt,
        payments::death,
        payments::votes,
        payments::endorsement,
        payments::lookup,
        payments::import,
        handed_in::take,
        accounts::history,
        accounts::incoming,
        receipts::follow,
        receipts::of_account,
        receipts::of_bank,
        lines::settled,
        lines::old_receipts,
        lines::import,
        requests::expiry,
        requests::expiries,
        banks::feed,
        banks::exceptions,
        banks::survey,
        banks::positions,
        amendments::list,
        amendments::newest,
        amendments::publish,
        logs::bundle,
        logs::log,
        logs::evidence,
    )
)]
struct Api;

pub(crate) fn routes(
    frontend: Frontend,
    amendments: Amendments,
    identity: SecretKey,
    last_resort: &LastResort,
) -> Router {
    let monitor = frontend.metrics.monitor.router();
    let identity = Arc::new(identity);
    let keeper = passes::Revocations::new(frontend.clone(), amendments.clone());
    let routes = Router::new()
        .route("/", get(async || Html(EXPLORER)))
        .route("/v1/status", get(status))
        .route("/v1/outage", get(outage::word).layer(Extension(identity.clone())))
        // A wallet uses HEAD to see whether it can send payments here.
        .route("/v1/network", get(network).head(async || ()))
        .route("/v1/pass", get(passes::check))
        .route("/v1/passes", post(passes::check_each).layer(Extension(keeper.clone())))
        .route("/v1/payments", get(payments::search))
        .route("/v1/payments/lookup", post(payments::lookup))
        .route("/v1/payments/{id}", get(payments::status))
        .route("/v1/payments/{id}/receipt", get(payments::receipt))
        .route("/v1/payments/{id}/death", get(payments::death))
        .route("/v1/payments/{id}/votes", get(payments::votes))
        .route("/v1/payments/{id}/endorsement", get(payments::endorsement))
        .route("/v1/receipts", post(payments::import))
        .route("/v1/parcels", post(handed_in::take).layer(Extension(handed_in::Desk::default())))
        .route("/v1/accounts/{account}/payments", get(accounts::history))
        .route("/v1/accounts/{account}/incoming", get(accounts::incoming))
        .route("/v1/accounts/{account}/receipts", get(receipts::follow).post(receipts::of_account))
        .route("/v1/banks/{bank}/receipts", post(receipts::of_bank))
        .route("/v1/accounts/{account}/settled", get(lines::settled))
        .route("/v1/accounts/{account}/old-receipts", get(lines::old_receipts))
        .route("/v1/releases", post(lines::import))
        .route("/v1/expiry", get(requests::expiry).layer(Extension(identity.clone())))
        .route("/v1/expiries", post(requests::expiries).layer(Extension(identity)))
        .route("/v1/banks/{bank}/feed", get(banks::feed))
        .route("/v1/banks/{bank}/exceptions", get(banks::exceptions))
        .route("/v1/banks/{bank}/survey", post(banks::survey))
        .route("/v1/positions", get(banks::positions))
        .route("/v1/amendments", get(amendments::list).post(amendments::publish))
        .route("/v1/amendments/{topic}", get(amendments::newest))
        .route("/v1/bundles/{root}", get(logs::bundle))
        .route("/v1/validators/{index}/log", get(logs::log))
        .route("/v1/evidence", get(logs::evidence))
        .with_state(frontend)
        .layer(middleware::from_fn(name_the_client))
        .layer(Extension(amendments))
        .layer(Extension(turns::Turns::default()))
        .merge(last_resort.routes.clone())
        .merge(monitor)
        .merge(tallyline_service::http::openapi(Api::openapi().merge_from(LastResort::openapi())));
    doors::guard(routes, doors::ARCHIVE, keeper)
}

async fn name_the_client(
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    CLIENT.scope(tallyline_link::source(client.ip()), next.run(request)).await
}

/// How far the archive has caught up, and how each validator is doing.
#[utoipa::path(get, path = "/v1/status", operation_id = "archive_status",
    responses((status = 200, body = Status), (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn status(State(frontend): State<Frontend>) -> Json<Status> {
    Json(frontend.metrics.status(&frontend.store, SystemClock.now()))
}

/// The network file. A client that has no copy of its own is trusting this archive. While it may lack an amendment, its
/// `catching_up` has the file under `held`.
#[utoipa::path(get, path = "/v1/network",
    responses((status = 200, body = NetworkDescription), (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn network(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
) -> Answer<Json<NetworkDescription>> {
    whole_or_held(
        amendments::network(&frontend, &amendments).map(|network| NetworkDescription::from(&*network)),
    )
}

fn parse<T: FromStr<Err: Display>>(what: &str, text: &str) -> Answer<T> {
    text.parse()
        .map_err(|error| Problem::bad_request("malformed", format!("the {what} is malformed: {error}")))
}

fn page_size(limit: Option<u32>) -> usize {
    limit.unwrap_or(DEFAULT_PAGE).clamp(1, MAX_PAGE) as usize
}

/// No cursor is the beginning.
fn parse_cursor<T: FromStr<Err: Display> + Default>(text: Option<&str>) -> Answer<T> {
    text.filter(|text| !text.is_empty()).map_or_else(|| Ok(T::default()), |text| parse("cursor", text))
}

/// For a list of incoming payments, whose order is the journal's.
fn check_cursor(frontend: &Frontend, cursor: HistoryCursor) -> Answer<()> {
    let detail = "the cursor is not from this archive's journal, which may have been replaced; start again without one";
    let fits =
        frontend.recollect(|store| cursor.fits(&store.summary.read().runs)).whole_unless(|&fits| fits)?;
    fits.then_some(()).ok_or_else(|| Problem::bad_request("malformed", detail))
}

/// For an answer that is of use even if there may be more, or newer.
fn whole_or_held<T: Serialize>(found: Finding<T>) -> Answer<Json<T>> {
    let (held, completeness) = found.partial();
    completeness.map_err(|behind| behind.with("held", &held)).map(|()| Json(held))
}

fn unprocessable(code: &str, detail: impl Display) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, code, Retry::No, detail)
}

/// The time for which a request may be held until its answer is final.
struct Wait {
    began: Instant,
    limit: Duration,
}

impl Wait {
    const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
    const LONGEST_PAUSE: Duration = Duration::from_millis(250);

    fn new(wait_ms: Option<u32>) -> Self {
        Self::up_to(Duration::from_millis(wait_ms.unwrap_or(0).min(MAX_WAIT_MS).into()))
    }

    fn up_to(limit: Duration) -> Self {
        Self { began: Instant::now(), limit }
    }

    /// Sleeps until the next look, unless the time is up. Looks get rarer, so that long waits cost little.
    async fn pause(&self) -> bool {
        let waited = self.began.elapsed();
        if waited < self.limit {
            tokio::time::sleep(
                (waited / 10).clamp(Self::SHORTEST_PAUSE, Self::LONGEST_PAUSE).min(self.limit - waited),
            )
            .await;
        }
        waited < self.limit
    }
}
