//! Refilling from other archives what a validator has pruned, or cannot be asked for because it is away.
//!
//! Their records and bodies go into the follower just as a validator's do, and so meet the same checks. If
//! nobody has part of a log, that log waits and the others go on, until the operator says to skip it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tallyline_protocol::wire::MAX_BODY_REQUESTS;
use tallyline_protocol::{BundleRoot, Network, Record, SecretKey, Sequence, Timestamp, ValidatorIndex};
use tallyline_reader::Follower;

use super::peers::{Order, Peers};

/// Once no records have come for this long, the other archives are asked only this often. A late body is then
/// nearly always about to come from a validator.
const LULL: Duration = Duration::from_secs(2);

pub(super) struct Refill {
    peers: Peers,
    logs: Vec<Log>,
    asked_at: Timestamp,
}

#[derive(Default)]
struct Log {
    /// The oldest record that the validator says it has.
    first: Sequence,
    fetched: VecDeque<Record>,
    /// The record after the last that was fetched, and when that was.
    next: Sequence,
    fetched_at: Timestamp,
}

impl Refill {
    pub fn start(network: &Arc<Network>, identity: &SecretKey, now: Timestamp) -> Self {
        let logs = network.validators().map(|_| Log::default()).collect();
        Self { peers: Peers::start(network, identity), logs, asked_at: now }
    }

    /// How many logs cannot go on without another archive.
    pub fn pruned(&self, follower: &Follower) -> usize {
        self.logs().filter(|&(validator, log)| untaken(follower, validator) < log.first).count()
    }

    pub fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence) {
        self.logs[validator.as_usize()].first = first;
    }

    /// Asks for the records that are needed next and for `bodies`, unless the last order is still out.
    pub fn ask(&mut self, follower: &Follower, mut bodies: Vec<BundleRoot>, now: Timestamp) {
        let flowing = self.logs.iter().any(|log| !log.fetched.is_empty() || now.since(log.fetched_at) < LULL);
        if !flowing && now.since(self.asked_at) < LULL {
            return;
        }
        let wanted = |(validator, log): (ValidatorIndex, &Log)| {
            let untaken = untaken(follower, validator);
            // After a lull, what was fetched and not taken may have been forged, so it is fetched again.
            let from = if now.since(log.fetched_at) < LULL { log.next.max(untaken) } else { untaken };
            let needed = from < log.first || !follower.progress(validator).connected;
            (needed && log.fetched.is_empty()).then_some((validator, from))
        };
        let records: Vec<_> = self.logs().filter_map(wanted).collect();
        // At random, so that bodies which nobody has cannot crowd out the rest for ever.
        bodies.shuffle(&mut rand::rng());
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
            delivery.losses.into_iter().for_each(|notice| follower.supply_loss(notice, now));
            for (validator, records) in delivery.records {
                let log = &mut self.logs[validator.as_usize()];
                log.next = records.last().map_or(log.next, |last| last.seal.header.sequence.next());
                (log.fetched, log.fetched_at) = (records.into(), now);
            }
        }
        for (validator, log) in (0..).map(ValidatorIndex).zip(&mut self.logs) {
            while let Some(record) = log.fetched.pop_front_if(|_| follower.wants_records(validator)) {
                follower.supply_record(validator, record, now);
            }
        }
    }

    fn logs(&self) -> impl Iterator<Item = (ValidatorIndex, &Log)> {
        (0..).map(ValidatorIndex).zip(&self.logs)
    }
}

fn untaken(follower: &Follower, validator: ValidatorIndex) -> Sequence {
    follower.progress(validator).taken.map_or(Sequence(0), |seal| seal.header.sequence.next())
}
