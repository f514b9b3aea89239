//! A batch proves only what happened, be it of receipts or of deaths, and yields proofs that stand alone.
#![no_main]

use tallyline_fuzz::{HISTORY, assert_confirmed, assert_dead, decode, network};
use tallyline_protocol::{BatchEntry, DeathBatch};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (Some(batch), quorum) = (decode::<DeathBatch>(bytes), network().quorum()) else { return };
    let payment = |entry: &BatchEntry| {
        let bundle = if HISTORY.ended.ids().contains(&entry.id) { &HISTORY.ended } else { &HISTORY.bundle };
        bundle.payments()[entry.places[0].place.index()]
    };
    for (entry, death) in batch.0.entries.iter().zip(batch.verify(network()).unwrap_or_default()) {
        assert_dead(&death);
        assert_eq!(batch.proof(quorum, entry, payment(entry)).verify(network()).unwrap().id(), entry.id);
    }
    let Ok(batch) = batch.0.verify(network()) else { return };
    for (entry, confirmation) in batch.entries.iter().zip(batch.confirmations()) {
        assert_confirmed(confirmation);
        assert_eq!(batch.receipt(quorum, entry, payment(entry)).verify(network()).unwrap().id(), entry.id);
    }
});
