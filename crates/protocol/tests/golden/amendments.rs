//! Amendments that take effect, and one that breaks each rule.

use serde_json::{Value, json};
use tallyline_protocol::{Amendment, BankIndex, PublicKey, SignedAmendment, ValidatorIndex};

use crate::{SAMPLE, code, network, pin};

fn case(name: &str, intended: &str, signed: SignedAmendment) -> Value {
    let mut amended = network().clone();
    let expect = match amended.amend(&signed) {
        Ok(_) => json!({"digest": signed.amendment.digest(), "id": amended.id()}),
        Err(error) => json!({"error": code(error)}),
    };
    assert_eq!(expect["error"].as_str().unwrap_or("ok"), intended, "{name}");
    json!({"name": name, "signed": signed, "expect": expect})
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
        signed("an index too high", "malformed", |it| it.bank = BankIndex(16_384)),
        signed("a name too long", "malformed", |it| it.name = "ü".repeat(129)),
        signed("a weak key", "weak_key", |it| it.key = PublicKey([0; 32])),
        signed("a new key for a founder", "another_key", |it| it.bank = BankIndex(2)),
        spoilt("a stranger signs", "unknown_validator", |it| it.signatures[8].validator = ValidatorIndex(11)),
        spoilt("one signs twice", "repeated_validator", |it| it.signatures[8] = it.signatures[0]),
        spoilt("changed after signing", "bad_signature", |it| it.amendment.suspended = true),
        spoilt("another URL", "bad_signature", |it| it.amendment.http = Some("https://thief.example".into())),
        spoilt("one signature short", "too_few_signatures", |it| it.signatures.truncate(8)),
        spoilt("a draft", "too_few_signatures", |it| it.signatures.clear()),
    ];
    pin("amendments.jsonl", &cases);
}
