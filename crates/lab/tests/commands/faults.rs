//! Six validators, of which one may be faulty, under load with cheats in it. Each test also shows that its faults
//! really struck.

use serde_json::{Value, json};

use crate::lab::Lab;

const RUN: &str = "run --validators 6 --dir . --history seen --patience-s 120";

/// The report of a run in which every honest payment was confirmed for everyone, and no promise was broken.
fn survive(seconds: u32, more: &str, faults: Value) -> Value {
    let lab = Lab::with_network();
    lab.write("faults.json", faults);
    let load = format!("--rate 200 --seconds {seconds} --wallets 300 --mischief-percent 20");
    let report = lab.json(&format!("{RUN} {load} --faults faults.json {more}"), 0);
    assert_eq!(report["violations"], 0);
    assert!(report["honest"] == report["honest_confirmed"] && report["honest"].as_u64() > Some(0));
    let count = |name: &str| report[name].as_u64().unwrap();
    assert_eq!(count("double_spends_confirmed") + count("double_spends_dead"), 2 * count("double_spends"));
    assert_eq!(lab.json("check seen", 0)["readers"], 2);
    report
}

fn waited_over(report: &Value, ms: f64) -> bool {
    report["max_ms"].as_f64().unwrap() > ms
}

#[test]
fn a_trace_of_every_kind_gives_a_whole_report() {
    let lab = Lab::with_network();
    let kinds = ["pay", "forged", "resend", "overdraft", "hedge", "double_spend"].iter().cycle();
    let rows =
        kinds.zip(0..120).map(|(kind, n)| format!("{},{},9,{},{kind},{}\n", n * 5000, n % 5, n + 1, n % 7));
    lab.write("trace.csv", "at_us,payer,payee,amount,kind,gateway\n".to_owned() + &rows.collect::<String>());
    let report = lab.json(&format!("{RUN} --trace trace.csv"), 0);
    let counts = ["honest", "honest_confirmed", "invalid", "double_spends", "violations", "honest_refusals"];
    assert_eq!(counts.map(|name| report[name].as_u64().unwrap()), [60, 60, 40, 20, 0, 0]);
    for name in
        ["p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_second_p99_ms", "payee_p99_ms", "receipt_bytes"]
    {
        assert!(report[name].as_f64() > Some(0.0), "{name}");
    }
    for role in ["validator", "gateway", "archive"] {
        assert!(
            report["cpu_us_per_payment"][role].is_number() && report["rss_mib"][role].as_f64() > Some(0.0)
        );
    }
}

#[test]
fn old_and_empty_disks_come_back_without_evidence() {
    let faults = json!([
        {"at_s": 1.5, "for_s": 0.5, "kind": "old_disk", "snapshot_at_s": 0.5, "validators": [0]},
        {"at_s": 2.5, "for_s": 2.5, "kind": "empty_disk", "validators": [1], "witnesses": [2]},
    ]);
    let report = survive(6, "", faults);
    let gaps = report["readers"][0]["gaps"].as_array().unwrap();
    assert!([0, 1].iter().all(|validator| gaps.contains(&json!(validator))), "{gaps:?}");
}

#[test]
fn the_report_says_when_a_rebooted_validator_voted_again() {
    // With another down for good, no payment after the reboot is confirmed without it.
    let faults = json!([
        {"at_s": 0.5, "for_s": 1, "kind": "reboot", "validators": [0]},
        {"at_s": 1, "kind": "kill", "validators": [1]},
    ]);
    let report = survive(3, "", faults);
    let [restart] = &report["restarts"].as_array().unwrap()[..] else { panic!("{}", report["restarts"]) };
    assert!(restart["validator"] == 0 && restart["first_vote_ms"].as_u64() > Some(0), "{restart}");
}

#[test]
fn every_machine_loses_power_and_nothing_confirmed_is_lost() {
    let all = [0, 1, 2, 3, 4, 5];
    let faults = json!([
        {"at_s": 0.5, "for_s": 1.5, "kind": "slow_disk", "delay_ms": 100, "validators": all},
        {"at_s": 1.5, "for_s": 2.5, "kind": "power_loss", "validators": all, "witnesses": all,
         "entry_points": [0, 1], "archives": [0, 1, 2], "banks": [0]},
    ]);
    assert!(waited_over(&survive(5, "--gateways 2", faults), 2000.0));
}

