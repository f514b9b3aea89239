//! Whether a payment request has expired.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use tallyline_protocol::{PaymentRequest, SecretKey};
use tallyline_service::Problem;
use tallyline_service::api::archive::{Awaited, ExpiryQuery, RequestState};
use tallyline_service::doors::Visitor;

use super::{Answer, Wait};
use crate::frontend::{Frontend, Pool};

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
    let has_passed = || {
        let summary = frontend.store.summary.read();
        let heads = summary.validators.iter().filter_map(|log| log.head.as_ref());
        heads.filter(|it| it.header.timestamp > request.expires_at).count()
            >= frontend.store.network.quorum().size()
    };
    loop {
        // A till asks at the very moment of the expiry, which the logs reach a little later. Waiting for that takes no thread and no disk.
        if query.brief {
            while !has_passed() && wait.pause().await {}
        }
        // An expiry rests on the seals that it quotes, so the archive may sign one before it is ready.
        let (state, completeness) = frontend
            .query(Pool::Proofs, |context| context.request_state(&request, &identity, query.brief))
            .await?
            .partial();
        let RequestState::Open { waits_for } = state else { return Ok(Json(state)) };
        if !wait.pause().await {
            return Ok(Json(RequestState::Open {
                waits_for: if completeness.is_ok() { waits_for } else { Awaited::CatchingUp },
            }));
        }
    }
}
