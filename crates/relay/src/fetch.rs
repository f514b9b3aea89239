//! Whom to ask for the body of an earlier bundle.
//!
//! Any validator that cites a bundle should have it, and the first to answer is usually the nearest. But it may
//! be frozen, or a liar that withholds. So each round asks four times as many as the last, which reaches past
//! any 29 liars in four rounds, and whoever serves us is asked first from then on.
//! While bodies are still arriving for older requests, the delay is a queue, and another round would only lengthen it.
//!
//! A bundle that more than β validators cite is real. One that fewer cite may be a liar's way of making us
//! decode rubbish, so those are charged to a budget of the validator that is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::{BundleRoot, Sequence, Timestamp, ValidatorIndex, Vote};

use crate::flight::{TIMEOUT, voters};

/// A little more than the round trip to the furthest validator.
const ROUND: Duration = Duration::from_millis(120);
const MAX_FETCHES: usize = 8192;
/// The budget is a megabyte a second, so a byte costs a microsecond. This many may be spent ahead.
const BUDGET_BYTES: u64 = 2_000_000;
/// What a request counts for, whatever its answer.
const REQUEST_BYTES: u64 = 4000;

#[derive(Debug)]
struct Fetch {
    started: Timestamp,
    asked_at: Timestamp,
    next_round: Timestamp,
    doubtful: bool,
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
    byzantine: usize,
    fetches: BTreeMap<BundleRoot, Fetch>,
    holders: Vec<Holder>,
    /// When the last body came, and the newest request that one has come for.
    served_at: Timestamp,
    served_up_to: Timestamp,
}

impl Fetches {
    pub fn new(validators: usize, byzantine: usize) -> Self {
        let (holders, never) = (vec![Holder::default(); validators], Timestamp::ZERO);
        Self { byzantine, fetches: BTreeMap::new(), holders, served_at: never, served_up_to: never }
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
        let doubtful = voters(votes) <= self.byzantine;
        if known.is_none() && self.fetches.len() >= if doubtful { MAX_FETCHES / 2 } else { MAX_FETCHES } {
            return Vec::new();
        }
        for (validator, _) in known.iter().flat_map(|fetch| &fetch.asked).filter(|&(_, &awaited)| awaited) {
            self.holders[validator.as_usize()].service = Service::Failed;
        }
        let affordable = |holder: &Holder| {
            !doubtful || holder.budget_spent_until < now + Duration::from_micros(BUDGET_BYTES)
        };
        let mut chosen: Vec<_> = (votes.iter().map(|vote| (vote.validator, vote.sequence)))
            .filter(|(validator, _)| known.is_none_or(|fetch| !fetch.asked.contains_key(validator)))
            .filter(|&(validator, _)| reachable(validator) && affordable(&self.holders[validator.as_usize()]))
            .collect();
        chosen.dedup_by_key(|(validator, _)| *validator);
        chosen.sort_by_key(|(validator, _)| self.holders[validator.as_usize()].rank(now));
        chosen.truncate(1 + 3 * known.map_or(0, |fetch| fetch.asked.len()));
        if !chosen.is_empty() {
            let fresh =
                Fetch { started: now, asked_at: now, next_round: now, doubtful, asked: BTreeMap::new() };
            let fetch = self.fetches.entry(root).or_insert(fresh);
            (fetch.asked_at, fetch.next_round, fetch.doubtful) = (now, now + ROUND, doubtful);
            for &(validator, _) in &chosen {
                fetch.asked.insert(validator, true);
                let holder = &mut self.holders[validator.as_usize()];
                holder.occupied_until = holder.occupied_until.max(now) + Duration::from_micros(REQUEST_BYTES);
                holder.charge(now, doubtful, REQUEST_BYTES);
            }
        }
        chosen
    }

    /// Notes an answer with a body of this many bytes, or with none. Returns whether it was asked for.
    pub fn heard(
        &mut self,
        now: Timestamp,
        from: ValidatorIndex,
        root: BundleRoot,
        bytes: Option<usize>,
    ) -> bool {
        let Some(fetch) = self.fetches.get_mut(&root) else { return false };
        if !fetch.asked.get_mut(&from).is_some_and(std::mem::take) {
            return false;
        }
        let holder = &mut self.holders[from.as_usize()];
        match bytes {
            Some(_) => (self.served_at, self.served_up_to) = (now, self.served_up_to.max(fetch.asked_at)),
            None => holder.service = Service::Failed,
        }
        holder.charge(now, fetch.doubtful, bytes.unwrap_or(0) as u64);
        fetch.next_round = if bytes.is_some() { now + ROUND } else { now };
        true
    }

    /// A link has ended, so its validator may be asked again on the next one.
    pub fn forget_requests_to(&mut self, validator: ValidatorIndex) {
        for fetch in self.fetches.values_mut() {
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
        let backlog = self.occupied_until.since(now).as_micros() / u128::from(4 * REQUEST_BYTES);
        (self.service == Service::Failed, backlog, self.service)
    }

    fn charge(&mut self, now: Timestamp, doubtful: bool, bytes: u64) {
        if doubtful {
            self.budget_spent_until = self.budget_spent_until.max(now) + Duration::from_micros(bytes);
        }
    }
}
