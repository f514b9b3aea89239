//! The whole scheme: real banks, tills and settlement around the load.

use serde_json::json;

use crate::lab::Lab;

#[test]
fn a_trace_is_funded_by_banks_heard_by_tills_and_settled_to_the_cent() {
    let lab = Lab::with_network();
    let rows = "0,1,2,70,pay\n1000,2,1,5,hedge\n2000,3,2,9,overdraft\n3000,1,4,8,double_spend\n4000,5,2,3,forged\n5000,5,2,4,resend";
    lab.write("day.csv", format!("at_us,payer,payee,amount,kind\n{rows}\n"));
    let report = lab.json("run --validators 6 --trace day.csv --whole-scheme --banks 3 --patience-s 120", 0);
    let figures = ["honest_confirmed", "banks", "tills", "till_payments", "requests_paid", "books_balance"];
    assert_eq!(json!(figures.map(|name| &report[name])), json!([3, 3, 2, 3, 2, true]));
    assert!(report["till_p99_ms"].is_number() && report["credit_p99_ms"].is_number());
    assert_eq!(report["spent_again_confirmed"], 2);
}

#[test]
fn the_books_balance_after_a_node_of_every_role_has_been_killed() {
    let lab = Lab::with_network();
    lab.write(
        "faults.json",
        json!([
            { "at_s": 1, "for_s": 1, "kind": "kill", "validators": [0], "banks": [0], "archives": [1] },
            { "at_s": 2, "for_s": 1, "kind": "kill", "validators": [], "entry_points": [0], "deliveries": [0] },
        ]),
    );
    let load = "--rate 200 --seconds 4 --wallets 300 --merchants 40 --mischief-percent 10 --patience-s 120";
    let report =
        lab.json(&format!("run --validators 6 {load} --whole-scheme --banks 2 --faults faults.json"), 0);
    assert_eq!((&report["tills"], &report["books_balance"]), (&json!(40), &json!(true)));
    assert_eq!(report["till_payments"], report["honest_confirmed"]);
    assert!(report["till_way"]["by_node"][1]["check_ms"].is_number());
    assert!(report["till_way"]["all"]["after_payer"]["max_ms"].is_number());
}

#[test]
fn nodes_with_no_room_for_the_tills_are_refused() {
    let tills = "--whole-scheme --banks 1 --tills 100 --set delivery.http.max_connections=64";
    let lab = Lab::with_network();
    assert_eq!(lab.exit_code(&format!("run --validators 1 --rate 10 --seconds 1 {tills}")), 2);
}
