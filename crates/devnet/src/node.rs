//! One node of a devnet: its name, files and addresses.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// What a node does. Nodes start in this order and stop in the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "docs/architecture.md describes each")]
pub enum Role {
    Witness,
    Validator,
    Gateway,
    Archive,
    Bank,
    Delivery,
}

impl Role {
    /// Every role, in starting order.
    pub const ALL: [Self; 6] =
        [Self::Witness, Self::Validator, Self::Gateway, Self::Archive, Self::Bank, Self::Delivery];

    /// The role's name, which is also its subcommand.
    pub fn name(self) -> &'static str {
        match self {
            Self::Witness => "witness",
            Self::Validator => "validator",
            Self::Gateway => "gateway",
            Self::Archive => "archive",
            Self::Bank => "bank",
            Self::Delivery => "delivery",
        }
    }

    /// The node of this role with that index.
    pub fn node(self, index: usize) -> NodeId {
        NodeId { role: self, index }
    }
}

/// Names a node. Shown as `validator-3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// What it does.
    pub role: Role,
    /// Its position among the nodes of that role. A witness has its validator's.
    pub index: usize,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.role.name(), self.index))
    }
}

/// Where a node's things are. All paths are absolute.
#[derive(Clone, Debug)]
pub struct Node {
    /// Its name.
    pub id: NodeId,
    /// The machine that it belongs on.
    pub host: String,
    /// The `host:port` that others dial for a link.
    pub address: String,
    /// Where it listens for links.
    pub listen: SocketAddr,
    /// A port that is kept free, for it to listen on behind a proxy.
    pub spare_port: u16,
    /// The base URL of its HTTP server.
    pub http: String,
    /// Where its HTTP server listens.
    pub http_listen: SocketAddr,
    /// Its config file.
    pub config: PathBuf,
    /// Its key file.
    pub keys: PathBuf,
    /// The folder of its state.
    pub data: PathBuf,
    /// The file that takes its stderr.
    pub log: PathBuf,
}

impl Node {
    /// The command line that runs this node, given the `tallyline` program.
    pub fn argv(&self, program: &Path) -> Vec<String> {
        let text = |path: &Path| path.to_string_lossy().into_owned();
        vec![text(program), self.id.role.name().to_owned(), "--config".to_owned(), text(&self.config)]
    }
}
