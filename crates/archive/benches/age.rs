//! What history costs: `PROGRAM=$PWD/target/release/tallyline cargo bench -p tallyline-archive --bench age`. Linux only.
//!
//! Scripted validators hold logs of the recent past. One archive reads them, a second copies the first once the validators have pruned,
//! the first then loses its index and its disk, and an audit reads it. All of those are `PROGRAM`, so any release can be measured, and
//! several can be given with commas between them.
//!
//! | Variable | Default | |
//! |---|---|---|
//! | `VALIDATORS`, `SECONDS_TO_RUN` | 150, 30 | The size of the history. |
//! | `RATE`, `BUNDLES`, `SEALS` | 1157, 700, 66 | Payments and bundles a second, and each validator's seals. That is an ordinary day. The peak is 120000, 2400, 100. |
//! | `LIVE` | 0 | So many seconds at the end of the history reach the first archive at the pace at which they were sealed, once it has the rest. |
//! | `COLD` | | Cold storage for the first archive, which then keeps no period on its own disk. It is a folder with a file in it, or a bucket, and is not emptied afterwards. |
//! | `LOGS` | 0 | 1 shows what the archives log. |
//! | `AUDIT` | 1 | 0 leaves it out, and leaves most payments unsigned, for which an archive may convict the validators. |
//! | `PERIOD_KIB` | | The archives' setting, which older releases lack. A short history needs a small one to be packed. Checkpoints come four times as often, as by default. The journal's bytes are those of its periods, scaled up to all of it. |

#[path = "../tests/archive/committee.rs"]
mod committee;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use committee::Committee;
use rayon::prelude::*;
use tallyline_api::archive::{Proof, Status};
use tallyline_archive::DEFAULT_PERIOD_KIB;
use tallyline_protocol::{
    Amount, BundleRoot, HEARTBEAT, Payment, PaymentId, ProofFile, PublicKey, Record, SealHeader, Signature,
    Stamp, Terms, Timestamp, Verdict, random,
};
use tallyline_service::{Clock, SystemClock};

const GATEWAYS: usize = 32;
const RECEIPTS: usize = 500;
const LOT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

struct History {
    committee: Arc<Committee>,
    /// A few, of every age.
    ids: Vec<PaymentId>,
    data: PathBuf,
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
    let checkpoint_kib = setting("PERIOD_KIB", DEFAULT_PERIOD_KIB) / 4;
    let committee = Committee::start(folder.path(), setting("VALIDATORS", 150), 2, checkpoint_kib).await;
    for (archive, config) in committee.configs.iter().enumerate() {
        let text = std::fs::read_to_string(config).unwrap();
        let others = text.lines().filter(|line| !line.contains("period")).map(str::to_owned);
        let period = std::env::var("PERIOD_KIB").map(|kib| format!("period_kib = {kib}"));
        let cold = std::env::var("COLD").map(|place| format!("cold = {place:?}\nlocal_periods_mib = 0"));
        let own = period.into_iter().chain(cold.ok().filter(|_| archive == 0));
        std::fs::write(config, Vec::from_iter(own.chain(others)).join("\n")).unwrap();
    }
    let history = History::write(committee.clone(), folder.path());
    println!("{} payments and {} seals in {} s", history.payments, history.seals, history.seconds);
    for program in std::env::var("PROGRAM").expect("PROGRAM names the program").split(',') {
        println!("{program}");
        history.measure(program).await;
    }
}

impl History {
    /// A bundle takes 1 to 8 ms to reach a validator, by its gateway, and up to 2 ms more by chance.
    fn write(committee: Arc<Committee>, folder: &Path) -> Self {
        let (seconds, rate): (u64, u64) = (setting("SECONDS_TO_RUN", 30), setting("RATE", 1157));
        let (count, end) = (seconds * setting("BUNDLES", 700).min(rate), SystemClock.now());
        assert!(count <= 100_000, "scripted validators keep no more bundles than that");
        let (began, signs) = (end - Duration::from_secs(seconds + 1), setting("AUDIT", 1) == 1);
        let bundle = |number: u64| {
            let time = Timestamp(began.0 + random::within(0..seconds * 1_000_000));
            let payers = number * rate * seconds / count..(number + 1) * rate * seconds / count;
            let payments = payers
                .map(|payer| payment(&committee, payer, time, signs || number < RECEIPTS as u64))
                .collect();
            let bundle = committee.bundle(payments);
            ((time, random::within(0..GATEWAYS), bundle.root()), bundle.ids()[0])
        };
        let (bundles, mut ids): (Vec<_>, Vec<_>) = (0..count).into_par_iter().map(bundle).unzip();
        ids.truncate(RECEIPTS);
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
        Self { committee, ids, data: folder.to_owned(), payments: rate * seconds, seals, seconds }
    }

