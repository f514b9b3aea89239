//! Money out: bills, refunds and the balance.

use std::num::NonZeroU16;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallyline_api::text::Base64;
use tallyline_protocol::{
    Account, BankRefusal, MAX_LIFETIME, PayBack, PaymentId, PaymentRequest, Terms, Timestamp,
};
use tallyline_service::Problem;
use tallyline_service::http::{Json, Path, Query};
use tallyline_wallet::{Bill, Error, LEAST_LIFETIME, PaymentState, Pending, Refund};
use utoipa::ToSchema;

use super::problems::Minor;
use super::{Shared, Shop, Waiting};

/// Either `request`, or `to`, `amount` and `reference`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPayment {
    /// The payee's address.
    to: Option<String>,
    amount: Option<Minor>,
    /// With the payee it names the bill, which is paid once however often it is asked for. At most 90 bytes.
    reference: Option<String>,
    /// Another shop's payment request, as its URI.
    request: Option<String>,
    /// The payment's deadline, from 5 to 3,600 s. By default it has an hour.
    within_s: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRefund {
    /// By default, all that has not been paid back.
    amount: Option<Minor>,
}

/// A payment, in either direction.
#[derive(Serialize, ToSchema)]
pub struct Payment {
    #[schema(value_type = String)]
    pub id: PaymentId,
    #[schema(value_type = String)]
    pub payer: Account,
    #[schema(value_type = String)]
    pub payee: Account,
    pub amount: Minor,
    /// As text, or as `0x` and hex if it is binary.
    pub reference: String,
    #[schema(value_type = u64)]
    pub issued_at: Timestamp,
    /// The payment that its reference says it pays back.
    #[schema(value_type = Option<String>)]
    pub pays_back: Option<PaymentId>,
}

#[derive(Serialize, ToSchema)]
pub struct Outgoing {
    #[serde(flatten)]
    payment: Payment,
    /// `pending`, `confirmed` or `dead`.
    #[schema(value_type = String)]
    state: PaymentState,
    /// Why a gateway last said that validators refuse it, such as `over_limit`. It is still pending, and may yet be confirmed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    refusal: Option<BankRefusal>,
    /// Its receipt or its proof of death, in base64, which `tallyline verify` checks. Only `GET` gives it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    proof: Option<Base64>,
}

#[derive(Serialize, ToSchema)]
pub struct Balance {
    #[schema(value_type = String)]
    account: Account,
    currency: String,
    spendable: Minor,
    /// What pending payments claim.
    in_flight: Minor,
    /// False if the bank is catching up, or too few archives said what other devices have paid.
    is_complete: bool,
}

type Answer = Result<(StatusCode, Json<Outgoing>), Problem>;

impl Payment {
    pub fn new(id: PaymentId, terms: &Terms) -> Self {
        let Terms { payer, payee, amount, reference, issued_at, .. } = *terms;
        let pays_back = PayBack::from_reference(&reference).map(|it| it.original);
        Self {
            id,
            payer,
            payee,
            amount: Minor(amount),
            reference: reference.to_string(),
            issued_at,
            pays_back,
        }
    }
}

/// The account, and what it can spend.
#[utoipa::path(get, path = "/v1/balance", responses(
    (status = 200, description = "The balance", body = Balance),
    (status = "default", description = "`account_frozen`, `account_closed`, `other_key`, `history_lost` or `unavailable`", body = Problem, content_type = "application/problem+json"),
))]
pub async fn balance(State(shop): Shared) -> Result<Json<Balance>, Problem> {
    let wallet = shop.wallet()?;
    let balance = wallet.refresh().await.map_err(|error| shop.problem(error))?;
    Ok(Json(Balance {
        account: wallet.account(),
        currency: shop.network.currency().code.clone(),
        spendable: Minor(balance.spendable),
        in_flight: Minor(balance.in_flight),
        is_complete: balance.horizon.is_none() && !balance.unchecked,
    }))
}

/// Pays a bill once. After any problem, or none, the same request again is safe.
#[utoipa::path(post, path = "/v1/payments", params(Waiting), request_body = NewPayment, responses(
    (status = 200, description = "The payment is final", body = Outgoing),
    (status = 202, description = "It is signed and may still go through. Ask again", body = Outgoing),
    (status = "default", description = "`insufficient`, `daily_limit`, `reference_taken`, `look_alike`, `returned`, `history_lost`, `expired`, `dead`, `not_signed`, or `unknown` if too few archives show whether it is paid", body = Problem, content_type = "application/problem+json"),
))]
pub async fn pay(
    State(shop): Shared,
    Query(waiting): Query<Waiting>,
    Json(asked): Json<NewPayment>,
) -> Answer {
    let bill = asked.bill(&shop).map_err(|why| Problem::bad_request("malformed", why))?;
    shop.finish(shop.wallet()?.start(bill).await, waiting).await
}

