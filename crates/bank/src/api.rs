//! The bank's HTTP API. An allowance is no secret, since every payment carries one; orders need the token.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Json, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use sha2::{Digest, Sha256};
use tallyline_protocol::{Account, Amount, Offset, PaymentId, PublicKey, Retry, Timestamp, VoidVotes, wire};
use tallyline_service::api::archive::Feed;
use tallyline_service::api::bank::{
    AccountState, CompleteQuery, CreditQuery, Deposit, Recovery, Release, THIS_IS_BANK,
};
use tallyline_service::{Problem, http};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{Modify, OpenApi};

use crate::Error;
use crate::bank::Bank;
use crate::feed::Follower;
use crate::ledger::{Order, Progress, Refused};
use crate::no_fields::NoFields;
use crate::turns::Turns;

const MAX_NAME_BYTES: usize = 64;
/// How many requests may be at the disk at once, each on a thread.
const MAX_AT_DISK: usize = 8;
/// How many orders may wait for a marker. Each new one rewrites the list.
const MAX_WAITING_ORDERS: usize = 1024;
/// How long an answer waits for its order's marker: for the one in flight, and then its own, even if that is split. Clients wait longer.
const ORDER_PATIENCE: Duration = Duration::from_secs(8);

struct Api {
    bank: Arc<Bank>,
    follower: Follower,
    /// Hashes are compared, so that the time taken says nothing about the token.
    token_hash: [u8; 32],
    at_disk: Arc<Semaphore>,
    /// Anyone may hand in votes, so they are checked one request at a time.
    checking: Turns,
    failures: mpsc::Sender<Error>,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Tallyline bank", description = "Accounts, deposits and allowances."),
    paths(state, credit, release, open, deposit, recovery, complete, skip),
    modifiers(&OperatorToken)
)]
struct Document;

struct OperatorToken;

impl Modify for OperatorToken {
    fn modify(&self, document: &mut utoipa::openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("operator", bearer);
    }
}

/// The routes. A failure of the disk is sent to `failures`, whose owner stops the bank.
pub fn router(bank: Arc<Bank>, follower: Follower, token: &str, failures: mpsc::Sender<Error>) -> Router {
    let (token_hash, at_disk) = (Sha256::digest(token).into(), Arc::new(Semaphore::new(MAX_AT_DISK)));
    let api = Arc::new(Api { bank, follower, token_hash, at_disk, checking: Turns::default(), failures });
    let authorize = axum::middleware::map_request_with_state(api.clone(), authorize);
    Router::new()
        .route("/v1/accounts/{account}", put(open).route_layer(authorize.clone()).merge(get(state)))
        .route("/v1/accounts/{account}/credits/{id}", get(credit))
        .route("/v1/accounts/{account}/releases", post(release))
        .route("/v1/accounts/{account}/deposits/{name}", put(deposit).route_layer(authorize.clone()))
        .route("/v1/recovery", get(recovery).route_layer(authorize.clone()))
        .route("/v1/recovery/complete", post(complete).route_layer(authorize.clone()))
        .route("/v1/recovery/skip", post(skip).route_layer(authorize))
        .with_state(api)
        .merge(http::openapi(Document::openapi()))
}

