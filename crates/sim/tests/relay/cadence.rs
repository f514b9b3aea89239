//! When bundles are cut. Most tests have one of 150 gateways at the peak: 800 payments a second, however they come.

use crate::world::{World, scramble};

const SECONDS: u64 = 8;
/// The round trip to a quorum, with the relay's own work.
const ANSWER_MS: u64 = 81;
const LONGEST_WAIT_MS: u64 = 75;

/// Feeds a gateway so many payments in each millisecond. Returns its bundles a second, and the median wait for one.
fn feed(mut arriving: impl FnMut(u64) -> usize) -> (f64, u64) {
    let (mut world, mut count) = (World::among(6, 150), 0);
    for at_ms in 0..SECONDS * 1000 {
        let payments = arriving(at_ms);
        world.stream(payments, 1);
        count += payments;
    }
    world.expect_confirmed(count, ANSWER_MS + LONGEST_WAIT_MS);
    let mut waits: Vec<_> = world.replies.iter().map(|reply| reply.after_ms - ANSWER_MS).collect();
    waits.sort_unstable();
    let (per_s, median_ms) = (world.bundles().len() as f64 / SECONDS as f64, waits[count / 2]);
    println!("{per_s} bundles a second, and a median wait of {median_ms} ms");
    (per_s, median_ms)
}

#[test]
fn payments_at_random_share_the_networks_budget() {
    let (per_s, _) =
        feed(|at_ms| (0..8).filter(|slot| scramble(8 * at_ms + slot).is_multiple_of(10)).count());
    assert!(per_s <= 15.0);
}

/// Runs of 64 payments, with those of wallets that pay alone between them.
fn runs() -> [(f64, u64); 3] {
    [(8, 77), (8, 85), (64, 80)].map(|(per_ms, every_ms)| {
        let in_run = |at_ms| if at_ms % every_ms < 64 / per_ms { per_ms as usize } else { 0 };
        feed(|at_ms| in_run(at_ms) + usize::from(scramble(at_ms).is_multiple_of(125)))
    })
}

#[test]
fn a_run_of_payments_does_not_wait() {
    assert!(runs().iter().all(|&(_, median_ms)| median_ms <= 10));
}

#[test]
fn a_run_of_payments_makes_one_bundle() {
    assert!(runs().iter().all(|&(per_s, _)| per_s <= 15.0));
}

/// Streams a payment each millisecond for two seconds. Returns the bundles of the second, and its longest wait for a receipt.
fn stream_at_distance(world: &mut World, round_trip_ms: u64) -> (usize, u64) {
    world.set_round_trip_ms(0..6, round_trip_ms);
    world.stream(1, 1000);
    let (bundles, replies) = (world.bundles().len(), world.replies.len());
    world.stream(1, 1000);
    (world.bundles().len() - bundles, world.replies[replies..].iter().map(|it| it.after_ms).max().unwrap())
}

#[test]
fn the_wait_for_a_cut_follows_the_time_that_bundles_take() {
    let mut world = World::among(6, 2);
    for round_trip_ms in [16, 60, 100, 16] {
        let (bundles, slowest_ms) = stream_at_distance(&mut world, round_trip_ms);
        assert!(slowest_ms <= round_trip_ms * 4 / 3 + 3, "{slowest_ms} ms at {round_trip_ms}");
        assert!(bundles as u64 <= 3000 / round_trip_ms.min(72) + 1, "{bundles} bundles at {round_trip_ms}");
    }
}

#[test]
fn near_validators_never_bring_a_gateway_beyond_its_share_of_the_budget() {
    assert!(stream_at_distance(&mut World::among(6, 32), 2).0 <= 2000 / 32 + 1);
}

#[test]
fn a_near_quorum_that_suddenly_takes_most_of_the_second_makes_no_payment_wait_for_room() {
    let mut world = World::among(6, 2);
    let stream = |world: &mut World, payments| {
        for _ in 0..payments {
            world.stream(1, 1);
            world.run(1);
        }
    };
    world.set_round_trip_ms(0..6, 8);
    stream(&mut world, 1);
    // A relay that has only just started cuts few tiny bundles anyway.
    world.run(30_000);
    stream(&mut world, 499);
    world.set_round_trip_ms(0..2, 800);
    stream(&mut world, 1000);
    world.expect_confirmed(1500, 850);
}
