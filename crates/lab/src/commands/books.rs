//! `books`: the whole scheme's bookkeeper, on a machine of its own.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tallyline_devnet::Devnet;

use crate::books::Books;
use crate::clock::parse_seconds;
use crate::report::Part;
use crate::scheme::Bookkeeper;

#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyline-lab books --dir net --save books.json

It settles, prints `ready`, and goes on every few seconds. When the load is over, give it one line on stdin: a JSON list of
what every shard wrote with `load --save-books`.")]
pub struct Args {
    /// The network's folder
    #[arg(long)]
    dir: PathBuf,
    /// Save what it finds for `merge`
    #[arg(long, value_name = "FILE")]
    save: PathBuf,
    /// How long banks and statements may stay the same, and wrong, before it gives up
    #[arg(long, default_value = "30", value_parser = parse_seconds)]
    patience_s: Duration,
}

pub async fn run(args: Args) -> Result<bool> {
    let bookkeeper = Bookkeeper::start(&Devnet::open(&args.dir)?).await?;
    let mut books = Books::default();
    let shards: Vec<Books> = serde_json::from_str(&super::be_told().await?)?;
    shards.iter().for_each(|shard| books.absorb(shard));
    let balanced = bookkeeper.finish(&books, args.patience_s).await?;
    let is_balanced = balanced.differences.is_empty();
    Part::Balanced(balanced).save(&args.save).map(|()| is_balanced)
}
