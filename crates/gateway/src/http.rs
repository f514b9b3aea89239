//! The public API, as [`tallyline_api::gateway`] describes it.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{ConnectInfo, FromRequest, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use futures_util::future::OptionFuture;
use tallyline_api::BINARY;
use tallyline_api::gateway::{
    Confirmed, HoldQuery, Hole, Submission, SubmitQuery, problem, problem_of_outage,
};
use tallyline_api::text::Base64;
use tallyline_protocol::wire::{self, Attempt, Failure};
use tallyline_protocol::{DeathProof, Network, PROMISED, Payment, ProofFile, Retry};
use tallyline_relay::{Ending, Relay};
use tallyline_service::{Clock, Problem, SystemClock};
use utoipa::OpenApi;

use crate::amendments;
use crate::api::Api;
use crate::archives::{Archives, Busy};
use crate::parking::{Kind, Parking};

#[derive(OpenApi)]
#[openapi(
    info(title = "Tallyline gateway"),
    paths(
        submit,
        crate::batch::submit_batch,
        amendments::describe_network,
        amendments::list,
        amendments::newest
    ),
    components(schemas(Hole))
)]
struct Document;

/// A payment that was posted, in JSON or bare, and whether its receipt is wanted bare.
struct Posted {
    payment: Payment,
    accepts_binary: bool,
}

pub(crate) fn routes(network: Arc<Network>, relay: Relay, archives: Archives, parking: Parking) -> Router {
    payment_routes(network, relay, archives, parking)
        .merge(tallyline_service::http::openapi(Document::openapi()))
}

pub(crate) fn payment_routes(
    network: Arc<Network>,
    relay: Relay,
    archives: Archives,
    parking: Parking,
) -> Router {
    Router::new()
        .route("/v1/payments", post(submit))
        .route("/v1/payments/batch", post(crate::batch::submit_batch))
        .with_state(Arc::new(Api::new(network, relay, archives, parking)))
}

/// Submits a payment and waits for its receipt, or for a proof that it will never have one.
///
/// Sending the same payment again, here or to any other gateway, never pays twice. After any problem but
/// `malformed_payment`, `invalid_payment` and `dead`, the payment may still be confirmed.
#[utoipa::path(
    post,
    path = "/v1/payments",
    params(SubmitQuery, HoldQuery),
    request_body(description = "The payment. As `application/octet-stream`, or with no content type if that is what is accepted, its bare encoding.",
        content((Submission = "application/json"), ("application/octet-stream"))),
    responses(
        (status = 200, description = "The payment is final. With `Accept: application/octet-stream`, the bare proof file.",
            content((Confirmed = "application/json"), ("application/octet-stream"))),
        (status = 409, description = "`dead`, with a `proof`; `split` or `overlaps`, after which an archive has the proof or soon will; or `too_many_holes`, with `holes`.",
            body = Problem, content_type = "application/problem+json"),
        (status = 422, description = "`invalid_payment`, with a `reason`; or `malformed`.",
            body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "`busy` or `no_quorum`, with `retry_after_ms`; `early`; or `bank_refused`, with a `reason`: send the same payment again.",
            body = Problem, content_type = "application/problem+json"),
        (status = "4XX", description = "`malformed_payment`, `malformed`, `too_large` or `rate_limited`.",
            body = Problem, content_type = "application/problem+json"),
    )
)]
async fn submit(
    State(api): State<Arc<Api>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(SubmitQuery { attempt }): Query<SubmitQuery>,
    Query(HoldQuery { hold, notice_after_ms }): Query<HoldQuery>,
    Posted { payment, accepts_binary }: Posted,
) -> Result<Response, Problem> {
    api.parking.pace.handle_new((attempt == Attempt::First).into());
    let notice_after = notice_after_ms.filter(|_| hold).map(|ms| Duration::from_millis(ms.into()));
    let notice = notice_after.map(|wait| api.parking.notices.next(payment.terms.issued_at, wait));
    let ending = tokio::select! {
        biased;
        ending = api.confirm(client.ip(), attempt, hold, payment) => ending,
        Some(notice) = OptionFuture::from(notice) => return Err(problem_of_outage(&notice)),
    };
    let receipt = match ending {
        Ok(Ending::Confirmed(batch)) => batch.receipt_file(&api.network, &batch.entries[0], payment),
        Ok(Ending::Dead(batch)) => {
            return Err(api.dead(batch.proof(api.network.quorum(), &batch.0.entries[0], payment)));
        }
        Err(failure) if api.may_have_ended(&failure, hold && attempt == Attempt::Backlog) => {
            api.receipt_from_archives(client.ip(), &payment, &failure).await?.encode(&api.network)
        }
        Err(failure @ Failure::NoQuorum) => {
            return Err(problem(&failure).with("retry_after_ms", PROMISED.as_millis() as u16));
        }
        Err(failure) => return Err(problem(&failure)),
    };
    Ok(if accepts_binary {
        receipt.into_response()
    } else {
        Json(Confirmed { id: payment.id(&api.network), receipt: Base64(receipt) }).into_response()
    })
}

