//! The ledger joined to its disk. Every call blocks, and writes take turns.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::{Account, Allowance, BankIndex, Network, Payment, PublicKey, SecretKey, Timestamp};
use tallyline_service::api::archive::Feed;
use tallyline_service::api::bank::AccountState;
use tallyline_service::{Clock, ConfigError, NodeKeys, SystemClock, load_network};
use tallyline_store::MirrorError;

use crate::database::{Database, Position};
use crate::journal::{Entry, Journal};
use crate::ledger::{Books, Changes, Credit, Ledger, Misdirected, Order, Posting, Refused, Totals};
use crate::{Config, Error, OpeningDeposit};

/// The name under which a deposit from the config file is made.
const OPENING: &str = "opening";
/// About how many orders or pieces of news go into one write while the books are being rebuilt.
const REPLAY_BATCH: usize = 10_000;

/// What a scrub made of a pair of the journal's files.
pub enum Condition {
    Whole,
    Repaired,
    /// Neither copy has this record.
    Lost(u64),
}

pub struct Bank {
    pub network: Arc<Network>,
    pub index: BankIndex,
    key: SecretKey,
    database: Database,
    /// The time since which the journal has lost nothing.
    pub whole_since: Timestamp,
    pays_back: bool,
    /// Its lock is the turn to write, for the database too. It is `None` after a write has failed, when the
    /// journal and the books may disagree until the next start.
    journal: Mutex<Option<Journal>>,
}

impl Bank {
    /// Opens the bank's disk, and takes every entry of the journal that the books do not show yet.
    pub fn open(config: &Config) -> Result<Self, Error> {
        let network = Arc::new(load_network(&config.network)?);
        let key = NodeKeys::load(&config.keys)?.signing;
        let (index, _) = (network.banks().find(|(_, bank)| bank.key == key.public())).ok_or_else(|| {
            ConfigError::new(&config.keys, "no bank of the network file has this signing key; if one was added, run `tallyline amendment fetch`")
        })?;
        config.check_apart()?;
        let folders = [config.mirror.clone(), config.data.join("orders")];
        let journal = Journal::open(folders, (network.id(), index))?;
        let database = Database::open(&config.data.join("books"), (network.id(), index))?;
        let (may_be_behind, journal) = (journal.may_be_behind(), Mutex::new(Some(journal)));
        let (whole_since, pays_back) = (Timestamp::ZERO, config.pay_back);
        let mut bank = Self { network, index, key, database, whole_since, pays_back, journal };
        bank.in_turn(|journal| bank.replay(journal))?;
        if may_be_behind || bank.database.whole_since()?.is_none() {
            tracing::info!("the journal is new or a copy, so it may not know all that was done until now");
            _ = bank.order(&Order::Resume(SystemClock.now()))?;
        }
        bank.in_turn(|journal| Ok(journal.note_files()?))?;
        bank.whole_since = bank.database.whole_since()?.expect("it was noted above, if not before");
        config.opening_deposits.iter().try_for_each(|deposit| bank.make_opening(deposit))?;
        Ok(bank)
    }

    /// Carries out an order, durably.
    pub fn order(&self, order: &Order) -> Result<Result<(), Refused>, Error> {
        self.in_turn(|journal| {
            let mut ledger = self.ledger();
            let outcome = ledger.handle_order(order)?;
            let changes = ledger.into_changes();
            if changes != Changes::default() {
                // A crash here or in the write leaves an order that the next start carries out.
                journal.append_order(order)?;
                self.database.write(&changes, Position { entries: journal.count(), feed: None })?;
            }
            Ok(outcome)
        })
    }

    /// See [`Ledger::in_doubt`]. Each comes with the pay-back that the bank would have made.
    pub fn in_doubt(&self, feed: &Feed) -> Result<Vec<(Credit, Payment)>, Error> {
        let sign = |it: Misdirected| (it.credit, it.pay_back(&self.network, self.index, &self.key));
        Ok(self.ledger().in_doubt(feed, self.whole_since)?.into_iter().map(sign).collect())
    }

    /// Takes what a page of an archive's feed proves, durably, and returns how many payments it newly credited.
    /// `resume` is the feed's name and its next cursor, if that is to be saved.
    pub fn take_feed(
        &self,
        feed: &Feed,
        paid_back: &BTreeSet<Credit>,
        resume: Option<(&str, &str)>,
    ) -> Result<usize, Error> {
        self.in_turn(|journal| {
            let mut ledger = self.ledger().knowing_paid_back(paid_back.clone());
            let news = ledger.handle_feed(feed)?;
            let changes = ledger.into_changes();
            let saved = resume.map(|(name, _)| self.cursor(name)).transpose()?.flatten();
            if !news.is_empty() || saved.as_deref() != resume.map(|(_, cursor)| cursor) {
                // A crash here leaves the cursor where it was, and news that the next start takes from the journal.
                journal.append_news(&news)?;
                self.database.write(&changes, Position { entries: journal.count(), feed: resume })?;
            }
            let held = changes.credits.iter().filter(|(_, (_, posting))| *posting == Posting::Held);
            let held = held.inspect(|((_, id), (payee, _))| {
                tracing::error!(%id, %payee, "holding a payment that is too large for its payee's line");
            });
            Ok(changes.credits.len() - changes.misdirected.len() - held.count())
        })
    }

