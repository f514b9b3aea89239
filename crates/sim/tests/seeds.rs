//! A fixed sample of seeds. `examples/seeds.rs` runs as many as there is time for.

use std::collections::BTreeSet;

use tallyline_sim::{Run, Scenario, run};

fn keeps_every_promise(seed: u64, validators: Option<u16>) -> Run {
    run(Scenario::new(seed, validators), false)
        .unwrap_or_else(|violation| panic!("seed {seed} breaks {violation}"))
}

#[test]
fn small_networks_keep_every_promise_and_meet_every_kind_of_trouble() {
    let met: BTreeSet<_> =
        (0..200).flat_map(|seed| keeps_every_promise(seed, None).counts.into_keys()).collect();
    for trouble in [
        "contested payments",
        "deaths",
        "disks lost",
        "duplicates answered with their first vote",
        "false loss notices",
        "fork",
        "historical confirmations",
        "logs opened from the archive",
        "logs read from the archive",
        "overlapping_votes",
        "payments listed from a loss notice",
        "receipts from the archive",
        "refusals for holes",
        "restarts from a checkpoint",
        "stamps passed without their bodies",
        "stops for a failed disk",
        "stops for another copy",
    ] {
        assert!(met.contains(trouble), "no seed had {trouble}");
    }
}

#[test]
fn a_network_of_150_keeps_every_promise() {
    for seed in 0..3 {
        keeps_every_promise(seed, Some(150));
    }
}

#[test]
fn promises_hold_while_keys_change() {
    for seed in 0..60 {
        let scenario =
            if seed % 3 == 0 { Scenario::with_wallets(seed, None) } else { Scenario::new(seed, None) };
        run(scenario.with_new_keys(), false)
            .unwrap_or_else(|violation| panic!("seed {seed}, with new keys, breaks {violation}"));
    }
}

#[test]
fn promises_hold_while_banks_join_and_are_suspended() {
    let amended = |seed| {
        run(Scenario::new(seed, None).with_amendments(), false)
            .unwrap_or_else(|violation| panic!("seed {seed}, with amendments, breaks {violation}"))
    };
    let met: BTreeSet<_> = (0..100).flat_map(|seed| amended(seed).counts.into_keys()).collect();
    assert!(met.contains("drafts that found no quorum"));
}

#[test]
fn nothing_is_lost_with_both_disks_in_turn_while_the_archive_is_away() {
    let disks_lost = |seed| {
        let run = run(Scenario::losing_disks_in_turn(seed, None), false)
            .unwrap_or_else(|violation| panic!("seed {seed}, losing disks, breaks {violation}"));
        run.counts.get("disks lost").copied().unwrap_or(0)
    };
    assert!((0..40).map(disks_lost).sum::<u64>() > 100);
}

/// Few seeds make a hole that matters. The last four did when they were chosen.
#[test]
fn a_reader_that_jumps_over_holes_says_nothing_false() {
    for seed in (0..30).chain([150, 569, 1217, 1241]) {
        run(Scenario::new(seed, None).with_holes(), false)
            .unwrap_or_else(|violation| panic!("seed {seed}, with holes, breaks {violation}"));
    }
}

#[test]
fn a_stranger_with_no_bodies_keeps_every_promise_and_gets_the_auditors_digest() {
    let veiled = |(seed, scenario): (u64, Scenario)| {
        run(scenario.with_stranger(), false)
            .unwrap_or_else(|violation| panic!("seed {seed}, with a stranger, breaks {violation}"))
    };
    let scenarios = (0..100).map(|seed| (seed, Scenario::new(seed, None)));
    let scenarios = scenarios.chain((100..130).map(|seed| (seed, Scenario::with_wallets(seed, None))));
    let scenarios = scenarios.chain([(130, Scenario::new(130, Some(150)))]);
    let met: BTreeSet<_> = scenarios.flat_map(|it| veiled(it).counts.into_keys()).collect();
    for what in ["veiled confirmations", "veiled deaths", "receipts from the archive", "invalid_vote", "fork"]
    {
        assert!(met.contains(what), "no seed had {what}");
    }
}

/// The last seed caught a planted bug when it was chosen.
#[test]
fn a_reader_that_honest_validators_give_loss_notices_says_nothing_false() {
    let notices = |seed| {
        let run = run(Scenario::new(seed, None).with_rot(), false)
            .unwrap_or_else(|violation| panic!("seed {seed}, with rot, breaks {violation}"));
        run.counts.get("true loss notices").copied().unwrap_or(0)
    };
    assert!((0..10).chain([94]).map(notices).sum::<u64>() > 0);
}

fn with_wallets(seed: u64, validators: Option<u16>) -> Run {
    run(Scenario::with_wallets(seed, validators), false)
        .unwrap_or_else(|violation| panic!("seed {seed}, with wallets, breaks {violation}"))
}

