//! Going on past history that nobody has, once the operator has allowed it.
//!
//! A log skips only as far as the lowest record that its validator or any other archive offers, and only once every other
//! archive has answered. So one hole never costs what comes after it, and nobody's silence makes a hole.
//!
//! Another archive's word can only shorten a skip. What allows one is the validator's word that it has pruned, or the
//! operator's that the validator is gone for good. One that is only out of reach may have all that a lying archive calls lost,
//! and all that this archive's own journal has lost.
//!
//! A bundle is shared by many logs. So a record whose bundle no archive has is passed over only once every validator's log has
//! been read to its end or stands at something that is pruned, or that validator is gone.
//!
//! The option is set for one start, and some validator is nearly always away then. So it also holds, from then on, for a log
//! that has yet to get past the archive's horizon: the operator has given up that time already.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Network, Seal, SecretKey, Sequence, Timestamp, ValidatorIndex, ValidatorSet};
use tallyline_reader::Follower;
use tokio::task::JoinHandle;

use super::offers::{Offer, Offers, offers};
use super::stalls::Stalls;
use crate::folder::SalvagePlan;
use crate::store::Store;

/// A record that has been received may still be waiting for its body.
const STANDSTILL: Duration = Duration::from_secs(2);

/// The operator has set the option.
pub(crate) struct Leave {
    /// The validators that it names as gone for good.
    pub gone: ValidatorSet,
    /// Where to note what a salvage may leave out.
    pub plan: Arc<SalvagePlan>,
}

/// Who must answer before a skip.
pub(super) enum Awaited {
    Archive(String),
    Validator(ValidatorIndex),
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Archive(name) => write!(
                f,
                "nothing is skipped until {name} says what it holds (if it is gone for good, take it out of the network file)"
            ),
            Self::Validator(ValidatorIndex(index)) => write!(
                f,
                "nothing is skipped until validator {index} says what it has pruned (if it is gone for good, name it: \
                 `skip_lost_history = [{index}]`)"
            ),
        }
    }
}

pub(super) struct Skipping {
    network: Arc<Network>,
    identity: SecretKey,
    plan: Option<Arc<SalvagePlan>>,
    logs: Vec<Log>,
    asking: Option<JoinHandle<Result<Offers, String>>>,
    ask_at: Timestamp,
    /// A validator that may have had a bundle to give when the asking began. The answers may be older than what it gave since.
    unread: Option<ValidatorIndex>,
    pub waits_for: Option<Awaited>,
}

struct Log {
    /// The record that is needed next, and since when.
    next: Sequence,
    since: Timestamp,
    retained_from: Sequence,
    /// The farthest that another archive has shown a seal for. It only raises the alarm, unless the validator is gone.
    held_elsewhere: Sequence,
    is_gone: bool,
    /// Whether it stands still, though later records exist.
    is_stuck: bool,
}

impl Log {
    /// Where to go on from, if the other archives hold nothing before `offered`.
    fn target(&self, offered: Sequence, is_damaged: bool) -> Option<Sequence> {
        let target = if self.next < self.retained_from {
            Some(offered.min(self.retained_from))
        } else {
            (self.is_gone && (is_damaged || offered < self.held_elsewhere)).then_some(offered)
        };
        target.filter(|&target| target > self.next)
    }
}

impl Skipping {
    pub fn new(network: Arc<Network>, identity: SecretKey, leave: Option<Leave>, now: Timestamp) -> Self {
        let (next, retained_from, held_elsewhere) = Default::default();
        let log = |(validator, _)| {
            let is_gone = leave.as_ref().is_some_and(|leave| leave.gone.contains(validator));
            Log { next, since: now, retained_from, held_elsewhere, is_gone, is_stuck: false }
        };
        let (logs, plan) = (network.validators().map(log).collect(), leave.map(|leave| leave.plan));
        Self { network, identity, plan, logs, asking: None, ask_at: now, unread: None, waits_for: None }
    }

