//! When a payment may be re-sent before its second is up, without feeding an overload.
//!
//! A payer's receipt may rest on votes that liars hide from the payee. The payee then sees a payment that is at most β votes
//! short, and nobody else will send it again. But in an overload every payment looks like that, and each copy takes the
//! place of a new payment. Two conditions tell the cases apart:
//!
//! - The validator has gone on to a later bundle, so this one is not simply waiting in its queue.
//! - Such payments are rare. Every one counts against the allowance, whether it is re-sent or not, so a crowd of them turns
//!   haste off altogether until it has long passed.
//!
//! Whatever validators and payers do, what is hurried stays within a fiftieth of what is confirmed, and about two small
//! bundles a second. Liars can turn haste off, which leaves the ordinary re-sends.

use std::time::Duration;

use tallyline_protocol::{BundleRoot, Quorum, Record, Timestamp, ValidatorIndex};

/// The counts are halved this often.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// Payments are rare up to this many, and one in so many of those confirmed.
const FEW: usize = 128;
const ONE_IN: usize = 50;
/// A validator counts any bundle as at least this many payments.
const LEAST_COST: usize = 16;

/// Decides on early re-sends, for a reader or an archive. Times are on any steady clock.
#[derive(Debug)]
pub struct Haste {
    quorum: Quorum,
    last_stamped: Vec<Option<BundleRoot>>,
    /// Recent payments that were late, and those that were confirmed.
    late: usize,
    confirmed: usize,
    halved_at: Timestamp,
}

impl Haste {
    /// How long after its first vote a payment is late.
    pub const AFTER: Duration = Duration::from_millis(350);

    /// One that has seen nothing yet.
    pub fn new(quorum: Quorum) -> Self {
        let last_stamped = vec![None; quorum.validators()];
        Self { quorum, last_stamped, late: 0, confirmed: 0, halved_at: Timestamp::ZERO }
    }

    /// Takes the next record of a log.
    pub fn handle_record(&mut self, record: &Record, now: Timestamp) {
        if let Some(stamp) = record.stamps.last() {
            self.last_stamped[record.seal.header.validator.as_usize()] = Some(stamp.bundle);
        }
        if now.since(self.halved_at) >= HALF_LIFE {
            (self.late, self.confirmed, self.halved_at) = (self.late / 2, self.confirmed / 2, now);
        }
    }

    /// Notes that so many more payments were confirmed.
    pub fn handle_confirmed(&mut self, payments: usize) {
        self.confirmed += payments;
    }

    /// Whether a payment with this many votes could have a receipt, with those that liars hide.
    pub fn may_be_final(&self, votes: usize) -> bool {
        votes + self.quorum.byzantine() >= self.quorum.size()
    }

    /// The bundle that `validator` has got to. It may be sent early only what was seen before that one.
    pub fn last_stamped(&self, validator: ValidatorIndex) -> Option<BundleRoot> {
        self.last_stamped[validator.as_usize()]
    }

    /// Counts a bundle of so many late payments that may be final, and says whether such are still rare.
    pub fn admit(&mut self, payments: usize) -> bool {
        let is_rare = self.late < FEW + self.confirmed / ONE_IN;
        self.late += payments.max(LEAST_COST);
        is_rare
    }
}
