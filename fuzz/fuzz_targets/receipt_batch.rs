//! A batch confirms only what is confirmed, and yields receipts that stand alone.
#![no_main]

use tallyline_fuzz::{HISTORY, assert_confirmed, decode, network};
use tallyline_protocol::ReceiptBatch;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(Ok(batch)) = decode::<ReceiptBatch>(bytes).map(|batch| batch.verify(network())) else { return };
    for (entry, confirmation) in batch.entries.iter().zip(batch.confirmations()) {
        assert_confirmed(confirmation);
        let payment = HISTORY.bundle.payments()[entry.places[0].place.index()];
        assert_eq!(
            batch.receipt(network().quorum(), entry, payment).verify(network()).unwrap().id(),
            entry.id
        );
    }
});