    pub fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence) {
        self.logs[validator.as_usize()].retained_from = first;
    }

    pub fn handle_heads(&mut self, heads: &[Seal]) {
        for seal in heads {
            let next = seal.header.sequence.next();
            if let Some(log) = self.logs.get_mut(seal.header.validator.as_usize())
                && next > log.next.max(log.held_elsewhere)
                && seal.verify(&self.network).is_ok()
            {
                log.held_elsewhere = next;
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
        store: &Arc<Store>,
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
            let may_be_lost = log.next < log.retained_from || stalls.has_more(validator, log.next);
            let lacks = may_be_lost || log.next < log.held_elsewhere;
            let was_stuck = std::mem::replace(&mut log.is_stuck, lacks && now.since(log.since) >= STANDSTILL);
            if log.is_stuck && (may_be_lost || log.is_gone) && (self.plan.is_some() || Some(time) <= given_up)
            {
                stuck.push(validator);
            } else if log.is_stuck && !was_stuck && is_ready {
                tracing::warn!(%validator, record = log.next.0, "a log is stuck at a record that nobody gives");
            }
        }
        if stuck.is_empty() {
            self.waits_for = None;
        }
        if self.asking.is_none() && !stuck.is_empty() && now >= self.ask_at {
            let from = stuck.iter().map(|&it| (it, self.logs[it.as_usize()].next)).collect();
            let asking = offers(store.clone(), self.identity.clone(), from, stalls.bodies().collect());
            (self.asking, self.unread) = (Some(tokio::spawn(asking)), self.unread_log(follower, store));
        }
        let Some(asked) = self.asking.take_if(|asking| asking.is_finished()) else { return false };
        let offers = asked.await.expect("asking does not panic");
        (self.ask_at, self.waits_for) =
            (now + STANDSTILL / 2, offers.as_ref().err().cloned().map(Awaited::Archive));
        let Ok(offers) = offers else { return false };
        if let Some(validator) = self.unread.filter(|_| offers.lacks_a_bundle) {
            self.waits_for = Some(Awaited::Validator(validator));
            return false;
        }
        // A log that stands at a hole may lead to the bundle, so it goes on first.
        let is_at_hole = |&(&(validator, next), offer): &(&(ValidatorIndex, Sequence), &Offer)| {
            let is_pruned = next < self.logs[validator.as_usize()].retained_from;
            is_pruned && next < offer.first && !stalls.has_more(validator, next)
        };
        let mut offered: BTreeMap<_, _> =
            offers.logs.iter().filter(is_at_hole).map(|(&at, offer)| (at, offer.first)).collect();
        if offered.is_empty() || !offers.lacks_a_bundle {
            offered = offers.logs.iter().map(|(&at, offer)| (at, offer.whole)).collect();
        }

        let (mut skip_until, mut needs_pass) = (self.plan.as_ref().map(|plan| plan.skip_until.lock()), false);
        for validator in stuck {
            let log = &mut self.logs[validator.as_usize()];
            let Some(&offered) = offered.get(&(validator, log.next)) else { continue };
            let is_damaged = stalls.has_more(validator, log.next);
            let Some(target) = log.target(offered, is_damaged) else { continue };
            if let Some(skip_until) = &mut skip_until
                && is_damaged
                && skip_until.get(&validator) < Some(&target)
            {
                skip_until.insert(validator, target);
                needs_pass = true;
            } else if target <= log.retained_from || !is_damaged || stalls.has_more(validator, target) {
                tracing::warn!(%validator, from = log.next.0, to = target.0, "skipping records that nobody has");
                follower.skip_to(validator, target, now);
                (log.next, log.since) = (target, now);
            }
        }
        needs_pass
    }

    /// A validator that is not gone, and whose log goes on with something that it has not said is pruned.
    fn unread_log(&self, follower: &Follower, store: &Store) -> Option<ValidatorIndex> {
        let not_level = store.recall.read().unheard.logs;
        self.network.validators().zip(&self.logs).find_map(|((validator, _), log)| {
            let progress = follower.progress(validator);
            let is_read = progress.connected && !progress.behind && !not_level.contains(validator);
            let is_pruned = log.is_stuck && log.next < log.retained_from;
            (!is_read && !is_pruned && !log.is_gone).then_some(validator)
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::{Sample, key};

    use super::*;

    fn skipping(sample: &Sample) -> Skipping {
        Skipping::new(Arc::new(sample.network.clone()), key(1, "archive", 0), None, Sample::EPOCH)
    }

    #[test]
    fn another_archives_word_only_shortens_a_skip() {
        let mut skipping = skipping(&Sample::new(1, 6));
        assert_eq!(skipping.logs[5].target(Sequence(1 << 40), false), None);
        skipping.handle_pruned(ValidatorIndex(5), Sequence(9));
        let targets = [1 << 40, 4, 0].map(|offered| skipping.logs[5].target(Sequence(offered), false));
        assert_eq!(targets, [Some(Sequence(9)), Some(Sequence(4)), None]);
    }

    #[test]
    fn the_log_of_a_validator_that_is_gone_is_skipped_only_up_to_what_it_has_signed() {
        let log = &mut skipping(&Sample::new(1, 6)).logs[5];
        log.held_elsewhere = Sequence(9);
        assert_eq!([false, true].map(|is_damaged| log.target(Sequence(4), is_damaged)), [None; 2]);
        log.is_gone = true;
        let targets = [1 << 40, 4, 0].map(|offered| log.target(Sequence(offered), false));
        assert_eq!(targets, [None, Some(Sequence(4)), None]);
    }

    #[test]
    fn a_head_that_its_validator_did_not_sign_raises_no_alarm() {
        let sample = Sample::new(1, 6);
        let (mut skipping, seal) =
            (skipping(&sample), sample.record(5, None, Sample::EPOCH, Vec::new()).seal);
        let mut forged = seal;
        forged.header.sequence = Sequence(1 << 40);
        skipping.handle_heads(&[forged, seal]);
        assert_eq!(skipping.logs[5].held_elsewhere, Sequence(1));
    }
}
