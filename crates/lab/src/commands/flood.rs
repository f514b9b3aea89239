//! `flood`: attackers on a machine of their own, against a planned network.

use std::path::PathBuf;

use anyhow::Result;
use tallyline_devnet::Devnet;
use tallyline_protocol::Timestamp;

use super::options::{LoadOptions, signer};
use crate::clock::{self, parse_unix};
use crate::flood::{Flood, Forgeries, Kind};
use crate::report::Part;
use crate::workload::Shard;

const EXAMPLES: &str = "\
Example:
  tallyline-lab flood --dir net --kind forged-links --rate 120000 --seconds 20 --start-at 1900000000 --save flood.json

Give it the load and the --start-at of the shards. It lasts as long as they do, and forges their payers' payments.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder that `plan` made
    #[arg(long)]
    dir: PathBuf,
    /// What the attackers do
    #[arg(long, value_enum)]
    kind: Kind,
    /// Set no more than this many attackers on each node
    #[arg(long, value_name = "COUNT")]
    attackers: Option<usize>,
    /// When the load begins
    #[arg(long, value_name = "UNIX_S", value_parser = parse_unix)]
    start_at: Timestamp,
    /// Save how hard it pressed, for `merge`
    #[arg(long, value_name = "FILE")]
    save: PathBuf,
    #[command(flatten)]
    load: LoadOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let (devnet, start) = (Devnet::open(&args.dir)?, args.start_at);
    let signer = signer(devnet.network(), &devnet.dir().join("keys"), args.load.salt(start))?;
    let workload = args.load.workload(Shard::WHOLE)?;
    let end = start + workload.duration;
    let forgeries = Forgeries::new(workload, signer).dated(start);
    clock::sleep_until(start).await;
    let flood = Flood::start(args.kind, args.attackers.unwrap_or(usize::MAX), &devnet, forgeries)?;
    clock::sleep_until(end).await;
    Part::Flooded(flood.finish()).save(&args.save)
}