impl<S: Send + Sync> FromRequest<S> for Posted {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Self, Response> {
        let [is_binary, accepts_binary] = [CONTENT_TYPE, ACCEPT].map(|header| {
            request.headers().get(header).is_some_and(|value| value.as_bytes().starts_with(BINARY.as_bytes()))
        });
        // A browser posts with no preflight only if it names no content type.
        let bytes = if is_binary || accepts_binary && !request.headers().contains_key(CONTENT_TYPE) {
            Bytes::from_request(request, state).await.map_err(IntoResponse::into_response)?
        } else {
            let submission = Json::<Submission>::from_request(request, state).await;
            submission.map_err(IntoResponse::into_response)?.0.payment.0
        };
        let malformed =
            |error| Problem::bad_request("malformed_payment", format_args!("this is not a payment: {error}"));
        let payment = wire::decode(&bytes).map_err(|error| malformed(error).into_response())?;
        Ok(Self { payment, accepts_binary })
    }
}

impl Api {
    async fn confirm(
        &self,
        client: IpAddr,
        attempt: Attempt,
        hold: bool,
        payment: Payment,
    ) -> Result<Ending, Failure> {
        let ask = |attempt| self.relay.confirm_from(self.origin(client), attempt, payment);
        let (is_expired, has_quorum) =
            (|| payment.terms.deadline < SystemClock.now(), || self.relay.has_quorum());
        let is_held_at_once = match attempt {
            Attempt::First => self.parking.holds_at_once(has_quorum()),
            Attempt::Retry => false,
            Attempt::Backlog => !self.parking.is_cut_off(),
        };
        if !hold || !is_held_at_once {
            match self.parking.admit(client, Kind::of(attempt, is_expired()), ask(attempt)).await {
                Err(failure) if hold && self.parking.is_shortage(&failure, has_quorum()) => {
                    if attempt == Attempt::Retry {
                        return Err(self.parking.excuse(failure));
                    }
                }
                ending => return ending,
            }
        }
        Box::pin(self.parking.hold(client, is_expired, has_quorum, || ask(Attempt::Backlog))).await
    }

    /// Whether an archive may hold a proof that round 0 no longer gives. A few validators that have forgotten a payment, with a few
    /// liars, only leave it short of votes. In an outage every payment is short of votes, and the archives are spared those, unless
    /// the payment `has_waited` at a gateway that held it. Its wallet asks nobody else meanwhile.
    fn may_have_ended(&self, failure: &Failure, has_waited: bool) -> bool {
        match failure {
            Failure::Overlaps | Failure::Split => true,
            Failure::NoQuorum => has_waited || self.relay.has_quorum(),
            _ => false,
        }
    }

    /// If they have no proof, the answer is `failure`.
    async fn receipt_from_archives(
        &self,
        client: IpAddr,
        payment: &Payment,
        failure: &Failure,
    ) -> Result<ProofFile, Problem> {
        match self.archives.proof(client, payment).await {
            Ok(Some(ProofFile::Death(proof))) => Err(self.dead(proof)),
            Ok(Some(receipt)) => Ok(receipt),
            Err(Busy) if *failure == Failure::NoQuorum => Err(problem(&Failure::BUSY)),
            Ok(None) | Err(Busy) => Err(problem(failure)),
        }
    }

    fn dead(&self, proof: DeathProof) -> Problem {
        let detail = "a quorum voted against the payment, for its deadline or for a rival, so it can never be confirmed";
        let problem = Problem::new(StatusCode::CONFLICT, "dead", Retry::No, detail);
        problem.with("proof", Base64(ProofFile::Death(proof).encode(&self.network)))
    }
}
