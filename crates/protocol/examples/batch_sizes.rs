//! What checking a payment costs on this CPU, by the number of payments in a batch. Every payer is new.
//!
//! `cargo run --release -p tallyline-protocol --example batch_sizes`

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, Network, Payment, SignatureCheck};

const SIZES: [usize; 8] = [48, 120, 240, 384, 600, 1000, 2000, 4000];
const BUNDLE_PAYMENTS: usize = 48;
const ROUNDS: usize = 40;

fn main() {
    let sample = Sample::new(1, 1);
    let payments: Vec<_> = (1..=4000).map(|payer| sample.payment(payer, 0, 0, 1)).collect();
    // The best of many interleaved rounds leaves out whatever else the machine was doing.
    let mut best = [[f64::MAX; 3]; SIZES.len()];
    for _ in 0..ROUNDS {
        for (size, best) in SIZES.into_iter().zip(&mut best) {
            for (took, best) in steps(&sample.network, &payments[..size]).into_iter().zip(best) {
                *best = best.min(took.as_secs_f64() * 1e6 / size as f64);
            }
        }
    }
    println!("payments  hashing  checking  payers alone  (µs a payment)");
    for (size, [hashing, checking, payers_alone]) in SIZES.into_iter().zip(best) {
        println!("{size:8} {hashing:8.2} {checking:9.2} {payers_alone:13.2}");
    }
}

/// Times decoding and hashing, checking both signatures, and checking the payers' alone.
fn steps(network: &Network, batch: &[Payment]) -> [Duration; 3] {
    let pack = |payments: &[Payment]| Arc::new(Bundle::new(network, payments.to_vec()));
    let bundles: Vec<_> = batch.chunks(BUNDLE_PAYMENTS).map(pack).collect();
    let checks = batch.iter().flat_map(|payment| payment.signature_checks(network, payment.id(network)));
    let payers: Vec<_> = checks.filter_map(|mut checks| checks.next()).collect();
    [
        time(|| bundles.iter().all(|bundle| Bundle::decode(network, bundle.body().clone()).is_ok())),
        time(|| Bundle::verify_each(network, bundles.clone()).iter().all(Result::is_ok)),
        time(|| SignatureCheck::all_hold(&payers)),
    ]
}

fn time(succeeds: impl FnOnce() -> bool) -> Duration {
    let started = Instant::now();
    assert!(succeeds());
    started.elapsed()
}
