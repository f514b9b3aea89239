//! A reader may be stopped at any moment, and started again from its last past-perfect time.

use tallyline_protocol::{Bundle, PaymentId, Receipt, Timestamp, ValidatorIndex};
use tallyline_reader::{Begin, Line, Options};

use crate::rig::{Rig, Serves, ms};
use crate::stage::{VALIDATORS, at};

/// A hundred seconds of logs. One payment has four votes at 1 s, and the five more that it needs at 3 s.
fn history(archives: &[Serves], begin: Begin) -> (Rig, PaymentId) {
    let mut rig = Rig::with_archives(&Options { begin, resend: false, ..Options::default() }, Some(archives));
    let stamp = rig.stamp(1);
    let bundle = Bundle::decode(&rig.sample.network, rig.bodies[&stamp.bundle].clone()).unwrap();
    rig.seal(0..4, at(1), std::slice::from_ref(&stamp));
    rig.seal(0..VALIDATORS, at(1) + ms(500), &[]);
    rig.seal(4..9, at(3), &[stamp]);
    (4..=100).for_each(|second| rig.seal(0..VALIDATORS, at(second), &[]));
    rig.receipts.push(Receipt(rig.sample.endorsement(&bundle, 0, 0..9)));
    (rig, bundle.ids()[0])
}

/// The highest past-perfect time before the payment is reported as final, which it must be.
fn resumes_from(rig: &Rig, payment: PaymentId) -> Timestamp {
    let is_final =
        |line: &Line| matches!(line, Line::Confirmed { id, .. } | Line::Earlier { id, .. } if *id == payment);
    let before = &rig.lines[..rig.lines.iter().position(is_final).expect("it is never reported")];
    let point =
        |line: &Line| if let Line::PastPerfect { timestamp } = line { Some(*timestamp) } else { None };
    before.iter().filter_map(point).max().unwrap_or_default()
}

#[test]
fn the_past_perfect_time_does_not_leave_behind_a_payment_whose_last_vote_is_in_an_unread_log() {
    for archives in [&[Serves::Honestly][..], &[Serves::Rubbish, Serves::Nothing, Serves::Honestly]] {
        let (mut rig, id) = history(archives, Begin::Oldest);
        rig.connect();
        rig.core.follower.handle_disconnected(ValidatorIndex(0));
        (0..archives.len()).for_each(|archive| rig.core.follower.set_archive_link(archive, false));
        rig.run(ms(10_000));
        (0..archives.len()).for_each(|archive| rig.core.follower.set_archive_link(archive, true));
        rig.run(ms(15_000));
        assert!(resumes_from(&rig, id) < at(33), "a reader that resumes there would meet none of its votes");
        assert_eq!(rig.core.view.past_perfect(), at(100));
    }
}

#[test]
fn nor_does_a_resumed_reader_leave_behind_one_that_straddles_its_start() {
    let (mut rig, id) = history(&[Serves::Honestly], Begin::Horizon(at(32)));
    rig.connect();
    rig.run(ms(10_000));
    assert!(resumes_from(&rig, id) < at(33));
    assert_eq!(rig.core.view.past_perfect(), at(100));
}

#[test]
fn a_payment_that_has_no_receipt_holds_the_past_perfect_time_only_until_the_archives_say_so() {
    let (mut rig, _) = history(&[Serves::Honestly], Begin::Horizon(at(32)));
    rig.receipts.clear();
    rig.connect();
    rig.run(ms(2000));
    assert_eq!(rig.core.view.past_perfect(), at(100));
}

#[test]
fn one_archive_that_denies_a_payment_again_and_again_does_not_speak_for_the_others() {
    let (mut rig, id) = history(&[Serves::Honestly; 3], Begin::Horizon(at(32)));
    let receipts = std::mem::take(&mut rig.receipts);
    rig.connect();
    (1..3).for_each(|archive| rig.core.follower.set_archive_link(archive, false));
    rig.run(ms(5000));
    rig.receipts = receipts;
    (1..3).for_each(|archive| rig.core.follower.set_archive_link(archive, true));
    rig.run(ms(15_000));
    assert!(resumes_from(&rig, id) < at(33));
    assert_eq!(rig.core.view.past_perfect(), at(100));
}

#[test]
fn no_number_of_archives_that_are_behind_can_deny_a_payment() {
    let (mut rig, id) = history(&[Serves::Stale, Serves::Stale, Serves::Honestly], Begin::Horizon(at(32)));
    rig.connect();
    rig.core.follower.set_archive_link(2, false);
    rig.run(ms(5000));
    rig.core.follower.set_archive_link(2, true);
    rig.run(ms(15_000));
    assert!(resumes_from(&rig, id) < at(33));
    assert_eq!(rig.core.view.past_perfect(), at(100));
}

#[test]
fn one_archive_that_is_down_does_not_hold_the_past_perfect_time() {
    for archives in [&[Serves::Honestly; 2][..], &[Serves::Honestly; 3]] {
        let (mut rig, _) = history(archives, Begin::Horizon(at(32)));
        rig.receipts.clear();
        rig.connect();
        rig.core.follower.set_archive_link(0, false);
        rig.run(ms(3000));
        assert_eq!(rig.core.view.past_perfect(), at(100));
    }
}

#[test]
fn nor_does_it_leave_behind_a_payment_whose_last_vote_a_liar_keeps_out_of_its_log() {
    let options = Options { begin: Begin::Oldest, resend: false, ..Options::default() };
    let mut rig = Rig::with_archives(&options, Some(&[Serves::Honestly]));
    let stamp = rig.stamp(1);
    let bundle = Bundle::decode(&rig.sample.network, rig.bodies[&stamp.bundle].clone()).unwrap();
    rig.seal(0..8, at(1), &[stamp]);
    (2..=100).for_each(|second| rig.seal(0..VALIDATORS, at(second), &[]));
    rig.receipts.push(Receipt(rig.sample.endorsement(&bundle, 0, 0..9)));
    rig.connect();
    rig.run(ms(10_000));
    assert!(resumes_from(&rig, bundle.ids()[0]) < at(31));
    assert_eq!(rig.core.view.past_perfect(), at(100));
}
