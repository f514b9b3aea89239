//! `overdue`: an outage that spans the deadlines of payments which some validators have already stamped.
//!
//! Gateways pass on few payments without a quorum, so the lab takes their place during the outage. Nobody sends those payments
//! again, and only the archives can end them.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::Serialize;
use tallyline_devnet::{Devnet, Node, Processes, Role};
use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, PROMISED, Timestamp};
use tallyline_service::Shutdown;

use super::options::{LoadOptions, NetworkOptions, signer};
use crate::clock::{self, parse_seconds};
use crate::fleet::Fleet;
use crate::history::Writer;
use crate::nodes::{self, archives};
use crate::press::{self, Bundles};
use crate::report::{Part, Report};
use crate::usage::Usage;
use crate::workload::Shard;

const START_PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);

const EXAMPLES: &str = "\
Examples:
  tallyline-lab overdue --validators 6 --stampers 4 --rate 10000 --seconds 30
  tallyline-lab overdue --validators 6 --stampers 2 --payments 100000 --outage-s 10 --rate 1000 --seconds 10

The load is of new payments, and begins a second after the validators and gateways are started again.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How many payments are stamped during the outage
    #[arg(long, default_value_t = 1_000_000)]
    payments: u64,
    /// How many validators stay up and stamp them, which decides how they end
    #[arg(long)]
    stampers: usize,
    /// How long those payments live, and so the outage lasts. They must be signed and stamped in that time
    #[arg(long, default_value = "25", value_parser = parse_seconds)]
    outage_s: Duration,
    /// How many payments a bundle has
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..=MAX_BUNDLE_PAYMENTS as i64))]
    bundle_payments: u16,
    /// Keep the nodes' logs and data in this folder
    #[arg(long)]
    keep: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(Serialize)]
struct Ended {
    overdue: u64,
    /// As the first archive counts them in the end.
    dead: u64,
    /// For each archive, from when the validators were started again until it had ended them all.
    ended_after_ms: Vec<Option<u128>>,
    /// Over the longest of those times.
    ended_per_s: Option<f64>,
    /// Whether every archive has ended exactly those and the new payments, and holds no evidence.
    archives_agree: bool,
    new_payments: Report,
}

pub async fn run(args: Args, json: bool) -> Result<bool> {
    let folder = tempfile::tempdir()?;
    let devnet = Devnet::create(args.keep.as_deref().unwrap_or(folder.path()), &args.network.plan(|_| 0)?)?;
    let quorum = devnet.network().quorum().size();
    ensure!(
        (1..quorum).contains(&args.stampers),
        Usage(format!("--stampers must be from 1 to {}", quorum - 1))
    );
    let mut processes = Processes::new(nodes::tallyline()?)?;
    let ended = Shutdown::on_signals()?.until(experiment(&args, &devnet, &mut processes)).await;
    let ended = ended.context("interrupted")??;
    super::print(&ended, json)?;
    Ok(ended.archives_agree && ended.new_payments.is_success())
}

async fn experiment(args: &Args, devnet: &Devnet, processes: &mut Processes) -> Result<Ended> {
    let (network, keys, load) = (devnet.network(), devnet.dir().join("keys"), &args.load);
    let of_role = |role| devnet.nodes().iter().filter(move |node| node.id.role == role);
    processes.create_logs(devnet.nodes())?;
    devnet.nodes().iter().try_for_each(|node| processes.start(node))?;
    processes.wait_ready(START_PATIENCE).await?;
    let away: Vec<_> = of_role(Role::Validator).skip(args.stampers).chain(of_role(Role::Gateway)).collect();
    away.iter().try_for_each(|node| processes.kill(node.id))?;

    let back_at = clock::next_second(clock::now() + args.outage_s + POLL);
    let late_signer = signer(network, &keys, !load.seed)?.within(args.outage_s);
    let bundles =
        Bundles::sign(network, load.at_once(args.payments)?, &late_signer, args.bundle_payments.into());
    try_join_all((0..args.stampers).map(|validator| press::stamp(devnet, validator, &bundles))).await?;
    let (workload, signer) = (load.workload(Shard::WHOLE)?, signer(network, &keys, load.seed)?);
    let (rate, duration, options) =
        (workload.rate(), workload.duration, load.fleet_options(None, signer.passes()));
    let presigned = load.presign(workload, signer, Some(back_at + PROMISED))?;
    ensure!(clock::now() < back_at, "stamping took longer than --outage-s");
    clock::sleep_until(back_at).await;
    away.iter().try_for_each(|node| processes.restart(node.id))?;

    // An archive's counts include the new payments. It is taken to have those that were due a second ago.
    let (overdue, give_up_at) = (bundles.payments_from(Duration::ZERO), back_at + duration + load.patience_s);
    let expected = |now: Timestamp| {
        overdue + (now.since(back_at + 2 * PROMISED).min(duration).as_secs_f64() * rate) as u64
    };
    let pay = async {
        let fleet = Fleet::connect(network, Shard::WHOLE, options, None).await?;
        fleet.pay(presigned, duration + load.patience_s, Writer::create(None)?).await
    };
    let watch =
        try_join_all(of_role(Role::Archive).map(|archive| time_to_end(archive, &expected, give_up_at)));
    let ((paid, _), ended_at) = tokio::try_join!(pay, watch)?;

    let all = overdue + paid.tally.honest_confirmed;
    try_join_all(of_role(Role::Archive).map(|archive| time_to_end(archive, |_| all, give_up_at))).await?;
    let client = archives::client()?;
    let statuses =
        try_join_all(of_role(Role::Archive).map(|archive| archives::status(&client, archive))).await?;
    let dead = statuses.first().map_or(0, |first| first.dead);
    let longest = ended_at.iter().copied().collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max());
    Ok(Ended {
        overdue,
        dead,
        ended_after_ms: ended_at.iter().map(|at| at.map(|at| at.since(back_at).as_millis())).collect(),
        ended_per_s: longest.map(|at| overdue as f64 / at.since(back_at).as_secs_f64()),
        archives_agree: statuses.iter().all(|it| {
            (it.confirmed + it.dead, it.dead) == (all, dead)
                && it.validators.iter().all(|log| log.evidence.is_empty())
        }),
        new_payments: Report::merge(&[Part::Paid(Box::new(paid))], None),
    })
}

/// When an archive first has as many ended payments as are `expected` by then.
async fn time_to_end(
    archive: &Node,
    expected: impl Fn(Timestamp) -> u64,
    give_up_at: Timestamp,
) -> Result<Option<Timestamp>> {
    let client = archives::client()?;
    while clock::now() < give_up_at {
        let (status, now) = (archives::status(&client, archive).await?, clock::now());
        if status.confirmed + status.dead >= expected(now) {
            return Ok(Some(now));
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(None)
}

impl fmt::Display for Ended {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { overdue, dead, ended_after_ms, ended_per_s, archives_agree, new_payments } = self;
        match ended_per_s {
            Some(rate) => {
                write!(f, "{overdue} overdue payments ended at {rate:.0} a second, {dead} of them dead")?
            }
            None => write!(f, "some archive did not end all {overdue} overdue payments")?,
        }
        writeln!(
            f,
            "; archives took {ended_after_ms:?} ms, and {}",
            if *archives_agree { "agree" } else { "DISAGREE" }
        )?;
        write!(f, "New payments meanwhile:\n{new_payments}")
    }
}
