//! Refilling from other archives what validators have pruned.
//!
//! Their records and bodies go into the follower just as a validator's do, and so meet the same checks. An
//! archive never skips part of a log: if nobody has it, that one log waits, and the others go on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{FromValidator, MAX_BODY_REQUESTS};
use tallyline_protocol::{BundleRoot, Network, Record, SecretKey, Sequence, Timestamp, ValidatorIndex};
use tallyline_reader::Follower;

use super::peers::{Order, Peers};

/// While no log is pruned, a late body is nearly always about to come from a validator.
const BODY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Refill {
    peers: Peers,
    logs: BTreeMap<ValidatorIndex, PrunedLog>,
    asked_at: Timestamp,
}

struct PrunedLog {
    /// The oldest record that the validator still has.
    first: Sequence,
    /// The record after the last that was fetched.
    next: Sequence,
    fetched: VecDeque<Record>,
}

impl Refill {
    pub fn start(network: &Arc<Network>, identity: &SecretKey) -> Self {
        Self { peers: Peers::start(network, identity), logs: BTreeMap::new(), asked_at: Timestamp::ZERO }
    }

    /// How many logs are being refilled.
    pub fn logs(&self) -> usize {
        self.logs.len()
    }

    /// The follower says this again whenever the log stalls, and we start over from what it has taken.
    pub fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence) {
        let log = PrunedLog { first, next: Sequence(0), fetched: VecDeque::new() };
        if self.logs.insert(validator, log).is_none() {
            tracing::info!(%validator, %first, "the log is pruned; asking other archives for its start");
        }
    }

    /// Asks for the records that are needed next and for `bodies`, unless the last order is still out.
    pub fn ask(&mut self, follower: &Follower, mut bodies: Vec<BundleRoot>, now: Timestamp) {
        let untaken = |validator| {
            follower.progress(validator).taken.map_or(Sequence(0), |it| it.header.sequence.next())
        };
        self.logs.retain(|&validator, log| untaken(validator) < log.first);
        if self.logs.is_empty() && now.since(self.asked_at) < BODY_PAUSE {
            return;
        }
        let hungry = self.logs.iter().filter(|(_, log)| log.fetched.is_empty() && log.next < log.first);
        let records: Vec<_> =
            hungry.map(|(&validator, log)| (validator, log.next.max(untaken(validator)))).collect();
        // At random, so that bodies which nobody has cannot crowd out the rest for ever.
        rand::seq::SliceRandom::shuffle(&mut bodies[..], &mut rand::rng());
        bodies.truncate(MAX_BODY_REQUESTS);
        if !(records.is_empty() && bodies.is_empty()) {
            self.peers.order(Order { records, bodies });
            self.asked_at = now;
        }
    }

    /// Gives the follower what has come, as far as it has room.
    pub fn feed(&mut self, follower: &mut Follower, now: Timestamp) {
        if let Some(delivery) = self.peers.poll() {
            delivery.bundles.into_iter().for_each(|bundle| follower.supply(bundle));
            for (validator, records) in delivery.records {
                if let (Some(log), Some(last)) = (self.logs.get_mut(&validator), records.last()) {
                    log.next = last.seal.header.sequence.next();
                    log.fetched = records.into();
                }
            }
        }
        for (&validator, log) in &mut self.logs {
            while follower.wants_records(validator)
                && let Some(record) = log.fetched.pop_front()
            {
                follower.handle_message(validator, FromValidator::Record(Box::new(record)), now);
            }
        }
    }
}
