//! Offering more never confirms less, and when the trouble ends, so does the delay.

use tallyline_relay::BUNDLERS;
use tallyline_sim::load::{Conduct, Load, PEAK, Phase, Size, Trouble};

use crate::networks::{ms, run, small};

/// The measured machines, with one gateway's share of the load for each gateway, and few enough validators for a test.
const SIZE: Size = Size { validators: 20, gateways: 2, scale: 8 };

#[test]
fn offering_more_never_confirms_less() {
    let confirmed = [180_000, 270_000, 540_000].map(|offered| {
        let figures = Load { drain: ms(0), ..SIZE.steady(5, offered) }.run().unwrap();
        println!("{figures}");
        figures.confirmed(1000..5000)
    });
    assert!(confirmed[1].min(confirmed[2]) >= confirmed[0] * 95 / 100, "{confirmed:?}");
}

#[test]
fn the_backlog_of_an_outage_drains_in_the_spare_capacity_and_holds_up_no_new_payment() {
    let down = Trouble::Killed((0..SIZE.validators / 2).collect());
    let figures = run(SIZE.steady(12, PEAK).with(ms(1000)..ms(5000), down));
    assert!(figures.latency_ms(100, 7000..) < 1000);
    assert!(figures.confirmed(6000..9000) >= 3 * 160_000);
}

#[test]
fn the_delay_ends_with_an_overload() {
    let figures = run(SIZE.reference([Phase::new(ms(2000), 3 * PEAK), Phase::new(ms(8000), PEAK)]));
    assert!(figures.latency_ms(100, 3000..) < 1000);
    assert!(figures.latency_ms(99, 9000..) < 300);
}

#[test]
fn faults_within_the_promise_cost_no_payment_its_second_as_the_load_leaps() {
    let (faulty, gateways) = (|| SIZE.nearest(), (0..SIZE.gateways).collect());
    for trouble in [
        Trouble::Frozen(faulty()),
        Trouble::Killed(faulty()),
        Trouble::Cut { validators: faulty(), gateways },
        Trouble::Lie(faulty(), Conduct::Withholds),
    ] {
        let leap = SIZE.reference([Phase::new(ms(1000), 25_000), Phase::new(ms(3000), PEAK)]);
        let load = Load { busy_payer_percent: 5, ..leap }.with(ms(1000)..ms(3000), trouble);
        assert!(run(load).latency_ms(100, ..) < 1000);
    }
}

#[test]
fn a_gateway_s_false_signs_of_life_cost_no_payment_its_second() {
    for wallets_are_alone in [false, true] {
        let load = Load { wallets_are_alone, ..SIZE.steady(3, PEAK / 2) };
        let figures = run(load.with(ms(1000)..ms(9000), Trouble::GatewaysLie(vec![0], Conduct::Withholds)));
        assert!(figures.latency_ms(100, ..) < 1000);
    }
}

#[test]
fn nor_do_two_such_gateways() {
    for wallets_are_alone in [false, true] {
        let load = Load { wallets_are_alone, ..Size { gateways: 4, ..SIZE }.steady(3, PEAK / 4) };
        let figures =
            run(load.with(ms(1000)..ms(9000), Trouble::GatewaysLie(vec![0, 1], Conduct::Withholds)));
        assert!(figures.latency_ms(100, ..) < 1000, "{} ms", figures.latency_ms(100, ..));
    }
}

#[test]
fn nor_do_three() {
    let liars = Trouble::GatewaysLie(vec![0, 1, 2], Conduct::Withholds);
    let figures =
        Size { gateways: 4, ..SIZE }.steady(2, PEAK / 8).with(ms(1000)..ms(9000), liars).run().unwrap();
    assert!(figures.latency_ms(100, ..) < 1000, "three liars cost {} ms", figures.latency_ms(100, ..));
}

#[test]
fn nor_do_three_when_each_wallet_is_alone() {
    let liars = Trouble::GatewaysLie(vec![0, 1, 2], Conduct::Withholds);
    let load = Load { wallets_are_alone: true, ..Size { gateways: 4, ..SIZE }.steady(2, PEAK / 8) };
    let figures = load.with(ms(1000)..ms(9000), liars).run().unwrap();
    assert!(figures.latency_ms(100, ..) < 1000, "three liars cost {} ms", figures.latency_ms(100, ..));
}

