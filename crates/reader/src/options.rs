//! Where a reader starts, and what it may spend.

use std::path::PathBuf;
use std::time::Duration;

use tallyline_protocol::{LONE_BYTES_PER_S, MAX_ISSUED_AHEAD, Network, Seal, SecretKey, Sight, Timestamp};

/// Where in the logs a reader starts. What validators have pruned comes from an archive, and until then that log waits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Begin {
    /// At the beginning of every log.
    #[default]
    Oldest,
    /// Early enough to have this horizon, which means reading from 30 s before it.
    Horizon(Timestamp),
    /// Now. There is nothing to catch up on, but the first 30 s are historical.
    Newest,
    /// After these seals, one for each validator. `None`, or a missing entry, is the beginning of that log.
    After(Vec<Option<Seal>>),
}

impl Begin {
    /// The time from which every log is read, unless that is from its beginning or from a seal.
    pub(crate) fn start(&self, now: Timestamp) -> Option<Timestamp> {
        let start = match *self {
            Self::Oldest | Self::After(_) => Timestamp::ZERO,
            Self::Horizon(horizon) => horizon - MAX_ISSUED_AHEAD,
            Self::Newest => now,
        };
        (start > Timestamp::ZERO).then_some(start)
    }
}

/// A reader's settings. The defaults suit a payee at the network's peak. Only archives and tests change the hidden ones.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to start.
    pub begin: Begin,
    /// The link key to show to validators, who serve known archives before strangers. On a closed network, a reader
    /// whose key is not listed is shown no terms. It reports the same confirmations, ranges and past-perfect times, but it
    /// sends nothing again, finds no rivals, and cannot tell whether a pending payment is valid.
    pub identity: Option<SecretKey>,
    /// Whether to jump over a part of a log that is pruned or whose bodies cannot be had, and lose its votes. This is for
    /// the operator of an archive whose history is gone everywhere. A [`crate::View`] makes no more use of such a log's head.
    pub skip_holes: bool,
    /// See [`LONE_BYTES_PER_S`].
    #[doc(hidden)]
    pub lone_bytes_per_s: u64,
    /// What all logs together may have beyond that while too few for a quorum are arriving. An archive saves this up, so that it
    /// holds what the last validators of an outage have stamped by the time that the others are back.
    #[doc(hidden)]
    pub outage_bytes: u64,
    /// How long input may gather while the reader keeps up with the logs. A record is taken about four times as long after it has come. Longer
    /// turns cost less, since each wakes several threads, and signatures are cheaper in batches.
    #[doc(hidden)]
    pub gathering: Duration,
    /// How long a confirmed or dead payment's votes are remembered, memory permitting.
    #[doc(hidden)]
    pub retention: Duration,
    /// How long any other payment's votes are remembered, memory permitting.
    #[doc(hidden)]
    pub pending_retention: Duration,
    /// Roughly the most memory that remembered payments and votes may take.
    pub memory_bytes: usize,
    /// Where to keep the ids of decided payments that memory has no room for, at about 25 bytes each. The files have no
    /// names, and vanish with the reader.
    pub scratch: PathBuf,
    /// Whether to send stuck payments to the validators again.
    pub resend: bool,
}

impl Options {
    /// How much of each payment this reader is shown.
    pub fn sight(&self, network: &Network) -> Sight {
        network.sight_of(self.identity.as_ref().map(SecretKey::public))
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            begin: Begin::Oldest,
            identity: None,
            skip_holes: false,
            lone_bytes_per_s: LONE_BYTES_PER_S,
            outage_bytes: 0,
            gathering: crate::timing::BATCH_INTERVAL,
            retention: Duration::from_secs(600),
            pending_retention: Duration::from_secs(3600),
            memory_bytes: 1200 << 20,
            scratch: std::env::temp_dir(),
            resend: true,
        }
    }
}
