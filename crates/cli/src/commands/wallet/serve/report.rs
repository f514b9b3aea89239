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
use tallyline_wallet::{Error, PaymentState};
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
    /// Null unless the archives have lost history of this day. Otherwise payments issued at or before this time, in microseconds since
    /// the Unix epoch, may be missing from the lists and the sums.
    #[schema(value_type = Option<u64>)]
    horizon: Option<Timestamp>,
    /// The sum of `incoming`.
    received: Minor,
    /// The sum of the refunds and pay-backs in `outgoing`.
    paid_back: Minor,
    /// The sum of the rest of `outgoing`.
    paid: Minor,
    /// What the till has taken, including what it then paid back.
    incoming: Vec<Payment>,
    /// What the account has paid, on any device. A terminal knows nothing.
    outgoing: Vec<Payment>,
}

/// One day's final payments, in and out.
#[utoipa::path(get, path = "/v1/report", operation_id = "report", params(Which), responses(
    (status = 200, description = "The report", content((Report = "application/json"), (String = "text/csv"))),
    (status = "default", description = "`malformed`, `history_lost` for a sheet that may lack payments, or `unavailable` while too few archives answer", body = Problem, content_type = "application/problem+json"),
))]
pub async fn day(
    State(shop): Shared,
    Query(Which { day, format }): Query<Which>,
) -> Result<Response, Problem> {
    let day = day.unwrap_or_else(|| dates::date(SystemClock.now()));
    let period = dates::day(&day).map_err(|why| Problem::bad_request("malformed", why))?;
    if let Some(wallet) = &shop.wallet {
        wallet.catch_up().await.map_err(|error| shop.problem(error))?;
    }
    let horizon = shop.takings.catch_up(period.start).await.map_err(|error| shop.problem(error))?;
    if horizon.is_some() && matches!(format, Some(Format::Csv)) {
        let why = "the archives have lost history of that day, and a sheet cannot show what may be missing; ask for JSON";
        return Err(Problem::new(StatusCode::CONFLICT, "history_lost", Retry::No, why));
    }
    let answer = move || {
        let report = Report::read(&shop, period, horizon).map_err(|error| shop.problem(error))?;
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
    fn read(shop: &Shop, period: Range<Timestamp>, horizon: Option<Timestamp>) -> Result<Self, Error> {
        let incoming: Vec<_> = shop
            .takings
            .issued_in(period.clone())?
            .iter()
            .map(|(id, terms)| Payment::new(*id, terms))
            .collect();
        let mut outgoing = Vec::new();
        for found in shop.wallet.iter().flat_map(|wallet| super::super::list::latest(wallet, period.start)) {
            let (id, state, terms) = found.map(|it| (it.id, it.state, it.payment.terms))?;
            if state == PaymentState::Confirmed && !terms.is_self_payment() && terms.issued_at < period.end {
                outgoing.push(Payment::new(id, &terms));
            }
        }
        outgoing.reverse();
        Ok(Self {
            day: dates::date(period.start),
            currency: shop.network.currency().code.clone(),
            horizon,
            received: sum(incoming.iter()),
            paid_back: sum(outgoing.iter().filter(|it| it.pays_back.is_some())),
            paid: sum(outgoing.iter().filter(|it| it.pays_back.is_none())),
            incoming,
            outgoing,
        })
    }

    /// Money out is negative, so that the column adds up to the day's change.
    fn csv(&self, currency: &Currency) -> Vec<u8> {
        let incoming = self.incoming.iter().map(|it| (it, "", it.payer));
        let mut all: Vec<_> = incoming.chain(self.outgoing.iter().map(|it| (it, "-", it.payee))).collect();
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

fn sum<'a>(payments: impl Iterator<Item = &'a Payment>) -> Minor {
    Minor(Amount(payments.map(|it| it.amount.0.0).fold(0, u64::saturating_add)))
}
