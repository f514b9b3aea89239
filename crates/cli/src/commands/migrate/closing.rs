//! The closing of format 1, which is kept in a folder of statements.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use tallyline_audit::{Cut, Log, Statement, Validators, json};
use tallyline_migrate::{ClosedLog, Closing};
use tallyline_protocol::Network;

use crate::commands::settle;
use crate::exit::Usage;
use crate::log_source::{LogSource, LogSources, with_progress};
use crate::statements::StatementFolder;

pub const FILE: &str = "closing.json";

/// Adds the last statement of format 1 to a folder, and names it, unless that has been done. The validators must be running.
pub fn draw_up(network: &Network, path: &Path, sources: &LogSources) -> Result<Closing> {
    let folder = StatementFolder::open_for_writing(path)?;
    if path.join(FILE).try_exists()? {
        return Ok(json::read(&path.join(FILE))?);
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let ends = Closing::ask_for_ends(network, &Validators::new(network, runtime.handle().clone()))?;
    let statement = with_progress(|progress| {
        settle::add(network, &folder, sources, (settle::Reach::Newest, &[]), progress)
    })?;
    let closing = Closing::new(network, &statement, &ends);
    ensure!(
        sources.skip_lost_history || !closing.may_miss_payments(network.quorum()),
        "{} logs have holes or stop short, so a final payment may be in no statement, and its payer would get the money back. \
         Settle any such payment with `settle --receipt`, and then add --skip-lost-history",
        closing.not_whole.len()
    );
    json::write(&path.join(FILE), &closing)?;
    Ok(closing)
}

/// The closing that a folder has.
pub fn named_in(path: &Path) -> Result<Closing> {
    if !path.join(FILE).try_exists()? {
        bail!(Usage(format!(
            "{} has no {FILE}; whoever settles makes it, with `migrate --network FILE --statements FOLDER`",
            path.display()
        )));
    }
    Ok(json::read(&path.join(FILE))?)
}

/// Rebuilds the log under a folder's closing, checking every signature.
pub fn read(network: &Network, path: &Path, sources: &LogSources) -> Result<ClosedLog> {
    let (folder, closing) = (StatementFolder::open(path)?, named_in(path)?);
    let (mut cut, mut receipts, mut hash) = (Cut::empty(network), Vec::new(), None);
    for number in 0..=closing.statement {
        let statement: Statement = json::read(&folder.file(number))?;
        ensure!(statement.previous == hash, "statement {number} does not follow the one before it");
        ensure!(statement.is_intact(), "the hash of statement {number} is not that of its contents");
        (hash, cut) = (Some(statement.hash), statement.cut.following(&cut));
        receipts.extend(statement.receipts);
    }
    ensure!(hash == Some(closing.hash), "{FILE} names a statement that {} does not have", path.display());
    let mut log = with_progress(|progress| {
        let fetched =
            sources.or(LogSource::Folder(folder.log())).fetch(network, Some(&cut), None, progress)?;
        Ok(Log::at(network, &cut, &fetched.export, progress)?)
    })?;
    log.add_receipts(network, receipts.into_iter().map(Ok))?;
    Ok(ClosedLog { closing, cut, log })
}
