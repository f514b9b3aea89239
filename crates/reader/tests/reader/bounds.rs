//! The rules about time that are easy to get wrong, one test for each.

use tallyline_protocol::{Fate, Gap, Order, SealHeader, Sway, Timestamp, ValidatorIndex};
use tallyline_reader::{Followed, Line};

use crate::stage::{Stage, VALIDATORS, at, stamp};

#[test]
fn a_payment_is_pending_until_the_last_vote_of_a_quorum_and_then_only_narrows() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    let id = bundle.ids()[0];
    for validator in 0..8 {
        stage.seal([validator], at(1 + u64::from(validator)), &[stamp(&bundle, &[])]);
    }
    stage.settle();
    assert_eq!(stage.story(id), ["pending"]);
    assert_eq!(stage.view.receipt(&id), None);

    stage.seal([8], at(9), &[stamp(&bundle, &[])]);
    stage.seal([9, 10], at(3), &[stamp(&bundle, &[])]);
    stage.settle();
    assert_eq!(stage.story(id), ["pending", "confirmed", "narrowed"]);
    let timings: Vec<_> =
        stage.timings(id).iter().map(|it| (it.sway.min, it.timestamp, it.sway.max)).collect();
    assert_eq!(timings, [(at(1), at(5), Some(at(9))), (at(3), at(4), Some(at(7)))]);
    let lines = stage.lines().into_iter().map(|line| serde_json::to_value(line).unwrap());
    let printed = lines.filter(|it| it.get("id").is_some()).map(|it| it["event"].clone());
    assert_eq!(Vec::from_iter(printed), ["pending", "confirmed", "narrowed"]);
    assert_eq!(stage.view.receipt(&id).unwrap().verify(&stage.sample.network).unwrap().id(), id);
}

#[test]
fn only_ranges_that_do_not_touch_are_ordered() {
    let mut stage = Stage::new();
    let [first, tied, later] = [(1, 1), (2, 1), (3, 2)].map(|(payer, seconds)| {
        let bundle = stage.bundle(&[stage.sample.payment(payer, 0, 0, 10)]);
        stage.seal(0..VALIDATORS, at(seconds), &[stamp(&bundle, &[])]);
        bundle.ids()[0]
    });
    let [first, tied, later] = [first, tied, later].map(|id| stage.view.status(&id).unwrap().sway);
    assert_eq!(first.order(&tied), Order::Concurrent);
    assert_eq!(first.order(&later), Order::Before);
    assert_eq!(later.order(&tied), Order::After);
}

#[test]
fn votes_spread_over_bundles_make_one_receipt() {
    let mut stage = Stage::new();
    let (payment, other) = (stage.sample.payment(1, 2, 0, 10), stage.sample.payment(3, 2, 0, 10));
    let (first, second) = (stage.bundle(&[payment]), stage.bundle(&[other, payment]));
    stage.seal(0..5, at(1), &[stamp(&first, &[]), stamp(&second, &[1])]);
    stage.seal(5..9, at(1), &[stamp(&second, &[])]);
    assert_eq!(stage.story(first.ids()[0]), ["pending", "confirmed"]);
    let receipt = stage.view.receipt(&first.ids()[0]).unwrap();
    assert_eq!(receipt.0.parts.len(), 2);
    receipt.verify(&stage.sample.network).unwrap();
    assert_eq!(stage.convictions(), []);
}

#[test]
fn past_perfect_waits_for_a_payment_that_is_not_yet_checked() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    stage.seal(0..9, at(1), &[]);
    stage.seal([0], at(2), &[stamp(&bundle, &[])]);
    stage.seal(0..9, at(5), &[]);
    assert_eq!(stage.view.past_perfect(), at(1));
    stage.settle();
    let past_perfect = |seconds| Line::PastPerfect { timestamp: at(seconds) };
    assert_eq!(
        stage.lines(),
        [past_perfect(1), Line::Pending { id: bundle.ids()[0], historical: false }, past_perfect(5)]
    );
    assert_eq!(stage.view.status(&bundle.ids()[0]).unwrap().sway, Sway { min: at(2), max: None });
}

#[test]
fn a_head_never_stands_in_for_a_vote_in_a_bundle_that_is_not_yet_checked() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(1, 2, 0, 10);
    let (lone, usual) =
        (stage.bundle(&[stage.sample.payment(3, 2, 0, 10), payment]), stage.bundle(&[payment]));
    stage.seal([0, 1], at(1), &[stamp(&lone, &[])]);
    stage.seal([0, 1], at(9), &[]);
    stage.seal([2], at(1), &[stamp(&usual, &[])]);
    stage.seal(3..VALIDATORS, at(5), &[stamp(&usual, &[])]);
    assert_eq!(stage.timings(usual.ids()[0])[0].sway.min, at(1));
}

#[test]
fn a_receipt_confirms_without_moving_a_head() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(3, 2, 0, 10), stage.sample.payment(1, 2, 0, 10)]);
    let mut receipt = stage.sample.receipt(&bundle, 1);
    let confirmation = stage.view.handle_receipt(&receipt, stage.now).unwrap();
    stage.settle();
    assert_eq!(stage.story(confirmation.id()), ["pending", "confirmed"]);
    assert_eq!(stage.timings(confirmation.id())[0].sway, confirmation.sway());
    assert_eq!(stage.view.past_perfect(), Timestamp::ZERO);
    stage.view.receipt(&confirmation.id()).unwrap().verify(&stage.sample.network).unwrap();

    receipt.0.parts[0].votes.pop();
    assert!(stage.view.handle_receipt(&receipt, stage.now).is_err());
}

