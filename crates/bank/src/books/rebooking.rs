//! The record that a line of a statement has been moved to the other side of a boundary.

use serde::{Deserialize, Serialize};
use tallyline_paperwork::statement::{Line, Particulars};
use tallyline_protocol::Timestamp;

/// A line goes to the side of a boundary on which a statement has shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebooking {
    payment: Particulars,
    is_debit: bool,
    from: Timestamp,
    to: Timestamp,
}

impl Rebooking {
    pub(crate) fn across(boundary: Timestamp, Line { booked_at: from, is_debit, payment }: Line) -> Self {
        Self { payment, is_debit, from, to: Timestamp(boundary.0 - u64::from(from >= boundary)) }
    }

    /// The line before its move, and after.
    pub(crate) fn lines(self) -> [Line; 2] {
        [self.from, self.to].map(|booked_at| Line {
            booked_at,
            is_debit: self.is_debit,
            payment: self.payment,
        })
    }
}
