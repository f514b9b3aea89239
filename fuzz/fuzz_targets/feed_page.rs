//! A page of an archive's feed gives a bank only confirmed payments.
#![no_main]

use tallyline_api::archive::FeedPage;
use tallyline_fuzz::{assert_confirmed, network};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(page) = serde_json::from_slice::<FeedPage>(bytes) else { return };
    for (confirmation, payment) in page.verify_each(network()).0.confirmed {
        assert_confirmed(&confirmation);
        assert_eq!(payment.id(network()), confirmation.id());
    }
});
