//! The routes that read accounts, and the one by which anyone hands in a release.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{ConnectInfo, Json, Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use tallyline_api::bank::{
    AccountQuery, AccountState, Accounts, CreditQuery, ListQuery, Release, THIS_IS_BANK,
};
use tallyline_protocol::{Account, PaymentId, Retry, Timestamp, VoidVotes, wire};
use tallyline_service::Problem;
use tokio::task::spawn_blocking;

use super::{Address, Api};
use crate::Error;
use crate::books::{Fact, OPENING};
use crate::feed::About;
use crate::teller::Request;

const USUAL_PAGE: u32 = 100;
const LONGEST_PAGE: u32 = 10_000;

/// Whether this is that bank, and answers for all of its accounts. It may do so while it is not ready.
#[utoipa::path(
    get,
    path = "/v1/banks/{bank}",
    params(("bank" = u16, Path, maximum = 65535)),
    responses(
        (status = 204, description = "It is, and it does"),
        (status = "default", description = "`malformed`, `unknown_bank` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn serving(State(api): State<Arc<Api>>, Path(bank): Path<u16>) -> Result<StatusCode, Problem> {
    if bank != api.bank.index.0 {
        return Err(Problem::not_found("unknown_bank", format!("{THIS_IS_BANK} {}", api.bank.index)));
    }
    api.check_caught_up().map(|()| StatusCode::NO_CONTENT)
}

/// Every account that has been opened, a page at a time.
#[utoipa::path(
    get,
    path = "/v1/accounts",
    params(ListQuery),
    security(("operator" = [])),
    responses(
        (status = 200, description = "The page", body = Accounts),
        (status = "default", description = "`malformed`, `unauthorized` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn list(
    State(api): State<Arc<Api>>,
    Query(query): Query<ListQuery>,
) -> Result<Json<Accounts>, Problem> {
    let (most, knowledge) = (
        query.limit.unwrap_or(USUAL_PAGE).clamp(1, LONGEST_PAGE) as usize,
        api.current_knowledge(About::AllAccounts).await?,
    );
    let found = api.bank.directory.list(query.after.map(|account| account.key), most + 1);
    let accounts: Vec<_> =
        found.iter().take(most).map(|(key, it)| api.bank.describe(*key, it, knowledge, false)).collect();
    let next = accounts.last().filter(|_| found.len() > most).map(|last| last.account);
    Ok(Json(Accounts { accounts, next, horizon: knowledge.horizon }))
}

/// An account's balance and its current allowance. One that is frozen or closed is shown only to the operator.
///
/// If too few archives answer the bank's poll, the operator gets `catching_up`, and the holder gets the account with a `horizon`.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}",
    params(Address, AccountQuery),
    responses(
        (status = 200, description = "The account", body = AccountState),
        (status = "default", description = "`malformed`, `unknown_account`, `account_frozen`, `account_closed` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn state(
    State(api): State<Arc<Api>>,
    headers: HeaderMap,
    Path(account): Path<String>,
    Query(AccountQuery { fresh }): Query<AccountQuery>,
) -> Result<Json<AccountState>, Problem> {
    let key = api.key_of(&account)?;
    let is_operator = api.tokens.is_in(&headers);
    let knowledge = match fresh {
        None | Some(true) if is_operator => api.current_knowledge(About::Account(key)).await?,
        // A holder needs its allowance even while every archive is down.
        _ => api.knowledge_to_show(key, fresh, is_operator).await?,
    };
    api.show(knowledge, key, is_operator)
}

/// The account, with an allowance that includes one payment to it.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/credits/{id}",
    params(
        Address,
        ("id" = String, Path, description = "The payment's id", pattern = "^[0-9a-fA-F]{64}$"),
        CreditQuery,
        AccountQuery,
    ),
    responses(
        (status = 200, description = "The payment has been credited to the account", body = AccountState),
        (status = "default", description = "`malformed`, `unknown_account`, `account_frozen`, `account_closed`, `not_credited` (with a `horizon` if credits may be missing) or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn credit(
    State(api): State<Arc<Api>>,
    headers: HeaderMap,
    Path((account, id)): Path<(String, PaymentId)>,
    Query(CreditQuery { issued_at }): Query<CreditQuery>,
    Query(AccountQuery { fresh }): Query<AccountQuery>,
) -> Result<Json<AccountState>, Problem> {
    let (key, is_operator) = (api.key_of(&account)?, api.tokens.is_in(&headers));
    let is_credited = async || {
        let _turn = api.lookups.acquire().await;
        api.bank.with(move |writer| writer.teller.books.is_credited(&key, issued_at, &id)).await
    };
    api.check_caught_up()?;
    let needs_poll = fresh != Some(false) || !is_credited().await?;
    let knowledge = api.knowledge_to_show(key, Some(needs_poll), is_operator).await?;
    // First see that the opening has taken effect. Until then, a superseded process of this bank could still pay this payment
    // back.
    let standing = api.standing(knowledge, key)?;
    if Some(issued_at) <= standing.paid_back_until && standing.revoked_below < OPENING {
        _ = api.carry_out(key, Request::OPEN).await?;
    }
    if !is_credited().await? {
        return Err(not_credited(knowledge.horizon));
    }
    api.show(knowledge, key, is_operator)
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
    params(Address, AccountQuery),
    request_body = Release,
    responses(
        (status = 200, description = "The votes have been counted, now or earlier", body = AccountState),
        (status = "default", description = "`malformed`, `invalid_proof`, `unknown_account`, `account_frozen`, `account_closed` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn release(
    State(api): State<Arc<Api>>,
    headers: HeaderMap,
    Path(account): Path<String>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(AccountQuery { fresh }): Query<AccountQuery>,
    Json(Release { votes }): Json<Release>,
) -> Result<Json<AccountState>, Problem> {
    let (key, is_operator) = (api.key_of(&account)?, api.tokens.is_in(&headers));
    let votes: VoidVotes =
        wire::decode(&votes.0).map_err(|error| Problem::bad_request("malformed", error))?;
    if votes.endorsement.payment.terms.payer != (Account { bank: api.bank.index, key }) {
        return Err(Problem::bad_request("malformed", "the votes are for another account's payment"));
    }
    let knowledge = api.knowledge_to_show(key, fresh, is_operator).await?;
    api.standing(knowledge, key)?;
    let (turn, network) = (api.checking.take(client.ip(), key).await, api.bank.network.clone());
    let (void, _turn) =
        spawn_blocking(move || (votes.verify(&network), turn)).await.or(Err(Error::Stopping))?;
    let invalid = |error| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_proof", Retry::No, error);
    let fact = Fact::from(&void.map_err(invalid)?);
    api.bank.with(|writer| writer.take([fact])).await?;
    api.show(knowledge, key, is_operator)
}
