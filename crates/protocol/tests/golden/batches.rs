//! Batches of receipts and of proofs of death. Each entry must agree with the proof that is taken out of it.

use serde_json::{Value, json};
use tallyline_protocol::{
    BatchEntry, BatchPlace, Bundle, Certificate, DeathBatch, Parcel, ParcelError, ProofError, ProofFile,
    ReceiptBatch, Stamp, Verdict,
};

use crate::{SAMPLE, at, bundle_with, code, encoded, network, pin, stamp_in, verdict};

fn bundle() -> Bundle {
    bundle_with(SAMPLE.payment(0, 1, 500, 250), 0, 4)
}

fn batch(positions: &[usize], stamps: &[(std::ops::Range<u16>, &Stamp)]) -> ReceiptBatch {
    let votes = stamps.iter().flat_map(|(voters, stamp)| {
        voters.clone().map(|voter| SAMPLE.vote(voter, 0, at(100 + u64::from(voter)), stamp))
    });
    let entry = |&index: &usize| BatchEntry {
        id: bundle().ids()[index],
        places: vec![BatchPlace { certificate: 0, place: bundle().place(index) }],
    };
    let certificate = Certificate { bundle: bundle().root(), votes: votes.collect::<Vec<_>>().into() };
    ReceiptBatch { certificates: vec![certificate], entries: positions.iter().map(entry).collect() }
}

fn proofs(kind: &str, batch: &ReceiptBatch) -> Result<Vec<(ProofFile, Verdict)>, ProofError> {
    let (quorum, deaths) = (network().quorum(), DeathBatch(batch.clone()));
    let entries =
        batch.entries.iter().map(|entry| (entry, bundle().payments()[entry.places[0].place.index()]));
    Ok(if kind == "receipts" {
        let files = entries.map(|(entry, payment)| batch.receipt_file(network(), entry, payment));
        let files = files.map(|bytes| ProofFile::decode(network(), &bytes).unwrap());
        files
            .zip(batch.clone().verify(network())?.confirmations().iter().copied().map(Verdict::Confirmed))
            .collect()
    } else {
        let files = entries.map(|(entry, payment)| ProofFile::Death(deaths.proof(quorum, entry, payment)));
        files.zip(deaths.verify(network())?.into_iter().map(Verdict::Dead)).collect()
    })
}

fn case(kind: &str, name: &str, holds: bool, batch: ReceiptBatch) -> Value {
    let agreed = |(file, shared): (ProofFile, Verdict)| {
        assert_eq!(file.verify(network()), Ok(shared), "{name}");
        verdict(&file)
    };
    let expect = proofs(kind, &batch)
        .map_or_else(|error| json!({"error": code(error)}), |all| all.into_iter().map(agreed).collect());
    assert_eq!(expect.get("error"), (!holds).then_some(&json!("too_few_votes")), "{name}");
    json!({"kind": kind, "name": name, "bytes": encoded(&batch), "expect": expect})
}

#[test]
fn batches() {
    let first = &stamp_in(&bundle(), 0, &[2, 3], &[]);
    let second = &stamp_in(&bundle(), 1, &[2, 3], &[(0, 10), (1, 20)]);
    let mut cases = Vec::new();
    for (kind, own, other) in [("receipts", [0, 1], 2), ("deaths", [2, 3], 0)] {
        cases.extend([
            case(kind, "round 0", true, batch(&own, &[(0..9, first)])),
            case(kind, "round 1", true, batch(&own, &[(0..9, second)])),
            case(
                kind,
                "round 1 beside votes of round 0",
                true,
                batch(&own, &[(0..5, first), (2..11, second)]),
            ),
            case(kind, "a quorum of two rounds", false, batch(&own, &[(0..5, first), (5..9, second)])),
            case(kind, "a validator twice", false, batch(&own, &[(0..8, first), (7..8, first)])),
            case(kind, "an entry with the other choice", false, batch(&[own[0], other], &[(0..9, first)])),
        ]);
    }
    pin("batches.jsonl", &cases);
}

#[test]
fn parcels() {
    let first = &stamp_in(&bundle(), 0, &[2, 3], &[]);
    let second = &stamp_in(&bundle(), 1, &[2, 3], &[(0, 10), (1, 20)]);
    let parcel = |positions: &[usize], stamps: &[_]| {
        Parcel::new(
            &batch(positions, stamps),
            &Vec::from_iter(positions.iter().map(|&at| bundle().payments()[at])),
        )
    };
    let spoiled = |encoded: &mut bytes::Bytes, at: usize| {
        let mut copy = encoded.to_vec();
        copy[at] ^= 1;
        *encoded = copy.into();
    };
    let quorum = [(0..9, first)];
    let [mut false_vote, mut false_signature, mut other_place] = [(); 3].map(|()| parcel(&[0], &quorum));
    let (last_vote, last_hash) = (false_vote.certificates.len() - 9, other_place.payments[0].len() - 1);
    spoiled(&mut false_vote.certificates, last_vote);
    spoiled(&mut other_place.payments[0], last_hash);
    spoiled(
        &mut false_signature.payments[0],
        tallyline_protocol::wire::encode(&bundle().payments()[0]).len() - 9,
    );
    let cases = [
        ("round 0", true, parcel(&[0, 1], &quorum)),
        ("round 1 beside votes of round 0", true, parcel(&[0, 1], &[(0..5, first), (2..11, second)])),
        ("a quorum of two rounds", false, parcel(&[0], &[(0..5, first), (5..9, second)])),
        ("a validator twice", false, parcel(&[0], &[(0..8, first), (7..8, first)])),
        ("a payment that the votes leave out", false, parcel(&[0, 2], &quorum)),
        ("a false vote", false, false_vote),
        ("a false signature of the payer", false, false_signature),
        ("a place in another bundle", false, other_place),
    ];
    let case = |(name, holds, parcel): (&str, bool, Parcel)| {
        let expect = match parcel.verify(network()) {
            Ok(all) => (0..all.payments().len())
                .map(|at| verdict(&ProofFile::Receipt(all.receipt(network().quorum(), at))))
                .collect(),
            Err(ParcelError::Proof(ProofError::Invalid(why))) => json!({"error": code(why)}),
            Err(ParcelError::Proof(error)) => json!({"error": code(error)}),
            Err(error) => panic!("{name}: {error}"),
        };
        assert_eq!(expect.is_array(), holds, "{name}");
        json!({"name": name, "bytes": encoded(&parcel), "expect": expect})
    };
    pin("parcels.jsonl", &cases.map(case));
}
