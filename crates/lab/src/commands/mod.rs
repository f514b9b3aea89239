//! The subcommands. Each file has its `Args`, and a `run` that takes them; [`options`] has what several share.

mod books;
mod bounds;
mod check;
mod flood;
mod host;
mod load;
mod merge;
mod options;
mod overdue;
mod payers;
mod plan;
mod press;
mod run;
mod watch;

use std::fmt::Display;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::runtime::Builder;

use crate::faults::wrapper;
pub use options::signer;

/// Enough to check the receipts of 120,000 payments a second.
const MAX_THREADS: usize = 8;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a network on this machine, apply load and faults, check the promises, and report
    Run(run::Args),
    /// Apply load to a network that is already running
    Load(load::Args),
    /// Find how much one validator, its witness and its archives can take
    Press(press::Args),
    /// Time how archives end the payments that an outage has left stamped and overdue
    Overdue(overdue::Args),
    /// Check a history against the promises
    Check(check::Args),
    /// Compute quorums and bounds for the cases on stdin, one JSON object a line
    Bounds,
    /// Lay out a network over several machines
    Plan(plan::Args),
    /// Run this machine's nodes of such a network until SIGTERM, and record what they cost
    Host(host::Args),
    /// Follow a network as a full reader, and measure how soon payees know
    Watch(watch::Args),
    /// Flood such a network for as long as its load lasts
    Flood(flood::Args),
    /// Settle beside a load of the whole scheme, and then check the books
    Books(books::Args),
    /// Measure one bank: openings, freezes, credits, allowances, memory and a restart
    Bank(crate::bank::Args),
    /// Make one report of what several machines saved
    Merge(merge::Args),
    #[command(hide = true)]
    FaultyNode(wrapper::Args),
    #[command(hide = true)]
    Clients { threads: usize },
}

impl Command {
    pub fn run(self, json: bool) -> Result<ExitCode> {
        let succeeded = match self {
            Self::Run(args) => block_on(MAX_THREADS, run::run(args, json))?,
            Self::Load(args) => block_on(MAX_THREADS, load::run(args, json))?,
            Self::Press(args) => block_on(4, press::run(args, json)).map(|()| true)?,
            Self::Overdue(args) => block_on(MAX_THREADS, overdue::run(args, json))?,
            Self::Check(args) => check::run(args, json)?,
            Self::Bounds => bounds::run().map(|()| true)?,
            Self::Plan(args) => plan::run(args, json).map(|()| true)?,
            Self::Host(args) => block_on(2, host::run(args))?,
            Self::Watch(args) => block_on(2, watch::run(args, json)).map(|()| true)?,
            Self::Flood(args) => block_on(1, flood::run(args)).map(|()| true)?,
            Self::Books(args) => block_on(MAX_THREADS, books::run(args))?,
            Self::Bank(args) => {
                print(&block_on(MAX_THREADS, crate::bank::run(args))?, json).map(|()| true)?
            }
            Self::Merge(args) => merge::run(args, json)?,
            Self::FaultyNode(args) => block_on(0, wrapper::run(args)).map(|()| true)?,
            Self::Clients { threads } => {
                let mut storage = None;
                block_on(threads, crate::clients::worker::run(&mut storage)).map(|()| true)?
            }
        };
        Ok(ExitCode::from(u8::from(!succeeded)))
    }

    pub fn log_level(&self) -> &'static str {
        if matches!(self, Self::FaultyNode(_)) { "info" } else { "warn" }
    }
}

/// Runs `work` with this many worker threads beside the calling one, but no more than there are cores.
fn block_on<T>(workers: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = if workers > 0 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = builder.worker_threads(workers.clamp(1, cores.max(2))).enable_all().build()?;
    let outcome = runtime.block_on(work);
    // Not a plain drop, which would wait for a read of stdin.
    runtime.shutdown_timeout(std::time::Duration::from_millis(200));
    outcome
}

/// Prints `ready`, and waits for a line on stdin.
async fn be_told() -> Result<String> {
    println!("ready");
    BufReader::new(tokio::io::stdin()).lines().next_line().await?.context("the run has ended")
}

fn print(result: &(impl Display + Serialize), json: bool) -> Result<()> {
    use std::io::Write;
    let text = if json { serde_json::to_string(result)? } else { result.to_string() };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
