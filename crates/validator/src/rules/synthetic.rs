//! A log like that of a validator at the peak, made in a minute or two, for `bench/restart.sh` to time starts on.
//!
//! It has no bodies and its stamps name no real bundle, neither of which a replay looks at.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tallyline_chain::{Chain, Entry, Head};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::*;
use tallyline_service::{Clock, NodeKeys, SystemClock, load_network};
use tallyline_store::RealDisk;

use super::Pace;
use super::checkpoint::Checkpoint;
use super::claims::{Claim, Payload};
use super::ranges::{Ranges, Salt};

const ACCOUNTS: usize = 14_000_000;
const PAYMENTS_AN_HOUR: usize = 30;
/// What every account had spent an hour ago.
const FLOOR: Offset = Offset(10_000_000);
/// With a seal every 5 ms, these make 120,000 payments a second.
const BUNDLES: usize = 6;
const PAYMENTS: usize = 100;

struct Payers {
    random: Xoshiro256PlusPlus,
    missed_percent: u32,
    salt: Salt,
    template: Payment,
    next_offsets: Vec<Offset>,
    ranges: Ranges,
}

impl Payers {
    fn account(&self, number: usize) -> Account {
        let mut account = self.template.terms.payer;
        account.key.0[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
        account
    }

    /// The account's next payment that the validator does not miss.
    fn next_seen(&mut self, number: usize) -> Range {
        loop {
            let start = self.next_offsets[number];
            let end = Offset(start.0 + 50_000f32.powf(self.random.random()) as u64);
            self.next_offsets[number] = end;
            if !self.random.random_ratio(self.missed_percent, 100) {
                return Range { start, end };
            }
        }
    }

    fn pay_for_an_hour(&mut self, number: usize) {
        let seen = PAYMENTS_AN_HOUR * (100 - self.missed_percent as usize) / 100;
        let ranges: Vec<_> = (0..seen).map(|_| self.next_seen(number)).chain([Range::below(FLOOR)]).collect();
        self.ranges.add(self.salt.key(&self.account(number)), &ranges);
    }

    fn claim(&mut self) -> Claim {
        let number = self.random.random_range(0..ACCOUNTS);
        let (payer, range) = (self.account(number), self.next_seen(number));
        self.ranges.add(self.salt.key(&payer), &[range]);
        let terms =
            Terms { payer, offset: range.start, amount: range.amount(), floor: FLOOR, ..self.template.terms };
        Claim::new(PaymentId(self.random.random()), self.salt.key(&payer), &terms)
    }

    /// The entry after `tip`.
    fn entry(&mut self, network: &Network, tip: SealHeader, checkpoint: &mut Checkpoint) -> Entry {
        let (mut stamps, mut claims) = (Vec::new(), Vec::new());
        for _ in 0..BUNDLES {
            claims.push((0..PAYMENTS).map(|_| self.claim()).collect());
            stamps
                .push(Stamp { bundle: BundleRoot(self.random.random()), exclusions: Exclusions::default() });
        }
        let header = SealHeader {
            sequence: tip.sequence.next(),
            timestamp: SystemClock.now().max(tip.timestamp + Duration::from_micros(1)),
            previous: tip.hash(network),
            stamps: SealHeader::stamps_root(&stamps),
            ..tip
        };
        let payload = Payload::encode(&claims, &[], |bytes| {
            checkpoint.slices_due(&self.ranges, header.sequence, bytes)
        });
        let (payments, replay_from) = ((BUNDLES * PAYMENTS) as u32, checkpoint.replay_from());
        Entry { head: Head { header, stamps, payments, replay_from }, payload, bodies: Vec::new() }
    }
}

#[test]
#[ignore = "writes gigabytes where $DEVNET says"]
fn write_one_cycle() {
    let folder = std::path::PathBuf::from(std::env::var("DEVNET").unwrap());
    let (network, pace) = (Arc::new(load_network(folder.join("network.toml")).unwrap()), Pace::default());
    let mut payers = Payers {
        random: Xoshiro256PlusPlus::seed_from_u64(1),
        missed_percent: std::env::var("MISSED_PERCENT").unwrap().parse().unwrap(),
        salt: Salt::new(&NodeKeys::load(folder.join("keys/validator-0.key")).unwrap().signing),
        template: Sample::new(1, 1).payment(0, 1, 0, 1),
        next_offsets: vec![FLOOR; ACCOUNTS],
        ranges: Ranges::new(pace.shard_bits, pace.most_holes),
    };
    (0..ACCOUNTS).for_each(|number| payers.pay_for_an_hour(number));

    let disk = Arc::new(RealDisk::open(folder.join("data/validator-0")).unwrap());
    let mut chain = Chain::open(disk, Default::default(), network.clone(), ValidatorIndex(0)).unwrap();
    chain.create().unwrap();
    let mut checkpoint = Checkpoint::new(payers.ranges.shards(), pace.checkpoint_cycle_bytes);
    let (mut tip, mut bytes) = (Entry::genesis(ValidatorIndex(0)).head.header, 0);
    while checkpoint.replay_from() == Sequence(0) {
        let entry = payers.entry(&network, tip, &mut checkpoint);
        chain.append(&entry).unwrap();
        (tip, bytes) = (entry.head.header, bytes + wire::encode(&entry).len());
    }
    chain.sync().unwrap();
    let payments = tip.sequence.0 as usize * BUNDLES * PAYMENTS;
    println!("a cycle is {payments} payments and {} MB at the witness", bytes / 1_000_000);
}
