//! Whatever entries a wallet's log holds, they are refused, or leave a wallet that pays only from unspent money.
#![no_main]

use std::sync::{Arc, LazyLock};

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_protocol::{Amount, Network, Reference, sample::Sample};
use tallyline_wallet::{Entry, Identity, WalletState};

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| Arc::new(network().clone()));
static IDENTITY: LazyLock<Identity> =
    LazyLock::new(|| Identity { bank: HISTORY.sample.account(0).bank, key: HISTORY.sample.wallet(0) });

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(entries) = decode::<Vec<Entry>>(bytes) else { return };
    let mut wallet = WalletState::new(NETWORK.clone(), IDENTITY.clone());
    if entries.iter().any(|entry| wallet.replay(entry).is_err()) {
        return;
    }
    wallet.handle_opened();
    let (earlier, _) = (wallet.payments(), wallet.balance(Sample::EPOCH));
    if let Ok(id) = wallet.pay(Sample::EPOCH, HISTORY.sample.account(1), Amount(1), Reference::EMPTY) {
        let terms = wallet.outgoing(id).unwrap().payment.terms;
        assert!(earlier.iter().all(|outgoing| !outgoing.payment.terms.overlaps(&terms)));
    }
    earlier.iter().for_each(|outgoing| _ = wallet.cancel(Sample::EPOCH, outgoing.id));
    let _ = wallet.sweep(Sample::EPOCH);
});
