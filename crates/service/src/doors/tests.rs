//! Open streams, in virtual time, and the room that members have.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use axum::routing::get;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amendment, Holder, NodeRole, Subject};
use tower::ServiceExt;

use super::*;
use crate::http::Server;
use crate::{HttpConfig, Shutdown};

struct Fickle {
    network: Mutex<Arc<Network>>,
    has_revoked: AtomicBool,
    /// It cannot answer a question that comes before this.
    back_at: Mutex<Instant>,
}

impl Keeper for Arc<Fickle> {
    fn network(&self) -> Arc<Network> {
        self.network.lock().clone()
    }

    /// It takes as long as a delivery node may wait for the archives.
    async fn judge(&self, _: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        if Instant::now() < *self.back_at.lock() {
            return Err(Problem::unavailable("not_ready", "nobody answers"));
        }
        let has_revoked = self.has_revoked.load(SeqCst);
        tokio::time::sleep(Duration::from_secs(5)).await;
        Ok(if has_revoked { Viewer::Stranger(PassError::Revoked) } else { viewer })
    }
}

/// Whether an endless stream gives anything after a change, during which its client has read nothing for so many seconds.
async fn goes_on(change: impl FnOnce(&Sample, &Fickle), seconds: u64) -> bool {
    let sample = Sample::new(1, 6).with_archives(2).closed();
    let keeper = Arc::new(Fickle {
        network: Arc::new(sample.network.clone()).into(),
        has_revoked: false.into(),
        back_at: Instant::now().into(),
    });
    let endless = async || {
        let events = futures_util::stream::repeat(Ok::<_, Infallible>("data: a payment\n\n"));
        ([("content-type", "text/event-stream")], Body::from_stream(events))
    };
    let routes =
        guard(Router::new().route("/", get(endless)), &[("GET", "/", Access::Members)], keeper.clone());
    let key = sample.archive_key(0);
    let pass = Pass::issue(&sample.network, &key, Holder::Member(key.public()), SystemClock.now());
    let request = Request::get(format!("/?pass={}", pass.to_text())).body(Body::empty()).unwrap();
    let response = routes.oneshot(request).await.unwrap();
    assert_eq!(response.status(), StatusCode::OK);
    let mut stream = response.into_body().into_data_stream();
    assert!(stream.next().await.is_some());
    change(&sample, &keeper);
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    stream.next().await.is_some()
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_is_not_read_ends_with_its_pass() {
    assert!(goes_on(|_, _| {}, 100).await);
    assert!(!goes_on(|_, keeper| keeper.has_revoked.store(true, SeqCst), 30).await);
}

#[tokio::test(start_paused = true)]
async fn a_stream_outlasts_only_a_short_time_in_which_its_pass_cannot_be_judged() {
    for (away_s, seconds, lasts) in [(20, 100, true), (100, 30, false)] {
        let leave = |_: &Sample, keeper: &Fickle| *keeper.back_at.lock() += Duration::from_secs(away_s);
        assert_eq!(goes_on(leave, seconds).await, lasts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_members_stream_ends_within_seconds() {
    let remove = |sample: &Sample, keeper: &Fickle| {
        let subject = Subject::Node { role: NodeRole::Archive, address: None };
        let listing = Amendment::of_key(&sample.network, subject, sample.archive_key(0).public());
        let removal = sample.signed(Amendment { suspended: true, ..listing });
        Arc::make_mut(&mut keeper.network.lock()).amend(&removal).unwrap();
    };
    assert!(!goes_on(remove, 3).await);
}

/// It takes so long to give this verdict, and lets a stream open meanwhile.
struct Late(Arc<Network>, Duration, Result<Option<PassError>, ()>);

impl Keeper for Late {
    fn network(&self) -> Arc<Network> {
        self.0.clone()
    }

    async fn judge(&self, _: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        sleep(self.1).await;
        let flaw = self.2.map_err(|()| Problem::unavailable("not_ready", "nobody answers"))?;
        Ok(flaw.map_or(viewer, Viewer::Stranger))
    }

    fn meanwhile(&self, _: &Pass, _: &Parts) -> Result<Option<Bytes>, Problem> {
        Ok(Some("wait ".into()))
    }
}

#[tokio::test(start_paused = true)]
async fn whatever_waits_for_a_late_verdict_gets_nothing_unless_the_pass_holds() {
    let (sample, revoked) = (Sample::new(1, 6).with_archives(2).closed(), Ok(Some(PassError::Revoked)));
    let key = sample.archive_key(0);
    let pass = Pass::issue(&sample.network, &key, Holder::Member(key.public()), SystemClock.now()).to_text();
    let ask = async |content_type: &'static str, late_s, verdict| {
        let keeper = Late(sample.network.clone().into(), Duration::from_secs(late_s), verdict);
        let routes =
            Router::new().route("/", get(async move || ([("content-type", content_type)], "secret")));
        let request = Request::get(format!("/?pass={pass}")).body(Body::empty()).unwrap();
        let response =
            guard(routes, &[("GET", "/", Access::Members)], keeper).oneshot(request).await.unwrap();
        let status = response.status().as_u16();
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        (status, String::from_utf8(body.into()).unwrap())
    };
    for (late_s, verdict, status, body) in [
        (0, Ok(None), 200, "secret"),
        (9, Ok(None), 202, "wait secret"),
        (9, revoked, 202, "wait "),
        (9, Err(()), 202, "wait "),
        (29, Ok(None), 202, "wait "),
    ] {
        assert_eq!(ask("text/event-stream", late_s, verdict).await, (status, body.to_owned()));
    }
    for (verdict, wanted) in [(Ok(None), 200), (revoked, 401), (Err(()), 503)] {
        let (status, body) = ask("application/json", 9, verdict).await;
        assert_eq!((status, body == "secret"), (wanted, wanted == 200));
    }
}

/// Only Linux has more than one loopback address unasked.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_member_gets_a_connection_while_strangers_hold_all_the_others() {
    let sample = Sample::new(1, 6).with_archives(2).closed();
    let endless = async || Body::from_stream(stream::pending::<Result<String, Infallible>>());
    let routes = Router::new().route("/endless", get(endless)).route("/", get(async || ()));
    let table = &[("GET", "/endless", Access::Anyone), ("GET", "/", Access::Members)];
    let routes = guard(routes, table, Late(sample.network.clone().into(), Duration::ZERO, Ok(None)));
    let config = HttpConfig { max_connections: 1, ..HttpConfig::new(([127, 0, 0, 1], 0).into()) };
    let server = Server::bind(config).await.unwrap();
    let url = format!("http://{}", server.local_addr());
    tokio::spawn(server.serve(routes, Shutdown::new()));
    let get = |host, path| {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        client.local_address(IpAddr::from([127, 0, 0, host])).build().unwrap().get(format!("{url}{path}"))
    };
    let key = sample.archive_key(0);
    let pass = Pass::issue(&sample.network, &key, Holder::Member(key.public()), SystemClock.now()).to_text();
    let member = async || get(2, "/").bearer_auth(&pass).send().await.unwrap().status();
    assert_eq!(member().await, StatusCode::OK);
    // The member's first connection has the only slot until the server sees it closed.
    let _held = loop {
        if let Ok(answer) = get(3, "/endless").send().await {
            break answer;
        }
    };
    assert!(get(4, "/endless").send().await.is_err());
    assert_eq!(member().await, StatusCode::OK);
}
