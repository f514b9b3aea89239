//! A bundle is valid exactly when its payments are valid and different, and only signed payments are valid.
#![no_main]

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_fuzz::{HISTORY, network};
use tallyline_protocol::{Body, Bundle, Payment};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(bundle) = Bundle::decode(network(), Body(bytes.to_vec().into())) else { return };
    let mut valid = BTreeSet::new();
    for (index, verdict) in Payment::verify_each(network(), bundle.payments()).into_iter().enumerate() {
        assert_eq!(bundle.place(index).bundle(&bundle.ids()[index]), Ok(bundle.root()));
        if let Ok(id) = verdict {
            assert!([HISTORY.bundle.ids(), HISTORY.ended.ids()].concat().contains(&id) || id == HISTORY.rejected.ids()[0]);
            valid.insert(id);
        }
    }
    let all_valid = valid.len() == bundle.ids().len();
    assert_eq!(Arc::new(bundle).verify(network()).is_ok(), all_valid);
});
