//! The `[http]` table of a node's config file.

use std::net::SocketAddr;
use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Proxies;

/// Where and how a node serves HTTP. Only `listen` is required.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    /// The address to listen on. `[::]` with a port is every address, of both IPv4 and IPv6.
    pub listen: SocketAddr,
    /// Serves HTTPS instead, if given. Renewed files are served within a few seconds, with no restart.
    // Gain: tokens and payments cannot be read or altered on the way. Its cost was not measured. Off because it needs a
    // certificate that only the operator can supply. Turn it on wherever the port leaves the machine, unless a proxy does
    // TLS. It has no journal entry; docs/first-steps.md says how to set it up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsFiles>,
    /// The most requests a second from one address; 0 for no limit. `/ready` and `/metrics` are not counted.
    #[serde(default = "requests_per_second")]
    pub requests_per_second: u32,
    /// The most open connections, of which one remote client gets a quarter, whether or not it comes by a proxy. It is at most half the limit on open files, or at a delivery node nine tenths. On a closed network, addresses that have shown a member's pass have up to a quarter as many again to themselves.
    #[serde(default = "max_connections")]
    pub max_connections: usize,
    /// The origins whose pages may call the API: `"*"` for any, or an empty list for none.
    #[serde(default = "cors_origins")]
    pub cors_origins: Vec<String>,
    /// The operator's own proxies of every layer, as addresses or as ranges such as `10.0.0.0/24`. A request from one counts as coming from the last address in its `X-Forwarded-For` that is not in this list.
    #[serde(default, skip_serializing_if = "are_usual_proxies")]
    #[schemars(!skip_serializing_if, with = "Vec<String>")]
    pub proxies: Proxies,
}

/// A certificate chain and its private key, both PEM.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The chain, the server's own certificate first.
    pub certificate: PathBuf,
    /// The private key, readable by its owner only.
    pub key: PathBuf,
}

impl HttpConfig {
    /// Plain HTTP on `listen`, with the default limits.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            tls: None,
            requests_per_second: requests_per_second(),
            max_connections: max_connections(),
            cors_origins: cors_origins(),
            proxies: Proxies::default(),
        }
    }

    /// The TLS files, for [`crate::NodeConfig::paths`].
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.tls.iter_mut().flat_map(|TlsFiles { certificate, key }| [certificate, key])
    }
}

/// Generous, because a mobile carrier puts very many wallets behind one address.
fn requests_per_second() -> u32 {
    5_000
}

fn max_connections() -> usize {
    16_384
}

/// No route trusts a cookie, so a foreign page can do nothing that its author could not do directly.
fn cors_origins() -> Vec<String> {
    vec!["*".to_owned()]
}

fn are_usual_proxies(given: &Proxies) -> bool {
    *given == Proxies::default()
}