/// Nobody can make up for what a witness had acknowledged and not synced. Its segments are small, so that new files count too.
#[test]
fn every_validator_loses_its_disk_as_its_witness_loses_power_and_nothing_confirmed_is_lost() {
    let all = [0, 1, 2, 3, 4, 5];
    let faults = json!([
        {"at_s": 2, "for_s": 2.5, "kind": "empty_disk", "validators": all},
        {"at_s": 2, "for_s": 2.5, "kind": "power_loss", "witnesses": all},
    ]);
    assert!(waited_over(&survive(6, "--set witness.segment_kib=16", faults), 2000.0));
}

#[test]
fn with_too_many_cut_off_or_frozen_payments_wait_and_then_confirm() {
    let faults = json!([
        {"at_s": 1, "for_s": 3, "kind": "cut", "validators": [0]},
        {"at_s": 1, "for_s": 3, "kind": "pause", "validators": [1]},
        {"at_s": 0, "for_s": 4, "kind": "skew", "offset_ms": -2000, "validators": [2]},
        {"at_s": 4.5, "kind": "kill_entry_point", "entry_points": [0]},
    ]);
    assert!(waited_over(&survive(5, "", faults), 2000.0));
}

#[test]
fn a_liar_of_every_kind_is_caught_and_changes_nothing() {
    let faults = json!([
        {"at_s": 0.5, "for_s": 1, "kind": "withhold", "validators": [3]},
        {"at_s": 1.5, "for_s": 1.5, "kind": "equivocate", "validators": [3]},
        {"at_s": 3, "for_s": 1, "kind": "backdate", "offset_ms": 5000, "validators": [3]},
        {"at_s": 4, "for_s": 1, "kind": "postdate", "offset_ms": 5000, "validators": [3]},
        {"at_s": 2, "for_s": 1, "kind": "slow", "delay_ms": 50, "validators": [3]},
    ]);
    assert_eq!(survive(5, "", faults)["check"]["evidence"], json!([3]));
}

#[test]
fn payments_that_never_get_a_quorum_fail_the_run_without_a_violation() {
    let lab = Lab::with_network();
    lab.write("faults.json", json!([{"at_s": 0.5, "kind": "kill", "validators": [0, 1]}]));
    let run = "run --validators 6 --dir . --rate 50 --seconds 3 --patience-s 1 --readers 0 --archives 0";
    let report = lab.json(&format!("{run} --faults faults.json"), 1);
    assert_eq!((&report["honest"], &report["violations"]), (&json!(150), &json!(0)));
    assert!(report["p99_ms"].is_null() && report["honest_confirmed"].as_u64() < Some(150));
}

#[test]
fn honest_payments_are_confirmed_through_floods_of_forgeries_and_queries() {
    for kind in ["forged-links", "forged-bundles", "status", "unknown-bank", "repeats"] {
        let report = survive(2, &format!("--flood {kind}"), json!([]));
        assert!(report["flood"]["per_second"].as_u64() > Some(0), "{kind}");
    }
}

/// It takes some gigabytes of socket buffers, most of them the attackers' own.
#[test]
fn honest_payments_are_confirmed_beside_clients_that_never_read() {
    let report = survive(2, "--flood deaf", json!([]));
    assert!(report["flood"]["per_second"].as_u64() > Some(0));
}

#[test]
fn splits_of_every_proportion_end_beside_a_liar_who_says_no_and_then_yes_to_everything() {
    let faults = json!([
        {"at_s": 1, "for_s": 2, "kind": "deny", "validators": [3]},
        {"at_s": 3, "kind": "equivocate", "validators": [3]},
    ]);
    let report = survive(5, "--split-percent 17,33,50", faults);
    assert!(report["check"]["endings"]["splits"]["count"].as_u64() > Some(0));
}

#[test]
fn an_outage_that_outlasts_the_deadlines_ends_every_payment() {
    let lab = Lab::with_network();
    lab.write("faults.json", json!([{"at_s": 1, "for_s": 5, "kind": "kill", "validators": [0, 1]}]));
    let report = lab.json(&format!("{RUN} --rate 500 --seconds 8 --within-s 2 --faults faults.json"), 0);
    let count = |name: &str| report[name].as_u64().unwrap();
    assert_eq!((count("honest_confirmed") + count("honest_dead"), count("violations")), (4000, 0));
    assert!(count("honest_dead") >= 500, "{report}");
}
