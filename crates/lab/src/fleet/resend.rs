//! What to send to validators that refuse a payment for its account's holes.
//!
//! Such a validator takes only a payment that adjoins one it has, so each hole is filled from its start. The highest
//! hole goes first: the payments that still wait for receipts are there, and a low one may be very long.
//!
//! A wallet cannot tell a real hole from one that a liar made up. So every hole that is named also gets an equal share,
//! counted from its own start. Lies can then slow the filling of a real one, but never stop it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tallyline_protocol::{Payment, Range, RangeSet};

/// How many payments go to the highest holes.
const FOR_THE_HIGHEST: usize = 2048;
/// How many are shared among all of them.
const FOR_ALL: usize = 2048;

/// Those of an account's payments to [send again](crate::Courier::resend), in order. Give it every payment that has
/// been sent and is not called off, whether or not it is confirmed. However many payments are refused, do it at most once in
/// [`crate::retry::SILENCE`], which is time for the last to arrive.
pub fn to_resend<'a>(holes: &[Range], sent: impl IntoIterator<Item = &'a Payment>) -> Vec<Payment> {
    let joined = RangeSet::from(holes.to_vec());
    let mut inside: Vec<_> =
        sent.into_iter().filter(|payment| joined.overlaps(&payment.terms.range())).collect();
    inside.sort_by_key(|payment| payment.terms.offset);
    let turn = |at: usize| {
        (Reverse(joined.ranges().partition_point(|hole| hole.end <= inside[at].terms.offset)), at)
    };
    let shares = holes.iter().flat_map(|hole| {
        let starting_below = |point| inside.partition_point(|payment| payment.terms.offset < point);
        (starting_below(hole.start)..starting_below(hole.end)).take(FOR_ALL / holes.len())
    });

    let mut in_turn: Vec<_> = (0..inside.len()).map(turn).collect();
    in_turn.sort_unstable();
    let chosen: BTreeSet<_> = in_turn.into_iter().take(FOR_THE_HIGHEST).chain(shares.map(turn)).collect();
    chosen.into_iter().map(|(_, at)| *inside[at]).collect()
}
