//! No greeting or request on a stranger's link stops a validator, a gateway or an archive.
#![no_main]

use std::time::Duration;

use tallyline_devnet::Role;
use tallyline_fuzz::decode;
use tallyline_fuzz::nodes::{DEVNET, RUNTIME, node};
use tallyline_protocol::wire::{FromArchive, FromGateway, FromValidator, MAX_FRAME_BYTES};

/// A node that has said nothing for this long is taken to have finished.
const QUIET: Duration = Duration::from_millis(8);

// The first byte picks the node. Frames follow, each ended by four of this byte.
const END: [u8; 4] = [0xee; 4];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&which, mut rest)) = input.split_first() else { return };
    let role = [Role::Validator, Role::Gateway, Role::Archive][usize::from(which % 3)];
    let (address, key) = (&node(role).address, DEVNET.keys(role.node(0)).unwrap().link.public());
    RUNTIME.block_on(async {
        let Ok(link) = tallyline_link::connect(address, &key, None, MAX_FRAME_BYTES).await else { return };
        let (mut receiver, mut sender) = link.split();
        while let Some(end) = rest.windows(END.len()).position(|window| window == END) {
            let _ = sender.feed(&rest[..end]).await;
            rest = &rest[end + END.len()..];
        }
        let _ = sender.flush().await;
        for _ in 0..64 {
            let Ok(Ok(frame)) = tokio::time::timeout(QUIET, receiver.frame()).await else { break };
            assert!(match role {
                Role::Validator => decode::<FromValidator>(&frame).is_some(),
                Role::Gateway => decode::<FromGateway>(&frame).is_some(),
                _ => decode::<FromArchive>(&frame).is_some(),
            });
        }
    });
});
