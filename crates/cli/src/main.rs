//! The `tallyline` program. Each subcommand is one file under `commands/`.
//!
//! Results go to stdout, and logs and progress to stderr. The exit code is 0 on success, 1 when a check or a
//! payment fails, and 2 on bad usage.

#[macro_use]
mod output;

mod commands;
mod evidence;
mod exit;
mod hosts;
mod log_source;
mod membership;
mod overdue;
mod proof_files;
mod result_file;
mod runtime;
mod statements;
mod table;
mod tills;
mod typed;
mod wallets;

use clap::Parser;
use tallyline_service::{client, logging};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLES: &str = "\
Examples:
  tallyline demo
  tallyline devnet --dir net
  tallyline pay --dir net --from alice --to bob --amount 100 --receipt paid.receipt
  tallyline verify --network net/network.toml paid.receipt

Set TALLYLINE_LOG=debug for more logs.";

/// Instant payments that payer and payee each verify alone, with no blocks and no leader.
#[derive(Parser)]
#[command(name = "tallyline", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() {
    let cli = Cli::try_parse().unwrap_or_else(|error| {
        if error.use_stderr() {
            commands::withdraw_named_report();
        }
        error.exit()
    });
    let began = std::time::Instant::now();
    tallyline_service::raise_descriptor_limit();
    let set_up = set_up(&cli.command).inspect_err(|_| commands::withdraw_named_report());
    let outcome = set_up.and_then(|()| cli.command.run()).and_then(|()| output::check());
    tallyline_service::amendments::finish_canvasses(commands::paying::time_to_linger(began));
    exit::with(outcome)
}

fn set_up(command: &commands::Command) -> anyhow::Result<()> {
    logging::init_at(command.log_level())?;
    client::check_environment()?;
    if command.is_server() {
        logging::never_wait();
        // Tools that renew certificates or rotate logs send it, and it would kill the process. A server rereads what it must unasked.
        signal_hook::flag::register(signal_hook::consts::SIGHUP, Default::default())?;
    }
    Ok(())
}
