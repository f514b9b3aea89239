//! What each way of proving a quorum costs, at 150 validators and 2,500 bundles a second.
//!
//! `cargo run --release -p tallyline-protocol --example receipt_designs`

use std::hint::black_box;
use std::time::Instant;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Bundle, BundleRoot, Claim, Endorsement, Part, ProofFile, Receipt, Stamp, Vote, wire,
};

const BUNDLE_PAYMENTS: u64 = 48;
const SEAL_STAMPS: u8 = 13;
const QUORUM: u16 = 120;
const DST: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// The fastest of many runs, which is the least disturbed by other work on the machine.
fn micros<T>(mut work: impl FnMut() -> T) -> f64 {
    let once = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed().as_secs_f64() * 1e6
    };
    (0..100).map(once).fold(f64::MAX, f64::min)
}

fn row(design: &str, bytes: usize, sign: f64, gateway: f64, verify: f64) {
    let each = |cost: f64| cost / BUNDLE_PAYMENTS as f64;
    println!("| {design} | {bytes} | {verify:.0} | {:.2} | {:.1} |", each(sign), each(gateway));
}

fn ed25519(sample: &Sample, bundle: &Bundle, design: &str, sign: f64, votes: Vec<Vote>) {
    let network = &sample.network;
    let gateway =
        micros(|| Vote::verify_all(network, votes.iter().map(|vote| (bundle.root(), vote))).unwrap());
    let parts = vec![Part { place: bundle.place(0), votes }];
    let file =
        ProofFile::Receipt(Receipt(Endorsement { payment: bundle.payments()[0], parts })).encode(network);
    let verify = micros(|| ProofFile::decode(network, &file).unwrap().verify(network).unwrap());
    row(design, file.len(), sign, gateway, verify);
}

/// With `timed`, each validator signs its own timestamp too, as a sway range needs.
fn aggregated(sample: &Sample, bundle: &Bundle, design: &str, timed: bool) {
    let secrets: Vec<_> =
        (0..QUORUM).map(|at| bls::SecretKey::key_gen(&[at as u8; 32], &[]).unwrap()).collect();
    let keys: Vec<_> = secrets.iter().map(bls::SecretKey::sk_to_pk).collect();
    let message = |at: u16| wire::encode(&(bundle.root(), timed.then_some(Sample::EPOCH.0 + u64::from(at))));
    let messages: Vec<_> = (0..QUORUM).map(message).collect();
    let sent: Vec<_> =
        secrets.iter().zip(&messages).map(|(key, text)| key.sign(text, DST, &[]).compress()).collect();
    let (keys, texts): (Vec<_>, Vec<&[u8]>) =
        (keys.iter().collect(), messages.iter().map(|text| &text[..]).collect());
    let aggregate = || {
        let signatures: Vec<_> =
            sent.iter().map(|bytes| bls::Signature::uncompress(bytes).unwrap()).collect();
        bls::AggregateSignature::aggregate(&signatures.iter().collect::<Vec<_>>(), false)
            .unwrap()
            .to_signature()
    };
    let check = |signature: &bls::Signature| match timed {
        true => assert_eq!(signature.aggregate_verify(true, &texts, DST, &keys, false), BLST_SUCCESS),
        false => assert_eq!(signature.fast_aggregate_verify(true, texts[0], DST, &keys), BLST_SUCCESS),
    };
    let (signature, payment) = (aggregate(), bundle.payments()[0]);
    let timestamps = vec![Sample::EPOCH; if timed { QUORUM.into() } else { 0 }];
    let bytes = 37 + wire::encode(&(payment, bundle.place(0), [0u8; 19], timestamps)).len() + 48;
    let verify = micros(|| (payment.verify(&sample.network).unwrap(), check(&signature)));
    row(
        design,
        bytes,
        micros(|| secrets[0].sign(texts[0], DST, &[])),
        micros(|| check(&aggregate())),
        verify,
    );
}

fn main() {
    let sample = Sample::new(1, 150);
    let bundle =
        Bundle::new(&sample.network, (0..BUNDLE_PAYMENTS).map(|at| sample.payment(at, 0, 0, 2500)).collect());
    let stamp = Stamp { bundle: bundle.root(), exclusions: Default::default() };
    let mut stamps: Vec<_> =
        (1..SEAL_STAMPS).map(|at| Stamp { bundle: BundleRoot([at; 32]), ..stamp.clone() }).collect();
    stamps.insert(0, stamp.clone());

    println!(
        "| Design | Receipt, bytes | Wallet, µs | Validator, µs a payment | Gateway, µs a payment |\n|---|---|---|---|---|"
    );
    let sealed = (0..QUORUM).map(|voter| sample.record(voter, None, Sample::EPOCH, stamps.clone()).vote(0));
    ed25519(&sample, &bundle, "Seal and Merkle path", 0.0, sealed.collect());
    let signed: Vec<_> =
        (0..QUORUM).map(|voter| sample.vote(voter, 1 << 24, Sample::EPOCH, &stamp)).collect();
    ed25519(&sample, &bundle, "Signed stamp", micros(|| sample.vote(0, 0, Sample::EPOCH, &stamp)), signed);
    aggregated(&sample, &bundle, "BLS, no timestamps", false);
    aggregated(&sample, &bundle, "BLS, with timestamps", true);

    let claim = |at: u64| {
        sample.vote((at % 150) as u16, at, Sample::EPOCH, &stamp).claim(&sample.network, &stamp.bundle)
    };
    let claims: Vec<_> = (0..3750).map(|at| claim(at).unwrap()).collect();
    let cores = micros(|| assert!(Claim::all_hold(&claims))) / 10_000.0;
    println!("\nIf signed stamps were the log, checking them would take an archive {cores:.2} cores.");
}
