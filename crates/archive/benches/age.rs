//! What history costs: `PROGRAM=$PWD/target/release/tallyline cargo bench -p tallyline-archive --bench age`. Linux only.
//!
//! Scripted validators hold logs of the recent past. One archive reads them, a second copies the first once the validators have pruned,
//! a third start has lost its index, and an audit reads the copy. All of those are `PROGRAM`, so any release can be measured, and
//! several can be given with commas between them.
//!
//! | Variable | Default | |
//! |---|---|---|
//! | `VALIDATORS`, `SECONDS_TO_RUN` | 150, 30 | The size of the history. |
//! | `RATE`, `BUNDLES`, `SEALS` | 1157, 700, 66 | Payments and bundles a second, and each validator's seals. That is an ordinary day. The peak is 120000, 2400, 100. |
//! | `AUDIT` | 1 | 0 leaves it out, and leaves the payments unsigned. |
//! | `SETTINGS` | | Lines to add to the top of the archives' config files. |

#[path = "../tests/archive/committee.rs"]
mod committee;

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use committee::Committee;
use rayon::prelude::*;
use tallyline_archive::DEFAULT_CHECKPOINT_KIB;
use tallyline_protocol::{
    Amount, BundleRoot, HEARTBEAT, Payment, PublicKey, Signature, Stamp, Terms, Timestamp, random,
};
use tallyline_service::api::archive::Status;
use tallyline_service::{Clock, SystemClock};

const GATEWAYS: usize = 32;
const POLL: Duration = Duration::from_millis(50);

