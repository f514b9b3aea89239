//! The operator's orders. Each is answered only once it is in effect, and it is safe to repeat one.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{self, Extension, Json, Path, Query};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use tallyline_api::bank::{AccountState, ChangeQuery, OrderLine, OrderResult, Signer, State, Sum, Transfer};
use tallyline_protocol::{Retry, pasted};
use tallyline_service::Problem;
use tokio::task::spawn_blocking;
use utoipa::openapi::{ContentBuilder, Ref, RefOr, Response, ResponseBuilder};
use utoipa::{IntoParams, IntoResponses};

use super::no_fields::NoFields;
use super::{Address, Api, Scopes, refusal};
use crate::books::Movement;
use crate::feed::About;
use crate::lines::{self, Line};
use crate::teller::{Change, Refused, Request};
use crate::writer::Writer;
use crate::{Error, bulk};

/// A request may hold so many orders, and be so long.
const MAX_LINES: usize = 500_000;
pub const MAX_BULK_BYTES: usize = 64 << 20;

type Shared = extract::State<Arc<Api>>;
type Answer<T> = Result<Json<T>, Problem>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Named {
    /// Its address.
    #[param(pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    account: String,
    /// The operator's own name for it.
    #[param(min_length = 1, max_length = 64)]
    name: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Received {
    /// Its address.
    #[param(pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    account: String,
    /// The id of a payment to it.
    #[param(pattern = "^[0-9a-fA-F]{64}$")]
    id: String,
}

/// How the document describes any order's failure.
struct Failure;

impl IntoResponses for Failure {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        let description = "400 `malformed`, `replaces_required`; 401 `unauthorized`; 403 `out_of_scope`; 404 `unknown_account`, `unknown_order`, `unknown_payment`; \
            409 `account_closed`, `stale_generation`, `deposit_conflict`, `deposit_too_large`, `withdrawal_conflict`, `insufficient_funds`, \
            `not_frozen`, `not_returnable`, `return_conflict`, `return_too_large`, `history_lost`; or 503 \
            `catching_up`, after which the order may still take effect, so repeat it until the answer is another";
        let problem = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
        [(
            "default".to_owned(),
            ResponseBuilder::new().description(description).content(Problem::CONTENT_TYPE, problem).into(),
        )]
        .into()
    }
}

impl From<Refused> for Problem {
    fn from(refused: Refused) -> Self {
        let conflict = |code, retry| Self::new(StatusCode::CONFLICT, code, retry, refused);
        match refused {
            Refused::Undecided | Refused::Unspelled(_) | Refused::RefundsUnknown => {
                Self::unavailable("catching_up", refused)
            }
            Refused::NotOpen => Self::not_found("unknown_account", refused),
            Refused::ReplacesRequired => Self::bad_request("replaces_required", refused),
            Refused::Closed => conflict("account_closed", Retry::No),
            Refused::Conflict(Movement::Deposit, _)
            | Refused::LookAlike(Movement::Deposit)
            | Refused::OtherAmount(_)
            | Refused::BeforeUpgrade
            | Refused::PaidBack => conflict("deposit_conflict", Retry::No),
            Refused::Conflict(Movement::Withdrawal, _) | Refused::LookAlike(Movement::Withdrawal) => {
                conflict("withdrawal_conflict", Retry::No)
            }
            Refused::NotReceived => Self::not_found("unknown_payment", refused),
            Refused::NotReturnable => conflict("not_returnable", Retry::No),
            Refused::Returned(_) | Refused::OnlyWhole(_) => conflict("return_conflict", Retry::No),
            Refused::LessIsLeft(_) => conflict("return_too_large", Retry::No),
            Refused::NotFrozen => conflict("not_frozen", Retry::No),
            Refused::TooLarge(_) => conflict("deposit_too_large", Retry::No),
            Refused::Insufficient(_) => conflict("insufficient_funds", Retry::Later),
            Refused::OtherLines(_) => conflict("other_journal", Retry::No),
            Refused::Stale(_) => conflict("stale_generation", Retry::No),
        }
    }
}

/// Opens an account, with whatever has been paid to it and has not gone back.
#[utoipa::path(put, path = "/v1/accounts/{account}", params(Address), security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn open(api: Shared, at: Path<Address>, _: Query<NoFields>, _: NoFields) -> Answer<AccountState> {
    order(&api, &at.account, Request::OPEN).await
}

/// Closes an account for good. Its holder can pay nothing more. What it has, or is paid later, can be withdrawn.
#[utoipa::path(delete, path = "/v1/accounts/{account}", params(Address, ChangeQuery), security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn close(
    api: Shared,
    at: Path<Address>,
    query: Query<ChangeQuery>,
    _: NoFields,
) -> Answer<AccountState> {
    change(&api, &at, &query, Change::State(State::Closed)).await
}

