//! Amendments that take effect, and one that breaks each rule.

use serde_json::{Value, json};
use tallyline_protocol::{
    Amendment, BankIndex, PublicKey, Sequence, SignedAmendment, Subject, Term, ValidatorIndex, wire,
};

use crate::{SAMPLE, at, code, encoded, network, pin};

fn case(name: &str, intended: &str, signed: SignedAmendment) -> Value {
    let mut amended = network().clone();
    let expect = match amended.amend(&signed) {
        Ok(_) => json!({"digest": signed.amendment.digest(), "id": amended.id()}),
        Err(error) => json!({"error": code(error)}),
    };
    assert_eq!(expect["error"].as_str().unwrap_or("ok"), intended, "{name}");
    assert_eq!(wire::decode(&wire::encode(&signed)), Ok(signed.clone()));
    assert_eq!(toml::from_str(&toml::to_string(&signed).unwrap()), Ok(signed.clone()));
    json!({"name": name, "signed": signed, "bytes": encoded(&signed), "expect": expect})
}

#[test]
fn amendments() {
    let adding = SAMPLE.amendment(BankIndex(3), 1, false);
    let signed = |name, intended, change: fn(&mut Amendment)| {
        let mut amendment = adding.clone();
        change(&mut amendment);
        case(name, intended, SAMPLE.signed(amendment))
    };
    let spoilt = |name, intended, change: fn(&mut SignedAmendment)| {
        let mut signed = SAMPLE.signed(adding.clone());
        change(&mut signed);
        case(name, intended, signed)
    };
    let cases = [
        signed("a new bank", "ok", |_| ()),
        signed("with a URL", "ok", |it| {
            (it.name, it.http) = ("Zürich".into(), Some("https://z.example".into()))
        }),
        case("a founder is suspended", "ok", SAMPLE.signed(SAMPLE.amendment(BankIndex(1), 300, true))),
        signed("for another network", "wrong_network", |it| it.network.0[31] ^= 1),
        signed("version 0", "malformed", |it| it.version = 0),
        signed("an index too high", "malformed", |it| it.subject = Subject::Bank(BankIndex(16_384))),
        signed("a name too long", "malformed", |it| it.name = "ü".repeat(129)),
        signed("a weak key", "weak_key", |it| it.key = PublicKey([0; 32])),
        signed("a new key for a founder", "another_key", |it| it.subject = Subject::Bank(BankIndex(2))),
        spoilt("a stranger signs", "unknown_validator", |it| it.signatures[8].validator = ValidatorIndex(11)),
        spoilt("one signs twice", "repeated_validator", |it| it.signatures[8] = it.signatures[0]),
        spoilt("changed after signing", "bad_signature", |it| it.amendment.suspended = true),
        spoilt("another URL", "bad_signature", |it| it.amendment.http = Some("https://thief.example".into())),
        spoilt("one signature short", "too_few_signatures", |it| it.signatures.truncate(8)),
        spoilt("a draft", "too_few_signatures", |it| it.signatures.clear()),
        spoilt("a key of another term", "unknown_validator", |it| it.signatures[8].term = Term(1)),
        signed("a bank's new key", "unsupported_subject", |it| {
            it.subject = Subject::BankKey { bank: BankIndex(1), term: Term(1), old_until: at(0) }
        }),
        signed("a validator's new key", "unsupported_subject", |it| {
            it.subject =
                Subject::ValidatorKey { validator: ValidatorIndex(3), term: Term(1), from: Sequence(300) }
        }),
        signed("a seat's new operator", "unsupported_subject", |it| {
            it.subject = Subject::Seat { validator: ValidatorIndex(3), term: Term(1), from: at(0) }
        }),
    ];
    pin("amendments.jsonl", &cases);
}

#[test]
fn an_amendment_in_text_has_one_subject_and_no_unknown_field() {
    let good = json!(SAMPLE.amendment(BankIndex(3), 1, false));
    assert!(serde_json::from_value::<Amendment>(good.clone()).is_ok());
    for (field, value) in [("htpp", json!("x")), ("seat", json!({"validator": 1, "term": 1, "from": 1}))] {
        let mut text = good.clone();
        text[field] = value;
        assert!(serde_json::from_value::<Amendment>(text).is_err(), "{field}");
    }
}
