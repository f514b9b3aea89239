//! Votes that the reader knows of only from loss notices.
//!
//! Such a vote confirms nothing. But somebody may hold it, so its validator's head must not stand in for it, and its
//! payment counts as listed from the moment of the notice. Both hold until the horizon has passed the payment.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tallyline_protocol::{
    BundleRoot, LostBody, MAX_ISSUED_AHEAD, PaymentId, Timestamp, ValidatorIndex, ValidatorSet,
    VerifiedRecord,
};

/// Eight full bundles. All liars together can then take some tens of megabytes.
const MOST_FOR_A_VALIDATOR: usize = 8192;

/// Each holds a whole record in memory. An older one's vote is left to the archives.
const MOST_STAMPS_FOR_A_VALIDATOR: usize = 16;

/// A record, and the index of one of its stamps.
type Passed = (Arc<VerifiedRecord>, usize);

#[derive(Debug, Default)]
pub(super) struct LostVotes {
    /// The newest stamps that were passed without their bundles, which may yet come from another validator.
    passed: BTreeMap<ValidatorIndex, VecDeque<Passed>>,
    payments: BTreeMap<PaymentId, Lost>,
    /// Each validator's, by the latest `issued_at` that they can have.
    by_validator: BTreeMap<ValidatorIndex, Vec<(Timestamp, PaymentId)>>,
    /// Those with a lost vote that found no room, or that the horizon has passed.
    unremembered: ValidatorSet,
    horizon: Option<Timestamp>,
    /// The latest `issued_at` that any notice can have been about.
    latest: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Lost {
    pub voters: ValidatorSet,
    /// The past-perfect point when the first notice came.
    pub listed_at: Timestamp,
}

impl LostVotes {
    /// Fails if there is no room, with the time that the horizon must pass before that validator's head is used again.
    pub fn insert(&mut self, lost: &LostBody, past_perfect: Timestamp) -> Result<(), Timestamp> {
        let issued_by = lost.timestamp + MAX_ISSUED_AHEAD;
        self.latest = self.latest.max(Some(issued_by));
        let held = self.by_validator.entry(lost.validator).or_default();
        if held.len() + lost.ids.len() > MOST_FOR_A_VALIDATOR {
            self.unremembered.insert(lost.validator);
            return Err(issued_by);
        }
        for &id in &lost.ids {
            held.push((issued_by, id));
            let first = Lost { voters: ValidatorSet::default(), listed_at: past_perfect };
            self.payments.entry(id).or_insert(first).voters.insert(lost.validator);
        }
        Ok(())
    }

    pub fn handle_passed(&mut self, record: &Arc<VerifiedRecord>, index: usize) {
        // Any other stamp without a bundle is from before the start.
        let validator = record.header().validator;
        if self.by_validator.contains_key(&validator) {
            let stamps = self.passed.entry(validator).or_default();
            stamps.push_front((record.clone(), index));
            stamps.truncate(MOST_STAMPS_FOR_A_VALIDATOR);
        }
    }

    /// The passed stamps on a bundle that has come after all.
    pub fn take_passed(&mut self, root: BundleRoot) -> Vec<Passed> {
        let mut found = Vec::new();
        for stamps in self.passed.values_mut() {
            let is_on_it = |(record, index): &Passed| record.stamps[*index].bundle == root;
            found.extend(stamps.iter().filter(|passed| is_on_it(passed)).cloned());
            stamps.retain(|passed| !is_on_it(passed));
        }
        found
    }

    pub fn get(&self, id: &PaymentId) -> Option<Lost> {
        self.payments.get(id).copied()
    }

    /// Every validator whose notices may have named this payment.
    pub fn possible_voters(&self, id: &PaymentId) -> ValidatorSet {
        self.get(id).map_or(self.unremembered, |lost| lost.voters | self.unremembered)
    }

    /// A payment issued at or before this time may have a lost vote that is no longer remembered.
    pub fn forgotten_until(&self) -> Option<Timestamp> {
        self.horizon.min(self.latest)
    }

    /// Forgets the votes for payments below the horizon.
    pub fn handle_horizon(&mut self, horizon: Option<Timestamp>) {
        if std::mem::replace(&mut self.horizon, horizon) == horizon {
            return;
        }
        for (&validator, held) in &mut self.by_validator {
            for (_, id) in held.extract_if(.., |&mut (issued_by, _)| Some(issued_by) <= horizon) {
                self.unremembered.insert(validator);
                let Some(lost) = self.payments.get_mut(&id) else { continue };
                lost.voters = lost.voters.iter().filter(|&voter| voter != validator).collect();
                if lost.voters.is_empty() {
                    self.payments.remove(&id);
                }
            }
        }
    }
}