/// Freezes an account. Nothing that its holder first sends after the answer is confirmed. It can still be paid.
#[utoipa::path(put, path = "/v1/accounts/{account}/frozen", params(Address, ChangeQuery), security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn freeze(
    api: Shared,
    at: Path<Address>,
    query: Query<ChangeQuery>,
    _: NoFields,
) -> Answer<AccountState> {
    change(&api, &at, &query, Change::State(State::Frozen)).await
}

/// Lets the holder of a frozen account pay again, under a new allowance. It needs `replaces`.
#[utoipa::path(delete, path = "/v1/accounts/{account}/frozen", params(Address, ChangeQuery), security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn unfreeze(
    api: Shared,
    at: Path<Address>,
    query: Query<ChangeQuery>,
    _: NoFields,
) -> Answer<AccountState> {
    change(&api, &at, &query, Change::State(State::Open)).await
}

/// Replaces an account's key. Nothing that the old key first sends after the answer is confirmed. It needs `replaces`.
#[utoipa::path(put, path = "/v1/accounts/{account}/signer", params(Address, ChangeQuery), request_body = Signer, security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn replace_key(
    api: Shared,
    at: Path<Address>,
    query: Query<ChangeQuery>,
    signer: Json<Signer>,
) -> Answer<AccountState> {
    change(&api, &at, &query, Change::Signer(lines::strong(signer.key)?)).await
}

/// Limits what an account's holder can pay in each day, from midnight UTC. What it has paid today counts. It needs `replaces`.
#[utoipa::path(put, path = "/v1/accounts/{account}/daily-limit", params(Address, ChangeQuery), request_body = Sum, security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn set_daily_limit(
    api: Shared,
    at: Path<Address>,
    query: Query<ChangeQuery>,
    sum: Json<Sum>,
) -> Answer<AccountState> {
    change(&api, &at, &query, Change::DailyLimit(Some(lines::amount(sum.amount)?))).await
}

/// Lifts an account's daily limit. It needs `replaces`.
#[utoipa::path(delete, path = "/v1/accounts/{account}/daily-limit", params(Address, ChangeQuery), security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn lift_daily_limit(
    api: Shared,
    at: Path<Address>,
    query: Query<ChangeQuery>,
    _: NoFields,
) -> Answer<AccountState> {
    change(&api, &at, &query, Change::DailyLimit(None)).await
}

/// Deposits up to 2⁴⁸, once for each name. If the name is the id of a payment of that amount to the account, the two count once between them.
#[utoipa::path(put, path = "/v1/accounts/{account}/deposits/{name}", params(Named), request_body = Sum, security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn deposit(
    api: Shared,
    Path(at): Path<Named>,
    _: Query<NoFields>,
    sum: Json<Sum>,
) -> Answer<AccountState> {
    transfer(&api, Movement::Deposit, at, &sum).await
}

/// Withdraws, once for each name. A holder who pays without a pause can hold it up, unless the account is frozen.
#[utoipa::path(put, path = "/v1/accounts/{account}/withdrawals/{name}", params(Named), request_body = Sum, security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn withdraw(
    api: Shared,
    Path(at): Path<Named>,
    _: Query<NoFields>,
    sum: Json<Sum>,
) -> Answer<AccountState> {
    transfer(&api, Movement::Withdrawal, at, &sum).await
}

/// Sends all or part of a payment back to its payer, once, from an account that is frozen or closed. It counts as a refund of that payment.
#[utoipa::path(put, path = "/v1/accounts/{account}/returns/{id}", params(Received), request_body = Sum, security(("operator" = [])),
    responses((status = 200, description = "The order is in effect", body = AccountState), Failure))]
pub async fn return_payment(
    api: Shared,
    Path(at): Path<Received>,
    _: Query<NoFields>,
    sum: Json<Sum>,
) -> Answer<AccountState> {
    api.check_never_skipped()?;
    let request = Request::Return(at.id.parse().map_err(lines::malformed)?, lines::amount(sum.amount)?);
    order(&api, &at.account, request).await
}

/// Reads a deposit back.
#[utoipa::path(get, path = "/v1/accounts/{account}/deposits/{name}", params(Named), security(("operator" = [])),
    responses((status = 200, description = "It is final", body = Transfer), Failure))]
pub async fn read_deposit(api: Shared, Path(at): Path<Named>) -> Answer<Transfer> {
    read_back(&api, Movement::Deposit, at).await
}

/// Reads a withdrawal back.
#[utoipa::path(get, path = "/v1/accounts/{account}/withdrawals/{name}", params(Named), security(("operator" = [])),
    responses((status = 200, description = "It is final", body = Transfer), Failure))]
pub async fn read_withdrawal(api: Shared, Path(at): Path<Named>) -> Answer<Transfer> {
    read_back(&api, Movement::Withdrawal, at).await
}

