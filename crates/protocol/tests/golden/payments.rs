//! Valid payments, and one that breaks each rule.

use serde_json::{Value, json};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Allowance, Amount, BankIndex, Offset, Payment, PublicKey, Reference, Terms, wire};

use crate::{SAMPLE, code, network, pin};

fn case(name: &str, intended: &str, bytes: &[u8]) -> Value {
    let mut case = json!({"name": name, "bytes": hex::encode(bytes)});
    match wire::decode::<Payment>(bytes).map(|payment| (payment.verify(network()), payment.terms)) {
        Err(_) => case["expect"] = json!({"error": "malformed"}),
        Ok((Err(reason), _)) => case["expect"] = json!({"error": code(reason)}),
        Ok((Ok(id), terms)) => {
            (case["expect"], case["terms"]) = (json!({"id": id}), in_text(&terms));
            case["seed"] = json!(hex::encode(SAMPLE.wallet(0).seed()));
        }
    }
    assert_eq!(case["expect"]["error"].as_str().unwrap_or("valid"), intended, "{name}");
    case
}

fn in_text(terms: &Terms) -> Value {
    json!({
        "network": hex::encode(terms.network), "payer": terms.payer.to_string(), "payee": terms.payee.to_string(),
        "offset": terms.offset.to_string(), "amount": terms.amount.to_string(), "floor": terms.allowance.floor.to_string(),
        "issued_at": terms.issued_at, "reference": terms.reference,
        "allowance": {"limit": terms.allowance.limit.to_string(), "signature": terms.allowance.signature},
    })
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
    // After the reference's length come the allowance's five-byte limit and two signatures.
    let (before_reference, after) = (&plain[..plain.len() - 134], &plain[plain.len() - 133..]);
    let with_reference =
        |length: u8| [before_reference, &[length], &vec![b'x'; length.into()], after].concat();
    let by_another_key = SAMPLE.terms(0, 1, 500, 250).sign(network(), &SAMPLE.wallet(1));
    let cases = [
        signed("plain", "valid", |_| ()),
        signed("the longest reference", "valid", |terms| {
            terms.reference = Reference::new(&[0xff; 36]).unwrap()
        }),
        signed("a cancel", "valid", |terms| terms.payee = terms.payer),
        signed("the floor at the offset", "valid", |terms| terms.floor = terms.offset),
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
        signed("the floor too high", "floor_above_offset", |terms| terms.floor = Offset(501)),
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
        case("signed by another key", "forged_payment", &wire::encode(&by_another_key)),
        case("a reference added later", "forged_payment", &with_reference(36)),
        case("a reference too long", "malformed", &with_reference(37)),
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
