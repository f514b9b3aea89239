//! An extract confirms only what is confirmed.
#![no_main]

use tallyline_fuzz::{assert_confirmed, decode, network};
use tallyline_protocol::Extract;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(extract) = decode::<Extract>(bytes) else { return };
    for (confirmation, payment) in extract.verify(network()).unwrap_or_default() {
        assert_confirmed(&confirmation);
        assert_eq!(payment.verify(network()), Ok(confirmation.id()));
    }
});
