//! Going on past history that nobody has, once the operator has allowed it.
//!
//! A log skips only as far as the lowest record that its validator or any other archive offers, and only once every other
//! archive has answered. So one hole never costs what comes after it, and nobody's silence makes a hole.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Network, SecretKey, Sequence, Timestamp, ValidatorIndex};
use tallyline_reader::Follower;
use tokio::task::JoinHandle;

use super::stalls::Stalls;
use crate::folder::SalvagePlan;
use crate::peer::{self, Peer, wrong_answer};

/// A record that has been received may still be waiting for its body.
const STANDSTILL: Duration = Duration::from_secs(2);
const NOWHERE: Sequence = Sequence(u64::MAX);

/// For each log, the record that was asked about, and the lowest from there on that another archive holds.
type Offers = Vec<(Sequence, Sequence)>;

pub(super) struct Skipping {
    network: Arc<Network>,
    identity: SecretKey,
    plan: Arc<SalvagePlan>,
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
}

impl Skipping {
    pub fn new(network: Arc<Network>, identity: SecretKey, plan: Arc<SalvagePlan>, now: Timestamp) -> Self {
        let log = Log { next: Sequence(0), since: now, retained_from: Sequence(0) };
        let logs = vec![log; network.quorum().validators()];
        Self { network, identity, plan, logs, asking: None, ask_at: now, waits_for: None }
    }

    pub fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence) {
        self.logs[validator.as_usize()].retained_from = first;
    }

    /// Skips what it may. Returns true if a damaged journal could now give more, and so needs another pass.
    pub async fn skip(&mut self, follower: &mut Follower, stalls: &Stalls, now: Timestamp) -> bool {
        let mut stuck = Vec::new();
        for ((validator, _), log) in self.network.validators().zip(&mut self.logs) {
            let next = follower.progress(validator).taken.map_or(Sequence(0), |it| it.header.sequence.next());
            if next > log.next {
                (log.next, log.since) = (next, now);
            }
            let lacks = log.next < log.retained_from || stalls.has_more(validator, log.next);
            stuck.extend((lacks && now.since(log.since) >= STANDSTILL).then_some(validator));
        }
        if self.asking.is_none() && !stuck.is_empty() && now >= self.ask_at {
            let from = self.logs.iter().map(|log| log.next).collect();
            self.asking = Some(tokio::spawn(offers(self.network.clone(), self.identity.clone(), from)));
        }
        let Some(asked) = self.asking.take_if(|asking| asking.is_finished()) else { return false };
        let offers = asked.await.expect("asking does not panic");
        (self.ask_at, self.waits_for) = (now + STANDSTILL / 2, offers.as_ref().err().cloned());
        let Ok(offers) = offers else { return false };

        let (mut skip_until, mut needs_pass) = (self.plan.skip_until.lock(), false);
        for validator in stuck {
            let index = validator.as_usize();
            let (log, (asked, offered)) = (&mut self.logs[index], offers[index]);
            let target = if log.next < log.retained_from { offered.min(log.retained_from) } else { offered };
            if asked != log.next || target <= log.next {
                continue;
            }
            if stalls.has_more(validator, log.next) && skip_until.get(&validator) < Some(&target) {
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
    let mut offers: Offers = from.iter().map(|&from| (from, NOWHERE)).collect();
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
        offers
            .iter_mut()
            .zip(held)
            .for_each(|((_, lowest), held)| *lowest = held.unwrap_or(NOWHERE).min(*lowest));
    }
    Ok(offers)
}
