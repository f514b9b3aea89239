//! `run`: a whole experiment on this machine.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tallyline_devnet::{Devnet, Plan, Role};
use tallyline_service::Shutdown;

use super::options::{BANKS, LoadOptions, NetworkOptions};
use super::payers::Funded;
use crate::faults::Faults;
use crate::flood::{self, Flood, Forgeries};
use crate::nodes::confinement::Confinement;
use crate::nodes::driver::Driver;
use crate::nodes::{Site, archives, certificates};
use crate::payee::Goal;
use crate::payee::readers::Readers;
use crate::report::{Part, Report};
use crate::scheme::Bookkeeper;
use crate::usage::Usage;
use crate::workload::{Shard, Workload};
use crate::{check, clock};

const START_PATIENCE: Duration = Duration::from_secs(120);
/// A fault that would end later than this after the load is taken to last for ever.
const FAULTS_OUTLAST_LOAD_BY: Duration = Duration::from_secs(60);
const PAYMENTS_A_GATEWAY: f64 = 30_000.0;
/// A till has two streams, and many machines let a process have no more than 20,000 open files.
const TILLS_A_DELIVERY_NODE: usize = 4000;
/// All validators and witnesses share one disk here, which can sync only so often.
const SEALS_A_SECOND_IN_ALL: u64 = 4000;

const EXAMPLES: &str = r#"Examples:
  tallyline-lab run --validators 11 --rate 20000 --seconds 20 --json
  tallyline-lab run --validators 6 --rate 5000 --seconds 10 --whole-scheme --banks 4 --tills 2000
  tallyline-lab run --validators 6 --rate 200 --seconds 20 --real-clients --tills 100
  tallyline-lab run --validators 6 --rate 5000 --seconds 10 --shape hot-payer
  tallyline-lab run --validators 6 --rate 5000 --seconds 10 --flood forged-links
  tallyline-lab run --validators 11 --rate 500 --seconds 10 --mischief-percent 5 --split-percent 30,50
  echo '[{"at_s": 2, "for_s": 3, "kind": "power_loss", "validators": [0]}]' > faults.json
  tallyline-lab run --validators 6 --rate 1000 --seconds 10 --faults faults.json --history seen

Kinds of fault: pause, kill, reboot, power_loss, old_disk (snapshot_at_s), empty_disk, cut, slow (delay_ms),
slow_disk (delay_ms), skew, backdate and postdate (offset_ms), equivocate, deny, withhold, kill_entry_point (entry_points).
Pause, kill, reboot, power_loss, old_disk and empty_disk also take "entry_points", "witnesses", "archives", "banks" and "deliveries"."#;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A JSON list of faults
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Flood the nodes for as long as the load lasts
    #[arg(long, value_enum, value_name = "KIND")]
    flood: Option<flood::Kind>,
    /// Set no more than this many attackers on each node
    #[arg(long, value_name = "COUNT", requires = "flood")]
    attackers: Option<usize>,
    /// Give all nodes of this role one core between them, and everything else the other cores
    #[arg(long, value_name = "ROLE", value_parser = crate::nodes::placement::role)]
    confine: Option<tallyline_devnet::Role>,
    /// How many full readers follow, each a process
    #[arg(long, default_value_t = 2)]
    readers: usize,
    /// Make the run's folder in this one [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the run's folder, with the nodes' logs and data
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    load: LoadOptions,
}

pub async fn run(mut args: Args, json: bool) -> Result<bool> {
    let faults = Faults::load(args.faults.as_deref())?;
    let workload = args.load.workload(Shard::WHOLE)?;
    let plan = plan(&mut args.network, &faults, &workload, &args.load)?;
    if let Some(history) = args.load.history.as_deref().filter(|history| check::is_history(history)) {
        bail!(Usage::in_file(history, "holds a history already"));
    }
    let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)?;
    let folder =
        tempfile::Builder::new().prefix("tallyline-lab-").disable_cleanup(args.keep).tempdir_in(parent)?;
    let history = args.load.history.clone().or((!args.load.no_check).then(|| folder.path().join("history")));

    eprintln!("starting {} processes in {}", plan.nodes().count(), folder.path().display());
    let devnet = Devnet::create(folder.path(), &plan)?;
    certificates::issue(&devnet)?;
    let confinement = args.confine.map(Confinement::begin).transpose()?;
    let site = Site::start(devnet.clone(), devnet.nodes().to_vec(), &faults, &BTreeMap::new(), confinement)?;
    let mut parts = Vec::new();
    let experiment = experiment(&args, &site, &faults, workload, history.as_deref(), &mut parts);
    let outcome = Shutdown::on_signals()?.until(experiment).await;
    let hosted = site.stop().await;
    parts.push(Part::Hosted(hosted));
    if let Err(error) = outcome.context("interrupted").flatten() {
        if parts.iter().any(|part| part.paid().is_some()) {
            super::print(&Report::merge(&parts, None), json)?;
        }
        return Err(error);
    }

    let verdict = history.map(|history| check::check(&history, false)).transpose()?;
    let report = Report::merge(&parts, verdict);
    if json {
        eprintln!("{report}");
    }
    super::print(&report, json)?;
    Ok(report.is_success())
}

