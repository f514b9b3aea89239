//! Validators that are away, slow or lying.

use tallyline_protocol::wire::{Failure, Refusal};
use tallyline_protocol::{Offset, Range, ValidatorIndex};
use tallyline_relay::Measure;
use tallyline_sim::load::Conduct;

use crate::world::{World, ms};

#[test]
fn the_nearest_29_of_150_cannot_delay_a_payment() {
    use Conduct::*;
    for conduct in [Silent, Slanders, Denies, FalseSignatures, Excludes, Invents, Refuses(Refusal::Overlaps)]
    {
        let mut world = World::new(150);
        world.corrupt_nearest(29, &conduct);
        world.stream(8, 97);
        world.expect_confirmed(776, 90);
    }
}

#[test]
fn a_false_signature_spoils_one_batch() {
    let mut world = World::new(150);
    world.corrupt_nearest(29, &Conduct::FalseSignatures);
    world.stream(8, 300);
    world.expect_confirmed(2400, 106);
    assert_eq!(world.count(Measure::Distrusted(ValidatorIndex(0))), 1);
    assert!(world.checked_votes() <= 120 * world.bundles().len() + 30);
}

#[test]
fn a_frozen_validator_is_sent_little_and_is_used_again_when_it_wakes() {
    let mut world = World::new(6);
    world.corrupt_nearest(1, &Conduct::Silent);
    world.stream(1, 5000);
    assert!(world.received(0) < 800, "{}", world.received(0));

    world.corrupt_nearest(1, &Conduct::Honest);
    world.stream(1, 1200);
    world.set_conduct(1, Conduct::Silent);
    world.stream(1, 500);
    world.expect_confirmed(6700, 110);
    assert!(world.received(0) < 2600, "{}", world.received(0));
}

#[test]
fn payments_wait_for_a_quorum_and_only_unfinished_bundles_go_to_those_who_return() {
    let mut world = World::new(11);
    world.disconnect([0]);
    world.stream(1, 100);
    world.run(200);
    world.disconnect([1, 2]);
    world.stream(1, 50);
    world.run(2000);
    assert_eq!(world.replies.len(), 100);

    world.connect(0..3);
    world.run(100);
    assert_eq!(world.confirmed().count(), 150);
    assert_eq!(world.received(0), 50);
}

#[test]
fn what_a_broken_link_swallowed_is_sent_again() {
    let mut world = World::new(6);
    world.corrupt_nearest(6, &Conduct::Silent);
    world.stream(1, 1);
    world.run(100);
    world.corrupt_nearest(6, &Conduct::Honest);
    world.disconnect(0..6);
    world.connect(0..6);
    world.expect_confirmed(1, 200);
}

/// An honest validator answers everything, so this takes more liars than the promises allow.
#[test]
fn answers_lost_on_a_live_link_are_soon_asked_for_again() {
    let mut world = World::new(6);
    world.corrupt_nearest(2, &Conduct::Silent);
    world.stream(1, 100);
    world.run(100);
    world.corrupt_nearest(2, &Conduct::Honest);
    world.expect_confirmed(100, 1300);
}

/// The gateway has first served `earlier` payments, since a new one may judge a delay differently.
fn needing_a_stalled_validator(earlier: usize) -> World {
    let mut world = World::new(6);
    world.set_conduct(0, Conduct::Silent);
    world.set_cost_us([1], 100);
    world.stream(1, earlier as u64);
    world.stall(1, ms(1500));
    world.stream(1, 400);
    world.settle();
    world
}

#[test]
fn a_needed_validator_that_is_only_slow_is_not_sent_its_queue_again() {
    for earlier in [0, 1000] {
        let world = needing_a_stalled_validator(earlier);
        assert!(world.received(1) < earlier + 450, "{}", world.received(1));
        assert_eq!(world.replies.len(), earlier + 400);
        assert!(world.replies.iter().all(|reply| reply.after_ms <= 1600));
        assert!(world.failures().iter().all(|failure| matches!(failure, Failure::Busy { .. })));
    }
}

#[test]
fn nothing_is_shed_in_the_first_400_ms_of_a_stall() {
    for earlier in [0, 1000] {
        needing_a_stalled_validator(earlier).expect_confirmed(earlier + 400, 1600);
    }
}

