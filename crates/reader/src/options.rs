//! Where a reader starts, and what it may spend.

use std::time::Duration;

use tallyline_protocol::{Seal, SecretKey, Timestamp};

/// Where in the logs a reader starts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Begin {
    /// At the oldest seals that validators retain. If they have pruned nothing, the horizon is zero.
    #[default]
    Oldest,
    /// Early enough to have this horizon, which means reading from 30 s before it.
    Horizon(Timestamp),
    /// At the newest seals. There is nothing to catch up on, but the first 30 s are historical.
    Newest,
    /// After these seals, one for each validator. `None`, or a missing entry, is that log's oldest seal.
    After(Vec<Option<Seal>>),
}

/// A reader's settings. The defaults suit a payee at the network's peak.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to start.
    pub begin: Begin,
    /// The link key to show to validators, who serve known archives before strangers.
    pub identity: Option<SecretKey>,
    /// Whether to jump over a part of a log that is pruned or whose bodies cannot be had. The view then
    /// stops using that validator's head until the horizon has passed the hole. An archive must not jump.
    pub skip_holes: bool,
    /// The bytes a second fetched from each validator for bundles that no more than β validators stamped.
    /// Those that a quorum cannot do without share 32 times as much.
    pub lone_bytes_per_s: u64,
    /// How long a confirmed or dead payment is remembered, memory permitting.
    pub retention: Duration,
    /// How long any other payment is remembered, memory permitting.
    pub pending_retention: Duration,
    /// Roughly the most memory that remembered payments and votes may take.
    pub memory_bytes: usize,
    /// How long a bundle may wait for β + 1 stamps before the reader checks its signatures itself.
    pub check_after: Duration,
    /// How long new votes gather before narrower ranges, deaths and conflicting votes are looked for.
    pub review_after: Duration,
    /// How long a payment stays pending after its review before it is first re-sent.
    pub resend_after: Duration,
    /// The most payments re-sent in a second. Zero turns re-sending off.
    pub resend_per_s: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            begin: Begin::Oldest,
            identity: None,
            skip_holes: true,
            lone_bytes_per_s: 256 << 10,
            retention: Duration::from_secs(600),
            pending_retention: Duration::from_secs(3600),
            memory_bytes: 672 << 20,
            check_after: Duration::from_millis(100),
            review_after: Duration::from_millis(250),
            resend_after: Duration::from_secs(1),
            resend_per_s: 2000,
        }
    }
}
