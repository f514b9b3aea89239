//! The golden cases of a sale's judgement.

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tallyline_protocol::{GiveUpStep, Reference, RequestReference};
use tallyline_wallet::sale::{GivingUp, Ruling, Sale, Verdict};

fn cases(file: &str) -> impl Iterator<Item = Value> {
    file.lines().map(|line| serde_json::from_str(line).unwrap())
}

fn read<T: DeserializeOwned>(value: &Value) -> T {
    serde_json::from_str(&value.to_string()).unwrap()
}

#[test]
fn each_sale_gets_its_verdict() {
    for case in cases(include_str!("../../../vectors/sales.jsonl")) {
        let Verdict { state, is_claimed, rulings } = read::<Sale>(&case["sale"]).judge();
        let rulings = Vec::from_iter(rulings.into_iter().map(|Ruling { disposition, debt, returned }| {
            json!({"disposition": disposition.ok(), "awaits": disposition.err(), "debt": debt, "returned": returned})
        }));
        let verdict = json!({"state": state, "is_claimed": is_claimed, "rulings": rulings});
        assert_eq!(verdict, case["verdict"], "{}", case["name"]);
    }
}

#[test]
fn giving_up_has_its_marks_and_is_ruled_out_in_time() {
    for case in cases(include_str!("../../../vectors/giving-up.jsonl")) {
        if let Some(text) = case["reference"].as_str() {
            let reference = Reference::new(text.as_bytes()).unwrap();
            assert_eq!(RequestReference::parse(&reference).unwrap().is_revocable(), case["is_revocable"]);
            for (step, name) in [(GiveUpStep::Notice, "notice"), (GiveUpStep::Decision, "decision")] {
                assert_eq!(hex::encode(step.mark(&reference).as_bytes()), case[name]);
            }
        } else {
            let notices: Vec<_> = read(&case["notices"]);
            let found =
                GivingUp::is_ruled_out(read(&case["ended_at"]), &notices, read(&case["caught_up_to"]));
            assert_eq!(found, case["is_ruled_out"], "{case}");
        }
    }
}
