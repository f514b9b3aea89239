//! Payers whose own gateway can send only so much, among 15 others that have room.

use tallyline_sim::load::{Conduct, Figures, Load, Phase, Trouble};

use crate::networks::{ms, run, small};

const LOAD_MS: u32 = 12_000;
/// What one payment takes of a gateway's link, for six validators.
const FAN_OUT_BYTES: u64 = 6 * 220;

/// So many payments a millisecond go first to gateways 0 and 1. Each takes `cost_us` of the link of gateway 0.
fn crowded(per_ms: [u32; 2], cost_us: u64) -> Load {
    let mut load = small(6, 16, 1, 1000 * (per_ms[0] + per_ms[1]), LOAD_MS);
    load.troubles.clear();
    // With all the work, a bundle is back in 100 ms.
    load.validators.iter_mut().for_each(|validator| validator.round_trip = ms(85));
    for (number, gateway) in load.gateways.iter_mut().enumerate() {
        gateway.weight = per_ms.get(number).copied().unwrap_or_default();
    }
    load.gateways[0].machine.bytes_per_s = FAN_OUT_BYTES * 1_000_000 / cost_us.max(1);
    load
}

fn copies(figures: &Figures) -> u64 {
    figures.work(..).sent - figures.due(..)
}

#[test]
fn a_gateway_that_keeps_up_keeps_all_its_payments() {
    let figures = run(crowded([1, 5], 900));
    assert_eq!((figures.work(..).sent_elsewhere, copies(&figures)), (0, 0));
}

#[test]
fn a_crowded_gateway_costs_no_payment_its_second() {
    for (per_ms, cost_us) in [([1, 5], 1200), ([2, 0], 600), ([1, 5], 4000)] {
        assert!(run(crowded(per_ms, cost_us)).latency_ms(100, ..) < 1000);
    }
}

#[test]
fn a_crowded_gateway_is_eased_before_anything_needs_a_second_copy() {
    for (per_ms, cost_us, limit_ms) in [([1, 5], 1200, 160), ([2, 0], 600, 220)] {
        let figures = run(crowded(per_ms, cost_us));
        assert!(figures.latency_ms(99, ..) <= limit_ms);
        assert_eq!(figures.work(..).duplicates, 0);
        assert!(figures.work(..).sent_elsewhere <= figures.of_payers(..1).due(..) / 2);
    }
}

#[test]
fn a_gateway_with_four_times_what_it_can_send_delays_few() {
    let figures = run(crowded([1, 5], 4000));
    assert!(figures.latency_ms(99, ..) <= 200 && figures.work(..).duplicates < 720);
}

#[test]
fn waiting_for_a_small_gateways_bundle_is_not_crowding() {
    let even = Load { listed_gateways: 150, ..crowded([1, 0], 0) };
    let bursts = [Phase::new(ms(1), 80_000), Phase::new(ms(79), 0)].repeat(LOAD_MS as usize / 80);
    for load in [even.clone(), Load { phases: bursts, ..even }] {
        let figures = run(load);
        assert!(figures.due(..) >= u64::from(LOAD_MS) - 150);
        assert_eq!((figures.work(..).sent_elsewhere, copies(&figures)), (0, 0));
    }
}

#[test]
fn slow_validators_do_not_drive_traffic_from_its_gateway() {
    let slower = Trouble::Lie((0..6).collect(), Conduct::Late(ms(100)));
    let figures = run(crowded([2, 0], 0).with(ms(1000)..ms(LOAD_MS), slower));
    assert!(figures.work(..).sent_elsewhere <= figures.due(..) / 10);
}

/// One machine's nine of 150 uneven gateways, at the peak. It can pass the messages of so many bundles a second.
fn nine_to_a_machine(bundles_per_s: u32) -> Load {
    let mut load = Load { listed_gateways: 150, is_even: false, ..small(11, 9, 1, 7500, LOAD_MS) };
    load.troubles.clear();
    load.costs.message = ms(1000) / (2 * 11 * bundles_per_s);
    for (rank, gateway) in (4..).step_by(17).zip(&mut load.gateways) {
        gateway.weight = 4000 / (rank + 4);
    }
    load
}

/// Left to their budget they would cut nearly 200.
#[test]
fn gateways_whose_machine_is_short_of_time_cut_fewer_bundles_and_shed_nothing() {
    for bundles_per_s in [140, 120] {
        assert_eq!(copies(&run(nine_to_a_machine(bundles_per_s))), 0);
    }
}
