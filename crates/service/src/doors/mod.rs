//! The doors of a closed network's HTTP servers: each request's pass is checked against a [table](Table) of routes.
//!
//! A refusal depends only on the pass, so it cannot tell whether an account exists. An open network has no doors, and pays
//! nothing for them.

mod table;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, MatchedPath, Query, RawPathParams, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
pub use table::{ARCHIVE, Access, BANK, COMMON, DELIVERY, GATEWAY, Table};
use tallyline_protocol::{Account, BankIndex, Network, PROMISED, Pass, PassError, PublicKey, Retry, Viewer};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::http::{ToAMember, is_stream, traffic};
use crate::{Clock, Problem, SystemClock};

/// The code of a 401. Its `reason` says what was wrong with the pass.
pub const PASS_NEEDED: &str = "pass_needed";
/// The code of a 403.
pub const OTHER_PASS_NEEDED: &str = "other_pass_needed";

const ADVICE: &str = "This network is closed. An account's bank gives its signer a pass (`tallyline pass`, or POST \
                      /v1/accounts/{account}/pass), to be sent as `Authorization: Bearer` or as `?pass=`";
/// How often the pass of an open stream is checked against the network and the clock.
const REVERIFY: Duration = Duration::from_secs(2);
/// The pause before the keeper judges it again, and before it tries again if it cannot.
const REJUDGE: Duration = Duration::from_secs(18);
const RETRY: Duration = Duration::from_secs(3);
/// A stream ends this long after the last question to which the keeper answered that its pass holds. The promise is 30 s.
const GOOD_FOR: Duration = Duration::from_secs(28);
/// About 30 MB of passes whose signatures need no second check.
const MAX_REMEMBERED: usize = 200_000;

/// What a server knows that bears on a pass.
pub trait Keeper: Send + Sync + 'static {
    /// The network, with the amendments that are known.
    fn network(&self) -> Arc<Network>;

    /// What a pass opens here, given that it is well signed and shows `viewer`. This is where a revoked one is found out.
    fn judge(&self, pass: &Pass, viewer: Viewer) -> impl Future<Output = Result<Viewer, Problem>> + Send;

    /// What to do with a request whose pass is well signed, and has not been judged within a second. By default it waits. If this
    /// gives bytes and the answer is a stream, that has the status 202 and those bytes, and nothing more until the pass is known to hold.
    fn meanwhile(&self, _: &Pass, _: &Parts) -> Result<Option<Bytes>, Problem> {
        Ok(None)
    }

    /// What the doors are to remember passes in. A keeper that verifies some itself shares its own.
    fn well_signed(&self) -> WellSigned {
        WellSigned::default()
    }

    /// Whether a request is the server's own operator's, whom no door stops.
    fn is_operator(&self, _: &HeaderMap) -> bool {
        false
    }
}

/// The keeper of a server that has no route for which a pass is needed.
impl Keeper for Arc<Network> {
    fn network(&self) -> Self {
        self.clone()
    }

    async fn judge(&self, _: &Pass, _: Viewer) -> Result<Viewer, Problem> {
        Ok(Viewer::Stranger(PassError::Missing))
    }
}

/// Who is asking, for a handler to extract.
#[derive(Clone, Copy, Debug)]
pub struct Visitor(pub Viewer);

struct Doors<K> {
    table: Table,
    keeper: K,
    well_signed: WellSigned,
}

/// The passes whose signatures have been checked. Its clones share them.
#[derive(Clone, Default)]
pub struct WellSigned(Arc<Mutex<HashSet<(Pass, PublicKey)>>>);

/// Puts all of `routes` behind the doors of `table`, if the network is closed.
pub fn guard(routes: Router, table: Table, keeper: impl Keeper) -> Router {
    if !keeper.network().is_closed() {
        return routes;
    }
    let well_signed = keeper.well_signed();
    routes.route_layer(from_fn_with_state(Arc::new(Doors { table, keeper, well_signed }), enter))
}

async fn enter<K: Keeper>(
    State(doors): State<Arc<Doors<K>>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if doors.keeper.is_operator(request.headers()) {
        return Ok(next.run(request).await);
    }
    let (mut parts, body) = request.into_parts();
    let access = doors.access(&parts)?;
    let pass = if access == Access::Anyone { Err(PassError::Missing) } else { shown_pass(&parts) };
    let (asked_at, judge) = (Instant::now(), doors.clone());
    let mut verdict = Box::pin(async move { judge.viewer(pass).await });
    let (viewer, opening) = match (timeout(PROMISED, &mut verdict).await, pass) {
        (Ok(viewer), _) => (viewer?, None),
        (Err(_), Ok(pass)) if let Some(opening) = doors.keeper.meanwhile(&pass, &parts)? => {
            (doors.verify(pass).unwrap_or_else(Viewer::Stranger), Some(opening))
        }
        (Err(_), _) => ((&mut verdict).await?, None),
    };
    let visitor = Visitor(viewer);
    visitor.require(match access {
        Access::Anyone | Access::ByPayment => true,
        Access::Account => viewer.sees_account(&named::<Account>(&mut parts, "account").await?),
        Access::Bank => viewer.sees_bank(BankIndex(named(&mut parts, "bank").await?)),
        Access::Members => viewer == Viewer::Member,
    })?;
    parts.extensions.insert(visitor);
    // A stream starts from the time of its request, so that its client misses nothing by waiting.
    let mut response = next.run(Request::from_parts(parts, body)).await;
    if viewer == Viewer::Member {
        response.extensions_mut().insert(ToAMember);
    }
    let is_judged = opening.is_none();
    let confirmed = async move {
        let judged = if is_judged { viewer } else { verdict.await? };
        Visitor(judged).require(judged == viewer)
    };
    if !is_stream(response.headers()) {
        return confirmed.await.map(|()| response);
    }
    if !is_judged {
        *response.status_mut() = StatusCode::ACCEPTED;
    }
    // The watch has a task of its own, since nothing polls a body that its client does not read.
    let (admit, admitted) = oneshot::channel();
    let watch = AbortOnDropHandle::new(tokio::spawn(async move {
        if let Ok(Ok(())) = timeout_at(asked_at + GOOD_FOR, confirmed).await {
            _ = admit.send(());
            doors.lapse(pass, viewer, asked_at).await;
        }
    }));
    Ok(response.map(|body| {
        let rest =
            async move { stream::iter(admitted.await.ok().map(|()| body.into_data_stream())).flatten() };
        Body::from_stream(stream::iter(opening.map(Ok)).chain(rest.flatten_stream().take_until(watch)))
    }))
}

