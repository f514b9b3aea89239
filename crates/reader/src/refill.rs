//! Filling a validator's holes, when it refuses a stuck payment for having too many.
//!
//! That is the payer's job, but a payer whose receipt rests on hidden votes has no reason to do it. So readers and
//! archives do, each from its own store of confirmed payments. Any liar can ask for this, so each validator has a small
//! budget of its own, and none takes from what stuck payments may use.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{Bundle, Network, Offset, Payment, Range, Timestamp, ValidatorIndex};

use crate::budget::Budget;

const LOOKS_PER_S: usize = 256;
/// To get at one payment, its whole bundle is decoded. In payments, so that 29 liars together cost one more peak.
const DECODED_PER_S: u64 = 4096;
/// As many as an honest validator names.
const MAX_HOLES: usize = 16;

/// What each validator may still ask for.
#[derive(Debug, Default)]
pub struct Refills(BTreeMap<ValidatorIndex, Budgets>);

#[derive(Debug)]
struct Budgets {
    looks: Budget,
    decoding: Budget,
}

/// The payments gathered for one refusal.
#[derive(Debug)]
pub struct Refill<'a> {
    budgets: &'a mut Budgets,
    looks_left: usize,
    decoded: BTreeSet<u64>,
    /// By offset, and so from one end: a payment in the middle of a hole would make two.
    payments: BTreeMap<Offset, Payment>,
}

impl Refills {
    /// Starts on a refusal of `validator`'s, unless it has asked for too much.
    pub fn begin(&mut self, validator: ValidatorIndex, now: Timestamp) -> Option<Refill<'_>> {
        let budgets = self.0.entry(validator).or_insert_with(|| Budgets {
            looks: Budget::new(LOOKS_PER_S as u64, 1),
            decoding: Budget::new(DECODED_PER_S, 1),
        });
        budgets.looks.refill(now);
        budgets.decoding.refill(now);
        let (decoded, payments) = Default::default();
        (!budgets.looks.is_spent()).then_some(Refill { budgets, looks_left: LOOKS_PER_S, decoded, payments })
    }
}

impl Refill<'_> {
    /// Those of a refusal's holes that are worth looking into.
    pub fn holes(named: &[Range]) -> &[Range] {
        &named[..named.len().min(MAX_HOLES)]
    }

    /// How many more times [`Self::look`] will allow it.
    pub fn looks_left(&self) -> usize {
        self.looks_left
    }

    /// Pays for looking at one payment, or says that no more may be looked at.
    pub fn look(&mut self) -> bool {
        let Some(left) = self.looks_left.checked_sub(1) else { return false };
        self.looks_left = left;
        self.budgets.looks.spend(1);
        true
    }

    /// Pays for decoding a bundle of `size` payments, once however often it is named, or says that it may not be.
    pub fn decode(&mut self, bundle: u64, size: impl FnOnce() -> usize) -> bool {
        if !self.decoded.contains(&bundle) && !self.budgets.decoding.is_spent() {
            self.decoded.insert(bundle);
            self.budgets.decoding.spend(size());
        }
        self.decoded.contains(&bundle)
    }

    /// Adds a confirmed payment that lies in one of the holes.
    pub fn add(&mut self, payment: Payment) {
        self.payments.insert(payment.terms.offset, payment);
    }

    /// What to send, if anything was found.
    pub fn finish(self, network: &Network) -> Option<Bundle> {
        (!self.payments.is_empty()).then(|| Bundle::new(network, self.payments.into_values().collect()))
    }
}
