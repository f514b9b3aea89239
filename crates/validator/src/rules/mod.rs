//! The validator's decisions. Inputs are `handle_*`, outputs are `poll_*`, and time is an argument.
//!
//! A driver starts a validator in three steps, and signs nothing before the third:
//!
//! 1. [`Reconciler`] makes the local log and the witness's equal.
//! 2. [`Memory::replay`] rebuilds the ranges from that log.
//! 3. [`Stamper`] turns the bundles that [`Intake`] admits into entries, and signs each once both copies hold it.
//!
//! Throughout, [`check_shown`] compares what clients hold with what the validator remembers having signed, and [`Attendance`]
//! says which archives must have been asked.

mod absence;
mod ahead;
mod attendance;
mod checking;
mod checkpoint;
mod continuity;
mod fair_queue;
mod intake;
mod log_budget;
mod loss;
mod memory;
mod outflows;
mod ranges;
mod recent;
mod reconcile;
mod retention;
mod rival;
mod shown;
mod stamper;
mod timekeeper;
mod voting;

use std::sync::Arc;
use std::time::Duration;

pub use attendance::{Attendance, Heard, excused_by};
pub use checking::{Checked, Sender, Submission, check_batch};
pub use continuity::Continuity;
pub use intake::{Intake, Quotas};
pub use loss::loss_notice;
pub use memory::Memory;
pub use ranges::{MOST_HOLES, RANGES_A_BANK};
pub use reconcile::{Phase, ReconcileError, Reconciler, Shortage, Step};
pub use retention::Retention;
pub use rival::RivalWatch;
pub use shown::{Amnesia, check_shown, is_vouched_for, lacks_retired_seal};
pub use stamper::{Publication, Stamper};
use tallyline_chain::{MAX_UNSIGNED, Salt};
use tallyline_protocol::{HEARTBEAT, Network, SealHeader, SecretKey, Term, Timestamp, ValidatorIndex};

/// A bundle waits half of this on average. A shorter one means more fsyncs, and more signatures for every reader to check.
pub(crate) const SEAL_INTERVAL: Duration = Duration::from_millis(5);

/// Who the validator is.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Its network.
    pub network: Arc<Network>,
    /// Its place in the network file.
    pub index: ValidatorIndex,
    /// Its signing key.
    pub key: SecretKey,
    /// Derived from the validator's first key, and kept when its keys change.
    pub salt: Salt,
}

impl Identity {
    /// A validator with its first key.
    pub fn new(network: Arc<Network>, index: ValidatorIndex, key: SecretKey) -> Self {
        Self { salt: Salt::new(&key), network, index, key }
    }

    /// The term of its key.
    pub fn term(&self) -> Term {
        self.network.term_of(self.index, &self.key.public()).unwrap_or_default()
    }

    /// The term in which its operator took the seat.
    pub fn seated_in(&self) -> Term {
        self.network.tenure(self.index, self.term()).map_or(Term::FIRST, |it| it.first_term)
    }

    /// Whether the seat has passed to another operator.
    pub fn has_left(&self) -> bool {
        self.network.tenure(self.index, self.term()).is_some_and(|it| it.has_ended)
    }

    /// Whether an earlier holder of the seat made this entry. That one may have doctored it, so this key must sign nothing of it.
    pub fn has_inherited(&self, header: &SealHeader) -> bool {
        header.term < self.seated_in()
    }

    /// Whether the network has a newer key for it.
    pub fn is_replaced(&self) -> bool {
        self.network.validator(self.index).is_some_and(|newest| newest.key != self.key.public())
    }
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The wall clock, which may jump either way.
    pub wall: Timestamp,
    /// The time since the process started, which does not.
    pub uptime: Duration,
}

/// The connection that an answer goes back to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Client(pub u64);

/// How often to seal, and how much to remember.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The least time between two seals, on average.
    pub seal_interval: Duration,
    /// The most time between two seals.
    pub heartbeat: Duration,
    /// How many entries may wait for the disks at once.
    pub seals_in_flight: usize,
    /// The most payments that are remembered with their votes.
    pub recent_payments: usize,
    /// A checkpoint of few accounts is still spread over this much log.
    pub checkpoint_cycle_bytes: u64,
    /// The range table has `1 << shard_bits` shards. It must never change for an existing log.
    pub shard_bits: u8,
    /// How many threads share the work of a replay. The result is the same for any number.
    pub replay_threads: usize,
    /// An account with this many holes is refused a new one. One with fewer than 32 never is.
    pub most_holes: usize,
    /// A bank whose accounts have this many ranges between them is refused another.
    pub ranges_a_bank: usize,
    /// How many votes of later rounds are kept for one archive's proposals.
    pub later_votes: usize,
    /// How many bytes of log one archive may save up for its noes, and again for its proposals.
    pub archive_log_bytes: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            seal_interval: SEAL_INTERVAL,
            heartbeat: HEARTBEAT,
            seals_in_flight: MAX_UNSIGNED as usize,
            recent_payments: 36_000_000,
            checkpoint_cycle_bytes: 256 << 20,
            shard_bits: 11,
            replay_threads: 0,
            most_holes: MOST_HOLES,
            ranges_a_bank: RANGES_A_BANK,
            later_votes: ranges::LATER_VOTES,
            archive_log_bytes: log_budget::ARCHIVE_LOG_BYTES,
        }
    }
}
