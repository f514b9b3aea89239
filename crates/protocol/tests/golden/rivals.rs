//! Which payments are rivals, and the names of runs.

use serde_json::{Value, json};
use tallyline_protocol::{Offset, Payment, Range, Reference, Run, Terms};

use crate::{SAMPLE, encoded, pin, sign};

/// Run 0 stands for none.
fn pay(payee: u64, points: std::ops::Range<u64>, known: u64, run: u8) -> Payment {
    let terms = SAMPLE.terms(0, payee, points.start, points.end - points.start);
    sign(Terms { known: Offset(known), run: (run > 0).then_some(Run([run; 16])), ..terms })
}

fn case(name: &str, intended: bool, first: Payment, second: Payment) -> Value {
    let both_ways = [first.terms.is_rival(&second.terms), second.terms.is_rival(&first.terms)];
    assert_eq!(both_ways, [intended; 2], "{name}");
    json!({"name": name, "first": encoded(&first), "second": encoded(&second), "expect": intended})
}

#[test]
fn rivals() {
    let old = |offset| SAMPLE.old_payment(0, 1, offset, 10);
    let cases = [
        case("a payment and itself", false, pay(1, 0..10, 0, 0), pay(1, 0..10, 0, 0)),
        case("one run, overlapping", true, pay(1, 0..10, 0, 1), pay(1, 9..20, 0, 1)),
        case("one run", false, pay(1, 0..10, 0, 1), pay(1, 10..20, 0, 1)),
        case("two runs", true, pay(1, 0..10, 0, 1), pay(1, 10..20, 9, 2)),
        case("two runs, the higher knowing the lower", false, pay(1, 0..10, 0, 1), pay(1, 15..20, 10, 2)),
        case("no runs", true, pay(1, 0..10, 0, 0), pay(1, 10..20, 0, 0)),
        case("a run and none", true, pay(1, 0..10, 0, 1), pay(1, 10..20, 0, 0)),
        case("a cancel that overlaps", true, pay(1, 0..10, 0, 0), pay(0, 9..20, 0, 0)),
        case("a cancel beside it", false, pay(1, 0..10, 0, 0), pay(0, 10..20, 0, 0)),
        case("two payers", false, pay(1, 0..10, 0, 0), SAMPLE.payment(3, 1, 0, 10)),
        case("two formats", false, pay(1, 0..10, 0, 0), old(0)),
        case("format 1, overlapping", true, old(0), old(9)),
        case("format 1, side by side", false, old(0), old(10)),
    ];
    pin("rivals.jsonl", &cases);
}

#[test]
fn runs() {
    let case = |bills: &[(u64, &str, u64, u64)]| {
        let bills = bills.iter().map(|&(payee, reference, start, end)| {
            let range = Range { start: Offset(start), end: Offset(end) };
            (SAMPLE.account(payee), Reference::new(reference.as_bytes()).unwrap(), range)
        });
        let in_text = bills
            .clone()
            .map(|(payee, reference, range)| json!({"payee": payee, "reference": reference, "range": range}));
        json!({"bills": in_text.collect::<Value>(), "expect": Run::of_bills(bills)})
    };
    let cases = [
        case(&[(1, "rent", 0, 500), (2, "tea", 500, 503)]),
        case(&[(1, "rent", 1, 501), (2, "tea", 501, 504)]),
        case(&[(1, "rent", 0, 500), (2, "jam", 500, 503)]),
    ];
    assert!(cases[1..].iter().all(|other| other["expect"] != cases[0]["expect"]));
    pin("runs.jsonl", &cases);
}
