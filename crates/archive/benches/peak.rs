//! An archive at the network's peak: `cargo bench -p tallyline-archive`. Linux only.
//!
//! 150 scripted validators stamp really signed payments among 14 million wallets and 60,000 merchants, and a real
//! archive process follows them over TLS. Meanwhile a client asks for the status of payments of every age, open
//! loop, and a bank reads its feed. These variables change the run:
//!
//! | Variable | Default | |
//! |---|---|---|
//! | `RATE`, `SECONDS_TO_RUN` | 120000, 60 | The load. |
//! | `CORES` | `0-2` | The archive's cores, for `taskset`. |
//! | `FEED` | 1 | 0 leaves out the bank, which is paid a third of all payments. |

#[path = "../tests/archive/committee.rs"]
mod committee;
#[path = "../tests/archive/process.rs"]
mod process;

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use committee::Committee;
use hdrhistogram::Histogram;
use parking_lot::{Mutex, RwLock};
use process::Process;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, BundleRoot, Offset, Payment, PaymentId, Stamp, Terms,
};
use tallyline_service::api::archive::{FeedPage, PaymentStatus, State, Status};
use tokio::time::{interval, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VALIDATORS: u16 = 150;
const WALLETS: u64 = 14_000_000;
const MERCHANTS: u64 = 60_000;
const BUNDLE_PAYMENTS: u64 = 50;
const SEAL_INTERVAL: Duration = Duration::from_millis(10);
/// Each is a thread that signs its own payments. Eight could not sign the peak on a CPU without IFMA.
const GATEWAYS: u64 = 16;
const SEALERS: u16 = 2;
const QUERIES_PER_SECOND: u32 = 500;

/// Every bundle so far, with one of its payments.
type Bundles = Arc<RwLock<Vec<(BundleRoot, PaymentId)>>>;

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
    let committee = Committee::start(folder.path(), VALIDATORS.into(), 1, Default::default()).await;
    let mut command = Command::new("taskset");
    command.args(["-c", &setting("CORES", "0-2".to_owned())]).arg(std::env::current_exe().unwrap());
    let archive = Process::start(&mut command, &committee.configs[0]);
    let client =
        Client { http: reqwest::Client::builder().no_proxy().build().unwrap(), url: committee.url(0).into() };
    let bundles = Bundles::default();
    (0..SEALERS).for_each(|sealer| start_sealing(committee.clone(), bundles.clone(), sealer));
    client.wait_until(|status| status.ready).await;

    let (pid, total) = (archive.0.id(), rate * seconds / BUNDLE_PAYMENTS * BUNDLE_PAYMENTS);
    let (began, cpu_before) = (Instant::now(), cpu_seconds(pid));
    start_paying(&committee, &bundles, rate, total);
    let latencies = Arc::new(Mutex::new(Histogram::new(3).unwrap()));
    let queries = tokio::spawn(client.clone().ask_for_statuses(bundles, latencies.clone()));
    let feed = (setting("FEED", 1) == 1).then(|| tokio::spawn(client.clone().read_feed()));
    let worst_lag = client.watch(pid, total).await;
    let (elapsed, cpu) = (began.elapsed().as_secs_f64(), cpu_seconds(pid) - cpu_before);
    feed.iter().chain([&queries]).for_each(tokio::task::JoinHandle::abort);

    let (peak_mib, written) =
        (proc_field(pid, "status", "VmHWM:") >> 10, proc_field(pid, "io", "write_bytes:"));
    archive.stop();
    let stored = |part| folder_bytes(&folder.path().join("archive-0").join(part)) / total;
    let latencies = latencies.lock();
    let ms = |quantile| latencies.value_at_quantile(quantile) as f64 / 1e3;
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
        "{} statuses: p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms",
        latencies.len(),
        ms(0.5),
        ms(0.99),
        ms(1.0)
    );
    println!(
        "bytes a payment: journal {}, index {}, written {}",
        stored("journal"),
        stored("index"),
        written / total
    );
}

/// Each validator stamps every bundle, and seals at its own phase of the interval.
fn start_sealing(committee: Arc<Committee>, bundles: Bundles, sealer: u16) {
    let mine: Vec<_> = (sealer..VALIDATORS).step_by(SEALERS.into()).collect();
    std::thread::spawn(move || {
        let (mut stamped, mut due) = (vec![0; mine.len()], Instant::now());
        for (turn, &validator) in mine.iter().enumerate().cycle() {
            due += SEAL_INTERVAL / mine.len() as u32;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let stamp =
                |&(bundle, _): &(BundleRoot, PaymentId)| Stamp { bundle, exclusions: Default::default() };
            let stamps: Vec<_> = bundles.read()[stamped[turn]..].iter().take(1024).map(stamp).collect();
            stamped[turn] += stamps.len();
            committee.seal(validator, stamps);
            committee.logs[usize::from(validator)].state.lock().prune();
        }
    });
}

