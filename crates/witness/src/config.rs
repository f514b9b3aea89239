//! A witness's config file.

use std::net::SocketAddr;
use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Network, PublicKey, ValidatorIndex};
use tallyline_service::{ConfigError, HttpConfig, NodeConfig};

/// Everything that a witness needs to start.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The witness's own key file. Only its link key is used.
    pub keys: PathBuf,
    /// The folder for the log.
    pub data: PathBuf,
    /// Where the validator connects.
    pub listen: SocketAddr,
    /// Whose witness this is: that validator's `key` in the network file, even once it has a new one. Nobody else is let in, not even a later holder of its seat.
    #[schemars(with = "String")]
    pub validator: PublicKey,
    /// With less room than this on the disk, the validator is told to stop stamping.
    #[serde(default = "default_reserve_mib")]
    pub reserve_mib: u64,
    /// The size of the log's files, which are pruned whole.
    #[serde(default = "default_segment_kib")]
    pub segment_kib: u64,
    /// Where `/metrics` and `/ready` are served.
    pub http: HttpConfig,
}

fn default_reserve_mib() -> u64 {
    256
}

fn default_segment_kib() -> u64 {
    tallyline_store::Options::default().segment_bytes >> 10
}

impl Config {
    /// Its validator's index and link key.
    pub fn validator_in(&self, network: &Network) -> Result<(ValidatorIndex, PublicKey), ConfigError> {
        let unknown = || ConfigError::new(&self.network, format!("it has no validator {}", self.validator));
        network.tenure_of(&self.validator).map(|(index, it)| (index, it.newest.link_key)).ok_or_else(unknown)
    }
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys, &mut self.data].into_iter().chain(self.http.paths())
    }
}
