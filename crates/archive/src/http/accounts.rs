//! One account: its history, and the live stream of what it is paid.

use std::collections::VecDeque;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{Stream, StreamExt, stream};
use tallyline_api::archive::{CursorQuery, Direction, History, HistoryQuery, Incoming, KEEP_ALIVE};
use tallyline_protocol::Account;
use tallyline_service::Problem;

use super::{Answer, Wait, check_cursor, page_size, parse, parse_cursor};
use crate::completeness::Finding;
use crate::cursor::Cursor;
use crate::frontend::{FRESH_WAIT, Frontend, Pool};
use crate::query::QueryContext;
use crate::store::Subscription;

/// A page of an account's payments.
#[utoipa::path(get, path = "/v1/accounts/{account}/payments",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), HistoryQuery),
    responses((status = 200, body = History), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn history(
    State(frontend): State<Frontend>,
    Path(account): Path<String>,
    Query(query): Query<HistoryQuery>,
) -> Answer<Json<History>> {
    let (account, from) = (parse("account", &account)?, parse_cursor(query.cursor.as_deref())?);
    let limit = page_size(query.limit);
    let is_incoming = query.direction == Some(Direction::Incoming);
    if is_incoming {
        check_cursor(&frontend, from)?;
    }
    let fresh = query.fresh == Some(true)
        && if is_incoming {
            lists_all_that_came(&frontend, account).await
        } else {
            frontend.become_fresh().await
        };
    let page = frontend.query(Pool::Proofs, |context| match query.direction.unwrap_or_default() {
        Direction::Outgoing => context.outgoing(&account, query.above, from, limit),
        Direction::Incoming => context.incoming(&account, from, limit),
    });
    super::whole_or_held(page.await?.map(|page| History { fresh, ..page }))
}

/// Whether a read that begins after this returns lists every payment to the account that had a receipt before it was called.
/// One is listed only once it has all its votes here, so having seen it is not enough.
async fn lists_all_that_came(frontend: &Frontend, account: Account) -> bool {
    let wait = Wait::up_to(FRESH_WAIT);
    let Some(unheld) = frontend.roll_call.catch_up_with_a_quorum(&frontend.store, FRESH_WAIT).await else {
        return false;
    };
    // Only what is undecided at first can have had a receipt before the question came.
    let mut awaited = u64::MAX;
    loop {
        let read = frontend
            .read(Pool::Proofs, |store| QueryContext::new(store).undecided_of_account(account, unheld));
        match read.await.map(Finding::held) {
            Ok(Some(it)) if it.oldest <= awaited => awaited = awaited.min(it.newest),
            Ok(_) => return true,
            Err(_) => {}
        }
        if !wait.pause().await {
            return false;
        }
    }
}

/// Every confirmed payment to an account with its receipt, as server-sent `payment` events: first those that
/// the client missed, then each as it is confirmed. It opens with an `id` and no data, from which it can be resumed.
#[utoipa::path(get, path = "/v1/accounts/{account}/incoming",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), CursorQuery),
    responses((status = 200, body = Incoming, content_type = "text/event-stream"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn incoming(
    State(frontend): State<Frontend>,
    Path(account): Path<String>,
    Query(query): Query<CursorQuery>,
    headers: HeaderMap,
) -> Answer<Sse<impl Stream<Item = Result<Event, axum::Error>>>> {
    let account = parse("account", &account)?;
    let last_event = headers.get("last-event-id").and_then(|id| id.to_str().ok());
    let cursor = match last_event.or(query.cursor.as_deref()) {
        Some("now") => frontend.store.newest_cursor(),
        other => parse_cursor(other)?,
    };
    let incoming = IncomingStream {
        subscription: frontend.store.subscribe(&account),
        frontend,
        account,
        cursor,
        unsent: VecDeque::new(),
    };
    let events = stream::unfold(incoming, async |mut incoming| {
        let payment = incoming.next().await?;
        Some((Event::default().event("payment").id(&payment.cursor).json_data(&payment), incoming))
    });
    // Without this, a client that reconnects before its first payment would ask for `now` again, and skip what came between.
    let opening = stream::iter([Ok(Event::default().id(cursor.to_string()))]);
    Ok(Sse::new(opening.chain(events)).keep_alive(KeepAlive::new().interval(KEEP_ALIVE)))
}

/// A stream reads from the disk at its client's pace, so a slow client makes nothing pile up.
struct IncomingStream {
    frontend: Frontend,
    account: Account,
    subscription: Subscription,
    cursor: Cursor,
    unsent: VecDeque<Incoming>,
}

impl IncomingStream {
    /// `None` ends the stream, and the client resumes it, here or elsewhere.
    async fn next(&mut self) -> Option<Incoming> {
        while self.unsent.is_empty() {
            let (account, cursor) = (self.account, self.cursor);
            let read =
                self.frontend.read_votes(Pool::Proofs, move |context| context.stream(&account, cursor));
            match read.await.ok()?.held() {
                (payments, Some(cursor)) => (self.unsent, self.cursor) = (payments.into(), cursor),
                (_, None) => self.subscription.wait().await,
            }
        }
        self.unsent.pop_front()
    }
}
