//! However an archive's journal, checkpoint and tables rot, it reports an error or tells the truth.
#![no_main]

use tallyline_archive::fuzzing::Damage;

libfuzzer_sys::fuzz_target!(|damage: Vec<Damage>| {
    let (fixture, folder) = &*tallyline_fuzz::ARCHIVE;
    _ = fixture.corrupt(folder, &damage[..damage.len().min(4)]);
});
