//! A network file that is accepted has safe fault limits, and keeps its id when written back.
#![no_main]

use tallyline_protocol::Network;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let Ok(network) = Network::from_toml(text) else { return };
    let quorum = network.quorum();
    assert!(network.validators().count() > 5 * quorum.byzantine() + 3 * quorum.omission());
    assert_eq!(Network::from_toml(&network.to_toml()).unwrap().id(), network.id());
});
