//! Whatever entries a wallet's log holds, they are refused, or leave a wallet that pays only from unspent money.
#![no_main]

use std::sync::{Arc, LazyLock};

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_payer::{Bill, Entry, Now, Payer, PaymentState, Task};
use tallyline_protocol::{Amount, Network, Reference, sample::Sample};

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| Arc::new(network().clone()));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (Some(entries), now) = (decode::<Vec<Entry>>(bytes), Now::from(Sample::EPOCH)) else { return };
    let mut payer = Payer::new(NETWORK.clone(), HISTORY.sample.account(0), HISTORY.sample.wallet(0));
    if entries.iter().any(|entry| payer.replay(entry).is_err()) {
        return;
    }
    payer.handle_resume(now);
    let (earlier, _) = (payer.payments(), payer.balance());
    payer.handle_task(now, Task::Pay(Bill::new(HISTORY.sample.account(1), Amount(1), Reference::EMPTY)));
    payer.advance(now, [1; 32]);
    for record in payer.poll_unsaved() {
        if let Entry::Signed(new) = record.entry
            && !new.terms.is_self_payment()
        {
            let mut alive = earlier
                .iter()
                .filter(|it| it.state != PaymentState::Dead && !it.payment.terms.is_self_payment());
            assert!(alive.all(|it| !it.payment.terms.overlaps(&new.terms)));
        }
    }
    earlier.iter().for_each(|outgoing| _ = payer.handle_cancel(now, outgoing.id));
    payer.advance(now, [2; 32]);
});
