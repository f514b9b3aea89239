//! The bank's HTTP API. Orders need the operator's token. On a closed network, an allowance needs the account's pass.

mod accounts;
mod events;
mod held_back;
mod no_fields;
mod old_boundaries;
mod orders;
mod passes;
mod statements;
mod tokens;
mod turns;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::Json;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get, post, put};
pub use orders::MAX_BULK_BYTES;
use serde::Deserialize;
use tallyline_api::bank::{AccountState, State};
use tallyline_protocol::{Generation, PublicKey, Retry};
use tallyline_service::{Problem, doors, http};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, Modify, OpenApi};

use self::tokens::{Scopes, authorize};
pub use self::tokens::{Tokens, token_lines};
use self::turns::Turns;
use crate::bank::Bank;
use crate::books::Standing;
use crate::feed::{About, Follower};
use crate::knowledge::Knowledge;
use crate::statements::Shelf;
use crate::teller::{Refused, Request};
use crate::{Error, lines};

/// Anyone may ask about a credit, so only so many such questions go into one turn of the writer.
const MAX_LOOKUPS: usize = 256;
/// How many threads may read the journal and the statements at once. The credits keep the other cores.
const MAX_READERS: usize = 2;

struct Api {
    bank: Arc<Bank>,
    follower: Follower,
    http: reqwest::Client,
    tokens: Tokens,
    lookups: Semaphore,
    /// Anyone may hand in votes, so they are checked one request at a time.
    checking: Turns,
    readers: Arc<Semaphore>,
    shelf: Shelf,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Address {
    /// Its address.
    #[param(pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    account: String,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Tallyline bank", description = "Accounts, orders, allowances, events and statements."),
    paths(
        passes::issue, accounts::serving,
        accounts::list, accounts::state, accounts::credit, accounts::release,
        orders::open, orders::close, orders::freeze, orders::unfreeze, orders::replace_key,
        orders::set_daily_limit, orders::lift_daily_limit,
        orders::deposit, orders::read_deposit, orders::withdraw, orders::read_withdrawal, orders::return_payment, orders::many,
        events::read, statements::of_bank, statements::of_account,
    ),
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

pub fn router(
    bank: Arc<Bank>,
    follower: Follower,
    http: reqwest::Client,
    tokens: Tokens,
    shelf: Shelf,
    tasks: &mut JoinSet<crate::Result<Infallible>>,
) -> Router {
    let api = Api {
        bank,
        follower,
        http,
        tokens: tokens.clone(),
        lookups: Semaphore::new(MAX_LOOKUPS),
        checking: Turns::default(),
        readers: Arc::new(Semaphore::new(MAX_READERS)),
        shelf,
    };
    let guard = |any_of| {
        let layer = axum::middleware::map_request_with_state((tokens.clone(), any_of), authorize);
        move |methods: MethodRouter<Arc<Api>>| methods.route_layer(layer.clone())
    };
    let [read, money, control] = [Scopes::READ, Scopes::MONEY, Scopes::CONTROL].map(guard);
    let (read_back, orders) =
        (guard(Scopes::READ.or(Scopes::MONEY)), guard(Scopes::MONEY.or(Scopes::CONTROL)));
    let account = |rest: &str| format!("/v1/accounts/{{account}}{rest}");
    let api = Arc::new(api);
    tasks.spawn(old_boundaries::run(api.clone()));
    let routes = Router::new()
        .route("/v1/banks/{bank}", get(accounts::serving))
        .route(&account("/pass"), post(passes::issue))
        .route("/v1/accounts", read(get(accounts::list)))
        .route(&account(""), control(put(orders::open).delete(orders::close)).merge(get(accounts::state)))
        .route(&account("/credits/{id}"), get(accounts::credit))
        .route(&account("/releases"), post(accounts::release))
        .route(&account("/frozen"), control(put(orders::freeze).delete(orders::unfreeze)))
        .route(&account("/signer"), control(put(orders::replace_key)))
        .route(
            &account("/daily-limit"),
            control(put(orders::set_daily_limit).delete(orders::lift_daily_limit)),
        )
        .route(
            &account("/deposits/{name}"),
            money(put(orders::deposit)).merge(read_back(get(orders::read_deposit))),
        )
        .route(
            &account("/withdrawals/{name}"),
            money(put(orders::withdraw)).merge(read_back(get(orders::read_withdrawal))),
        )
        .route(&account("/returns/{id}"), money(put(orders::return_payment)))
        .route("/v1/orders", orders(post(orders::many)))
        .route("/v1/events", read(get(events::read)))
        .route("/v1/statement", read(get(statements::of_bank)))
        .route(&account("/statement"), read(get(statements::of_account)))
        .with_state(api.clone())
        .merge(http::openapi(Document::openapi()));
    doors::guard(routes, doors::BANK, passes::Books(api))
}

fn catching_up(reason: &str) -> Problem {
    Problem::unavailable("catching_up", reason)
}

/// How to answer an order that was refused. A refusal may rest on a payment that the books lack.
fn refusal(knowledge: Knowledge, refused: Refused) -> Problem {
    match refused {
        Refused::NotOpen | Refused::Insufficient(_) | Refused::NotReceived | Refused::NotFrozen => {
            knowledge.deny(refused.into())
        }
        _ => refused.into(),
    }
}

/// The answer in place of one that would rest on history which an earlier release has skipped.
fn history_lost() -> Problem {
    let detail = "an earlier release of this bank skipped lost history, so the bank cannot tell; see \"When a bank's history is lost\" in docs/recovery.md";
    Problem::new(StatusCode::CONFLICT, "history_lost", Retry::No, detail)
}

fn unreadable(error: Error) -> Problem {
    match error {
        Error::Stopping => error.into(),
        error => Problem::unavailable("unreadable", error),
    }
}

impl From<Error> for Problem {
    fn from(_: Error) -> Self {
        Self::unavailable("stopping", Error::Stopping)
    }
}

impl Api {
    fn key_of(&self, address: &str) -> Result<PublicKey, Problem> {
        lines::key_of(self.bank.index, address)
    }

    /// Polls the archives. Books that have not caught up would be safe to sign, but would tell a customer that money is missing.
    async fn knowledge(&self, about: About) -> Result<Knowledge, Problem> {
        self.follower.knowledge(about).await.map_err(catching_up)
    }

    /// The same for an operator who reads figures, and is refused sooner than given old ones.
    async fn current_knowledge(&self, about: About) -> Result<Knowledge, Problem> {
        let knowledge = self.follower.patient_knowledge(about).await.map_err(catching_up)?;
        knowledge.check_current().map(|()| knowledge)
    }

    /// Polls before an account is shown, unless `fresh` is false. Even then it polls before a refusal that may not be for good.
    async fn knowledge_to_show(
        &self,
        key: PublicKey,
        fresh: Option<bool>,
        to_operator: bool,
    ) -> Result<Knowledge, Problem> {
        let knowledge = self.knowledge_without_a_poll()?;
        let state = self.bank.directory.standing(&key).map(|it| it.control.state);
        let would_refuse = state.is_none_or(|it| it == State::Frozen && !to_operator);
        if fresh == Some(false) && !would_refuse {
            Ok(knowledge)
        } else {
            self.knowledge(About::Account(key)).await
        }
    }

    /// For an answer that claims nothing about what the books lack.
    fn knowledge_without_a_poll(&self) -> Result<Knowledge, Problem> {
        self.follower.knowledge_without_a_poll().map_err(catching_up)
    }

    fn check_caught_up(&self) -> Result<(), Problem> {
        self.knowledge_without_a_poll().map(drop)
    }

    /// Fails if the books may lack payments out of an account, or the order that gave it a new key.
    fn check_never_skipped(&self) -> Result<(), Problem> {
        self.bank.status.borrow().skipped_until.map_or(Ok(()), |_| Err(history_lost()))
    }

    /// Returns what the bank knew for the order, and any generation that it began. Only an order that moves money may be refused for a
    /// payment that the books lack, so no other order, and above all no freeze, waits for the archives before it takes effect.
    async fn carry_out(
        &self,
        key: PublicKey,
        request: Request,
    ) -> Result<(Knowledge, Option<Generation>), Problem> {
        self.check_caught_up()?;
        let order = |request| self.bank.order(vec![(key, request)]);
        let (knowledge, answers) = if let Request::Move(..) | Request::Return(..) = request {
            let knowledge = self.knowledge(About::Account(key)).await?;
            self.check_deposit(knowledge, &key, &request).await?;
            (Ok(knowledge), order(request).await)
        } else {
            tokio::join!(self.knowledge(About::Account(key)), order(request))
        };
        let knowledge = knowledge?;
        answers?.remove(0).map(|begun| (knowledge, begun)).map_err(|it| refusal(knowledge, it))
    }

    /// Reads the disks on a thread that is neither the writer's nor the server's. An error does not stop the bank.
    async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> crate::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let turn = self.readers.clone().acquire_owned().await;
        let (outcome, _) = spawn_blocking(|| (work(), turn)).await.or(Err(Error::Stopping))?;
        outcome.map_err(unreadable)
    }

    fn standing(&self, knowledge: Knowledge, key: PublicKey) -> Result<Standing, Problem> {
        self.bank.directory.standing(&key).ok_or_else(|| refusal(knowledge, Refused::NotOpen))
    }

    /// A holder who can get no allowance is told why.
    fn show(
        &self,
        knowledge: Knowledge,
        key: PublicKey,
        to_operator: bool,
    ) -> Result<Json<AccountState>, Problem> {
        let standing = self.standing(knowledge, key)?;
        let barred = |code, detail| {
            // Once the archives have lost history, only this tells a wallet that it knows all that the account has paid.
            let AccountState { paid, withdrawn, released, floor, .. } =
                self.bank.describe(key, &standing, knowledge, false);
            let settled = paid.saturating_add(withdrawn).saturating_add(released).max(floor.into());
            Err(Problem::new(StatusCode::FORBIDDEN, code, Retry::No, detail)
                .with("settled", settled.to_string()))
        };
        match standing.control.state {
            State::Frozen if !to_operator => {
                barred("account_frozen", "the bank has frozen this account, so it cannot pay; ask the bank")
            }
            State::Closed if !to_operator => {
                barred("account_closed", "the bank has closed this account, so it cannot pay; ask the bank")
            }
            _ => Ok(Json(self.bank.describe(key, &standing, knowledge, true))),
        }
    }
}
