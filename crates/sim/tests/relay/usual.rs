//! Honest validators: bundling, cost, and bad payments.

use tallyline_protocol::wire::Failure;
use tallyline_protocol::{Amount, Invalid};
use tallyline_relay::Measure;

use crate::world::World;

#[test]
fn a_payment_in_a_trickle_takes_one_round_trip() {
    let mut world = World::new(150);
    for pause_ms in [200, 5, 5, 200] {
        world.stream(1, 1);
        world.run(pause_ms);
    }
    world.expect_confirmed(4, 81);
    assert_eq!(world.receipts[0].0.votes().count(), 120);
}

#[test]
fn a_stream_costs_one_batch_of_votes_for_each_bundle() {
    let mut world = World::new(150);
    world.stream(8, 300);
    world.expect_confirmed(2400, 106);
    let bundles = world.bundles();
    assert!(bundles[4..bundles.len() - 1].iter().all(|&size| size == 64), "{bundles:?}");
    assert_eq!(world.checked_votes(), 120 * bundles.len());
    assert_eq!(world.count(Measure::Fetched), 0);
    assert!(world.all_received(2400));
}

#[test]
fn a_small_gateway_bundles_for_longer_and_a_large_one_fills_its_bundles() {
    let mut small = World::new(6);
    small.stream(1, 251);
    assert_eq!(small.bundles().len(), 14);

    let mut large = World::new(6);
    large.stream(200, 30);
    large.expect_confirmed(6000, 110);
    assert!(large.bundles().iter().filter(|&&size| size == 256).count() >= 18, "{:?}", large.bundles());
}

#[test]
fn many_small_gateways_share_the_networks_budget_and_a_trickle_still_leaves_at_once() {
    // 800 payments a second, evenly or in bursts, from one of 150 gateways.
    for (burst, every_ms, most_per_s) in [(4, 5, 15), (64, 80, 19), (100, 125, 25)] {
        let mut world = World::among(6, 150);
        for _ in 0..4000 / every_ms {
            world.stream(4, burst / 4);
            world.run(every_ms - burst / 4);
        }
        world.expect_confirmed(3200, 81 + 75);
        assert!(world.bundles().len() <= 4 * most_per_s, "{:?}", world.bundles());
    }

    let mut world = World::among(6, 150);
    for pause_ms in [300, 5, 5, 300] {
        world.stream(1, 1);
        world.run(pause_ms);
    }
    world.expect_confirmed(4, 81);
}

#[test]
fn invalid_payments_fail_alone_and_never_reach_a_validator() {
    let mut world = World::new(6);
    let mut payments = world.payments(5);
    payments[1].signature.0[0] ^= 1;
    payments[3].terms.amount = Amount(u64::MAX);
    world.submit(1, &payments);
    world.settle();
    assert_eq!(world.failures(), [Invalid::ForgedPayment, Invalid::Unfunded].map(Failure::Invalid));
    assert_eq!(world.confirmed().count(), 3);
}

#[test]
fn a_forged_copy_does_not_take_the_place_of_the_real_payment() {
    let mut world = World::new(6);
    world.stream(1, 1);
    let real = world.payments(1);
    let mut forged = real.clone();
    forged[0].signature.0[0] ^= 1;
    world.submit(2, &forged);
    world.submit(3, &real);
    world.settle();
    let outcome =
        |session| world.replies.iter().find(|reply| reply.session == session).unwrap().failure.clone();
    assert_eq!((outcome(2), outcome(3)), (Some(Failure::Invalid(Invalid::ForgedPayment)), None));
}

#[test]
fn a_payment_in_hand_is_sent_once_and_each_session_gets_its_own_reply() {
    let mut world = World::new(6);
    let payments = world.payments(4);
    world.submit(1, &payments);
    world.run(30);
    world.submit(1, &payments);
    world.submit(2, &payments[..1]);
    world.expect_confirmed(5, 81);
    assert_eq!(world.received(0), 4);
}

#[test]
fn a_later_rival_overlaps_if_its_range_is_all_taken_and_otherwise_dies() {
    let mut world = World::new(11);
    let payments =
        [(2, 0), (3, 0), (3, 5), (2, 15)].map(|(payee, offset)| world.sample().payment(1, payee, offset, 10));
    let ids = payments.map(|payment| payment.id(&world.sample().network));
    world.submit(1, &payments);
    world.settle();
    assert_eq!((world.replies[0].id, world.failures()), (ids[1], vec![Failure::Overlaps]));
    assert_eq!((world.confirmed().count(), &world.dead[..]), (2, &ids[2..3]));
}
