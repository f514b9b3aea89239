//! What a validator spends on checking payments under three treatments of allowances, on the same traffic.
//!
//! `cargo run --release -p tallyline-protocol --example allowance_designs`

use std::time::Instant;

use foldhash::HashMap;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::{self, Sample};
use tallyline_protocol::{Account, Allowance, BankIndex, BankInfo, Claim, Network, Payment, Terms, wire};

const WALLETS: u64 = 14_000_000;
/// Ten seconds of the peak.
const PAYMENTS: usize = 1_200_000;
const BATCH: usize = 240;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// In every payment, and checked every time.
    Carried,
    /// In every payment, and checked unless it is among the last million seen.
    Cached,
    /// Left off the wire once the validator has it, which then has to keep it.
    SentOnce,
}

fn zipf(count: u64, random: &mut Xoshiro256PlusPlus) -> u64 {
    (((count + 1) as f64).powf(random.random()) as u64).clamp(1, count) - 1
}

fn traffic(sample: &Sample, network: &Network, busy_share: f64, seed: u64) -> Vec<Payment> {
    let banks: Vec<_> = (0..150).map(|index| sample::key(1, "bank", index)).collect();
    let (mut random, template) = (Xoshiro256PlusPlus::seed_from_u64(seed), sample.terms(0, 1, 0, 2500));
    let pay = |_| {
        let payer = if random.random_bool(busy_share) {
            zipf(WALLETS, &mut random)
        } else {
            random.random_range(0..WALLETS)
        };
        let (key, bank) = (sample.wallet(payer), zipf(150, &mut Xoshiro256PlusPlus::seed_from_u64(payer)));
        let payer = Account { bank: BankIndex(bank as u16), key: key.public() };
        let allowance = Allowance::issue(network, &banks[bank as usize], &payer, Sample::LIMIT);
        let issued_at = tallyline_protocol::Timestamp(Sample::EPOCH.0 + random.random_range(0..1 << 30));
        Terms { network: network.tag(), payer, allowance, issued_at, ..template }.sign(network, &key)
    };
    (0..PAYMENTS / 8).map(pay).collect()
}

fn run(network: &Network, payments: &[Payment], design: Design) {
    let mut known = HashMap::<Account, Allowance>::default();
    let mut cache = vec![[0; 32]; if design == Design::Cached { 1 << 20 } else { 0 }];
    let (started, mut bytes, mut hits) = (Instant::now(), 0, 0);
    for batch in payments.chunks(BATCH) {
        let mut claims = Vec::with_capacity(2 * BATCH);
        for payment in batch {
            let [payer, bank] = payment.claims(network, payment.id(network)).unwrap();
            let hit = match design {
                Design::Carried => false,
                Design::Cached => {
                    let mark = bank.domain.hash_bytes(&[&bank.digest.0, &bank.signature.0]).0;
                    let slot = u32::from_le_bytes(*mark.first_chunk().unwrap()) as usize % cache.len();
                    std::mem::replace(&mut cache[slot], mark) == mark
                }
                Design::SentOnce => known.insert(payment.terms.payer, payment.terms.allowance).is_some(),
            };
            claims.extend(std::iter::once(payer).chain((!hit).then_some(bank)));
            hits += usize::from(hit);
            bytes += wire::encode(payment).len() - if hit && design == Design::SentOnce { 68 } else { 0 };
        }
        assert!(Claim::all_hold(&claims));
    }
    let each = |total: f64| total / payments.len() as f64;
    let (micros, known) = (each(started.elapsed().as_secs_f64() * 1e6), each(hits as f64) * 100.0);
    println!("  {design:?}: {micros:.2} µs, {:.0} bytes, {known:.0}% known", each(bytes as f64));
}

fn main() {
    let sample = Sample::new(1, 1);
    let bank =
        |index| BankInfo { name: String::new(), key: sample::key(1, "bank", index).public(), http: None };
    let file = tallyline_protocol::NetworkFile {
        banks: (0..150).map(bank).collect(),
        ..sample.network.file().clone()
    };
    let network = Network::new(file).unwrap();
    for busy_share in [0.0, 0.1, 1.0] {
        let payments: Vec<_> = std::thread::scope(|scope| {
            let (sample, network) = (&sample, &network);
            let parts: Vec<_> =
                (0..8).map(|seed| scope.spawn(move || traffic(sample, network, busy_share, seed))).collect();
            parts.into_iter().flat_map(|part| part.join().unwrap()).collect()
        });
        println!("{:.0}% of payments from Zipf payers, the rest uniform:", busy_share * 100.0);
        [Design::Carried, Design::Cached, Design::SentOnce]
            .into_iter()
            .for_each(|design| run(&network, &payments, design));
    }
    println!(
        "A table of every allowance: {} MiB",
        ((1usize << 24) * (size_of::<(Account, Allowance)>() + 1)) >> 20
    );
}
