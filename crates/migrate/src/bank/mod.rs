//! A bank's upgrade. The new bank reads nothing of format 1: it starts on empty disks, with a file of orders.
//!
//! 1. The orders are worked out from the old journal and the closing, and written beside the config file.
//! 2. The config file gets `opening_orders`. From then on the old bank refuses to start, and the orders never change.
//! 3. The old journal and books are set aside. Until then the new bank refuses to start.

mod accounts;
mod journal;
mod orders;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use accounts::{Accounts, Credit, OldAccount, Why, anchor_of};
use anyhow::{Context, Result, bail, ensure};
pub use orders::Opened;
use serde::Serialize;
use tallyline_audit::{Entry, Item, Sorter};
use tallyline_protocol::{
    Account, BankIndex, Fate, Kind, MAX_ISSUED_AHEAD, Network, PaymentId, PublicKey, Quorum, SecretKey,
    pasted,
};
use tallyline_service::write_atomic;
use tallyline_store::DataFolder;

use crate::folders::{Scratch, lock, name, set_aside, sync_name};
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
    /// Its signing key.
    pub key: SecretKey,
}

impl Bank {
    /// Whether either of its folders is of format 1.
    pub fn is_old(&self) -> Result<bool> {
        Ok(DataFolder::Bank.is_old(&self.data)? | DataFolder::Log.is_old(&self.mirror)?)
    }

    /// The file of what its operator must decide.
    pub fn undecided_file(&self) -> PathBuf {
        self.config.with_extension("undecided.jsonl")
    }

    /// Upgrades it. `closed` is called, and the orders' sums are returned, unless an earlier run has written the orders.
    pub fn upgrade<'a>(
        &self,
        network: &Network,
        closed: impl FnOnce() -> Result<&'a ClosedLog>,
    ) -> Result<Option<Opened>> {
        let _locks = [lock(&self.data.join("orders"))?, lock(&self.mirror)?];
        let opened = match &self.opening_orders {
            None => Some(self.write_orders(network, closed()?)?),
            Some(orders) if *orders == self.orders_file() && orders.exists() => None,
            Some(_) => bail!(
                "{} has `opening_orders` that the upgrade did not write; take that line out",
                self.config.display()
            ),
        };
        for (folder, kind) in [(&self.data, DataFolder::Bank), (&self.mirror, DataFolder::Log)] {
            if kind.is_old(folder)? {
                set_aside(folder, kind)?;
            }
        }
        Ok(opened)
    }

    fn orders_file(&self) -> PathBuf {
        self.config.with_extension("opening.jsonl")
    }

    fn write_orders(&self, network: &Network, closed: &ClosedLog) -> Result<Opened> {
        let accounts = self.count(network, closed)?;
        let (path, mut opened) = (self.orders_file(), Opened::default());
        let (mut orders, mut undecided) = (Lines::create(&path)?, Lines::create(&self.undecided_file())?);
        for (key, account) in accounts {
            let lines = opened.add(Account { bank: self.index, key }, account);
            orders.write(&lines.0)?;
            undecided.write(&lines.1)?;
        }
        orders.finish()?;
        undecided.finish()?;
        // A key that comes before every table is at the top level, and the operator's own text stays as it is.
        let line = format!("opening_orders = {}\n", serde_json::to_string(name(&path))?);
        let text = [line.as_bytes(), &pasted::file(&fs::read(&self.config)?)].concat();
        write_atomic(&self.config, text).context(self.config.display().to_string())?;
        Ok(opened)
    }

    fn count(
        &self,
        network: &Network,
        ClosedLog { closing, cut, log }: &ClosedLog,
    ) -> Result<Vec<(PublicKey, OldAccount)>> {
        let scratch = Scratch::within(&self.data)?;
        let (one, other) =
            (scratch.copy(&self.mirror, "mirror")?, scratch.copy(&self.data.join("orders"), "orders")?);
        let (mut accounts, heard) = (Accounts::default(), Sorter::new());
        journal::read([&one, &other], (network.id(), self.index), |news| {
            Ok(accounts.handle_news(news).map_or(Ok(()), |credit| heard.push(credit))?)
        })
        .with_context(|| format!("cannot read the journal in {} and its mirror", self.data.display()))?;
        accounts.end_journal();
        let mut lost_votes = HashMap::new();
        cut.losses.iter().flat_map(|it| &it.lost.ids).for_each(|&id| *lost_votes.entry(id).or_default() += 1);
        let count = Count {
            bank: self.index,
            quorum: network.quorum(),
            closing,
            lost_votes,
            anchor: anchor_of(&self.key),
        };
        let heard = heard.finish()?;
        count.payments(&mut accounts, log.entries(), heard.iter())?;
        if accounts.logged_markers > accounts.known_markers {
            tracing::warn!(
                "the journal is an old copy, and may lack accounts and deposits; repeat your orders once the bank has started"
            );
        }
        Ok(accounts.finish(&self.key, heard.iter())?)
    }
}

