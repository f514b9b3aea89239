//! What stands between a request and a node's routes, and between their errors and the client.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{ConnectInfo, DefaultBodyLimit, FromRequest, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use tokio::time::timeout;
use tower_http::cors::{AllowOrigin, CorsLayer};

use super::rate::RateLimit;
use super::{HttpConfig, Problem};

const BODY_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_DETAIL_BYTES: usize = 4096;

/// Wraps `routes` as a whole, so that the guards see what the router itself answers, `Allow` included.
pub(super) fn protect(routes: Router, config: &HttpConfig) -> io::Result<Router> {
    let rate = Arc::new(RateLimit::new(config.requests_per_second));
    Ok(Router::new()
        .fallback_service(routes)
        .layer(from_fn_with_state(rate, admit))
        .layer(DefaultBodyLimit::max(config.max_body_bytes))
        .layer(map_response(errors_as_problems))
        .layer(cors(&config.cors_origins)?))
}

async fn admit(
    State(rate): State<Arc<RateLimit>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response, Response> {
    let monitoring = matches!(request.uri().path(), "/ready" | "/metrics");
    if !monitoring && !rate.admit(tallyline_link::source(client.ip())) {
        let detail = "too many requests from this address; try again in a second";
        return Err(Problem::from_status(StatusCode::TOO_MANY_REQUESTS, detail).into_response());
    }
    // The body is read here, under one deadline, so that no handler can be held by a client that trickles.
    let (parts, body) = request.into_parts();
    let mut unread = Request::new(body);
    *unread.extensions_mut() = parts.extensions.clone();
    let body = timeout(BODY_TIMEOUT, Bytes::from_request(unread, &()))
        .await
        .map_err(|_| StatusCode::REQUEST_TIMEOUT.into_response())?
        .map_err(IntoResponse::into_response)?;
    Ok(next.run(Request::from_parts(parts, Body::from(body))).await)
}

async fn errors_as_problems(response: Response) -> Response {
    let status = response.status();
    let content_type = response.headers().get(CONTENT_TYPE);
    let plain = content_type.is_none_or(|value| value.as_bytes().starts_with(b"text/plain"));
    if status.as_u16() < 400 || !plain {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let detail = to_bytes(body, MAX_DETAIL_BYTES).await.unwrap_or_default();
    parts.headers.remove(CONTENT_TYPE);
    parts.headers.remove(CONTENT_LENGTH);
    (parts.headers, Problem::from_status(status, &String::from_utf8_lossy(&detail))).into_response()
}

fn cors(origins: &[String]) -> io::Result<CorsLayer> {
    let allowed = if origins.iter().any(|origin| origin == "*") {
        AllowOrigin::any()
    } else {
        let listed: Result<Vec<HeaderValue>, _> = origins.iter().map(|origin| origin.parse()).collect();
        AllowOrigin::list(listed.map_err(|error| io::Error::other(format!("`cors_origins`: {error}")))?)
    };
    Ok(CorsLayer::new()
        .allow_origin(allowed)
        .allow_methods([Method::GET, Method::POST, Method::PUT])
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, HeaderName::from_static("last-event-id")])
        .expose_headers([RETRY_AFTER])
        .max_age(Duration::from_secs(3600)))
}
