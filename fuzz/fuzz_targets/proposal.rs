//! No proposal holds that would undo an ending.
#![no_main]

use tallyline_fuzz::{HISTORY, decode, network};
use tallyline_protocol::{Bundle, Choice, Proposal, ValidatorIndex};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(proposal) = decode::<Proposal>(bytes) else { return };
    let Ok(bundle) = Bundle::decode(network(), proposal.body.clone()) else { return };
    let motions = proposal.verify(network(), &bundle, ValidatorIndex(0)).unwrap_or_default();
    for (id, motion) in bundle.ids().iter().zip(motions) {
        match motion.map(|motion| motion.choice()) {
            Some(Choice::Yes) => assert!(HISTORY.bundle.ids()[..3].contains(id) || *id == HISTORY.ended.ids()[0]),
            Some(Choice::No) => assert!([HISTORY.rejected.ids()[0], HISTORY.ended.ids()[1]].contains(id)),
            None => {}
        }
    }
});
