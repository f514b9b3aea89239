//! Whatever entries a wallet's log holds, they are refused, or leave a wallet that pays only from unspent money.
#![no_main]

use std::sync::{Arc, LazyLock};

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_payer::{Bill, Entry, Now, Payer, PaymentState, Task};
use tallyline_protocol::{Amount, Network, Reference, sample::Sample};

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| Arc::new(network().clone()));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(entries) = decode::<Vec<Entry>>(bytes) else { return };
    let (sample, now) = (&HISTORY.sample, Now::from(Sample::EPOCH));
    let mut payer = Payer::new(NETWORK.clone(), sample.account(0), sample.wallet(0));
    if entries.iter().any(|entry| payer.replay(entry).is_err()) {
        return;
    }
    let (earlier, _) = (payer.payments(), payer.balance());
    let ticket = payer.handle_task(now, Task::Pay(Bill::new(sample.account(1), Amount(1), Reference::EMPTY)));
    payer.advance(now, [1; 32]);
    if let Some(id) = payer.following(ticket) {
        let terms = payer.outgoing(id).unwrap().payment.terms;
        assert!(
            earlier.iter().all(|it| it.state == PaymentState::Dead || !it.payment.terms.overlaps(&terms))
        );
    }
    earlier.iter().for_each(|outgoing| _ = payer.handle_cancel(now, outgoing.id));
    payer.advance(now, [2; 32]);
});