#[test]
fn every_payment_ends_and_no_money_is_made_or_stuck() {
    let met: BTreeSet<_> = (0..300).flat_map(|seed| with_wallets(seed, None).counts.into_keys()).collect();
    for what in [
        "bills out of time",
        "deaths after round 1",
        "deaths in round 0",
        "devices cloned",
        "devices on an old disk",
        "devices with an old memory",
        "endings timed",
        "payments of a cheating holder",
        "payments paid back",
        "proofs from the liars",
        "proposals of a lying archive",
        "receipts after round 1",
        "receipts handed in",
        "requests expired",
        "requests paid",
        "starts with an archive excused",
        "unlogged noes",
        "yeses above a floor",
    ] {
        assert!(met.contains(what), "no seed had {what}");
    }
}

/// When the seeds were chosen, one archive never ran, and a validator and its witness lost power in their first second.
#[test]
fn a_validator_that_had_no_time_to_excuse_a_dead_archive_comes_back_on_its_operators_word() {
    let scenarios = [500_284, 500_296, 500_381, 500_402]
        .map(|seed| Scenario::with_wallets(seed, None))
        .into_iter()
        .chain([500_284, 500_402].map(|seed| Scenario::with_a_plot(seed, None)))
        .chain([Scenario::with_a_bank(500_381, None)]);
    let runs: Vec<_> =
        scenarios.map(|it| run(it, false).unwrap_or_else(|violation| panic!("{violation}"))).collect();
    assert!(runs.iter().any(|run| run.counts.contains_key("starts on the operator's word")));
}

/// Without later rounds, about one of these seeds in twelve strands money.
#[test]
fn devices_that_split_the_vote_with_no_fault_strand_nothing() {
    let later_receipts = |seed| {
        let run =
            run(Scenario::with_wallets(seed, None).without_faults(), false).unwrap_or_else(|violation| {
                panic!("seed {seed}, with wallets and no faults, breaks {violation}")
            });
        run.counts.get("receipts of round 1").copied().unwrap_or(0)
    };
    assert!((0..60).map(later_receipts).sum::<u64>() > 0);
}

#[test]
fn every_payment_ends_in_a_network_of_150() {
    for seed in 0..2 {
        with_wallets(seed, Some(150));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 200..230 {
        assert_eq!(keeps_every_promise(seed, None), keeps_every_promise(seed, None));
        assert_eq!(with_wallets(seed, None), with_wallets(seed, None));
    }
}

/// Planting them takes long, so it is seldom done, and the code moves on.
#[test]
fn every_planted_bug_still_has_its_place() {
    for bug in include_str!("../bugs.txt").split("\n\n").filter(|paragraph| !paragraph.starts_with('#')) {
        let [name, file, right, _] = bug.lines().collect::<Vec<_>>()[..] else { panic!("{bug}") };
        let source = std::fs::read_to_string(format!("{}/../{file}", env!("CARGO_MANIFEST_DIR")));
        assert_eq!(source.unwrap_or_default().matches(&right[2..]).count(), 1, "{name}");
    }
}

#[test]
fn a_bank_with_two_processes_and_old_disks_carries_out_each_order_once() {
    let counts = |seed| {
        let run = run(Scenario::with_a_bank(seed, None), false);
        run.unwrap_or_else(|violation| panic!("seed {seed}, with a bank, breaks {violation}")).counts
    };
    let met: BTreeSet<_> = (0..60).flat_map(|seed| counts(seed).into_keys()).collect();
    for what in ["banks superseded", "payments after a freeze", "payments paid back by their bank"] {
        assert!(met.contains(what), "no seed had {what}");
    }
}

#[test]
fn a_daily_limit_holds_across_midnight_and_locks_nothing_and_a_late_order_is_refused() {
    for seed in 0..30 {
        let run = run(Scenario::with_controls(seed, None), false);
        let counts =
            run.unwrap_or_else(|violation| panic!("seed {seed}, with controls, breaks {violation}")).counts;
        assert!(counts.contains_key("late orders refused"));
    }
}

#[test]
fn no_plot_breaks_a_promise() {
    let counts = |seed| {
        let run = run(Scenario::with_a_plot(seed, None), false);
        run.unwrap_or_else(|violation| panic!("seed {seed}, with a plot, breaks {violation}")).counts
    };
    let mut met: BTreeSet<_> = (0..60).flat_map(|seed| counts(seed).into_keys()).collect();
    for what in ["moves of a plot", "payments paid back", "payments after a freeze"] {
        assert!(met.contains(what), "no seed had {what}");
    }
    // Few seeds get this far, and a change to any rule changes which. So more are judged until one has.
    let mut further = 60..600;
    while !met.contains("devices refused for holes") {
        met.extend(counts(further.next().expect("no seed had devices refused for holes")).into_keys());
    }
}

/// When the seed was chosen, a till sent three payments at once on points that the shop's other till had just spent.
#[test]
fn a_device_that_has_missed_a_payment_may_lose_all_that_it_sends_at_once() {
    run(Scenario::with_a_plot(41_001_707, None), false).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn a_cancel_that_overlaps_at_some_validators_and_meets_holes_at_others_ends() {
    run(Scenario::with_a_plot(2073, None), false).unwrap_or_else(|violation| panic!("{violation}"));
}
