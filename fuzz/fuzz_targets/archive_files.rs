//! However an archive's journal, checkpoint and tables rot, it reports an error or tells the truth.
#![no_main]

use tallyline_archive::drill::Damage;

libfuzzer_sys::fuzz_target!(|damage: Vec<Damage>| {
    let (drill, folder) = &*tallyline_fuzz::ARCHIVE;
    _ = drill.rot(folder, &damage[..damage.len().min(4)]);
});
