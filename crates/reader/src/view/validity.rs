//! Knowing that a bundle's payments are valid, mostly without checking their signatures.
//!
//! An honest validator stamps only bundles in which every payment is valid, so β + 1 stamps settle it. A
//! bundle that does not get them soon is checked here. Until then its payments are not reported, so the
//! past-perfect point is held where it was before the bundle's first vote, which no minimum of theirs is below.

use std::collections::VecDeque;

use tallyline_protocol::{Network, Payment, Timestamp};

use super::index::BundleKey;
use super::remembered::{Remembered, Slot};
use super::store::Store;
use crate::timing::{HEARTBEAT, REQUEST_TIMEOUT};

/// The bundles that have a stamp and are not known to be valid, oldest first.
#[derive(Debug, Default)]
pub(super) struct Unchecked(VecDeque<Waiting>);

#[derive(Debug)]
struct Waiting {
    bundle: BundleKey,
    since: Timestamp,
    /// The past-perfect point before the first stamp.
    floor: Timestamp,
}

impl Unchecked {
    pub(super) fn push(&mut self, bundle: BundleKey, floor: Timestamp, now: Timestamp) {
        self.0.push_back(Waiting { bundle, since: now, floor });
    }

    /// The next bundle that has waited long enough to be checked. The farther behind a reader is, the less its logs are
    /// in step, and the less it can afford checks that the next stamps would have made needless.
    pub(super) fn poll(&mut self, store: &Store, backlog: u32, now: Timestamp) -> Option<BundleKey> {
        self.drop_settled(store);
        let wait = HEARTBEAT.saturating_mul(backlog.saturating_add(1)).min(REQUEST_TIMEOUT);
        self.0.pop_front_if(|oldest| now.since(oldest.since) >= wait).map(|oldest| oldest.bundle)
    }

    /// The highest past-perfect point that may be reported.
    pub(super) fn limit(&mut self, store: &Store) -> Timestamp {
        self.drop_settled(store);
        self.0.front().map_or(Timestamp(u64::MAX), |oldest| oldest.floor)
    }

    fn drop_settled(&mut self, store: &Store) {
        let is_settled =
            |oldest: &mut Waiting| store.get(oldest.bundle).is_none_or(|it| it.invalid.is_some());
        while self.0.pop_front_if(is_settled).is_some() {}
    }
}

/// Returns the positions of the invalid payments, among those that still matter, and how many were checked.
pub(super) fn check(network: &Network, remembered: &Remembered) -> (Vec<u16>, usize) {
    let payments = (0..).zip(remembered.tally.bundle.payments()).zip(&remembered.slots);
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
