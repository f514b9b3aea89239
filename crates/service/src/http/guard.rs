//! What stands between a request and a node's routes, and between their errors and the client.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{ConnectInfo, DefaultBodyLimit, FromRequest, Request};
use axum::http::header::{ACCEPT, AUTHORIZATION, CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tallyline_link::{Members, Slot, Slots};
use tokio::time::timeout;
use tower::{Layer, ServiceExt, service_fn};
use tower_http::cors::{AllowOrigin, CorsLayer};

use super::certificate::Certificate;
use super::rate::RateLimit;
use super::waiting::AwaitedBody;
use super::{HttpConfig, Problem, Proxies};

/// The content type of a stream of pages.
pub const PAGES: &str = "application/vnd.tallyline.pages";
/// Clients save cursors and send them back, so they take a longer one for a lie. However it is escaped, this fits the
/// request line of any ordinary server or proxy.
pub const MAX_CURSOR_BYTES: usize = 256;

const EVENTS: &str = "text/event-stream";
const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

const BODY_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const MAX_BODY_BYTES: usize = 256 << 10;
const MAX_DETAIL_BYTES: usize = 4096;

/// Marks the answer to a request that came with a member's pass.
#[derive(Clone, Copy)]
pub(crate) struct ToAMember;

/// A node's routes, behind the limits. It wraps them as a whole, so that it sees what the router itself answers, `Allow`
/// included. It is plain functions and not axum's layers, which copy and box every layer below them for each request.
pub(super) struct Guard {
    routes: Router,
    rate: RateLimit,
    cors: CorsLayer,
    proxies: Proxies,
    /// A proxy's connections are shared, so its clients are held to their shares by the requests that they have open.
    proxied: Slots,
    pub members: Members,
    certificate: Option<Arc<Certificate>>,
    max_body_bytes: BodyLimit,
}

/// How long the body of a request with these headers may be.
pub(super) type BodyLimit = Box<dyn Fn(&HeaderMap) -> usize + Send + Sync>;

impl Guard {
    pub fn new(
        routes: Router,
        config: &HttpConfig,
        max_body_bytes: BodyLimit,
        certificate: Option<Arc<Certificate>>,
    ) -> io::Result<Self> {
        let (rate, cors) = (RateLimit::new(config.requests_per_second), cors(&config.cors_origins)?);
        Ok(Self {
            routes: routes.with_state(()),
            rate,
            cors,
            proxies: config.proxies.clone(),
            proxied: Slots::idle_after(config.max_connections, Duration::MAX),
            members: Members::new(config.max_connections.div_ceil(4)),
            certificate,
            max_body_bytes,
        })
    }

    pub async fn answer(
        &self,
        peer: SocketAddr,
        slot: &Arc<Slot>,
        request: Request,
    ) -> Result<Response<AwaitedBody>, Infallible> {
        let client = self.proxies.client(peer, request.headers());
        // `None` if the client has its share open already.
        let share = if self.proxies.contains(client.ip()) || client == peer {
            Some(None)
        } else {
            self.proxied.take(client.ip()).map(Some)
        };
        let has_room = share.is_some();
        let admit = move |request: Request| async move {
            let is_event_source = is_event_source(request.headers());
            let answer = errors_as_problems(self.admit(client, has_room, slot, request).await).await;
            Ok(uncached(if is_event_source { outages_as_ended_streams(answer).await } else { answer }))
        };
        let answer = self.cors.layer(service_fn(admit)).oneshot(request).await;
        answer.map(|answer| answer.map(|body| AwaitedBody::new(body, slot.clone(), share.flatten())))
    }

    async fn admit(
        &self,
        client: SocketAddr,
        has_room: bool,
        slot: &Arc<Slot>,
        request: Request,
    ) -> Response {
        let monitoring = matches!(request.uri().path(), "/ready" | "/metrics");
        let is_admitted = monitoring || has_room && self.rate.admit(tallyline_link::source(client.ip()));
        if !is_admitted {
            let detail = "too many requests from this address; try again in a second";
            return Problem::from_status(StatusCode::TOO_MANY_REQUESTS, detail).into_response();
        }
        // The body is read here, under one deadline, so that no handler can be held by a client that trickles.
        let (parts, body) = request.into_parts();
        let mut unread = Request::new(body);
        DefaultBodyLimit::max((self.max_body_bytes)(&parts.headers)).apply(&mut unread);
        let mut request = match timeout(BODY_TIMEOUT, Bytes::from_request(unread, &())).await {
            Ok(Ok(body)) => Request::from_parts(parts, Body::from(body)),
            Ok(Err(rejection)) => return rejection.into_response(),
            Err(_) => return StatusCode::REQUEST_TIMEOUT.into_response(),
        };
        DefaultBodyLimit::disable().apply(&mut request);
        request.extensions_mut().insert(ConnectInfo(client));
        if let Some(certificate) = self.certificate.as_ref().filter(|_| monitoring) {
            request.extensions_mut().insert(certificate.expiry());
        }
        let _waiting = slot.in_use();
        let answer = self.routes.clone().oneshot(request).await.into_response();
        if answer.extensions().get::<ToAMember>().is_some() {
            self.members.note(client.ip());
        }
        answer
    }
}

/// Whether an answer with these headers may go on for ever.
pub(crate) fn is_stream(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|value| value == EVENTS || value == PAGES)
}

/// Many caches keep an answer that does not forbid it, and give it to whoever asks next. So only a route that sets `Cache-Control`
/// itself can be cached. And unless told otherwise, a proxy holds events back until it has a buffer's worth to pass on or to compress.
fn uncached(mut response: Response) -> Response {
    let headers = response.headers_mut();
    if is_stream(headers) {
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store, no-transform"));
    }
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

/// A browser's `EventSource` sends the first of these headers always, and the second when it reconnects.
fn is_event_source(headers: &HeaderMap) -> bool {
    headers.get(ACCEPT).is_some_and(|value| value == EVENTS) || headers.contains_key(LAST_EVENT_ID)
}

/// `EventSource` stops for good at any status but 200, and calls again when a stream ends. So "try again later" is said to it by a
/// stream with no event, which has the problem in a comment.
async fn outages_as_ended_streams(response: Response) -> Response {
    if !response.status().is_server_error() && response.status() != StatusCode::TOO_MANY_REQUESTS {
        return response;
    }
    let problem = to_bytes(response.into_body(), MAX_DETAIL_BYTES).await.unwrap_or_default();
    ([(CONTENT_TYPE, EVENTS)], [b": ", &problem[..], b"\nretry: 1000\n"].concat()).into_response()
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
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, LAST_EVENT_ID])
        .expose_headers([RETRY_AFTER])
        .max_age(Duration::from_secs(3600)))
}
