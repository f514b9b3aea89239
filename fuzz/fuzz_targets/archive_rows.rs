//! Whatever an archive decodes from its index, checkpoint and journal, under a checksum that holds, it does not panic.
#![no_main]

use tallyline_archive::fuzzing::Damage;

libfuzzer_sys::fuzz_target!(|damage: Vec<Damage>| {
    let (fixture, folder) = &*tallyline_fuzz::ARCHIVE;
    _ = fixture.forge(folder, &damage[..damage.len().min(4)]);
});
