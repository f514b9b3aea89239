//! The routes for a bank that has lost both disks, while every archive has lost some of its treasury's history.

use std::sync::Arc;

use axum::extract::{Json, Query, State};
use axum::http::StatusCode;
use tallyline_protocol::{Offset, Retry};
use tallyline_service::Problem;
use tallyline_service::api::bank::{CompleteQuery, Recovery};

use super::no_fields::NoFields;
use super::{Api, catching_up};

/// What a bank waits for after a skip. Read it before repeating any order, since `complete` needs its `restore`.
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
pub async fn recovery(State(api): State<Arc<Api>>) -> Result<Json<Recovery>, Problem> {
    api.check_started().map(|()| api.recovery())
}

/// Says, after a skip, that every order has been repeated.
///
/// What was paid until now to an account that is not open waits for that account. Later payments go back again.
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
pub async fn complete(
    State(api): State<Arc<Api>>,
    Query(CompleteQuery { restore }): Query<CompleteQuery>,
    _: NoFields,
) -> Result<Json<Recovery>, Problem> {
    api.check_started()?;
    let detail = "this is not the restore that the order names: read `restore` at GET /v1/recovery, and then repeat every order";
    let stale = || Problem::new(StatusCode::CONFLICT, "other_restore", Retry::No, detail);
    let complete = api.bank.with(move |writer| {
        let now = writer.now();
        writer.teller.handle_complete(now, restore.map(Offset))
    });
    complete.await?.then(|| api.recovery()).ok_or_else(stale)
}

/// Lets a bank start whose earlier deposits and orders no archive has any more.
///
/// The bank then lacks whatever they did, freezes and new keys included, until the operator repeats them.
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
pub async fn skip(
    State(api): State<Arc<Api>>,
    _: Query<NoFields>,
    _: NoFields,
) -> Result<Json<Recovery>, Problem> {
    let detail = "the bank knows all its orders, so there is nothing to skip";
    let needless = || Problem::new(StatusCode::CONFLICT, "already_started", Retry::No, detail);
    api.bank.with(|writer| writer.teller.handle_skip()).await?.then(|| api.recovery()).ok_or_else(needless)
}

impl Api {
    fn recovery(&self) -> Json<Recovery> {
        Json(self.bank.status.borrow().recovery)
    }

    fn check_started(&self) -> Result<(), Problem> {
        self.bank.status.borrow().check_started().map_err(catching_up)
    }
}
