//! The day's report: every final payment in and out, and their sums.

use std::ops::Range;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallyline_paperwork::{amounts, dates, sheet};
use tallyline_protocol::{Amount, Currency, Retry, Timestamp};
use tallyline_service::http::{Json, Query};
use tallyline_service::{Clock, Problem, SystemClock};
use tallyline_wallet::{CaughtUp, Error, PaymentState, Wallet};
use utoipa::{IntoParams, ToSchema};

use super::payments::Payment;
use super::problems::Minor;
use super::{Shared, Shop};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// Such as `2027-01-31`, in the server's time zone. By default, today. A payment counts on the day when it was issued.
    day: Option<String>,
    /// By default, JSON.
    #[param(inline)]
    format: Option<Format>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    Json,
    Csv,
}

#[derive(Serialize, ToSchema)]
pub struct Report {
    day: String,
    currency: String,
    /// Whether the report can no longer change. A payment has up to an hour to become final, and counts on the day when it was issued.
    is_final: bool,
    /// Payments issued at or before this time, in microseconds since the Unix epoch, may be missing from the lists and the sums. It is
    /// null unless the day is over and its report is not final, or the archives have lost history of it.
    #[schema(value_type = Option<u64>)]
    horizon: Option<Timestamp>,
    /// The sum of `incoming`.
    received: Minor,
    /// The sum of the refunds and pay-backs in `outgoing`.
    paid_back: Option<Minor>,
    /// The sum of the rest of `outgoing`.
    paid: Option<Minor>,
    /// What the till has taken, including what it then paid back.
    incoming: Vec<Payment>,
    /// What the account has paid, on any device. At a terminal this and its two sums are null.
    outgoing: Option<Vec<Payment>>,
}

/// One day's final payments, in and out. The bank's deposits and withdrawals are left to its statement.
#[utoipa::path(get, path = "/v1/report", operation_id = "report", params(Which), responses(
    (status = 200, description = "The report", content((Report = "application/json"), (String = "text/csv"))),
    (status = "default", description = "`malformed`, or `unavailable` while too few archives answer. A sheet cannot show what it lacks, so it gets `no_wallet` at a terminal, `not_final` for a day that has just ended, or `history_lost`", body = Problem, content_type = "application/problem+json"),
))]
pub async fn day(
    State(shop): Shared,
    Query(Which { day, format }): Query<Which>,
) -> Result<Response, Problem> {
    let day = day.unwrap_or_else(|| dates::date(SystemClock.now()));
    let period = dates::day(&day).map_err(|why| Problem::bad_request("malformed", why))?;
    let is_a_sheet = matches!(format, Some(Format::Csv));
    if is_a_sheet && shop.wallet.is_none() {
        let why = "a terminal does not know what the shop has paid or refunded; ask the server that has the key, or ask for JSON";
        return Err(Problem::new(StatusCode::FORBIDDEN, "no_wallet", Retry::No, why));
    }
    // The wallet's turn is second, so that it has come at least as far as the till.
    let caught_up = shop.takings.catch_up(period.start).await.map_err(|error| shop.problem(error))?;
    if let Some(wallet) = &shop.wallet {
        wallet.catch_up().await.map_err(|error| shop.problem(error))?;
    }
    if is_a_sheet && caught_up.horizon.is_some() {
        let why = "the archives have lost history of that day, and a sheet cannot show what may be missing; ask for JSON";
        return Err(Problem::new(StatusCode::CONFLICT, "history_lost", Retry::No, why));
    }
    let answer = move || {
        let report = Report::read(&shop, period, caught_up).map_err(|error| shop.problem(error))?;
        if is_a_sheet && report.horizon.is_some() {
            let why = "that day's payments can still become final, for an hour after its end; ask later, or ask for JSON";
            return Err(Problem::unavailable("not_final", why));
        }
        Ok(match format {
            Some(Format::Csv) => {
                ([(CONTENT_TYPE, "text/csv; charset=utf-8")], report.csv(shop.network.currency()))
                    .into_response()
            }
            Some(Format::Json) | None => Json(report).into_response(),
        })
    };
    tokio::task::spawn_blocking(answer).await.map_err(|error| Problem::unavailable("unavailable", error))?
}

impl Report {
    fn read(shop: &Shop, period: Range<Timestamp>, caught_up: CaughtUp) -> Result<Self, Error> {
        let takings = shop.takings.issued_in(period.clone())?;
        let incoming = Vec::from_iter(takings.iter().map(|(id, terms)| Payment::new(*id, terms)));
        let made = shop.wallet.as_ref().map(|wallet| outgoing(wallet, &period)).transpose()?;
        let is_final = period.end <= caught_up.final_until && !made.as_ref().is_some_and(|it| it.has_pending);
        let outgoing = made.map(|it| it.confirmed);
        let sum_out =
            |pays_back| Some(sum(outgoing.as_ref()?.iter().filter(|it| it.pays_back.is_some() == pays_back)));
        let is_over = period.end <= SystemClock.now();
        Ok(Self {
            day: dates::date(period.start),
            currency: shop.network.currency().code.clone(),
            is_final: is_final && caught_up.horizon.is_none(),
            horizon: caught_up.horizon.max((is_over && !is_final).then_some(period.end)),
            received: sum(incoming.iter()),
            paid_back: sum_out(true),
            paid: sum_out(false),
            incoming,
            outgoing,
        })
    }

    /// Money out is negative, so that the column adds up to what the day's payments came to.
    fn csv(&self, currency: &Currency) -> Vec<u8> {
        let incoming = self.incoming.iter().map(|it| (it, "", it.payer));
        let mut all: Vec<_> =
            incoming.chain(self.outgoing.iter().flatten().map(|it| (it, "-", it.payee))).collect();
        all.sort_by_key(|(it, ..)| it.issued_at);
        let rows = all.into_iter().map(|(it, sign, other)| {
            let reference = if it.pays_back.is_some() { "" } else { &it.reference };
            vec![
                dates::iso(it.issued_at),
                format!("{sign}{}", amounts::to_plain(currency, it.amount.0.0.into())),
                other.to_string(),
                sheet::cell(reference).into_owned(),
                it.pays_back.map(|id| id.to_string()).unwrap_or_default(),
                it.id.to_string(),
            ]
        });
        sheet::write(
            &["time", &amounts::column(currency), "other_party", "reference", "pays_back", "id"],
            rows,
        )
    }
}

/// What the account has paid in one period.
#[derive(Default)]
struct Made {
    /// The oldest first.
    confirmed: Vec<Payment>,
    has_pending: bool,
}

/// A till hears of no deposit, so a withdrawal is left out too.
fn outgoing(wallet: &Wallet, period: &Range<Timestamp>) -> Result<Made, Error> {
    let mut made = Made::default();
    for found in super::super::list::latest(wallet, period.start) {
        let (id, state, terms) = found.map(|it| (it.id, it.state, it.payment.terms))?;
        let is_a_withdrawal = terms.payee.is_the_banks() && terms.is_signed_by_bank(wallet.network());
        if !terms.is_self_payment() && !is_a_withdrawal && terms.issued_at < period.end {
            made.has_pending |= !state.is_settled();
            made.confirmed.extend((state == PaymentState::Confirmed).then(|| Payment::new(id, &terms)));
        }
    }
    made.confirmed.reverse();
    Ok(made)
}

fn sum<'a>(payments: impl Iterator<Item = &'a Payment>) -> Minor {
    Minor(Amount(payments.map(|it| it.amount.0.0).fold(0, u64::saturating_add)))
}
