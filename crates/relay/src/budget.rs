//! Bounds on what replayed payments can make a relay hold.
//!
//! A replay is a few hundred bytes, but validators answer it with votes on earlier bundles whose number and size the payer
//! has chosen. What goes over a budget is left out, which can only make a payment wait or be sent again. Each validator has
//! budgets of its own for what rests on its word alone, so a liar uses up nobody else's. A spent budget for votes is shared out among
//! clients by the collector.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tallyline_protocol::{MAX_BODY_BYTES, MAX_BUNDLE_PAYMENTS};

/// About 200 MB, for all validators together.
const VOTES: usize = 1 << 19;
/// About 60 MB.
const REAL_PLACES: usize = 1 << 17;
/// About 240 MB, for all validators together.
const LONE_PLACES: usize = 1 << 19;
/// For all validators together.
const BODY_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub(crate) struct Budgets {
    /// Votes on earlier bundles, by validator.
    pub votes: Vec<Budget>,
    /// The bytes of bodies that wait to be decoded, by validator.
    pub bodies: Vec<Budget>,
    /// Places in the earlier bundles that more than β validators have cited.
    pub real_places: Budget,
    /// Places in the others, by the validator that cites them.
    pub lone_places: Vec<Budget>,
}

/// The loan that spends it may go beyond it.
#[derive(Debug)]
pub(crate) struct Budget {
    most: usize,
    lent: Arc<AtomicUsize>,
}

/// Part of a budget, which is given back when this is dropped.
#[derive(Debug)]
pub(crate) struct Loan {
    amount: usize,
    lent: Arc<AtomicUsize>,
}

impl Budgets {
    pub fn new(validators: usize) -> Self {
        let each =
            |all: usize, least| (0..validators).map(|_| Budget::new((all / validators).max(least))).collect();
        Self {
            votes: each(VOTES, MAX_BUNDLE_PAYMENTS),
            bodies: each(BODY_BYTES, MAX_BODY_BYTES),
            real_places: Budget::new(REAL_PLACES),
            lone_places: each(LONE_PLACES, MAX_BUNDLE_PAYMENTS),
        }
    }
}

impl Budget {
    fn new(most: usize) -> Self {
        Self { most, lent: Arc::default() }
    }

    pub fn has_room(&self) -> bool {
        self.lent.load(Relaxed) < self.most
    }

    pub fn lend(&self, amount: usize) -> Loan {
        self.lent.fetch_add(amount, Relaxed);
        Loan { amount, lent: self.lent.clone() }
    }
}

impl Loan {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Gives back all but `kept`.
    pub fn shrink(mut self, kept: usize) -> Self {
        let unused = self.amount.saturating_sub(kept);
        self.lent.fetch_sub(unused, Relaxed);
        self.amount -= unused;
        self
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.lent.fetch_sub(self.amount, Relaxed);
    }
}
