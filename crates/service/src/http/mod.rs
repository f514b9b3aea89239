//! The HTTP server under every node's API.
//!
//! A node supplies routes. This module adds what a public port needs: bounds on connections, request sizes and
//! rates, timeouts, CORS, TLS, a ban on caching, and one shape for every error. Axum's own rejections leave as [`Problem`]s too,
//! so handlers use its ordinary extractors.

mod certificate;
mod config;
mod guard;
mod problem;
mod proxies;
mod rate;
mod server;
pub(crate) mod traffic;
mod waiting;

use axum::Router;
use axum::body::Bytes;
pub use axum::extract::{Json, Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
pub(crate) use certificate::Expiry;
pub use config::{HttpConfig, TlsFiles};
pub(crate) use guard::ToAMember;
pub(crate) use guard::is_stream;
pub use guard::{MAX_CURSOR_BYTES, PAGES};
pub use problem::Problem;
pub use proxies::Proxies;
pub use server::Server;

/// The route `/openapi.json`, serving `document`.
pub fn openapi(document: utoipa::openapi::OpenApi) -> Router {
    let json = Bytes::from(document.to_json().expect("an OpenAPI document is JSON"));
    Router::new().route("/openapi.json", get(async move || ([(CONTENT_TYPE, "application/json")], json)))
}
