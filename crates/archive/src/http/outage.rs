//! The archive's signed word that it hears no quorum, which gateways pass on to waiting wallets.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use tallyline_api::archive::OutageWord;
use tallyline_api::text::Base64;
use tallyline_protocol::{QUORUM_SILENCE, SecretKey, SignedOutage, wire};
use tallyline_service::{Clock, Problem, SystemClock};

use crate::frontend::Frontend;

/// Whether fewer than a quorum of the validators' logs have grown here in the last 300 ms.
#[utoipa::path(get, path = "/v1/outage",
    responses((status = 200, body = OutageWord), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn word(
    State(frontend): State<Frontend>,
    Extension(identity): Extension<Arc<SecretKey>>,
) -> Json<OutageWord> {
    let Frontend { metrics, store, .. } = &frontend;
    let sign = || Base64(wire::encode(&SignedOutage::new(&store.network, &identity, SystemClock.now())));
    Json(OutageWord { signed: (hears_no_quorum(&frontend) && metrics.is_ready()).then(sign) })
}

pub(super) fn hears_no_quorum(Frontend { metrics, store, .. }: &Frontend) -> bool {
    let heard = Vec::from_iter(metrics.contacts.lock().iter().filter_map(|it| Some(it.last?.0.elapsed())));
    heard.iter().filter(|&&ago| ago < QUORUM_SILENCE).count() < store.network.quorum().size()
}
