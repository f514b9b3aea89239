//! Statements that recheck hold only confirmed payments, each once.
#![no_main]

use std::collections::BTreeSet;

use tallyline_audit::{Progress, Statement, recheck};
use tallyline_fuzz::{HISTORY, network};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(statements) = serde_json::from_slice::<Vec<Statement>>(bytes) else { return };
    let mut unsettled = BTreeSet::from([0, 1, 3].map(|index| HISTORY.bundle.ids()[index]));
    for settlement in recheck(network(), &statements, &*HISTORY, &Progress::default()).unwrap_or_default() {
        assert!(settlement.payments().iter().all(|id| unsettled.remove(id)));
    }
});
