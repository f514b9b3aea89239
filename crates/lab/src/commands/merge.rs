//! `merge`: one report from what `load`, `watch` and `host` saved on several machines.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};

use crate::history::Manifest;
use crate::report::{Part, Report};
use crate::usage::Usage;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  tallyline-lab merge results/ --json")]
pub struct Args {
    /// Saved files, or folders to search for them
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// Check this history too: every shard's and reader's file, gathered in one folder
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Of several loads saved there, take the one that began at this time
    #[arg(long, value_name = "UNIX_S", value_parser = crate::clock::parse_unix)]
    start_at: Option<tallyline_protocol::Timestamp>,
    /// Go on although some shards are missing
    // Gain: a report from the shards that are left; there is nothing to measure. Off because a missing shard's slow payments
    // would be missing too. Turn it on to look into a failed run, never for figures that are published. It has no journal
    // entry of its own; the fleet's is journal/testing/lab-load.md.
    #[arg(long)]
    partial: bool,
}

pub fn run(args: Args, json: bool) -> Result<bool> {
    let mut parts = Vec::new();
    for path in &args.paths {
        if path.is_dir() { gather(path, &mut parts)? } else { parts.push(Part::load(path)?) }
    }
    parts.retain(|part| part.paid().is_none_or(|paid| args.start_at.is_none_or(|start| start == paid.start)));
    parts.sort_by_key(|part| part.paid().map(|paid| paid.shard.index));
    // Check that no shard is missing, since that would hide its slow payments.
    let shards: Vec<_> = parts.iter().filter_map(Part::paid).map(|paid| paid.shard).collect();
    let count = shards.first().map_or(1, |shard| shard.count);
    if !args.partial
        && !shards.iter().map(|shard| (shard.index, shard.count)).eq((0..count).map(|index| (index, count)))
    {
        let found: Vec<_> = shards.iter().map(|shard| format!("{}/{}", shard.index, shard.count)).collect();
        bail!(Usage(format!("each shard of one load is needed once, and these were found: {found:?}")));
    }
    let verdict = args.history.map(|history| crate::check::check(&history, false)).transpose()?;
    let report = Report::merge(&parts, verdict);
    super::print(&report, json)?;
    Ok(report.is_success())
}

fn gather(folder: &Path, parts: &mut Vec<Part>) -> Result<()> {
    for entry in std::fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            gather(&path, parts)?;
        } else if path.extension().is_some_and(|extension| extension == "json") && !Manifest::is_at(&path) {
            parts.extend(Part::load(&path).inspect_err(|error| eprintln!("leaving out {error}")));
        }
    }
    Ok(())
}
