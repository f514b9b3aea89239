//! What the checkpoint adds to the log at full size, and what a start then has to do. The log has no bodies, which a start skips.
//!
//! `cargo test --release -p tallyline-validator --lib start_time -- --ignored --nocapture` needs 4 GB of disk and a few minutes.

use std::time::{Duration, Instant};

use tallyline_chain::{Chain, Entry, Yes};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, BundleRoot, Domain, Offset, PaymentId, ValidatorIndex};
use tallyline_store::{Options, RealDisk};

use super::*;

const ACCOUNTS: u64 = 14_000_000;
const ENTRY_PAYMENTS: u64 = 600;

#[test]
#[ignore = "it measures time"]
fn with_fourteen_million_accounts() {
    let (sample, folder, me) = (Sample::new(1, 1), tempfile::tempdir().unwrap(), ValidatorIndex(0));
    let identity = Identity::new(sample.network.clone().into(), me, sample.validators[0].clone());
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let mut chain = Chain::open(disk, Options::default(), identity.network.clone(), me).unwrap();
    chain.create().unwrap();
    let pace = Pace { replay_threads: 4, ..Pace::default() };
    let (mut memory, mut terms) =
        (Memory::replay(&identity, &pace, chain.history()).unwrap(), sample.terms(1, 2, 0, 1));
    let mut cast = |number: u64| {
        let id = PaymentId(Domain::Payment.hash(&number).0);
        terms.payer.key.0[..8].copy_from_slice(&(number % ACCOUNTS).to_le_bytes());
        (terms.allowance.floor, terms.amount) = (Offset(1_000_000), Amount(2500));
        terms.offset = Offset(1_000_000 + 2500 * (number / ACCOUNTS));
        terms.known = terms.offset;
        Cast { id, account: identity.salt.key(&terms.payer), vote: Kept::Yes(Yes::new(&terms)) }
    };
    // The table is filled first, and the log then grows for one whole cycle.
    (0..ACCOUNTS).map(&mut cast).for_each(|cast| memory.ranges.keep(cast.account, &cast.vote));
    let (mut payments, mut vote_bytes, mut all_bytes) = (0, 0, 0);
    while memory.checkpoint.replay_from() == Sequence(0) {
        let casts: Vec<_> = (0..ENTRY_PAYMENTS).map(|number| cast(ACCOUNTS + payments + number)).collect();
        casts.iter().for_each(|cast| memory.ranges.keep(cast.account, &cast.vote));
        let (tip, casts) = (memory.tip, wire::encode(&casts));
        let (sequence, timestamp) = (tip.sequence.next(), tip.timestamp + Duration::from_millis(5));
        let (payload, replay_from) = memory.payload(sequence, std::slice::from_ref(&casts), &[]);
        memory.tip = SealHeader { sequence, timestamp, previous: tip.hash(&sample.network), ..tip };
        (payments, vote_bytes, all_bytes) =
            (payments + ENTRY_PAYMENTS, vote_bytes + casts.len(), all_bytes + payload.len());
        let stamps = vec![Stamp { bundle: BundleRoot([0; 32]), ballot: Ballot::default() }];
        let head = Head { header: memory.tip, stamps, payments: ENTRY_PAYMENTS as u32, replay_from };
        chain.append(&Entry { head, payload, bodies: Vec::new() }).unwrap();
    }
    chain.sync().unwrap();
    drop(memory);
    let slices = (all_bytes - vote_bytes) as f64 / payments as f64;
    println!(
        "a cycle has {payments} payments and {} MB, with {slices:.1} bytes of slices a payment",
        all_bytes / 1_000_000
    );
    for _ in 0..3 {
        let began = Instant::now();
        let memory = Memory::replay(&identity, &pace, chain.history()).unwrap();
        println!("{} accounts replayed in {:.1?}", memory.accounts(), began.elapsed());
    }
}
