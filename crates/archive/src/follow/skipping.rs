//! Going on past history that nobody has, once the operator has allowed it.
//!
//! A log skips only as far as the lowest record that its validator or any other archive offers, and only once every other
//! archive has answered. So one hole never costs what comes after it, and nobody's silence makes a hole.
//!
//! The option is set for one start, and some validator is nearly always away then. So it also holds, from then on, for a log
//! that has yet to get past the archive's horizon: the operator has given up that time already.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Network, Seal, SealHeader, SecretKey, Sequence, Timestamp, ValidatorIndex};
use tallyline_reader::Follower;
use tokio::task::JoinHandle;

use super::stalls::Stalls;
use crate::folder::SalvagePlan;
use crate::peer::{self, Peer, wrong_answer};
use crate::store::Store;

/// A record that has been received may still be waiting for its body.
const STANDSTILL: Duration = Duration::from_secs(2);
const NOWHERE: Sequence = Sequence(u64::MAX);

/// What the other archives hold of one log, from the record that was `asked` about on.
#[derive(Clone, Copy)]
struct Offer {
    asked: Sequence,
    lowest: Sequence,
    /// Whether each of them holds something.
    is_from_all: bool,
}

type Offers = Vec<Offer>;

pub(super) struct Skipping {
    network: Arc<Network>,
    identity: SecretKey,
    /// Given if the operator has set the option.
    plan: Option<Arc<SalvagePlan>>,
    logs: Vec<Log>,
    asking: Option<JoinHandle<Result<Offers, String>>>,
    ask_at: Timestamp,
    /// The archive that did not answer when they were last asked.
    pub waits_for: Option<String>,
}

#[derive(Clone)]
struct Log {
    /// The record that is needed next, and since when.
    next: Sequence,
    since: Timestamp,
    retained_from: Sequence,
    /// The farthest that another archive has said that it has got.
    held_elsewhere: Sequence,
    /// Whether it stands still, though later records exist.
    is_stuck: bool,
}

impl Skipping {
    pub fn new(
        network: Arc<Network>,
        identity: SecretKey,
        plan: Option<Arc<SalvagePlan>>,
        now: Timestamp,
    ) -> Self {
        let (next, retained_from, held_elsewhere) = Default::default();
        let log = Log { next, since: now, retained_from, held_elsewhere, is_stuck: false };
        let logs = vec![log; network.quorum().validators()];
        Self { network, identity, plan, logs, asking: None, ask_at: now, waits_for: None }
    }

    pub fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence) {
        self.logs[validator.as_usize()].retained_from = first;
    }

    pub fn handle_heads(&mut self, heads: &[Seal]) {
        for SealHeader { validator, sequence, .. } in heads.iter().map(|seal| seal.header) {
            if let Some(log) = self.logs.get_mut(validator.as_usize()) {
                log.held_elsewhere = log.held_elsewhere.max(sequence.next());
            }
        }
    }

    pub fn stuck_logs(&self) -> usize {
        self.logs.iter().filter(|log| log.is_stuck).count()
    }

    /// Skips what it may. Returns true if a damaged journal could now give more, and so needs another pass.
    pub async fn skip(
        &mut self,
        follower: &mut Follower,
        store: &Store,
        stalls: &Stalls,
        now: Timestamp,
    ) -> bool {
        // What a salvage lacks is a new loss, which the operator has not given up.
        let given_up = store.summary.read().horizon(self.network.quorum()).filter(|_| stalls.len() == 0);
        let (is_ready, mut stuck) = (store.recall.read().may_answer, Vec::new());
        for ((validator, _), log) in self.network.validators().zip(&mut self.logs) {
            let head = follower.progress(validator).taken.map(|seal| seal.header);
            let (next, time) =
                head.map_or((Sequence(0), Timestamp::ZERO), |it| (it.sequence.next(), it.timestamp));
            if next > log.next {
                (log.next, log.since) = (next, now);
            }
            let lacks =
                log.next < log.retained_from.max(log.held_elsewhere) || stalls.has_more(validator, log.next);
            let was_stuck = std::mem::replace(&mut log.is_stuck, lacks && now.since(log.since) >= STANDSTILL);
            if log.is_stuck && (self.plan.is_some() || Some(time) <= given_up) {
                stuck.push(validator);
            } else if log.is_stuck && !was_stuck && is_ready {
                tracing::warn!(%validator, record = log.next.0, "a log is stuck at a record that nobody gives");
            }
        }
        if stuck.is_empty() {
            self.waits_for = None;
        }
        if self.asking.is_none() && !stuck.is_empty() && now >= self.ask_at {
            let from = self.logs.iter().map(|log| log.next).collect();
            self.asking = Some(tokio::spawn(offers(self.network.clone(), self.identity.clone(), from)));
        }
        let Some(asked) = self.asking.take_if(|asking| asking.is_finished()) else { return false };
        let offers = asked.await.expect("asking does not panic");
        (self.ask_at, self.waits_for) = (now + STANDSTILL / 2, offers.as_ref().err().cloned());
        let Ok(offers) = offers else { return false };

        let (mut skip_until, mut needs_pass) = (self.plan.as_ref().map(|plan| plan.skip_until.lock()), false);
        for validator in stuck {
            let index = validator.as_usize();
            let (log, Offer { asked, lowest, is_from_all }) = (&mut self.logs[index], offers[index]);
            let target = if log.next < log.retained_from {
                lowest.min(log.retained_from)
            } else if is_from_all || stalls.has_more(validator, log.next) {
                lowest
            } else {
                // Its validator may have the record, and only a lying archive the hole.
                continue;
            };
            if asked != log.next || target <= log.next {
                continue;
            }
            if let Some(skip_until) = &mut skip_until
                && stalls.has_more(validator, log.next)
                && skip_until.get(&validator) < Some(&target)
            {
                skip_until.insert(validator, target);
                needs_pass = true;
            } else if target != NOWHERE {
                tracing::warn!(%validator, from = log.next.0, to = target.0, "skipping records that nobody has");
                follower.skip_to(validator, target, now);
                (log.next, log.since) = (target, now);
            }
        }
        needs_pass
    }
}

/// Fails with the name of an archive that did not answer.
async fn offers(network: Arc<Network>, identity: SecretKey, from: Vec<Sequence>) -> Result<Offers, String> {
    let mut offers: Offers =
        from.iter().map(|&asked| Offer { asked, lowest: NOWHERE, is_from_all: true }).collect();
    for info in peer::others(&network, &identity) {
        let ask = async {
            match Peer::connect(info, &identity).await?.ask(&ToArchive::FirstHeld(from.clone())).await? {
                FromArchive::FirstHeld(held) => Ok(held),
                _ => Err(wrong_answer()),
            }
        };
        let held = ask.await.map_err(|error| {
            tracing::warn!(archive = info.name, %error, "nothing is skipped until this archive says what it holds");
            info.name.clone()
        })?;
        for (offer, held) in offers.iter_mut().zip(held) {
            offer.lowest = held.unwrap_or(NOWHERE).min(offer.lowest);
            offer.is_from_all &= held.is_some();
        }
    }
    Ok(offers)
}
