//! What a stall costs, in virtual time, with the real couriers, relays, intakes and stampers.
//!
//! The seeded simulator has no notion of capacity, so it cannot see a backlog that feeds itself. This can. Validators
//! check twice as fast as payments come. `cargo test --release -p tallyline-sim --test stalls -- --ignored --nocapture`
//! prints the same runs at 120,000 a second.

mod figures;
mod starving;
mod validator;
mod world;

use figures::Figures;
use starving::Starving;
use tallyline_validator::rules::Pace;
use world::{Plan, Stall, World};

const START_MS: u64 = 1000;

fn plan(stall: Stall, for_ms: u64, then_ms: u64) -> Plan {
    let (stall_ms, load_ms) = (START_MS..START_MS + for_ms, START_MS + for_ms + then_ms);
    Plan {
        gateways: 4,
        payments_per_s: 6000,
        capacity_per_s: 12_000,
        validators: 6,
        slow_percent: &[],
        recent_payments: Pace::default().recent_payments,
        quota_per_s: None,
        starving: Starving::default(),
        stall,
        stall_ms,
        load_ms,
    }
}

fn overload() -> Plan {
    Plan { payments_per_s: 18_000, ..plan(Stall::Nothing, 0, 5000) }
}

/// One validator can be done without, but several cannot keep up. It cannot be scaled down like the rest: a slow
/// validator would take 85 ms and more over a single batch.
fn uneven(slow_percent: &'static [u32], for_ms: u64) -> Plan {
    let (payments_per_s, capacity_per_s) = (120_000, 240_000);
    Plan {
        gateways: 16,
        payments_per_s,
        capacity_per_s,
        validators: 11,
        slow_percent,
        ..plan(Stall::Nothing, 0, for_ms)
    }
}

fn stuttering(machines: usize, longest_stall_ms: u64) -> Starving {
    Starving { machines, stolen_percent: 25, longest_stall_ms, ..Starving::default() }
}

fn distant(witness_ms: u64) -> Starving {
    Starving { machines: 1, witness_ms, ..Starving::default() }
}

/// Validators forget a vote after some 3 s here, and the overload outlasts that.
fn gateway_dies_in_overload() -> Plan {
    Plan {
        payments_per_s: 14_000,
        recent_payments: 48_000,
        stall_ms: 4000..4000,
        ..plan(Stall::GatewayDies, 0, 10_000)
    }
}

/// Validators could check far more, but allow the gateways only `quota_per_s`, and are offered twice that.
fn rationed(gateways: usize, quota_per_s: u32) -> Plan {
    let quota = Plan { quota_per_s: Some(quota_per_s), ..plan(Stall::Nothing, 0, 19_000) };
    Plan { gateways, payments_per_s: 2 * quota_per_s, ..quota }
}

fn run(plan: Plan) -> Figures {
    let figures = World::run(plan.clone());
    println!("{plan:?}\n  {figures}");
    figures
}

#[track_caller]
fn costs_its_own_length(stall: Stall, for_ms: u64) {
    let figures = run(plan(stall, for_ms, for_ms + 1000));
    assert!(figures.latency_ms(100, ..) <= for_ms + 300);
    assert!(figures.latency_ms(100, START_MS + 2 * for_ms + 300..) <= 150);
    assert_eq!(figures.counts.busy, 0);
    assert!(figures.counts.hedges + figures.counts.retries < figures.submitted() / 50);
}

#[test]
fn a_needed_validator_that_pauses_costs_the_length_of_its_pause() {
    [300, 1000, 2000].into_iter().for_each(|for_ms| costs_its_own_length(Stall::Validator, for_ms));
}

#[test]
fn so_does_its_witness() {
    [1000, 2000].into_iter().for_each(|for_ms| costs_its_own_length(Stall::Witness, for_ms));
}

#[test]
fn a_gateway_that_is_frozen_or_cut_off_from_its_quorum_is_soon_passed_by() {
    for stall in [Stall::Gateway, Stall::Link] {
        let figures = run(plan(stall, 2000, 2000));
        assert!(figures.latency_ms(99, ..) < 300 && figures.latency_ms(100, ..) < 400);
    }
}

#[test]
fn new_payments_do_not_wait_for_the_backlog_of_a_long_outage() {
    for for_ms in [3000, 10_000] {
        let figures = run(plan(Stall::Validator, for_ms, 8000));
        assert!(figures.latency_ms(100, START_MS + for_ms + 4000..) < 1000);
    }
}

#[test]
fn a_lasting_overload_is_shed_and_confirms_at_capacity() {
    let figures = run(overload());
    assert!(figures.counts.busy > 0);
    assert!(figures.confirmed_during(2000..6000) >= 4 * 11_000);
}

