//! Validators that cannot keep up, when a quorum can do without only some of them.

use tallyline_protocol::wire::Refusal;
use tallyline_sim::load::Conduct;

use crate::world::{World, ms, scramble};

/// Of eleven, the first is frozen, and the next three can do three quarters of 4,000 payments a second.
fn uneven() -> World {
    let mut world = World::new(11);
    world.set_conduct(0, Conduct::Silent);
    world.set_cost_us(1..4, 333);
    world
}

/// Whether validator 1 has been sent less than validator 4, which is as far away.
fn is_spared(world: &World) -> bool {
    world.received(1) < world.received(4)
}

#[test]
fn nobody_is_spared_while_all_keep_up_however_far_away() {
    let mut world = World::new(11);
    world.set_round_trip_ms([0], 300);
    world.stream(4, 1000);
    world.expect_confirmed(4000, 110);
    assert!(world.all_received(4000));
}

#[test]
fn a_few_who_are_late_miss_nothing_while_plenty_are_prompt() {
    let mut world = World::new(150);
    world.stream(1, 200);
    world.set_round_trip_ms(0..10, 200);
    world.stream(1, 600);
    world.expect_confirmed(800, 110);
    assert!(world.all_received(800));
}

/// Each millisecond, `stall` is given the time, a validator, and the length of the stall that it begins, which is mostly none.
fn stalling_at_random(mut stall: impl FnMut(&mut World, u64, usize, u64)) -> World {
    let mut world = World::among(150, 150);
    (0..150).for_each(|validator| world.validator(validator).round_trip += ms(18));
    for at_ms in 0..4000 {
        for index in 0..150 {
            let (one_in, longest_ms) = if index % 7 == 0 { (100, 350) } else { (50, 100) };
            let luck = scramble(150 * at_ms + index);
            let for_ms = if luck.is_multiple_of(one_in) { scramble(luck) % longest_ms } else { 0 };
            stall(&mut world, at_ms, index as usize, for_ms);
        }
        world.stream(1, 1);
    }
    world
}

/// A stall holds up what the validator has in hand until it ends, and later stalls do not add to that.
#[test]
fn validators_that_stall_at_random_are_seldom_spared_while_the_quickest_make_a_quorum() {
    let mut free_at_ms = [0; 150];
    let mut stall = |world: &mut World, at_ms: u64, index: usize, for_ms: u64| {
        free_at_ms[index] = (at_ms + for_ms).max(free_at_ms[index]);
        world.set_conduct(index, Conduct::Late(ms(free_at_ms[index] - at_ms)));
    };
    let mut world = stalling_at_random(&mut stall);
    for at_ms in 4000..4350 {
        (0..150).for_each(|index| stall(&mut world, at_ms, index, 0));
        world.run(1);
    }
    world.expect_confirmed(4000, 75 + 160);
    assert!((0..150).map(|validator| world.received(validator)).sum::<usize>() > 145 * 4000);
    assert!(world.skipped() < 5 * world.bundles().len());
}

#[test]
fn stalls_that_prolong_one_another_cost_no_payment_its_second() {
    let mut world = stalling_at_random(|world, _, index, for_ms| world.stall(index, ms(for_ms)));
    world.expect_confirmed(4000, 1000);
    assert!((0..150).map(|validator| world.received(validator)).sum::<usize>() > 145 * 4000);
}

#[test]
fn forty_slow_validators_take_turns_though_none_is_down() {
    let mut world = World::among(150, 150);
    world.set_cost_us(0..40, 1250);
    world.stream(1, 5000);
    world.expect_confirmed(5000, 350);
}

#[test]
fn a_quorum_that_comes_to_need_slow_validators_inherits_no_backlog() {
    let mut world = World::new(150);
    world.set_cost_us(146..150, 1050);
    world.stream(1, 5000);
    world.corrupt(0..29, &Conduct::Silent);
    world.stream(1, 1500);
    world.expect_confirmed(6500, 300);
}

#[test]
fn a_validator_that_stalled_once_and_is_now_further_away_soon_misses_nothing() {
    let mut world = World::new(150);
    world.stream(1, 200);
    world.set_round_trip_ms([0], 200);
    world.stall(0, ms(600));
    world.stream(1, 4000);
    let missed = |world: &World| world.received(3) - world.received(0);
    world.expect_confirmed(4200, 110);
    let at_first = missed(&world);
    world.stream(1, 2000);
    world.expect_confirmed(6200, 110);
    assert_eq!(missed(&world), at_first);
}

#[test]
fn three_slow_validators_take_turns_to_be_left_out() {
    let mut world = uneven();
    world.stream(4, 4000);
    world.expect_confirmed(16_000, 300);
    assert!(is_spared(&world));
}

#[test]
fn the_spared_are_called_on_when_one_who_was_counted_on_fails() {
    use Conduct::*;
    for conduct in [Silent, Slanders, FalseSignatures, Excludes, Refuses(Refusal::Overlaps)] {
        let mut world = World::new(11);
        world.set_cost_us(1..3, 333);
        world.stream(4, 1000);
        assert!(is_spared(&world));
        world.set_conduct(10, conduct);
        world.stream(4, 100);
        world.expect_confirmed(4400, 500);
    }
}

/// Of eleven, the nine honest ones have come to answer in 200 ms, so two of them are spared each bundle for as long
/// as the last two seem to keep up.
fn late_but_for_two_liars(their_round_trip_ms: u64) -> World {
    let mut world = World::new(11);
    world.set_round_trip_ms(9..11, their_round_trip_ms);
    world.stream(1, 500);
    world.set_round_trip_ms(0..9, 200);
    world.stream(1, 500);
    world
}

#[test]
fn a_liar_that_promptly_calls_every_bundle_bad_is_not_counted_on() {
    let mut world = late_but_for_two_liars(20);
    world.corrupt(9..11, &Conduct::Slanders);
    world.stream(1, 3000);
    world.expect_confirmed(4000, 300);
}

#[test]
fn a_bundle_that_slow_liars_withhold_goes_to_the_spared_though_they_are_still_behind() {
    let mut world = late_but_for_two_liars(390);
    for conduct in [Conduct::Silent, Conduct::Honest].iter().cycle().take(30) {
        world.corrupt(9..11, conduct);
        world.stream(1, 97);
    }
    world.expect_confirmed(1000 + 30 * 97, 800);
}

/// Two validators of eleven have disks that take `sync_ms` for each sync, however much it covers. Returns how many
/// milliseconds' payments they have lacked at worst. If two others hide their votes, readers wait for those.
fn worst_lag_of_slow_disks_ms(sync_ms: u64, syncs: u64) -> usize {
    let (mut world, mut worst) = (World::new(11), 0);
    world.stream(4, 500);
    for at_ms in 0..4000 {
        world.corrupt(0..2, &Conduct::Late(ms((syncs + 1) * sync_ms - at_ms % sync_ms)));
        world.stream(4, 1);
        worst = worst.max(world.received(3) - world.received(0).min(world.received(1)));
    }
    world.expect_confirmed(18_000, 110);
    worst / 4
}

#[test]
fn validators_with_slow_disks_get_every_bundle_in_time_for_readers() {
    let lags = [(60, 1), (100, 1), (100, 2), (150, 1)]
        .map(|(sync_ms, syncs)| worst_lag_of_slow_disks_ms(sync_ms, syncs));
    assert!(lags.iter().all(|&lag| lag <= 500), "readers miss their second: {lags:?}");
}
