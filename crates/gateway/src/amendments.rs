//! The network as it is now, for wallets whose receipts name a key that they do not know.

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Json, Router};
use tallyline_api::archive::Amended;
use tallyline_api::gateway::NetworkDescription;
use tallyline_protocol::SignedAmendment;
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;

pub(crate) fn routes(amendments: Amendments) -> Router {
    Router::new()
        .route("/v1/network", get(describe_network))
        .route("/v1/amendments", get(list))
        .route("/v1/amendments/{topic}", get(newest))
        .with_state(amendments)
}

/// The topics that are known here to have an amendment, in an order in which those can be checked.
#[utoipa::path(get, path = "/v1/amendments", operation_id = "amendments",
    responses((status = 200, body = Vec<Amended>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(crate) async fn list(State(amendments): State<Amendments>) -> Json<Vec<Amended>> {
    Json(amendments.versions())
}

/// A topic's newest amendment, as `{amendment, signatures}`.
#[utoipa::path(get, path = "/v1/amendments/{topic}", params(("topic" = String, Path)),
    responses((status = 200, body = Object), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(crate) async fn newest(
    State(amendments): State<Amendments>,
    Path(topic): Path<String>,
) -> Result<Json<SignedAmendment>, Problem> {
    amendments.newest(&topic).map(Json)
}

/// The network that this gateway serves.
#[utoipa::path(
    get,
    path = "/v1/network",
    responses(
        (status = 200, description = "The network file and its id.", body = NetworkDescription),
        (status = "4XX", description = "`rate_limited`.", body = Problem, content_type = "application/problem+json"),
    )
)]
pub(crate) async fn describe_network(State(amendments): State<Amendments>) -> Json<NetworkDescription> {
    Json(NetworkDescription::from(&*amendments.network()))
}
