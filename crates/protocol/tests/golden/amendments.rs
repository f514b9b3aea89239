//! Amendments that take effect, and one that breaks each rule.

use serde_json::{Value, json};
use tallyline_protocol::sample::key;
use tallyline_protocol::{
    Amendment, BankIndex, Network, NodeRole, PublicKey, SignedAmendment, Subject, Term, ValidatorIndex, wire,
};

use crate::{SAMPLE, at, code, encoded, network, pin};

fn case(name: &str, intended: &str, signed: SignedAmendment) -> Value {
    let mut amended = Network::new(network().file().clone()).unwrap();
    let expect = match amended.amend(&signed) {
        Ok(_) => json!({"digest": signed.amendment.digest(), "id": amended.id()}),
        Err(error) => json!({"error": code(error)}),
    };
    assert_eq!(expect["error"].as_str().unwrap_or("ok"), intended, "{name}");
    assert_eq!(wire::decode(&wire::encode(&signed)), Ok(signed.clone()));
    assert_eq!(toml::from_str(&toml::to_string(&signed).unwrap()), Ok(signed.clone()));
    json!({"name": name, "signed": signed, "bytes": encoded(&signed), "expect": expect})
}

fn about(subject: Subject) -> Amendment {
    Amendment::of_key(network(), subject, key(1, "new", 0).public())
}

fn bank_key(replaces: u16, term: u16) -> Amendment {
    about(Subject::BankKey {
        bank: BankIndex(1),
        term: Term(term),
        replaces: Term(replaces),
        old_until: at(0),
    })
}

fn validator_key(validator: u16, term: u16) -> Amendment {
    about(Subject::ValidatorKey {
        validator: ValidatorIndex(validator),
        term: Term(term),
        link_key: key(1, "new", 1).public(),
        address: None,
    })
}

fn handover(validator: u16, name: &str, address: &str) -> Amendment {
    let mut amendment = Amendment { name: name.into(), ..validator_key(validator, 1) };
    if let Subject::ValidatorKey { address: place, .. } = &mut amendment.subject {
        *place = Some(address.into());
    }
    amendment
}

fn node(role: NodeRole, address: Option<&str>, http: Option<&str>) -> Amendment {
    Amendment {
        name: "west".into(),
        http: http.map(Into::into),
        ..about(Subject::Node { role, address: address.map(Into::into) })
    }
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
        spoilt("a key of another term", "unknown_term", |it| it.signatures[8].term = Term(1)),
        signed("a bank's new key", "ok", |it| *it = bank_key(0, 2)),
        signed("a bank's key that replaces an unknown one", "unknown_term", |it| *it = bank_key(1, 2)),
        signed("a bank's key of term 0", "malformed", |it| *it = bank_key(0, 0)),
        signed("a validator's new key", "ok", |it| *it = validator_key(3, 1)),
        signed("a validator's key that skips a term", "unknown_term", |it| *it = validator_key(3, 2)),
        signed("a key for a validator that has not signed", "not_by_holder", |it| *it = validator_key(10, 1)),
        signed("a key with a second version", "malformed", |it| {
            *it = Amendment { version: 2, ..validator_key(3, 1) }
        }),
        signed("a gateway is added", "ok", |it| {
            *it = node(NodeRole::Gateway, Some("g.example:7300"), Some("https://g.example"))
        }),
        signed("an archive with no address", "malformed", |it| {
            *it = node(NodeRole::Archive, None, Some("https://a.example"))
        }),
        signed("a delivery node is removed", "ok", |it| {
            *it = Amendment { suspended: true, ..node(NodeRole::Delivery, None, None) }
        }),
        signed("an auditor with a bank's key", "key_taken", |it| {
            *it = Amendment { key: SAMPLE.banks[0].public(), ..node(NodeRole::Auditor, None, None) }
        }),
        signed("a seat is handed over", "ok", |it| *it = handover(3, "Zürich", "v.example:7100")),
        signed("a handover with a URL", "ok", |it| {
            *it =
                Amendment { http: Some("https://v.example".into()), ..handover(3, "east", "v.example:7100") }
        }),
        signed("a handover with no name", "malformed", |it| *it = handover(3, "", "v.example:7100")),
        signed("a handover with an empty address", "malformed", |it| *it = handover(3, "east", "")),
        signed("a handover with an address too long", "malformed", |it| {
            *it = handover(3, "east", &"v".repeat(257))
        }),
        signed("a new key with a name and no address", "malformed", |it| {
            *it = Amendment { name: "east".into(), ..validator_key(3, 1) }
        }),
        signed("a handover that the holder has not signed", "not_by_holder", |it| {
            *it = handover(10, "east", "v.example:7100")
        }),
        signed("a limit on a bank's outflow", "ok", |it| {
            *it = SAMPLE.outflow_amendment(BankIndex(1), 7, Some(5000))
        }),
        signed("such a limit is lifted", "ok", |it| *it = SAMPLE.outflow_amendment(BankIndex(1), 8, None)),
        signed("a limit of nothing", "malformed", |it| {
            *it = SAMPLE.outflow_amendment(BankIndex(1), 1, Some(0))
        }),
        signed("a limit that suspends", "malformed", |it| {
            *it = Amendment { suspended: true, ..SAMPLE.outflow_amendment(BankIndex(1), 1, Some(1)) }
        }),
        signed("a limit with another bank's key", "another_key", |it| {
            *it = Amendment {
                key: SAMPLE.banks[0].public(),
                ..SAMPLE.outflow_amendment(BankIndex(1), 1, Some(1))
            }
        }),
    ];
    pin("amendments.jsonl", &cases);
}

#[test]
fn an_amendment_in_text_has_one_subject_and_no_unknown_field() {
    let good = json!(SAMPLE.amendment(BankIndex(3), 1, false));
    assert!(serde_json::from_value::<Amendment>(good.clone()).is_ok());
    for (field, value) in
        [("htpp", json!("x")), ("retirement", json!({"validator": 1, "term": 1, "from": 1}))]
    {
        let mut text = good.clone();
        text[field] = value;
        assert!(serde_json::from_value::<Amendment>(text).is_err(), "{field}");
    }
}
