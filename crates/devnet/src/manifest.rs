//! `devnet.json`: the running processes, for scripts that want to kill and restart them.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyline_service::write_atomic;

use crate::error::at;
use crate::{NodeId, Result};

/// The contents of `devnet.json`. The file exists only while the devnet runs, from the moment it is ready.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// Every node that was started.
    pub nodes: Vec<RunningNode>,
}

/// One process of a devnet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunningNode {
    /// Its `role` and `index`.
    #[serde(flatten)]
    pub id: NodeId,
    /// Its process id.
    pub pid: u32,
    /// The command line that starts it again.
    pub argv: Vec<String>,
    /// The folder of its state.
    pub data: PathBuf,
    /// The base URL of its HTTP server.
    pub http: String,
}

impl Manifest {
    /// Where the devnet in `dir` keeps its manifest.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("devnet.json")
    }

    /// Reads the manifest of the devnet in `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        serde_json::from_slice(&std::fs::read(&path).map_err(at(&path))?).map_err(at(&path))
    }

    /// Writes it in one step, so that a script that sees the file sees all of it.
    pub fn save(&self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        write_atomic(&path, serde_json::to_vec_pretty(self).map_err(at(&path))?).map_err(at(&path))
    }
}