    fn data(&self, archive: usize) -> PathBuf {
        self.data.join(format!("archive-{archive}"))
    }

    /// Each file's name and length.
    fn files(&self, archive: usize, part: &str) -> Vec<(String, u64)> {
        let files = std::fs::read_dir(self.data(archive).join(part)).unwrap().flatten();
        files.filter_map(|it| Some((it.file_name().into_string().ok()?, it.metadata().ok()?.len()))).collect()
    }

    async fn measure(&self, program: &str) {
        let committee = self.committee.clone();
        let sealed = Vec::from_iter(committee.logs.iter().map(|log| log.lock().log.len()));
        let mut records = Vec::new();
        for mut log in committee.logs.iter().map(|log| log.lock()) {
            records.append(&mut log.log);
            log.first = 0;
        }
        let sealing = tokio::spawn(async move {
            replay(&committee, records).await;
            loop {
                (0..committee.logs.len() as u16).for_each(|validator| committee.seal(validator, Vec::new()));
                tokio::time::sleep(HEARTBEAT).await;
            }
        });
        let first = self.fill("from the validators", program, 0, &sealed).await;
        self.committee.logs.iter().map(|log| log.lock()).for_each(|mut log| log.first = log.log.len() - 1);
        let cpu = cpu_seconds(first.id(), 13);
        let second = self.fill("from an archive", program, 1, &sealed).await;
        self.show("  its source", None, cpu_seconds(first.id(), 13) - cpu);
        let on_disk = |part| self.files(0, part).iter().map(|(_, bytes)| bytes).sum::<u64>() as f64 / 1e6;
        println!(
            "  on the first's own disk: {:.0} MB of journal, {:.0} of index",
            on_disk("journal"),
            on_disk("index")
        );
        stop(first);
        std::fs::remove_dir_all(self.data(0).join("index")).unwrap();
        stop(self.fill("with a lost index", program, 0, &sealed).await);
        std::fs::remove_dir_all(self.data(0)).unwrap();
        let first = self.fill("with a lost disk", program, 0, &sealed).await;
        stop(second);
        if setting("AUDIT", 1) == 1 {
            let (began, cpu) = (Instant::now(), cpu_seconds(std::process::id(), 15));
            let mut audit = Command::new(program);
            audit
                .args(["audit", "--json", "--from", "archive-0", "--network"])
                .arg(self.data.join("network.toml"));
            let report: serde_json::Value = serde_json::from_slice(&audit.output().unwrap().stdout).unwrap();
            assert_eq!(report["confirmed"], self.payments);
            self.show("an audit", Some(began.elapsed()), cpu_seconds(std::process::id(), 15) - cpu);
        }
        self.time_receipts().await;
        stop(first);
        sealing.abort();
        for part in ["journal", "index"] {
            let (mut all, mut packed, mut unpacked) = (0, 0, 0);
            for (name, bytes) in self.files(1, part) {
                let length = name.strip_suffix(".period").and_then(|it| it.split('-').nth(1));
                let length = length.map(|hex| u64::from_str_radix(hex, 16).unwrap());
                all += length.unwrap_or(bytes);
                (packed, unpacked) = length.map_or((packed, unpacked), |it| (packed + bytes, unpacked + it));
            }
            let bytes = all as f64 * if packed > 0 { packed as f64 / unpacked as f64 } else { 1.0 };
            let [payment, seal, second] =
                [self.payments, self.seals, self.seconds].map(|it| bytes / it as f64);
            println!(
                "  {part}: {payment:.0} B a payment, {seal:.1} B a seal, {:.2} GB a day",
                second * 86.4e-6
            );
        }
        (0..2).for_each(|archive| std::fs::remove_dir_all(self.data(archive)).unwrap());
    }

