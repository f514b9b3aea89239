//! Receipts, death proofs and evidence prove only what happened.
#![no_main]

use tallyline_fuzz::{HISTORY, LIAR, assert_confirmed, assert_dead, network};
use tallyline_protocol::{ProofFile, Verdict};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(file) = ProofFile::decode(network(), bytes) else { return };
    match file.verify(network()) {
        Ok(Verdict::Confirmed(confirmation)) => assert_confirmed(&confirmation),
        Ok(Verdict::Dead(death)) => assert_dead(&death),
        Ok(Verdict::Convicted(conviction)) => assert_eq!(conviction.validator().0, LIAR),
        Ok(Verdict::Releasable(release)) => assert_eq!(release.account(), HISTORY.sample.account(3)),
        Err(_) => {}
    }
});
