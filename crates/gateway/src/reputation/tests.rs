use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BatchPlace, Bundle, Certificate, Stamp};

use super::*;

#[test]
fn the_alarm_is_raised_by_a_flood_and_not_by_a_trickle() {
    let start = Instant::now();
    let mut alarm = Alarm::new(start);
    for second in 0..10 {
        alarm.handle_waste(start + second * PROBE, FLOOD);
        assert!(!alarm.is_raised(start + second * PROBE));
    }
    alarm.handle_waste(start + 9 * PROBE, 1);
    assert!(alarm.is_raised(start + 10 * PROBE) && !alarm.is_raised(start + 11 * PROBE));
}

#[test]
fn reputation_is_earned_by_receipts_and_a_forgery_undoes_many() {
    let mut reputation = Reputation::default();
    assert_eq!([reputation.spend(Attempt::Retry, 5), reputation.spend(Attempt::First, 1)], [1, 0]);
    reputation.handle_receipts(1);
    assert_eq!([reputation.spend(Attempt::First, 5), reputation.spend(Attempt::First, 5)], [5, 3]);
    reputation.handle_receipts(30);
    reputation.handle_failures(1, 1);
    assert_eq!(reputation.spend(Attempt::First, 1), 0);
}

#[test]
fn a_backlog_of_retries_leaves_room_for_first_attempts() {
    let mut reputation = Reputation::default();
    reputation.handle_receipts(1000);
    assert_eq!(reputation.spend(Attempt::Backlog, 100_000), 100_000);
    assert_eq!(reputation.spend(Attempt::First, 4000), 4000);
}

#[test]
fn a_receipt_is_new_if_any_of_its_votes_is_and_one_liar_cannot_age_the_rest() {
    let sample = Sample::new(1, 6);
    let bundle = Bundle::new(&sample.network, vec![sample.payment(1, 2, 0, 1)]);
    let stamp = Stamp::all(bundle.root());
    let mut alarm = Alarm::new(Instant::now());
    let mut is_new = |seconds: [u64; 5]| {
        let vote = |(validator, second)| sample.vote(validator, 1, Timestamp(second * 1_000_000), &stamp);
        let certificate = Certificate {
            bundle: bundle.root(),
            votes: (0..).zip(seconds).map(vote).collect::<Vec<_>>().into(),
        };
        let places = vec![BatchPlace { certificate: 0, place: bundle.place(0) }];
        let entries = vec![BatchEntry { id: bundle.ids()[0], places }];
        alarm.handle_receipts(
            Instant::now(),
            Timestamp(u64::MAX),
            &ReceiptBatch { certificates: vec![certificate], entries },
        ) == 1
    };
    assert!(is_new([10, 10, 10, 10, 9999]) && is_new([10; 5]));
    assert!(!is_new([9; 5]));
    assert!(is_new([1, 1, 1, 1, 10]), "its last vote came after an outage");
}

#[test]
fn a_forgery_or_a_replay_is_blamed_on_its_link_until_it_brings_something_new() {
    let mut reputation = Reputation::default();
    reputation.handle_failures(0, 0);
    assert!(!reputation.is_blamed());
    for waste in [
        |reputation: &mut Reputation| reputation.handle_failures(1, 1),
        |reputation: &mut Reputation| reputation.handle_failures(1, 0),
        |reputation: &mut Reputation| reputation.handle_receipts(0),
    ] {
        waste(&mut reputation);
        assert!(reputation.is_blamed());
        reputation.handle_receipts(1);
        assert!(!reputation.is_blamed());
    }
}

#[test]
fn every_copy_of_a_payment_but_the_first_is_a_repeat() {
    let [one, other] = [0, 1].map(|offset| Sample::new(1, 6).payment(1, 2, offset, 1));
    assert_eq!([repeats(&[one, other]), repeats(&[one, other, one, one])], [0, 2]);
}

#[test]
fn whatever_validators_refuse_is_waste_and_an_overload_is_not() {
    let unknown_bank = Failure::Bank(BankRefusal::UnknownBank);
    assert!(
        [unknown_bank, Failure::Early, Failure::Overlaps, Failure::TooManyHoles(Vec::new())]
            .iter()
            .all(is_waste)
    );
    assert!(![Failure::Busy { retry_after_ms: 0 }, Failure::NoQuorum].iter().any(is_waste));
}

#[test]
fn the_deaths_of_a_backlog_are_no_waste_and_those_of_first_attempts_are() {
    let mut reputation = Reputation::default();
    reputation.handle_submitted(Attempt::Backlog, 1000);
    reputation.handle_submitted(Attempt::First, 300);
    assert_eq!([900, 400].map(|deaths| reputation.handle_deaths(deaths)), [0, 300]);
}

#[test]
fn the_barred_payments_of_a_suspended_bank_s_customers_are_no_flood() {
    assert!(!is_waste(&Failure::Bank(BankRefusal::Suspended)));
}