    /// Starts an archive, and waits until it holds all the history, and answers about the present.
    async fn fill(&self, how: &str, program: &str, archive: usize, sealed: &[usize]) -> Child {
        let (began, mut command) = (Instant::now(), Command::new(program));
        command.args(["archive", "--config"]).arg(&self.committee.configs[archive]);
        let mut child = command
            .stderr(if setting("LOGS", 0) == 1 { Stdio::inherit() } else { Stdio::null() })
            .spawn()
            .unwrap();
        let serves = |it: Status| it.ready && it.confirmed == self.payments && holds(&it, sealed);
        while !status(&self.committee, archive).await.is_some_and(serves) {
            assert!(child.try_wait().unwrap().is_none(), "the archive has stopped");
            tokio::time::sleep(POLL).await;
        }
        let (took, moves) = (began.elapsed(), archive == 0 && std::env::var("COLD").is_ok());
        let stays =
            |(name, _): &&(String, u64)| name.ends_with(".journal") || (moves && name.ends_with(".period"));
        while std::env::var("PERIOD_KIB").is_ok()
            && self.files(archive, "journal").iter().filter(stays).count() > 2
        {
            tokio::time::sleep(POLL).await;
        }
        self.show(how, Some(took), cpu_seconds(child.id(), 13));
        child
    }

    async fn time_receipts(&self) {
        let (http, mut times) = (reqwest::Client::builder().no_proxy().build().unwrap(), Vec::new());
        for id in &self.ids {
            let (began, url) =
                (Instant::now(), format!("{}/v1/payments/{id}/receipt", self.committee.url(0)));
            let Proof { proof } = http.get(url).send().await.unwrap().json().await.unwrap();
            times.push(began.elapsed());
            let network = &self.committee.sample.network;
            let verdict = ProofFile::decode(network, &proof.0).unwrap().verify(network).unwrap();
            assert!(matches!(verdict, Verdict::Confirmed(it) if it.id() == *id));
        }
        times.sort_unstable();
        println!("  an old receipt: {:.2?} at the median", times[times.len() / 2]);
    }

    fn show(&self, what: &str, took: Option<Duration>, cpu: f64) {
        let [payment, seal] = [self.payments, self.seals].map(|count| 1e6 * cpu / count as f64);
        let pace = |took: Duration| {
            let wall = took.as_secs_f64();
            format!("; {wall:.1} s, {:.1} times as fast as it happened", self.seconds as f64 / wall)
        };
        let pace = took.map(pace).unwrap_or_default();
        println!("  {what}: {cpu:.2} CPU-s, {payment:.1} µs a payment, {seal:.1} µs a seal{pace}");
    }
}

async fn status(committee: &Committee, archive: usize) -> Option<Status> {
    static HTTP: LazyLock<reqwest::Client> =
        LazyLock::new(|| reqwest::Client::builder().no_proxy().build().unwrap());
    HTTP.get(format!("{}/v1/status", committee.url(archive))).send().await.ok()?.json().await.ok()
}

fn holds(status: &Status, sealed: &[usize]) -> bool {
    status.validators.iter().zip(sealed).all(|(held, &sealed)| held.next.0 >= sealed as u64)
}

/// Puts the records back in their logs. The live ones come as far apart as they were sealed, and the others in lots, as fast as
/// the first archive takes them.
async fn replay(committee: &Committee, mut records: Vec<Record>) {
    let time = |record: &Record| record.seal.header.timestamp;
    records.sort_by_key(time);
    let live_from = time(records.last().unwrap()) - Duration::from_secs(setting("LIVE", 0));
    let (mut began, mut lot_from) = (None, time(&records[0]));
    for record in records {
        let SealHeader { validator, timestamp, .. } = record.seal.header;
        if began.is_none() && (timestamp > live_from || timestamp > lot_from + LOT) {
            let given = Vec::from_iter(committee.logs.iter().map(|log| log.lock().log.len()));
            while !status(committee, 0).await.is_some_and(|it| holds(&it, &given)) {
                tokio::time::sleep(POLL).await;
            }
            (began, lot_from) = ((timestamp > live_from).then(Instant::now), timestamp);
        }
        if let Some(wait) = began.and_then(|began| timestamp.since(lot_from).checked_sub(began.elapsed())) {
            tokio::time::sleep(wait).await;
        }
        committee.logs[validator.as_usize()].append(timestamp, |log, _| log.log.push(record));
    }
}

/// Random bytes do for the signatures of a payment that nobody asks about. An archive checks them only if it meets the bundle with few stamps.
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