impl Item for Credit {
    fn shard(&self) -> u8 {
        self.id.0[0]
    }

    fn key(&self) -> impl Ord {
        &self.id
    }
}

/// Goes through the closed log and the journal's credits side by side, in the order of their ids. Neither need fit in memory.
struct Count<'a> {
    bank: BankIndex,
    quorum: Quorum,
    closing: &'a Closing,
    lost_votes: HashMap<PaymentId, usize>,
    anchor: PublicKey,
}

impl Count<'_> {
    fn payments(
        &self,
        accounts: &mut Accounts,
        log: impl Iterator<Item = Result<Entry, tallyline_audit::Error>>,
        mut heard: impl Iterator<Item = Result<Credit, tallyline_audit::Error>>,
    ) -> Result<()> {
        let mut next = heard.next().transpose()?;
        for entry in log.map(|entry| entry.map(Some)).chain([Ok(None)]) {
            let (entry, mut is_heard) = (entry?, false);
            while let Some(credit) = next.filter(|credit| entry.is_none_or(|entry| credit.id <= entry.id)) {
                let logged = entry.filter(|entry| entry.id == credit.id);
                self.check_credit(&credit, logged)?;
                accounts.handle_credit(credit);
                (is_heard, next) = (logged.is_some(), heard.next().transpose()?);
            }
            if let Some(entry) = entry.filter(|it| it.kind == Kind::Old) {
                self.take(accounts, &entry, is_heard);
            }
        }
        Ok(())
    }

    fn take(
        &self,
        accounts: &mut Accounts,
        entry @ &Entry { id, payer, payee, range, .. }: &Entry,
        is_heard: bool,
    ) {
        let (is_from_here, is_news_here) = (payer.bank == self.bank, payee.bank == self.bank && !is_heard);
        let amount = range.amount();
        if payer == payee {
            if payer.key == self.anchor && entry.state == Fate::Confirmed {
                accounts.logged_markers = accounts.logged_markers.max(Some(range.start));
            }
        } else if entry.state == Fate::Confirmed {
            if is_from_here {
                accounts.account(payer.key).paid += u128::from(amount.0);
            }
            if is_news_here {
                let issued_by = entry.timestamp.expect("it is confirmed") + MAX_ISSUED_AHEAD;
                accounts.handle_credit(Credit {
                    id,
                    to: payee.key,
                    amount,
                    issued_by,
                    heard_at: None,
                    was_credited: false,
                });
            }
        } else if self.is_unsettled(entry) {
            if is_from_here {
                accounts.account(payer.key).unsettled.push((range, id));
            }
            if is_news_here {
                accounts.account(payee.key).undecided.push((Why::MayBePaid, id, amount));
            }
        }
    }

    fn is_unsettled(&self, entry: &Entry) -> bool {
        self.closing.is_unsettled(self.quorum, entry, self.lost_votes.get(&entry.id).copied().unwrap_or(0))
    }

    /// The bank has verified a proof of each credit, so a closing that rules one out is wrong.
    fn check_credit(&self, Credit { id, .. }: &Credit, logged: Option<Entry>) -> Result<()> {
        if logged.is_none_or(|entry| entry.state != Fate::Confirmed) {
            let may_be_missed =
                self.closing.may_miss_payments(self.quorum) || self.lost_votes.contains_key(id);
            ensure!(
                logged.map_or(may_be_missed, |entry| self.is_unsettled(&entry)),
                "the bank has verified payment {id}, which this closing rules out; do not use it, and tell whoever drew it up"
            );
            tracing::warn!(%id, "a payment to this bank is in no statement; have it settled by its receipt");
        }
        Ok(())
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
