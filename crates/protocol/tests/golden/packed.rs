//! Packed receipts.

use serde_json::Value;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Digest, Gap, PackedReceipt, Place, ProofFile, Record};

use crate::{SAMPLE, at, bundle_with, network, pin, proof_case, stamp, stamp_in};

/// Nine votes over two bundles. The seals have up to five other stamps, in several orders, and some declare a gap.
fn votes() -> Vec<(Place, Record, usize)> {
    let vote = |validator: u16| {
        let (index, others) = (usize::from(validator / 5), u64::from(validator % 6));
        let bundle = bundle_with(SAMPLE.payment(0, 1, 500, 250), index as u64, 3);
        let other = |number| stamp(&bundle_with(SAMPLE.payment(7, 8, (others + number) % 7, 1), 0, 1), &[]);
        let (mut stamps, own): (Vec<_>, _) = ((0..others).map(other).collect(), others as usize / 2);
        stamps.insert(own, stamp(&bundle, if validator == 2 { &[2] } else { &[] }));
        let time = at(u64::from(validator * 7 % 11) * 1000);
        let mut record = SAMPLE.record(validator, None, time, stamps);
        record.seal.header.gap = (validator % 4 == 1).then_some(Gap { from: Sample::EPOCH, to: time });
        record.seal = record.seal.header.sign(network(), &SAMPLE.validators[usize::from(validator)]);
        (bundle.place(index), record, own)
    };
    (0..9).map(vote).collect()
}

fn packed() -> PackedReceipt {
    PackedReceipt::new(SAMPLE.payment(0, 1, 500, 250), &votes())
}

fn case(name: &str, intended: &str, change: fn(&mut PackedReceipt)) -> Value {
    let mut packed = packed();
    change(&mut packed);
    proof_case(name, &ProofFile::Packed(packed).encode(network()), intended)
}

fn of_round_2() -> Value {
    let payment = SAMPLE.payment(0, 1, 500, 250);
    let bundle = bundle_with(payment, 1, 3);
    let vote = |validator: u16| {
        let stamps = vec![stamp(&bundle, &[1]), stamp_in(&bundle, 2, &[0], &[(1, validator.into())])];
        (bundle.place(1), SAMPLE.record(validator, None, at(5000), stamps), 1)
    };
    let packed = PackedReceipt::new(payment, &(0..9).map(vote).collect::<Vec<_>>());
    proof_case("round 2", &ProofFile::Packed(packed).encode(network()), "confirmed")
}

#[test]
fn packed_receipts() {
    let cases = [
        case("nine votes over two bundles", "confirmed", |_| {}),
        case("one vote short", "too_few_votes", |it| drop(it.parts[0].1.remove(0))),
        case("two stamps swapped", "bad_signature", |it| it.parts[0].1[4].after.reverse()),
        case("another time", "bad_signature", |it| it.earliest.0 += 1),
        case("a time that overflows", "bad_packing", |it| it.parts[0].1[0].delay_us = u64::MAX),
        case("a leaf that nothing uses", "bad_packing", |it| it.leaves.push(Digest([0xff; 32]))),
        case("a leaf that is not listed", "bad_packing", |it| _ = it.leaves.pop()),
        case("a leaf twice", "bad_packing", |it| it.leaves[1] = it.leaves[0]),
        case("a seal of 1,025 stamps", "bad_packing", |it| it.parts[0].1[0].after = vec![0; 1024]),
        case("more votes than validators", "bad_packing", |it| it.parts.extend_from_within(..1)),
        of_round_2(),
    ];
    pin("packed.jsonl", &cases);
}

#[test]
fn unpacking_gives_the_votes_that_the_records_do() {
    let (receipt, expected) = (packed().unpack(network()).unwrap(), votes());
    assert!(receipt.0.votes().cloned().eq(expected.iter().map(|(_, record, own)| record.vote(*own))));
}

#[test]
fn no_bit_can_change_unnoticed() {
    let good = ProofFile::Packed(packed()).encode(network());
    for bit in (0..8 * good.len()).step_by(3) {
        let mut bytes = good.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(
            !ProofFile::decode(network(), &bytes).is_ok_and(|it| it.verify(network()).is_ok()),
            "bit {bit}"
        );
    }
}
