//! Measures what a disk gives to many logs at once:
//! `cargo run --release -p tallyline-store --example writers -- FOLDER LOGS RECORD_BYTES SYNCS_PER_SECOND`

use std::error::Error;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tallyline_store::{Log, Options, RealDisk};

const SECONDS: u32 = 6;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, logs, record_bytes, rate] = &arguments[..] else {
        return Err("usage: writers FOLDER LOGS RECORD_BYTES SYNCS_PER_SECOND".into());
    };
    let (logs, record_bytes, rate): (u32, usize, u32) = (logs.parse()?, record_bytes.parse()?, rate.parse()?);
    let folder = tempfile::tempdir_in(folder)?;
    let mut opened = Vec::new();
    for index in 0..logs {
        let disk = RealDisk::open(folder.path().join(index.to_string()))?;
        opened.push(Log::open(Arc::new(disk), Options::default())?);
    }

    let start = Instant::now();
    let spawn = |(log, index)| {
        let phase = Duration::from_secs(1) * index / logs / rate;
        thread::spawn(move || write(log, record_bytes, start + phase, rate))
    };
    let mut latencies = Vec::new();
    for writer in opened.into_iter().zip(0..).map(spawn).collect::<Vec<_>>() {
        latencies.extend(writer.join().expect("writers do not panic")?);
    }
    latencies.sort();
    let syncs = latencies.len() as f64 / start.elapsed().as_secs_f64();
    let (p50, p99) = (latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100]);
    println!(
        "{syncs:.0} syncs/s, {:.0} MB/s, p50 {p50:.1?}, p99 {p99:.1?}",
        syncs * record_bytes as f64 / 1e6
    );
    Ok(())
}

fn write(
    mut log: Log,
    record_bytes: usize,
    start: Instant,
    rate: u32,
) -> tallyline_store::Result<Vec<Duration>> {
    let payload = vec![1; record_bytes];
    let commit = |tick| {
        thread::sleep(
            (start + Duration::from_secs(1) * tick / rate).saturating_duration_since(Instant::now()),
        );
        let began = Instant::now();
        log.append(b"head", &[&payload])?;
        log.sync().map(|()| began.elapsed())
    };
    (0..SECONDS * rate).map(commit).collect()
}
