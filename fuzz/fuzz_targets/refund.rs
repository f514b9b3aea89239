//! Only the cancelled range is ever refunded.
#![no_main]

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_protocol::RefundProof;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(Ok(refund)) = decode::<RefundProof>(bytes).map(|proof| proof.verify(network())) else { return };
    let cancel = HISTORY.bundle.payments()[3].terms;
    assert_eq!((refund.account(), refund.points().ranges()), (cancel.payer, &[cancel.range()][..]));
});