/// A burst leaves a queue of some 600 ms, which the load of 96% of the capacity takes seconds to drain.
fn behind_a_queue(trouble: Trouble) -> Load {
    let phases = vec![Phase::new(ms(1000), 360_000), Phase::new(ms(3000), 230_000)];
    let mut load = Load { phases, wallets_are_alone: true, ..small(6, 6, 20, 0, 4000) };
    load.gateways[1..].iter_mut().for_each(|gateway| gateway.weight = 100);
    load.with(ms(500)..ms(9000), trouble)
}

#[test]
fn a_lone_payment_whose_gateway_hangs_behind_a_queue_is_sent_again_when_its_second_is_over() {
    let figures = run(behind_a_queue(Trouble::GatewaysFrozen(vec![0])));
    assert!(figures.of_payers(1..).latency_ms(1, 1500..3000) > 450, "the queue is too short for this test");
    assert!(figures.latency_ms(100, 1500..) < 2000);
}

/// An open bug: the slowest takes 1.6 s. To be in time its copy would have to leave while every other payment is unanswered too.
#[test]
#[should_panic(expected = "a lone payment was late")]
fn a_lone_payment_whose_gateway_hangs_behind_a_queue_keeps_its_second() {
    let figures = run(behind_a_queue(Trouble::GatewaysFrozen(vec![0])));
    assert!(figures.latency_ms(100, 1500..) < 1000, "a lone payment was late");
}

#[test]
fn a_lone_payment_whose_gateway_withholds_behind_a_queue_is_as_quick() {
    let figures = behind_a_queue(Trouble::GatewaysLie(vec![0], Conduct::Withholds)).run().unwrap();
    println!("{figures}");
    assert_eq!(figures.unconfirmed(), 0);
    assert!(figures.latency_ms(100, 1500..) < 2000, "a lone payment was late");
}

#[test]
fn a_courier_leaves_a_gateway_that_hangs_however_far_the_validators_are() {
    let mut load = small(6, 4, 1, 1000, 4000);
    load.validators.iter_mut().for_each(|validator| validator.witness_round_trip += ms(250));
    let figures = run(load.with(ms(2000)..ms(20_000), Trouble::GatewaysLie(vec![0], Conduct::Withholds)));
    // The first hedge, its own way, and a round trip for the body of the earlier bundle.
    assert!(figures.latency_ms(100, ..) < 1000.min(500 + figures.latency_ms(100, ..1000) + 100));
}

/// One validator of six is frozen, and the network is nearly idle.
#[test]
fn a_quorum_that_is_slow_and_not_full_costs_no_payment_its_second() {
    for late_ms in [300, 400, 500, 600, 650] {
        let slow = Trouble::Lie(vec![0], Conduct::Late(ms(late_ms)));
        let figures = run(small(6, 2, 1, 1000, 5000).with(ms(1000)..ms(9000), slow));
        assert!(figures.latency_ms(100, ..) < 1000, "{late_ms} ms late");
    }
}

/// From the first second on, a needed validator answers so much later. Returns how long the slowest payment took.
fn slowest_on_a_slower_path_ms(load: Load, late_ms: u32) -> u64 {
    let slow = Trouble::Lie(vec![0], Conduct::Late(ms(late_ms)));
    run(load.with(ms(1000)..ms(60_000), slow)).latency_ms(100, ..)
}

#[test]
fn nor_does_one_that_suddenly_takes_most_of_the_second() {
    for (late_ms, wallets_are_alone) in [(700, false), (750, true), (850, false), (850, true)] {
        let load = Load { wallets_are_alone, ..small(6, 2, 1, 1000, 13_000) };
        assert!(slowest_on_a_slower_path_ms(load, late_ms) < 1000, "{late_ms} ms late");
    }
}

#[test]
fn nor_does_one_that_comes_to_that_in_small_steps() {
    let step = |load: Load, number: u32| {
        load.with(ms(400 * number)..ms(60_000), Trouble::Lie(vec![0], Conduct::Late(ms(100 * number))))
    };
    assert!(run((1..=8).fold(small(6, 2, 1, 1000, 13_000), step)).latency_ms(100, ..) < 1000);
}

#[test]
fn nor_does_a_validator_that_becomes_slow_just_as_another_stops() {
    for stops_at_ms in [950, 1050] {
        let load = Load { troubles: Vec::new(), wallets_are_alone: true, ..small(6, 2, 1, 1000, 4000) };
        let load = load.with(ms(stops_at_ms)..ms(60_000), Trouble::Frozen(vec![5]));
        assert!(slowest_on_a_slower_path_ms(load, 750) < 1000);
    }
}

