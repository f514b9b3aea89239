//! `tallyline validator`, `witness`, `gateway`, `archive`, `delivery` and `bank`: one node, until SIGTERM or Ctrl-C.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use tallyline_service::{NodeConfig, Shutdown, logging};

use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyline gateway --config gateway.toml

docs/configuration.md has every key of every role's config file.")]
pub struct Args {
    /// The node's config file; relative paths in it start from its folder
    #[arg(long)]
    config: PathBuf,
}

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline witness --config witness.toml --create-log
  tallyline validator --config validator.toml --create-log
  tallyline witness --config witness.toml
  tallyline validator --config validator.toml")]
pub struct LogArgs {
    #[command(flatten)]
    node: Args,
    /// Create an empty log and exit. Only once in a key's life: a lost disk is refilled by a normal start
    // Gain: a new key gets its first log; there is nothing to measure. Off because an empty folder must otherwise mean a
    // lost log, or two wiped disks would start a second history. Turn it on once, before a key's first start. See
    // journal/validators/witness.md.
    #[arg(long)]
    create_log: bool,
}

#[derive(clap::Args)]
pub struct ValidatorArgs {
    #[command(flatten)]
    log: LogArgs,
    /// Let a validator that waits for the archives sign without them, once, and exit. Only if its disk or its witness's is surely no old copy
    // Gain: a validator that started with its witness votes without an archive that died meanwhile. Off because two old disks would
    // then sign a fork. Turn it on after a power cut that an archive has not survived. See journal/validators/excused-archives.md.
    #[arg(long, conflicts_with = "create_log")]
    vouch_for_disks: bool,
    /// Check the copy of the data folder of the seat's last holder, make it this operator's own, and exit. Once, before the first start
    // Gain: a seat passes to a new operator; there is nothing to measure. Off because a halted folder must otherwise stay
    // halted. Turn it on once the amendment is published and the folder is copied. See journal/protocol/handover.md.
    #[arg(long, conflicts_with_all = ["create_log", "vouch_for_disks"])]
    take_over: bool,
}

pub fn validator(args: ValidatorArgs) -> Result<()> {
    use tallyline_validator::{Config, Error, create_log, run, take_over, vouch_for_disks};
    let config = Config::load(&args.log.node.config)?;
    if args.vouch_for_disks {
        return Ok(vouch_for_disks(&config)?);
    }
    if args.take_over {
        super::amendment::check_user(&config, "take over")?;
        take_over(&config)?;
        let keys = config.keys.display();
        println!(
            "The folder is whole. Back up {keys} again, since it now has the seat's salt. Then start the witness and the validator."
        );
        return Ok(());
    }
    if args.log.create_log {
        return Ok(create_log(&config)?);
    }
    match serve(1, config, run) {
        Err(error) if error.downcast_ref().is_some_and(Error::asks_for_a_restart) => {
            tracing::info!("{error}");
            logging::last_words(|| {}, || {});
            // The process keeps its id, and no thread or file of the last run's stays.
            let mut line = std::env::args_os();
            Err(Command::new(line.next().unwrap_or_default()).args(line).exec()).context(error)
        }
        outcome => outcome,
    }
}

pub fn witness(args: LogArgs) -> Result<()> {
    use tallyline_witness::{Config, THREADS, create_log, run};
    let config = Config::load(&args.node.config)?;
    if args.create_log { Ok(create_log(&config)?) } else { serve(THREADS, config, run) }
}

pub fn gateway(args: Args) -> Result<()> {
    use tallyline_gateway::{Config, run};
    let config = Config::load(&args.config)?;
    serve(config.threads(), config, run)
}

pub fn archive(args: Args) -> Result<()> {
    use tallyline_archive::{Config, run, threads};
    serve(threads(), Config::load(&args.config)?, run)
}

pub fn delivery(args: Args) -> Result<()> {
    use tallyline_delivery::{Config, run, threads};
    serve(threads(), Config::load(&args.config)?, run)
}

pub fn bank(args: Args) -> Result<()> {
    use tallyline_bank::{Config, THREADS, run};
    serve(THREADS, Config::load(&args.config)?, run)
}

fn serve<C, E>(threads: usize, config: C, run: impl AsyncFnOnce(C, Shutdown) -> Result<(), E>) -> Result<()>
where
    E: std::error::Error + Send + Sync + 'static,
{
    block_on(threads, async {
        tracing::info!(version = env!("CARGO_PKG_VERSION"), "starting");
        run(config, Shutdown::on_signals()?).await?;
        tracing::info!("stopped");
        Ok(())
    })
}
