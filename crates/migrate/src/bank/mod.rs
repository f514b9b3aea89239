//! A bank's upgrade. The new bank reads nothing of format 1: it starts on empty disks, with a file of orders.
//!
//! 1. The orders are worked out from the old records and the closing, and written beside the config file with a [`Summary`].
//! 2. The config file gets `opening_orders`. From then on the old bank refuses to start, and the orders never change.
//! 3. Both folders are marked as owing those orders. From then on the new bank starts with no others.
//! 4. The old journal and books are set aside. Until then the new bank refuses to start.

mod accounts;
mod books;
mod count;
mod journal;
mod orders;
mod records;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use accounts::{Why, anchor_of};
use anyhow::{Context, Result, bail, ensure};
use count::Count;
pub use orders::Opened;
use records::Records;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyline_audit::json;
use tallyline_bank::books::LostBefore;
use tallyline_bank::owed::{self, hash_of};
use tallyline_protocol::{Account, BankIndex, Network, SecretKey, pasted};
use tallyline_service::write_atomic;
use tallyline_store::{DataFolder, FORMAT, FolderLock};

use crate::folders::{lock, name, set_aside, sync_name};
use crate::{ClosedLog, Closing};

/// A bank, as its config file describes it.
pub struct Bank {
    /// That file.
    pub config: PathBuf,
    /// Its `opening_orders`.
    pub opening_orders: Option<PathBuf>,
    /// Its `data`.
    pub data: PathBuf,
    /// Its `mirror`.
    pub mirror: PathBuf,
    /// Which bank it is.
    pub index: BankIndex,
    /// Its signing key. Only its first will do for writing the orders.
    pub key: SecretKey,
    /// A file of the openings and deposits that its operator gave under format 1, if its disks may lack any.
    pub repeated_orders: Option<PathBuf>,
}

/// What a bank's opening orders were made from, and what they come to.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Summary {
    pub closing: Closing,
    pub opened: Opened,
}

impl Bank {
    /// Whether either of its folders is of format 1.
    pub fn is_old(&self) -> Result<bool> {
        Ok(DataFolder::Bank.is_old(&self.data)?
            | DataFolder::Mirror.is_old(&self.mirror)?
            | self.is_overlaid()?)
    }

    /// The file of what its operator must decide.
    pub fn undecided_file(&self) -> PathBuf {
        self.config.with_extension("undecided.jsonl")
    }

    /// Whether there is anything to upgrade. A bank that has no data at all may have lost its disks of format 1.
    pub fn needs_upgrade(&self) -> Result<bool> {
        let has_started = DataFolder::is_claimed(&self.data) || DataFolder::is_claimed(&self.mirror);
        let lacks_orders = self.opening_orders.is_none() && (!has_started || self.repeated_orders.is_some());
        Ok(self.is_old()? || lacks_orders)
    }

    /// Fails for whatever would stop [`Self::upgrade`] and does not depend on the closing. The old bank can still start afterwards.
    pub fn check(&self, network: &Network) -> Result<()> {
        let _locks = self.lock()?;
        if !self.names_its_orders()? {
            Records::of(self, network)?;
            Lines::create(&self.draft_file())?.finish()?;
            fs::remove_file(self.draft_file())?;
        }
        Ok(())
    }

