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
        let Verdict { state, sale, returned, is_claimed, rulings } = read::<Sale>(&case["sale"]).judge();
        let rulings = Vec::from_iter(rulings.into_iter().map(|Ruling { disposition, debt, returned }| {
            json!({"disposition": disposition.ok(), "awaits": disposition.err(), "debt": debt, "returned": returned})
        }));
        let verdict = json!({"state": state, "sale": sale, "returned": returned, "is_claimed": is_claimed, "rulings": rulings});
        assert_eq!(verdict, case["verdict"], "{}", case["name"]);
    }
}

#[test]
fn a_label_stands_for_one_payment_or_for_none() {
    for case in cases(include_str!("../../../vectors/refunds.jsonl")) {
        let found = read::<Sale>(&case["sale"]).to_refund(&read::<Vec<_>>(&case["returned_by_bank"]));
        assert_eq!(json!(found), case["to_refund"], "{}", case["name"]);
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

#[test]
fn receipts_from_just_before_and_just_after_an_expiry_end_a_request_alike() {
    use tallyline_protocol::{Amount, Fit, PaymentId, PaymentRequest, Terms, Timestamp};
    let sample = tallyline_protocol::sample::Sample::new(1, 1);
    let [own, later] = [1_000_000, 9_000_000].map(|at| {
        PaymentRequest::new(&[7; 32], sample.account(0), Amount(5), "tea", Timestamp(at), 9).unwrap()
    });
    let (reference, deadline) = (later.reference, later.expires_at);
    let terms = Terms { reference, issued_at: Timestamp(1), deadline, ..sample.terms(1, 0, 0, 5) };
    let [one, other] = [999_999, 1_000_001].map(|time| {
        let mut order = tallyline_wallet::Order::default();
        order.open(&own, None).unwrap();
        order.handle_payment(
            PaymentId([1; 32]),
            &terms,
            Fit::Right,
            tallyline_wallet::VoteTimes::at(Timestamp(time)),
            0,
        );
        order.state(&own)
    });
    assert_eq!(one, other, "two tills differ");
}

#[test]
fn a_request_that_its_opener_has_ended_gets_no_decision() {
    use tallyline_protocol::{Amount, Fit, PaymentId, PaymentRequest, Terms, Timestamp};
    use tallyline_wallet::{Findings, Opener, Order, RequestState, VoteTimes};
    let sample = tallyline_protocol::sample::Sample::new(1, 1);
    let request =
        PaymentRequest::new(&[7; 32], sample.account(0), Amount(5), "tea", Timestamp(1_000_999), 9).unwrap();
    let terms = Terms { reference: request.reference, ..sample.terms(1, 0, 0, 5) };
    let id = PaymentId([1; 32]);
    for (findings, state) in [
        (Findings::default(), RequestState::Open),
        (
            Findings { shown: vec![(id, terms, VoteTimes::at(Timestamp(1)))], ..Findings::default() },
            RequestState::Paid,
        ),
        (Findings { has_expired: true, ..Findings::default() }, RequestState::Expired),
    ] {
        let mut order = Order::default();
        order.open(&request, Some(Opener(1))).unwrap();
        findings.teach(&mut order, &request, 1, |_| Fit::Right);
        assert_eq!(order.state(&request), state);
        assert_eq!(order.begin_deciding(&request.reference), state == RequestState::Open, "{state:?}");
    }
}
