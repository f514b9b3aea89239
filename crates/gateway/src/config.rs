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

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys].into_iter().chain(self.http.paths())
    }
}
