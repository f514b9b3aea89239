//! What holes cost in memory, for a validator that keeps missing a share of the peak.
//!
//! `MISSED_PERCENT=33 cargo test --release -p tallyline-validator --lib footprint -- --ignored --nocapture` prints it,
//! on Linux. `SCALE=16` takes a sixteenth of the accounts and of the load, and multiplies what it finds.

use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FLOOR_LAG_S: u64 = 3600;
const BUNDLE: usize = 64;
const SPENT: u64 = 10_000_000;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn resident_mib() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}

/// Payers and amounts as in the lab's load, where a tenth of the payments come from a few busy accounts.
fn payments(accounts: u64) -> impl Iterator<Item = (usize, u64)> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    std::iter::repeat_with(move || {
        let busy = random.random_bool(0.1).then(|| (accounts as f64).powf(random.random()) as u64 - 1);
        let payer = busy.unwrap_or_else(|| random.random_range(0..accounts));
        (payer as usize, 50_000f64.powf(random.random()) as u64)
    })
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn of_missed_payments() {
    let (scale, missed_percent) = (setting("SCALE", 1), setting("MISSED_PERCENT", 33));
    let (accounts, per_s) = (14_000_000 / scale, 120_000 / scale as usize);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
    let keys: Vec<_> = (0..accounts).map(|_| AccountKey(random.random())).collect();
    // Each account's next offset and its floor. All have spent something before.
    let mut lines = vec![(SPENT, SPENT); accounts as usize];
    let (mut now, mut lagging) = (payments(accounts), payments(accounts));

    let (empty_mib, mut refused, mut each) = (resident_mib(), 0, Duration::ZERO);
    let mut ranges = Ranges::new(11 - scale.ilog2() as u8, MOST_HOLES);
    for bundle in keys.chunks(BUNDLE) {
        ranges.warm(bundle.iter().copied());
        bundle.iter().for_each(|&key| assert!(ranges.take(key, SPENT - 1, SPENT - 1, 1)));
    }
    for second in 0..=setting("LOAD_S", 4800) {
        if second % 600 == 0 || second == 10 {
            let (mib, busy) = ((resident_mib() - empty_mib) * scale, ranges.busy_holes());
            println!(
                "{second} s: {mib} MiB, {busy} holes in busy accounts, {refused} refused, {each:?} a payment"
            );
        }
        for (payer, amount) in lagging.by_ref().take(if second < FLOOR_LAG_S { 0 } else { per_s }) {
            lines[payer].1 += amount;
        }
        let due = now.by_ref().take(per_s).map(|(payer, amount)| {
            lines[payer].0 += amount;
            (keys[payer], lines[payer].0 - amount, lines[payer].1, amount)
        });
        let seen: Vec<_> = due.filter(|_| random.random_range(0..100) >= missed_percent).collect();
        let began = Instant::now();
        for bundle in seen.chunks(BUNDLE) {
            ranges.warm(bundle.iter().map(|&(key, ..)| key));
            for &(key, offset, floor, amount) in bundle {
                refused += u64::from(!ranges.take(key, floor, offset, amount));
            }
        }
        each = began.elapsed() / seen.len() as u32;
    }
    let (began, slices) = (Instant::now(), 0..ranges.shards());
    let slices: Vec<_> = slices.map(|shard| ranges.save_shard(shard)).collect();
    let (total, largest) =
        (slices.iter().map(|it| it.len()).sum::<usize>(), slices.iter().map(|it| it.len()).max());
    println!("checkpoint: {total} bytes, {largest:?} in one slice, saved in {:.1?}", began.elapsed());
}
