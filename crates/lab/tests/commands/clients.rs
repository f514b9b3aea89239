//! Real clients. `sdk/typescript/test/lab.test.ts` compares their requests with those of the command line and the SDK.

use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use tallyline_devnet::{Devnet, Plan};

use crate::lab::{Background, Lab};

const REAL: &str = "--real-clients --clients-dir . --patience-s 120";

fn count(report: &Value, name: &str) -> u64 {
    report[name].as_u64().unwrap()
}

#[test]
fn phones_pay_requests_on_new_connections_while_floors_rise_and_unpaid_requests_expire() {
    let lab = Lab::with_network();
    let load = "--rate 10 --seconds 12 --wallets 1 --tills 2 --floor-age-s 1";
    let report = lab.json(&format!("run --validators 1 --banks 2 {REAL} {load}"), 0);
    let figures =
        ["honest_confirmed", "till_payments", "requests_paid", "payments_with_known", "books_balance"];
    assert_eq!(json!(figures.map(|name| &report[name])), json!([120, 120, 108, 120, true]));
    assert_eq!(report["requests_expired"], report["requests_unpaid"]);
    for name in ["requests_expired", "new_allowances", "surveys", "floors_raised", "spent_again_confirmed"] {
        assert!(count(&report, name) > 0, "{name}: {report}");
    }
    for role in ["phones", "tills"] {
        assert!(report["cpu_us_per_payment"][role].as_f64().unwrap() > 0.0, "{role}: {report}");
    }
    // These are means for one of two gateways.
    for name in ["connections_per_payment", "requests_per_payment"] {
        assert!(report[name]["gateway"].as_f64().unwrap() >= 0.5, "{name}: {report}");
    }
    assert!(
        report["cold_latency"]["p99_ms"].is_number() && report["connected_latency"]["p99_ms"].is_number()
    );
}

#[test]
fn every_sale_ends_rightly_after_a_node_of_every_role_has_been_killed() {
    let lab = Lab::with_network();
    lab.write(
        "faults.json",
        json!([
            { "at_s": 1, "for_s": 2, "kind": "kill", "validators": [0, 1], "banks": [0], "archives": [1] },
            { "at_s": 2, "for_s": 2, "kind": "kill", "entry_points": [0], "deliveries": [0] },
        ]),
    );
    let load = "--rate 15 --seconds 5 --tills 4 --faults faults.json";
    let report = lab.json(&format!("run --validators 6 --banks 2 {REAL} {load}"), 0);
    assert_eq!(json!([&report["till_payments"], &report["books_balance"]]), json!([75, true]));
}

#[test]
fn machines_that_plan_alone_trust_each_other_s_certificates_and_their_shards_merge() {
    let lab = Lab::with_network();
    // This devnet never runs. It keeps a stretch of free ports from other tests.
    let ports = Devnet::create(lab.folder.path().join("ports"), &Plan::default()).unwrap();
    let plan =
        format!("--validators 1 --banks 2 --deliveries 2 --base-port {}", ports.plan().base_port.unwrap());
    let groups =
        ["validator", "gateway", "archive", "bank", "delivery"].map(|it| format!("--on {it}=127.0.0.1..2"));
    let mut hosts = [1, 2].map(|n| {
        lab.json(&format!("plan --dir net{n} --real-clients {plan} {}", groups.join(" ")), 0);
        Background::start(&lab, &format!("host --dir net{n} --host 127.0.0.{n}"))
    });
    hosts.iter_mut().for_each(Background::ready);
    let load = format!("{REAL} --rate 10 --seconds 2 --tills 4 --start-when-told --history seen");
    let shard = |n| format!("load --network net{n}/network.toml {load} --shard {n}/2 --save load{n}.json");
    let mut shards = [1, 2].map(|n| Background::start(&lab, &shard(n)));
    shards.iter_mut().for_each(Background::ready);
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 3;
    shards.iter_mut().for_each(|shard| writeln!(shard.0.stdin.as_mut().unwrap(), "{start}").unwrap());
    shards.iter_mut().for_each(|shard| assert!(shard.0.wait().unwrap().success()));

    let report = lab.json("merge load1.json load1.tills.json load2.json load2.tills.json --history seen", 0);
    assert_eq!(["till_payments", "tills", "violations"].map(|name| count(&report, name)), [20, 4, 0]);
    assert!(report["requests_per_payment"]["gateway"].as_f64().unwrap() >= 0.5);
}

#[test]
fn a_load_that_the_product_s_wallet_would_never_sign_is_refused() {
    assert_eq!(
        Lab::offline()
            .exit_code(&format!("run --validators 1 --rate 1 --seconds 1 {REAL} --mischief-percent 5")),
        2
    );
}