fn start_paying(committee: &Arc<Committee>, bundles: &Bundles, rate: u64, total: u64) {
    let merchants: Arc<Vec<_>> =
        Arc::new((0..MERCHANTS).map(|number| committee.sample.account(number)).collect());
    let (began, made) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    for _ in 0..GATEWAYS {
        let (committee, bundles, merchants, made) =
            (committee.clone(), bundles.clone(), merchants.clone(), made.clone());
        std::thread::spawn(move || {
            let template = committee.sample.terms(0, 1, 0, 1);
            for first in std::iter::repeat_with(|| made.fetch_add(BUNDLE_PAYMENTS, Relaxed))
                .take_while(|&it| it < total)
            {
                let pay = |number| payment(&committee.sample, template, &merchants, number);
                let bundle = committee.bundle((first..first + BUNDLE_PAYMENTS).map(pay).collect());
                let due = began + Duration::from_secs_f64(first as f64 / rate as f64);
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                bundles.write().push((bundle.root(), bundle.ids()[0]));
            }
        });
    }
}

/// Wallets pay in turn, and a few merchants are far busier than the rest.
fn payment(sample: &Sample, template: Terms, merchants: &[Account], number: u64) -> Payment {
    let key = sample.wallet(MERCHANTS + number % WALLETS);
    let payer = Account { bank: BankIndex((number % 3) as u16), key: key.public() };
    let terms = Terms {
        payer,
        payee: merchants[(rand::random::<f64>().powi(3) * MERCHANTS as f64) as usize],
        offset: Offset(20_000 * (1 + number / WALLETS)),
        amount: Amount(rand::random_range(100..20_000)),
        allowance: Allowance::issue(
            &sample.network,
            &sample.banks[payer.bank.as_usize()],
            &payer,
            Sample::LIMIT,
        ),
        ..template
    };
    terms.sign(&sample.network, &key)
}

#[derive(Clone)]
struct Client {
    http: reqwest::Client,
    url: String,
}

impl Client {
    async fn get<T: serde::de::DeserializeOwned>(&self, path: &str) -> reqwest::Result<T> {
        self.http.get(format!("{}{path}", self.url)).send().await?.error_for_status()?.json().await
    }

    async fn wait_until(&self, mut done: impl FnMut(&Status) -> bool) {
        while !self.get("/v1/status").await.is_ok_and(|status| done(&status)) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Shows progress until `total` payments are confirmed, and returns the worst lag.
    async fn watch(&self, pid: u32, total: u64) -> Duration {
        let (mut worst, mut shown) = (Duration::ZERO, Instant::now());
        self.wait_until(|status| {
            let lag = status.now.since(status.caught_up_to);
            worst = worst.max(lag);
            if shown.elapsed() > Duration::from_secs(10) {
                shown = Instant::now();
                let mib = proc_field(pid, "status", "VmRSS:") >> 10;
                eprintln!(
                    "{} confirmed, lag {lag:.1?}, {mib} MiB, {:.0} s of CPU",
                    status.confirmed,
                    cpu_seconds(pid)
                );
            }
            status.confirmed >= total
        })
        .await;
        worst
    }

    /// The time runs from when a query was due, so a stall counts against every query that it delays.
    async fn ask_for_statuses(self, bundles: Bundles, latencies: Arc<Mutex<Histogram<u64>>>) {
        self.wait_until(|status| status.confirmed > 100_000).await;
        let mut ticks = interval(Duration::from_secs(1) / QUERIES_PER_SECOND);
        loop {
            let due = ticks.tick().await;
            let known = bundles.read().len();
            let id = bundles.read()[rand::random_range(0..known)].1;
            let (client, latencies) = (self.clone(), latencies.clone());
            tokio::spawn(async move {
                match client.get::<PaymentStatus>(&format!("/v1/payments/{id}")).await {
                    Ok(status) => {
                        assert!(status.id == id && matches!(status.state, State::Confirmed | State::Pending))
                    }
                    // The newest payments are not there yet, and the archive stops at the end.
                    Err(error) => assert!(error.status().is_none_or(|status| status == 404), "{error}"),
                }
                latencies.lock().record(due.elapsed().as_micros() as u64).unwrap();
            });
        }
    }

    async fn read_feed(self) {
        let mut cursor = String::new();
        while let Ok(page) = self.get::<FeedPage>(&format!("/v1/banks/0/feed?cursor={cursor}")).await {
            cursor = page.cursor;
            if !page.more {
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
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
