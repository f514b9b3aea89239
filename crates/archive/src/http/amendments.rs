//! Amendments, which an archive keeps for every node and client that missed them.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{ConnectInfo, FromRequest, Path, Request, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use tallyline_api::archive::Amended;
use tallyline_poll::is_majority;
use tallyline_protocol::{Network, Retry, ServiceInfo, SignedAmendment};
use tallyline_service::Problem;
use tallyline_service::amendments::{Amendments, NotTaken};

use super::turns::{Kind, Turns};
use super::{Answer, whole_or_held};
use crate::completeness::Finding;
use crate::frontend::{Frontend, Pool};

/// The network as amended. The other archives may have amendments that this one once had, so it needs a majority of them, itself included.
pub(super) fn network(frontend: &Frontend, amendments: &Amendments) -> Finding<Arc<Network>> {
    let listed = amendments.network();
    let is_unheard = |other: &&ServiceInfo| {
        listed.archive_index(&other.link_key).is_some() && !amendments.has_heard(&other.http)
    };
    let (unheard, all) =
        (Vec::from_iter(frontend.others.iter().filter(is_unheard)), listed.file().archives.len());
    let heard = unheard.first().filter(|_| !is_majority(all - unheard.len(), all)).map_or(Ok(()), |other| {
        let detail = format!(
            "{} has not been heard since this archive started, and may have more amendments",
            other.name
        );
        Err(Problem::unavailable("catching_up", detail))
    });
    frontend.recollect(|_| amendments.network()).and(heard)
}

/// The topics that have an amendment, in an order in which those can be checked. While it may lack some, its `catching_up` has the rest under `held`.
#[utoipa::path(get, path = "/v1/amendments", operation_id = "amendments",
    responses((status = 200, body = Vec<Amended>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn list(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
) -> Answer<Json<Vec<Amended>>> {
    whole_or_held(network(&frontend, &amendments).map(|_| amendments.versions()))
}

/// A topic's newest amendment, as `{amendment, signatures}`. While there may be a newer one, its `catching_up` has it under `held`.
#[utoipa::path(get, path = "/v1/amendments/{topic}", params(("topic" = String, Path)),
    responses((status = 200, body = Object), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn newest(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
    Path(topic): Path<String>,
) -> Answer<Json<SignedAmendment>> {
    let network = network(&frontend, &amendments);
    match amendments.newest(&topic) {
        Ok(signed) => whole_or_held(network.map(|_| signed)),
        Err(none) => network.whole().and(Err(none)),
    }
}

/// Takes an amendment that a quorum has signed, as `{amendment, signatures}`. It is on disk before the answer.
#[utoipa::path(post, path = "/v1/amendments", request_body = Object,
    responses((status = 200, description = "The topic's newest version here", body = Amended),
        (status = "default", description = "`invalid_amendment`, with a `reason`; or `unsaved`",
            body = Problem, content_type = "application/problem+json")))]
pub(super) async fn publish(
    Extension(amendments): Extension<Amendments>,
    State(frontend): State<Frontend>,
    Extension(turns): Extension<Turns>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    request: Request,
) -> axum::response::Result<Json<Amended>> {
    // Anyone can post forgeries, so each waits for its turn unparsed, and is found out in a pool of their own.
    let _turn = turns.take(client, Kind::Amendment).await?;
    let Json(signed) = Json::<SignedAmendment>::from_request(request, &()).await?;
    let given = Amended::from(&signed);
    let checked =
        frontend.read(Pool::Amendments, |_| Ok(amendments.network().is_superseded_by(&signed))).await?;
    let taken = match checked.held() {
        Ok(_) => amendments.take(signed).await,
        Err(reason) => Err(NotTaken::Refused(reason)),
    };
    taken.map_err(|error| match error {
        NotTaken::Refused(reason) => {
            Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_amendment", Retry::No, reason)
                .with("reason", reason)
        }
        NotTaken::Unsaved(_) => Problem::unavailable("unsaved", error),
    })?;
    Ok(Json(Amended { version: amendments.network().version_of(given.topic), ..given }))
}
