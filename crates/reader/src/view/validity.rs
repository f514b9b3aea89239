//! Knowing that a bundle's payments are valid, mostly without checking their signatures.
//!
//! An honest validator stamps only bundles in which every payment is valid, so β + 1 stamps settle it. A
//! bundle that does not get them soon is checked here. Until then its payments are not reported, so the
//! past-perfect point is held where it was before the bundle's first vote, which no minimum of theirs is below.
//!
//! That is not so if every stamper has been convicted of voting for a forgery. They are among the β, whose votes the bounds
//! allow for whatever they say. So their bundles hold nothing back, and are checked only at a trickle.

use std::collections::{BTreeSet, VecDeque};

use tallyline_protocol::{Network, Payment, Timestamp, ValidatorSet};

use super::index::BundleKey;
use super::remembered::{Remembered, Slot};
use super::store::Store;
use crate::timing::{HEARTBEAT, REQUEST_TIMEOUT};
use crate::token_bucket::TokenBucket;

/// The payments a second that are checked for all forgers together. Each may cost a tenth of a millisecond.
const FORGERS_PAYMENTS_PER_S: u64 = 64;

/// The bundles that have a stamp and are not known to be valid, oldest first.
#[derive(Debug)]
pub(super) struct Unchecked {
    waiting: VecDeque<Waiting>,
    /// Those that only forgers have stamped.
    of_forgers: BTreeSet<BundleKey>,
    forgers_budget: TokenBucket,
}

#[derive(Debug)]
struct Waiting {
    bundle: BundleKey,
    since: Timestamp,
    /// The past-perfect point before the first stamp.
    floor: Timestamp,
}

impl Unchecked {
    pub(super) fn new() -> Self {
        let forgers_budget = TokenBucket::new(FORGERS_PAYMENTS_PER_S, 4 * FORGERS_PAYMENTS_PER_S);
        Self { waiting: VecDeque::new(), of_forgers: BTreeSet::new(), forgers_budget }
    }

    /// Notes a stamp on a bundle that is not known to be valid, with the past-perfect point before it.
    pub(super) fn handle_stamp(
        &mut self,
        bundle: BundleKey,
        is_first: bool,
        floor: Timestamp,
        now: Timestamp,
    ) {
        if self.of_forgers.remove(&bundle) || is_first {
            self.waiting.push_back(Waiting { bundle, since: now, floor });
        }
    }

    pub(super) fn remove(&mut self, bundle: BundleKey) {
        self.of_forgers.remove(&bundle);
    }

    /// The next bundle that has waited long enough to be checked. The farther behind a reader is, the less its logs are
    /// in step, and the less it can afford checks that the next stamps would have made needless.
    pub(super) fn poll(
        &mut self,
        store: &Store,
        forgers: ValidatorSet,
        backlog: u32,
        now: Timestamp,
    ) -> Option<BundleKey> {
        self.drop_settled(store, forgers);
        let wait = HEARTBEAT.saturating_mul(backlog.saturating_add(1)).min(REQUEST_TIMEOUT);
        if let Some(oldest) = self.waiting.pop_front_if(|oldest| now.since(oldest.since) >= wait) {
            return Some(oldest.bundle);
        }
        self.forgers_budget.advance(now);
        let bundle = self.of_forgers.first().copied().filter(|_| !self.forgers_budget.is_spent())?;
        self.forgers_budget.spend(store[bundle].slots.len());
        self.of_forgers.pop_first()
    }

    /// The highest past-perfect point that may be reported.
    pub(super) fn limit(&mut self, store: &Store, forgers: ValidatorSet) -> Timestamp {
        self.drop_settled(store, forgers);
        self.waiting.front().map_or(Timestamp(u64::MAX), |oldest| oldest.floor)
    }

    fn drop_settled(&mut self, store: &Store, forgers: ValidatorSet) {
        while let Some(&Waiting { bundle, .. }) = self.waiting.front() {
            if let Some(remembered) = store.get(bundle).filter(|it| it.invalid.is_none()) {
                if is_vouched_for(remembered, forgers) {
                    return;
                }
                self.of_forgers.insert(bundle);
            }
            self.waiting.pop_front();
        }
    }
}

/// Whether anyone but `forgers` has stamped the bundle.
pub(super) fn is_vouched_for(remembered: &Remembered, forgers: ValidatorSet) -> bool {
    !(remembered.stamps.stamped_by() - forgers).is_empty()
}

/// Returns the positions of the invalid payments, among those that still matter, and how many were checked.
pub(super) fn check(network: &Network, remembered: &Remembered) -> (Vec<u16>, usize) {
    // A veiled payment cannot be checked, and is listed in case it is valid. If it is not, it never gets a quorum.
    let payments = (0..).zip(remembered.stamps.bundle.shown().unwrap_or_default()).zip(&remembered.slots);
    let (positions, payments): (Vec<u16>, Vec<Payment>) = payments
        .filter(|(_, slot)| !matches!(slot, Slot::Decided))
        .map(|((at, payment), _)| (at, *payment))
        .unzip();
    let verdicts = positions.into_iter().zip(Payment::verify_each(network, &payments));
    (
        verdicts.filter_map(|(position, verdict)| verdict.is_err().then_some(position)).collect(),
        payments.len(),
    )
}
