//! Memory stays flat, and nothing forgotten makes a later report wrong.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Bundle, Payment, PaymentId, Signature};
use tallyline_reader::{Followed, Options};

use crate::stage::{Stage, VALIDATORS, at, stamp};

#[test]
fn memory_is_bounded_and_waiting_payments_outlast_decided_ones() {
    let memory_bytes = 100_000;
    let mut stage = Stage::with(&Options { memory_bytes, ..Options::default() });
    let stuck = stage.bundle(&[stage.payment_at(1000, at(0))]);
    stage.seal(0..8, at(0), &[stamp(&stuck, &[])]);
    for second in 1..200 {
        let bundle = stage.bundle(&[stage.payment_at(second, at(second))]);
        stage.seal(0..VALIDATORS, at(second), &[stamp(&bundle, &[])]);
        assert!(stage.view.memory_bytes() <= memory_bytes);
        assert_eq!(stage.story(bundle.ids()[0]), ["pending", "confirmed"]);
    }
    assert!(stage.view.status(&stage.payment_at(150, at(150)).id(&stage.sample.network)).is_none());
    stage.seal([8], at(200), &[stamp(&stuck, &[])]);
    assert_eq!(stage.story(stuck.ids()[0]), ["pending", "confirmed"]);
    stage.turn(Options::default().pending_retention);
    stage.seal(0..VALIDATORS, at(3600), &[]);
    assert_eq!(stage.view.memory_bytes(), 0);
}

#[test]
fn a_stragglers_vote_does_not_bring_back_a_forgotten_payment_however_it_is_dated() {
    let mut stage = Stage::with(&Options { retention: Duration::from_secs(1), ..Options::default() });
    let payments = [stage.payment_at(1, at(0)), stage.payment_at(2, at(30))];
    let (bundle, again) = (stage.bundle(&payments), stage.bundle(&[payments[1], payments[0]]));
    stage.seal(0..9, at(1), &[stamp(&bundle, &[])]);
    stage.turn(Duration::from_secs(1));
    assert_eq!(stage.view.status(&bundle.ids()[0]), None);
    stage.seal([9], at(3), &[stamp(&bundle, &[])]);
    stage.seal([10], at(3), &[stamp(&again, &[])]);
    (0..10).for_each(|_| stage.settle());
    bundle.ids().iter().for_each(|&id| assert_eq!(stage.story(id), ["pending", "confirmed"]));
    assert!(stage.view.poll_resend().is_none());
}

/// Nine validators confirm a full bundle in each of so many seconds, and then the reader's memory of them all expires.
fn confirm_and_forget(stage: &mut Stage, seconds: u64) -> Vec<Arc<Bundle>> {
    let mut confirm = |second| {
        // Nine stamps vouch for the signatures, so nobody checks them.
        let mut payments = vec![stage.payment_at(second, at(second)); 1024];
        (0..).zip(&mut payments).for_each(|(index, payment)| payment.terms.offset.0 = 10 * index);
        let bundle = stage.bundle(&payments);
        stage.seal(0..9, at(second), &[stamp(&bundle, &[])]);
        bundle
    };
    let bundles = (0..seconds).map(&mut confirm).collect();
    stage.turn(Options::default().retention);
    stage.seal(0..VALIDATORS, at(10_000), &[]);
    bundles
}

/// The first eight seconds go to a file, and the last stays in line for the next.
#[test]
fn a_confirmed_payment_is_never_listed_again_however_little_memory_there_is() {
    let mut stage = Stage::with(&Options { memory_bytes: 0, ..Options::default() });
    let bundles = confirm_and_forget(&mut stage, 9);
    assert_eq!(stage.view.memory_bytes(), 0);
    let (old, new) = (bundles.iter().map(|bundle| bundle.payments()[0]), stage.payment_at(100, at(0)));
    let again = stage.bundle(&Vec::from_iter(old.chain([new])));
    stage.seal([9, 10], at(10_001), &[stamp(&again, &[])]);
    stage.settle();
    bundles.iter().for_each(|bundle| assert_eq!(stage.story(bundle.ids()[0]), ["pending", "confirmed"]));
    assert_eq!(stage.story(again.ids()[9]), ["pending historical"]);
}

#[test]
fn a_reader_whose_scratch_folder_fails_says_no_more() {
    let scratch = "/dev/null/nowhere".into();
    let mut stage = Stage::with(&Options { memory_bytes: 0, scratch, ..Options::default() });
    let bundles = confirm_and_forget(&mut stage, 9);
    assert!(stage.view.failure().unwrap().to_string().contains("/dev/null/nowhere"));
    let (said, again) = (stage.events.len(), stage.bundle(&bundles[0].payments()[..1]));
    stage.seal([9, 10], at(10_001), &[stamp(&again, &[])]);
    stage.settle();
    assert_eq!(stage.events.len(), said);
}