/// Retries come a few at a time, and a validator charges for each bundle as for 16 payments.
#[test]
fn gateways_that_exceed_a_quota_confirm_at_its_rate_until_the_backlog_is_gone() {
    for (gateways, least_percent) in [(2, 90), (4, 90), (16, 75)] {
        let figures = run(rationed(gateways, 800));
        assert!(figures.counts.busy > 0);
        for span_ms in [5000..20_000, 20_000..35_000] {
            assert!(figures.confirmed_during(span_ms) >= 15 * 800 * least_percent / 100);
        }
    }
}

#[test]
fn a_quota_that_only_small_bundles_exceed_is_soon_kept() {
    let figures = run(Plan { payments_per_s: 400, load_ms: 35_000, ..rationed(4, 800) });
    assert!(figures.latency_ms(100, 20_000..) < 300);
}

fn slowest_ms_while_finding_the_quota(gateways: usize) -> u64 {
    run(Plan { payments_per_s: 400, load_ms: 10_000, ..rationed(gateways, 800) }).latency_ms(100, ..)
}

#[test]
fn two_gateways_find_that_quota_out_before_anyone_waits_a_second() {
    assert!(slowest_ms_while_finding_the_quota(2) < 1000);
}

#[test]
fn so_do_four() {
    assert!(slowest_ms_while_finding_the_quota(4) < 1000);
}

#[test]
fn validators_that_cannot_keep_up_share_the_one_vote_that_is_not_needed() {
    for slow_percent in [&[75, 75, 75][..], &[40, 90, 95, 95]] {
        let figures = run(uneven(slow_percent, 1000));
        assert!(figures.latency_ms(99, ..) < 300 && figures.latency_ms(100, ..) < 1000);
        assert_eq!(figures.counts.busy, 0);
    }
}

#[test]
fn hedges_do_not_turn_stuttering_machines_into_an_overload() {
    let figures =
        run(Plan { starving: Starving { seed: 2, ..stuttering(2, 60) }, ..uneven(&[120; 4], 3000) });
    assert!(figures.latency_ms(99, ..) < 300 && figures.latency_ms(100, ..) < 1000);
    assert!(figures.counts.hedges < figures.submitted() / 100);
}

#[test]
fn a_gateway_that_freezes_among_stuttering_machines_is_still_passed_by() {
    let starving = stuttering(1, 200);
    assert!(run(Plan { starving, ..plan(Stall::Gateway, 3000, 1000) }).latency_ms(100, ..) < 1000);
}

#[test]
fn a_distant_witness_costs_little_more_than_its_distance() {
    let figures = run(Plan { starving: distant(100), ..plan(Stall::Nothing, 0, 2000) });
    assert!(figures.latency_ms(99, START_MS..) < 200);
}

/// The world fails if any payment ends without a receipt.
#[test]
fn a_dead_gateway_s_payments_are_retried_before_their_votes_are_forgotten() {
    assert!(run(gateway_dies_in_overload()).counts.busy > 0);
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn uneven_for_longer() {
    std::thread::scope(|threads| {
        for slow_percent in [&[75, 75, 75][..], &[91, 91, 91, 97, 97, 97], &[40, 90, 95, 95]] {
            threads.spawn(move || run(uneven(slow_percent, 7000)));
        }
    });
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn on_starved_machines() {
    let cases: [(&[u32], _); 6] = [
        (&[], stuttering(1, 200)),
        (&[140; 4], stuttering(2, 200)),
        (&[120; 4], stuttering(2, 60)),
        (&[125; 6], Starving { witness_ms: 60, ..stuttering(3, 150) }),
        (&[], distant(100)),
        (&[], distant(300)),
    ];
    std::thread::scope(|threads| {
        for (slow_percent, starving) in cases {
            for seed in 0..if starving.stolen_percent > 0 { 3 } else { 1 } {
                let starving = Starving { seed, ..starving };
                threads.spawn(move || run(Plan { starving, ..uneven(slow_percent, 9000) }));
            }
        }
    });
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn with_many_small_gateways() {
    std::thread::scope(|threads| {
        for (slow_percent, machines) in [(&[][..], 0), (&[75, 75, 75], 0), (&[140; 4], 2), (&[120; 6], 3)] {
            let starving =
                Starving { machines, stolen_percent: 15, longest_stall_ms: 100, ..Starving::default() };
            threads.spawn(move || run(Plan { gateways: 150, starving, ..uneven(slow_percent, 5000) }));
        }
    });
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn at_full_scale() {
    let plans = [
        plan(Stall::Validator, 1000, 6000),
        plan(Stall::Validator, 2000, 6000),
        plan(Stall::Witness, 1000, 6000),
        plan(Stall::Link, 1000, 2000),
        plan(Stall::Gateway, 2000, 1000),
        plan(Stall::Validator, 6000, 8000),
        Plan { load_ms: 4000, ..overload() },
    ];
    std::thread::scope(|threads| {
        for plan in plans {
            let (payments_per_s, capacity_per_s) = (20 * plan.payments_per_s, 20 * plan.capacity_per_s);
            threads.spawn(move || run(Plan { gateways: 16, payments_per_s, capacity_per_s, ..plan }));
        }
    });
}
