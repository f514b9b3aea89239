//! An exported folder, however damaged, gives the true log at its cut or an error, and so it does once extended.
#![no_main]

use std::path::Path;

use tallyline_audit::{Export, Goal, Log, Progress, Source};
use tallyline_fuzz::export::{Forked, unpack};
use tallyline_fuzz::{HISTORY, LIAR, network};
use tallyline_protocol::ValidatorIndex;

fn audit(folder: &Path) {
    let Ok(export) = Export::open(network(), folder) else { return };
    let (cut, progress) = (export.cut(), Progress::default());
    let Ok(log) = Log::at(network(), cut, &export, &progress) else { return };
    let has_forked =
        cut.head(ValidatorIndex(LIAR)).is_some_and(|head| head.header == HISTORY.fork.seal.header);
    let truth: &dyn Source = if has_forked { &Forked } else { &*HISTORY };
    assert_eq!(log.digest(), Log::at(network(), cut, truth, &progress).unwrap().digest());
    assert!(log.evidence().iter().all(|evidence| evidence.accused().0 == LIAR));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let folder = tempfile::tempdir().unwrap();
    unpack(bytes, folder.path());
    audit(folder.path());
    let Ok(mut export) = Export::open_or_create(network(), folder.path()) else { return };
    let flaws =
        export.extend(network(), &[&*HISTORY], Goal::Newest, &Progress::default()).unwrap_or_default();
    assert!(flaws.iter().filter_map(|flaw| flaw.evidence()).all(|evidence| evidence.accused().0 == LIAR));
    audit(folder.path());
});
