//! A delivery node's config file.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_service::{HttpConfig, NodeConfig};

/// Who a delivery node is and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file, which must list this node.
    pub network: PathBuf,
    /// The node's key file. Only the link key is used.
    pub keys: PathBuf,
    /// Accepted so that every node's config has one shape. A delivery node stores nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<PathBuf>,
    /// Its public API. Each till keeps one connection to each of two nodes.
    pub http: HttpConfig,
    /// The memory for receipts, which are kept for a minute at most. The default holds ten seconds of the peak. A client that
    /// falls further behind is sent to the archives.
    #[serde(default = "memory_mib")]
    pub memory_mib: NonZeroUsize,
}

fn memory_mib() -> NonZeroUsize {
    NonZeroUsize::new(1024).expect("it is not zero")
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys].into_iter().chain(self.http.paths())
    }
}