/// Up to 500,000 orders in up to 64 MiB, one JSON object to a line. Each account's orders take effect in the order of their lines.
///
/// The answer has a line for each line that is not blank. An order that is refused does not stop the others, but no
/// account is unfrozen after a line that cannot be read, or after its new key is refused. If the token may not give one of the orders, none is carried out.
#[utoipa::path(post, path = "/v1/orders", security(("operator" = [])),
    request_body(content = OrderLine, content_type = "application/x-ndjson"),
    responses((status = 200, description = "What came of each", body = OrderResult, content_type = "application/x-ndjson"), Failure))]
pub async fn many(
    api: Shared,
    Extension(scopes): Extension<Scopes>,
    _: Query<NoFields>,
    body: Bytes,
) -> Result<impl IntoResponse, Problem> {
    let (bank, knowledge) = (api.bank.index, api.knowledge(About::AllAccounts).await?);
    let parse = move || {
        let text = pasted::file(&body);
        let lines = text.split(|&byte| byte == b'\n').filter_map(|it| lines::parse(bank, it));
        Vec::from_iter(lines.take(MAX_LINES + 1))
    };
    let parsed = spawn_blocking(parse).await.or(Err(Error::Stopping))?;
    if parsed.is_empty() {
        return Err(lines::malformed("the request holds no order"));
    }
    if parsed.len() > MAX_LINES {
        let detail = format!("a request may hold {MAX_LINES} orders; none of these was carried out");
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", Retry::No, detail));
    }
    for line in &parsed {
        if let Ok(Line::Order(_, request)) = line {
            scopes.require(Scopes::of(request))?;
        }
    }
    let mut has_skipped = false;
    let sort = |line: Result<Line, Problem>| match line.inspect_err(|_| has_skipped = true)? {
        Line::Order(_, request) if has_skipped && request.is_unfreeze() => Err(lines::malformed(
            "an earlier line could not be read, and may have been this account's new key, so it was not unfrozen",
        )),
        Line::Order(_, Request::Open { paid_before: Some(_), .. }) => Err(lines::malformed(
            "`paid_before` belongs only in `opening_orders`, since the account could not pay without the rest of those",
        )),
        Line::Order(key, request) => Ok((key, request)),
        Line::Carried(_) => Err(lines::malformed("such a line belongs only in `opening_orders`")),
    };
    let (mut requests, mut places) = (Vec::new(), Vec::new());
    for order in parsed.into_iter().map(sort) {
        let checked = match &order {
            Ok((key, request)) => api.check_deposit(knowledge, key, request).await.and(order),
            Err(_) => order,
        };
        places.push(checked.map(|order| {
            requests.push(order);
            requests.len() - 1
        }));
    }
    let (answers, mut text) = (bulk::carry_out(&api.bank, requests).await?, Vec::new());
    for place in places {
        let result = match place.and_then(|place| answers[place].map_err(|it| refusal(knowledge, it))) {
            Ok(_) => OrderResult { status: StatusCode::OK.as_u16(), code: None, detail: None },
            Err(Problem { status, code, detail, .. }) => {
                OrderResult { status, code: Some(code), detail: Some(detail) }
            }
        };
        serde_json::to_writer(&mut text, &result).expect("a result is JSON");
        text.push(b'\n');
    }
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], text))
}

async fn change(api: &Api, at: &Address, query: &ChangeQuery, change: Change) -> Answer<AccountState> {
    order(api, &at.account, Request::Change(change, query.replaces)).await
}

async fn transfer(api: &Api, movement: Movement, at: Named, sum: &Sum) -> Answer<AccountState> {
    order(api, &at.account, Request::Move(movement, lines::name(at.name)?, lines::amount(sum.amount)?)).await
}

async fn order(api: &Api, address: &str, request: Request) -> Answer<AccountState> {
    let key = api.key_of(address)?;
    let (knowledge, begun) = api.carry_out(key, request).await?;
    let mut state = api.show(knowledge, key, true)?;
    // The number of a later generation would let the caller undo an order that it knows nothing of.
    if let Some(begun) = begun.filter(|it| it.0 != state.generation) {
        state.generation = begun.0;
        state.signature = None;
    }
    Ok(state)
}

async fn read_back(api: &Api, movement: Movement, at: Named) -> Answer<Transfer> {
    let (key, name) = (api.key_of(&at.account)?, lines::name(at.name)?);
    let knowledge = api.knowledge(About::Orders).await?;
    let find = move |writer: &mut Writer| match movement {
        Movement::Deposit => writer.teller.books.deposited(&key, &name),
        Movement::Withdrawal => writer.teller.books.made(&key, movement, &name),
    };
    let Some(made) = api.bank.with(find).await? else {
        let detail = format!(
            "the books show no {movement} of that name; one that got no answer may still take effect"
        );
        return Err(knowledge.deny(Problem::not_found("unknown_order", detail)));
    };
    let (payment, timestamp) = made.payment.unzip();
    Ok(Json(Transfer { amount: made.amount.0, payment, timestamp }))
}
