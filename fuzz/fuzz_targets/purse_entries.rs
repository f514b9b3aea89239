//! Whatever entries a purse's log holds, they are refused, or leave a purse that pays only from unspent money.
#![no_main]

use std::sync::{Arc, LazyLock};

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_protocol::{Amount, Network, Reference, sample::Sample};
use tallyline_wallet::{Entry, Identity, Purse};

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| Arc::new(network().clone()));
static IDENTITY: LazyLock<Identity> =
    LazyLock::new(|| Identity { bank: HISTORY.sample.account(0).bank, key: HISTORY.sample.wallet(0) });

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(entries) = decode::<Vec<Entry>>(bytes) else { return };
    let mut purse = Purse::new(NETWORK.clone(), IDENTITY.clone());
    if entries.iter().any(|entry| purse.replay(entry).is_err()) {
        return;
    }
    let (earlier, _) = (purse.payments(), purse.balance());
    if let Ok(id) = purse.pay(Sample::EPOCH, HISTORY.sample.account(1), Amount(1), Reference::EMPTY) {
        let terms = purse.held(id).unwrap().payment.terms;
        assert!(earlier.iter().all(|held| !held.payment.terms.overlaps(&terms)));
    }
    earlier.iter().for_each(|held| _ = purse.cancel(Sample::EPOCH, held.id));
    let _ = purse.reclaim(Sample::EPOCH);
});
