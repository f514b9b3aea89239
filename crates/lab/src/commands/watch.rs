//! `watch`: a full reader that measures itself.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tallyline_protocol::{Receipt, Timestamp, wire};
use tallyline_reader::{Begin, Options};
use tallyline_service::{Shutdown, load_network};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::clock::{self, parse_seconds};
use crate::faults::Faults;
use crate::history::{Sampler, Writer, unused_file};
use crate::payee::{Goal, Payee};
use crate::report::{Part, Reader, Window};

const SAVE_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tallyline-lab watch --network net/network.toml --seconds 180 --save watch.json"
)]
pub struct Args {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Stop after this long [default: at SIGTERM or Ctrl-C]
    #[arg(long, value_parser = parse_seconds)]
    seconds: Option<Duration>,
    /// Save its measurements for `merge`, every few seconds and at the end
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Write reader-NAME.jsonl in this folder
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Keep the history of one account in this many, and a census of the rest. The shards need the same number
    #[arg(long, value_name = "N", default_value = "1")]
    sample: NonZero<u64>,
    /// Print `ready` once it is following. Then read from stdin how many receipts the shards have, and stop when
    /// it has confirmed as many, comes no nearer, or gets SIGTERM
    #[arg(long, conflicts_with_all = ["seconds", "supervised"])]
    until_told: bool,
    /// A folder that by then holds every shard's `--save-rivals`. It is shown those receipts for which it lacks
    /// only votes that the faults hid
    #[arg(long, value_name = "DIR", requires_all = ["until_told", "faults"])]
    rivals: Option<PathBuf>,
    /// The faults that `host` was given
    #[arg(long, value_name = "FILE", requires = "rivals")]
    faults: Option<PathBuf>,
    /// Tells its history from other readers'
    #[arg(long, default_value = "0")]
    name: String,
    /// Read the logs from their oldest seals, and not just from early enough to miss nothing issued from now on
    #[arg(long)]
    from_oldest: bool,
    /// Take orders from the run that started it
    #[arg(long, hide = true)]
    supervised: bool,
}

pub async fn run(args: Args, json: bool) -> Result<()> {
    let network = Arc::new(load_network(&args.network)?);
    let file = args.history.as_ref().map(|history| unused_file(history, &format!("reader-{}", args.name)));
    let start = clock::now();
    let begin = if args.from_oldest { Begin::Oldest } else { Begin::Horizon(start) };
    let (history, sampler) = (Writer::create(file.as_deref())?, Sampler::new(args.sample));
    let identity = super::options::auditor(&network, &args.network)?;
    let mut payee =
        Payee::start(network, Options { begin, identity, ..Options::default() }, history, sampler);
    if args.supervised {
        let order = await_order(&mut payee, start).await?;
        payee.catch_up(wire::decode(&hex::decode(order)?)?).await;
        println!("{}", serde_json::to_string(&Part::Watched(Box::new(payee.finish().await?)))?);
        return Ok(());
    }
    let save =
        |watched| args.save.as_ref().map(|path| Part::Watched(Box::new(watched)).save(path)).transpose();
    if args.until_told {
        let faults = Faults::load(args.faults.as_deref())?;
        let honest = await_order(&mut payee, start).await?.parse().context("that is not a number")?;
        let rivals = args.rivals.as_deref().map(read_rivals).transpose()?.unwrap_or_default();
        // Only a fault that never ends excuses a validator's absence now.
        let (liars, struck) = (faults.liars(), faults.struck_at(Duration::MAX));
        Shutdown::on_signals()?.until(payee.catch_up(Goal { honest, rivals, liars, struck })).await;
        return save(payee.finish().await?).map(drop);
    }
    let (shutdown, mut save_at) = (Shutdown::on_signals()?, start);
    while !shutdown.is_triggered() && args.seconds.is_none_or(|seconds| clock::now() < start + seconds) {
        payee.turn().await;
        if clock::now() > save_at {
            save(payee.watched())?;
            save_at = clock::now() + SAVE_EVERY;
        }
    }
    let watched = payee.finish().await?;
    super::print(&Reader::of(&watched, Window { start, end: clock::now() }, 0), json)?;
    save(watched).map(drop)
}

fn read_rivals(folder: &Path) -> Result<Vec<Receipt>> {
    let read = |path: &Path| anyhow::Ok(wire::decode::<Vec<Receipt>>(&std::fs::read(path)?)?);
    let mut rivals = Vec::new();
    for entry in std::fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let path = entry?.path();
        rivals.extend(read(&path).with_context(|| format!("cannot read {}", path.display()))?);
    }
    Ok(rivals)
}

async fn await_order(payee: &mut Payee, start: Timestamp) -> Result<String> {
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    let mut is_ready = false;
    loop {
        tokio::select! {
            () = payee.turn() => {}
            line = orders.next_line() => return line?.context("the run has ended"),
        }
        if payee.past_perfect() > start && !std::mem::replace(&mut is_ready, true) {
            println!("ready");
        }
    }
}
