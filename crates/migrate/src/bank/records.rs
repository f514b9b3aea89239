//! What a bank knows of format 1 by itself: its journal, its books, and the orders that its operator repeats.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tallyline_audit::Sorter;
use tallyline_bank::books::Movement;
use tallyline_bank::lines::{self, Line};
use tallyline_bank::teller::Request;
use tallyline_protocol::{BankIndex, Network, Term, pasted};

use super::Bank;
use super::accounts::{Accounts, Credit};
use super::books::Books;
use super::journal::{Journal, Order};
use crate::folders::Scratch;

#[derive(Default)]
pub(super) struct Records {
    pub accounts: Accounts,
    /// The payments to its accounts that the bank has verified.
    pub heard: Sorter<Credit>,
}

impl Records {
    pub fn of(bank: &Bank, network: &Network) -> Result<Self> {
        ensure!(
            network.bank_key(bank.index, Term::FIRST)? == bank.key.public(),
            "the bank has had a new key since format 1, and only its first key shows which payments it paid back. \
             Name the first key's file as `keys` in {} for this run, and the new one again before you start the bank",
            bank.config.display()
        );
        let mut records = if bank.is_old()? {
            let advice = if bank.is_overlaid()? {
                ", which have files of both formats (put the backup into empty folders)"
            } else {
                ""
            };
            Self::on_disk(bank, network).with_context(|| {
                format!("cannot read the journal in {} and its mirror{advice}", bank.data.display())
            })?
        } else {
            ensure!(
                bank.repeated_orders.is_some(),
                "neither {} nor {} has data of format 1. Mount those disks, or put back a backup. \
                 If there is none, give every opening and deposit from your own records with --orders",
                bank.data.display(),
                bank.mirror.display()
            );
            Self::default()
        };
        records.accounts.end_journal();
        if let Some(path) = &bank.repeated_orders {
            records.repeat(bank.index, path).context(path.display().to_string())?;
        }
        Ok(records)
    }

    fn on_disk(bank: &Bank, network: &Network) -> Result<Self> {
        let (scratch, owner) = (Scratch::within(&bank.data)?, (network.id(), bank.index));
        let copies =
            [scratch.copy(&bank.mirror, "mirror")?, scratch.copy(&bank.data.join("orders"), "orders")?];
        let journal = Journal::open(copies, owner)?;
        let books = Books::open(&scratch.copy(&bank.data.join("books"), "books")?, owner)
            .and_then(|books| Ok((books.entries()?, books)));
        let flaw = match Self::default().followed_by(&journal, 0) {
            Ok(_) if books.as_ref().is_ok_and(|&(shown, _)| shown > journal.entries()) => {
                "it lacks entries that the books show".to_owned()
            }
            Ok(records) => return Ok(records),
            Err(error) => format!("{error:#}"),
        };
        tracing::warn!(flaw, "the journal is not whole, so the books stand in for it");
        let from_the_books = books.and_then(|(shown, books)| {
            let Self { mut accounts, heard } = Self::default();
            books.read(&mut accounts, |credit| Ok(heard.push(credit)?))?;
            Self { accounts, heard }.followed_by(&journal, shown)
        });
        from_the_books.with_context(|| format!("{flaw}, and the books cannot make that good"))
    }

    /// Adds all of the journal but its first `known` entries.
    fn followed_by(mut self, journal: &Journal, known: u64) -> Result<Self> {
        for entry in known..journal.entries() {
            for news in journal.read(entry)? {
                self.accounts.handle_news(news).map_or(Ok(()), |credit| self.heard.push(credit))?;
            }
        }
        Ok(self)
    }

    fn repeat(&mut self, bank: BankIndex, path: &Path) -> Result<()> {
        let mut repeat = |text| match lines::parse(bank, text).transpose()? {
            None => Ok(()),
            Some(Line::Order(key, request)) if request == Request::OPEN => {
                self.accounts.repeat(Order::Open(key))
            }
            Some(Line::Order(key, Request::Move(Movement::Deposit, name, amount))) => {
                self.accounts.repeat(Order::Deposit(key, name, amount))
            }
            Some(_) => bail!("format 1 had only openings and deposits"),
        };
        let file = fs::read(path)?;
        let file = pasted::file(&file);
        for (number, text) in (1..).zip(file.split(|&byte| byte == b'\n')) {
            repeat(text).with_context(|| format!("line {number}"))?;
        }
        Ok(())
    }
}
