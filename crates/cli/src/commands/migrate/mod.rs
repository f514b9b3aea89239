//! `tallyline migrate`: upgrades what format 1 stored, one folder or a whole devnet at a time.

mod closing;
mod devnet;

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tallyline_migrate::{Bank, Closing, Opened, Summary};
use tallyline_protocol::{Digest, Network};
use tallyline_service::{NodeConfig, NodeKeys, load_network};

use crate::exit::Usage;
use crate::log_source::LogSources;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline migrate --dir net
  tallyline migrate --config bank.toml --check
  tallyline migrate --config validator.toml
  tallyline migrate --network network.toml --statements books
  tallyline migrate --config bank.toml --statements books
  tallyline migrate --network network.toml --wallet mine

A real network goes in that order: each bank's check; validators, witnesses and archives; the closing, which names the
last statement of format 1; the banks; and then wallets at any time. docs/operations.md has the steps.

It can be killed and run again. Whatever it replaces is kept beside it, in a folder named `format-1`.")]
#[command(group = clap::ArgGroup::new("place").args(["dir", "config", "network"]).required(true))]
#[command(group = clap::ArgGroup::new("subject").args(["statements", "wallet", "till"]).conflicts_with("dir"))]
pub struct Args {
    /// A stopped devnet's folder. Its nodes, wallets and tills are all upgraded
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The config file of a stopped validator, witness, archive or bank
    #[arg(long, conflicts_with_all = ["wallet", "till"])]
    config: Option<PathBuf>,
    /// The network file, for the closing, a wallet or a till
    #[arg(long, requires = "subject")]
    network: Option<PathBuf>,
    /// With --network, the folder of statements to close. With a bank's --config, the folder that has the closing
    #[arg(long, value_name = "FOLDER")]
    statements: Option<PathBuf>,
    /// A wallet's folder, with its till
    #[arg(long, value_name = "FOLDER")]
    wallet: Option<PathBuf>,
    /// The folder of a till that a program of your own keeps apart from its wallet
    #[arg(long, value_name = "FOLDER")]
    till: Option<PathBuf>,
    /// With a bank's --config: upgrade nothing, and fail for whatever on its machine would stop the upgrade
    #[arg(long, requires = "config", conflicts_with_all = ["dir", "network", "statements"])]
    check: bool,
    /// With a bank's --config, if its disks are lost or from a backup: its openings and deposits, as lines for `POST /v1/orders`
    #[arg(long, value_name = "FILE", requires = "config", conflicts_with_all = ["dir", "network"])]
    orders: Option<PathBuf>,
    #[command(flatten)]
    sources: LogSources,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

/// What a run has done.
#[derive(Default, Serialize)]
struct Report {
    /// The folders that were of format 1.
    upgraded: Vec<PathBuf>,
    /// Those that can be upgraded, and were left as they are.
    checked: Vec<PathBuf>,
    closing: Option<Closing>,
    /// The closing's.
    digest: Option<Digest>,
    banks: Vec<BankReport>,
}

#[derive(Serialize)]
struct BankReport {
    #[serde(flatten)]
    opened: Opened,
    undecided_file: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let mut report = Report::default();
    if let Some(dir) = &args.dir {
        devnet::upgrade(dir, &args.sources, &mut report)?;
    } else if let Some(config) = &args.config {
        advise_on_archives(&node(config, &args, &mut report)?);
    } else if let Some(network) = &args.network {
        let network = Arc::new(load_network(network)?);
        if let Some(statements) = &args.statements {
            report.closed(closing::draw_up(&network, statements, &args.sources)?);
        } else if let Some(folder) = &args.wallet {
            wallet(folder, &network, &mut report)?;
        } else if let Some(folder) = &args.till {
            folder.read_dir().map_err(|error| Usage(format!("{}: {error}", folder.display())))?;
            report.step(folder, |folder| tallyline_migrate::tills(folder, &network))?;
        }
    }
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        report.print();
    }
    Ok(())
}

