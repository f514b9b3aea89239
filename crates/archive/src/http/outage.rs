//! The archive's signed word that it hears no quorum, which gateways pass on to waiting wallets.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::{Extension, Json};
use tallyline_api::archive::OutageWord;
use tallyline_api::text::Base64;
use tallyline_protocol::{QUORUM_SILENCE, SecretKey, SignedOutage, wire};
use tallyline_service::{Clock, Problem, SystemClock};

use crate::frontend::Frontend;

/// Whether fewer than a quorum of the validators' logs have grown here in the last 300 ms. An archive that may be at fault itself,
/// since it has just started or its disk hangs, answers `catching_up`.
#[utoipa::path(get, path = "/v1/outage",
    responses((status = 200, body = OutageWord), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn word(
    State(frontend): State<Frontend>,
    Extension(identity): Extension<Arc<SecretKey>>,
) -> Result<Json<OutageWord>, Problem> {
    let Frontend { metrics, store, .. } = &frontend;
    if !hears_no_quorum(&frontend) {
        return Ok(Json(OutageWord { signed: None }));
    }
    metrics.completeness.check_sound(Instant::now())?;
    let signed = SignedOutage::new(&store.network, &identity, SystemClock.now());
    Ok(Json(OutageWord { signed: Some(Base64(wire::encode(&signed))) }))
}

pub(super) fn hears_no_quorum(Frontend { metrics, store, .. }: &Frontend) -> bool {
    let heard = Vec::from_iter(metrics.contacts.lock().iter().filter_map(|it| Some(it.last?.0.elapsed())));
    heard.iter().filter(|&&ago| ago < QUORUM_SILENCE).count() < store.network.quorum().size()
}
