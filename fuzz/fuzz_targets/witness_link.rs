//! Whatever either end is sent, neither panics, and the witness replaces no entry unasked.
#![no_main]

use tallyline_chain::{FromWitness, ToWitness};
use tallyline_fuzz::{chain, decode};
use tallyline_protocol::{Sequence, Timestamp};
use tallyline_validator::rules::{Phase, Reconciler, Step};
use tallyline_witness::{Session, Witness};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(requests) = decode::<Vec<ToWitness>>(bytes) {
        let mut witness = Witness::new(chain(), 0);
        // Entries that a resync has passed over are looked at one by one, so that must not be billions.
        let is_huge = |it: &ToWitness| matches!(it, ToWitness::Resync(source) if source.next.0 > 1 << 16);
        for request in requests.into_iter().filter(|request| !is_huge(request)) {
            let held = witness.chain().history().newest().unwrap().map(|head| head.header);
            let reply = witness.handle(Session(0), request.clone(), Timestamp::ZERO).unwrap();
            // A request that is refused excuses nothing.
            let held = match (request, reply) {
                (ToWitness::Discard { .. }, FromWitness::Saved { .. }) => None,
                (ToWitness::Resync(source), FromWitness::Saved { .. }) => {
                    held.filter(|held| held.sequence >= source.first)
                }
                _ => held,
            };
            let history = witness.chain().history();
            if let Some(held) = held.filter(|held| held.sequence >= history.first()) {
                assert_eq!(history.head(held.sequence).unwrap().header, held);
            }
        }
    }
    if let Some(replies) = decode::<Vec<FromWitness>>(bytes) {
        let mut chain = chain();
        let (mut reconciler, _) = Reconciler::start(Phase::Starting, &chain, false);
        for reply in replies {
            match reconciler.handle(&mut chain, reply) {
                Ok(Step::Send(_)) => {}
                Ok(Step::Done(..)) => return assert!(chain.extent().reach() > Sequence(0)),
                Err(_) => return,
            }
        }
    }
});
