//! Asking a node how it is.

use std::error::Error;
use std::time::Duration;

use tallyline_service::VERSION_HEADER;
use tallyline_service::client::{self, CallError};

const TIMEOUT: Duration = Duration::from_secs(3);

/// A client for nodes' `/ready` and `/metrics`.
#[derive(Clone, Debug)]
pub struct Probe(reqwest::Client);

impl Probe {
    /// A client that goes straight to the nodes, whatever proxy the environment names.
    pub fn new() -> Self {
        Self::with(reqwest::Client::builder)
    }

    /// The same for the nodes of a test network, whose certificates nobody has signed.
    pub fn taking_any_certificate() -> Self {
        Self::with(|| reqwest::Client::builder().tls_danger_accept_invalid_certs(true))
    }

    fn with(builder: fn() -> reqwest::ClientBuilder) -> Self {
        let builder = || builder().no_proxy().timeout(TIMEOUT);
        Self(tallyline_service::client::build(builder).expect("the TLS backend starts"))
    }

    /// Whether the node at the base URL `http` is ready, or else why not.
    pub async fn ready(&self, http: &str) -> Result<(), String> {
        self.version_and_readiness(http).await.1
    }

    /// The same, with the node's version if it answered at all.
    pub async fn version_and_readiness(&self, http: &str) -> (Option<String>, Result<(), String>) {
        let response = match self.0.get(format!("{http}/ready")).send().await {
            Ok(response) => response,
            Err(error) => return (None, Err(explain(error))),
        };
        let version =
            response.headers().get(VERSION_HEADER).and_then(|it| Some(it.to_str().ok()?.to_owned()));
        let readiness = client::successful(response).await.map(drop).map_err(|error| match error {
            CallError::Refused(problem) => problem.detail,
            CallError::Unreachable(error) => explain(error),
            malformed => malformed.to_string(),
        });
        (version, readiness)
    }

    /// The node's metrics, as text.
    pub async fn metrics(&self, http: &str) -> Result<String, String> {
        self.0.get(format!("{http}/metrics")).send().await.map_err(explain)?.text().await.map_err(explain)
    }
}

impl Default for Probe {
    fn default() -> Self {
        Self::new()
    }
}

/// The innermost cause, such as "Connection refused", is the one that says something.
fn explain(error: reqwest::Error) -> String {
    let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}
