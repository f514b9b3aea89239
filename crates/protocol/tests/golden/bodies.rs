//! Bundles' bodies in both forms.

use serde_json::{Value, json};
use tallyline_protocol::{
    Body, Bundle, Generation, Grant, MAX_BODY_BYTES, Offset, Payment, Reference, Run, Salt, Terms, Timestamp,
    wire,
};

use crate::{SAMPLE, at, encoded, network, pin, sign};

fn case(name: &str, bytes: &[u8], intended: Option<&[Payment]>) -> Value {
    let bundle = Bundle::decode(network(), Body(bytes.to_vec().into())).ok();
    assert_eq!(bundle.as_ref().map(Bundle::payments), intended, "{name}");
    let expect = bundle.map_or(json!({"error": "malformed"}), |bundle| {
        assert_eq!(bundle.body().claimed_count(), bundle.ids().len());
        json!({"root": bundle.root(), "payments": bundle.payments().iter().map(encoded).collect::<Value>()})
    });
    json!({"name": name, "bytes": hex::encode(bytes), "expect": expect})
}

fn body(payments: &[Payment]) -> Vec<u8> {
    Bundle::new(network(), payments.into()).body().0.to_vec()
}

fn unusual(payer: u64) -> Terms {
    let terms = SAMPLE.terms(payer, payer + 1, 500, 250).dated(at(1000));
    let grant = Grant {
        floor: Offset(7),
        signer: Some(terms.payee.key),
        generation: Generation(3),
        ..terms.allowance.grant()
    };
    Terms {
        known: Offset(9),
        deadline: at(5000),
        reference: Reference::new(&[b'x'; 90]).unwrap(),
        run: Some(Run([payer as u8; 16])),
        salt: Salt([9; 16]),
        allowance: grant.sign(network(), &SAMPLE.banks[0], &terms.payer),
        ..terms
    }
}

#[test]
fn bodies() {
    let usual = [SAMPLE.payment(0, 1, 500, 250)];
    let next = Terms { offset: Offset(750), ..unusual(0) }.dated(at(0));
    let varied = [sign(unusual(0)), sign(next), usual[0], SAMPLE.payment(3, 2, 0, 1)];
    let far = [u64::MAX, 0, 1 << 63].map(|time| sign(next.dated(Timestamp(time))));
    let good = |name, payments: &[Payment]| case(name, &body(payments), Some(payments));
    // The tag, the count and the network come before the first payment's flags.
    let flipped = |at: usize, bits: u8| {
        let mut bytes = body(&usual);
        bytes[at] ^= bits;
        bytes
    };
    let cases = [
        good("a usual payment", &usual),
        good("every field, and then fewer", &varied),
        good("dates far apart", &far),
        case("a plain list", &wire::encode(&varied[..]), Some(&varied)),
        good("two formats", &[usual[0], SAMPLE.old_payment(0, 1, 0, 1)]),
        good("two networks", &[usual[0], sign(Terms { network: [0; 4], ..next })]),
        case("no payments", &flipped(1, 1)[..6], None),
        case("a first payment with no payee", &flipped(6, 4)[..body(&usual).len() - 33], None),
        case("an unknown flag", &flipped(6, 0x80), None),
        case("cut short", &flipped(1, 3), None),
        case("a byte after its end", &[body(&usual), vec![0]].concat(), None),
    ];
    pin("bodies.jsonl", &cases);
}

#[test]
fn a_payment_in_a_body_is_hardly_longer_than_in_format_1_and_one_of_a_run_is_far_shorter() {
    let bytes = |payment: &dyn Fn(u64) -> Payment| body(&(0..1024).map(payment).collect::<Vec<_>>()).len();
    let terms = |number| SAMPLE.terms(number, number + 1, 50_000, 1250).dated(at(number * 7919 % 100_000));
    let old = bytes(&|number| SAMPLE.old_payment(number, number + 1, 50_000, 1250));
    assert!(bytes(&|number| sign(terms(number))) <= old + 7 * 1024);
    assert!(bytes(&|number| SAMPLE.run_payment(0, number + 1, number, 1)) <= 120 * 1024);
    assert!(bytes(&|number| sign(unusual(number))) <= MAX_BODY_BYTES);
}