    /// Upgrades it. `closed` is called unless an earlier run has written the orders.
    pub fn upgrade<'a>(
        &self,
        network: &Network,
        closed: impl FnOnce() -> Result<&'a ClosedLog>,
    ) -> Result<()> {
        let _locks = self.lock()?;
        if !self.names_its_orders()? {
            let records = Records::of(self, network)?;
            if self.is_overlaid()? {
                self.remove_numbers()?;
            }
            self.write_orders(network, records, closed()?)?;
        }
        ensure!(
            !self.is_overlaid()?,
            "a backup of format 1 has been copied over an upgraded bank. Move aside all that is in each folder which got that copy, \
             and start the bank, which recovers from its other folder or from the archives"
        );
        owed::mark([&self.data, &self.mirror], &self.orders_file())
            .context("cannot mark the bank's folders")?;
        for (folder, kind) in [(&self.data, DataFolder::Bank), (&self.mirror, DataFolder::Mirror)] {
            if kind.is_old(folder)? {
                set_aside(folder, kind)?;
            }
        }
        Ok(())
    }

    /// That of the run which wrote its orders, once it is upgraded.
    pub fn summary(&self) -> Result<Option<Summary>> {
        let is_there = !self.is_old()? && self.summary_file().try_exists()?;
        Ok(is_there.then(|| json::read(&self.summary_file())).transpose()?)
    }

    /// Whether a backup of format 1 has been copied over what a start of this program left. Only format 1's books have a log.
    fn is_overlaid(&self) -> Result<bool> {
        Ok(DataFolder::is_claimed(&self.data) && DataFolder::Log.is_old(&self.data.join("books/log"))?)
    }

    /// Makes such folders plainly of format 1. `data` goes last, so a run that is killed is repeated.
    fn remove_numbers(&self) -> Result<()> {
        let folders = [&self.mirror, &self.data.join("orders"), &self.data.join("books"), &self.data];
        for folder in folders.into_iter().filter(|it| DataFolder::is_claimed(it)) {
            let number = folder.join(format!("FORMAT-{FORMAT}"));
            fs::remove_file(&number).context(number.display().to_string())?;
            sync_name(&number)?;
        }
        Ok(())
    }

    fn lock(&self) -> Result<[Option<FolderLock>; 2]> {
        Ok([lock(&self.data.join("orders"))?, lock(&self.mirror)?])
    }

    fn names_its_orders(&self) -> Result<bool> {
        match &self.opening_orders {
            None => Ok(false),
            Some(orders) if *orders == self.orders_file() && orders.exists() => Ok(true),
            Some(_) => bail!(
                "{} has `opening_orders` that the upgrade did not write; take that line out",
                self.config.display()
            ),
        }
    }

    fn orders_file(&self) -> PathBuf {
        self.config.with_extension("opening.jsonl")
    }

    fn draft_file(&self) -> PathBuf {
        self.config.with_extension("opening.part")
    }

    fn summary_file(&self) -> PathBuf {
        self.config.with_extension("closing.json")
    }

    fn write_orders(&self, network: &Network, records: Records, closed: &ClosedLog) -> Result<()> {
        let (path, draft, mut opened) = (self.orders_file(), self.draft_file(), Opened::default());
        let (mut orders, mut undecided) = (Lines::create(&draft)?, Vec::new());
        let Records { mut accounts, heard } = records;
        let heard = heard.finish()?;
        self.count(network, closed).payments(&mut accounts, closed.log.entries(), heard.iter())?;
        if accounts.is_an_old_copy() && self.repeated_orders.is_none() {
            tracing::warn!(
                "the journal is an old copy, and may lack accounts and deposits; repeat your orders once the bank has started"
            );
        }
        let (mut lost_accounts, mut left_out) = (accounts.logged_names().clone(), Vec::new());
        for (key, account) in accounts.finish(&self.key, heard.iter())? {
            if account.is_open {
                lost_accounts.remove(&LostBefore::name_of(&key));
                left_out.extend(account.left_out().map(|id| (Account { bank: self.index, key }, id)));
            }
            let lines = opened.add(Account { bank: self.index, key }, account);
            orders.write(&lines.0)?;
            undecided.extend(lines.1);
        }
        let overdrawn = undecided.iter().filter(|it| it.why == Why::Overdrawn);
        let overdrawn: Vec<_> = overdrawn.map(|it| (it.account, it.amount.min(u64::MAX.into()))).collect();
        let lost_history = closed.closing.may_miss_payments(network.quorum());
        if lost_history || !overdrawn.is_empty() || !lost_accounts.is_empty() {
            let lost = json!({ "lost_history": lost_history, "overdrawn": overdrawn, "lost_accounts": lost_accounts });
            orders.write(&[lost])?;
        }
        orders.write(&[json!({ "left_out": left_out })])?;
        orders.finish()?;
        ensure!(
            !path.try_exists()? || hash_of(&path)? == hash_of(&draft)?,
            "{} has other orders, from an earlier run. If the bank has ever started with them, name that file as \
             `opening_orders` in {}, and otherwise move it aside. Then run this again",
            path.display(),
            self.config.display()
        );
        let mut lines = Lines::create(&self.undecided_file())?;
        lines.write(&undecided).and_then(|()| lines.finish())?;
        json::write(&self.summary_file(), &Summary { closing: closed.closing.clone(), opened })?;
        fs::rename(&draft, &path).context(path.display().to_string()).and_then(|()| sync_name(&path))?;
        // A key that comes before every table is at the top level, and the operator's own text stays as it is.
        let line = format!("opening_orders = {}\n", serde_json::to_string(name(&path))?);
        let text = [line.as_bytes(), &pasted::file(&fs::read(&self.config)?)].concat();
        write_atomic(&self.config, text).context(self.config.display().to_string())
    }

    fn count<'a>(&self, network: &Network, ClosedLog { closing, cut, .. }: &'a ClosedLog) -> Count<'a> {
        let mut lost_votes = HashMap::new();
        cut.losses.iter().flat_map(|it| &it.lost.ids).for_each(|&id| *lost_votes.entry(id).or_default() += 1);
        Count {
            bank: self.index,
            quorum: network.quorum(),
            closing,
            lost_votes,
            anchor: anchor_of(&self.key),
        }
    }
}

/// A file of JSON lines that only its owner may read.
struct Lines(BufWriter<File>, PathBuf);

impl Lines {
    fn create(path: &Path) -> Result<Self> {
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
        Ok(Self(BufWriter::new(file.context(path.display().to_string())?), path.to_owned()))
    }

    fn write(&mut self, lines: &[impl Serialize]) -> Result<()> {
        let write = |line| Ok::<_, anyhow::Error>(writeln!(self.0, "{}", serde_json::to_string(line)?)?);
        lines.iter().try_for_each(write).with_context(|| self.1.display().to_string())
    }

    fn finish(mut self) -> Result<()> {
        self.0.flush().and_then(|()| self.0.get_ref().sync_all()).context(self.1.display().to_string())?;
        sync_name(&self.1)
    }
}
