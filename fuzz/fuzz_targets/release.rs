//! Only the cancelled range is ever released.
#![no_main]

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_protocol::ReleaseProof;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(Ok(release)) = decode::<ReleaseProof>(bytes).map(|proof| proof.verify(network())) else {
        return;
    };
    let cancel = HISTORY.bundle.payments()[3].terms;
    assert_eq!((release.account(), release.points().ranges()), (cancel.payer, &[cancel.range()][..]));
});
