//! More work than there is room for.

use tallyline_protocol::wire::Failure;
use tallyline_sim::load::Conduct;

use crate::world::{World, ms};

/// How many payments may wait at a gateway.
const QUEUE: usize = 32_768;

fn slowest_ms(world: &World, session: u64) -> u64 {
    let replies = world.replies.iter().filter(|reply| reply.session == session);
    replies.map(|reply| reply.failure.as_ref().map_or(reply.after_ms, |_| u64::MAX)).max().unwrap()
}

#[test]
fn a_burst_after_silence_is_not_shed() {
    let mut world = World::with(6, 1, ms(6));
    let burst = world.payments(10_000);
    world.submit(1, &burst);
    world.expect_confirmed(10_000, 200);
}

#[test]
fn overloaded_validators_keep_confirming_at_capacity_and_a_modest_client_is_not_shed() {
    let mut world = World::new(6);
    world.set_cost_us(0..6, 200);
    let mut step = |steps| {
        for _ in 0..steps {
            let modest = world.payments(1);
            world.submit(2, &modest);
            world.stream(10, 20);
        }
        std::mem::take(&mut world.replies)
    };
    step(150);
    let replies = step(100);
    let (confirmed, shed): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply.failure.is_none());
    assert!(confirmed.len() >= 9500, "{} of the 10,000 that the validators can do", confirmed.len());
    assert!(confirmed.iter().all(|reply| reply.after_ms < 1000));
    // Each is parked first, and is refused before its wallet would send a backlog copy.
    assert!(!shed.is_empty());
    assert!(shed.iter().all(|reply| matches!(reply.failure, Some(Failure::Busy { .. }))
        && (2500..=2520).contains(&reply.after_ms)));
    assert!(shed.iter().all(|reply| reply.session == 1));
}

/// Also returns how many payments were sent to an honest validator while there was no quorum.
fn too_many_slanderers() -> (World, usize) {
    let mut world = World::new(6);
    world.corrupt_nearest(2, &Conduct::Slanders);
    world.stream(3, 3000);
    let sent = world.received(5);

    world.corrupt_nearest(2, &Conduct::Honest);
    world.stream(3, 500);
    world.replies.clear();
    world.stream(3, 200);
    world.settle();
    (world, sent)
}

#[test]
fn service_resumes_at_once_when_validators_stop_calling_bundles_bad() {
    let (world, _) = too_many_slanderers();
    assert_eq!(world.confirmed().filter(|reply| reply.after_ms <= 110).count(), world.confirmed().count());
    assert!(world.confirmed().count() >= 600);
    assert!(world.failures().iter().all(|failure| *failure == Failure::NoQuorum));
}

#[test]
fn little_is_sent_while_too_many_validators_call_bundles_bad() {
    let (world, sent) = too_many_slanderers();
    assert!(sent < 1700, "{sent} were sent");
    assert!(slowest_ms(&world, 1) <= 110);
}

#[test]
fn a_bundle_that_a_quorum_calls_bad_is_given_up() {
    let mut world = World::new(6);
    world.corrupt(0..6, &Conduct::Slanders);
    world.stream(1, 1);
    world.settle();
    assert_eq!(world.failures(), [Failure::NoQuorum]);
    assert_eq!([0, 1, 2, 3, 4, 5].map(|validator| world.received(validator)), [1; 6]);
}

/// One validator is silent, so the liar's every new link makes a quorum seem within reach.
#[test]
fn a_liar_that_keeps_reconnecting_opens_the_door_once_in_a_silence() {
    let mut world = World::new(6);
    world.corrupt(0..2, &Conduct::Silent);
    let mut flap = |times| {
        for _ in 0..times {
            world.stream(3, 100);
            world.disconnect([0]);
            world.connect([0]);
        }
        world.received(5)
    };
    let (early, late) = (flap(10), flap(40));
    assert!(early < 3000 && late == early, "{early} were sent, and then {late}");
}

#[test]
fn a_full_queue_sheds_the_busiest_client_first() {
    let mut world = World::new(6);
    let (flood, modest) = (world.payments(QUEUE + 200), world.payments(10));
    world.submit(1, &flood);
    world.submit(1, &flood[QUEUE..]);
    world.submit(2, &modest);
    world.settle();
    assert!(
        world.failures().len() >= 200 && world.failures().iter().all(|it| matches!(it, Failure::Busy { .. }))
    );
    assert!(slowest_ms(&world, 2) <= 110);
}

#[test]
fn a_forger_is_throttled_and_kept_out_of_honest_batches() {
    let mut world = World::new(6);
    let mut forged = world.payments(100);
    for round in 0..300 {
        forged.iter_mut().for_each(|payment| payment.terms.issued_at.0 += 1);
        world.submit(2, &forged);
        world.stream(4, 1);
        assert!(104 * (round + 1) - world.replies.len() < 10_000, "round {round}");
    }
    world.settle();
    assert!(slowest_ms(&world, 1) <= 110);
    let checked = world.failures().iter().filter(|failure| matches!(failure, Failure::Invalid(_))).count();
    assert!((500..3000).contains(&checked), "{checked} of 30,000 forgeries were checked");
}

#[test]
fn a_client_with_the_odd_forgery_is_still_served() {
    let mut world = World::new(6);
    for _ in 0..200 {
        let mut payments = world.payments(20);
        payments[0].signature.0[0] ^= 1;
        world.submit(1, &payments);
        world.run(2);
    }
    world.settle();
    assert_eq!(world.confirmed().filter(|reply| reply.after_ms <= 120).count(), 3800);
}

/// The bundles that hold one come to five times the widest window. The deciding validator is silent, or answers with no vote of its own.
#[test]
fn contested_payments_cannot_fill_the_relay() {
    for (conduct, failure) in [(Conduct::Silent, Failure::Split), (Conduct::Invents, Failure::NoQuorum)] {
        let mut world = World::new(11);
        world.set_conduct(10, conduct);
        for payer in 1_000_000..1_001_600 {
            let [first, second] = [1, 2].map(|payee| world.sample().payment(payer, payee, 0, 5));
            world.stamp_elsewhere(&[first], [0, 1]);
            world.submit(2, &[second]);
            world.stream(3, 16);
        }
        world.settle();
        assert!(slowest_ms(&world, 1) <= 110);
        assert!(world.failures() == vec![failure; 1600]);
    }
}
