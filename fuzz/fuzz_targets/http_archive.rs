//! No path, parameter, cursor or body stops an archive, or makes it think that its disk is damaged.
#![no_main]

use tallyline_devnet::Role;

libfuzzer_sys::fuzz_target!(|request: &[u8]| {
    tallyline_fuzz::nodes::call(Role::Archive, request);
});
