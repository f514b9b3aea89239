//! The route by which a bank's core system follows its payments.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Json, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallyline_api::text;
use tallyline_paperwork::Category;
use tallyline_paperwork::statement::Particulars;
use tallyline_protocol::{Account, PaymentId, Reference, Retry, Timestamp};
use tallyline_service::Problem;
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::{Api, catching_up};
use crate::events::{self, Mark, Page, Uncounted};
use crate::lines;

const USUAL_PAGE: u32 = 1000;
const LONGEST_PAGE: u32 = 10_000;
const LONGEST_WAIT_S: u32 = 60;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct After {
    /// The `mark` of the last event that was acted on, or a page's `next`. Without it, the stream starts at the bank's first payment.
    after: Option<String>,
    /// The most events to give: 1,000 unless told, and from 1 to 10,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    limit: Option<u32>,
    /// For how many seconds to wait if there is none: 0 unless told, and at most 60.
    #[param(format = "uint32", maximum = 4294967295u32)]
    wait_s: Option<u32>,
}

#[derive(Serialize, ToSchema)]
struct Events {
    events: Vec<Event>,
    /// What to give as `after` next time.
    next: String,
    /// Whether the next page is ready. This one may be empty all the same.
    more: bool,
    /// If it is present, the bank may lack payments that were issued by this time. A page with `more` may leave it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    horizon: Option<Timestamp>,
}

#[derive(Serialize, ToSchema)]
struct Event {
    /// The place just after it.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    mark: Mark,
    #[serde(flatten)]
    payment: Payment,
    /// Whether it takes its amount from the payer's balance at this bank.
    debit: bool,
    /// Whether it adds its amount to the payee's balance at this bank.
    credit: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    uncounted: Option<Uncounted>,
}

/// A confirmed payment.
#[derive(Serialize, ToSchema)]
pub struct Payment {
    #[schema(value_type = String)]
    id: PaymentId,
    /// A customer's `payment`, or a bank's `deposit`, `withdrawal` or `pay_back`.
    #[schema(value_type = String)]
    kind: Category,
    #[schema(value_type = String)]
    payer: Account,
    #[schema(value_type = String)]
    payee: Account,
    /// In minor units.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    amount: u64,
    /// As text, or as `0x` and hex if it is binary. A deposit's or a withdrawal's is its name.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    reference: Reference,
    /// The payment that its reference says it pays back.
    #[schema(value_type = Option<String>)]
    pays_back: Option<PaymentId>,
    /// The date that its payer gave it.
    #[schema(value_type = u64)]
    issued_at: Timestamp,
    /// The median of its votes' times.
    #[schema(value_type = u64)]
    timestamp: Timestamp,
}

/// Every payment into or out of the bank's accounts, once each, in the order in which the bank counted them.
#[utoipa::path(
    get,
    path = "/v1/events",
    operation_id = "events",
    params(After),
    security(("operator" = [])),
    responses(
        (status = 200, description = "The page", body = Events),
        (status = "default", description = "`malformed`, `unauthorized`, `out_of_scope`, `catching_up`, `unreadable`, or `other_journal` if both disks were lost or put back",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn read(State(api): State<Arc<Api>>, Query(query): Query<After>) -> Result<Response, Problem> {
    let mut after = query.after.map_or(Ok(Mark::default()), |mark| mark.parse()).map_err(lines::malformed)?;
    let most = query.limit.unwrap_or(USUAL_PAGE).clamp(1, LONGEST_PAGE) as usize;
    let (due, bank) = (due_in(query.wait_s.unwrap_or(0)), api.bank.index);
    let read = async |after| {
        let journal = api.bank.journal().await?;
        api.aside(move || Page::read(&journal, bank, after, most)).await?.ok_or_else(other_journal)
    };
    let (mut status, mut page) = (api.bank.status.subscribe(), read(after).await?);
    while page.events.is_empty() && Instant::now() < due {
        after = page.next;
        let grown = status.wait_for(|it| it.journal_entries > after.entry().entries);
        _ = timeout_at(due, grown).await;
        page = read(after).await?;
    }
    // Only the last page says that there is no more, so only it waits for the archives. A reader that is behind loses no time.
    let mut horizon = None;
    if !page.more {
        horizon = api.follower.horizon().await.map_err(catching_up)?;
        page = read(after).await?;
    }
    api.aside(move || Ok(Json(Events::new(page, horizon)).into_response())).await
}

/// When a request that waits so many seconds must be answered.
pub fn due_in(wait_s: u32) -> Instant {
    Instant::now() + Duration::from_secs(wait_s.min(LONGEST_WAIT_S).into())
}

fn other_journal() -> Problem {
    let detail = "that mark is another bank's, or this one has since had both its disks lost or put back, and so counts its \
                  payments in another order; read from the first event, and skip those whose `id` you have";
    Problem::new(StatusCode::CONFLICT, "other_journal", Retry::No, detail)
}

impl Events {
    fn new(Page { events, next, more }: Page, horizon: Option<Timestamp>) -> Self {
        let show = |(mark, it): (Mark, events::Event)| Event {
            mark,
            payment: it.payment.into(),
            debit: it.debits(),
            credit: it.credits(),
            uncounted: it.uncounted,
        };
        Self { events: events.into_iter().map(show).collect(), next: next.to_string(), more, horizon }
    }
}

impl From<Particulars> for Payment {
    fn from(payment: Particulars) -> Self {
        let Particulars { id, kind, payer, payee, amount, reference, issued_at, timestamp } = payment;
        let pays_back = payment.pays_back();
        Self { id, kind, payer, payee, amount: amount.0, reference, pays_back, issued_at, timestamp }
    }
}