/// A reader that started at 100 s is past-perfect up to 110 s when one validator stamps a payment that was issued at 0.
fn late_reader_lists(stage: &mut Stage) -> (Arc<Bundle>, PaymentId) {
    stage.view.handle_followed(Followed::Start(at(100)), stage.now);
    stage.seal(0..VALIDATORS, at(110), &[]);
    let bundle = stage.bundle(&[stage.payment_at(1, at(0))]);
    stage.seal([10], at(111), &[stamp(&bundle, &[])]);
    stage.settle();
    (bundle.clone(), bundle.ids()[0])
}

#[test]
fn a_payment_from_before_the_start_is_not_confirmed_below_a_past_perfect_time() {
    let mut stage = Stage::new();
    let (bundle, id) = late_reader_lists(&mut stage);
    stage.view.handle_receipt(&stage.sample.receipt(&bundle, 0), stage.now).unwrap();
    stage.settle();
    stage.seal([9], at(112), &[stamp(&bundle, &[])]);
    stage.settle();
    assert_eq!(stage.story(id), ["pending historical", "earlier"]);
}

#[test]
fn a_payment_from_after_the_start_is_confirmed_though_it_was_forgotten_and_past_perfect_went_by() {
    let mut stage = Stage::with(&Options { memory_bytes: 0, ..Options::default() });
    let (bundle, id) = late_reader_lists(&mut stage);
    stage.seal(0..VALIDATORS, at(200), &[]);
    let mut receipt = stage.sample.receipt(&bundle, 0);
    let vote = |voter| stage.sample.vote(voter, 1, at(111), &stamp(&bundle, &[]));
    receipt.0.parts[0].votes = (0..9).map(vote).collect();
    stage.view.handle_receipt(&receipt, stage.now).unwrap();
    stage.settle();
    assert_eq!(stage.story(id), ["pending historical", "pending historical", "historical"]);
}

/// Each record has 165 kB of stamps that vote for nothing, and one on a small bundle that stays pending.
#[test]
fn small_bundles_keep_no_more_of_a_liars_large_records_than_its_share() {
    let mut stage = Stage::with(&Options { memory_bytes: 16 << 20, ..Options::default() });
    let filler = stage.bundle(&[stage.payment_at(1000, at(0))]);
    let mut records = Vec::new();
    for payer in 0..20 {
        let pending = stage.bundle(&[stage.payment_at(payer, at(0))]);
        let mut stamps = vec![stamp(&filler, &[0, 1023]); 1024];
        stamps[1023] = stamp(&pending, &[]);
        let record = stage.sign(0, at(1), stamps).verify(&stage.sample.network).map(Arc::new).unwrap();
        records.push((Arc::downgrade(&record), pending.clone()));
        for followed in
            [Followed::Bundle(filler.clone()), Followed::Bundle(pending), Followed::Record(record)]
        {
            stage.view.handle_followed(followed, stage.now);
        }
    }
    stage.settle();
    assert!(records.iter().filter(|(record, _)| record.strong_count() > 0).count() <= 4);
    let last = &records[19].1;
    stage.seal(1..9, at(2), &[stamp(last, &[])]);
    stage.view.receipt(&last.ids()[0]).unwrap().verify(&stage.sample.network).unwrap();
}

#[test]
fn liars_cannot_drag_the_horizon_forward_with_payments_from_the_future() {
    let mut stage = Stage::with(&Options { memory_bytes: 0, ..Options::default() });
    stage.seal(0..VALIDATORS, at(1), &[]);
    let bundle = stage.bundle(&[stage.payment_at(1, at(1_000_000))]);
    stage.seal([0, 1], at(1_000_000), &[stamp(&bundle, &[])]);
    stage.seal(2..VALIDATORS, at(2), &[]);
    assert_eq!(stage.story(bundle.ids()[0]), ["pending"]);
    assert_eq!((stage.view.horizon(), stage.view.past_perfect()), (None, at(2)));
}

#[test]
fn a_second_bundle_is_kept_with_its_votes_while_the_payment_waits() {
    let mut stage = Stage::with(&Options { retention: Duration::from_secs(1), ..Options::default() });
    let (payment, other) = (stage.payment_at(1, at(0)), stage.payment_at(2, at(0)));
    let (home, again) = (stage.bundle(&[payment]), stage.bundle(&[other, payment]));
    stage.seal(0..4, at(1), &[stamp(&home, &[])]);
    stage.seal(0..4, at(1), &[stamp(&again, &[1])]);
    stage.seal(4..8, at(1), &[stamp(&again, &[])]);
    stage.seal([8], at(1), &[stamp(&again, &[1])]);
    stage.turn(Duration::from_secs(1));

    stage.seal([9], at(3), &[stamp(&again, &[0])]);
    assert_eq!(stage.story(home.ids()[0]), ["pending", "confirmed"]);
    stage.view.receipt(&home.ids()[0]).unwrap().verify(&stage.sample.network).unwrap();
    stage.seal([4], at(4), &[stamp(&home, &[])]);
    stage.settle();
    assert_eq!(stage.convictions(), [(4, "double_vote")]);
}

