//! Sending stuck payments again, so that readers converge when a gateway died or liars hid their votes.
//!
//! A reader sends one small bundle at a time, a few times a second, and [`crate::Follower::submit`] gives a validator
//! none until it has answered the last. What it adds to an overload therefore does not grow with the overload.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{Account, Bundle, Fate, Network, Range, Timestamp, ValidatorIndex, ValidatorSet};

use super::index::Key;
use super::store::Store;
use crate::refill::Refill;

/// Longer than a round trip, so that a validator that keeps up gets every bundle.
const INTERVAL: Duration = Duration::from_millis(250);
/// For each interval. A validator that alone stamps them all stays within what readers fetch for one validator.
const BUNDLE_PAYMENTS: usize = 256;
/// Two seconds' worth, which is how soon what found no room is offered again.
const QUEUED_PAYMENTS: usize = 8 * BUNDLE_PAYMENTS;

#[derive(Debug, Default)]
pub(super) struct Resends {
    /// Each with the validators that are to get it.
    queue: VecDeque<(Key, ValidatorSet)>,
    send_at: Timestamp,
    /// The last bundle that each validator was to get, until it answers.
    unanswered: BTreeMap<ValidatorIndex, Arc<Bundle>>,
    /// For each validator that refused one for them, an account and its holes.
    holes: BTreeMap<ValidatorIndex, (Account, Vec<Range>)>,
    filled_last: Option<ValidatorIndex>,
    ready: VecDeque<(Arc<Bundle>, ValidatorSet)>,
}

impl Resends {
    /// Queues one bundle's stuck payments, or says that there is no room.
    pub(super) fn add(&mut self, stuck: Vec<(Key, ValidatorSet)>) -> bool {
        let has_room = self.queue.len() < QUEUED_PAYMENTS || stuck.is_empty();
        self.queue.extend(stuck.into_iter().filter(|_| has_room));
        has_room
    }

    /// Votes come in the log. All that matters here is a refusal for too many holes.
    pub(super) fn handle_answer(&mut self, validator: ValidatorIndex, answer: &Answer) {
        let Some(sent) = self.unanswered.remove(&validator).filter(|sent| sent.root() == answer.bundle)
        else {
            return;
        };
        let holes = answer.refusals.iter().find_map(|(position, refusal)| {
            let Refusal::TooManyHoles(holes) = refusal else { return None };
            Some((sent.payments().get(usize::from(*position))?.terms.payer, Refill::holes(holes).to_vec()))
        });
        self.holes.extend(holes.map(|holes| (validator, holes)));
    }

    pub(super) fn handle_timeout(&mut self, network: &Network, store: &Store, now: Timestamp) {
        if now < self.send_at || (self.queue.is_empty() && self.holes.is_empty()) {
            return;
        }
        self.send_at = now + INTERVAL;
        self.fill_holes(network, store);
        // In one order, so that readers that agree send the same bundle, and a payer's payments open few holes.
        let (mut payments, mut to) = (BTreeMap::new(), ValidatorSet::default());
        while payments.len() < BUNDLE_PAYMENTS
            && let Some((key, validators)) = self.queue.pop_front()
        {
            if store.get(key.bundle).is_some() && store.entry(key).is_waiting() {
                payments.insert((store.terms(key).offset, store.id(key)), *store.seen(key).payment());
                to |= validators;
            }
        }
        if !payments.is_empty() {
            let bundle = Arc::new(Bundle::new(network, payments.into_values().collect()));
            self.unanswered.extend(to.iter().map(|validator| (validator, bundle.clone())));
            self.ready.push_back((bundle, to));
        }
    }

    /// Filling holes is the payer's job, but one whose receipt rests on hidden votes has no reason to do it. Any liar can
    /// name holes, so one validator is served at a time, in turn.
    fn fill_holes(&mut self, network: &Network, store: &Store) {
        let next = self.holes.iter().find(|(other, _)| Some(**other) > self.filled_last);
        let Some((&validator, _)) = next.or(self.holes.first_key_value()) else { return };
        let (account, holes) = self.holes.remove(&validator).expect("it was just found");
        self.filled_last = Some(validator);
        let starts = holes.iter().map(|hole| hole.start).min();
        let Some((start, end)) = starts.zip(holes.iter().map(|hole| hole.end).max()) else { return };
        let mut found = store.claims_on(&[(account, Range { start, end })]).remove(0);
        found.retain(|&(key, claim)| {
            holes.iter().any(|hole| (hole.start..hole.end).contains(&claim.range.start))
                && store.entry(key).fate == Some(Fate::Confirmed)
        });
        // From one end, since a payment in the middle of a hole would make two.
        found.sort_by_key(|(_, claim)| claim.range.start);
        let payments: Vec<_> =
            found.iter().take(BUNDLE_PAYMENTS).map(|&(key, _)| *store.seen(key).payment()).collect();
        if !payments.is_empty() {
            self.ready
                .push_back((Arc::new(Bundle::new(network, payments)), [validator].into_iter().collect()));
        }
    }

    pub(super) fn poll(&mut self) -> Option<(Arc<Bundle>, ValidatorSet)> {
        self.ready.pop_front()
    }
}
