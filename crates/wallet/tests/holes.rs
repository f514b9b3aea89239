//! Which payments go to validators that complain of holes, when some of those validators lie.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Offset, Payment, Range, Terms};
use tallyline_wallet::to_resend;

/// The offsets of what is sent for these holes, by a wallet that has paid one at each of the `sent` offsets.
fn resend(holes: impl IntoIterator<Item = (u64, u64)>, sent: impl IntoIterator<Item = u64>) -> Vec<u64> {
    let first = Sample::new(1, 6).payment(0, 1, 0, 1);
    let at = |offset| Payment { terms: Terms { offset: Offset(offset), ..first.terms }, ..first };
    let sent: Vec<_> = sent.into_iter().map(at).collect();
    let holes = holes.into_iter().map(|(start, end)| Range { start: Offset(start), end: Offset(end) });
    to_resend(&holes.collect::<Vec<_>>(), &sent).iter().map(|payment| payment.terms.offset.0).collect()
}

/// Whether a validator that takes only what adjoins its ranges would get to the end of this hole.
fn closes((start, end): (u64, u64), resend: &[u64]) -> bool {
    resend.iter().fold(start, |next, &offset| next + u64::from(offset == next)) >= end
}

#[test]
fn the_highest_hole_is_filled_first_and_each_from_its_start() {
    assert_eq!(resend([(1, 3), (4, 6)], [6, 2, 0, 5, 1, 3, 4]), [4, 5, 1, 2]);
}

#[test]
fn a_liar_cannot_use_up_the_resends_with_a_hole_above_or_around_a_real_one() {
    let real = (50_000, 50_100);
    for lie in [(60_000, 100_000), (0, u64::MAX), (10_000, 50_000), (50_050, 90_000), (9, 3)] {
        assert!(closes(real, &resend([real, lie], 0..100_000)), "{lie:?}");
    }
}

#[test]
fn among_the_holes_of_29_liars_each_real_one_still_shrinks_and_the_resends_are_bounded() {
    let real = (0..16).map(|hole| (1000 + 100 * hole, 1050 + 100 * hole));
    let lies = (0..29 * 16).map(|hole| (10_000 + 150 * hole, 10_140 + 150 * hole));
    let resend = resend(real.clone().chain(lies), 0..100_000);
    real.for_each(|(start, _)| assert!(closes((start, start + 4), &resend), "{start}"));
    assert!(resend.len() <= 4096);
}

#[test]
fn a_lying_gateway_gets_no_more_by_naming_more_holes() {
    assert!(resend((0..50_000).map(|hole| (2 * hole, 2 * hole + 1)), 0..100_000).len() <= 4096);
}