#[test]
fn nor_does_one_that_has_long_been_slow_when_another_stops() {
    for stops_at_ms in [3000, 4000, 4300, 9000] {
        let load = Load { troubles: Vec::new(), ..small(6, 2, 1, 300, stops_at_ms + 2000) };
        let load = load.with(ms(stops_at_ms)..ms(60_000), Trouble::Frozen(vec![5]));
        assert!(slowest_on_a_slower_path_ms(load, 750) < 1000, "a payment was late");
    }
}

fn slower_at_the_peak(for_ms: u32) -> Load {
    small(6, 2, 40, PEAK, for_ms).with(ms(3000)..ms(60_000), Trouble::Lie(vec![0], Conduct::Late(ms(800))))
}

#[test]
fn at_the_peak_a_slower_quorum_costs_no_payment_its_second_once_it_has_answered() {
    assert!(run(slower_at_the_peak(15_000)).latency_ms(100, 4000..) < 1000);
}

/// An open bug. These payments find the door shut, since it would otherwise leave validators that have stopped too much to wake to.
#[test]
#[should_panic(expected = "a payment was late")]
fn nor_does_it_before_its_first_answer() {
    assert!(run(slower_at_the_peak(5000)).latency_ms(100, ..) < 1000, "a payment was late");
}

/// The load is half of the capacity. As the quorum returns it rises by half, and one gateway of four dies.
#[test]
fn a_rebound_within_capacity_costs_no_new_payment_its_second() {
    for outage in [Trouble::Frozen, Trouble::Killed] {
        let waiting = Phase { twice_percent: 80, ..Phase::new(ms(3000), PEAK) };
        let phases = vec![Phase::new(ms(1000), PEAK), waiting, Phase::new(ms(3000), PEAK * 3 / 2)];
        let load = Load { phases, ..small(6, 4, 20, 0, 7000) };
        let load = load.with(ms(1000)..ms(4000), outage(vec![0, 1]));
        let figures = load.with(ms(4000)..ms(9000), Trouble::GatewaysKilled(vec![1])).run().unwrap();
        println!("{figures}");
        assert_eq!(figures.unconfirmed(), 0);
        assert!(figures.latency_ms(100, 4000..) < 1000);
    }
}

/// The same with validators 50 ms further away, and for longer. Returns how long the slowest new payment took.
fn distant_rebound_ms(outage: Trouble, payments_per_s: u32) -> u64 {
    rebound_ms(outage, payments_per_s, 50, 1)
}

fn rebound_ms(outage: Trouble, payments_per_s: u32, distance_ms: u32, seed: u64) -> u64 {
    let phases = vec![
        Phase::new(ms(1000), payments_per_s),
        Phase { twice_percent: 80, ..Phase::new(ms(4000), payments_per_s) },
        Phase::new(ms(3000), payments_per_s * 3 / 2),
        Phase::new(ms(1000), payments_per_s),
    ];
    let mut load = Load { seed, phases, ..small(6, 4, 40, 0, 9000) };
    load.validators.iter_mut().for_each(|validator| validator.round_trip += ms(distance_ms));
    let load = load.with(ms(1000)..ms(4980), outage);
    let figures = load.with(ms(5000)..ms(10_000), Trouble::GatewaysKilled(vec![1])).run().unwrap();
    println!("{figures}");
    assert_eq!(figures.unconfirmed(), 0);
    figures.latency_ms(100, 5000..)
}

#[test]
fn validators_that_wake_are_preferred_to_one_that_sleeps_on() {
    assert!(distant_rebound_ms(Trouble::Frozen(vec![0, 1, 2]), PEAK * 6 / 5) < 1000);
}

#[test]
fn new_payments_are_not_shed_while_restarted_validators_work_through_what_the_outage_held() {
    assert!(distant_rebound_ms(Trouble::Killed(vec![0, 1, 2]), PEAK) < 1000);
}

/// A quorum is 210 ms away, and the rebound is nine tenths of the capacity.
#[test]
fn nor_do_they_wait_behind_it_when_the_validators_are_far_and_nearly_full() {
    for seed in [1, 2] {
        let slowest_ms = rebound_ms(Trouble::Killed(vec![0, 1, 2]), PEAK * 6 / 5, 130, seed);
        assert!(slowest_ms < 1000, "{slowest_ms} ms");
    }
}

#[test]
fn nor_when_the_gateways_are_nearly_full_and_most_of_the_rebound_is_sent_twice() {
    let cases = Size { validators: 20, gateways: 4, scale: 16 }.cases();
    let (_, mut load) = cases.into_iter().find(|(name, _)| name == "outage-rebound").unwrap();
    load.phases.truncate(2);
    let figures = Load { drain: ms(1000), ..load }.run().unwrap();
    println!("{figures}");
    assert!(figures.latency_ms(100, 12_000..) < 1000, "a new payment was late");
}

