//! The HTTP server over real sockets.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::ConnectInfo;
use axum::http::StatusCode;
use axum::response::Html;
use axum::routing::{get, post};
use futures_util::stream;
use reqwest::{Client, Method, RequestBuilder};
use tallyline_service::client::{CallError, open};
use tallyline_service::http::{Json, MAX_CURSOR_BYTES, Path, Proxies, Server, TlsFiles};
use tallyline_service::{HttpConfig, Monitor, Problem, Shutdown, write_atomic, write_private};

fn routes(monitor: &Monitor) -> Router {
    let hole = || Problem::unavailable("holes", "send the missing ones").with("holes", [3, 4]);
    let status = |number| StatusCode::from_u16(number).unwrap();
    Router::new()
        .route("/double", post(async |Json(number): Json<u32>| Json(2 * u64::from(number))))
        .route("/echo/{number}", get(async |Path(number): Path<u32>| Json(number)))
        .route("/client", get(async |ConnectInfo(it): ConnectInfo<SocketAddr>| Json(it.ip())))
        .route("/logo", get(async || ([("cache-control", "max-age=60")], "logo")))
        .route("/endless", get(async || Body::from_stream(stream::pending::<Result<String, String>>())))
        .route("/holes", get(async move || hole()))
        .route("/events", get(async || ([("content-type", "text/event-stream")], "id: 1\n\n")))
        .route(
            "/proxy/html/{status}",
            get(async move |Path(it): Path<u16>| (status(it), Html("<h1>Sorry</h1>"))),
        )
        .route("/proxy/json/{status}", get(async move |Path(it): Path<u16>| (status(it), Json("sorry"))))
        .merge(monitor.router())
}

fn config() -> HttpConfig {
    HttpConfig::new("127.0.0.1:0".parse().unwrap())
}

fn proxies(entries: &[&str]) -> Proxies {
    Vec::from_iter(entries.iter().map(ToString::to_string)).try_into().unwrap()
}

async fn start(config: HttpConfig, monitor: &Monitor) -> String {
    let server = Server::bind(config).await.unwrap();
    let url = format!("http://{}", server.local_addr());
    tokio::spawn(server.serve(routes(monitor), Shutdown::new()));
    url
}

fn client() -> Client {
    Client::builder().no_proxy().build().unwrap()
}

async fn problem(request: RequestBuilder) -> Problem {
    let response = request.send().await.unwrap();
    assert_eq!(response.headers()["content-type"], Problem::CONTENT_TYPE);
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let status = response.status().as_u16();
    assert_eq!(response.headers().contains_key("allow"), status == 405);
    let problem: Problem = response.json().await.unwrap();
    assert_eq!(problem.status, status);
    problem
}

#[tokio::test]
async fn every_error_is_a_problem() {
    let url = start(config(), &Monitor::new()).await;
    let get = |path: &str| client().get(format!("{url}{path}"));
    let post = || client().post(format!("{url}/double"));
    assert_eq!(post().json(&21).send().await.unwrap().text().await.unwrap(), "42");
    for (request, status, code) in [
        (get("/nothing"), 404, "not_found"),
        (get("/double"), 405, "method_not_allowed"),
        (get("/echo/seven"), 400, "malformed"),
        (post().json("seven"), 422, "malformed"),
        (post().body("7"), 415, "unsupported_media_type"),
        (post().json(&vec![1; 128 << 10]), 413, "too_large"),
    ] {
        let problem = problem(request).await;
        assert_eq!((problem.status, problem.code.as_str(), problem.retry), (status, code, false));
    }
    let own = problem(get("/holes")).await;
    assert!(own.retry && own.extensions["holes"] == serde_json::json!([3, 4]), "{own:?}");
}

#[tokio::test]
async fn readiness_gives_its_reason_and_metrics_are_served() {
    let monitor = Monitor::new();
    let url = start(config(), &monitor).await;
    monitor.counter("seals", "Seals released").inc_by(3);
    monitor.set_not_ready("waiting for the witness");
    let waiting = problem(client().get(format!("{url}/ready"))).await;
    assert_eq!((waiting.status, waiting.detail.as_str()), (503, "waiting for the witness"));

    monitor.set_ready();
    assert_eq!(client().get(format!("{url}/ready")).send().await.unwrap().status(), 200);
    let metrics = client().get(format!("{url}/metrics")).send().await.unwrap().text().await.unwrap();
    assert!(
        metrics.contains("tallyline_seals_total 3") && metrics.contains("tallyline_ready 1"),
        "{metrics}"
    );
}

