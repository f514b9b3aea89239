//! Compares ways to share a byte rate: 255 links flood while one more sends now and then.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use governor::clock::Clock;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use tallyline_link::Toll;
use tokio::time::sleep;

const RATE: u32 = 32 << 20;
const LARGEST: u32 = 1 << 20;

enum Limiter {
    Toll(Toll),
    /// Whoever asks at the right moment wins.
    Governor(DefaultDirectRateLimiter),
    /// Links queue, and take at most this many bytes a turn.
    InTurns(tokio::sync::Mutex<DefaultDirectRateLimiter>, u32),
}

fn governor() -> DefaultDirectRateLimiter {
    RateLimiter::direct(Quota::per_second(RATE.try_into().unwrap()).allow_burst(LARGEST.try_into().unwrap()))
}

async fn take(limiter: &DefaultDirectRateLimiter, bytes: u32) {
    while let Err(later) = limiter.check_n(NonZeroU32::new(bytes).unwrap()).unwrap() {
        sleep(later.wait_time_from(limiter.clock().now())).await;
    }
}

impl Limiter {
    async fn pay(&self, mut bytes: u32) {
        match self {
            Self::Toll(toll) => toll.pay(bytes as usize).await,
            Self::Governor(limiter) => take(limiter, bytes).await,
            Self::InTurns(limiter, turn) => {
                while bytes > 0 {
                    take(&*limiter.lock().await, bytes.min(*turn)).await;
                    bytes = bytes.saturating_sub(*turn);
                }
            }
        }
    }
}

fn cpu_ms() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    stat.split(' ').next().unwrap().parse::<u64>().unwrap() / 1_000_000
}

async fn trial(name: &str, limiter: Limiter, (frame, honest): (u32, u32)) {
    let (limiter, read) = (Arc::new(limiter), Arc::new(AtomicU64::new(0)));
    let mut floods = tokio::task::JoinSet::new();
    for _ in 0..255 {
        let (limiter, read) = (limiter.clone(), read.clone());
        floods.spawn(async move {
            loop {
                limiter.pay(frame).await;
                read.fetch_add(frame.into(), Relaxed);
                tokio::task::yield_now().await;
            }
        });
    }
    sleep(Duration::from_secs(1)).await;
    let (began, before, cpu, mut waits) = (Instant::now(), read.load(Relaxed), cpu_ms(), Vec::new());
    while began.elapsed() < Duration::from_secs(8) {
        let asked = Instant::now();
        let _ = tokio::time::timeout(Duration::from_secs(8), limiter.pay(honest)).await;
        waits.push(asked.elapsed());
        sleep(Duration::from_millis(10)).await;
    }
    waits.sort();
    let seconds = began.elapsed().as_secs_f64();
    let (rate, cpu) = ((read.load(Relaxed) - before) as f64 / seconds, (cpu_ms() - cpu) as f64 / seconds);
    let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
    let share = rate / f64::from(RATE);
    println!(
        "{name:<20} {frame:>7} B, {honest:>7} B: {share:.2} of the rate, {cpu:.0} ms CPU/s, waits {median:.1?} to {worst:.1?}"
    );
}

/// The cost of one request under a limit for each address: counts that are cleared every second, and governor.
fn by_address() {
    let addresses = || (0..5_000_000u32).map(|n| std::net::IpAddr::from((n % 10_000).to_be_bytes()));
    let (counts, mut window) = (parking_lot::Mutex::new(std::collections::HashMap::new()), Instant::now());
    let began = Instant::now();
    for address in addresses() {
        if window.elapsed() >= Duration::from_secs(1) {
            window = Instant::now();
            counts.lock().clear();
        }
        *counts.lock().entry(address).or_insert(0) += 1;
    }
    println!("counts   {:?} a request", began.elapsed() / 5_000_000);
    let (limiter, began) = (RateLimiter::keyed(Quota::per_second(5000.try_into().unwrap())), Instant::now());
    addresses().for_each(|address| _ = limiter.check_key(&address));
    println!("governor {:?} a request", began.elapsed() / 5_000_000);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    by_address();
    for frame in [(4 << 10, 4 << 10), (128 << 10, 4 << 10), (4 << 10, 128 << 10)] {
        trial("toll", Limiter::Toll(Toll::new(RATE)), frame).await;
        trial("governor", Limiter::Governor(governor()), frame).await;
        trial("whole frames in turn", Limiter::InTurns(governor().into(), LARGEST), frame).await;
        trial("4 KiB in turn", Limiter::InTurns(governor().into(), 4 << 10), frame).await;
    }
}