/// The window is cut to nothing by the stall, and must grow back although no bundle is much quicker than a cut aims for.
#[test]
fn the_delay_ends_with_a_stall_on_a_slow_path() {
    for slower_ms in [150, 200] {
        let slow = Trouble::Lie((0..SIZE.validators).collect(), Conduct::Late(ms(slower_ms)));
        let stall = Trouble::Frozen((0..SIZE.validators / 3).collect());
        let figures =
            run(SIZE.steady(12, PEAK).with(ms(1000)..ms(20_000), slow).with(ms(2000)..ms(3000), stall));
        assert!(figures.latency_ms(99, 8000..) < 1000);
    }
}

/// A pause makes them send second copies, whose receipts must not keep them behind.
#[test]
fn payers_who_have_little_time_to_spare_catch_up() {
    let mut load = small(6, 4, 4, PEAK, 12_000).with(ms(1000)..ms(1800), Trouble::Frozen(vec![0]));
    load.gateways.iter_mut().for_each(|gateway| gateway.payers_cores = 0.08);
    assert!(run(load).latency_ms(100, 9000..) < 1000);
}

/// The capacity is 240,000 a second. After an outage of 4 s the load rebounds to 80% of that, and one gateway in four dies.
#[track_caller]
fn lone_wallets_rebound(network: Load) {
    let dead = Trouble::GatewaysKilled((1..network.gateways.len()).step_by(4).collect());
    for outage in [Trouble::Frozen, Trouble::Killed] {
        let phases = vec![Phase::new(ms(5000), 128_000), Phase::new(ms(8000), 192_000)];
        let load = Load { phases, wallets_are_alone: true, ..network.clone() };
        let load = load.with(ms(1000)..ms(5000), outage(vec![0, 1]));
        let figures = load.with(ms(5000)..ms(60_000), dead.clone()).run().unwrap();
        println!("{figures}");
        assert!(figures.unconfirmed() == 0 && figures.latency_ms(100, 5000..) < 1000);
        assert!(figures.confirmed(7000..13_000) >= 6 * (192_000 + 48_000 * 9 / 10));
    }
}

#[test]
fn lone_wallets_keep_their_second_after_an_outage_and_the_backlog_takes_nine_tenths_of_what_is_spare() {
    lone_wallets_rebound(small(6, 4, 20, 0, 13_000));
}

#[test]
fn so_they_do_when_one_gateway_has_six_times_the_payers_of_most() {
    let mut load = small(6, 8, 20, 0, 13_000);
    (load.gateways[0].weight, load.gateways[3].weight) = (6, 2);
    lone_wallets_rebound(load);
}

/// The busiest gateways have nine times the payers of the quietest.
fn uneven(gateways: usize) -> Load {
    let mut load = small(6, gateways, 10, 0, 13_000);
    for (place, gateway) in (0..).zip(&mut load.gateways) {
        gateway.weight = 4000 / (4 + 13 * place % 32);
    }
    load
}

#[test]
fn so_they_do_through_uneven_bundlers() {
    lone_wallets_rebound(uneven(BUNDLERS));
}

#[test]
fn so_they_do_when_all_the_edges_are_idle() {
    lone_wallets_rebound(Load { listed_gateways: 150, ..uneven(32) });
}

#[test]
fn so_they_do_through_uneven_edges() {
    lone_wallets_rebound(Load { listed_gateways: 150, ..uneven(2 * BUNDLERS) });
}

#[test]
fn three_bundlers_in_four_carry_the_rebound_of_150_uneven_gateways() {
    let load = Size { validators: 6, gateways: 16, scale: 8 }.uneven_rebound(3, 1);
    let figures = Load { drain: ms(1000), ..load }.run().unwrap();
    println!("{figures}");
    assert!(figures.latency_ms(100, 5000..) < 1000);
}

/// The rebound is more than the validators can check, and the gateways that then return have never seen the path empty.
#[test]
fn many_gateways_do_not_take_their_backlog_s_queue_for_the_path() {
    let load = Size { validators: 11, gateways: 16, scale: 8 }.weak_uneven_rebound(6, 8);
    let figures = Load { drain: ms(1000), ..load }.run().unwrap();
    println!("{figures}");
    // Wallets send second copies after 500 ms.
    assert!(figures.latency_ms(90, 11_000..) < 500 && figures.latency_ms(100, 11_000..) < 1000);
    assert!(figures.work(11..18).useful >= 7 * (120_000 + 45_000 * 9 / 10));
}
