//! Whom to ask for the body of an earlier bundle.
//!
//! Any validator that cites a bundle should have it, and the first to answer is usually the nearest. But it may
//! be frozen, or a liar that withholds. So each round asks four times as many as the last, which reaches past
//! any 29 liars in four rounds, and whoever serves us is asked first from then on.
//! While bodies are still arriving for older requests, the delay is a queue, and another round would only lengthen it.
//!
//! Only a bundle that more than β validators cite is fetched. A gateway can give each validator another, padded to any size, so
//! for the rest each voter is asked for our payments' places. Liars can invent those, so each validator has a budget.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::{BundleRoot, Sequence, Timestamp, ValidatorIndex, Vote};

use crate::timing::{OUTAGE, ROUND, TIMEOUT};

const MAX_FETCHES: usize = 8192;
/// What asking about one bundle counts for. A quorum's places at this pace take about a core to check.
const REQUEST: Duration = Duration::from_millis(4);

#[derive(Debug)]
struct Fetch {
    started: Timestamp,
    asked_at: Timestamp,
    next_round: Timestamp,
    /// Who has been asked, and whether their answer is still to come.
    asked: BTreeMap<ValidatorIndex, bool>,
}

/// How a validator dealt with our last request. The best are asked first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Service {
    Served,
    #[default]
    Untried,
    Failed,
}

#[derive(Clone, Debug, Default)]
struct Holder {
    service: Service,
    occupied_until: Timestamp,
    budget_spent_until: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Fetches {
    fetches: BTreeMap<BundleRoot, Fetch>,
    holders: Vec<Holder>,
    /// When the last body came, and the newest request that one has come for.
    served_at: Timestamp,
    served_up_to: Timestamp,
}

impl Fetches {
    pub fn new(validators: usize) -> Self {
        let (holders, never) = (vec![Holder::default(); validators], Timestamp::ZERO);
        Self { fetches: BTreeMap::new(), holders, served_at: never, served_up_to: never }
    }

    /// Whom to ask now for a bundle that these `votes` are on, among those who are `reachable`.
    pub fn want(
        &mut self,
        now: Timestamp,
        root: BundleRoot,
        votes: &[Vote],
        reachable: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<(ValidatorIndex, Sequence)> {
        let known = self.fetches.get(&root);
        let is_queued = |fetch: &Fetch| {
            now < self.served_at + ROUND
                && self.served_up_to < fetch.asked_at + ROUND / 2
                && fetch.asked.values().any(|&awaited| awaited)
        };
        if known.is_some_and(|fetch| now < fetch.next_round || is_queued(fetch)) {
            return Vec::new();
        }
        if known.is_none() && self.fetches.len() >= MAX_FETCHES {
            return Vec::new();
        }
        for (validator, _) in known.iter().flat_map(|fetch| &fetch.asked).filter(|&(_, &awaited)| awaited) {
            self.holders[validator.as_usize()].service = Service::Failed;
        }
        let mut chosen: Vec<_> = (votes.iter().map(|vote| (vote.validator, vote.sequence)))
            .filter(|(validator, _)| known.is_none_or(|fetch| !fetch.asked.contains_key(validator)))
            .filter(|&(validator, _)| reachable(validator))
            .collect();
        chosen.dedup_by_key(|(validator, _)| *validator);
        chosen.sort_by_key(|(validator, _)| self.holders[validator.as_usize()].rank(now));
        chosen.truncate(1 + 3 * known.map_or(0, |fetch| fetch.asked.len()));
        if !chosen.is_empty() {
            let fresh = Fetch { started: now, asked_at: now, next_round: now, asked: BTreeMap::new() };
            let fetch = self.fetches.entry(root).or_insert(fresh);
            (fetch.asked_at, fetch.next_round) = (now, now + ROUND);
            for &(validator, _) in &chosen {
                fetch.asked.insert(validator, true);
                let holder = &mut self.holders[validator.as_usize()];
                holder.occupied_until = holder.occupied_until.max(now) + REQUEST;
            }
        }
        chosen
    }

    /// Whether a validator may be asked now for places in so many bundles. If so, it is charged for them.
    pub fn afford_places(&mut self, now: Timestamp, validator: ValidatorIndex, bundles: usize) -> bool {
        let spent_until = &mut self.holders[validator.as_usize()].budget_spent_until;
        let is_affordable = *spent_until < now + OUTAGE;
        if is_affordable {
            *spent_until = (*spent_until).max(now) + REQUEST * bundles as u32;
        }
        is_affordable
    }

    /// Notes an answer, with a body or without. Returns whether it was asked for.
    pub fn heard(&mut self, now: Timestamp, from: ValidatorIndex, root: BundleRoot, has_body: bool) -> bool {
        let Some(fetch) = self.fetches.get_mut(&root) else { return false };
        if !fetch.asked.get_mut(&from).is_some_and(std::mem::take) {
            return false;
        }
        let holder = &mut self.holders[from.as_usize()];
        match has_body {
            true => (self.served_at, self.served_up_to) = (now, self.served_up_to.max(fetch.asked_at)),
            false => holder.service = Service::Failed,
        }
        fetch.next_round = if has_body { now + ROUND } else { now };
        true
    }

    /// A link has ended, so its validator may be asked again on the next one.
    pub fn forget_requests_to(&mut self, validator: ValidatorIndex) {
        for fetch in self.fetches.values_mut() {
            fetch.asked.remove(&validator);
        }
    }

    /// There was no room for the body that a validator sent, so it may be asked again.
    pub fn forget_request(&mut self, validator: ValidatorIndex, root: &BundleRoot) {
        if let Some(fetch) = self.fetches.get_mut(root) {
            fetch.asked.remove(&validator);
        }
    }

    /// Notes whether the body that a validator sent was the right one.
    pub fn judge(&mut self, validator: ValidatorIndex, right: bool) {
        self.holders[validator.as_usize()].service = if right { Service::Served } else { Service::Failed };
    }

    pub fn finish(&mut self, root: &BundleRoot) {
        self.fetches.remove(root);
    }

    /// Forgets old fetches. One that is still wanted starts afresh.
    pub fn expire(&mut self, now: Timestamp) {
        self.fetches.retain(|_, fetch| now.since(fetch.started) < TIMEOUT);
    }
}

impl Holder {
    /// Lowest first. A wave of requests is spread out, since bodies share a link with that validator's votes.
    fn rank(&self, now: Timestamp) -> (bool, u128, Service) {
        let backlog = self.occupied_until.since(now).as_micros() / (4 * REQUEST).as_micros();
        (self.service == Service::Failed, backlog, self.service)
    }
}
