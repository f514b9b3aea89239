//! `tallyline devnet`: a funded local network in the foreground.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tallyline_devnet::{Devnet, Error, Manifest, Node, Plan, Processes, Role};
use tallyline_service::Shutdown;
use tallyline_store::{DataFolder, FolderLock};

use super::network::Limit;
use crate::exit::Usage;

/// Long, because a resumed network may have much to catch up on, and a node that fails is noticed at once.
const READY_WITHIN: Duration = Duration::from_secs(600);
/// Once a node has failed, others may be waiting for it, and would never be ready.
const READY_AFTER_FAILURE_WITHIN: Duration = Duration::from_secs(20);
const REAP_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline devnet --dir net
  tallyline devnet --dir big --validators 31 --gateways 4 --base-port 20000

Once ready it writes DIR/devnet.json, with each node's pid, command line and URL. A node that dies stays dead.")]
pub struct Args {
    /// The network's folder; one that holds a devnet is resumed
    #[arg(long)]
    dir: PathBuf,
    /// How many validators, each with a witness [default: 6]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    validators: Option<u16>,
    /// How many gateways [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=1024))]
    gateways: Option<u16>,
    /// How many delivery nodes; with none, tills and banks hear from the archives [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=1024))]
    deliveries: Option<u16>,
    /// Close it to strangers, as a real network is. To read everything, give `--keys DIR/keys/auditor.key`
    #[arg(long)]
    private: bool,
    #[command(flatten)]
    times: super::network::TimeArgs,
    /// What each bank's customers may pay to other banks in an hour, in minor units [default: none]
    #[arg(long, value_name = "N|none")]
    outflow_an_hour: Option<Limit>,
    /// The first port to use; each node takes three [default: a free stretch]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
}

impl Args {
    fn applied_to(&self, plan: Plan) -> Plan {
        Plan {
            validators: self.validators.map_or(plan.validators, usize::from),
            gateways: self.gateways.map_or(plan.gateways, usize::from),
            delivery: self.deliveries.map_or(plan.delivery, usize::from),
            closed: self.private || plan.closed,
            times: self.times.applied_to(plan.times),
            outflow_an_hour: self.outflow_an_hour.map_or(plan.outflow_an_hour, |it| it.0),
            base_port: self.base_port.or(plan.base_port),
            ..plan
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let shutdown = Shutdown::on_signals()?;
    let _lock = lock(&args.dir)?;
    DataFolder::Devnet.claim(&args.dir)?;
    let mut processes = Processes::new(std::env::current_exe()?)?;
    let is_resumed = Devnet::exists(&args.dir);
    let devnet = if is_resumed {
        resume(&args)?
    } else {
        create(&args.dir, &args.applied_to(Plan::default()), &processes)?
    };
    let outcome = shutdown.until(supervise(&devnet, &mut processes, is_resumed)).await;
    forget_manifest(devnet.dir());
    eprintln!("Stopping.");
    for node in processes.stop().await {
        eprintln!("{node} did not stop cleanly.");
    }
    outcome.unwrap_or(Ok(()))
}

/// Lays out a new devnet, with empty logs and funded wallets.
pub fn create(dir: &Path, plan: &Plan, processes: &Processes) -> Result<Devnet> {
    let devnet = Devnet::create(dir, plan)?;
    processes.create_logs(devnet.nodes())?;
    Ok(devnet)
}

/// Starts every node and waits until all are ready.
pub async fn start(devnet: &Devnet, processes: &mut Processes) -> Result<()> {
    devnet.nodes().iter().try_for_each(|node| processes.start(node))?;
    Ok(processes.wait_ready(READY_WITHIN).await?)
}

fn resume(args: &Args) -> Result<Devnet> {
    forget_manifest(&args.dir);
    let devnet = Devnet::open(&args.dir)?;
    let plan @ Plan { validators, gateways, delivery, base_port, closed, .. } = devnet.plan();
    if args.applied_to(plan.clone()) != *plan {
        let (dir, base_port) = (args.dir.display(), base_port.unwrap_or_default());
        let private = if *closed { " --private" } else { "" };
        let made_with = format!(
            "--validators {validators} --gateways {gateways} --deliveries {delivery} --base-port {base_port}{private} --outflow-an-hour {}",
            Limit(plan.outflow_an_hour)
        );
        bail!(Usage(format!("{dir} was made with {made_with}; resume it as it is, or use a new folder")));
    }
    Ok(devnet)
}

/// Starts these nodes, and goes on without those that fail: the network is built to. It lists them all.
pub async fn start_survivors(
    mut nodes: impl Iterator<Item = &Node>,
    processes: &mut Processes,
) -> Result<Manifest> {
    nodes.try_for_each(|node| processes.start(node))?;
    let (manifest, mut patience) = (processes.manifest(), READY_WITHIN);
    loop {
        match processes.wait_ready(patience).await {
            Err(error @ Error::Exited { .. }) if processes.pids().next().is_some() => {
                eprintln!("{error}\nGoing on without it. Its argv in devnet.json starts it again.");
                patience = READY_AFTER_FAILURE_WITHIN;
            }
            Err(error @ Error::NotReady { .. }) if patience == READY_AFTER_FAILURE_WITHIN => {
                eprintln!("{error}\nGoing on all the same.");
                return Ok(manifest);
            }
            outcome => return Ok(outcome.map(|()| manifest)?),
        }
    }
}

/// Ends only if the network fails to start.
async fn supervise(devnet: &Devnet, processes: &mut Processes, is_resumed: bool) -> Result<()> {
    eprintln!("Starting {} processes.", devnet.nodes().len());
    let manifest = if is_resumed {
        start_survivors(devnet.nodes().iter(), processes).await?
    } else {
        start(devnet, processes).await.map(|()| processes.manifest())?
    };
    manifest.save(devnet.dir())?;
    introduce(devnet);
    loop {
        tokio::time::sleep(REAP_EVERY).await;
        for (node, status) in processes.reap() {
            eprintln!("{node} ended with {status}. Its argv in devnet.json starts it again.");
        }
    }
}

fn introduce(devnet: &Devnet) {
    let (quorum, dir) = (devnet.network().quorum(), devnet.dir().display());
    eprintln!("Ready: {} validators, of which {} confirm a payment.", quorum.validators(), quorum.size());
    for (label, role) in [
        ("Gateway", Role::Gateway),
        ("Archive", Role::Archive),
        ("Delivery", Role::Delivery),
        ("Bank", Role::Bank),
    ] {
        if let Some(node) = devnet.node(role.node(0)) {
            eprintln!("  {label:<10}{}", node.http);
        }
    }
    eprintln!("            Each describes its API at /openapi.json. The archive's page is the explorer.");
    eprintln!("  Logs      {dir}/logs");
    eprintln!("  Try       tallyline pay --dir {dir} --from alice --to bob --amount 100");
    eprintln!("Ctrl-C stops it.");
}

fn lock(dir: &Path) -> Result<FolderLock> {
    match FolderLock::acquire(dir) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            bail!("a devnet is already running in {}", dir.display())
        }
        locked => locked.with_context(|| format!("cannot use {}", dir.display())),
    }
}

/// Scripts take the manifest to mean "ready", and its pids to be ours.
fn forget_manifest(dir: &Path) {
    let _absent = fs::remove_file(Manifest::path(dir));
}
