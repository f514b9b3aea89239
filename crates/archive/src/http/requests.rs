//! Whether a payment request has expired.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use tallyline_api::archive::{Awaited, ExpiryQuery, MAX_EXPIRIES, RequestState, Unpaid};
use tallyline_api::text::Base64;
use tallyline_protocol::{PROMISED, PaymentRequest, SecretKey, Timestamp};
use tallyline_service::Problem;
use tallyline_service::doors::Visitor;

use super::outage::hears_no_quorum;
use super::{Answer, Wait};
use crate::frontend::{Frontend, Pool, QUEUE_TIMEOUT};

/// This archive's signed statement that nothing can pay a request any more, or its receipt, or why there is neither yet.
#[utoipa::path(get, path = "/v1/expiry", params(ExpiryQuery),
    responses((status = 200, body = RequestState), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn expiry(
    State(frontend): State<Frontend>,
    Extension(identity): Extension<Arc<SecretKey>>,
    visitor: Visitor,
    Query(query): Query<ExpiryQuery>,
) -> Answer<Json<RequestState>> {
    visitor.require(visitor.0.sees_account(&query.payee))?;
    let request = PaymentRequest::named(query.payee, query.amount, query.reference)
        .ok_or_else(|| Problem::bad_request("malformed", "the reference is not that of a payment request"))?;
    let wait = Wait::new(query.wait_ms);
    loop {
        if query.brief {
            await_logs(&frontend, request.expires_at, &wait).await;
        }
        // An expiry rests on the seals that it quotes, so the archive may sign one before it is ready.
        let (state, completeness) = frontend
            .query(Pool::Proofs, |context| context.request_state(&request, &identity, query.brief))
            .await?
            .partial();
        let RequestState::Open { waits_for } = state else { return Ok(Json(state)) };
        if !wait.pause().await {
            return match completeness {
                Ok(()) => Ok(Json(RequestState::Open { waits_for })),
                // An outage leaves every archive behind, and a till must not blame them for it.
                Err(behind) if hears_no_quorum(&frontend) => Err(behind.with("waits_for", "validators")),
                Err(_) => Ok(Json(RequestState::Open { waits_for: Awaited::CatchingUp })),
            };
        }
    }
}

/// A brief statement for each of up to 512 requests whose time is up, in order. It is null for one that a payment names, or that the
/// logs do not pass within 5 s. A delivery node asks this for its tills.
#[utoipa::path(post, path = "/v1/expiries", request_body = Vec<Unpaid>,
    responses((status = 200, body = Vec<Option<Base64>>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn expiries(
    State(frontend): State<Frontend>,
    Extension(identity): Extension<Arc<SecretKey>>,
    Json(unpaid): Json<Vec<Unpaid>>,
) -> Answer<Json<Vec<Option<Base64>>>> {
    if unpaid.len() > MAX_EXPIRIES {
        return Err(Problem::bad_request("malformed", format!("send up to {MAX_EXPIRIES} requests")));
    }
    let requests =
        Vec::from_iter(unpaid.iter().map(|it| PaymentRequest::named(it.payee, it.amount, it.reference)));
    let latest = requests.iter().flatten().map(|it| it.expires_at).max().unwrap_or_default();
    // A null sends a till to the archives itself, so one that is merely late waits for its logs.
    let is_ready = frontend.metrics.completeness.check(Instant::now()).is_ok();
    await_logs(&frontend, latest, &Wait::up_to(if is_ready { QUEUE_TIMEOUT } else { PROMISED })).await;
    let statements = frontend.query(Pool::Expiries, |context| {
        let sign = |it: &Option<_>| it.as_ref().map_or(Ok(None), |it| context.brief_expiry(it, &identity));
        requests.iter().map(sign).collect()
    });
    Ok(Json(statements.await?.partial().0))
}

/// A till asks at the very moment of an expiry, which a quorum of logs pass a little later. Waiting for that takes no thread and no disk.
async fn await_logs(frontend: &Frontend, time: Timestamp, wait: &Wait) {
    let have_passed = || {
        let summary = frontend.store.summary.read();
        let heads = summary.validators.iter().filter_map(|log| log.head.as_ref());
        heads.filter(|it| it.header.timestamp > time).count() >= frontend.store.network.quorum().size()
    };
    while !have_passed() && wait.pause().await {}
}
