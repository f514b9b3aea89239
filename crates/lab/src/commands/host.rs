//! `host`: one machine's share of a planned network.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tallyline_devnet::Devnet;
use tallyline_protocol::Timestamp;
use tallyline_service::Shutdown;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

use crate::clock::{self, parse_unix};
use crate::faults::Faults;
use crate::nodes::Site;
use crate::nodes::driver::Driver;
use crate::nodes::placement::numbers;
use crate::report::Part;

const SAVE_EVERY: Duration = Duration::from_secs(2);
const START_PATIENCE: Duration = Duration::from_secs(600);

const EXAMPLES: &str = "\
Examples:
  tallyline-lab host --dir net --host near7 --save host.json
  tallyline-lab host --dir net --host near7 --skew 30..59=2000 --skew 60..89=-2000
  tallyline-lab host --dir net --host near7 --faults faults.json --start-at 1900000000

Every machine can be given the same options; each takes what concerns its own nodes. Running it again resumes them.
It prints `ready` once they are. A validator's command line ends in config/validator-N.toml.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder that `plan` made
    #[arg(long)]
    dir: PathBuf,
    /// This machine's name in the plan
    #[arg(long)]
    host: String,
    /// Save the nodes' CPU time and memory for `merge`, every few seconds and at the end
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Set some validators' clocks wrong from the outset
    #[arg(long = "skew", value_name = "FIRST..LAST=MS", value_parser = skew)]
    skews: Vec<(RangeInclusive<usize>, i64)>,
    /// A JSON list of faults, as for `run`
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// The time from which the faults count [default: the first line of stdin]
    #[arg(long, value_name = "UNIX_S", value_parser = parse_unix)]
    start_at: Option<Timestamp>,
    /// Write this machine's part of the manifest in this folder, for the checker
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// End the nodes with SIGKILL, which is quicker when nobody wants their data
    #[arg(long)]
    kill_at_end: bool,
}

pub async fn run(args: Args) -> Result<bool> {
    let devnet = Devnet::open(&args.dir)?;
    let faults = Faults::load(args.faults.as_deref())?;
    faults.check_targets(devnet.plan())?;
    let nodes: Vec<_> = devnet.nodes().iter().filter(|node| node.host == args.host).cloned().collect();
    if nodes.is_empty() {
        eprintln!("the plan has no node for {}", args.host);
        return Ok(true);
    }
    let offsets_ms: BTreeMap<_, _> =
        args.skews.into_iter().flat_map(|(indexes, ms)| indexes.map(move |index| (index, ms))).collect();
    let shutdown = Shutdown::on_signals()?;
    let site = Site::start(devnet, nodes, &faults, &offsets_ms, None)?;
    let save_manifest = |outages| {
        let skewed = offsets_ms.keys().map(|&index| index as u16);
        let manifest = faults.manifest(site.devnet.network(), skewed, outages);
        args.history.as_ref().map(|history| manifest.save_part(history, &args.host)).transpose()
    };
    save_manifest(Vec::new())?;

    let save = |hosted| args.save.as_ref().map(|path| Part::Hosted(hosted).save(path)).transpose();
    let strike = async {
        let start = match args.start_at {
            Some(start) => start,
            None => read_start().await?,
        };
        save_manifest(Driver::start(&site, &faults, start, Duration::MAX)?.finish().await?)?;
        anyhow::Ok(())
    };
    let keep_saving = async {
        loop {
            save(site.hosted())?;
            tokio::time::sleep(SAVE_EVERY).await;
        }
    };
    let ended = tokio::select! {
        never = announce(&site) => never,
        Err(error) = strike, if args.faults.is_some() => Err(error),
        failed = keep_saving => failed,
        () = shutdown.wait() => anyhow::Ok(()),
    };
    let hosted = if args.kill_at_end { site.kill() } else { site.stop().await };
    let is_clean = hosted.crashed.is_empty();
    save(hosted)?;
    ended.map(|()| is_clean)
}

/// Says when the nodes are ready, or why they never were, and leaves them running either way.
async fn announce(site: &Site) -> Result<()> {
    match site.wait_ready(clock::now() + START_PATIENCE).await {
        Ok(()) => println!("ready"),
        Err(error) => eprintln!("{error:#}"),
    }
    std::future::pending().await
}

async fn read_start() -> Result<Timestamp> {
    let line = BufReader::new(stdin()).lines().next_line().await?;
    parse_unix(&line.context("the faults need --start-at, or a time on stdin")?).map_err(anyhow::Error::msg)
}

fn skew(text: &str) -> Result<(RangeInclusive<usize>, i64), String> {
    let (validators, offset_ms) = text.split_once('=').ok_or("write it as FIRST..LAST=MS")?;
    Ok((numbers(validators)?, offset_ms.parse().map_err(|_| "the offset is a whole number of milliseconds")?))
}
