//! The forms that people and HTTP clients write.
#![no_main]

use tallyline_protocol::{Account, PaymentId, PaymentRequest, ProofFile, pasted};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(account) = text.parse::<Account>() {
        assert_eq!(
            account.to_string(),
            pasted::code(text).to_ascii_lowercase(),
            "an account has one spelling"
        );
    }
    let _ = text.parse::<PaymentId>();
    let network = tallyline_fuzz::network();
    if let Ok(request) = PaymentRequest::from_uri(network, text) {
        assert_eq!(PaymentRequest::from_uri(network, &request.to_uri(network)), Ok(request));
    }
    if let Ok(proof) = serde_json::from_str::<ProofFile>(text) {
        let _ = proof.verify(network);
    }
});