#[test]
fn a_payment_first_seen_after_a_past_perfect_time_is_not_below_it() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    stage.seal(0..VALIDATORS, at(5), &[]);
    assert_eq!(stage.view.past_perfect(), at(5));
    // Two liars backdate votes that their logs never showed, and two honest validators stay silent.
    let mut receipt = stage.sample.receipt(&bundle, 0);
    let vote = |voter| stage.sample.vote(voter, 1, at(if voter < 2 { 1 } else { 6 }), &stamp(&bundle, &[]));
    receipt.0.parts[0].votes = (0..9).map(vote).collect();
    assert_eq!(stage.view.handle_receipt(&receipt, stage.now).unwrap().sway().min, at(1));
    stage.settle();
    assert_eq!(stage.timings(bundle.ids()[0])[0].sway.min, at(5));
}

/// Every log has a record at `seconds` that the view never gets, then one that it does.
fn start_mid_log(start: u64, seconds: impl Fn(u16) -> u64) -> Stage {
    let mut stage = Stage::new();
    stage.view.handle_followed(Followed::Start(at(start)), stage.now);
    for validator in 0..VALIDATORS {
        stage.sign(validator, at(0), Vec::new());
        stage.seal([validator], at(seconds(validator)), &[]);
    }
    stage
}

#[test]
fn a_reader_that_starts_mid_log_gives_only_a_receipts_bounds_at_or_below_its_horizon() {
    let mut stage = start_mid_log(100, |_| 100);
    let horizon = at(130);
    assert!(stage.lines().contains(&Line::Horizon { timestamp: horizon }));
    let bundle = stage.bundle(&[stage.payment_at(1, horizon), stage.payment_at(2, at(131))]);
    stage.seal([9, 10], at(120), &[]);
    (0..9).for_each(|validator| {
        stage.seal([validator], at(110 + u64::from(validator)), &[stamp(&bundle, &[])])
    });

    let [old, new] = [0, 1].map(|index| bundle.ids()[index]);
    assert_eq!(
        (stage.story(old), stage.story(new)),
        (vec!["pending historical", "historical"], vec!["pending", "confirmed"])
    );
    let alone = stage.view.receipt(&old).unwrap().verify(&stage.sample.network).unwrap().sway();
    assert_eq!((stage.timings(old)[0].sway, alone.min), (alone, at(110)));
    assert_eq!(stage.timings(new)[0].sway.min, at(112));
}

#[test]
fn a_head_counts_only_if_its_log_is_known_from_the_start_on() {
    for (known_from, point) in [(70, 110), (71, 105)] {
        let mut stage = start_mid_log(70, |validator| if validator < 2 { known_from } else { 1 });
        stage.seal([2], at(105), &[]);
        stage.seal((0..VALIDATORS).filter(|&validator| validator != 2), at(110), &[]);
        assert_eq!((stage.view.horizon(), stage.view.past_perfect()), (Some(at(100)), at(point)));
    }
}

#[test]
fn liars_cannot_move_the_horizon_by_hiding_the_start_of_their_logs() {
    let mut stage = Stage::new();
    for liar in [0, 1] {
        stage.sign(liar, at(0), Vec::new());
        stage.seal([liar], at(1_000_000), &[]);
    }
    stage.seal(2..VALIDATORS, at(5), &[]);
    assert_eq!((stage.view.horizon(), stage.view.past_perfect()), (None, at(5)));
}

#[test]
fn adjacent_gaps_are_reported_as_one() {
    let mut stage = Stage::new();
    for (seconds, gap) in [(1, None), (2, Some((1, 2))), (3, Some((2, 3))), (4, None), (60, Some((4, 60)))] {
        let mut record = stage.sign(3, at(seconds), Vec::new());
        let gap = gap.map(|(from, to)| Gap { from: at(from), to: at(to) });
        record.seal =
            SealHeader { gap, ..record.seal.header }.sign(&stage.sample.network, &stage.sample.validators[3]);
        stage.show(record);
    }
    stage.settle();
    let gap = |from, to| Line::Gap { validator: ValidatorIndex(3), from: at(from), to: at(to) };
    assert_eq!(stage.lines(), [gap(1, 3), gap(4, 60)]);
}

#[test]
fn no_head_of_a_log_with_a_hole_counts() {
    let mut stage = Stage::new();
    stage.seal(0..VALIDATORS, at(1), &[]);
    (0..3).for_each(|validator| _ = stage.sign(validator, at(2), Vec::new()));
    stage.seal(0..VALIDATORS, at(100), &[]);
    assert_eq!(stage.view.past_perfect(), at(1));
}

#[test]
fn events_have_their_stable_json_form() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    stage.seal(0..VALIDATORS, Timestamp(7), &[stamp(&bundle, &[])]);
    let id = bundle.ids()[0];
    assert_eq!(stage.view.status(&id).unwrap().fate, Fate::Confirmed);
    let lines: Vec<_> = stage.lines().iter().map(|line| serde_json::to_string(line).unwrap()).collect();
    let expected = [
        format!(r#"{{"event":"pending","id":"{id}"}}"#),
        format!(r#"{{"event":"confirmed","id":"{id}","timestamp":7,"min":7,"max":7}}"#),
        r#"{"event":"past_perfect","timestamp":7}"#.to_owned(),
    ];
    assert_eq!(lines, expected);
}
