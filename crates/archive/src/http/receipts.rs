//! Receipts by the bundle, for tills and banks. Delivery nodes serve the same routes, but only an archive has every payment.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use tallyline_api::archive::KEEP_ALIVE;
use tallyline_api::delivery::{Audience, Binary, Page, StreamQuery, wanted};
use tallyline_protocol::{Account, BankIndex};
use tallyline_service::Problem;
use tokio::time::{Instant, timeout_at};

use super::{Answer, parse, parse_cursor};
use crate::cursor::Cursor;
use crate::frontend::{Frontend, Pool};
use crate::query::QueryContext;
use crate::store::Subscription;

/// How often a stream looks whether the archive has caught up.
const READINESS_POLL: Duration = Duration::from_millis(250);

/// Every confirmed payment that others have made to an account, as an endless run of pages: first those after the cursor, then
/// each as it is confirmed. The first page comes at once, and another at least every 5 s.
#[utoipa::path(get, path = "/v1/accounts/{account}/receipts", operation_id = "follow_account",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), StreamQuery),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn follow(
    State(frontend): State<Frontend>,
    Path(account): Path<String>,
    Query(query): Query<StreamQuery>,
) -> Answer<Response> {
    let (account, cursor) = (parse("account", &account)?, parse_cursor(query.cursor.as_deref())?);
    let subscription = frontend.store.subscribe(&account);
    let mut takings = Takings {
        frontend,
        account,
        subscription,
        only_ids: query.ids,
        cursor,
        unsent: None,
        had_more: true,
    };
    let first = takings.read().await?;
    let rest = stream::unfold(takings, async |mut takings| Some((takings.next().await?, takings)));
    Ok(Page::stream(stream::iter([first]).chain(rest)))
}

/// The receipts of some payments to an account. The body is up to 1,024 ids, end to end. Ask again for those that did not fit.
#[utoipa::path(post, path = "/v1/accounts/{account}/receipts", operation_id = "account_receipts",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$")),
    request_body(content = Option<Binary>, content_type = "application/octet-stream"),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn of_account(
    State(frontend): State<Frontend>,
    Path(account): Path<String>,
    ids: Bytes,
) -> Answer<Page> {
    fetch(&frontend, Pool::Streams, Audience::Account(parse("account", &account)?), &ids).await
}

/// The same for payments from or to a bank's accounts.
#[utoipa::path(post, path = "/v1/banks/{bank}/receipts", operation_id = "bank_receipts",
    params(("bank" = u16, Path, maximum = 65535)),
    request_body(content = Option<Binary>, content_type = "application/octet-stream"),
    responses((status = 200, body = Binary, content_type = "application/vnd.tallyline.pages"),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn of_bank(
    State(frontend): State<Frontend>,
    Path(bank): Path<u16>,
    ids: Bytes,
) -> Answer<Page> {
    fetch(&frontend, Pool::Feeds, Audience::Bank(BankIndex(bank)), &ids).await
}

async fn fetch(frontend: &Frontend, pool: Pool, audience: Audience, ids: &[u8]) -> Answer<Page> {
    let ids = wanted(ids)?;
    let found =
        frontend.read_votes(pool, |context| context.parcels(&ids, |terms| audience.gets(terms))).await?;
    let (parcels, _) = found.whole_unless(|(parcels, _)| !parcels.is_empty())?;
    Ok(Page { parcels, ..Page::default() })
}

/// A stream reads from the disk at its client's pace, so a slow client makes nothing pile up.
struct Takings {
    frontend: Frontend,
    account: Account,
    subscription: Subscription,
    only_ids: bool,
    /// All before this has been sent.
    cursor: Cursor,
    /// The rest of a page of ids whose receipts did not fit on one page.
    unsent: Option<Page>,
    /// What the last page that was read said.
    had_more: bool,
}

impl Takings {
    /// The next page that says anything new. `None` ends the stream, and the client resumes it, here or elsewhere.
    async fn next(&mut self) -> Option<Page> {
        let speak_by = Instant::now() + KEEP_ALIVE;
        loop {
            let had_more = self.had_more;
            if !had_more {
                _ = timeout_at(speak_by, self.subscription.wait()).await;
            }
            match self.read().await {
                Ok(page) if !page.is_empty() || page.more != had_more || speak_by <= Instant::now() => {
                    return Some(page);
                }
                Ok(_) if self.frontend.metrics.completeness.check(Instant::now().into_std()).is_err() => {
                    _ = timeout_at(Instant::now() + READINESS_POLL, self.subscription.wait()).await;
                }
                Ok(_) => {}
                // Overload makes a stream late, and does not end it.
                Err(problem) if problem.code == Frontend::busy().code => {
                    self.had_more = true;
                    return Some(Page { cursor: self.cursor.to_string(), more: true, ..Page::default() });
                }
                Err(_) => return None,
            }
        }
    }

    async fn read(&mut self) -> Answer<Page> {
        let read = |context: &mut QueryContext| {
            let mut page =
                self.unsent.clone().map_or_else(|| context.takings(&self.account, self.cursor), Ok)?;
            if !self.only_ids {
                let (parcels, done) = context.parcels(&page.ids, |terms| terms.payee == self.account)?;
                page.ids.drain(..done);
                page.parcels = parcels;
            }
            Ok(page)
        };
        let (mut page, completeness) = self.frontend.read_votes(Pool::Streams, read).await?.partial();
        if self.only_ids || page.ids.is_empty() {
            (self.cursor, self.unsent) = (parse("cursor", &page.cursor)?, None);
        } else {
            let parcels = std::mem::take(&mut page.parcels);
            let part = Page { parcels, cursor: self.cursor.to_string(), more: true, ..Page::default() };
            self.unsent = Some(std::mem::replace(&mut page, part));
        }
        page.more |= completeness.is_err();
        self.had_more = page.more;
        Ok(page)
    }
}