#[test]
fn a_payment_with_each_vote_in_a_different_bundle_is_confirmed_and_forgotten() {
    let mut stage = Stage::with(&Options::default());
    let payment = stage.payment_at(100, at(0));
    for validator in 0..VALIDATORS {
        let bundle = stage.bundle(&[payment, stage.payment_at(validator.into(), at(0))]);
        stage.seal([validator], at(1), &[stamp(&bundle, &[])]);
    }
    stage.settle();
    let id = payment.id(&stage.sample.network);
    assert_eq!(stage.view.status(&id).unwrap().votes, usize::from(VALIDATORS));
    stage.view.receipt(&id).unwrap().verify(&stage.sample.network).unwrap();
    (0..2).for_each(|_| stage.turn(Options::default().pending_retention));
    stage.seal(0..VALIDATORS, at(3600), &[]);
    assert_eq!((stage.view.memory_bytes(), stage.convictions()), (0, vec![]));
}

#[test]
fn a_payment_that_was_issued_long_ago_is_listed_before_the_past_perfect_time_passes_it() {
    let mut stage = Stage::with(&Options { memory_bytes: 5000, ..Options::default() });
    let late = stage.bundle(&[stage.payment_at(1000, at(0))]);
    for second in 1..100 {
        let bundle = stage.bundle(&[stage.payment_at(second, at(second))]);
        stage.seal(0..VALIDATORS, at(second), &[stamp(&bundle, &[])]);
    }
    assert!(stage.view.horizon() > Some(at(0)));
    stage.seal(0..8, at(100), &[stamp(&late, &[])]);
    stage.seal(0..VALIDATORS, at(110), &[]);
    assert_eq!(
        (stage.story(late.ids()[0]), stage.view.past_perfect()),
        (vec!["pending historical"], at(110))
    );
}

#[test]
fn a_liars_votes_on_forged_copies_do_not_make_a_payment_historical() {
    let mut stage = Stage::with(&Options { retention: Duration::from_secs(5), ..Options::default() });
    let payment = stage.payment_at(1, at(0));
    let forged = |byte| Payment { signature: Signature([byte; 64]), ..payment };
    let (first, second, genuine) =
        (stage.bundle(&[forged(1)]), stage.bundle(&[forged(2)]), stage.bundle(&[payment]));
    // The first copy gets its stamp later, so the second is forgotten before it.
    stage.view.handle_followed(Followed::Bundle(first.clone()), stage.now);
    stage.seal([0], at(1), &[stamp(&second, &[])]);
    stage.turn(Duration::from_secs(2));
    stage.seal([1], at(1), &[stamp(&first, &[])]);
    stage.turn(Duration::from_secs(4));
    stage.seal(2..VALIDATORS, at(7), &[stamp(&genuine, &[])]);
    assert_eq!(stage.story(genuine.ids()[0]), ["pending", "confirmed"]);
}

#[test]
fn a_payment_that_was_forgotten_undecided_is_listed_again_and_says_so() {
    let mut stage = Stage::with(&Options {
        pending_retention: Duration::ZERO,
        retention: Duration::from_secs(5),
        ..Options::default()
    });
    let bundle = stage.bundle(&[stage.payment_at(1, at(0))]);
    stage.seal(0..2, at(1), &[stamp(&bundle, &[])]);
    stage.seal(0..VALIDATORS, at(3), &[]);
    (0..15).for_each(|_| stage.settle());
    stage.seal(2..VALIDATORS, at(4), &[stamp(&bundle, &[])]);
    assert_eq!(stage.story(bundle.ids()[0]), ["pending", "pending historical", "historical"]);
    assert_eq!((stage.view.horizon(), stage.timings(bundle.ids()[0])[0].sway.min), (None, at(4)));
}

#[test]
fn a_forgotten_payments_range_starts_at_the_past_perfect_time_of_its_first_listing() {
    let mut stage = Stage::with(&Options {
        pending_retention: Duration::ZERO,
        retention: Duration::from_secs(5),
        ..Options::default()
    });
    let bundle = stage.bundle(&[stage.payment_at(1, at(0))]);
    stage.seal([0], at(1), &[]);
    stage.seal(1..VALIDATORS, at(3), &[]);
    stage.settle();
    assert_eq!(stage.view.past_perfect(), at(3));
    stage.seal(1..3, at(4), &[stamp(&bundle, &[])]);
    (0..15).for_each(|_| stage.settle());
    stage.seal([0], at(2), &[stamp(&bundle, &[])]);
    stage.seal(3..VALIDATORS, at(5), &[stamp(&bundle, &[])]);
    let timing = stage.timings(bundle.ids()[0])[0];
    assert!(timing.historical && timing.timestamp >= at(3));
    assert!(timing.sway.min >= at(3), "the range reaches below that time");
}
