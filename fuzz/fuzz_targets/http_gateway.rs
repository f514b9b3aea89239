//! Any request to a gateway gets a problem document or an answer, and any receipt in an answer holds.
#![no_main]

use tallyline_api::gateway::Confirmed;
use tallyline_devnet::Role;
use tallyline_fuzz::nodes::{DEVNET, call};
use tallyline_protocol::ProofFile;

libfuzzer_sys::fuzz_target!(|request: &[u8]| {
    let Some(answer) = call(Role::Gateway, request) else { return };
    if let Ok(Confirmed { id, receipt }) = serde_json::from_slice(&answer) {
        let proof = ProofFile::decode(DEVNET.network(), &receipt.0).unwrap();
        let receipt = proof.into_receipt(DEVNET.network()).unwrap();
        assert_eq!(receipt.verify(DEVNET.network()).unwrap().id(), id);
    }
});
