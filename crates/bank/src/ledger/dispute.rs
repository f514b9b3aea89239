//! A stretch of one account's line where payments have died or been cancelled.
//!
//! Whether a point is refundable depends on the payments that cover it, and on whether they are dead, which
//! depends on their rivals. So the stamps are kept in groups that are connected by overlap, each judged whole.
//! The groups of one account never overlap, and each holds every refund ever made inside it.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Account, Amount, MAX_REFUND_PAYMENTS, Quorum, Range, RangeSet, Stamped, refundable,
};

/// Overlapping payments of one account, and the points among them that have been refunded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    span: Range,
    stamped: Vec<Stamped>,
    refunded: RangeSet,
}

impl Dispute {
    /// The one dispute made of a payment and all the disputes that it overlaps.
    pub(super) fn join(payment: Stamped, overlapped: Vec<Self>) -> Self {
        let mut joined = Self { span: payment.range, stamped: Vec::new(), refunded: RangeSet::default() };
        for Self { span, stamped, refunded } in overlapped {
            joined.span =
                Range { start: joined.span.start.min(span.start), end: joined.span.end.max(span.end) };
            joined.stamped.extend(stamped);
            refunded.ranges().iter().for_each(|&range| joined.refunded.insert(range));
        }
        match joined.stamped.iter_mut().find(|known| known.id == payment.id) {
            Some(known) => known.voters.extend(payment.voters),
            None => joined.stamped.push(payment),
        }
        joined.forget_excess();
        joined
    }

    /// From its lowest point to its highest.
    pub fn span(&self) -> Range {
        self.span
    }

    /// Marks every refundable point as refunded, and returns how many were not before.
    pub(super) fn refund(&mut self, quorum: Quorum, account: &Account) -> Amount {
        let before = self.refunded.amount();
        refundable(quorum, account, &self.stamped)
            .ranges()
            .iter()
            .for_each(|&range| self.refunded.insert(range));
        Amount(self.refunded.amount().0 - before.0)
    }

    /// A payer can make any number of rivals. Forgetting stamps can only withhold a refund, never add one, and
    /// the last to go are the cancels that still have something to give back.
    fn forget_excess(&mut self) {
        if self.stamped.len() > MAX_REFUND_PAYMENTS {
            let owed = |payment: &Stamped| self.refunded.missing(payment.range).next().is_some();
            self.stamped
                .sort_by_key(|payment| Reverse((owed(payment), payment.to_self, payment.voters.len())));
            self.stamped.truncate(MAX_REFUND_PAYMENTS);
        }
    }
}
