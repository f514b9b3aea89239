//! Valid payments, and one that breaks each rule.

use serde_json::{Value, json};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Allowance, Amount, BankIndex, Generation, Grant, Offset, Payment, PublicKey, REVOKING_FROM, Reference,
    Run, Salt, Term, Terms, wire,
};

use crate::{SAMPLE, code, network, pin};

fn case(name: &str, intended: &str, bytes: &[u8]) -> Value {
    let mut case = json!({"name": name, "bytes": hex::encode(bytes)});
    match wire::decode::<Payment>(bytes).map(|payment| (payment.verify(network()), payment.terms)) {
        Err(_) => case["expect"] = json!({"error": "malformed"}),
        Ok((Err(reason), _)) => case["expect"] = json!({"error": code(reason)}),
        Ok((Ok(id), terms)) => {
            (case["expect"], case["terms"]) = (json!({"id": id}), in_text(&terms));
            let signer = (0..).map(|number| SAMPLE.wallet(number)).find(|key| key.public() == terms.signer());
            case["seed"] = json!(hex::encode(signer.unwrap().seed()));
        }
    }
    assert_eq!(case["expect"]["error"].as_str().unwrap_or("valid"), intended, "{name}");
    case
}

fn in_text(terms: &Terms) -> Value {
    let allowance = &terms.allowance;
    json!({
        "network": hex::encode(terms.network), "payer": terms.payer.to_string(), "payee": terms.payee.to_string(),
        "offset": terms.offset.to_string(), "amount": terms.amount.to_string(), "known": terms.known.to_string(),
        "issued_at": terms.issued_at, "deadline": terms.deadline, "reference": terms.reference,
        "run": terms.run, "salt": terms.salt,
        "allowance": {
            "limit": allowance.limit.to_string(), "floor": allowance.floor.to_string(), "signer": allowance.signer,
            "generation": allowance.generation.to_string(), "term": allowance.term, "signature": allowance.signature,
        },
    })
}

/// Has the bank sign a changed allowance.
fn grant(terms: &mut Terms, change: fn(&mut Grant)) {
    let mut grant = terms.allowance.grant();
    change(&mut grant);
    terms.allowance = grant.sign(network(), &SAMPLE.banks[0], &terms.payer);
}

fn for_a_new_key(terms: &mut Terms) {
    grant(terms, |it| (it.signer, it.generation) = (Some(SAMPLE.wallet(7).public()), Generation(300)));
}

fn signed(name: &str, intended: &str, change: fn(&mut Terms)) -> Value {
    let mut terms = SAMPLE.terms(0, 1, 500, 250);
    change(&mut terms);
    case(name, intended, &wire::encode(&terms.sign(network(), &SAMPLE.wallet(0))))
}

fn to_the_end_of_the_line(terms: &mut Terms) {
    terms.allowance = Allowance::issue(network(), &SAMPLE.banks[0], &terms.payer, Offset(u64::MAX));
    terms.offset = Offset(u64::MAX - terms.amount.0);
}

