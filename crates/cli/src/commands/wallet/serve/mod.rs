//! `tallyline wallet serve`: a wallet and its till as an HTTP API, for a shop's own programs.
//!
//! Every request that moves money names its bill, its sale or its refund's number, so repeating one is always safe.

mod payments;
mod problems;
mod report;
mod sales;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use futures_util::future::OptionFuture;
use serde::Deserialize;
use serde_json::json;
use sha2::{Digest, Sha256};
use tallyline_protocol::{Network, Retry, random};
use tallyline_service::http::{self, Server, TlsFiles};
use tallyline_service::{HttpConfig, Monitor, Problem, Shutdown, create_private, read_private};
use tallyline_wallet::{Holdup, Mark, Requests, Takings, Terminal, Wallet};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, OpenApi};

use super::SendArgs;
use crate::exit::Usage;
use crate::tills;
use crate::wallets::LOCK_WAIT;

const MIN_TOKEN_BYTES: usize = 16;
const MAX_WAIT_S: u64 = 600;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    send_args: SendArgs,
    /// Where to listen. Any address but loopback needs TLS, since the token can spend
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7480")]
    listen: String,
    /// The file with the bearer token. It is made if it is not there [default: api-token in the wallet's folder]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Tallyline wallet", description = "Paying, selling and refunding. Amounts are in minor units, and times in microseconds since 1970."),
    paths(
        payments::balance, payments::pay, payments::show, payments::refund, payments::refund_sale,
        sales::open, sales::show, sales::give_up, sales::code, sales::events, report::day,
    ),
    security(("token" = []))
)]
struct Document;

struct Shop {
    network: Arc<Network>,
    /// A terminal has none.
    wallet: Option<Wallet>,
    requests: Requests,
    takings: Takings,
    /// How long a payment is waited for, unless the caller says.
    patience: Duration,
}

type Shared = State<Arc<Shop>>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Waiting {
    /// How long to wait for the outcome, up to 600 s.
    wait_s: Option<u64>,
}

pub async fn run(Args { send_args, listen, token_file, tls_certificate, tls_key }: Args) -> Result<()> {
    let (location, shutdown) = (&send_args.common.location, Shutdown::on_signals()?);
    let tls = tls_certificate.zip(tls_key).map(|(certificate, key)| TlsFiles { certificate, key });
    let (network, address, scheme) =
        (location.network()?, resolve(&listen).await?, if tls.is_some() { "https" } else { "http" });
    ensure!(
        address.ip().is_loopback() || tls.is_some(),
        Usage(format!(
            "{listen} is not loopback, so others could read the token; give --tls-certificate and --tls-key"
        ))
    );
    let config =
        HttpConfig { tls, requests_per_second: 0, cors_origins: Vec::new(), ..HttpConfig::new(address) };
    let server = Server::bind(config).await.with_context(|| format!("cannot listen on {listen}"))?;

    let wallet = match Terminal::load(&location.folder())? {
        Some(_) => None,
        None => Some(send_args.open(true).await?),
    };
    let mut till =
        tills::open_with(location, &network, Mark::START, Some(Instant::now() + LOCK_WAIT), wallet.clone())
            .await?;
    let token_file = token_file.unwrap_or_else(|| location.folder().join("api-token"));
    let token = Sha256::digest(token(&token_file)?).into();
    let (requests, takings) = (till.requests().clone(), till.takings().after(Mark::START)?);
    let shop =
        Shop { network, wallet: wallet.clone(), requests, takings, patience: send_args.sending.patience() };

    let allowance =
        OptionFuture::from(OptionFuture::from(wallet.clone().map(tills::keep_an_allowance)).await);

    let url = format!("{scheme}://{}", server.local_addr());
    send_args.common.print(
        json!({"url": url, "token_file": token_file}),
        format!(
            "Serving at {url}, as {url}/openapi.json describes. The token is in {}.",
            token_file.display()
        ),
    );
    let report = tills::report_archives(&till);
    tokio::select! {
        served = server.serve(routes(shop, token), shutdown) => served?,
        error = till.failure() => return Err(error.into()),
        // With a failed wallet, the server would go on selling and pay nothing back.
        Some(error) = async { Some(wallet?.failure().await) } => return Err(error.into()),
        never = report => match never {},
        Some(never) = allowance => match never {},
    }
    tills::close(till).await;
    Ok(())
}

fn routes(shop: Shop, token: [u8; 32]) -> Router {
    let mut document = Document::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let (monitor, requests) = (Monitor::new(), shop.requests.clone());
    let ready = monitor.ready_route().route_layer(axum::middleware::map_request(move |request: Request| {
        match requests.is_shut_out() {
            true => monitor.set_not_ready(Holdup::Key.to_string()),
            false => monitor.set_ready(),
        }
        std::future::ready(request)
    }));
    Router::new()
        .route("/v1/balance", get(payments::balance))
        .route("/v1/payments", post(payments::pay))
        .route("/v1/payments/{id}", get(payments::show))
        .route("/v1/payments/{id}/refunds/{number}", put(payments::refund))
        .route("/v1/sales/{label}", put(sales::open).get(sales::show).delete(sales::give_up))
        .route("/v1/sales/{label}/refunds/{number}", put(payments::refund_sale))
        .route("/v1/sales/{label}/qr.svg", get(sales::code))
        .route("/v1/events", get(sales::events))
        .route("/v1/report", get(report::day))
        .route_layer(axum::middleware::map_request_with_state(token, authorize))
        .with_state(Arc::new(shop))
        .merge(ready)
        .merge(http::openapi(document))
}

/// Hashes are compared, so that the time taken says nothing about the token.
async fn authorize(State(hash): State<[u8; 32]>, request: Request) -> Result<Request, Response> {
    let token =
        request.headers().get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if token.is_some_and(|token| Sha256::digest(token)[..] == hash) {
        return Ok(request);
    }
    let problem = Problem::new(
        StatusCode::UNAUTHORIZED,
        "unauthorized",
        Retry::No,
        "send `Authorization: Bearer` and the token",
    );
    Err(([(WWW_AUTHENTICATE, "Bearer")], problem).into_response())
}

fn token(path: &Path) -> Result<String> {
    if !path.exists() {
        create_private(path, hex::encode(random::value::<[u8; 32]>()) + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let token = read_private(path)?.trim().to_owned();
    ensure!(
        token.len() >= MIN_TOKEN_BYTES,
        Usage(format!(
            "the token in {} can be guessed: it needs at least {MIN_TOKEN_BYTES} characters",
            path.display()
        ))
    );
    Ok(token)
}

async fn resolve(listen: &str) -> Result<SocketAddr, Usage> {
    let address = tokio::net::lookup_host(listen).await.ok().and_then(|mut addresses| addresses.next());
    address.ok_or_else(|| Usage(format!("`{listen}` is not a host and a port, such as 127.0.0.1:7480")))
}

impl Shop {
    fn wallet(&self) -> Result<&Wallet, Problem> {
        let terminal = || {
            Problem::new(
                StatusCode::FORBIDDEN,
                "no_wallet",
                Retry::No,
                "this is a terminal, which has no key to spend with",
            )
        };
        self.wallet.as_ref().ok_or_else(terminal)
    }
}

impl Waiting {
    fn or(&self, default: Duration) -> Duration {
        self.wait_s.map_or(default, |seconds| Duration::from_secs(seconds.min(MAX_WAIT_S)))
    }
}
