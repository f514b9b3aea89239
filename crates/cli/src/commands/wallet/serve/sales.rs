//! Money in: sales, and the stream of all payments received.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use qrcode::QrCode;
use qrcode::render::svg;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{PaymentId, PaymentRequest, RequestReference, Retry, Timestamp};
use tallyline_service::Problem;
use tallyline_service::http::{Json, Path, Query};
use tallyline_wallet::{Disposition, Mark, RequestState, Standing};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::payments::Payment;
use super::problems::Minor;
use super::{Shared, Shop, Waiting};

/// The most events in one answer.
const PAGE: usize = 1000;
/// An answer that has an event is not kept for longer to give it more.
const PAGE_WITHIN: Duration = Duration::from_secs(1);
/// Nor is an event kept for longer than this while the next is judged, since it may be refunded meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// An event that waits longer than this for an archive is left for the next request.
const JUDGED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSale {
    amount: Minor,
    /// How long it can be paid for. By default, 300 s.
    expires_in_s: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct Sale {
    label: String,
    /// What the customer's wallet pays. Show it as a link or a QR code.
    uri: String,
    amount: Minor,
    /// What the payment's reference will be.
    reference: String,
    #[schema(value_type = u64)]
    expires_at: Timestamp,
    /// `open`, `paid`, `expired` or `given_up`. It is `unknown` if its time is up, and most archives have lost that part of history.
    state: &'static str,
    /// Whether this code or any other for the label has been paid. One that outlives this code leaves it unpaid.
    sale_paid: bool,
    /// The sale's payments that this till knows of. If there are several, the shop keeps one, and no till can say which beforehand.
    payments: Vec<SalePayment>,
    /// How much of the price has been refunded. It is null if too few archives answered.
    returned: Option<Minor>,
    /// Why this till may be behind, if the sale may have been paid or the code have ended without its knowing.
    holdup: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct SalePayment {
    #[schema(value_type = String)]
    id: PaymentId,
    /// How much of it has gone back. It is null if too few archives answered.
    returned: Option<Minor>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// The `mark` of the last event that was acted on. Without it, the events start at the first.
    after: Option<String>,
}

/// A payment received, whose receipt the till has verified.
#[derive(Serialize, ToSchema)]
pub struct Event {
    /// Save it together with what the payment bought. Each payment is then acted on exactly once.
    mark: String,
    #[serde(flatten)]
    payment: Payment,
    /// `paid` if the sale that it names is paid, so deliver once for each label. `unrequested` if it names none. `doubtful` if it is not known yet whether the shop keeps it.
    /// `late`, `duplicate`, `wrong_amount` or `given_up` if the till pays it back.
    #[schema(value_type = String)]
    disposition: Disposition,
    /// How much of it has gone back. It is null if too few archives answered.
    returned: Option<Minor>,
}

#[derive(Serialize, ToSchema)]
pub struct Events {
    events: Vec<Event>,
    /// The next request's `after`.
    next: String,
}

/// Opens a sale. The same label again gives the same sale, so never use one for a second.
#[utoipa::path(put, path = "/v1/sales/{label}", operation_id = "open_sale", request_body = NewSale,
    params(("label" = String, Path, description = "Your name for the sale, such as an order's number")),
    responses(
        (status = 200, description = "The sale", body = Sale),
        (status = "default", description = "`reference_taken` if the label has another amount, `doubtful_payment` if it may have been paid under a lost secret, or `unknown_account`", body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn open(
    State(shop): Shared,
    Path(label): Path<String>,
    Json(asked): Json<NewSale>,
) -> Result<Json<Sale>, Problem> {
    let lifetime = Duration::from_secs(asked.expires_in_s.unwrap_or(300).into());
    let opened = shop.requests.open_sale(asked.amount.0, &label, lifetime).await;
    let (request, standing) = opened.map_err(|error| shop.problem(error))?;
    Ok(shop.sale(&label, request, standing))
}

/// A sale. With `wait_s`, it answers as soon as the sale is no longer open, or another code has paid it.
#[utoipa::path(get, path = "/v1/sales/{label}", operation_id = "show_sale", params(("label" = String, Path), Waiting), responses(
    (status = 200, description = "The sale", body = Sale),
    (status = "default", description = "`unknown_sale`", body = Problem, content_type = "application/problem+json"),
))]
pub async fn show(
    State(shop): Shared,
    Path(label): Path<String>,
    Query(waiting): Query<Waiting>,
) -> Result<Json<Sale>, Problem> {
    let shown = shop.requests.await_sale(&label, waiting.or(Duration::ZERO)).await;
    let (request, standing) = shown.map_err(|error| shop.problem(error))?;
    Ok(shop.sale(&label, request, standing))
}

/// Gives up one code, at every till. If the customer pays that code all the same, the till pays it back.
///
/// A label cannot be given up. Another till may have made a code for it, and says `paid` without asking anyone.
#[utoipa::path(delete, path = "/v1/sales/{label}", params(("label" = String, Path, description = "The code's `reference`, and not the sale's label")), responses(
    (status = 200, description = "The code is given up, or had expired", body = Sale),
    (status = "default", description = "`already_paid`; `cannot_give_up` for a label, or unless this server made the code since it last started and has the key; `unavailable` if it is not known yet how the code ends; or `unknown_sale`", body = Problem, content_type = "application/problem+json"),
))]
pub async fn give_up(State(shop): Shared, Path(name): Path<String>) -> Result<Json<Sale>, Problem> {
    let (requests, problem) = (&shop.requests, |error| shop.problem(error));
    let request = requests.find(&name).await.map_err(problem)?;
    let (reference, names_a_code) = (request.reference, request.reference.as_bytes() == name.as_bytes());
    let state = match names_a_code {
        true => requests.give_up(reference).await,
        false => requests.standing(reference).await.map(|it| it.sale),
    };
    let state = state.map_err(problem)?;
    let refusal = |code, why| Problem::new(StatusCode::CONFLICT, code, Retry::No, why);
    if state == RequestState::Paid {
        return Err(refusal("already_paid", "the sale is paid; refund it"));
    }
    if !names_a_code {
        let why = "a label cannot be given up, since another till may have a code for it; give up this till's code, by putting its `reference` in place of the label";
        return Err(refusal("cannot_give_up", why).with("reference", reference.to_string()));
    }
    let label = RequestReference::parse(&reference).map_or(name.as_str(), |it| it.stem);
    Ok(shop.sale(label, request, requests.standing_after(reference, state).await.map_err(problem)?))
}

