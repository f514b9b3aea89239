//! An archive's config file.

use std::net::SocketAddr;
use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_service::{HttpConfig, NodeConfig};

/// Where an archive keeps its things and serves them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The archive's key file. Validators know it by its link key.
    pub keys: PathBuf,
    /// The folder for its state. If that is empty, the archive refills it.
    pub data: PathBuf,
    /// Where it takes links from validators, readers, auditors and other archives.
    pub listen: SocketAddr,
    /// Its public API.
    pub http: HttpConfig,
    /// Whether to go on past a part of a log that its validator no longer has, without waiting for another archive.
    /// Set it only when no archive has that part: the hole is never filled.
    #[serde(default)]
    pub skip_lost_history: bool,
    /// How it trades memory for disk traffic.
    #[serde(default)]
    pub tuning: Tuning,
}

/// The `[tuning]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The indexes go to disk whenever the journal has grown by this much. It bounds the archive's memory, and
    /// how much a restart replays.
    pub checkpoint_kib: u64,
    /// About how many bundles with an undecided payment are watched from memory. The rest are looked at less often.
    pub open_bundles: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { checkpoint_kib: 256 << 10, open_bundles: 1 << 16 }
    }
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys, &mut self.data].into_iter().chain(self.http.paths())
    }
}
