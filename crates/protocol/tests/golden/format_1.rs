//! What format 1 made still decodes to the same bytes, and has the same ids and verdicts. No code writes these files.

use serde_json::{Value, json};
use tallyline_protocol::{Invalid, Payment, wire};

use crate::{SAMPLE, code, encoded, network, verdict_on_file};

fn cases(text: &str) -> Vec<(Vec<u8>, Value)> {
    let cases = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    cases.map(|case| (hex::decode(case["bytes"].as_str().unwrap()).unwrap(), case)).collect()
}

#[test]
fn payments_keep_their_bytes_and_ids() {
    let cases = cases(include_str!("../../../../vectors/format-1/payments.jsonl"));
    assert_eq!(cases[0].1["bytes"], encoded(&SAMPLE.old_payment(0, 1, 500, 250)));
    for (bytes, case) in cases {
        let verdict =
            wire::decode_canonical::<Payment>(&bytes).map_or(json!({"error": "malformed"}), |payment| {
                assert_eq!(payment.terms.check_current(), Err(Invalid::OldFormat));
                payment
                    .verify(network())
                    .map_or_else(|reason| json!({"error": code(reason)}), |id| json!({"id": id}))
            });
        assert_eq!(verdict, case["expect"], "{}", case["name"]);
    }
}

#[test]
fn proofs_keep_their_verdicts() {
    let files = [
        include_str!("../../../../vectors/format-1/proofs.jsonl"),
        include_str!("../../../../vectors/format-1/packed.jsonl"),
    ];
    for (bytes, case) in cases(&files.concat()) {
        let verdict = verdict_on_file(&bytes);
        for (field, expected) in case["expect"].as_object().unwrap() {
            assert_eq!(&verdict[field], expected, "{}", case["name"]);
        }
    }
}
