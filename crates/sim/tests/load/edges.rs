//! Networks with more gateways than bundlers. Each wallet is alone, so only an edge can leave a bundler in time.

use tallyline_relay::BUNDLERS;
use tallyline_sim::load::{Conduct, Figures, Load, Phase, Trouble};

use crate::networks::{cores_for, ms, run, small};

const EDGES: usize = 4;
const FIRST_EDGE: u16 = BUNDLERS as u16;

/// Only the edges have payers, 800 a second each. Their first bundlers are gateways 0 to 3, and a bundle takes 90 ms.
fn edges(for_ms: u32) -> Load {
    let mut load = small(6, BUNDLERS + EDGES, 1, 800 * EDGES as u32, for_ms);
    load.gateways[..BUNDLERS].iter_mut().for_each(|bundler| bundler.weight = 0);
    Load { listed_gateways: 150, wallets_are_alone: true, ..load }
}

/// No wallet has had to send a second copy.
#[track_caller]
fn unaided(load: Load) -> Figures {
    let figures = run(load);
    assert_eq!(figures.work(..).sent, figures.due(..));
    figures
}

/// With bundles of their own, one of 150 gateways makes a payment wait for up to 75 ms.
#[test]
fn an_edge_s_payments_wait_less_than_its_own_bundles_would_make_them() {
    let figures = unaided(edges(2000));
    assert!(figures.latency_ms(100, ..) < 135);
    assert_eq!(figures.work(..).duplicates, 0);
}

#[test]
fn an_edge_leaves_a_bundler_that_fails_before_any_wallet_notices() {
    let lies = |conduct| Trouble::GatewaysLie(vec![0], conduct);
    for (trouble, limit_ms) in [
        (Trouble::GatewaysKilled(vec![0]), 280),
        (Trouble::GatewaysFrozen(vec![0]), 400),
        (lies(Conduct::Withholds), 400),
        (lies(Conduct::Late(ms(300))), 400),
        (Trouble::Cut { validators: vec![0, 1], gateways: vec![0] }, 400),
    ] {
        println!("{trouble:?}");
        let figures = unaided(edges(2000).with(ms(1000)..ms(9000), trouble));
        assert!(figures.latency_ms(100, ..) < limit_ms && figures.latency_ms(100, 1350..) < 135);
    }
}

/// It stands still for half of the time. Only the payments that meet its first stall are late.
#[test]
fn an_edge_stays_away_from_a_bundler_that_stutters() {
    for stall_ms in [60, 150, 400] {
        let stalls = (1000..4000).step_by(2 * stall_ms as usize).map(|at| ms(at)..ms(at + stall_ms));
        let load = stalls.fold(edges(4000), |load, stall| load.with(stall, Trouble::GatewaysFrozen(vec![0])));
        let figures = unaided(load);
        assert!(figures.latency_ms(100, ..) < 400 && figures.latency_ms(100, 1060..) < 135, "{stall_ms}");
    }
}

#[test]
fn a_bundler_s_false_receipts_reach_wallets_only_until_it_is_first_found_out() {
    let forges = Trouble::GatewaysLie(vec![0], Conduct::FalseSignatures);
    let figures = run(edges(4000).with(ms(1000)..ms(20_000), forges));
    assert!(figures.latency_ms(100, ..) < 300);
    assert!(figures.work(..2).sent <= figures.due(..2000) + 800 * 3 / 10);
    assert!(figures.work(2..).sent.abs_diff(figures.due(2000..)) <= 1);
}

#[test]
fn an_edge_whose_bundlers_all_lie_bundles_for_itself() {
    let liars = Trouble::GatewaysLie(tallyline_relay::bundlers_of(BUNDLERS), Conduct::Withholds);
    let figures = run(edges(3000).with(ms(1000)..ms(9000), liars)).of_payers(FIRST_EDGE..=FIRST_EDGE);
    assert!(figures.latency_ms(100, ..) < 1000 && figures.latency_ms(99, 1700..) < 200);
}

#[test]
fn so_does_one_whose_bundlers_all_hang() {
    let hung = Trouble::GatewaysFrozen((0..BUNDLERS).collect());
    let figures = run(edges(3000).with(ms(1000)..ms(9000), hung));
    assert!(figures.latency_ms(100, ..) < 1000 && figures.latency_ms(99, 1700..) < 200);
}

#[test]
fn so_does_one_whose_bundlers_are_all_dead() {
    let dead = Trouble::GatewaysKilled((0..BUNDLERS).collect());
    let figures = unaided(edges(4000).with(ms(1000)..ms(2000), dead));
    assert!(figures.latency_ms(100, ..) < 400 && figures.latency_ms(100, 3000..) < 135);
}

#[test]
fn a_stall_of_the_validators_makes_no_edge_send_anything_twice() {
    let figures = unaided(edges(3000).with(ms(1000)..ms(1300), Trouble::Frozen(vec![0])));
    assert_eq!(figures.work(..).duplicates, 0);
}

#[test]
fn new_payments_keep_their_second_at_edges_as_soon_as_a_quorum_is_back() {
    for outage in [Trouble::Frozen, Trouble::Killed] {
        let figures = edges(7000).with(ms(1000)..ms(5000), outage(vec![0, 1])).run().unwrap();
        println!("{figures}");
        assert!(figures.unconfirmed() == 0 && figures.latency_ms(100, 5000..) < 1000);
    }
}

/// The first edge is sent three times what its bundler's link carries.
#[test]
fn a_crowded_bundler_keeps_what_it_can_send_and_the_rest_goes_to_another() {
    let mut load = edges(6000);
    load.gateways[0].machine.bytes_per_s = 6 * 220 * 800 / 3;
    let figures = run(load);
    assert!(figures.latency_ms(100, ..) < 1000 && figures.latency_ms(99, 2000..) < 200);
}

/// One edge has 15,000 payments a second, and no bundler's link carries more than 9,000.
#[test]
fn a_busy_edge_spreads_its_payments_before_any_bundler_is_late() {
    let mut load = Load { phases: vec![Phase::new(ms(1000), 15_000)], ..edges(1000) };
    load.gateways[BUNDLERS + 1..].iter_mut().for_each(|edge| edge.weight = 0);
    load.gateways[..BUNDLERS].iter_mut().for_each(|bundler| bundler.machine.bytes_per_s = 6 * 220 * 9000);
    load.validators.iter_mut().for_each(|validator| validator.cores = cores_for(60_000));
    assert!(unaided(load).latency_ms(99, ..) < 170);
}

/// Validators can check half of what is offered for three seconds.
#[test]
fn an_overload_that_comes_through_edges_is_confirmed_at_capacity_and_ends_with_its_cause() {
    let phases = vec![Phase::new(ms(3000), 6400), Phase::new(ms(4000), 1600)];
    let mut load = Load { phases, ..edges(7000) };
    load.validators.iter_mut().for_each(|validator| validator.cores = cores_for(3200));
    let figures = run(load);
    assert!(figures.confirmed(1000..7000) >= 6 * 3200 * 8 / 10);
    assert!(figures.latency_ms(100, 4000..) < 1000, "a new payment was late");
}
