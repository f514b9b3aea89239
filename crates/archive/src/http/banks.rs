//! Banks: their feeds and their positions.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use axum::extract::{ConnectInfo, Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tallyline_api::archive::{
    FeedPage, FeedQuery, MAX_SURVEYED, NamedAccounts, Position, Positions, Survey, Surveyed, Undecided,
};
use tallyline_protocol::BankIndex;
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;

use super::turns::{Kind, Turn, Turns};
use super::{Answer, MAX_WAIT_MS, parse, parse_cursor};
use crate::completeness::Finding;
use crate::cursor::Cursor;
use crate::error::Result;
use crate::frontend::{FRESH_WAIT, Frontend, Pool};
use crate::query::QueryContext;

const DEFAULT_WAIT_MS: u32 = 10_000;
const POLL: Duration = Duration::from_millis(50);

/// Confirmed payments to a bank's accounts, each at least once, but for those among its exceptions.
#[utoipa::path(get, path = "/v1/banks/{bank}/feed", params(("bank" = u16, Path, maximum = 65535), FeedQuery),
    responses((status = 200, body = FeedPage), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn feed(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
    Extension(turns): Extension<Turns>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Path(bank): Path<u16>,
    Query(query): Query<FeedQuery>,
) -> Answer<Response> {
    let bank = known_bank(&frontend, &amendments, bank)?;
    let turn = || turns.take(client, Kind::Feed(bank));
    // A cursor that cannot be read says nothing, which only holds the date back.
    let (only_ids, exceptions) = (query.ids, parse_cursor(query.exceptions.as_deref()).unwrap_or_default());
    let read = |context: &mut QueryContext, cursor| {
        if only_ids {
            context.feed_of_ids(bank, cursor, exceptions)
        } else {
            context.feed(bank, cursor, exceptions)
        }
    };
    long_poll(&frontend, (bank, Pool::Feeds), turn, query, read).await
}

/// Votes for dead payments and unconfirmed cancels from a bank's accounts, and confirmed payments to them whose votes
/// are spread over many bundles, each at least once.
#[utoipa::path(get, path = "/v1/banks/{bank}/exceptions", params(("bank" = u16, Path, maximum = 65535), FeedQuery),
    responses((status = 200, body = FeedPage), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn exceptions(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
    Extension(turns): Extension<Turns>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Path(bank): Path<u16>,
    Query(query): Query<FeedQuery>,
) -> Answer<Response> {
    let bank = known_bank(&frontend, &amendments, bank)?;
    let turn = || turns.take(client, Kind::Exceptions(bank));
    long_poll(&frontend, (bank, Pool::Exceptions), turn, query, |context, cursor| {
        context.exceptions(bank, cursor)
    })
    .await
}

/// How far the archive holds a receipt or a release for every point, for some of a bank's accounts.
#[utoipa::path(post, path = "/v1/banks/{bank}/survey", params(("bank" = u16, Path, maximum = 65535)), request_body = Survey,
    responses((status = 200, body = Surveyed), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn survey(
    State(frontend): State<Frontend>,
    Path(bank): Path<u16>,
    Json(Survey { lines }): Json<Survey>,
) -> Answer<Json<Surveyed>> {
    if lines.len() > MAX_SURVEYED {
        return Err(Problem::bad_request(
            "too_many_lines",
            format!("a survey has at most {MAX_SURVEYED} lines"),
        ));
    }
    let lines =
        frontend.query(Pool::Surveys, |context| context.survey(BankIndex(bank), &lines)).await?.whole()?;
    Ok(Json(Surveyed { lines }))
}

fn known_bank(frontend: &Frontend, amendments: &Amendments, bank: u16) -> Answer<BankIndex> {
    let found = super::amendments::network(frontend, amendments).map(|it| it.bank(BankIndex(bank)).is_some());
    let unknown = || Problem::not_found("unknown_bank", format!("bank {bank} is not in the network"));
    found.whole_unless(|&is_known| is_known)?.then_some(BankIndex(bank)).ok_or_else(unknown)
}

/// The bank's payments that may have been final when this was called, and that a later read of its feeds may lack.
async fn undecided_once_level(
    frontend: &Frontend,
    bank: BankIndex,
    named: &NamedAccounts,
) -> Option<Vec<Undecided>> {
    let unheld = frontend.roll_call.catch_up_with_a_quorum(&frontend.store, FRESH_WAIT).await?;
    frontend
        .read(Pool::Surveys, |store| QueryContext::new(store).undecided(bank, named, unheld))
        .await
        .ok()
        .map(Finding::held)
}

async fn long_poll<F: Future<Output = Answer<Turn>>>(
    frontend: &Frontend,
    (bank, pool): (BankIndex, Pool),
    turn: impl Fn() -> F,
    query: FeedQuery,
    read: impl Fn(&mut QueryContext, Cursor) -> Result<(FeedPage, bool)>,
) -> Answer<Response> {
    let mut cursor = parse_cursor(query.cursor.as_deref())?;
    let wait = Duration::from_millis(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS).into());
    let began = Instant::now();
    let undecided =
        if query.fresh { undecided_once_level(frontend, bank, &query.accounts).await } else { None };
    loop {
        let turn = turn().await?;
        let ((page, has_news), readiness) =
            frontend.read_votes(pool, |context| read(context, cursor)).await?.partial();
        let page =
            FeedPage { fresh: undecided.is_some(), undecided: undecided.clone().unwrap_or_default(), ..page };
        // A bank takes the feed's end to mean that it is up to date, so an archive that is not never shows one.
        if has_news || page.more {
            let page = FeedPage { more: page.more || readiness.is_err(), ..page };
            // Megabytes of JSON take milliseconds, for which no other request may wait.
            return frontend.read(pool, |_| Ok(turn.answer(&page))).await.map(Finding::held);
        }
        drop(turn);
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
pub(super) async fn positions(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
) -> Answer<Json<Positions>> {
    let found = frontend.recollect(|store| {
        let unlisted = store.recall.read().latest_unlisted();
        let caught_up_to = *store.announced_up_to.lock();
        (unlisted, caught_up_to, store.summary.read().clone())
    });
    let ((unlisted, caught_up_to, summary), network) = (found.whole()?, amendments.network());
    frontend.sync_up_to(summary.end).await?;
    let banks = (0..).map(BankIndex).zip(&summary.banks).map(|(bank, totals)| Position {
        bank,
        name: network.bank(bank).map_or_else(|| format!("bank {bank}"), |info| info.name.clone()),
        paid: totals.paid,
        received: totals.received,
        net: totals.received.cast_signed() - totals.paid.cast_signed(),
    });
    let horizon = summary.horizon(network.quorum());
    Ok(Json(Positions { caught_up_to, horizon: horizon.max(unlisted), banks: banks.collect() }))
}
