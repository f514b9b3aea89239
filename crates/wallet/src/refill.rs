//! What to send to validators that refuse a payment for its account's holes.
//!
//! Such a validator takes only a payment that adjoins one it has, so each hole is filled from its start. The highest
//! hole goes first: the payments that still wait for receipts are there, and a low one may be very long.

use std::cmp::Reverse;
use std::time::Duration;

use tallyline_protocol::{Payment, RangeSet};

/// Holes are filled no more often than this, however many payments are refused for them.
pub const REFILL_PAUSE: Duration = Duration::from_millis(250);
const MAX_REFILL: usize = 2048;

/// Those of an account's payments to [send again](crate::Courier::refill), in order. Give it every payment that has
/// been sent and is not called off, whether or not it is confirmed.
pub fn to_refill<'a>(holes: &RangeSet, sent: impl IntoIterator<Item = &'a Payment>) -> Vec<Payment> {
    let mut inside: Vec<_> =
        sent.into_iter().filter(|payment| holes.overlaps(&payment.terms.range())).collect();
    let hole = |payment: &Payment| holes.ranges().partition_point(|hole| hole.end <= payment.terms.offset);
    inside.sort_by_key(|payment| (Reverse(hole(payment)), payment.terms.offset));
    inside.into_iter().take(MAX_REFILL).copied().collect()
}
