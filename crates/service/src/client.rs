//! Calling another node's API. It may lie or stall, so an answer is bounded in size and in time.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::CONTENT_TYPE;
use reqwest::redirect::Policy;
use reqwest::{Client, ClientBuilder, RequestBuilder, Response, StatusCode};
use rustls::NamedGroup;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::de::DeserializeOwned;
use tallyline_protocol::ParcelError;

use crate::{ConfigError, Problem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PROBLEM_BYTES: usize = 1 << 20;
/// The longest answer that [`call`] reads.
pub const MAX_ANSWER_BYTES: usize = 64 << 20;

/// Why a call brought no answer.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The node said no, and whether to retry.
    #[error(transparent)]
    Refused(Problem),
    /// The node could not be reached, or was too slow.
    #[error("{0}; retry later")]
    Unreachable(#[from] reqwest::Error),
    /// A stream has ended, or has brought nothing for too long.
    #[error("the server has stopped answering; retry later")]
    Silent,
    /// Something in front of the node answered for it, as a proxy does while the node is down.
    #[error("a proxy or another server answered {0} in the node's place; retry later")]
    Intercepted(StatusCode),
    /// The node wants a pass, and the account's bank has not answered with one.
    #[error("this network is closed, and no pass could be had from the account's bank: {0}")]
    NoPass(String),
    /// The node does not speak the API.
    #[error("the answer is malformed: {0}")]
    Malformed(String),
}

impl From<ParcelError> for CallError {
    fn from(error: ParcelError) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl CallError {
    /// Whether the node, or a proxy in front of it, cannot read the request. A follower that is told so drops its cursor,
    /// which would otherwise stop it for ever.
    pub fn is_bad_request(&self) -> bool {
        let status = match self {
            Self::Refused(problem) => problem.status,
            Self::Intercepted(status) => status.as_u16(),
            Self::Unreachable(_) | Self::Silent | Self::NoPass(_) | Self::Malformed(_) => return false,
        };
        [StatusCode::BAD_REQUEST, StatusCode::URI_TOO_LONG, StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE]
            .iter()
            .any(|unreadable| *unreadable == status)
    }
}

/// A client that connects only where it is told to: past any proxy that the environment names, and never on to
/// where a lying node redirects it.
pub fn new() -> Result<Client, CallError> {
    build(|| direct().connect_timeout(CONNECT_TIMEOUT))
}

/// The same, but a handshake may take as long as its caller waits. It is for a caller that has nowhere else to go.
pub fn patient() -> Result<Client, CallError> {
    build(direct)
}

fn direct() -> ClientBuilder {
    Client::builder().no_proxy().redirect(Policy::none())
}

/// Builds a client. On a machine with no trusted certificates it trusts none, so that plain HTTP still works.
pub fn build(builder: impl Fn() -> ClientBuilder) -> Result<Client, CallError> {
    // A client offers a share of the first classical group too. That of X25519 is part of the hybrid one, and so costs nothing.
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider
        .kx_groups
        .sort_by_key(|it| ![NamedGroup::X25519MLKEM768, NamedGroup::X25519].contains(&it.name()));
    let _unless_the_program_has_chosen_one = provider.install_default();
    let builder = || builder().http1_only().dns_resolver(SharedLookups);
    Ok(builder().build().or_else(|_| builder().tls_certs_only([]).build())?)
}

/// Refuses a variable that names trusted certificates which are not there. Every HTTPS call would fail, and blame the server.
pub fn check_environment() -> Result<(), ConfigError> {
    let given = |variable| std::env::var_os(variable).filter(|value| !value.is_empty());
    let blame = |variable, path: &Path, why: &dyn Display| {
        ConfigError::new(variable, format!("{}: {why}", path.display()))
    };
    if let Some(file) = given("SSL_CERT_FILE").map(PathBuf::from) {
        let bytes = std::fs::read(&file).map_err(|error| blame("SSL_CERT_FILE", &file, &error))?;
        if !bytes.is_empty() && !CertificateDer::pem_slice_iter(&bytes).any(|it| it.is_ok()) {
            return Err(blame("SSL_CERT_FILE", &file, &"it holds no PEM certificate"));
        }
    }
    let folders = Vec::from_iter(given("SSL_CERT_DIR").iter().flat_map(std::env::split_paths));
    match folders.first() {
        Some(first) if !folders.iter().any(|it| it.is_dir()) => {
            Err(blame("SSL_CERT_DIR", first, &"no such folder"))
        }
        _ => Ok(()),
    }
}

/// Looks names up as links do, so that a lookup which outlasts one request serves the next.
struct SharedLookups;

impl Resolve for SharedLookups {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses = tallyline_link::look_up(name.as_str()).await?;
            Ok(Box::new(addresses.into_iter().map(|ip| SocketAddr::new(ip, 0))) as Addrs)
        })
    }
}

/// Sends a request and reads its JSON answer, all within `patience`.
pub async fn call<T: DeserializeOwned>(request: RequestBuilder, patience: Duration) -> Result<T, CallError> {
    read(open(request.timeout(patience)).await?, MAX_ANSWER_BYTES).await
}

/// Sends a request, and returns a successful answer with its body unread.
pub async fn open(request: RequestBuilder) -> Result<Response, CallError> {
    successful(request.send().await?).await
}

/// Passes a successful answer on, and reads the problem in any other. A node's API gives no web page, and no error that is
/// not a problem, so either is [`CallError::Intercepted`].
pub async fn successful(response: Response) -> Result<Response, CallError> {
    let status = response.status();
    if response.headers().get(CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(b"text/html")) {
        return Err(CallError::Intercepted(status));
    }
    if status.is_success() {
        return Ok(response);
    }
    Err(match read(response, MAX_PROBLEM_BYTES).await {
        Ok(problem) => CallError::Refused(problem),
        Err(CallError::Malformed(_)) => CallError::Intercepted(status),
        Err(error) => error,
    })
}

/// Reads an answer's body, unless it is longer than `max_bytes`.
pub async fn body(mut response: Response, max_bytes: usize) -> Result<Vec<u8>, CallError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(CallError::Malformed(format!("it is longer than {max_bytes} bytes")));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

/// Reads an answer's JSON, unless it is longer than `max_bytes`.
pub async fn read<T: DeserializeOwned>(response: Response, max_bytes: usize) -> Result<T, CallError> {
    let body = body(response, max_bytes).await?;
    serde_json::from_slice(&body).map_err(|error| CallError::Malformed(error.to_string()))
}
