//! Going on past history that nobody has, once the operator has allowed it.
//!
//! A log skips only as far as the lowest record that its validator or any other archive offers, and only once every other
//! archive has answered. So one hole never costs what comes after it, and nobody's silence makes a hole.
//!
//! Another archive's word can only shorten a skip. What allows one is the validator's word that it has pruned, or the
//! operator's that the validator is gone for good. One that is only out of reach may have all that a lying archive calls lost,
//! and all that this archive's own journal has lost.
//!
//! A bundle is shared by many logs. So a record is passed over for lack of one only once a [`Hunt`] has asked every validator for it,
//! and all but the gone have answered. Where the follower stands in their logs plays no part. The archives are asked after that, since a validator
//! prunes only what they have taken.
//!
//! The option is set for one start, and some validator is nearly always away then. So it also holds, from then on, for a log
//! that has yet to get past the archive's horizon: the operator has given up that time already.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{
    Bundle, Network, Seal, SecretKey, Sequence, Timestamp, ValidatorIndex, ValidatorSet,
};
use tallyline_reader::Follower;
use tokio::task::JoinHandle;

use super::hunt::Hunt;
use super::offers::{Offers, offers};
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
                "nothing is skipped until {name} says what it holds (if it is gone for good, take it out of the network file, or remove it by amendment if one added it)"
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
    asking: Option<JoinHandle<Answers>>,
    ask_at: Timestamp,
    /// For the bundles that the archives last lacked. The asking takes it along, and brings it back.
    hunt: Hunt,
    /// What the hunt has brought, and is yet to be written.
    pub found: Vec<Bundle>,
    pub waits_for: Option<Awaited>,
}

struct Answers {
    hunt: Hunt,
    found: Vec<Bundle>,
    offers: Result<Offers, String>,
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
        let (hunt, found) = Default::default();
        Self { network, identity, plan, logs, asking: None, ask_at: now, hunt, found, waits_for: None }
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
            let (store, identity, wanted) = (store.clone(), self.identity.clone(), stalls.bodies().collect());
            let mut hunt = std::mem::take(&mut self.hunt);
            self.asking = Some(tokio::spawn(async move {
                let found = hunt.read_on(&store.network, &identity).await;
                Answers { hunt, found, offers: offers(&store, &identity, from, wanted).await }
            }));
        }
        let Some(asked) = self.asking.take_if(|asking| asking.is_finished()) else { return false };
        self.ask_at = now + STANDSTILL / 2;
        let answers = asked.await.expect("asking does not panic");
        let Some(Offers { logs: offered, .. }) = self.handle_answers(answers, store) else { return false };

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

    /// Returns the offers if nobody can give more than they say.
    fn handle_answers(&mut self, Answers { hunt, found, offers }: Answers, store: &Store) -> Option<Offers> {
        self.found.extend(found);
        (self.hunt, self.waits_for) = (hunt, offers.as_ref().err().cloned().map(Awaited::Archive));
        let offers = offers.ok()?;
        if offers.lacking.is_empty() {
            self.hunt = Hunt::default();
        } else if !self.hunt.covers(&offers.lacking) {
            let logs = self.network.validators().zip(&self.logs);
            let gone = logs.filter(|(_, log)| log.is_gone).map(|((validator, _), _)| validator).collect();
            self.hunt = Hunt::new(store, offers.lacking, gone);
            return None;
        }
        self.waits_for = self.hunt.awaited().map(Awaited::Validator);
        self.waits_for.is_none().then_some(offers)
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
