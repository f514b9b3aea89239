//! The one shape of every HTTP error: an RFC 9457 problem document.

use std::fmt::Display;

use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallyline_protocol::Retry;
use utoipa::ToSchema;

/// An error, with a stable `code` for programs and a `detail` for people.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail} ({code})")]
pub struct Problem {
    /// The name of the HTTP status.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What went wrong this time. The wording may change.
    pub detail: String,
    /// The kind of problem, in snake case. It never changes.
    pub code: String,
    /// Whether the same request may succeed later.
    pub retry: bool,
    /// Further members that some codes have.
    #[serde(flatten)]
    #[schema(ignore)]
    pub extensions: Box<serde_json::Map<String, serde_json::Value>>,
}

impl Problem {
    /// The content type of a problem document.
    pub const CONTENT_TYPE: &str = "application/problem+json";

    /// Any problem.
    pub fn new(status: StatusCode, code: &str, retry: Retry, detail: impl Display) -> Self {
        Self {
            title: status.canonical_reason().unwrap_or("Error").to_owned(),
            status: status.as_u16(),
            detail: detail.to_string(),
            code: code.to_owned(),
            retry: retry == Retry::Later,
            extensions: Box::default(),
        }
    }

    /// 400: the request is wrong, and always will be.
    pub fn bad_request(code: &str, detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, Retry::No, detail)
    }

    /// 404: there is no such thing.
    pub fn not_found(code: &str, detail: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, code, Retry::No, detail)
    }

    /// 503: the node cannot do it now.
    pub fn unavailable(code: &str, detail: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, code, Retry::Later, detail)
    }

    /// Adds a member of this code's own.
    pub fn with(mut self, member: &str, value: impl Serialize) -> Self {
        let value = serde_json::to_value(value).expect("a problem's members are JSON");
        self.extensions.insert(member.to_owned(), value);
        self
    }

    /// The problem for an error that has only a status and perhaps some text, as the router's own have.
    pub(super) fn from_status(status: StatusCode, detail: &str) -> Self {
        let (code, retry) = match status {
            StatusCode::UNAUTHORIZED => ("unauthorized", Retry::No),
            StatusCode::NOT_FOUND => ("not_found", Retry::No),
            StatusCode::METHOD_NOT_ALLOWED => ("method_not_allowed", Retry::No),
            StatusCode::REQUEST_TIMEOUT => ("request_timeout", Retry::Later),
            StatusCode::PAYLOAD_TOO_LARGE => ("too_large", Retry::No),
            StatusCode::UNSUPPORTED_MEDIA_TYPE => ("unsupported_media_type", Retry::No),
            StatusCode::TOO_MANY_REQUESTS => ("rate_limited", Retry::Later),
            _ if status.is_client_error() => ("malformed", Retry::No),
            _ => ("internal", Retry::Later),
        };
        let detail = if detail.is_empty() { status.canonical_reason().unwrap_or(code) } else { detail };
        Self::new(status, code, retry, detail)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, [(CONTENT_TYPE, Self::CONTENT_TYPE)], Json(self)).into_response();
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
