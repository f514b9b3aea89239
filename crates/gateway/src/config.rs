//! A gateway's config file.

use std::net::SocketAddr;
use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_service::{HttpConfig, NodeConfig};

/// Who a gateway is and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The gateway's key file. Only the link key is used.
    pub keys: PathBuf,
    /// Accepted so that every node's config has one shape. A gateway stores nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<PathBuf>,
    /// Where it takes links from wallets.
    pub listen: SocketAddr,
    /// Its public API.
    pub http: HttpConfig,
}

impl Config {
    /// How many runtime threads should serve wallets. Spare ones cost wake-ups, but a handshake is several times the work of a request.
    pub fn threads(&self) -> usize {
        if self.http.tls.is_some() { 8 } else { 3 }
    }
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys].into_iter().chain(self.http.paths())
    }
}