/// An account's totals and its current allowance.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}",
    params(("account" = String, Path, description = "Its address", pattern = "^tl1[02-9ac-hj-np-z]{61}$")),
    responses(
        (status = 200, description = "The account", body = AccountState),
        (status = "default", description = "`malformed`, `unknown_account` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn state(
    State(api): State<Arc<Api>>,
    Path(account): Path<String>,
) -> Result<Json<AccountState>, Problem> {
    let key = api.key_of(&account)?;
    api.check_caught_up()?;
    api.check_not_missing(key).await?;
    api.state(key).await
}

/// The account, with an allowance that includes one payment to it.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/credits/{id}",
    params(
        ("account" = String, Path, description = "Its address", pattern = "^tl1[02-9ac-hj-np-z]{61}$"),
        ("id" = String, Path, description = "The payment's id", pattern = "^[0-9a-fA-F]{64}$"),
        CreditQuery,
    ),
    responses(
        (status = 200, description = "The payment has been credited to the account", body = AccountState),
        (status = "default", description = "`malformed`, `unknown_account`, `not_credited` (with a `horizon` if credits may be missing) or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn credit(
    State(api): State<Arc<Api>>,
    Path((account, id)): Path<(String, PaymentId)>,
    Query(CreditQuery { issued_at }): Query<CreditQuery>,
) -> Result<Json<AccountState>, Problem> {
    let key = api.key_of(&account)?;
    api.check_caught_up()?;
    api.check_not_missing(key).await?;
    // Read first, since the books can only gain on them.
    let (horizon, absent) = (api.follower.horizon(), api.check_complete());
    if !api.at_disk(move |bank| bank.is_credited(key, &(issued_at, id))).await? {
        absent?;
        return Err(not_credited(horizon));
    }
    api.state(key).await
}

/// It has the same `horizon` as the account's totals.
fn not_credited(horizon: Option<Timestamp>) -> Problem {
    let problem = |detail| Problem::new(StatusCode::NOT_FOUND, "not_credited", Retry::Later, detail);
    let Some(horizon) = horizon else { return problem("that payment has not been credited to this account") };
    problem("the books show no such credit, but the bank is catching up, and may lack any that was issued by `horizon`")
        .with("horizon", horizon)
}

/// Counts votes for a cancel or a dead payment, as if a feed had brought them. It is durable before the answer.
///
/// A feed lacks the votes that a liar keeps out of its log, and those that the archives have lost. A point is released once,
/// however often and from wherever its votes come.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/releases",
    params(("account" = String, Path, description = "Its address", pattern = "^tl1[02-9ac-hj-np-z]{61}$")),
    request_body = Release,
    responses(
        (status = 200, description = "The votes have been counted, now or earlier", body = AccountState),
        (status = "default", description = "`malformed`, `invalid_proof`, `unknown_account` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn release(
    State(api): State<Arc<Api>>,
    Path(account): Path<String>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Json(Release { votes }): Json<Release>,
) -> Result<Json<AccountState>, Problem> {
    let key = api.key_of(&account)?;
    let votes: VoidVotes =
        wire::decode(&votes.0).map_err(|error| Problem::bad_request("malformed", error))?;
    if votes.endorsement.payment.terms.payer != (Account { bank: api.bank.index, key }) {
        return Err(Problem::bad_request("malformed", "the votes are for another account's payment"));
    }
    api.check_caught_up()?;
    api.check_not_missing(key).await?;
    let _is_open = api.state(key).await?;
    let turn = api.checking.take(client.ip()).await;
    let count = move |bank: &Bank| {
        let _turn = turn;
        let take = |void| bank.take_feed(&Feed { confirmed: Vec::new(), void: vec![void] }, None);
        votes.verify(&bank.network).map_or_else(|error| Ok(Err(error)), |void| take(void).map(Ok))
    };
    let invalid = |error| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_proof", Retry::No, error);
    api.at_disk(count).await?.map_err(invalid)?;
    api.state(key).await
}

/// Opens an account, with whatever has been paid to it and has not gone back. Opening it again changes nothing.
///
/// After a 503 the order may be saved, and take effect later. Repeat it until the answer is another.
#[utoipa::path(
    put,
    path = "/v1/accounts/{account}",
    params(("account" = String, Path, description = "Its address", pattern = "^tl1[02-9ac-hj-np-z]{61}$")),
    security(("operator" = [])),
    responses(
        (status = 200, description = "The account is open", body = AccountState),
        (status = "default", description = "`malformed`, `unauthorized`, `unknown_account` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn open(
    State(api): State<Arc<Api>>,
    Path(account): Path<String>,
    _: Query<NoFields>,
    _: NoFields,
) -> Result<Json<AccountState>, Problem> {
    let key = api.key_of(&account)?;
    api.order(key, Order::Open(key)).await
}

/// Takes a deposit, once for each name. It is durable before the answer. If the name is the id of a payment to the account,
/// the two count once between them.
///
/// After a 503 the order may be saved, and take effect later. Repeat it, under the same name, until the answer is another.
#[utoipa::path(
    put,
    path = "/v1/accounts/{account}/deposits/{name}",
    params(
        ("account" = String, Path, description = "Its address", pattern = "^tl1[02-9ac-hj-np-z]{61}$"),
        ("name" = String, Path, description = "The operator's own name for it", min_length = 1, max_length = 64),
    ),
    request_body = Deposit,
    security(("operator" = [])),
    responses(
        (status = 200, description = "The deposit has been made, now or earlier", body = AccountState),
        (status = "default",
            description = "`malformed`, `unauthorized`, `unknown_account`, `deposit_conflict`, `deposit_too_large` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn deposit(
    State(api): State<Arc<Api>>,
    Path((account, name)): Path<(String, String)>,
    _: Query<NoFields>,
    Json(Deposit { amount }): Json<Deposit>,
) -> Result<Json<AccountState>, Problem> {
    let key = api.key_of(&account)?;
    if amount == 0 || name.len() > MAX_NAME_BYTES {
        let detail =
            format!("a deposit has an amount above zero, and a name of at most {MAX_NAME_BYTES} bytes");
        return Err(Problem::bad_request("malformed", detail));
    }
    // An id is one name, in capitals too.
    let name = name.parse::<PaymentId>().map_or(name, |id| id.to_string());
    api.order(key, Order::Deposit(key, name, Amount(amount))).await
}

/// What a restored bank waits for. Read it before repeating any order, since `complete` needs its `restore`.
#[utoipa::path(
    get,
    path = "/v1/recovery",
    security(("operator" = [])),
    responses(
        (status = 200, description = "How the restore stands, if there is one", body = Recovery),
        (status = "default", description = "`unauthorized` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn recovery(State(api): State<Arc<Api>>) -> Result<Json<Recovery>, Problem> {
    api.check_started().map(|()| api.recovery())
}

/// Says, after a restore, that every account has been opened again and every deposit repeated.
///
/// The bank then pays back what was paid to accounts that it never opened. What is paid to one that is still missing waits for it.
#[utoipa::path(
    post,
    path = "/v1/recovery/complete",
    params(CompleteQuery),
    security(("operator" = [])),
    responses(
        (status = 200, description = "The accounts count as complete", body = Recovery),
        (status = "default", description = "`malformed`, `unauthorized`, `other_restore` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn complete(
    State(api): State<Arc<Api>>,
    Query(CompleteQuery { restore }): Query<CompleteQuery>,
    _: NoFields,
) -> Result<Json<Recovery>, Problem> {
    api.check_started()?;
    let detail = "this is not the restore that the order names: read `restore` at GET /v1/recovery, and then repeat every order";
    let stale = || Problem::new(StatusCode::CONFLICT, "other_restore", Retry::No, detail);
    api.at_disk(move |bank| bank.complete(restore.map(Offset)))
        .await?
        .then(|| api.recovery())
        .ok_or_else(stale)
}

/// Lets a bank start whose earlier markers no archive has any more.
///
/// Any payment up to now may have gone back under one of them. So each that the bank has yet to credit is held instead.
#[utoipa::path(
    post,
    path = "/v1/recovery/skip",
    security(("operator" = [])),
    responses(
        (status = 200, description = "The bank goes on once the validators have confirmed that", body = Recovery),
        (status = "default", description = "`unauthorized` or `already_started`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn skip(
    State(api): State<Arc<Api>>,
    _: Query<NoFields>,
    _: NoFields,
) -> Result<Json<Recovery>, Problem> {
    let detail = "the bank knows all its markers, so there is nothing to skip";
    let needless = || Problem::new(StatusCode::CONFLICT, "already_started", Retry::No, detail);
    api.at_disk(Bank::skip_markers).await?.then(|| api.recovery()).ok_or_else(needless)
}

async fn authorize(State(api): State<Arc<Api>>, request: Request) -> Result<Request, Response> {
    let token =
        request.headers().get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if token.is_some_and(|token| Sha256::digest(token)[..] == api.token_hash) {
        return Ok(request);
    }
    let problem =
        Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", Retry::No, "this needs the operator's token");
    Err(([(WWW_AUTHENTICATE, "Bearer")], problem).into_response())
}

impl Api {
    fn key_of(&self, account: &str) -> Result<PublicKey, Problem> {
        let account: Account = account.parse().map_err(|error| Problem::bad_request("malformed", error))?;
        if account.key.has_small_order() {
            return Err(Problem::bad_request("malformed", "anyone can sign for that key"));
        }
        let elsewhere =
            || Problem::not_found("unknown_account", format!("{THIS_IS_BANK} {}", self.bank.index));
        (account.bank == self.bank.index).then_some(account.key).ok_or_else(elsewhere)
    }

    /// Books that are behind would be safe to sign, but would tell a customer that money is missing.
    fn check_caught_up(&self) -> Result<(), Problem> {
        self.follower.check_caught_up().map_err(|reason| Problem::unavailable("catching_up", reason))
    }

    fn recovery(&self) -> Json<Recovery> {
        Json(self.bank.status.borrow().recovery())
    }

    fn check_started(&self) -> Result<(), Problem> {
        let too_early =
            || Problem::unavailable("catching_up", "it is still learning what it did before it started");
        self.bank.status.borrow().has_started.then_some(()).ok_or_else(too_early)
    }

    fn check_complete(&self) -> Result<(), Problem> {
        self.bank
            .status
            .borrow()
            .check_complete()
            .map_err(|reason| Problem::unavailable("catching_up", reason))
    }

    /// An order is saved even while the bank catches up, so that a restore has its accounts back as soon as it can.
    async fn order(&self, key: PublicKey, order: Order) -> Result<Json<AccountState>, Problem> {
        let (mut status, deadline) = (self.bank.status.subscribe(), Instant::now() + ORDER_PATIENCE);
        if status.borrow().waiting_orders >= MAX_WAITING_ORDERS {
            return Err(Problem::unavailable(
                "catching_up",
                "too many orders wait for the validators; repeat it later",
            ));
        }
        let (outcome, is_current, is_complete) = loop {
            let (order, next) = (order.clone(), status.borrow().next);
            let (is_current, is_complete) = (self.check_caught_up(), self.check_complete());
            match self.at_disk(move |bank| bank.order(&order)).await? {
                Ok(Progress::Waiting) => {}
                outcome => break (outcome, is_current, is_complete),
            }
            let moved = status.wait_for(|it| it.next != next || it.waiting_orders == 0);
            if Instant::now() >= deadline || timeout_at(deadline, moved).await.is_err() {
                let detail = "the order is saved, and takes effect once the validators confirm its marker; repeat it to learn when";
                return Err(Problem::unavailable("catching_up", detail));
            }
        };
        is_current?;
        match outcome {
            Ok(_) => self.state(key).await,
            Err(refused @ Refused::NotOpen) => {
                is_complete.and(Err(Problem::not_found("unknown_account", refused)))
            }
            Err(refused @ (Refused::Conflict(_) | Refused::PaidBack)) => {
                Err(Problem::new(StatusCode::CONFLICT, "deposit_conflict", Retry::No, refused))
            }
            Err(refused @ Refused::Undecided) => {
                Err(Problem::new(StatusCode::CONFLICT, "deposit_conflict", Retry::Later, refused))
            }
            Err(refused @ Refused::TooLarge(_)) => {
                Err(Problem::new(StatusCode::CONFLICT, "deposit_too_large", Retry::No, refused))
            }
        }
    }

    async fn state(&self, key: PublicKey) -> Result<Json<AccountState>, Problem> {
        // Read first, since the books can only gain on it.
        let (horizon, absent) = (self.follower.horizon(), self.check_complete());
        let horizon = horizon.max(absent.is_err().then(|| self.bank.status.borrow().time));
        match self.at_disk(move |bank| bank.state(key, horizon)).await? {
            Some(state) => Ok(Json(state)),
            None => absent.and(Err(Problem::not_found("unknown_account", Refused::NotOpen))),
        }
    }

    /// An account that the operator has left out of a restore is not unknown.
    async fn check_not_missing(&self, key: PublicKey) -> Result<(), Problem> {
        let detail = "the account was to be opened, and the bank waits for its operator to repeat that order";
        let is_missing = self.at_disk(move |bank| bank.is_missing(&key)).await?;
        if is_missing { Err(Problem::unavailable("catching_up", detail)) } else { Ok(()) }
    }

    async fn at_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Bank) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Problem> {
        let (bank, failures, turn) =
            (self.bank.clone(), self.failures.clone(), self.at_disk.clone().acquire_owned().await);
        // The failure is reported from the thread, since the client may hang up and drop this future.
        let work = move || {
            let _turn = turn;
            work(&bank).map_err(|error| _ = failures.try_send(error)).ok()
        };
        let done = tokio::task::spawn_blocking(work).await.ok().flatten();
        done.ok_or_else(|| Problem::unavailable("stopping", "the bank is stopping; repeat the request later"))
    }
}
