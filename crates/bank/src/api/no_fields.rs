//! An order that takes no fields refuses any, since ignoring one would tell the operator that it had taken effect.

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use serde::Deserialize;
use tallyline_service::Problem;

/// An empty query, or a body that is absent or `{}`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoFields {}

impl<S: Sync + Send> FromRequest<S> for NoFields {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let body = Bytes::from_request(request, state)
            .await
            .map_err(|error| Problem::bad_request("malformed", error))?;
        if body.trim_ascii().is_empty() {
            return Ok(Self {});
        }
        serde_json::from_slice(&body)
            .map_err(|error| Problem::bad_request("malformed", format!("this order takes no body: {error}")))
    }
}
