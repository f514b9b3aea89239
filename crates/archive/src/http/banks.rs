//! Banks: their feeds and their positions.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use tallyline_protocol::BankIndex;
use tallyline_service::Problem;
use tallyline_service::api::archive::{FeedPage, FeedQuery, Position, Positions};

use super::{Answer, parse, parse_cursor};
use crate::desk::{Desk, Lane};
use crate::query::Inquiry;

const DEFAULT_WAIT_MS: u32 = 10_000;
const MAX_WAIT_MS: u32 = 25_000;
const POLL: Duration = Duration::from_millis(50);

/// Confirmed payments to a bank's accounts and dead payments from them, each at least once.
#[utoipa::path(get, path = "/v1/banks/{bank}/feed", params(("bank" = u16, Path, maximum = 65535), FeedQuery),
    responses((status = 200, body = FeedPage), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn feed(
    State(desk): State<Desk>,
    Path(bank): Path<u16>,
    Query(query): Query<FeedQuery>,
) -> Answer<Response> {
    let (bank, mut cursor) = (BankIndex(bank), parse_cursor(query.cursor.as_deref())?);
    if desk.holdings.network.bank(bank).is_none() {
        return Err(Problem::not_found("unknown_bank", format!("bank {bank} is not in the network")));
    }
    let wait = Duration::from_millis(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS).into());
    let began = Instant::now();
    loop {
        let readiness = desk.require_ready();
        let read = desk.read(Lane::Feeds, move |holdings| Inquiry::new(holdings).feed(bank, cursor));
        let (page, has_news) = read.await?;
        // A bank takes the feed's end to mean that it is up to date, so an archive that is not never shows one.
        if has_news || page.more {
            let page = FeedPage { more: page.more || readiness.is_err(), ..page };
            // Megabytes of JSON take milliseconds, for which no other request may wait.
            return desk.read(Lane::Feeds, |_| Ok(Json(page).into_response())).await;
        }
        if began.elapsed() >= wait {
            return readiness.map(|()| Json(page).into_response());
        }
        cursor = parse("cursor", &page.cursor)?;
        tokio::time::sleep(POLL).await;
    }
}

/// Each bank's running totals.
#[utoipa::path(get, path = "/v1/positions",
    responses((status = 200, body = Positions), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn positions(State(desk): State<Desk>) -> Answer<Json<Positions>> {
    desk.require_ready()?;
    let (network, summary) = (&desk.holdings.network, desk.holdings.summary.read());
    let banks = network.banks().zip(&summary.banks).map(|((bank, info), totals)| Position {
        bank,
        name: info.name.clone(),
        paid: totals.paid,
        received: totals.received,
        net: totals.received.cast_signed() - totals.paid.cast_signed(),
    });
    let (caught_up_to, horizon) = (summary.caught_up_to(network.quorum()), summary.horizon(network.quorum()));
    Ok(Json(Positions { caught_up_to, horizon, banks: banks.collect() }))
}