/// A sale's QR code.
#[utoipa::path(get, path = "/v1/sales/{label}/qr.svg", operation_id = "qr_code", params(("label" = String, Path)), responses(
    (status = 200, description = "The picture", body = String, content_type = "image/svg+xml"),
    (status = "default", description = "`unknown_sale`", body = Problem, content_type = "application/problem+json"),
))]
pub async fn code(State(shop): Shared, Path(label): Path<String>) -> Result<impl IntoResponse, Problem> {
    let request = shop.requests.find(&label).await.map_err(|error| shop.problem(error))?;
    let code = QrCode::new(request.to_uri(&shop.network)).expect("a request is short enough for a QR code");
    Ok(([(CONTENT_TYPE, "image/svg+xml")], code.render::<svg::Color>().build()))
}

/// The payments received after a mark, in order. With `wait_s`, it waits for the first.
#[utoipa::path(get, path = "/v1/events", params(After, Waiting), responses(
    (status = 200, description = "Up to 1,000 events", body = Events),
    (status = "default", description = "`other_till` if the till's folder is new or an old copy: read from the first, and match by id", body = Problem, content_type = "application/problem+json"),
))]
pub async fn events(
    State(shop): Shared,
    Query(After { after }): Query<After>,
    Query(waiting): Query<Waiting>,
) -> Result<Json<Events>, Problem> {
    let after = after
        .map_or(Ok(Mark::START), |mark| mark.parse())
        .map_err(|why| Problem::bad_request("malformed", why))?;
    let mut takings = shop.takings.after(after).map_err(|error| shop.problem(error))?;
    let (mut events, began) = (Vec::<Event>::new(), Instant::now());
    let mut first_at = None::<Instant>;
    while first_at.is_none_or(|it| takings.waiting() > 0 && events.len() < PAGE && it.elapsed() < PAGE_WITHIN)
    {
        let patience = if takings.waiting() == 0 { waiting.or(Duration::ZERO) } else { JUDGED_WITHIN };
        let send_by = first_at.map_or(began + patience, |it| it + KEPT_FOR);
        let Ok(taking) = timeout_at(send_by, takings.next()).await else { break };
        first_at.get_or_insert_with(Instant::now);
        let taking = taking.map_err(|error| shop.problem(error))?;
        events.push(Event {
            mark: taking.mark.to_string(),
            payment: Payment::new(taking.paid.confirmation.id(), &taking.paid.receipt.payment().terms),
            disposition: taking.disposition,
            returned: taking.returned.map(Minor),
        });
    }
    Ok(Json(Events { next: events.last().map_or(after.to_string(), |last| last.mark.clone()), events }))
}

impl Shop {
    fn sale(&self, label: &str, request: PaymentRequest, standing: Standing) -> Json<Sale> {
        let PaymentRequest { amount, reference, expires_at, .. } = request;
        Json(Sale {
            label: label.to_owned(),
            uri: request.to_uri(&self.network),
            amount: Minor(amount),
            reference: reference.to_string(),
            expires_at,
            state: standing.state.name(),
            sale_paid: standing.is_sale_paid(),
            payments: standing
                .payments
                .iter()
                .map(|it| SalePayment { id: it.id, returned: it.returned.map(Minor) })
                .collect(),
            returned: standing.returned.map(Minor),
            holdup: standing.holdup.map(|holdup| holdup.to_string()),
        })
    }
}
