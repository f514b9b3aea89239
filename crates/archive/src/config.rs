//! An archive's config file.

use std::net::SocketAddr;
use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_cold::is_a_bucket;
use tallyline_protocol::{Network, ValidatorIndex};
use tallyline_service::{ConfigError, HttpConfig, NodeConfig};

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
    /// first, and must all answer. The hole is never filled, so restore any backup before you set it. In place of `true`, give
    /// the indexes of validators that are gone for good, such as `[5]`, and those are not waited for.
    // Gain: the archive follows a log again, where it would wait at the hole for ever. That was not measured. Off because
    // the payments in the hole are then missing from its answers for good. Turn it on only when no validator, archive or
    // backup has that part. See journal/bugs/L4-refill-stops-at-a-hole.md.
    #[serde(default)]
    pub skip_lost_history: SkipLostHistory,
    /// The index goes to disk whenever the journal has grown by this much. It bounds the archive's memory, and how much a
    /// restart replays.
    #[serde(default = "default_checkpoint_kib")]
    pub checkpoint_kib: u64,
    /// The journal begins a new file whenever it has grown by this much. All but the last two are packed into periods, which never change.
    #[serde(default = "default_period_kib")]
    pub period_kib: u64,
    /// Cold storage: a folder on another disk, with a file `mounted` in it, or `s3://bucket/path`, which the `AWS_` environment variables say how to reach. Old periods
    /// move there, and a lost index or disk comes back from there. Without it, all history stays in `data`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cold: Option<PathBuf>,
    /// With `cold`, how much of the newest periods stays in `data` too. Reading any other takes a round trip to cold storage.
    #[serde(default = "default_local_periods_mib")]
    pub local_periods_mib: u64,
}

/// The operator's word on [lost history](Config::skip_lost_history).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged, expecting = "give true, false, or the indexes of the validators that are gone for good")]
pub enum SkipLostHistory {
    /// Whether it may be skipped.
    Allowed(bool),
    /// It may, and these validators will never say what they have.
    Gone(#[schemars(with = "Vec<u16>")] Vec<ValidatorIndex>),
}

impl SkipLostHistory {
    /// If skipping is allowed, the validators that are gone for good.
    pub(crate) fn gone(&self) -> Option<&[ValidatorIndex]> {
        match self {
            Self::Allowed(is_allowed) => is_allowed.then_some(&[]),
            Self::Gone(validators) => Some(validators),
        }
    }
}

impl Default for SkipLostHistory {
    fn default() -> Self {
        Self::Allowed(false)
    }
}

/// The default of [`Config::checkpoint_kib`].
pub const DEFAULT_CHECKPOINT_KIB: u64 = 256 << 10;

fn default_checkpoint_kib() -> u64 {
    DEFAULT_CHECKPOINT_KIB
}

/// The default of [`Config::period_kib`].
pub const DEFAULT_PERIOD_KIB: u64 = 1 << 20;

fn default_period_kib() -> u64 {
    DEFAULT_PERIOD_KIB
}

/// The default of [`Config::local_periods_mib`]. It is about an hour of the peak, or an ordinary day.
pub const DEFAULT_LOCAL_PERIODS_MIB: u64 = 100 << 10;

fn default_local_periods_mib() -> u64 {
    DEFAULT_LOCAL_PERIODS_MIB
}

impl Config {
    /// Its `cold`, unless that is a bucket.
    pub fn cold_folder(&self) -> Option<&PathBuf> {
        self.cold.as_ref().filter(|it| !is_a_bucket(it))
    }

    /// Refuses a `skip_lost_history` that names a validator which the network does not have.
    pub fn check_gone(&self, network: &Network) -> Result<(), ConfigError> {
        let gone = self.skip_lost_history.gone().unwrap_or_default();
        gone.iter().find(|it| it.as_usize() >= network.quorum().validators()).map_or(Ok(()), |unknown| {
            let reason = format!("it has no validator {unknown}, which `skip_lost_history` names");
            Err(ConfigError::new(&self.network, reason))
        })
    }
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let cold = self.cold.as_mut().filter(|it| !is_a_bucket(it));
        [&mut self.network, &mut self.keys, &mut self.data].into_iter().chain(cold).chain(self.http.paths())
    }
}
