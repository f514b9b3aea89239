//! Each kind of offence that the view can see. `following` has the rest, and `model` shows that honest
//! output is never taken for one.

use tallyline_protocol::{Payment, Receipt, Signature, ValidatorIndex};

use crate::stage::{Stage, at, stamp};

#[test]
fn a_second_vote_is_evidence_and_the_first_still_counts() {
    let mut stage = Stage::new();
    let (payment, other) = (stage.sample.payment(1, 2, 0, 10), stage.sample.payment(3, 2, 0, 10));
    let (home, elsewhere) = (stage.bundle(&[payment]), stage.bundle(&[other, payment]));
    let repeating = stage.bundle(&[payment, payment]);
    let orders = [(&home, &home), (&home, &elsewhere), (&elsewhere, &home), (&elsewhere, &elsewhere)];
    for (validator, (first, second)) in (0..).zip(orders) {
        stage.seal([validator], at(1), &[stamp(first, &[])]);
        stage.seal([validator], at(2), &[stamp(second, &[])]);
    }
    stage.seal([4], at(1), &[stamp(&repeating, &[])]);
    stage.settle();
    assert_eq!(stage.convictions(), [0, 1, 2, 3, 4].map(|validator| (validator, "double_vote")));
    assert_eq!(stage.view.votes(&home.ids()[0]).unwrap()[..5], [Some(at(1)); 5]);
}

#[test]
fn coming_back_for_a_payment_left_out_is_no_offence() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10), stage.sample.payment(3, 2, 0, 10)]);
    stage.seal(0..9, at(1), &[stamp(&bundle, &[1])]);
    stage.seal(0..9, at(2), &[stamp(&bundle, &[0])]);
    stage.settle();
    assert_eq!(stage.timings(bundle.ids()[1])[0].timestamp, at(2));
    assert_eq!(stage.convictions(), []);
}

#[test]
fn votes_for_overlapping_payments_are_evidence_and_votes_for_adjacent_ones_are_not() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(
        &[(0, 10), (10, 5), (9, 1)].map(|(offset, amount)| stage.sample.payment(1, 2, offset, amount)),
    );
    stage.seal([0], at(1), &[stamp(&bundle, &[2])]);
    stage.seal([1], at(1), &[stamp(&bundle, &[1])]);
    stage.settle();
    assert_eq!(stage.convictions(), [(1, "overlapping_votes")]);
}

#[test]
fn only_a_vote_for_the_invalid_payment_of_a_bundle_is_evidence() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10), stage.sample.payment(3, 2, 0, u64::MAX)]);
    stage.seal([0], at(1), &[stamp(&bundle, &[1])]);
    stage.settle();
    assert_eq!(stage.convictions(), []);
    stage.seal([1], at(1), &[stamp(&bundle, &[])]);
    assert_eq!(stage.convictions(), [(1, "invalid_vote")]);
    assert_eq!((stage.story(bundle.ids()[0]), stage.story(bundle.ids()[1])), (vec!["pending"], vec![]));
}

#[test]
fn a_fork_is_found_from_another_readers_seal_whichever_side_comes_first() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    let other_side = |stage: &Stage, validator| {
        stage.sample.record(validator, None, at(1), vec![stamp(&bundle, &[])]).seal
    };
    stage.view.handle_seal(other_side(&stage, 0));
    stage.seal(0..3, at(1), &[]);
    stage.view.handle_seal(other_side(&stage, 1));
    // An archive's forgery, and a true copy.
    let mut forged = other_side(&stage, 1);
    for validator in [2, 999] {
        forged.header.validator = ValidatorIndex(validator);
        stage.view.handle_seal(forged);
    }
    stage.view.handle_seal(stage.logs[2][0].seal);
    // Two archives, shown different seals that this reader never gets.
    stage.view.handle_seal(other_side(&stage, 3));
    stage.view.handle_seal(stage.sample.record(3, None, at(1), Vec::new()).seal);
    stage.settle();
    assert_eq!(stage.convictions(), [(0, "fork"), (1, "fork"), (3, "fork")]);
}

#[test]
fn a_receipts_votes_are_compared_with_the_logs() {
    let mut stage = Stage::new();
    let [bundle, decoy] = [1, 3].map(|payer| stage.bundle(&[stage.sample.payment(payer, 2, 0, 10)]));
    stage.seal([0], at(1), &[stamp(&decoy, &[])]);
    stage.seal([1, 2], at(2), &[]);
    stage.seal(3..6, at(1), &[stamp(&bundle, &[])]);
    let Receipt(mut endorsement) = stage.sample.receipt(&bundle, 0);
    let vote = |voter| stage.sample.vote(voter, u64::from(voter == 2), at(1), &stamp(&bundle, &[]));
    endorsement.parts[0].votes = (0..9).map(vote).collect();
    stage.view.handle_receipt(&Receipt(endorsement), stage.now).unwrap();
    stage.seal(6..9, at(1), &[stamp(&bundle, &[])]);
    stage.settle();
    assert_eq!(stage.convictions(), [(0, "unlogged_vote"), (1, "fork"), (2, "time_reversed")]);
}

#[test]
fn a_convicted_forgers_bundles_are_hardly_checked_and_hold_back_no_past_perfect_time() {
    let mut stage = Stage::new();
    let forged = |stage: &mut Stage, payer| {
        let valid = stage.payment_at(payer, at(0));
        let mut payments = vec![Payment { signature: Signature([1; 64]), ..valid }; 300];
        (1..).zip(&mut payments).for_each(|(offset, payment)| payment.terms.offset.0 = offset);
        payments.push(valid);
        stage.bundle(&payments)
    };
    let bundles: Vec<_> = (0..5).map(|payer| forged(&mut stage, payer)).collect();
    stage.seal([0], at(1), &[stamp(&bundles[0], &[])]);
    stage.settle();
    assert_eq!(stage.convictions(), [(0, "invalid_vote")]);
    bundles[1..].iter().for_each(|bundle| stage.seal([0], at(2), &[stamp(bundle, &[])]));
    stage.seal(0..11, at(3), &[]);
    assert_eq!(stage.view.past_perfect(), at(3));
    stage.settle();
    let is_listed = |stage: &Stage, number: usize| stage.story(bundles[number].ids()[300]) == ["pending"];
    assert_eq!([1, 2, 3, 4].map(|number| is_listed(&stage, number)), [true, false, false, false]);

    stage.seal([1], at(4), &[stamp(&bundles[4], &[])]);
    stage.seal(0..11, at(5), &[]);
    assert_eq!(stage.view.past_perfect(), at(3), "this stamper may be honest");
    stage.settle();
    assert!(is_listed(&stage, 4) && stage.view.past_perfect() == at(5));
}
