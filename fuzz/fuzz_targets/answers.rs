//! The JSON that clients read from nodes that may lie. No allowance but the one that the bank signed holds.
#![no_main]

use serde_json::from_slice;
use tallyline_api::archive::{History, PaymentStatus, Status};
use tallyline_api::bank::AccountState;
use tallyline_api::gateway::{Confirmed, NetworkDescription};
use tallyline_fuzz::{HISTORY, assert_confirmed, network};
use tallyline_protocol::{Payment, ProofFile, sample::Sample, wire};
use tallyline_service::Problem;
use tallyline_wallet::Fate;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = (
        from_slice::<Status>(bytes),
        from_slice::<Confirmed>(bytes),
        from_slice::<NetworkDescription>(bytes),
    );
    let _ = from_slice::<Problem>(bytes).map(|problem| problem.to_string());
    if let Ok(Ok(allowance)) =
        from_slice::<AccountState>(bytes).map(|it| it.allowance(network(), &HISTORY.sample.account(0)))
    {
        assert_eq!(allowance.limit, Sample::LIMIT);
    }
    let page = from_slice::<History>(bytes).map(|history| history.payments).unwrap_or_default();
    for status in page.into_iter().chain(from_slice::<PaymentStatus>(bytes)) {
        let _ = wire::decode::<Payment>(&status.payment.0).map(|payment| payment.verify(network()));
        let proof = status.proof.and_then(|proof| ProofFile::decode(network(), &proof.0).ok());
        if let Some(Fate::Paid(paid)) = proof.and_then(|proof| Fate::verify(network(), status.id, proof)) {
            assert_confirmed(&paid.confirmation);
        }
    }
});