    /// Up to `most` payments that are still to be paid back, of the payers after this one, each with its pay-back.
    pub fn pay_backs(
        &self,
        after: Option<Account>,
        most: usize,
    ) -> Result<Vec<(Misdirected, Payment)>, Error> {
        let sign = |owed: Misdirected| (owed, owed.pay_back(&self.network, self.index, &self.key));
        Ok(self.database.misdirected(after, most)?.into_iter().map(sign).collect())
    }

    /// Notes that these pay-backs are final.
    pub fn finish_pay_backs(&self, paid_back: &[Misdirected]) -> Result<(), Error> {
        self.in_turn(|_| self.database.remove_misdirected(paid_back))
    }

    /// Where an archive's feed resumes.
    pub fn cursor(&self, feed: &str) -> Result<Option<String>, Error> {
        self.database.cursor(feed)
    }

    /// Whether a payment has raised this account's limit.
    pub fn is_credited(&self, key: PublicKey, credit: &Credit) -> Result<bool, Error> {
        Ok(self.database.posting(credit)? == Some((key, Posting::Credited)))
    }

    /// An open account's totals, and an allowance for them.
    pub fn state(&self, key: PublicKey, horizon: Option<Timestamp>) -> Result<Option<AccountState>, Error> {
        let (account, totals) = (Account { bank: self.index, key }, self.database.totals(&key)?);
        Ok(totals.open.then(|| {
            let Allowance { limit, signature } =
                Allowance::issue(&self.network, &self.key, &account, totals.limit());
            let Totals { deposited, received, held, released, .. } = totals;
            AccountState { account, deposited, received, held, released, limit: limit.0, signature, horizon }
        }))
    }

    /// Checks the journal's files that hold record `number`, if any do, and returns the number after them. Writes wait
    /// only if the files need repairing.
    pub fn scrub(&self, number: u64) -> Result<Option<(Condition, u64)>, Error> {
        let Some(pair) = self.in_turn(|journal| Ok(journal.pair_at(number)))? else { return Ok(None) };
        let repair = |journal: &mut Journal| match journal.repair(&pair) {
            Err(MirrorError::Lost(record)) => Ok(Condition::Lost(record)),
            repaired => {
                repaired?;
                Ok(journal.note_files().map(|()| Condition::Repaired)?)
            }
        };
        let condition = if pair.is_whole()? { Condition::Whole } else { self.in_turn(repair)? };
        Ok(Some((condition, pair.end())))
    }

    fn replay(&self, journal: &Journal) -> Result<(), Error> {
        let mut entries = self.database.entries()?;
        if entries > journal.count() {
            return Err(Error::Inconsistent("the books show entries that the journal has lost"));
        }
        while entries < journal.count() {
            let (mut ledger, mut taken) = (self.ledger(), 0);
            while entries < journal.count() && taken < REPLAY_BATCH {
                taken += replay_entry(&mut ledger, journal.read(entries)?)?;
                entries += 1;
            }
            self.database.write(&ledger.into_changes(), Position { entries, feed: None })?;
        }
        Ok(())
    }

    fn make_opening(&self, &OpeningDeposit { account, amount }: &OpeningDeposit) -> Result<(), Error> {
        if account.bank != self.index {
            return Err(Error::OpeningDeposit(account, "the account is at another bank".to_owned()));
        }
        for order in [Order::Open(account.key), Order::Deposit(account.key, OPENING.to_owned(), amount)] {
            self.order(&order)?.map_err(|refused| Error::OpeningDeposit(account, refused.to_string()))?;
        }
        Ok(())
    }

    fn in_turn<T>(&self, write: impl FnOnce(&mut Journal) -> Result<T, Error>) -> Result<T, Error> {
        let mut journal = self.journal.lock();
        let outcome = write(journal.as_mut().ok_or(Error::Inconsistent("an earlier write failed"))?);
        outcome.inspect_err(|_| *journal = None)
    }

    fn ledger(&self) -> Ledger<'_, Database> {
        let pay_back_from = self.pays_back.then_some(self.whole_since);
        Ledger::new(&self.network, self.index, &self.database).paying_back_from(pay_back_from)
    }
}

/// Returns how many orders or pieces of news the entry had.
fn replay_entry(ledger: &mut Ledger<Database>, entry: Entry) -> Result<usize, Error> {
    match entry {
        Entry::Order(order) => (ledger.handle_order(&order)?.map(|()| 1))
            .map_err(|_| Error::Inconsistent("the books refuse an order that was once accepted")),
        Entry::News(news) => {
            news.iter().try_for_each(|news| ledger.handle_news(news).map(drop)).map(|()| news.len())
        }
    }
}