struct History {
    committee: Arc<Committee>,
    payments: u64,
    seals: u64,
    seconds: u64,
}

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let folder = tempfile::tempdir().unwrap();
    let committee =
        Committee::start(folder.path(), setting("VALIDATORS", 150), 2, DEFAULT_CHECKPOINT_KIB).await;
    for config in &committee.configs {
        let text = std::fs::read_to_string(config).unwrap();
        let text = text.lines().filter(|line| !line.starts_with("period_kib")).collect::<Vec<_>>().join("\n");
        std::fs::write(config, format!("{}\n{text}", setting("SETTINGS", String::new()))).unwrap();
    }
    let history = History::write(committee.clone());
    println!("{} payments and {} seals in {} s", history.payments, history.seals, history.seconds);
    tokio::spawn(async move {
        loop {
            (0..committee.logs.len() as u16).for_each(|validator| committee.seal(validator, Vec::new()));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
    for program in std::env::var("PROGRAM").expect("PROGRAM names the program").split(',') {
        println!("{program}");
        history.measure(program, folder.path()).await;
    }
}

impl History {
    /// A bundle takes 1 to 8 ms to reach a validator, by its gateway, and up to 2 ms more by chance.
    fn write(committee: Arc<Committee>) -> Self {
        let (seconds, rate): (u64, u64) = (setting("SECONDS_TO_RUN", 30), setting("RATE", 1157));
        let (count, end) = (seconds * setting("BUNDLES", 700).min(rate), SystemClock.now());
        let (began, signs) = (end - Duration::from_secs(seconds + 1), setting("AUDIT", 1) == 1);
        let bundle = |number: u64| {
            let time = Timestamp(began.0 + random::within(0..seconds * 1_000_000));
            let payers = number * rate * seconds / count..(number + 1) * rate * seconds / count;
            let payments = payers.map(|payer| payment(&committee, payer, time, signs)).collect();
            (time, random::within(0..GATEWAYS), committee.bundle(payments).root())
        };
        let bundles: Vec<_> = (0..count).into_par_iter().map(bundle).collect();
        let interval = 1_000_000 / setting("SEALS", 66);
        committee.logs.par_iter().for_each(|log| {
            let distances: [u64; GATEWAYS] = std::array::from_fn(|_| random::within(1000..8000));
            let arrival = |&(time, gateway, root): &(Timestamp, usize, BundleRoot)| {
                (Timestamp(time.0 + distances[gateway] + random::within(0..2000)), root)
            };
            let mut arrivals = Vec::from_iter(bundles.iter().map(arrival));
            arrivals.sort_unstable();
            let (mut arrivals, mut time) = (arrivals.into_iter().peekable(), began);
            while time < end {
                let wait = arrivals.peek().map_or(HEARTBEAT, |_| Duration::from_micros(interval));
                time = time + wait.mul_f64(random::within(0.8..1.2));
                let due = std::iter::from_fn(|| arrivals.next_if(|&(at, _)| at <= time));
                log.seal(time, due.map(|(_, root)| Stamp::all(root)).collect());
            }
        });
        let seals = committee.logs.iter().map(|log| log.lock().next()).sum();
        Self { committee, payments: rate * seconds, seals, seconds }
    }

    async fn measure(&self, program: &str, folder: &Path) {
        let data = |archive: usize| folder.join(format!("archive-{archive}"));
        self.committee.logs.iter().for_each(|log| log.lock().first = 0);
        let first = self.fill("from the validators", program, 0).await;
        self.committee.logs.iter().map(|log| log.lock()).for_each(|mut log| log.first = log.log.len() - 1);
        let cpu = cpu_seconds(first.id(), 13);
        let second = self.fill("from an archive", program, 1).await;
        self.show("  its source", None, cpu_seconds(first.id(), 13) - cpu);
        stop(second);
        std::fs::remove_dir_all(data(1).join("index")).unwrap();
        stop(self.fill("with a lost index", program, 1).await);
        if setting("AUDIT", 1) == 1 {
            let (began, cpu) = (Instant::now(), cpu_seconds(std::process::id(), 15));
            let mut audit = Command::new(program);
            audit
                .args(["audit", "--json", "--from", "archive-0", "--network"])
                .arg(folder.join("network.toml"));
            let report: serde_json::Value = serde_json::from_slice(&audit.output().unwrap().stdout).unwrap();
            assert_eq!(report["confirmed"], self.payments);
            self.show("an audit", Some(began), cpu_seconds(std::process::id(), 15) - cpu);
        }
        stop(first);
        for part in ["journal", "index"] {
            let files = std::fs::read_dir(data(0).join(part)).unwrap();
            let bytes = files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() as f64;
            let [payment, seal, second] =
                [self.payments, self.seals, self.seconds].map(|it| bytes / it as f64);
            println!(
                "  {part}: {payment:.0} B a payment, {seal:.1} B a seal, {:.2} GB a day",
                second * 86.4e-6
            );
        }
        (0..2).for_each(|archive| std::fs::remove_dir_all(data(archive)).unwrap());
    }

    /// Starts an archive, and waits until it holds all the history.
    async fn fill(&self, how: &str, program: &str, archive: usize) -> Child {
        let sealed = Vec::from_iter(self.committee.logs.iter().map(|log| log.lock().next()));
        let (began, mut command) = (Instant::now(), Command::new(program));
        command.args(["archive", "--config"]).arg(&self.committee.configs[archive]).env("RUST_LOG", "error");
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let url = format!("{}/v1/status", self.committee.url(archive));
        let status = async || http.get(&url).send().await.ok()?.json::<Status>().await.ok();
        while !status().await.is_some_and(|status| {
            status.confirmed == self.payments
                && status.validators.iter().zip(&sealed).all(|(held, &sealed)| held.next.0 >= sealed)
        }) {
            assert!(child.try_wait().unwrap().is_none(), "the archive has stopped");
            tokio::time::sleep(POLL).await;
        }
        self.show(how, Some(began), cpu_seconds(child.id(), 13));
        child
    }

    fn show(&self, what: &str, began: Option<Instant>, cpu: f64) {
        let [payment, seal] = [self.payments, self.seals].map(|count| 1e6 * cpu / count as f64);
        let pace = |began: Instant| {
            let wall = began.elapsed().as_secs_f64();
            format!("; {wall:.1} s, {:.1} times as fast as it happened", self.seconds as f64 / wall)
        };
        let pace = began.map(pace).unwrap_or_default();
        println!("  {what}: {cpu:.2} CPU-s, {payment:.1} µs a payment, {seal:.1} µs a seal{pace}");
    }
}

/// An archive checks no payment that a quorum has stamped, so random bytes will do for its signatures.
fn payment(committee: &Committee, payer: u64, time: Timestamp, signs: bool) -> Payment {
    let sample = &committee.sample;
    let (payee, amount) = ((random::value::<f64>().powi(3) * 60_000.0) as u64, random::within(100..20_000));
    if signs {
        return sample
            .terms(60_000 + payer, payee, 0, amount)
            .dated(time)
            .sign(&sample.network, &sample.wallet(60_000 + payer));
    }
    thread_local!(static TEMPLATE: std::cell::OnceCell<Terms> = const { std::cell::OnceCell::new() });
    let mut terms = TEMPLATE.with(|it| *it.get_or_init(|| sample.terms(0, 1, 0, 1))).dated(time);
    (terms.payer.key, terms.amount) = (PublicKey(random::value()), Amount(amount));
    terms.payee.key.0[..8].copy_from_slice(&payee.to_le_bytes());
    Payment { terms, signature: Signature(random::value()) }
}

fn stop(mut archive: Child) {
    assert!(Command::new("kill").arg(archive.id().to_string()).status().unwrap().success());
    assert!(archive.wait().unwrap().success());
}

/// From field 13 for the process itself, and from field 15 for the children that it has waited for.
fn cpu_seconds(pid: u32, field: usize) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.split_whitespace().skip(field).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}
