//! What checking a payment costs on this CPU, by the number of payments in a batch. No payer is in a batch twice.
//!
//! `cargo run --release -p tallyline-protocol --example batch_sizes`

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{Amendment, Bundle, Grant, KnownValid, Network, Payment, Subject, Term};

const SIZES: [usize; 6] = [48, 120, 240, 600, 1000, 2000];
const BUNDLE_PAYMENTS: usize = 48;
const ROUNDS: usize = 20;
const COLUMNS: [&str; 5] = ["hashing", "no table", "new payers", "known ones", "later keys"];

fn main() {
    let mut sample = Sample::new(1, 1);
    let later_key = |bank: tallyline_protocol::BankIndex| key(1, "later", bank.0.into());
    for bank in Vec::from_iter(sample.network.banks().map(|(bank, _)| bank)) {
        let subject =
            Subject::BankKey { bank, term: Term(1), replaces: Term::FIRST, old_until: Sample::EPOCH };
        let signed = sample.signed(Amendment::of_key(&sample.network, subject, later_key(bank).public()));
        sample.network.amend(&signed).expect("every validator has signed it");
    }
    let under_a_later_key = |payer| {
        let (mut terms, grant) =
            (sample.terms(payer, 0, 0, 1), Grant { term: Term(1), ..Grant::up_to(Sample::LIMIT) });
        terms.allowance = grant.sign(&sample.network, &later_key(terms.payer.bank), &terms.payer);
        terms.sign(&sample.network, &sample.wallet(payer))
    };
    let [first, second] =
        [0, 1].map(|offset| Vec::from_iter((1..=2000).map(|payer| sample.payment(payer, 0, offset, 1))));
    let later = Vec::from_iter((1..=2000).map(under_a_later_key));
    // The best of many interleaved rounds leaves out whatever else the machine was doing.
    let mut best = [[f64::MAX; COLUMNS.len()]; SIZES.len()];
    for _ in 0..ROUNDS {
        for (size, best) in SIZES.into_iter().zip(&mut best) {
            let batches = [&first, &second, &later].map(|payments| &payments[..size]);
            for (took, best) in steps(&sample.network, batches).into_iter().zip(best) {
                *best = best.min(took.as_secs_f64() * 1e6 / size as f64);
            }
        }
    }
    println!("payments{}  (µs a payment)", COLUMNS.map(|name| format!("{name:>12}")).concat());
    for (size, best) in SIZES.into_iter().zip(best) {
        println!("{size:8}{}", best.map(|us| format!("{us:12.2}")).concat());
    }
}

/// The times of [`COLUMNS`], from each payer's first payment, its second, and one under its bank's later key.
fn steps(network: &Network, batches: [&[Payment]; 3]) -> [Duration; COLUMNS.len()] {
    let pack = |payments: &[Payment]| Arc::new(Bundle::new(network, payments.to_vec()));
    let [first, second, later] = batches.map(|batch| Vec::from_iter(batch.chunks(BUNDLE_PAYMENTS).map(pack)));
    let known = KnownValid::default();
    let check =
        |bundles: &[_]| time(|| known.verify_each(network, bundles.to_vec()).iter().all(Result::is_ok));
    [
        time(|| first.iter().all(|bundle| Bundle::decode(network, bundle.body().clone()).is_ok())),
        time(|| Bundle::verify_each(network, first.clone()).iter().all(Result::is_ok)),
        check(&first),
        check(&second),
        check(&later),
    ]
}

fn time(succeeds: impl FnOnce() -> bool) -> Duration {
    let started = Instant::now();
    assert!(succeeds());
    started.elapsed()
}
