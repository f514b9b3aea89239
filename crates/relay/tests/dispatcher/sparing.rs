//! Validators that cannot keep up, when a quorum can do without only some of them.

use std::time::Duration;

use tallyline_protocol::wire::Refusal;
use tallyline_relay::{Measure, Options};

use crate::model::Conduct;
use crate::world::{World, scramble};

/// Of eleven, the first is frozen, and the next three can do three quarters of 4,000 payments a second.
fn uneven() -> World {
    let mut world = World::new(11);
    world.validators[0].conduct = Conduct::Silent;
    world.validators[1..4].iter_mut().for_each(|model| model.cost_us = 333);
    world
}

fn spared(world: &World) -> usize {
    world.measures.iter().map(|it| if let Measure::Spared(count) = it { *count } else { 0 }).sum()
}

#[test]
fn nobody_is_spared_while_all_keep_up_however_far_away() {
    let mut world = World::new(11);
    world.validators[0].round_trip_ms = 300;
    world.stream(4, 1000);
    world.expect_confirmed(4000, 110);
    assert!(world.validators.iter().all(|model| model.payments_received == 4000));
}

#[test]
fn a_few_who_are_late_miss_nothing_while_plenty_are_prompt() {
    let mut world = World::new(150);
    world.stream(1, 200);
    world.validators[..10].iter_mut().for_each(|model| model.round_trip_ms = 200);
    world.stream(1, 600);
    world.expect_confirmed(800, 110);
    assert!(world.validators.iter().all(|model| model.payments_received == 800));
}

#[test]
fn validators_that_stall_at_random_are_seldom_spared_while_the_quickest_make_a_quorum() {
    let mut world = World::among(150, 150, Options::default());
    world.validators.iter_mut().for_each(|model| model.round_trip_ms += 18);
    for at_ms in 0..4000 {
        for (index, model) in (0..).zip(&mut world.validators) {
            let (one_in, longest_ms) = if index % 7 == 0 { (100, 350) } else { (50, 100) };
            let luck = scramble(150 * at_ms + index);
            if luck.is_multiple_of(one_in) {
                let stall = Duration::from_millis(scramble(luck) % longest_ms);
                model.free_at = model.free_at.max(world.now + stall);
            }
        }
        world.stream(1, 1);
    }
    world.expect_confirmed(4000, 75 + 160);
    assert!(spared(&world) < 5 * world.bundles().len());
}

#[test]
fn forty_slow_validators_take_turns_though_none_is_down() {
    let mut world = World::among(150, 150, Options::default());
    world.validators[..40].iter_mut().for_each(|model| model.cost_us = 1250);
    world.stream(1, 5000);
    world.expect_confirmed(5000, 350);
}

#[test]
fn a_quorum_that_comes_to_need_slow_validators_inherits_no_backlog() {
    let mut world = World::new(150);
    world.validators[146..].iter_mut().for_each(|model| model.cost_us = 1050);
    world.stream(1, 5000);
    world.validators[..29].iter_mut().for_each(|model| model.conduct = Conduct::Silent);
    world.stream(1, 1500);
    world.expect_confirmed(6500, 300);
}

#[test]
fn a_validator_that_stalled_once_and_is_now_further_away_soon_misses_nothing() {
    let mut world = World::new(150);
    world.stream(1, 200);
    world.validators[0].round_trip_ms = 200;
    world.validators[0].free_at = world.now + Duration::from_millis(600);
    world.stream(1, 4000);
    let missed =
        |world: &World| world.validators[3].payments_received - world.validators[0].payments_received;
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
    assert!(spared(&world) > 0);
}

#[test]
fn the_spared_are_called_on_when_one_who_was_counted_on_fails() {
    use Conduct::*;
    for conduct in [Silent, Busy, FalseSignatures, Excludes, Refuses(Refusal::Overlaps)] {
        let mut world = World::new(11);
        world.validators[1..3].iter_mut().for_each(|model| model.cost_us = 333);
        world.stream(4, 1000);
        assert!(spared(&world) > 0);
        world.validators[10].conduct = conduct;
        world.stream(4, 100);
        world.expect_confirmed(4400, 500);
    }
}

/// Of eleven, the nine honest ones have come to answer in 200 ms, so two of them are spared each bundle for as long
/// as the last two seem to keep up.
fn late_but_for_two_liars(their_round_trip_ms: u64) -> World {
    let mut world = World::new(11);
    world.validators[9..].iter_mut().for_each(|model| model.round_trip_ms = their_round_trip_ms);
    world.stream(1, 500);
    world.validators[..9].iter_mut().for_each(|model| model.round_trip_ms = 200);
    world.stream(1, 500);
    assert!(spared(&world) > 0);
    world
}

#[test]
fn a_liar_that_promptly_calls_every_bundle_bad_is_not_counted_on() {
    let mut world = late_but_for_two_liars(20);
    world.validators[9..].iter_mut().for_each(|model| model.conduct = Conduct::Slanders);
    world.stream(1, 3000);
    world.expect_confirmed(4000, 300);
}

#[test]
fn a_bundle_that_slow_liars_withhold_goes_to_the_spared_though_they_are_still_behind() {
    let mut world = late_but_for_two_liars(390);
    for conduct in [Conduct::Silent, Conduct::Honest].iter().cycle().take(30) {
        world.validators[9..].iter_mut().for_each(|model| model.conduct = conduct.clone());
        world.stream(1, 97);
    }
    world.expect_confirmed(1000 + 30 * 97, 800);
}
