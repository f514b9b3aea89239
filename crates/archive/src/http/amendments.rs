//! Amendments, which an archive keeps for every node and client that missed them.

use std::net::SocketAddr;

use axum::extract::{ConnectInfo, FromRequest, Path, Request, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use tallyline_protocol::{Retry, SignedAmendment};
use tallyline_service::Problem;
use tallyline_service::amendments::{Amendments, NotTaken};
use tallyline_service::api::archive::Amended;

use super::turns::{Kind, Turns};
use super::{Answer, whole_list};
use crate::frontend::{Frontend, Pool};

/// Guards every answer that says which amendments there are *not*. The other archives may have some that this one once had.
pub(super) fn require_all(frontend: &Frontend, amendments: &Amendments) -> Answer<()> {
    frontend.require_ready()?;
    frontend.others.iter().find(|other| !amendments.has_heard(&other.http)).map_or(Ok(()), |other| {
        let detail = format!(
            "{} has not been heard since this archive started, and may have more amendments",
            other.name
        );
        Err(Problem::unavailable("catching_up", detail))
    })
}

/// The topics that have an amendment, in an order in which those can be checked. While it may lack some, its `catching_up` has the rest under `held`.
#[utoipa::path(get, path = "/v1/amendments", operation_id = "amendments",
    responses((status = 200, body = Vec<Amended>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn list(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
) -> Answer<Json<Vec<Amended>>> {
    whole_list(require_all(&frontend, &amendments), amendments.versions())
}

/// A topic's newest amendment, as `{amendment, signatures}`.
#[utoipa::path(get, path = "/v1/amendments/{topic}", params(("topic" = String, Path)),
    responses((status = 200, body = Object), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn newest(
    State(frontend): State<Frontend>,
    Extension(amendments): Extension<Amendments>,
    Path(topic): Path<String>,
) -> Answer<Json<SignedAmendment>> {
    let whole = require_all(&frontend, &amendments);
    amendments.newest(&topic).map(Json).map_err(|none| whole.err().unwrap_or(none))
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
    let taken = match checked {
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