/// Upgrades the node of a config file, whose keys show its role, and returns its network.
fn node(path: &Path, args: &Args, report: &mut Report) -> Result<Network> {
    let keys: toml::Table = tallyline_service::config::load(path)?;
    let named = |key: &str| Some(tallyline_service::config::resolve(path, keys.get(key)?.as_str()?));
    let network = load_network(
        named("network").ok_or(Usage(format!("{} is not a node's config file", path.display())))?,
    )?;
    if keys.contains_key("mirror") {
        let (bank, kept) = (bank(path, &network, args.orders.clone())?, OnceCell::new());
        let closed = || {
            let Some(statements) = &args.statements else {
                bail!(Usage(
                    "a bank needs --statements, with the folder in which format 1 was closed".to_owned()
                ));
            };
            closing::read(&network, statements, &args.sources).map(|closed| kept.get_or_init(|| closed))
        };
        if bank.opening_orders.is_some() && args.orders.is_some() {
            tracing::warn!(
                "an earlier run has written the opening orders, so this one does not read --orders"
            );
        }
        if args.check && bank.needs_upgrade()? {
            bank.check(&network)?;
            report.checked.push(bank.data.clone());
        } else if bank.needs_upgrade()? {
            report.step(&bank.data, |_| bank.upgrade(&network, closed).map(|()| true))?;
        }
        report.opened(&bank)?;
        if let Some(statements) = &args.statements {
            let named = closing::named_in(statements)?;
            ensure!(
                bank.opening_orders.is_some() || report.closing.is_some(),
                "the bank has no opening orders, and its folders are of format 2. If it dates from format 1, put its backup into \
                 empty folders, or give every opening and deposit with --orders. Otherwise it needs no upgrade"
            );
            ensure!(
                report.closing.as_ref().is_none_or(|used| *used == named),
                "the bank was upgraded from another closing than that in {}",
                statements.display()
            );
        }
    } else if args.check || args.orders.is_some() {
        bail!(Usage(format!("--check and --orders are for a bank, and {} is not a bank's", path.display())));
    } else if let Some(data) = named("data") {
        let has_log = keys.contains_key("witness") || keys.contains_key("validator");
        report.step(&data, if has_log { tallyline_migrate::log } else { tallyline_migrate::archive })?;
    }
    Ok(network)
}

fn bank(path: &Path, network: &Network, repeated_orders: Option<PathBuf>) -> Result<Bank> {
    let config = tallyline_bank::Config::load(path)?;
    let key = NodeKeys::load(&config.keys)?.signing;
    let index = config.index_in(network, &key.public())?;
    config.check_apart()?;
    let tallyline_bank::Config { data, mirror, opening_orders, .. } = config;
    Ok(Bank { config: path.to_owned(), opening_orders, data, mirror, index, key, repeated_orders })
}

fn wallet(folder: &Path, network: &Arc<Network>, report: &mut Report) -> Result<()> {
    report.step(folder, |folder| tallyline_migrate::wallet(folder, network))?;
    report.step(&folder.join("till"), |folder| tallyline_migrate::tills(folder, network))
}

fn advise_on_archives(network: &Network) {
    let archives = network.file().archives.len();
    if archives < 3 {
        eprintln!(
            "This network lists {archives} of the three archives that it should have. It works, but while one is down no request \
             expires, and a validator that restarts with its witness waits. To add a third, run `tallyline member init --archive HOST`, \
             and list it by an amendment: see \"Adding and removing nodes\" in docs/operations.md."
        );
    }
}

impl Report {
    fn step(&mut self, folder: &Path, upgrade: impl FnOnce(&Path) -> Result<bool>) -> Result<()> {
        let was_old = upgrade(folder).with_context(|| format!("cannot upgrade {}", folder.display()))?;
        self.upgraded.extend(was_old.then(|| folder.to_owned()));
        Ok(())
    }

    fn closed(&mut self, closing: Closing) {
        (self.digest, self.closing) = (Some(closing.digest()), Some(closing));
    }

    fn opened(&mut self, bank: &Bank) -> Result<()> {
        if let Some(Summary { closing, opened }) = bank.summary()? {
            self.closed(closing);
            self.banks.push(BankReport { opened, undecided_file: bank.undecided_file() });
        }
        Ok(())
    }

    fn print(&self) {
        self.upgraded.iter().for_each(|folder| println!("Upgraded {}", folder.display()));
        self.checked.iter().for_each(|folder| println!("{} can be upgraded.", folder.display()));
        if let Some(closing @ Closing { statement, not_whole, .. }) = &self.closing {
            println!("Format 1 ends with statement {statement}.\n  digest     {}", closing.digest());
            not_whole.iter().for_each(|validator| println!("  not whole  the log of validator {validator}"));
        } else if self.upgraded.is_empty() && self.checked.is_empty() {
            println!("Nothing here is of format 1.");
        }
        for BankReport { opened: Opened { accounts, balances, undecided, .. }, undecided_file } in &self.banks
        {
            println!(
                "At its next start, a bank opens\n  accounts   {accounts}\n  balances   {balances}, in minor units"
            );
            println!("  undecided  {undecided}, for its operator, in {}", undecided_file.display());
        }
    }
}