fn plan(
    network: &mut NetworkOptions,
    faults: &Faults,
    workload: &Workload,
    load: &LoadOptions,
) -> Result<Plan, Usage> {
    const SEAL_INTERVAL: &str = "validator.tuning.seal_interval_ms";
    let seal_interval_ms = u64::from(network.validators) * 1000 / SEALS_A_SECOND_IN_ALL;
    if seal_interval_ms > tallyline_validator::Tuning::default().seal_interval_ms
        && network.set_by_default(SEAL_INTERVAL, seal_interval_ms)
    {
        eprintln!("so many validators share one disk that each seals only every {seal_interval_ms} ms");
    }
    // Each validator would otherwise take the whole machine for its own. With no more than its share, it would queue beside idle cores.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = tallyline_validator::Tuning::threads_for(2 * cores / usize::from(network.validators));
    network.set_by_default("validator.tuning.verify_threads", threads);
    if load.real_clients {
        network.suit_real_clients();
    }
    let plan = network.plan(|role| match role {
        Role::Gateway => (2 + (workload.rate() / PAYMENTS_A_GATEWAY) as usize).max(faults.needed(role) + 1),
        Role::Delivery if load.whole_scheme => {
            (2 + load.tills / TILLS_A_DELIVERY_NODE).max(faults.needed(role))
        }
        Role::Bank if load.whole_scheme => BANKS.max(faults.needed(role)),
        _ => faults.needed(role),
    })?;
    faults.check_targets(&plan).map(|()| plan)
}

/// Adds to `parts` as it goes, so that a failure after the load loses none of its figures.
async fn experiment(
    args: &Args,
    site: &Arc<Site>,
    faults: &Faults,
    workload: Workload,
    history: Option<&Path>,
    parts: &mut Vec<Part>,
) -> Result<()> {
    let (devnet, load) = (&site.devnet, &args.load);
    site.wait_ready(clock::now() + START_PATIENCE).await?;
    let (network, keys) = (devnet.network(), devnet.dir().join("keys"));
    let funded =
        Funded::new(load, (network, devnet.dir(), &keys), (Shard::WHOLE, load.seed), history).await?;
    let bookkeeper = if load.whole_scheme { Some(Bookkeeper::start(devnet).await?) } else { None };
    let readers = Readers::start(&devnet.network_file(), args.readers, history, load.sample).await?;

    let last_fault = faults.last_change(workload.duration + FAULTS_OUTLAST_LOAD_BY);
    let patience = workload.duration.max(last_fault) + load.patience_s;
    let forge =
        |kind| load.workload(Shard::WHOLE).map(|same| (kind, Forgeries::new(same, funded.signer.clone())));
    let flood = args.flood.map(forge).transpose()?;
    let archived_before = archives::confirmed(site).await?;
    let payers = funded.schedule(load, (network, Shard::WHOLE, workload), None, history).await?;
    let attackers = args.attackers.unwrap_or(usize::MAX);
    let flood =
        flood.map(|(kind, forged)| Flood::start(kind, attackers, devnet, forged.dated(payers.start())));
    let flood = flood.transpose()?;
    let driver = Driver::start(site, faults, payers.start(), last_fault)?;
    let returns = faults.quorum_returns(network.quorum()).filter(|&time| time <= last_fault);
    parts.extend(returns.map(|time| Part::QuorumReturned(payers.start() + time)));
    let (paid, goal, merchants) = payers.pay(patience).await?;
    parts.push(Part::Paid(Box::new(paid.clone())));
    parts.extend(flood.map(Flood::finish).map(Part::Flooded));
    let tills_part = parts.len();
    parts.extend(merchants.as_ref().map(|merchants| Part::Sold(Box::new(merchants.sold()))));

    let outages = driver.finish().await?;
    let (liars, struck) = (faults.liars(), faults.struck_at(last_fault));
    let may_lack_votes = !(liars.is_empty() && struck.is_empty());
    let readers = async {
        // A node that has come back gets the chance to sign, and so to contradict itself, before they stop.
        if let Err(error) = site.wait_ready(clock::now() + load.patience_s / 3).await {
            eprintln!("after the faults, {error}");
        }
        readers.finish(&Goal { liars, struck, ..goal }).await
    };
    let (watched, archives) =
        tokio::try_join!(readers, archives::catch_up(site, &paid, archived_before, may_lack_votes))?;
    parts.extend(watched);
    parts.extend(archives.into_iter().map(Part::Archived));
    if let Some((merchants, bookkeeper)) = merchants.zip(bookkeeper) {
        merchants.finish().await;
        let sold = merchants.sold();
        drop(merchants);
        let books = sold.books(&paid);
        parts[tills_part] = Part::Sold(Box::new(sold));
        parts.push(Part::Balanced(bookkeeper.finish(&books, load.patience_s).await?));
    }
    history.map(|history| faults.manifest(devnet.network(), [], outages).save(history)).transpose()?;
    Ok(())
}
