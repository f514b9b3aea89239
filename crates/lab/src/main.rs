//! The `tallyline-lab` program: load, faults, lying validators and the history checker.
//!
//! A run goes through the modules in this order. A [`workload`] says what to pay, and the [`fleet`] pays it, to
//! the [`nodes`] of a network, while [`faults`] or a [`flood`] strike them. The fleet and each [`payee`] keep a [`history`], which
//! is put to the [`check`], and their measurements make the [`report`]. The whole [`scheme`] adds real banks, tills and settlement,
//! and real [`clients`] take the fleet's place.
//!
//! Results go to stdout, and progress to stderr. The exit code is 0 on success, 1 when a check or a payment
//! fails, and 2 on bad usage.

mod bank;
mod books;
mod check;
mod child;
mod clients;
mod clock;
mod commands;
mod faults;
mod fleet;
mod flood;
mod history;
mod nodes;
mod payee;
mod press;
mod report;
mod scheme;
mod usage;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use tallyline_service::ConfigError;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLES: &str = "\
Examples:
  tallyline-lab run --validators 11 --rate 20000 --seconds 20 --json
  tallyline-lab run --validators 6 --trace day.csv --faults faults.json --history seen --json
  tallyline-lab check seen
  tallyline-lab load --network net/network.toml --rate 1000 --seconds 10

On several machines, `plan` lays out the network, `host` runs each machine's nodes, `load --shard` and `watch`
measure it, and `merge` makes one report. See `tallyline-lab plan --help`.";

/// Puts a Tallyline network under load and faults, and checks that it keeps its promises.
#[derive(Parser)]
#[command(name = "tallyline-lab", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// Print the result as one line of JSON
    #[arg(long, global = true)]
    json: bool,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let logging = tallyline_service::logging::init_at(cli.command.log_level());
    tallyline_service::raise_descriptor_limit();
    logging.map_err(Into::into).and_then(|()| cli.command.run(cli.json)).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        let bad_usage = error.chain().any(|cause| cause.is::<usage::Usage>() || cause.is::<ConfigError>());
        ExitCode::from(if bad_usage { 2 } else { 1 })
    })
}
