//! How many bills a second one thread judges and signs, in full runs. It leaves out disks, links and checking receipts.
//!
//! ```sh
//! cargo run --release -p tallyline-payer --example runs
//! ```

use std::time::{Duration, Instant};

use tallyline_payer::{Action, Bill, Now, Payer, Task};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, Bundle, MAX_RUN_BILLS, Reference, random};

const RUNS: usize = 25;

fn main() {
    let (sample, now) = (Sample::new(1, 1), Now::from(Sample::EPOCH));
    let (network, payee) = (&sample.network, sample.account(1));
    let mut payer = Payer::new(network.clone().into(), sample.account(0), sample.wallet(0));
    payer.handle_allowance(sample.terms(0, 1, 0, 1).allowance);
    let (mut spent, mut confirmations) = (Duration::ZERO, Vec::new());
    for run in 0..RUNS {
        let started = Instant::now();
        confirmations.drain(..).for_each(|confirmation| payer.handle_confirmation(confirmation, None));
        for number in 0..MAX_RUN_BILLS {
            let reference = Reference::new(format!("bill-{run}-{number}").as_bytes()).expect("it is short");
            payer.handle_task(now, Task::Pay(Bill::new(payee, Amount(1), reference)));
        }
        payer.advance(now, random::value());
        payer.poll_unsaved();
        payer.handle_saved(payer.entries());
        let actions: Vec<_> = std::iter::from_fn(|| payer.poll_action()).collect();
        spent += started.elapsed();

        for action in actions {
            if let Action::Send { payment, .. } = action {
                let receipt = sample.receipt(&Bundle::new(network, vec![payment]), 0);
                confirmations.push(receipt.verify(network).expect("the payment is valid"));
            }
        }
        assert_eq!(confirmations.len(), MAX_RUN_BILLS);
    }
    println!("{:.0} bills a second", (RUNS * MAX_RUN_BILLS) as f64 / spent.as_secs_f64());
}
