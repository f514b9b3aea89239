//! A record verifies only if a validator wrote it, and then so do its votes.
#![no_main]

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_protocol::Record;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let records = decode::<Vec<Record>>(bytes).unwrap_or_default();
    for record in Record::verify_each(network(), records).into_iter().flatten() {
        assert!(HISTORY.logs.iter().flatten().chain([&HISTORY.fork]).any(|written| *written == *record));
        for (index, stamp) in record.stamps.iter().enumerate() {
            record.vote(index).verify(network(), &stamp.bundle).unwrap();
        }
    }
});
