//! `check`: a history against the promises.

use std::path::PathBuf;

use anyhow::Result;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  tallyline-lab check seen --json")]
pub struct Args {
    /// A folder of fleet-*.jsonl and reader-*.jsonl
    dir: PathBuf,
    /// Others paid on this network too, so readers may confirm payments that the fleet did not send
    // Gain: a network that others use can be checked; there is nothing to measure. Off because a confirmed payment that
    // nobody sent would go unseen. Turn it on only when the fleet was not alone. It has no journal entry of its own; the
    // checker's is journal/testing/lab-checking-at-the-peak.md.
    #[arg(long)]
    others_paid: bool,
}

pub fn run(args: Args, json: bool) -> Result<bool> {
    let verdict = crate::check::check(&args.dir, args.others_paid)?;
    super::print(&verdict, json)?;
    Ok(verdict.findings.violations == 0 && verdict.endings.unended == 0)
}
