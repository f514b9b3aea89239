//! The payee's half at the peak: `cargo bench --bench delivery -- --help`. Linux only.
//!
//! Delivery nodes and archives are real processes. The 150 validators and the gateways are scripted: they sign real votes and
//! seals for whatever they are given. Tills are real [`tallyline_wallet::Watch`]es with two connections each. Banks read their
//! streams and their archives' ids, and keep no books. On their own machines they would check signatures on 60 cores in all.
//! Here each process checks every certificate before the run, and during it compares the bytes, and checks paths and quorums.
//!
//! A delay runs from the moment at which a gateway has a bundle's receipts for its payers, until the payee has verified its
//! own. Every payment must come exactly once.

mod banks;
mod load;
mod payees;
mod tls;

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::process::Pid;
use tallyline_devnet::{Devnet, Plan, Probe, Processes, Role};
use tallyline_protocol::{Parcel, random, wire};

use crate::load::Load;
use crate::payees::Tally;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each has two sockets, and up to one more for each archive.
const TILLS_IN_A_PROCESS: usize = 3750;
/// The file with every certificate of the run.
const VOTES: &str = "votes";

#[derive(Clone, Parser)]
struct Options {
    /// Payments a second
    #[arg(long, default_value_t = 120_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Bundles a second, from all gateways together
    #[arg(long, default_value_t = 1000)]
    bundles: u64,
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    #[arg(long, default_value_t = 1)]
    archives: usize,
    /// Shops, each with a till. A few are far busier than the rest
    #[arg(long, default_value_t = 30_000)]
    tills: usize,
    /// How many of the 150 banks listen: all or none
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    banks: bool,
    /// Also run these banks as real processes, which check every signature and keep books. Bank 0 has a fifth of the accounts, and
    /// bank 30 an average share
    #[arg(long, value_delimiter = ',')]
    real_banks: Vec<usize>,
    /// The percentage of bundles that gateways keep from the delivery nodes
    #[arg(long, default_value_t = 0)]
    hidden: u64,
    /// What happens to the first node a third of the way through. A stall is a pause of half a second. A node that stutters
    /// is frozen for two fifths of the time from then on, for up to 120 ms at once, as on a crowded host. One that starves runs
    /// for 5 ms in each 50. One that hides sends its
    /// clients nothing from the start, and seems well to the other nodes
    #[arg(long, value_parser = ["kill", "pause", "stall", "stutter", "starve", "hide"])]
    fault: Option<String>,
    /// So many nodes stutter or starve together
    #[arg(long, default_value_t = 1)]
    slow_nodes: usize,
    /// The nodes serve HTTPS
    #[arg(long)]
    tls: bool,
    #[arg(long, hide = true)]
    tls_files: Option<PathBuf>,
    /// How long to wait for the last payments
    #[arg(long, default_value_t = 20)]
    patience_s: u64,
    /// Hold each delivery node to cores of its own, from this one on, and all else to those below it
    #[arg(long)]
    pin_from: Option<usize>,
    /// How many each
    #[arg(long, default_value_t = 4)]
    node_cores: usize,
    #[arg(long, hide = true)]
    bench: bool,
    /// In a child: the network's folder, and the first of its tills, or nothing for the banks
    #[arg(long, hide = true)]
    child_of: Option<PathBuf>,
    #[arg(long, hide = true)]
    first_till: Option<usize>,
}

/// A process of tills or banks. It answers an empty line with its tally.
struct Payees(Child, BufReader<ChildStdout>);

/// Each process of tills reaches the nodes at an address of its own. Real tills have their own addresses, and beyond 14,000
/// connections between one pair, Linux spends milliseconds on finding each a port.
fn loopback(process: usize) -> String {
    format!("127.0.0.{}", process + 1)
}

fn main() {
    tallyline_service::raise_descriptor_limit();
    let options = Options::parse();
    if options.tls && options.tls_files.is_none() {
        return tls::run_trusting();
    }
    if let (Some(first), None) = (options.pin_from, &options.child_of) {
        pin(rustix::process::getpid(), 0..first);
    }
    // One process has all the banks.
    let threads = if options.child_of.is_some() && options.first_till.is_none() { 8 } else { 4 };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap();
    match &options.child_of {
        Some(dir) => runtime.block_on(payees::run(dir, &options)),
        None => runtime.block_on(run(&options)),
    }
    runtime.shutdown_background();
}

