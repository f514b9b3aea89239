//! Whom to ask for the body of an earlier bundle.
//!
//! Any validator that cites a bundle should have it, and the first to answer is usually the nearest. But it may
//! be frozen, or a liar that withholds. So each wave asks four times as many as the last, which reaches past
//! any 29 liars in four waves, and whoever serves us is asked first from then on.
//! While bodies are still arriving for older requests, the delay is a queue, and another wave would only lengthen it.
//!
//! Only a bundle that more than β validators cite is fetched. A gateway can give each validator another, padded to any size, so
//! for the rest each voter is asked for our payments' places. Liars can invent those, so each validator has a budget for what it cites beyond
//! what some honest one does.

use std::collections::BTreeMap;

use tallyline_protocol::{BundleRoot, Sequence, Timestamp, ValidatorIndex, Vote};

use crate::timing::{PROBE, ROUND, TIMEOUT};

const MAX_FETCHES: usize = 8192;
/// A wave lasts one round trip longer for each so many bodies that are wanted, since those queue for the same links and processors.
const FETCHES_PER_WAVE: usize = 8;
/// For each bundle that a relay cuts, it may ask each validator about one that may be invented. It can save up so many.
const SAVED_REQUESTS: u64 = 512;
/// So many requests for bodies go to one validator before the next has a turn.
const REQUESTS_PER_TURN: usize = 4;

#[derive(Debug)]
struct Fetch {
    started: Timestamp,
    asked_at: Timestamp,
    next_wave: Timestamp,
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
    /// How many requests for bodies it has not answered.
    awaited: usize,
    /// Its budget is spent up to this count of bundles.
    spent_until: u64,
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
        if known.is_some_and(|fetch| now < fetch.next_wave || is_queued(fetch)) {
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
        chosen.sort_by_key(|(validator, _)| self.holders[validator.as_usize()].rank());
        chosen.truncate(1 + 3 * known.map_or(0, |fetch| fetch.asked.len()));
        if !chosen.is_empty() {
            let wave = PROBE.min(ROUND * (1 + self.fetches.len() / FETCHES_PER_WAVE) as u32);
            let fresh = Fetch { started: now, asked_at: now, next_wave: now, asked: BTreeMap::new() };
            let fetch = self.fetches.entry(root).or_insert(fresh);
            (fetch.asked_at, fetch.next_wave) = (now, now + wave);
            for &(validator, _) in &chosen {
                fetch.asked.insert(validator, true);
                self.holders[validator.as_usize()].awaited += 1;
            }
        }
        chosen
    }

    /// Whether a validator may be asked for places in so many `doubtful` bundles, when the relay has `cut` so many. If so, it is charged for them.
    pub fn afford_places(&mut self, validator: ValidatorIndex, doubtful: usize, cut: u64) -> bool {
        let spent_until = &mut self.holders[validator.as_usize()].spent_until;
        let is_affordable = doubtful == 0 || *spent_until < cut + SAVED_REQUESTS;
        if is_affordable {
            *spent_until = (*spent_until).max(cut) + doubtful as u64;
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
        holder.awaited = holder.awaited.saturating_sub(1);
        match has_body {
            true => (self.served_at, self.served_up_to) = (now, self.served_up_to.max(fetch.asked_at)),
            false => holder.service = Service::Failed,
        }
        fetch.next_wave = if has_body { now + ROUND } else { now };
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
        if self.fetches.is_empty() {
            self.holders.iter_mut().for_each(|holder| holder.awaited = 0);
        }
    }
}

impl Holder {
    /// Lowest first. A wave of requests is spread out, since bodies share a link with that validator's votes.
    fn rank(&self) -> (bool, usize, Service) {
        (self.service == Service::Failed, self.awaited / REQUESTS_PER_TURN, self.service)
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::Stamp;
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn a_wave_of_bodies_that_takes_three_round_trips_is_not_asked_for_many_times_over() {
        let (sample, mut fetches) = (Sample::new(1, 31), Fetches::new(31));
        let vote = |validator| sample.vote(validator, 0, Sample::EPOCH, &Stamp::all(BundleRoot([0; 32])));
        let (votes, mut requests) = (Vec::from_iter((0..31).map(vote)), 0);
        for now in (0..3).map(|wave| Sample::EPOCH + wave * ROUND) {
            requests += (0..100)
                .map(|it| fetches.want(now, BundleRoot([it; 32]), &votes, |_| true).len())
                .sum::<usize>();
        }
        assert!(requests < 300, "{requests} requests");
    }
}
