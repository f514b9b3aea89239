//! Payments that have been in other bundles before.

use tallyline_relay::Measure;
use tallyline_sim::load::Conduct;

use crate::world::World;

#[test]
fn a_receipt_spans_the_bundle_of_a_gateway_that_died_mid_broadcast() {
    for reached in [1, 29, 30, 31, 75, 119, 150] {
        let mut world = World::new(150);
        let payments = world.payments(10);
        world.stamp_elsewhere(&payments, 0..reached);
        world.submit(1, &payments[3..5]);
        world.expect_confirmed(2, 110);
        // Up to β = 29 citations may all be lies, and the other validators make a quorum without them.
        assert_eq!(world.count(Measure::Fetched), usize::from(reached > 29), "{reached}");
    }
}

#[test]
fn a_few_earlier_votes_are_fetched_when_the_quorum_needs_them() {
    let mut world = World::new(150);
    let payments = world.payments(10);
    world.stamp_elsewhere(&payments, [148, 149]);
    world.corrupt_nearest(30, &Conduct::Silent);
    world.submit(1, &payments[..1]);
    world.expect_confirmed(1, 180);
    assert_eq!(world.receipts[0].0.parts.len(), 2);
}

#[test]
fn a_gateway_that_sent_each_validator_another_bundle_cannot_strand_a_payment() {
    let mut world = World::new(150);
    let victims = world.payments(40);
    for validator in 0..150 {
        let mut payments = world.payments(1 + validator % 7);
        payments.extend(&victims);
        world.stamp_elsewhere(&payments, [validator]);
    }
    world.submit(1, &victims);
    world.expect_confirmed(40, 250);
    assert!(world.receipts.iter().all(|receipt| receipt.0.parts.len() == 120));
}

/// The honest gateway hears of each payment 600 ms late, and has what is left of the second.
#[test]
fn padding_those_bundles_costs_no_payment_its_second() {
    for (validators, padding, victims) in [(6, 1023, 30), (150, 200, 4)] {
        let mut world = World::new(validators);
        let (padding, victims) = (world.payments(padding), world.payments(victims));
        for &victim in &victims {
            for validator in 0..validators {
                let mut payments = padding.clone();
                payments.insert(validator, victim);
                world.stamp_elsewhere(&payments, [validator]);
            }
        }
        world.run(600);
        for &victim in &victims {
            world.submit(1, &[victim]);
            world.run(50);
        }
        world.expect_confirmed(victims.len(), 250);
        assert_eq!(world.count(Measure::Fetched), 0);
    }
}

#[test]
fn nor_does_splitting_a_thousand_bundles_a_second() {
    let mut world = World::new(6);
    let padding = world.payments(6);
    for victim in world.payments(2000) {
        (0..6).for_each(|validator| world.stamp_elsewhere_soon(&[padding[validator], victim], [validator]));
        world.run(1);
        world.submit(1, &[victim]);
    }
    world.expect_confirmed(2000, 250);
}

#[test]
fn liars_who_keep_or_falsify_their_places_lose_only_their_own_votes() {
    for conduct in [Conduct::WithholdsBodies, Conduct::FalseBodies] {
        let mut world = World::new(150);
        world.corrupt_nearest(29, &conduct);
        let mut payments = world.payments(6);
        for group in 0..6 {
            payments.rotate_left(1);
            world.stamp_elsewhere(&payments, 25 * group..25 * (group + 1));
        }
        world.submit(1, &payments[..3]);
        world.expect_confirmed(3, 250);
    }
}

#[test]
fn an_earlier_vote_counts_only_for_the_payments_that_it_covers() {
    let mut world = World::new(11);
    let payments = world.payments(6);
    world.stamp_elsewhere(&payments[..2], 0..5);
    world.stamp_elsewhere(&payments[1..5], 3..9);
    world.submit(1, &payments.into_iter().rev().collect::<Vec<_>>());
    world.expect_confirmed(6, 150);
}

#[test]
fn an_earlier_bundle_is_fetched_and_checked_once_however_its_payments_come_back() {
    let mut world = World::new(150);
    let payments = world.payments(200);
    world.stamp_elsewhere(&payments, 0..150);
    for retried in payments.chunks(10) {
        world.submit(1, retried);
        world.run(30);
    }
    world.expect_confirmed(200, 90);
    assert_eq!((world.count(Measure::Fetched), world.checked_votes()), (1, 120));
}

#[test]
fn a_retry_of_the_very_same_bundle_needs_no_fetch() {
    let mut world = World::new(11);
    let payments = world.payments(3);
    for _ in 0..2 {
        world.submit(1, &payments);
        world.run(200);
    }
    world.expect_confirmed(6, 81);
    assert_eq!(world.count(Measure::Fetched), 0);
}

#[test]
fn liars_who_keep_or_falsify_bodies_delay_a_retry_once_and_its_neighbours_never() {
    for conduct in [Conduct::WithholdsBodies, Conduct::FalseBodies] {
        let mut world = World::new(150);
        world.corrupt_nearest(29, &conduct);
        for limit_ms in [600, 300] {
            let payments = world.payments(4);
            world.stamp_elsewhere(&payments[..2], 0..150);
            world.replies.clear();
            world.submit(1, &payments[1..]);
            world.expect_confirmed(3, limit_ms);
            assert!(world.replies[..2].iter().all(|reply| reply.after_ms <= 81), "{conduct:?}");
        }
    }
}
