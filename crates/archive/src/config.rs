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
    /// Whether to go on past a part of a log that neither its validator nor any other archive has. They are all asked
    /// first, and must all answer. The hole is never filled, so restore any backup before you set it.
    // Gain: the archive follows a log again, where it would wait at the hole for ever. That was not measured. Off because
    // the payments in the hole are then missing from its answers for good. Turn it on only when no validator, archive or
    // backup has that part. See journal/bugs/L4-refill-stops-at-a-hole.md.
    #[serde(default)]
    pub skip_lost_history: bool,
    /// The index goes to disk whenever the journal has grown by this much. It bounds the archive's memory, and how much a
    /// restart replays.
    #[serde(default = "default_checkpoint_kib")]
    pub checkpoint_kib: u64,
}

/// The default of [`Config::checkpoint_kib`].
pub const DEFAULT_CHECKPOINT_KIB: u64 = 256 << 10;

fn default_checkpoint_kib() -> u64 {
    DEFAULT_CHECKPOINT_KIB
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys, &mut self.data].into_iter().chain(self.http.paths())
    }
}
