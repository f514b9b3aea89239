//! Measuring one bank, as a real process on a real network of this machine.

mod orders;
mod restore;
mod traffic;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use tallyline_bank::books::{Entry, Fact, Order};
use tallyline_devnet::{Devnet, NodeId, Plan, Processes, Role};
use tallyline_protocol::{
    Account, BankIndex, Domain, Format, Generation, Offset, PaymentId, PublicKey, Range, Timestamp,
};
use tallyline_service::{NodeConfig, client};
use tokio::net::TcpListener;

use crate::faults::proxy;
use crate::faults::schedule::Schedule;

const BANK: NodeId = NodeId { role: Role::Bank, index: 0 };
const READY_WITHIN: Duration = Duration::from_secs(600);

/// What to measure.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tallyline-lab bank --accounts 3600000")]
pub struct Args {
    /// Accounts that the bank has at the start. Their openings are written straight into its journal
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1000..))]
    accounts: u64,
    /// Further accounts to open and fund, while others are frozen one after another
    #[arg(long, default_value_t = 100_000)]
    openings: u64,
    /// Payments to its accounts that are made as fast as the network takes them, while it gives allowances
    #[arg(long, default_value_t = 1_000_000)]
    credits: u64,
    /// Pause the bank while they are made, so that it credits them from the archives' backlog
    #[arg(long)]
    backlog: bool,
    /// Added between the bank and the gateways
    #[arg(long, default_value_t = 60)]
    round_trip_ms: u64,
    /// Each has a witness, and both keep every payment on this disk
    #[arg(long, default_value_t = 1)]
    validators: usize,
    /// Give the bank this `backup`: an empty folder, or `s3://bucket/path`
    #[arg(long, value_name = "PLACE")]
    backup: Option<std::path::PathBuf>,
    /// At the end, empty both of its disks and time its restore. With --backup, it first waits for one
    #[arg(long)]
    lose_disks: bool,
}

/// Rates are for one second.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    rebuild_s: f64,
    opened_and_funded: u64,
    freezes: usize,
    freeze_p50_ms: u128,
    freeze_max_ms: u128,
    allowances: u64,
    cpu_us_per_allowance: f64,
    credits: u64,
    /// From the last receipt to the last credit.
    credit_lag_ms: u128,
    allowances_beside_credits: u64,
    peak_rss_mib: u64,
    restart_after_kill_s: f64,
    restore: Option<restore::Report>,
}

struct Bench {
    devnet: Devnet,
    processes: Processes,
    http: reqwest::Client,
    url: String,
    token: String,
    report: Report,
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:#.1?}")
    }
}

/// Nobody has its key, since it only receives.
fn account(number: u64) -> Account {
    Account { bank: BankIndex(0), key: PublicKey(Domain::Terms.hash(&number).0) }
}

pub async fn run(args: Args) -> Result<Report> {
    let folder = tempfile::tempdir()?;
    let mut plan = Plan { validators: args.validators, banks: 1, key_only_banks: 1, ..Plan::default() };
    plan.tuning.insert(Role::Bank, toml::toml! { [http] requests_per_second = 0 });
    let devnet = Devnet::create(&folder, &plan)?;
    let node = devnet.node(BANK).context("there is a bank")?.clone();
    prepare(&devnet, &node.config, &args).await?;
    let (mut processes, token, began) =
        (Processes::new(crate::nodes::tallyline()?)?, devnet.operator_token(0)?, Instant::now());
    processes.create_logs(devnet.nodes())?;
    devnet.nodes().iter().try_for_each(|node| processes.start(node))?;
    processes.wait_ready(READY_WITHIN).await?;
    let report = Report { rebuild_s: began.elapsed().as_secs_f64(), ..Report::default() };
    let mut bench = Bench { devnet, processes, http: client::new()?, url: node.http, token, report };

    let mut money = bench.count_the_money().await?;
    money += bench.open_and_fund(args.accounts..args.accounts + args.openings).await?;
    let live = bench.report.freezes as u64..args.accounts;
    bench.give_allowances(live.clone()).await?;
    // The first accounts are only in the journal, so a bank that is restored from the archives would not know them.
    let live = if args.lose_disks { args.accounts..args.accounts + args.openings } else { live };
    money += bench.credit(live, args.credits, args.backlog).await?;
    bench.report.peak_rss_mib = bench.peak_rss_mib()?;
    bench.processes.kill(BANK)?;
    let killed = Instant::now();
    bench.processes.restart(BANK)?;
    bench.processes.wait_ready(READY_WITHIN).await?;
    bench.report.restart_after_kill_s = killed.elapsed().as_secs_f64();
    bench.expect_money(money).await?;
    if args.lose_disks {
        bench.report.restore = Some(bench.restore(&tallyline_bank::Config::load(&node.config)?).await?);
        bench.expect_money(money).await?;
    }
    Ok(bench.report)
}

/// Gives the bank its accounts, and a network file in which the gateways are further away.
async fn prepare(devnet: &Devnet, file: &std::path::Path, args: &Args) -> Result<()> {
    let (mut config, mut network) = (tallyline_bank::Config::load(file)?, devnet.network().file().clone());
    for gateway in &mut network.gateways {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let near = std::mem::replace(&mut gateway.address, listener.local_addr()?.to_string());
        let delay = Schedule::always_slow(args.round_trip_ms);
        tokio::spawn(proxy::serve(listener, near.parse()?, Arc::new(delay)));
    }
    (config.backup, config.backup_every_s) = (args.backup.clone(), 5.try_into().ok());
    if let Some(folder) = config.backup_folder() {
        std::fs::write(folder.join("mounted"), "")?;
    }
    config.network = devnet.dir().join("distant.toml");
    std::fs::write(&config.network, toml::to_string(&network)?)?;
    std::fs::write(file, toml::to_string(&config)?)?;

    let opening = |number| {
        let (account, time) = (account(number), Timestamp(number));
        Fact::Confirmed(Entry {
            id: PaymentId(account.key.0),
            format: Format::Two,
            issued_at: time,
            timestamp: time,
            payer: Account::treasury(account.bank),
            payee: Account::orders(account.bank),
            range: Range { start: Offset(number), end: Offset(number + 1) },
            reference: Order::Open { account: account.key, paid_before: None, paid_back_until: None }
                .reference(),
            generation: Generation(0),
            by_bank: true,
            effect: Default::default(),
        })
    };
    let folders = [config.mirror, config.data.join("orders")];
    let mut journal = tallyline_bank::Journal::open(folders, (devnet.network().id(), BankIndex(0)))?;
    for first in (0..args.accounts).step_by(1 << 16) {
        journal.append(
            &(first..args.accounts.min(first + (1 << 16))).into_par_iter().map(opening).collect::<Vec<_>>(),
        )?;
    }
    Ok(())
}

impl Bench {
    async fn expect_money(&self, money: u128) -> Result<()> {
        let counted = self.count_the_money().await?;
        ensure!(counted == money, "the balances come to {counted}, and should to {money}");
        Ok(())
    }

    fn pid(&self) -> Result<u32> {
        self.processes.pid(BANK).context("the bank has stopped")
    }

    fn peak_rss_mib(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid()?))?;
        Ok(number_after(&status, "VmHWM:")? >> 10)
    }
}

fn number_after(text: &str, label: &str) -> Result<u64> {
    let word = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(word.with_context(|| format!("no line begins with {label}"))?.parse()?)
}
