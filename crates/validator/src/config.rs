//! A validator's config file.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{BatchLibrary, Network, PublicKey};
use tallyline_service::amendments::{Amendments, learn_keys_on_demand};
use tallyline_service::{ConfigError, HttpConfig, NodeConfig, load_network};
use tallyline_store::Options;

use crate::rules::{MOST_HOLES, Pace, Quotas};

/// Everything that a validator needs to start.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key file. The validator finds its index by its signing key.
    pub keys: PathBuf,
    /// The folder for the log.
    pub data: PathBuf,
    /// Where clients connect.
    pub listen: SocketAddr,
    /// The log is kept at least this long, unless a disk is nearly full and the archives hold it.
    #[serde(default = "default_retention_s")]
    pub retention_s: u64,
    /// The link keys of archives, a majority of which must hold an entry before it is pruned: both of two, or two of three.
    /// Without this key, they are all the archives of the network file. With an empty list, history is gone for good once it is past the retention time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<Vec<String>>")]
    pub prune_after_archives: Option<Vec<PublicKey>>,
    /// The validator's witness.
    pub witness: WitnessAddress,
    /// Where `/metrics` and `/ready` are served.
    pub http: HttpConfig,
    /// Speed against cost. An operator sets at most `verify_threads`, `ranges_a_bank`, `later_votes`, `stranger_payments_per_s` and
    /// `reserve_mib`. The others are for tests, which lower them to reach a limit quickly.
    #[serde(default)]
    pub tuning: Tuning,
}

/// Where the witness is, and how to recognise it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WitnessAddress {
    /// `host:port`.
    pub address: String,
    /// Its link key.
    #[schemars(with = "String")]
    pub link_key: PublicKey,
}

/// Settings whose defaults suit the peak load.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, default)]
pub struct Tuning {
    /// The most threads that check signatures at once, or that read the log at a start. Without this key, one for each of the first four cores, or three for every four.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verify_threads: Option<usize>,
    /// How long bundles gather for a seal. Each seal costs two fsyncs, and every reader a signature check.
    pub seal_interval_ms: u64,
    /// The most recent payments that get their original vote when they come again, at 16 bytes of memory each. Beyond 3.6 million, only those of the last 30 s are kept.
    pub recent_payments: usize,
    /// How many holes one account may have, from 32 up to the default.
    pub most_holes: usize,
    /// How many accounts and holes one bank may have together. Each takes about 42 bytes of memory.
    pub ranges_a_bank: usize,
    /// How many votes of later rounds are kept for one archive's proposals, at up to 300 bytes of memory each. One bank may have a quarter.
    pub later_votes: usize,
    /// How much log one archive may save up for bundles with only noes, and again for proposals.
    pub archive_log_kib: u64,
    /// The payments a second that all clients without a listed link key may submit together. Whatever this says, they add at
    /// most 224 KiB a second to the log, which is about 900 payments.
    pub stranger_payments_per_s: u32,
    /// With less room than this on the disk, the validator signs nothing new, and goes on serving and pruning.
    pub reserve_mib: u64,
    /// The size of the log's files, which are pruned whole.
    pub segment_kib: u64,
    /// The checkpoint is spread over at least this much log, which is then the least that is kept.
    pub checkpoint_cycle_kib: u64,
}

fn default_retention_s() -> u64 {
    3600
}

impl Default for Tuning {
    fn default() -> Self {
        let (pace, quotas) = (Pace::default(), Quotas::default());
        Self {
            verify_threads: None,
            seal_interval_ms: pace.seal_interval.as_millis() as u64,
            recent_payments: pace.recent_payments,
            most_holes: pace.most_holes,
            ranges_a_bank: pace.ranges_a_bank,
            later_votes: pace.later_votes,
            archive_log_kib: pace.archive_log_bytes >> 10,
            stranger_payments_per_s: quotas.stranger_payments_per_s,
            reserve_mib: 256,
            segment_kib: Options::default().segment_bytes >> 10,
            checkpoint_cycle_kib: pace.checkpoint_cycle_bytes >> 10,
        }
    }
}

impl Tuning {
    /// How many checking threads suit a machine with so many cores.
    pub fn threads_for(cores: usize) -> usize {
        (cores * 3 / 4).max(4)
    }

    /// How many threads may check signatures, on the cores that the process has now. A batch that has begun is beyond the fair
    /// queue, so more threads than cores would let a flood's batches hold up everyone else's.
    pub(crate) fn checking_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.verify_threads.unwrap_or(Self::threads_for(cores).min(cores)).max(1)
    }

    /// How many threads serve links. Moving a payment's bytes costs about an eighth of what checking it does. With fewer than 12
    /// checking threads the stamping thread has time for that, and a vote is spared four passages between threads.
    pub(crate) fn link_threads(&self) -> usize {
        let checking = self.checking_threads();
        if checking < 12 { 0 } else { checking.div_ceil(8) }
    }

    pub(crate) fn pace(&self) -> Pace {
        Pace {
            seal_interval: Duration::from_millis(self.seal_interval_ms),
            recent_payments: self.recent_payments,
            checkpoint_cycle_bytes: self.checkpoint_cycle_kib << 10,
            replay_threads: self.checking_threads(),
            most_holes: self.most_holes.min(MOST_HOLES),
            ranges_a_bank: self.ranges_a_bank,
            later_votes: self.later_votes,
            archive_log_bytes: self.archive_log_kib << 10,
            ..Pace::default()
        }
    }

    pub(crate) fn layout(&self) -> Options {
        Options { segment_bytes: self.segment_kib << 10 }
    }

    pub(crate) fn quotas(&self) -> Quotas {
        Quotas {
            batch_interval: self.pace().seal_interval,
            stranger_payments_per_s: self.stranger_payments_per_s,
            ..Quotas::for_library(BatchLibrary::fastest())
        }
    }
}

impl Config {
    /// The network with the saved amendments. A validator gets it in no other way, and so never has the address of another.
    pub(crate) fn amendments(&self) -> Result<Amendments, ConfigError> {
        let network = load_network(&self.network)?.for_a_validator();
        learn_keys_on_demand(&network, None);
        Ok(Amendments::open(&network, &self.data))
    }

    /// The archives that pruning waits for. Waiting for none loses history, so that has to be asked for.
    pub fn awaited_archives(&self, network: &Network) -> Result<Vec<PublicKey>, ConfigError> {
        let listed: Vec<_> = network.file().archives.iter().map(|archive| archive.link_key).collect();
        let reason = "it lists no archive to keep history; to do without, set `prune_after_archives = []`";
        let by_default = || (!listed.is_empty()).then_some(listed);
        self.prune_after_archives
            .clone()
            .or_else(by_default)
            .ok_or_else(|| ConfigError::new(&self.network, reason))
    }
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys, &mut self.data].into_iter().chain(self.http.paths())
    }
}