async fn run(options: &Options) {
    let (folder, limits) = (tempfile::tempdir().unwrap(), toml::toml! { http.requests_per_second = 0 });
    let mut of_nodes = limits.clone();
    let http = of_nodes["http"].as_table_mut().unwrap();
    http.extend(options.tls_files.as_deref().map(|files| ("tls".to_owned(), tls::setting(files))));
    let plan = Plan {
        validators: 150,
        gateways: load::GATEWAYS,
        archives: options.archives,
        delivery: options.nodes,
        banks: load::BANKS.into(),
        key_only_banks: 0,
        tuning: [(Role::Archive, limits), (Role::Delivery, of_nodes)].into(),
        ..Plan::default()
    };
    let devnet = Devnet::create(&folder, &plan).unwrap();
    let load = Load::start(&devnet, options).await;
    let mut processes = Processes::new(env!("CARGO_BIN_EXE_tallyline")).unwrap();
    let of_role = |role| devnet.nodes().iter().filter(move |node| node.id.role == role);
    let nodes = Vec::from_iter(of_role(Role::Delivery).cloned());
    for node in &nodes {
        let config = std::fs::read_to_string(&node.config).unwrap();
        std::fs::write(&node.config, config.replace(&loopback(0), "0.0.0.0")).unwrap();
    }
    of_role(Role::Archive).chain(&nodes).for_each(|node| processes.start(node).unwrap());
    processes.wait_ready(Duration::from_secs(60)).await.unwrap();
    let real_banks =
        Vec::from_iter(options.real_banks.iter().map(|&bank| devnet.node(Role::Bank.node(bank)).unwrap()));
    banks::prepare(&devnet, &real_banks).await;
    real_banks.iter().for_each(|bank| processes.start(bank).unwrap());
    processes.wait_ready(Duration::from_secs(60)).await.unwrap();
    for (node, first) in
        (0..options.nodes).filter_map(|node| Some((node, options.pin_from? + options.node_cores * node)))
    {
        pin(
            Pid::from_raw(processes.pid(Role::Delivery.node(node)).unwrap() as i32).unwrap(),
            first..first + options.node_cores,
        );
    }
    let start = |first| Payees::start(&devnet, first);
    let mut tills = Vec::from_iter((0..options.tills).step_by(TILLS_IN_A_PROCESS).map(Some).map(start));
    let mut banks = Vec::from_iter(options.banks.then(|| start(None)));

    let prepared = load.prepare(tills.len() + banks.len());
    let first_of = |(_, parcel): &(_, Parcel)| Parcel {
        certificates: parcel.certificates.clone(),
        payments: parcel.payments[..1].to_vec(),
    };
    std::fs::write(
        devnet.dir().join(VOTES),
        wire::encode(&Vec::from_iter(prepared.iter().flatten().map(first_of))),
    )
    .unwrap();
    tills.iter_mut().chain(&mut banks).for_each(|payees| payees.say(VOTES));
    tills.iter_mut().chain(&mut banks).for_each(|payees| drop(payees.tally()));
    load::sleep_until(prepared[0][0].0.payments()[0].terms.issued_at);

    let mut meters = Vec::from_iter(processes.pids().map(|(node, pid)| (node.to_string(), vec![pid], 0.0)));
    meters.push(("tills".to_owned(), tills.iter().map(|it| it.0.id()).collect(), 0.0));
    meters.push(("banks".to_owned(), banks.iter().map(|it| it.0.id()).collect(), 0.0));
    meters.push(("load".to_owned(), vec![std::process::id()], 0.0));
    meters.iter_mut().for_each(|(_, pids, before)| *before = cpu_seconds(pids));
    let (began, paying) = (Instant::now(), tokio::task::spawn_blocking(move || load.pay(prepared)));
    tokio::time::sleep(Duration::from_secs(options.seconds) / 3).await;
    match options.fault.as_deref() {
        Some("kill") => processes.kill(Role::Delivery.node(0)).unwrap(),
        None | Some("hide") => {}
        Some(_) => processes.pause(Role::Delivery.node(0)).unwrap(),
    }
    if options.fault.as_deref() == Some("stall") {
        tokio::time::sleep(Duration::from_millis(500)).await;
        processes.resume(Role::Delivery.node(0)).unwrap();
    }
    while matches!(options.fault.as_deref(), Some("stutter" | "starve")) && !paying.is_finished() {
        let starves = options.fault.as_deref() == Some("starve");
        let [frozen, running] =
            if starves { [45, 5] } else { [120, 180].map(|most| random::within(0..most)) };
        let slow = || (0..options.slow_nodes).map(|node| Role::Delivery.node(node));
        slow().for_each(|node| processes.pause(node).unwrap());
        tokio::time::sleep(Duration::from_millis(frozen)).await;
        slow().for_each(|node| processes.resume(node).unwrap());
        tokio::time::sleep(Duration::from_millis(running)).await;
    }
    let (to_tills, to_banks) = paying.await.unwrap();
    let used = Vec::from_iter(
        meters.iter().map(|(_, pids, before)| (cpu_seconds(pids) - before) / began.elapsed().as_secs_f64()),
    );

    let give_up_at = Instant::now() + Duration::from_secs(options.patience_s);
    for (name, payees, sent) in [("tills", &mut tills, &to_tills), ("banks", &mut banks, &to_banks)] {
        let mut gather = || payees.iter_mut().map(Payees::tally).reduce(Tally::add);
        while gather().is_some_and(|it| it.count < sent.count) && Instant::now() < give_up_at {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        if let Some(heard) = gather() {
            let is_exact = (heard.count, heard.sum_of_ids) == (sent.count, sent.sum_of_ids);
            let verdict = if is_exact {
                "each once"
            } else if heard.count < sent.count {
                "THE REST NOT YET"
            } else {
                "NOT EACH ONCE"
            };
            println!(
                "{name}: {} of {} after {:.1?}, {verdict}; {heard}",
                heard.count,
                sent.count,
                began.elapsed()
            );
        }
    }
    for bank in real_banks {
        println!("{}: {}", bank.id, banks::credits_of(&bank.http).await);
    }
    println!("of which the scripted gateways were late: {to_tills}");
    let all: f64 = used.iter().sum();
    let cores = meters
        .iter()
        .zip(used)
        .map(|((name, pids, _), cores)| format!("{name} {cores:.2} ({} MiB)", peak_mib(pids)));
    println!("cores: {all:.1} in all, {}", Vec::from_iter(cores).join(", "));
    for node in nodes.first().into_iter().chain(nodes.last()) {
        let metrics = Probe::new().metrics(&node.http).await.unwrap_or_default();
        println!(
            "{}: {}",
            node.id,
            Vec::from_iter(metrics.lines().filter_map(|it| {
                it.strip_prefix("tallyline_delivery_").filter(|it| !it.contains("_bucket"))
            }))
            .join(", ")
        );
    }
}

impl Payees {
    /// Returns once they all listen.
    fn start(devnet: &Devnet, first_till: Option<usize>) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(std::env::args().skip(1)).arg("--child-of").arg(devnet.dir());
        command.args(first_till.map(|first| format!("--first-till={first}")));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        let mut payees = Self(child, answers);
        payees.tally();
        payees
    }

    fn say(&mut self, line: &str) {
        writeln!(self.0.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    fn tally(&mut self) -> Tally {
        self.say("");
        serde_json::from_str(&(&mut self.1).lines().next().unwrap().unwrap()).unwrap()
    }
}

impl Drop for Payees {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn pin(pid: Pid, cores: std::ops::Range<usize>) {
    let arguments = ["-apc".to_owned(), format!("{}-{}", cores.start, cores.end - 1), pid.to_string()];
    assert!(Command::new("taskset").args(arguments).output().unwrap().status.success());
}

fn cpu_seconds(pids: &[u32]) -> f64 {
    let of_one = |pid| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        stat.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>()
    };
    pids.iter().map(of_one).sum::<f64>() / 100.0
}

fn peak_mib(pids: &[u32]) -> u64 {
    let of_one = |pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    pids.iter().filter_map(of_one).sum::<u64>() >> 10
}