impl<K: Keeper> Doors<K> {
    /// Returns once a pass no longer shows `viewer`, as it did at `asked_at`, or the keeper has long been unable to tell.
    async fn lapse(&self, pass: Result<Pass, PassError>, viewer: Viewer, mut asked_at: Instant) {
        let unverified = async {
            while pass.and_then(|pass| self.verify(pass)).unwrap_or_else(Viewer::Stranger) == viewer {
                sleep(REVERIFY).await;
            }
        };
        let revoked = async {
            let mut due_at = asked_at + REJUDGE;
            loop {
                let question = async {
                    sleep_until(due_at).await;
                    (Instant::now(), self.viewer(pass).await)
                };
                match timeout_at(asked_at + GOOD_FOR, question).await {
                    Ok((at, Ok(shown))) if shown == viewer => (asked_at, due_at) = (at, at + REJUDGE),
                    Ok((_, Err(_))) => due_at = Instant::now() + RETRY,
                    _ => return,
                }
            }
        };
        tokio::select! {
            () = unverified => {}
            () = revoked => {}
        }
    }

    fn access(&self, request: &Parts) -> Result<Access, Problem> {
        let method = if request.method == Method::HEAD { "GET" } else { request.method.as_str() };
        let path = request.extensions.get().map_or("", MatchedPath::as_str);
        let door = self.table.iter().chain(COMMON).find(|door| (door.0, door.1) == (method, path));
        let detail = "no pass opens this route; a bank's orders need the operator's token";
        door.inspect(|door| traffic::count_request(door.0, door.1))
            .map(|door| door.2)
            .ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", Retry::No, detail))
    }

    async fn viewer(&self, pass: Result<Pass, PassError>) -> Result<Viewer, Problem> {
        match pass.and_then(|pass| Ok((self.verify(pass)?, pass))) {
            Ok((viewer, pass)) => self.keeper.judge(&pass, viewer).await,
            Err(reason) => Ok(Viewer::Stranger(reason)),
        }
    }

    fn verify(&self, pass: Pass) -> Result<Viewer, PassError> {
        self.well_signed.verify(&self.keeper.network(), pass)
    }
}

impl WellSigned {
    /// [`Pass::verify`], at the present time.
    pub fn verify(&self, network: &Network, pass: Pass) -> Result<Viewer, PassError> {
        // Remember each pass with the key that signed it, so that the pass ends when that key does.
        pass.verify_by(network, SystemClock.now(), |check| {
            let is_known = self.0.lock().contains(&(pass, check.key));
            let holds = is_known || check.holds();
            if holds && !is_known {
                let mut known = self.0.lock();
                if known.len() >= MAX_REMEMBERED {
                    known.clear();
                }
                known.insert((pass, check.key));
            }
            holds
        })
    }
}

fn shown_pass(request: &Parts) -> Result<Pass, PassError> {
    #[derive(Deserialize)]
    struct InQuery {
        pass: String,
    }
    let header = request.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) {
        Some((_, pass)) => pass.parse(),
        None => Query::<InQuery>::try_from_uri(&request.uri).or(Err(PassError::Missing))?.pass.parse(),
    }
}

async fn named<T: std::str::FromStr<Err: std::fmt::Display>>(
    request: &mut Parts,
    name: &str,
) -> Result<T, Problem> {
    let parameters = RawPathParams::from_request_parts(request, &()).await;
    let text = parameters.iter().flatten().find_map(|(key, value)| (key == name).then_some(value));
    let malformed = |error| Problem::bad_request("malformed", format!("the {name} is malformed: {error}"));
    text.unwrap_or_default().parse().map_err(malformed)
}

impl Visitor {
    /// Refuses the visitor, unless it `may_see` what it has asked for.
    pub fn require(&self, may_see: bool) -> Result<(), Problem> {
        if may_see { Ok(()) } else { Err(self.refusal()) }
    }

    /// The refusal, which depends on nothing but the pass, and so tells nothing about what was asked for.
    pub fn refusal(&self) -> Problem {
        let Viewer::Stranger(reason) = self.0 else {
            let detail = format!("this pass does not open that. {ADVICE}");
            return Problem::new(StatusCode::FORBIDDEN, OTHER_PASS_NEEDED, Retry::No, detail);
        };
        Problem::new(StatusCode::UNAUTHORIZED, PASS_NEEDED, Retry::No, format!("{reason}. {ADVICE}"))
            .with("reason", reason)
    }

    /// Refuses a visitor that has no pass at all.
    pub fn require_a_pass(&self) -> Result<(), Problem> {
        self.require(!matches!(self.0, Viewer::Stranger(_)))
    }
}

impl<S: Sync> FromRequestParts<S> for Visitor {
    type Rejection = Infallible;

    /// Where there are no doors, everyone sees everything.
    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(request.extensions.get().copied().unwrap_or(Self(Viewer::Member)))
    }
}