#[test]
fn payments() {
    let plain = wire::encode(&SAMPLE.payment(0, 1, 500, 250));
    // After the reference's length come the deadline, no run, the salt, the allowance and the signature.
    let rest = plain.len() - (8 + 1 + 16 + 9 + 2 * 64);
    let (before_reference, after) = (&plain[..rest - 1], &plain[rest..]);
    let with_reference =
        |length: u8| [before_reference, &[37 + length], &vec![b'x'; length.into()], after].concat();
    let by_another_key = SAMPLE.terms(0, 1, 500, 250).sign(network(), &SAMPLE.wallet(1));
    let mut rekeyed = SAMPLE.terms(0, 1, 500, 250);
    for_a_new_key(&mut rekeyed);
    let cases = [
        signed("plain", "valid", |_| ()),
        signed("the longest reference", "valid", |terms| {
            terms.reference = Reference::new(&[0xff; 90]).unwrap()
        }),
        signed("a cancel", "valid", |terms| terms.payee = terms.payer),
        signed("the floor at the offset", "valid", |terms| grant(terms, |it| it.floor = Offset(500))),
        signed("the last of the allowance", "valid", |terms| terms.offset = Offset(Sample::LIMIT.0 - 250)),
        signed("the end of the line", "valid", to_the_end_of_the_line),
        signed("another network", "wrong_network", |terms| terms.network[3] ^= 1),
        signed("the payee's bank can never be added", "unknown_bank", |terms| {
            terms.payee.bank = BankIndex(16_384)
        }),
        signed("the payee's bank may have been added", "valid", |terms| terms.payee.bank = BankIndex(3)),
        signed("an added bank's allowance is for validators to check", "valid", |terms| {
            terms.payer.bank = BankIndex(3)
        }),
        signed("the payee's key is weak", "weak_key", |terms| terms.payee.key = PublicKey([0; 32])),
        signed("nothing paid", "zero_amount", |terms| terms.amount = Amount(0)),
        signed("one past the end of the line", "overflow", |terms| terms.offset = Offset(u64::MAX - 249)),
        signed("the floor too high", "floor_above_offset", |terms| grant(terms, |it| it.floor = Offset(501))),
        signed("one past the allowance", "unfunded", |terms| terms.offset = Offset(Sample::LIMIT.0 - 249)),
        signed("a cancel one past the allowance", "valid", |terms| {
            (terms.payee, terms.offset) = (terms.payer, Offset(Sample::LIMIT.0 - 249))
        }),
        signed("a cancel two past the allowance", "unfunded", |terms| {
            (terms.payee, terms.offset) = (terms.payer, Offset(Sample::LIMIT.0 - 248))
        }),
        signed("a raised limit", "forged_allowance", |terms| terms.allowance.limit.0 += 1),
        signed("another's allowance", "forged_allowance", |terms| {
            terms.allowance = SAMPLE.terms(3, 1, 0, 1).allowance;
        }),
        signed("a run and a salt", "valid", |terms| {
            (terms.known, terms.run, terms.salt) = (Offset(100), Some(Run([7; 16])), Salt([9; 16]))
        }),
        signed("known beyond the offset", "known_out_of_range", |terms| terms.known = Offset(501)),
        signed("known below the floor", "known_out_of_range", |terms| {
            grant(terms, |it| it.floor = Offset(100));
            terms.known = Offset(99);
        }),
        signed("a cancel's known is not tested", "valid", |terms| {
            grant(terms, |it| it.floor = Offset(100));
            (terms.payee, terms.known) = (terms.payer, Offset(0));
        }),
        signed("a revoking cancel", "valid", |terms| {
            grant(terms, |it| (it.limit, it.generation) = (REVOKING_FROM, Generation(1 << 48)));
            (terms.payee, terms.offset, terms.amount) = (terms.payer, REVOKING_FROM, Amount(1));
        }),
        signed("a deadline at its date", "valid", |terms| terms.deadline = terms.issued_at),
        signed("a deadline before its date", "bad_deadline", |terms| {
            terms.deadline.0 = terms.issued_at.0 - 1
        }),
        signed("a deadline over an hour ahead", "bad_deadline", |terms| terms.deadline.0 += 1),
        signed("a bank's later key is left to the validators", "valid", |terms| {
            grant(terms, |it| it.term = Term(1))
        }),
        signed("a weak signer", "weak_key", |terms| grant(terms, |it| it.signer = Some(PublicKey([0; 32])))),
        signed("a floor that the payer set", "forged_allowance", |terms| terms.allowance.floor = Offset(1)),
        signed("a generation that the payer set", "forged_allowance", |terms| {
            terms.allowance.generation.0 += 1
        }),
        signed("a signer that the payer set", "forged_allowance", |terms| {
            terms.allowance.signer = Some(terms.payer.key)
        }),
        signed("an allowance of format 1", "forged_allowance", |terms| {
            terms.allowance = SAMPLE.old_payment(0, 1, 0, 1).terms.allowance;
        }),
        signed("the account's key, when there is another signer", "forged_payment", for_a_new_key),
        case("another signer", "valid", &wire::encode(&rekeyed.sign(network(), &SAMPLE.wallet(7)))),
        case("signed by another key", "forged_payment", &wire::encode(&by_another_key)),
        case("a reference added later", "forged_payment", &with_reference(90)),
        case("a reference too long", "malformed", &with_reference(91)),
        case(
            "a bank's index too large",
            "malformed",
            &[&plain[..4], &[0x80, 0x80, 0x04], &plain[5..]].concat(),
        ),
        case("cut short", "malformed", &plain[..plain.len() - 1]),
        case("a byte after its end", "malformed", &[&plain[..], &[0]].concat()),
    ];
    pin("payments.jsonl", &cases);
}