/// One of the wallet's own payments, with its proof once it has ended.
#[utoipa::path(get, path = "/v1/payments/{id}", operation_id = "show_payment", params(("id" = String, Path)), responses(
    (status = 200, description = "The payment", body = Outgoing),
    (status = "default", description = "`unknown_payment` or `unavailable`", body = Problem, content_type = "application/problem+json"),
))]
pub async fn show(State(shop): Shared, Path(id): Path<PaymentId>) -> Result<Json<Outgoing>, Problem> {
    shop.wallet()?.find(id).await.map_err(|error| shop.problem(error))?;
    let mut outgoing = shop.outgoing(id)?;
    if outgoing.state.is_settled() {
        outgoing.proof = match shop.wallet()?.fate(id).await {
            Err(Error::Released(_) | Error::NoProof(_)) => None,
            fate => Some(Base64(fate.map_err(|error| shop.problem(error))?.proof().encode(&shop.network))),
        };
    }
    Ok(Json(outgoing))
}

/// Pays back all or part of a payment that was received, once for each number. Together, its refunds never exceed it.
#[utoipa::path(put, path = "/v1/payments/{id}/refunds/{number}", request_body = NewRefund,
    params(("id" = String, Path, description = "The payment that was received"), ("number" = u16, Path, description = "From 1"), Waiting),
    responses(
        (status = 200, description = "The refund is final", body = Outgoing),
        (status = 202, description = "It is signed and may still go through. Ask again", body = Outgoing),
        (status = "default", description = "`unknown_payment`, `not_refundable`, `too_much`, `reference_taken`, `insufficient`, `not_signed` or `unknown`", body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn refund(
    State(shop): Shared,
    Path((id, number)): Path<(PaymentId, NonZeroU16)>,
    Query(waiting): Query<Waiting>,
    Json(NewRefund { amount }): Json<NewRefund>,
) -> Answer {
    let (wallet, refund) =
        (shop.wallet()?, Refund { amount: amount.map(|it| it.0), number: Some(number.get()) });
    let started = crate::commands::refund::start(wallet, &shop.requests, id, refund).await;
    let (original, pending) = started.map_err(|error| shop.problem(error))?;
    let answer = shop.finish(pending, waiting).await;
    let _or_the_archives_tell_it = shop.requests.note_pay_back(wallet, &original, number.get()).await;
    answer
}

/// Refunds all or part of a sale, once for each number. If the sale was paid twice, the duplicate goes back first.
#[utoipa::path(put, path = "/v1/sales/{label}/refunds/{number}", request_body = NewRefund,
    params(("label" = String, Path), ("number" = u16, Path, description = "From 1"), Waiting),
    responses(
        (status = 200, description = "The refund is final", body = Outgoing),
        (status = 202, description = "It is signed and may still go through. Ask again", body = Outgoing),
        (status = "default", description = "`unknown_sale`, `unpaid`, `paid_twice` if one of two payments has been refunded in full, `unavailable`, or as for a payment's refund", body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn refund_sale(
    State(shop): Shared,
    Path((label, number)): Path<(String, NonZeroU16)>,
    waiting: Query<Waiting>,
    asked: Json<NewRefund>,
) -> Answer {
    let id = shop.requests.payment_to_refund(shop.wallet()?, &label).await;
    let id = id.map_err(|error| shop.problem(error))?;
    refund(State(shop), Path((id, number)), waiting, asked).await
}

impl NewPayment {
    fn bill(self, shop: &Shop) -> Result<Bill, String> {
        let within = self.within_s.map(Duration::from_secs);
        if within.is_some_and(|within| !(LEAST_LIFETIME..=MAX_LIFETIME).contains(&within)) {
            return Err("`within_s` is from 5 to 3600".to_owned());
        }
        let bill = match (self.request, self.to, self.amount, self.reference.filter(|it| !it.is_empty())) {
            (Some(uri), None, None, None) => {
                Bill::from(&PaymentRequest::from_uri(&shop.network, &uri).map_err(|error| error.to_string())?)
            }
            (None, Some(to), Some(Minor(amount)), Some(reference)) => Bill::new(
                to.parse().map_err(|error| format!("`to` is not an address: {error}"))?,
                amount,
                crate::commands::pay::reference(&reference).map_err(|why| format!("`reference`: {why}"))?,
            ),
            _ => return Err("give either `request`, or `to`, `amount` and `reference`".to_owned()),
        };
        Ok(Bill { within, ..bill })
    }
}

impl Shop {
    async fn finish(&self, pending: Pending, waiting: Waiting) -> Answer {
        let confirmed = async {
            pending.signed().await?;
            pending.confirmed_within(waiting.or(self.patience)).await
        };
        match confirmed.await {
            Ok(id) => Ok((StatusCode::OK, Json(self.outgoing(id)?))),
            // It may have become final just now, but nobody has asked whether it has gone back.
            Err(Error::TimedOut { id, state }) => {
                Ok((StatusCode::ACCEPTED, Json(Outgoing { state, ..self.outgoing(id)? })))
            }
            Err(error) => Err(self.problem(error)),
        }
    }

    fn outgoing(&self, id: PaymentId) -> Result<Outgoing, Problem> {
        let found = self.wallet()?.payment(id).map_err(|error| self.problem(error))?;
        let refusal = self.wallet()?.reported_refusal(id);
        Ok(Outgoing {
            payment: Payment::new(id, &found.payment.terms),
            state: found.state,
            refusal,
            proof: None,
        })
    }
}
