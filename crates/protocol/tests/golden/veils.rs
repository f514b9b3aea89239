//! Veiled bodies.

use serde_json::{Value, json};
use tallyline_protocol::{Body, Bundle, Sight};

use crate::{SAMPLE, bundle_with, network, pin};

fn whole() -> Bundle {
    bundle_with(SAMPLE.payment(0, 1, 500, 250), 1, 3)
}

fn case(name: &str, bytes: &[u8], holds: bool) -> Value {
    let bundle = Sight::Veiled.decode(network(), Body(bytes.to_vec().into())).ok();
    assert_eq!(bundle.as_ref().map(Bundle::root), holds.then(|| whole().root()), "{name}");
    let shown =
        |it: Bundle| json!({"root": it.root(), "ids": it.ids(), "whole": hex::encode(&whole().body().0)});
    json!({"name": name, "bytes": hex::encode(bytes), "expect": bundle.map_or(json!({"error": "malformed"}), shown)})
}

#[test]
fn veils() {
    let bytes = whole().body().veiled(network()).unwrap().0;
    let cases = [
        case("three payments", &bytes, true),
        case("no payments", &[0, 0, 0], false),
        case("cut short", &bytes[..bytes.len() - 1], false),
        case("a byte after its end", &[&bytes[..], &[0]].concat(), false),
    ];
    pin("veils.jsonl", &cases);
}

#[test]
fn a_veiled_body_gives_the_same_places_and_never_passes_for_a_whole_one() {
    let (whole, body) = (whole(), whole().body().veiled(network()).unwrap());
    assert!(Bundle::decode(network(), body.clone()).is_err());
    let veiled = Sight::Veiled.decode_as(network(), whole.root(), body).unwrap();
    assert_eq!(
        (veiled.place(1), veiled.issued_at(1), veiled.shown()),
        (whole.place(1), whole.issued_at(1), None)
    );
}

#[test]
fn a_bundle_of_format_1_is_withheld() {
    let old = Bundle::new(network(), vec![SAMPLE.payment(0, 1, 0, 1), SAMPLE.old_payment(0, 1, 0, 1)]);
    assert_eq!(old.body().veiled(network()), None);
}

#[test]
fn a_veiled_receipt_proves_what_the_whole_one_does_and_binds_the_date() {
    let receipt = SAMPLE.receipt(&whole(), 1);
    let mut veiled = receipt.veiled(network()).unwrap();
    assert_eq!(veiled.verify(network()).unwrap(), receipt.verify(network()).unwrap());
    veiled.veil.issued_at.0 += 1;
    assert!(veiled.verify(network()).is_err());
}