/// It cannot tell a stall from being cut off, and in the second case its wallets need their second for other gateways.
#[test]
fn a_gateway_that_hears_no_quorum_turns_even_a_lone_payment_away() {
    let mut world = World::new(6);
    world.disconnect(0..6);
    world.stream(1, 1);
    world.run(2000);
    world.stream(1, 1);
    world.run(500);
    assert!(!world.replies.is_empty());
}

#[test]
fn a_payment_keeps_its_votes_however_long_the_quorum_is_away() {
    let mut world = World::new(6);
    world.disconnect([0, 3]);
    world.stream(2, 1);
    world.run(60_000);
    assert!(world.replies.is_empty());

    world.connect([0, 3]);
    world.run(81);
    assert_eq!((world.confirmed().count(), world.count(Measure::Fetched)), (2, 0));
    assert!(world.all_received(2));
}

#[test]
fn a_wallet_hears_of_holes_at_once_when_those_who_have_them_are_needed() {
    let holes = vec![Range { start: Offset(1), end: Offset(2) }];
    let mut world = World::new(150);
    world.corrupt_nearest(31, &Conduct::Refuses(Refusal::TooManyHoles(holes.clone())));
    world.corrupt_nearest(29, &Conduct::Honest);
    world.stream(1, 1);
    world.expect_confirmed(1, 81);

    world.disconnect((0..29).map(|away| 3 * away));
    world.stream(1, 1);
    world.run(100);
    assert_eq!(world.failures(), [Failure::TooManyHoles(holes)]);
}

/// The first payment finds the liars out. By the second, they are ignored.
#[test]
fn so_it_does_when_they_are_needed_because_liars_sign_falsely() {
    let holes = vec![Range { start: Offset(1), end: Offset(2) }];
    let mut world = World::new(150);
    world.corrupt_nearest(31, &Conduct::Refuses(Refusal::TooManyHoles(holes.clone())));
    world.corrupt_nearest(29, &Conduct::FalseSignatures);
    for payments in [1, 2] {
        world.stream(1, 1);
        world.run(100);
        assert_eq!(world.failures(), vec![Failure::TooManyHoles(holes.clone()); payments]);
    }
}

#[test]
fn and_within_half_a_second_when_liars_cite_invented_bundles_in_place_of_voting() {
    let holes = vec![Range { start: Offset(1), end: Offset(2) }];
    let mut world = World::new(150);
    world.corrupt_nearest(31, &Conduct::Refuses(Refusal::TooManyHoles(holes.clone())));
    world.corrupt_nearest(29, &Conduct::Invents);
    for payments in 1..=4 {
        world.stream(1, 1);
        world.run(400);
        assert_eq!(world.failures(), vec![Failure::TooManyHoles(holes.clone()); payments]);
    }
}

#[test]
fn liars_who_claim_holes_cannot_cut_short_the_wait_for_honest_earlier_votes() {
    for (citing, round_trip_ms) in [(2, 80), (2, 400), (121, 80)] {
        let mut world = World::new(150);
        world.set_round_trip_ms(29..150, round_trip_ms);
        let payments = world.payments(151);
        (150 - citing..150).for_each(|it| world.stamp_elsewhere(&[payments[it], payments[150]], [it]));
        world.corrupt(0..29, &Conduct::Refuses(Refusal::TooManyHoles(Vec::new())));
        world.submit(1, &payments[150..]);
        world.expect_confirmed(1, 3 * round_trip_ms);
    }
}

#[test]
fn liars_cannot_turn_a_passing_refusal_into_a_final_one() {
    let hole = Range { start: Offset(1), end: Offset(2) };
    for (refusal, failure) in [
        (Refusal::Early, Failure::Early),
        (Refusal::TooManyHoles(vec![hole]), Failure::TooManyHoles(vec![hole])),
    ] {
        let mut world = World::new(150);
        world.corrupt_nearest(150, &Conduct::Refuses(refusal));
        world.corrupt_nearest(29, &Conduct::Refuses(Refusal::Overlaps));
        world.stream(1, 1);
        world.settle();
        assert_eq!(world.failures(), [failure]);
    }
}
