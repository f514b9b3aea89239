//! Noes, later rounds, and the evidence that they can make.

use tallyline_protocol::{Offset, Round, Terms, Timestamp};
use tallyline_reader::Line;

use crate::stage::{Stage, at, later_yes, no, stamp};

#[test]
fn only_a_quorum_of_one_round_ends_a_payment() {
    let mut stage = Stage::new();
    let [paid, dead] = [1, 2].map(|payer| stage.bundle(&[stage.sample.payment(payer, 0, 0, 10)]));
    for (round, voters) in [(1, 0..8), (2, 3..11)] {
        stage.seal(voters, at(round.into()), &[later_yes(&paid, round, at(1)), no(&dead, round)]);
    }
    stage.settle();
    assert_eq!((stage.story(paid.ids()[0]), stage.story(dead.ids()[0])), (vec!["pending"], vec![]));
    stage.seal([0], at(3), &[later_yes(&paid, 2, at(1)), no(&dead, 2)]);
    assert_eq!(stage.story(paid.ids()[0]), ["pending", "confirmed"]);
    stage.settle();
    let receipt = stage.view.receipt(&paid.ids()[0]).unwrap();
    assert_eq!(receipt.verify(&stage.sample.network).unwrap().round(), Round(2));
    assert_eq!((stage.round_of_death(dead.ids()[0]), stage.convictions()), (Some(2), vec![]));
}

#[test]
fn a_split_vote_that_a_later_round_ends_convicts_nobody_and_is_dated_by_the_first_yeses() {
    let mut stage = Stage::new();
    let [winner, loser] = [2, 3].map(|payee| stage.bundle(&[stage.sample.payment(1, payee, 0, 10)]));
    let id = winner.ids()[0];
    stage.seal(0..11, at(1), &[]);
    stage.seal(0..6, at(2), &[stamp(&winner, &[])]);
    stage.seal(6..11, at(2), &[stamp(&loser, &[]), no(&winner, 0)]);
    stage.seal(0..11, at(50), &[]);
    let before = stage.view.status(&id).unwrap().sway;
    assert_eq!((before.min, stage.view.past_perfect()), (at(2), at(50)));

    // In another bundle, and twice, as when two archives propose.
    let proposed = stage.bundle(&[stage.sample.payment(4, 2, 0, 10), winner.payments()[0]]);
    for bundle in [&proposed, &winner] {
        stage.seal(2..6, at(60), &[later_yes(bundle, 1, at(2))]);
        stage.seal(6..11, at(60), &[later_yes(bundle, 1, at(60))]);
    }
    stage.settle();
    let (timing, receipt) = (stage.timings(id)[0], stage.view.receipt(&id).unwrap());
    assert_eq!((timing.timestamp, timing.sway.min, timing.sway.max), (at(60), at(2), Some(at(60))));
    assert_eq!(receipt.verify(&stage.sample.network).unwrap().timestamp(), timing.timestamp);
    stage.seal(0..2, at(70), &[later_yes(&winner, 1, at(2))]);
    assert_eq!(stage.view.status(&id).unwrap().timestamp, Some(at(2)));
    let lines = stage.lines();
    let place = |line| lines.iter().position(|it| *it == line).unwrap();
    assert!(place(Line::Pending { id, historical: false }) < place(Line::PastPerfect { timestamp: at(50) }));
    assert_eq!((stage.round_of_death(loser.ids()[0]), stage.convictions()), (Some(1), vec![]));
}

#[test]
fn a_receipt_of_a_later_round_confirms_a_payment_whose_bundle_the_reader_lacks() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[1, 2, 3].map(|payer| stage.sample.payment(payer, 0, 0, 10)));
    let confirmation =
        stage.view.handle_receipt(&stage.sample.receipt_in(&bundle, 2, Round(3)), stage.now).unwrap();
    stage.settle();
    assert_eq!(stage.timings(bundle.ids()[2])[0].timestamp, confirmation.timestamp());
    assert_eq!(stage.view.receipt(&bundle.ids()[2]).unwrap().verify(&stage.sample.network), Ok(confirmation));
}

#[test]
fn a_payment_of_another_run_is_a_rival_unless_its_signer_knew_the_lower() {
    let mut stage = Stage::new();
    let run = stage.bundle(&[0, 10].map(|offset| stage.sample.run_payment(1, 2, offset, 10)));
    let [unaware, aware] = [(19, 30), (20, 40)].map(|(known, offset)| {
        let terms = Terms { known: Offset(known), ..stage.sample.terms(1, 2, offset, 1) };
        stage.bundle(&[terms.sign(&stage.sample.network, &stage.sample.wallet(1))])
    });
    stage.seal(0..9, at(1), &[stamp(&run, &[])]);
    stage.seal([0, 10], at(2), &[stamp(&unaware, &[])]);
    stage.seal([1], at(2), &[stamp(&aware, &[])]);
    stage.settle();
    assert_eq!([&unaware, &aware].map(|it| stage.round_of_death(it.ids()[0])), [Some(0), None]);
    assert_eq!(stage.convictions(), [(0, "overlapping_votes")]);
}

#[test]
fn contradictions_within_a_round_and_two_dates_are_evidence_in_one_bundle_or_two() {
    let mut stage = Stage::new();
    let (payment, other) = (stage.sample.payment(1, 2, 0, 10), stage.sample.payment(3, 2, 0, 10));
    let (home, elsewhere) = (stage.bundle(&[payment]), stage.bundle(&[other, payment]));
    let rival = stage.bundle(&[stage.sample.payment(1, 3, 5, 10)]);
    let pairs = [
        (stamp(&home, &[]), no(&home, 0), Some("yes_and_no")),
        (no(&elsewhere, u32::MAX), later_yes(&home, u32::MAX, at(1)), Some("yes_and_no")),
        (stamp(&home, &[]), later_yes(&home, 1, at(0)), Some("two_first_yeses")),
        (later_yes(&home, 1, at(1)), later_yes(&home, 1, at(2)), Some("two_first_yeses")),
        (later_yes(&elsewhere, 2, at(1)), stamp(&home, &[]), Some("two_first_yeses")),
        (later_yes(&home, 2, at(1)), later_yes(&rival, 2, at(2)), Some("overlapping_votes")),
        (stamp(&home, &[]), no(&home, 1), None),
        (no(&home, 0), no(&elsewhere, 0), None),
        (later_yes(&home, 1, at(1)), later_yes(&rival, 2, at(2)), None),
    ];
    let mut guilty = Vec::new();
    for (validator, (first, second, kind)) in (0..).zip(pairs) {
        stage.seal([validator], at(1), &[first]);
        stage.seal([validator], at(2), &[second]);
        guilty.extend(kind.map(|kind| (validator, kind)));
    }
    stage.settle();
    assert_eq!(stage.convictions(), guilty);
}

#[test]
fn a_liars_countless_rounds_take_no_memory_and_hide_no_ending() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    let flood = |stage: &mut Stage, rounds: std::ops::Range<u32>| {
        rounds.for_each(|round| stage.seal([0], at(1), &[later_yes(&bundle, round, Timestamp::ZERO)]));
        stage.view.memory_bytes()
    };
    assert_eq!(flood(&mut stage, 1..20), flood(&mut stage, 20..500));
    stage.seal(1..10, at(2), &[later_yes(&bundle, 600, at(2))]);
    assert_eq!(stage.timings(bundle.ids()[0])[0].timestamp, at(2));
}