#[tokio::test]
async fn a_client_over_its_rate_is_told_to_retry_and_then_served() {
    let url = start(HttpConfig { requests_per_second: 1, ..config() }, &Monitor::new()).await;
    let client = client();
    let status = async |path: &str| client.get(format!("{url}{path}")).send().await.unwrap().status();
    let limited_then_served = async {
        while status("/echo/1").await != 429 {}
        assert_eq!(status("/metrics").await, 200);
        while status("/echo/1").await != 200 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), limited_then_served).await.unwrap();
}

#[tokio::test]
async fn only_listed_origins_pass_a_preflight() {
    let cors_origins = vec!["https://till.example".to_owned()];
    let url = start(HttpConfig { cors_origins, ..config() }, &Monitor::new()).await;
    for (origin, allowed) in [("https://till.example", true), ("https://other.example", false)] {
        let preflight = client().request(Method::OPTIONS, format!("{url}/double")).header("origin", origin);
        let response = preflight.header("access-control-request-method", "POST").send().await.unwrap();
        assert_eq!(response.headers().contains_key("access-control-allow-origin"), allowed);
    }
}

#[tokio::test]
async fn tls_is_served_when_configured() {
    let folder = tempfile::tempdir().unwrap();
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let files = TlsFiles { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    write_atomic(&files.certificate, issued.cert.pem()).unwrap();
    write_private(&files.key, issued.signing_key.serialize_pem()).unwrap();
    let plain = start(HttpConfig { tls: Some(files), ..config() }, &Monitor::new()).await + "/echo/7";

    let root = reqwest::Certificate::from_der(issued.cert.der()).unwrap();
    let client = Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
    assert_eq!(client.get(plain.replace("http", "https")).send().await.unwrap().text().await.unwrap(), "7");
    assert!(client.get(plain).send().await.is_err());
}

#[tokio::test]
async fn a_refusal_does_not_quote_a_file_that_holds_both_certificate_and_key() {
    let folder = tempfile::tempdir().unwrap();
    let (issued, both) = (rcgen::generate_simple_self_signed([]).unwrap(), folder.path().join("both.pem"));
    // As when a key has been pasted through a variable, and has lost its line breaks.
    write_private(&both, issued.cert.pem() + &issued.signing_key.serialize_pem().replace('\n', " ") + "x")
        .unwrap();
    let tls = Some(TlsFiles { certificate: both.clone(), key: both });
    let refusal = Server::bind(HttpConfig { tls, ..config() }).await.err().unwrap().to_string();
    assert!(refusal.ends_with("both.pem: not a PEM certificate chain"), "{refusal}");
}

#[tokio::test]
async fn a_request_that_never_ends_does_not_hold_up_a_stop() {
    let shutdown = Shutdown::new();
    let stop = shutdown.clone();
    let endless = async move || {
        stop.trigger();
        pending::<()>().await
    };
    let server = Server::bind(config()).await.unwrap();
    tokio::spawn(client().get(format!("http://{}/", server.local_addr())).send());
    let serving = server.serve(Router::new().route("/", get(endless)), shutdown);
    tokio::time::timeout(Duration::from_secs(60), serving).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_full_server_keeps_quiet_streams_and_long_polls() {
    let (release, released) = tokio::sync::watch::channel(false);
    let (arrived, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let news = move || {
        let mut released = released.clone();
        arrived.send(()).unwrap();
        async move { released.wait_for(|&it| it).await.map(|_| "news").map_err(|error| error.to_string()) }
    };
    let routes = Router::new()
        .route("/poll", get(news.clone()))
        .route("/stream", get(async move || Body::from_stream(stream::once(news()))));
    let server = Server::bind(HttpConfig { max_connections: 2, ..config() }).await.unwrap();
    let url = format!("http://{}", server.local_addr());
    tokio::spawn(server.serve(routes, Shutdown::new()));
    let waiting = ["poll", "stream"].map(|path| {
        let request = client().get(format!("{url}/{path}"));
        tokio::spawn(async { request.send().await?.text().await })
    });
    arrivals.recv().await.and(arrivals.recv().await).unwrap();
    tokio::time::sleep(Duration::from_millis(2500)).await;
    assert!(
        client().get(&url).send().await.is_err(),
        "a newcomer took the place of a client that was waiting"
    );
    release.send_replace(true);
    for answer in waiting {
        assert_eq!(answer.await.unwrap().unwrap(), "news");
    }
}

#[tokio::test]
async fn an_event_stream_tells_proxies_not_to_hold_it_back() {
    let url = start(config(), &Monitor::new()).await;
    let answer = async |path| client().get(format!("{url}{path}")).send().await.unwrap();
    let stream = answer("/events").await;
    assert_eq!(stream.headers()["x-accel-buffering"], "no");
    assert_eq!(stream.headers()["cache-control"], "no-store, no-transform");
    assert!(!answer("/echo/7").await.headers().contains_key("x-accel-buffering"));
}

#[tokio::test]
async fn a_proxys_own_answer_is_an_outage_and_may_refuse_a_cursor() {
    let url = start(config(), &Monitor::new()).await;
    let outages = ["html/200", "html/404", "html/502", "html/504", "json/503"].map(|path| (path, false));
    let refusals = ["html/400", "html/414", "json/431"].map(|path| (path, true));
    for (path, drops_cursor) in outages.into_iter().chain(refusals) {
        let error = open(client().get(format!("{url}/proxy/{path}"))).await.unwrap_err();
        assert!(matches!(error, CallError::Intercepted(_)), "{path}: {error}");
        assert_eq!(error.is_bad_request(), drops_cursor, "{path}");
    }
}

#[tokio::test]
async fn the_longest_cursor_fits_a_request_however_it_is_escaped() {
    const NGINX_REQUEST_LINE_BYTES: usize = 8 << 10;
    let url = start(config(), &Monitor::new()).await;
    let request = client().get(format!("{url}/echo/7")).query(&[("cursor", "%".repeat(MAX_CURSOR_BYTES))]);
    assert!(open(request).await.unwrap().url().as_str().len() < NGINX_REQUEST_LINE_BYTES / 2);
}

#[tokio::test]
async fn a_server_that_could_take_no_connection_does_not_start() {
    let refusal = Server::bind(HttpConfig { max_connections: 0, ..config() }).await.map(drop).unwrap_err();
    assert!(refusal.to_string().contains("max_connections"), "{refusal}");
}

/// Every bound on one address's share goes by the address that the routes are given.
#[tokio::test]
async fn a_proxy_s_clients_are_told_apart_and_nobody_else_can_name_an_address() {
    let seen = async |config, forwarded: &[&str]| {
        let request = client().get(start(config, &Monitor::new()).await + "/client");
        let request =
            forwarded.iter().fold(request, |request, &it| request.header("x-forwarded-for", it.as_bytes()));
        request.send().await.unwrap().json::<String>().await.unwrap()
    };
    for (forwarded, address) in [
        (&["192.0.2.1"][..], "192.0.2.1"),
        (&["192.0.2.8", "caf\u{e9}, 192.0.2.9, 192.0.2.2"], "192.0.2.2"),
        (&["192.0.2.3:4711"], "192.0.2.3"),
        (&["2001:db8::1"], "2001:db8::1"),
        (&["192.0.2.9, unknown"], "127.0.0.1"),
        (&[], "127.0.0.1"),
    ] {
        assert_eq!(seen(config(), forwarded).await, address);
    }
    let layers =
        || HttpConfig { proxies: proxies(&["127.0.0.1", "10.0.0.0/8", "2001:db8:1::/48"]), ..config() };
    for (forwarded, address) in [
        (&["192.0.2.8, 192.0.2.1, 10.1.2.3", "[2001:db8:1::9]:443"][..], "192.0.2.1"),
        (&["10.0.0.1, 192.0.2.1, ::ffff:10.0.0.2"], "192.0.2.1"),
        (&["192.0.2.1, unknown, 10.0.0.2"], "10.0.0.2"),
    ] {
        assert_eq!(seen(layers(), forwarded).await, address);
    }
    let proxies = proxies(&["192.0.2.7"]);
    assert_eq!(seen(HttpConfig { proxies, ..config() }, &["192.0.2.1"]).await, "127.0.0.1");
}

#[tokio::test]
async fn a_proxy_s_client_has_one_address_s_share_of_the_connections() {
    let url = start(HttpConfig { max_connections: 8, ..config() }, &Monitor::new()).await;
    let mut open = Vec::new();
    for till in [1, 1, 1, 2, 3] {
        let request =
            client().get(format!("{url}/endless")).header("x-forwarded-for", format!("192.0.2.{till}"));
        open.push(request.send().await.unwrap());
    }
    assert_eq!(Vec::from_iter(open.iter().map(|it| it.status().as_u16())), [200, 200, 429, 200, 200]);
}

#[tokio::test]
async fn only_a_route_that_says_so_may_be_cached() {
    let url = start(config(), &Monitor::new()).await;
    for (path, rule) in
        [("echo/7", "no-store"), ("nothing", "no-store"), ("ready", "no-store"), ("logo", "max-age=60")]
    {
        let answer = client().get(format!("{url}/{path}")).send().await.unwrap();
        assert_eq!(answer.headers()["cache-control"], rule, "{path}");
    }
}

#[tokio::test]
async fn an_event_source_is_told_of_an_outage_in_a_way_that_makes_it_call_again() {
    let url = start(config(), &Monitor::new()).await;
    for (name, value) in [("accept", "text/event-stream"), ("last-event-id", "7")] {
        let get =
            async |path| client().get(format!("{url}/{path}")).header(name, value).send().await.unwrap();
        let answer = get("holes").await.error_for_status().unwrap();
        assert_eq!(answer.headers()["content-type"], "text/event-stream");
        let text = answer.text().await.unwrap();
        assert!(
            text.starts_with(": {") && text.contains("holes") && text.ends_with("}\nretry: 1000\n"),
            "{text}"
        );
        assert_eq!(get("nothing").await.status(), 404);
    }
}

/// The clock is paused, and jumps whenever nothing is ready.
#[tokio::test(start_paused = true)]
async fn an_idle_connection_outlasts_a_balancer_s() {
    use std::io::{ErrorKind::WouldBlock, Read};
    for (listed, balancers_wait_s) in [(&[][..], 60), (&["127.0.0.1"], 600)] {
        let url = start(HttpConfig { proxies: proxies(listed), ..config() }, &Monitor::new()).await;
        let mut idle = std::net::TcpStream::connect(&url["http://".len()..]).unwrap();
        idle.set_nonblocking(true).unwrap();
        let mut waited_s = 0;
        while idle.read(&mut [0]).is_err_and(|error| error.kind() == WouldBlock) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            waited_s += 1;
        }
        assert!(waited_s > balancers_wait_s, "{waited_s}");
    }
}

#[tokio::test]
async fn a_node_is_unready_while_its_certificate_has_expired_and_serves_a_renewed_one() {
    let (folder, monitor) = (tempfile::tempdir().unwrap(), Monitor::new());
    let files = TlsFiles { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    let issue = |year| {
        let (mut draft, key) = (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        draft.not_after = rcgen::date_time_ymd(year, 1, 1);
        write_atomic(&files.certificate, draft.self_signed(&key).unwrap().pem()).unwrap();
        let file = files.key.clone();
        move || write_private(&file, key.serialize_pem()).unwrap()
    };
    issue(2001)();
    monitor.set_ready();
    let url =
        start(HttpConfig { tls: Some(files.clone()), ..config() }, &monitor).await.replace("http", "https");
    let get = |path| {
        let client = Client::builder().no_proxy().tls_danger_accept_invalid_certs(true).build().unwrap();
        client.get(format!("{url}/{path}"))
    };
    let shows = async |line| get("metrics").send().await.unwrap().text().await.unwrap().contains(line);
    assert!(problem(get("ready")).await.detail.contains("certificate has expired"));
    assert!(shows("tallyline_ready 0").await);

    let write_key = issue(2100);
    tokio::time::sleep(Duration::from_millis(2500)).await;
    assert!(shows("certificate_expiry_seconds 978307200").await, "half of a renewal is served");
    write_key();
    let renewed = async {
        while get("ready").send().await.unwrap().status() != 200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), renewed).await.unwrap();
    assert!(shows("certificate_expiry_seconds 4102444800").await);
}

#[tokio::test]
async fn a_renewed_certificate_is_served_only_once_it_is_valid() {
    let (folder, monitor) = (tempfile::tempdir().unwrap(), Monitor::new());
    let files = TlsFiles { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    let issue = |valid_from: Duration, year| {
        let (mut draft, key) = (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        draft.not_before = rcgen::date_time_ymd(1970, 1, 1) + valid_from;
        draft.not_after = rcgen::date_time_ymd(year, 1, 1);
        write_atomic(&files.certificate, draft.self_signed(&key).unwrap().pem()).unwrap();
        write_private(&files.key, key.serialize_pem()).unwrap();
    };
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap();
    issue(Duration::ZERO, 2099);
    let url =
        start(HttpConfig { tls: Some(files.clone()), ..config() }, &monitor).await.replace("http", "https");
    let valid_from = Duration::from_secs(now().as_secs() + 5);
    issue(valid_from, 2100);

    let client = Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
    let client = client.pool_max_idle_per_host(0).build().unwrap();
    let metrics = async || client.get(format!("{url}/metrics")).send().await.unwrap().text().await.unwrap();
    let renewed = async {
        while !metrics().await.contains("certificate_expiry_seconds 4102444800") {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), renewed).await.unwrap();
    assert!(now() >= valid_from, "it was served before any client would accept it");
}
