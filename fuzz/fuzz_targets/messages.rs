//! Every message of every link.
#![no_main]

use tallyline_fuzz::decode;
use tallyline_protocol::wire::*;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode::<ToValidator>(bytes);
    decode::<FromValidator>(bytes);
    decode::<ToGateway>(bytes);
    decode::<Vec<Forwarded>>(bytes);
    decode::<FromGateway>(bytes);
    decode::<ToArchive>(bytes);
    decode::<FromArchive>(bytes);
});
