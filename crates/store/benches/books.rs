//! Tables under a bank's load: `cargo bench -p tallyline-store`. Linux only.
//!
//! Each credit looks up its name and its payee's sum, and writes both. Half go to 20,000 merchants, and half to any of
//! five million wallets.

use std::time::Instant;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_store::{Batch, Layout, Tables};

const LAYOUT: Layout = Layout { names: &["sums", "credits"], log_bytes: 16 << 20 };
const PAGES: u64 = 5000;
const CREDITS: u64 = 2000;

fn main() {
    let folder = tempfile::tempdir().unwrap();
    let (tables, mut random) =
        (Tables::open(&folder.path().join("books"), LAYOUT).unwrap(), StdRng::seed_from_u64(1));
    let (mut began, mut cpu_before, mut counts) = (Instant::now(), 0.0, vec![0u64; 5_000_000]);
    for page in 0..PAGES {
        let (mut batch, mut unwritten) = (Batch::default(), std::collections::BTreeSet::new());
        for _ in 0..CREDITS {
            let among = if random.random() { 20_000 } else { counts.len() };
            let payee = random.random_range(0..among);
            let account: [u8; 32] = StdRng::seed_from_u64(payee as u64).random();
            let issued_at = 50_000 * page + random.random_range(0..200_000);
            let name = [&issued_at.to_be_bytes()[..], &random.random::<[u8; 32]>()].concat();
            assert!(tables.get(1, &name).unwrap().is_none());
            if unwritten.insert(payee) {
                let sum = tables.get(0, account).unwrap();
                assert_eq!(
                    sum.map_or(0, |sum| u64::from_le_bytes(sum[..].try_into().unwrap())),
                    counts[payee]
                );
            }
            counts[payee] += 1;
            batch.insert(0, account, counts[payee].to_le_bytes());
            batch.insert(1, name, account);
        }
        tables.write(&batch).unwrap();
        if (page + 1) % 1000 == 0 {
            let (credits, cpu) = ((1000 * CREDITS) as f64, cpu_seconds());
            let (rate, each) = (credits / began.elapsed().as_secs_f64(), 1e6 * (cpu - cpu_before) / credits);
            println!("up to {} credits: {rate:.0} a second, {each:.1} µs of CPU each", (page + 1) * CREDITS);
            (began, cpu_before) = (Instant::now(), cpu);
        }
    }
}

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}
