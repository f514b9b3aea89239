//! `load`: the fleet alone, against a network that somebody else runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tallyline_devnet::Manifest;
use tallyline_protocol::{Timestamp, wire};
use tallyline_service::{Shutdown, config, load_network};

use super::options::LoadOptions;
use super::payers::Funded;
use crate::clock::{self, parse_unix};
use crate::nodes::Metered;
use crate::payee::readers::Readers;
use crate::report::{Hosted, Part, Report};
use crate::usage::Usage;
use crate::workload::Shard;

const EXAMPLES: &str = "\
Examples:
  tallyline-lab load --network net/network.toml --rate 1000 --seconds 10 --readers 1
  tallyline-lab load --network net/network.toml --rate 120000 --seconds 120 \\
      --shard 3/16 --start-at 1900000000 --save load.json

Shards are given the same load and the same --start-at, and each sends its share of the payers.
Every run has fresh accounts, funded with the banks' keys.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The folder with bank-N.key [default: keys, beside the network file]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// Send one of K shares of the load
    #[arg(long, value_name = "I/K", default_value = "0/1")]
    shard: Shard,
    /// When to begin [default: as soon as enough is signed]
    #[arg(long, value_name = "UNIX_S", value_parser = parse_unix)]
    start_at: Option<Timestamp>,
    /// Print `ready` once the accounts are funded and the tills open, and then read the time to begin from stdin.
    /// The accounts follow from --seed alone, so the network must not have had that load
    #[arg(long, conflicts_with = "start_at")]
    start_when_told: bool,
    /// Save what the shard did to the books, for `books`
    #[arg(long, value_name = "FILE", requires = "scheme")]
    save_books: Option<PathBuf>,
    /// How many full readers to run beside the fleet, for the payee's latency
    #[arg(long, default_value_t = 0, conflicts_with = "shard")]
    readers: usize,
    /// Save the fleet's measurements for `merge`, and beside that file the tills'
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Save the receipts of double spends, for `watch --rivals`
    #[arg(long, value_name = "FILE")]
    save_rivals: Option<PathBuf>,
    #[command(flatten)]
    load: LoadOptions,
}

pub async fn run(args: Args, json: bool) -> Result<bool> {
    let (network, load) = (Arc::new(load_network(&args.network)?), &args.load);
    if network.file().gateways.is_empty() {
        bail!(Usage::in_file(&args.network, "lists no gateway"));
    }
    let shared_start = args.start_at.or(args.start_when_told.then_some(Timestamp::ZERO));
    let salt = shared_start.map_or_else(tallyline_protocol::random::value, |start| load.salt(start));
    let keys = args.keys.clone().unwrap_or_else(|| config::resolve(&args.network, "keys"));
    let workload = load.workload(args.shard)?;
    let scratch = tempfile::tempdir()?;
    let history = load.history.as_deref().or((!load.no_check).then(|| scratch.path()));

    let dir = config::resolve(&args.network, ".");
    let funded = Funded::new(load, (&network, &dir, &keys), (args.shard, salt), history).await?;
    let start_at = if args.start_when_told {
        Some(parse_unix(&super::be_told().await?).map_err(Usage)?)
    } else {
        args.start_at
    };
    let readers = Readers::start(&args.network, args.readers, history, load.sample).await?;
    let patience = workload.duration + load.patience_s;
    let payers = funded.schedule(load, (&network, args.shard, workload), start_at, history).await?;
    if start_at.is_some_and(|start| start < clock::now()) {
        eprintln!("--start-at has passed, so the first payments are late and will count as slow");
    }
    let (nodes, files) = (meter_devnet(&dir), payers.files());
    let (mut paid, goal, merchants) = payers.pay(patience).await?;
    let save = |part: &Part| args.save.as_ref().map(|path| part.save(path)).transpose();
    // Save the measurements now, since whatever follows may fail, or be cut short.
    save(&Part::Paid(Box::new(paid.clone())))?;
    let nodes = nodes.into_iter().map(|(name, node)| (name, node.samples())).collect();
    if let Some(path) = &args.save_rivals {
        std::fs::write(path, wire::encode(&goal.rivals))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let mut parts = readers.finish(&goal).await?;
    parts.push(Part::Hosted(Hosted { nodes, ..Hosted::default() }));
    if let Some(merchants) = merchants {
        Shutdown::on_signals()?.until(merchants.finish()).await;
        let sold = merchants.sold();
        if let Some(path) = &args.save_books {
            std::fs::write(path, serde_json::to_vec(&sold.books(&paid))?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let part = Part::Sold(Box::new(sold));
        args.save.as_ref().map(|path| part.save(&path.with_extension("tills.json"))).transpose()?;
        parts.push(part);
    }

    let verdict = match history {
        Some(history) if args.readers > 0 => Some(crate::check::check(history, true)?),
        _ => history.map(|_| crate::check::check_fleet(files)).transpose()?,
    };
    paid.violations = verdict.as_ref().map(|verdict| verdict.findings.violations);
    let part = Part::Paid(Box::new(paid));
    save(&part)?;
    parts.push(part);
    let report = Report::merge(&parts, verdict);
    super::print(&report, json)?;
    Ok(report.is_success())
}

/// If the network is a devnet that runs on this machine, its nodes' cost can be read as well.
fn meter_devnet(dir: &Path) -> Vec<(String, Metered)> {
    let nodes = Manifest::load(dir).map(|manifest| manifest.nodes).unwrap_or_default();
    nodes.into_iter().map(|node| (node.id.to_string(), Metered::start(node.pid))).collect()
}
