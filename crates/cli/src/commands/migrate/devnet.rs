//! A devnet's upgrade takes the steps of a real network's members, one after another.

use std::path::Path;

use anyhow::{Context, Result, bail};
use tallyline_devnet::{Devnet, Manifest, Processes, Role};
use tallyline_store::DataFolder;

use super::{Report, advise_on_archives, bank, closing, wallet};
use crate::commands::devnet::start_survivors;
use crate::exit::Usage;
use crate::log_source::LogSources;
use crate::runtime::block_on;

/// The devnet's own statements, so that any which its user keeps are left as they are.
const CLOSING: &str = "closing";

pub fn upgrade(dir: &Path, sources: &LogSources, report: &mut Report) -> Result<()> {
    if !Devnet::exists(dir) {
        bail!(Usage(format!("{} is not a devnet's folder", dir.display())));
    }
    DataFolder::Devnet.is_old(dir)?;
    let _lock = tallyline_migrate::lock(dir)?;
    let (devnet, mut banks) = (Devnet::open_in_any_format(dir)?, Vec::new());
    let network = devnet.network();
    for node in devnet.nodes().iter().filter(|node| node.id.role == Role::Bank) {
        let bank = bank(&node.config, network, None)?;
        if bank.is_old()? {
            bank.check(network)?;
            banks.push(bank);
        }
    }
    for node in devnet.nodes() {
        match node.id.role {
            Role::Witness | Role::Validator => report.step(&node.data, tallyline_migrate::log)?,
            Role::Archive => report.step(&node.data, tallyline_migrate::archive)?,
            Role::Bank | Role::Gateway | Role::Delivery => {}
        }
    }
    if !banks.is_empty() {
        // A killed devnet leaves its manifest behind, which would tell scripts that it is running.
        let _absent = std::fs::remove_file(Manifest::path(dir));
        if !dir.join(CLOSING).join(closing::FILE).try_exists()? {
            close(&devnet, sources).context("cannot close format 1")?;
        }
        let closed = closing::read(network, &dir.join(CLOSING), sources)?;
        for bank in banks {
            report.step(&bank.data, |_| bank.upgrade(network, || Ok(&closed)).map(|()| true))?;
            report.opened(&bank)?;
        }
        report.closed(closed.closing);
    }
    let wallets = devnet.wallet("").read_dir().into_iter().flatten();
    for folder in wallets.map(|entry| Ok(entry?.path())).collect::<Result<std::collections::BTreeSet<_>>>()? {
        if folder.join("key.toml").exists() {
            wallet(&folder, network, report)?;
        }
    }
    advise_on_archives(network);
    Ok(DataFolder::write_number(dir)?)
}

/// Runs the validators, witnesses and archives for as long as the closing takes. They first make good what a kill left undone.
fn close(devnet: &Devnet, sources: &LogSources) -> Result<()> {
    std::fs::create_dir_all(devnet.dir().join("logs"))?;
    let mut processes = Processes::new(std::env::current_exe()?)?;
    let nodes = devnet
        .nodes()
        .iter()
        .filter(|node| matches!(node.id.role, Role::Witness | Role::Validator | Role::Archive));
    // The nodes of a run that was killed take a moment to follow it, and have the ports until then.
    for node in nodes.clone() {
        [node.data.clone(), node.data.join("journal")]
            .iter()
            .try_for_each(|it| tallyline_migrate::lock(it).map(drop))?;
    }
    block_on(1, async { start_survivors(nodes, &mut processes).await.map(drop) })?;
    closing::draw_up(devnet.network(), &devnet.dir().join(CLOSING), sources)?;
    block_on(1, async {
        processes.stop().await;
        Ok(())
    })
}
