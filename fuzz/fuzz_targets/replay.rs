//! A log that was refilled with anything at all is replayed or refused.
#![no_main]

use tallyline_chain::Entry;
use tallyline_fuzz::{chain, decode, identity, pace};
use tallyline_validator::rules::Memory;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(entries) = decode::<Vec<Entry>>(bytes) else { return };
    let mut chain = chain();
    entries.iter().for_each(|entry| _ = chain.append(entry));
    chain.sync().unwrap();
    let _ = Memory::replay(&identity(), &pace(), chain.history());
});
