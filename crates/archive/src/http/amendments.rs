//! Amendments, which an archive keeps for every node and client that missed them.

use axum::extract::Path;
use axum::http::StatusCode;
use axum::{Extension, Json};
use tallyline_protocol::{BankIndex, Retry, SignedAmendment};
use tallyline_service::Problem;
use tallyline_service::amendments::{Amendments, NotTaken};
use tallyline_service::api::archive::Amended;

use super::Answer;

/// The banks that have been added, suspended or resumed.
#[utoipa::path(get, path = "/v1/amendments", operation_id = "amendments",
    responses((status = 200, body = Vec<Amended>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn list(Extension(amendments): Extension<Amendments>) -> Json<Vec<Amended>> {
    Json(amendments.versions())
}

/// A bank's newest amendment, as `{amendment, signatures}`.
#[utoipa::path(get, path = "/v1/amendments/{bank}", params(("bank" = u16, Path, maximum = 65535)),
    responses((status = 200, body = Object), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn newest(
    Extension(amendments): Extension<Amendments>,
    Path(bank): Path<u16>,
) -> Answer<Json<SignedAmendment>> {
    let none = || Problem::not_found("not_amended", format!("no amendment of bank {bank} is known here"));
    amendments.network().amendment(BankIndex(bank)).cloned().map(Json).ok_or_else(none)
}

/// Takes an amendment that a quorum has signed, as `{amendment, signatures}`. It is on disk before the answer.
#[utoipa::path(post, path = "/v1/amendments", request_body = Object,
    responses((status = 200, description = "The bank's newest version here", body = Amended),
        (status = "default", description = "`invalid_amendment`, with a `reason`; or `unsaved`",
            body = Problem, content_type = "application/problem+json")))]
pub(super) async fn publish(
    Extension(amendments): Extension<Amendments>,
    Json(signed): Json<SignedAmendment>,
) -> Answer<Json<Amended>> {
    let bank = signed.amendment.bank;
    amendments.take(signed).await.map_err(|error| match error {
        NotTaken::Refused(reason) => {
            Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_amendment", Retry::No, reason)
                .with("reason", reason)
        }
        NotTaken::Unsaved(_) => Problem::unavailable("unsaved", error),
    })?;
    Ok(Json(Amended { bank, version: amendments.network().version_of(bank) }))
}
