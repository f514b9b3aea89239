//! A till takes only confirmed payments to its own account, and the same ones however the stream is cut up.
#![no_main]

use std::sync::{Arc, LazyLock};

use tallyline_fuzz::{HISTORY, assert_confirmed, network};
use tallyline_protocol::Network;
use tallyline_wallet::{Events, Paid};

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| Arc::new(network().clone()));

fn read(bytes: &[u8], step: usize) -> Vec<(String, Paid)> {
    let mut events = Events::new(NETWORK.clone(), HISTORY.sample.account(3));
    bytes
        .chunks(step)
        .flat_map(|chunk| Vec::from_iter(events.handle_bytes(chunk)))
        .map_while(Result::ok)
        .collect()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let taken = read(bytes, usize::MAX);
    assert_eq!(taken, read(bytes, 1 + bytes.len() % 61));
    taken.iter().for_each(|(_, paid)| assert_confirmed(&paid.confirmation));
});
