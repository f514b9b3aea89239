//! What the validators signed: their logs, the bodies that those name, and evidence against them.

use std::net::SocketAddr;

use axum::extract::{ConnectInfo, Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::{Extension, Json};
use tallyline_api::archive::{Accusation, BundleBody, LogPage, LogQuery};
use tallyline_api::text::Base64;
use tallyline_protocol::{Retry, Sequence, ValidatorIndex, Viewer, wire};
use tallyline_service::Problem;
use tallyline_service::doors::Visitor;

use super::turns::{Kind, Turns};
use super::{Answer, parse, whole_or_held};
use crate::frontend::{Frontend, Pool};
use crate::store::Store;

const DEFAULT_PAGE: u32 = 100;

/// A bundle's body. A closed network veils it for anyone but a member.
#[utoipa::path(get, path = "/v1/bundles/{root}", params(("root" = String, Path, pattern = "^[0-9a-fA-F]{64}$")),
    responses((status = 200, body = BundleBody), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn bundle(
    State(frontend): State<Frontend>,
    Extension(turns): Extension<Turns>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    visitor: Visitor,
    Path(root): Path<String>,
) -> Answer<Response> {
    let turn = turns.take(client, Kind::Bundle).await?;
    let root = parse("root", &root)?;
    let look = async || {
        let body =
            frontend.read(Pool::Bulk, |store| store.body(&root)).await?.whole_unless(Option::is_some)?;
        let detail = "this archive has seen no stamp for that bundle so far";
        body.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "unknown_bundle", Retry::Later, detail))
    };
    let body = frontend.deny_only_when_fresh(look().await, look()).await?;
    let is_member = visitor.0 == Viewer::Member;
    let body = if is_member { Some(body) } else { body.veiled(&frontend.store.network) };
    let body = body.ok_or_else(|| visitor.refusal())?;
    Ok(turn.answer(&BundleBody { body: Base64(body.0) }))
}

/// Part of a validator's log.
#[utoipa::path(get, path = "/v1/validators/{index}/log", params(("index" = u16, Path, maximum = 65535), LogQuery),
    responses((status = 200, body = LogPage), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn log(
    State(frontend): State<Frontend>,
    Extension(turns): Extension<Turns>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Path(index): Path<u16>,
    Query(query): Query<LogQuery>,
) -> Answer<Response> {
    let (validator, from) = (ValidatorIndex(index), Sequence(query.from.unwrap_or(0)));
    if frontend.store.network.validator(validator).is_none() {
        return Err(Problem::not_found(
            "unknown_validator",
            format!("validator {index} is not in the network"),
        ));
    }
    let limit = query.limit.unwrap_or(DEFAULT_PAGE) as usize;
    let turn = turns.take(client, Kind::Log).await?;
    // Read before the records, so that a log which grows meanwhile does not seem to have a hole.
    let unheard = frontend.store.recall.read().unheard;
    let horizon = {
        let held = &frontend.store.summary.read().validators[validator.as_usize()];
        let hole = held.whole_since.filter(|_| from < held.next());
        hole.max(unheard.logs.contains(validator).then_some(unheard.issued_by))
    };
    let records = frontend.read(Pool::Bulk, move |store| store.records(validator, from, limit)).await?;
    let records = records.whole_unless(|records| !records.is_empty())?;
    let next = records.last().map_or(from, |last| last.seal.header.sequence.next());
    Ok(turn.answer(&LogPage {
        records: records.iter().map(|record| Base64(wire::encode(record))).collect(),
        next,
        horizon: horizon.filter(|_| records.is_empty()),
    }))
}

/// The evidence that the archive has found or copied. While it may lack some, its `catching_up` has the rest under `held`.
#[utoipa::path(get, path = "/v1/evidence",
    responses((status = 200, body = Vec<Accusation>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn evidence(State(frontend): State<Frontend>) -> Answer<Json<Vec<Accusation>>> {
    let detail = "an archive that has not been heard since this one started may have more evidence";
    let unheard = frontend.store.recall.read().unheard;
    let is_unheard = (unheard.archives && unheard.copies) || frontend.store.has_unread();
    let heard = if is_unheard { Err(Problem::unavailable("catching_up", detail)) } else { Ok(()) };
    whole_or_held(frontend.read(Pool::Bulk, Store::accusations).await?.and(heard))
}
