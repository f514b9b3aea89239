//! An archive at the network's peak: `cargo bench -p tallyline-archive`. Linux only.
//!
//! 150 scripted validators stamp really signed payments among 14 million wallets and 60,000 merchants, and a real
//! archive process follows them over TLS. Meanwhile clients ask for the status of old, recent and unknown payments,
//! open loop, tills listen to their streams, and a bank reads its feed. Every status and receipt is checked.
//! These variables change the run:
//!
//! | Variable | Default | |
//! |---|---|---|
//! | `RATE`, `SECONDS_TO_RUN` | 120000, 60 | The load. |
//! | `BUNDLE_PAYMENTS` | 50 | Use 250 at 500,000 a second. |
//! | `SIGN_ALL` | 1 | 0 signs only the payments whose receipts are checked, since signing 500,000 a second takes 30 cores. An archive that falls behind finds the false ones, which slows it further. It does not go with `OUTAGE_S`. |
//! | `CORES` | `0-2` | The archive's cores, for `taskset`. |
//! | `FEED` | 1 | 0 leaves out the bank, which is paid a third of all payments. |
//! | `SEAL_MS` | 10 | How often each validator seals. |
//! | `SPLIT` | 0 | 1 splits the votes for each payment to a till between two bundles, as a hedge does. |
//! | `REFERENCES` | 0 | 1 gives each payment a reference of its own, which the archive must index. |
//! | `OUTAGE_S` | 0 | For so long at first, half the validators stamp nothing. Those payments are then retried, in new bundles. |
//!
//! At the end a reader fetches every log and body from the archive, as one that had fallen behind would.

mod catch_up;
mod client;
#[path = "../../tests/archive/committee.rs"]
mod committee;
mod load;
#[path = "../../tests/archive/process.rs"]
mod process;

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use client::{Age, Client};
use committee::Committee;
use load::{BUNDLE_PAYMENTS, Load, TILLS, VALIDATORS};
use process::Process;
use tallyline_archive::DEFAULT_CHECKPOINT_KIB;
use tallyline_service::{Clock, SystemClock};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

fn main() {
    process::become_archive_if_asked();
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()
        .unwrap()
        .block_on(run());
}

async fn run() {
    let (rate, seconds): (u64, u64) = (setting("RATE", 120_000), setting("SECONDS_TO_RUN", 60));
    let folder = tempfile::tempdir().unwrap();
    let committee = Committee::start(folder.path(), VALIDATORS.into(), 1, DEFAULT_CHECKPOINT_KIB).await;
    let mut command = Command::new("taskset");
    command.args(["-c", &setting("CORES", "0-2".to_owned())]).arg(std::env::current_exe().unwrap());
    let archive = Process::start(&mut command, &committee.configs[0]);
    let load = Load::start(
        committee.clone(),
        Duration::from_millis(setting("SEAL_MS", 10)),
        setting("SPLIT", 0) == 1,
    );
    let client = Client::new(load.clone());
    client.wait_until(|status| status.ready).await;

    let (pid, total) = (archive.0.id(), rate * seconds / *BUNDLE_PAYMENTS * *BUNDLE_PAYMENTS);
    let (began, cpu_before) = (Instant::now(), cpu_seconds(pid));
    let mut clients = tokio::task::JoinSet::new();
    TILLS.for_each(|merchant| _ = clients.spawn(client.clone().listen(merchant)));
    for (age, per_second) in [(Age::Any, 500), (Age::Recent, 250), (Age::Unknown, 250)] {
        clients.spawn(client.clone().ask_for_statuses(age, per_second));
    }
    if setting("FEED", 1) == 1 {
        clients.spawn(client.clone().read_feed());
    }
    load.start_paying(rate, total, rate * setting("OUTAGE_S", 0));
    let worst_lag = watch(&client, pid, total).await;
    let (elapsed, cpu) = (began.elapsed().as_secs_f64(), cpu_seconds(pid) - cpu_before);
    let trailed = SystemClock.now().since(load.last_stamp());
    assert!(clients.try_join_next().is_none(), "a client gave up");
    clients.shutdown().await;
    client.wait_for_answers().await;

    let (peak_mib, written) =
        (proc_field(pid, "status", "VmHWM:") >> 10, proc_field(pid, "io", "write_bytes:"));
    client.weigh_receipts().await;
    let (fetching, cpu_before) = (Instant::now(), cpu_seconds(pid));
    catch_up::fetch_everything(&committee.sample.network).await;
    let (fetched_in, serving) = (fetching.elapsed().as_secs_f64(), cpu_seconds(pid) - cpu_before);
    archive.stop();
    let stored = |part| folder_bytes(&folder.path().join("archive-0").join(part)) / total;
    println!(
        "{total} payments in {elapsed:.1} s: {:.0} a second, worst lag {worst_lag:.1?}",
        total as f64 / elapsed
    );
    println!(
        "{:.2} cores, {:.1} µs a payment, {peak_mib} MiB at most",
        cpu / elapsed,
        1e6 * cpu / total as f64
    );
    println!(
        "bytes a payment: journal {}, index {}, written {}",
        stored("journal"),
        stored("index"),
        written / total
    );
    println!("the last payment was confirmed {trailed:.1?} after the last stamp");
    println!(
        "a reader caught up at {:.0} payments a second, for {:.1} µs a payment",
        total as f64 / fetched_in,
        1e6 * serving / total as f64
    );
    client.report();
}

/// Shows progress until `total` payments are confirmed, and returns the worst lag.
async fn watch(client: &Client, pid: u32, total: u64) -> Duration {
    let (mut worst, mut shown) = (Duration::ZERO, Instant::now());
    let done = client.wait_until(|status| {
        let lag = status.now.since(status.caught_up_to);
        worst = worst.max(lag);
        if shown.elapsed() > Duration::from_secs(10) {
            shown = Instant::now();
            let (mib, cpu) = (proc_field(pid, "status", "VmRSS:") >> 10, cpu_seconds(pid));
            eprintln!("{} confirmed, lag {lag:.1?}, {mib} MiB, {cpu:.0} s of CPU", status.confirmed);
        }
        status.confirmed >= total
    });
    done.await;
    worst
}

fn proc_field(pid: u32, file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    text.split_whitespace()
        .skip_while(|&word| word != name)
        .nth(1)
        .map_or(0, |number| number.parse().unwrap())
}

fn cpu_seconds(pid: u32) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn folder_bytes(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    entries.map(|path| if path.is_dir() { folder_bytes(&path) } else { path.metadata().unwrap().len() }).sum()
}
