//! What a task needs signed, before a run gives it a range.

use tallyline_protocol::{Account, Amount, Invalid, Reference, Timestamp};

use crate::Declined;

/// A payment that has yet to be given its range.
pub(super) struct Draft {
    pub payee: Account,
    pub amount: Amount,
    pub reference: Reference,
    pub issued_at: Timestamp,
    pub deadline: Timestamp,
}

impl Draft {
    pub fn new(
        payee: Account,
        amount: Amount,
        reference: Reference,
        (issued_at, deadline): (Timestamp, Timestamp),
    ) -> Result<Self, Declined> {
        if amount.0 == 0 {
            return Err(Declined::Invalid(Invalid::ZeroAmount));
        }
        if payee.key.has_small_order() {
            return Err(Declined::Invalid(Invalid::WeakKey));
        }
        Ok(Self { payee, amount, reference, issued_at, deadline })
    }
}
