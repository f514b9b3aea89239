//! The ledger joined to its disk. Every call blocks, and writes take turns.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::{Account, Allowance, BankIndex, Network, PublicKey, SecretKey, Timestamp};
use tallyline_service::api::archive::Feed;
use tallyline_service::api::bank::Standing;
use tallyline_service::{ConfigError, NodeKeys, load_network};

use crate::database::{Database, Position};
use crate::ledger::{Books, Changes, Ledger, Order, Refused};
use crate::orders::Orders;
use crate::{Config, Error, OpeningDeposit};

/// The name under which a deposit from the config file is made.
const OPENING: &str = "opening";
/// How many orders are carried out in one write while the books are being rebuilt.
const REPLAY_BATCH: u64 = 10_000;

pub struct Bank {
    pub network: Arc<Network>,
    pub index: BankIndex,
    key: SecretKey,
    database: Database,
    /// Its lock is the turn to write, for the database too. It is `None` after a write has failed, when the
    /// log and the books may disagree until the next start.
    orders: Mutex<Option<Orders>>,
}

impl Bank {
    /// Opens the bank's disk, and carries out every order that the books do not show yet.
    pub fn open(config: &Config) -> Result<Self, Error> {
        let network = Arc::new(load_network(&config.network)?);
        let key = NodeKeys::load(&config.keys)?.signing;
        let (index, _) = (network.banks().find(|(_, bank)| bank.key == key.public())).ok_or_else(|| {
            ConfigError::new(&config.keys, "no bank of the network file has this signing key")
        })?;
        let local = config.data.join("orders");
        let orders = Orders::open([&*local, &config.mirror].into_iter(), (network.id(), index))?;
        check_apart(config)?;
        let database = Database::open(&config.data.join("books"))?;
        let bank = Self { network, index, key, database, orders: Mutex::new(Some(orders)) };
        bank.in_turn(|orders| bank.replay(orders))?;
        config.opening_deposits.iter().try_for_each(|deposit| bank.make_opening(deposit))?;
        Ok(bank)
    }

    /// Carries out an order, durably.
    pub fn order(&self, order: &Order) -> Result<Result<(), Refused>, Error> {
        self.in_turn(|orders| {
            let mut ledger = self.ledger();
            let outcome = ledger.handle_order(order)?;
            let changes = ledger.into_changes();
            if changes != Changes::default() {
                // A crash here or in the write leaves an order that the next start carries out.
                orders.append(order)?;
                self.database.write(&changes, Position::Orders(orders.count()))?;
            }
            Ok(outcome)
        })
    }

    /// Takes a verified page of an archive's feed, durably, and returns how many payments it newly credited.
    pub fn take_feed(&self, archive: &PublicKey, feed: &Feed, cursor: &str) -> Result<usize, Error> {
        self.in_turn(|_| {
            let mut ledger = self.ledger();
            ledger.handle_feed(feed)?;
            let changes = ledger.into_changes();
            if changes != Changes::default() || self.cursor(archive)?.as_deref() != Some(cursor) {
                // A crash here leaves the cursor where it was, with none of the page counted.
                self.database.write(&changes, Position::Feed(archive, cursor))?;
            }
            Ok(changes.credits.len())
        })
    }

    /// Where an archive's feed resumes.
    pub fn cursor(&self, archive: &PublicKey) -> Result<Option<String>, Error> {
        self.database.cursor(archive)
    }

    /// An open account's totals, and an allowance for them.
    pub fn standing(&self, key: PublicKey, horizon: Option<Timestamp>) -> Result<Option<Standing>, Error> {
        let (account, totals) = (Account { bank: self.index, key }, self.database.totals(&key)?);
        Ok(totals.open.then(|| {
            let Allowance { limit, signature } =
                Allowance::issue(&self.network, &self.key, &account, totals.limit());
            let (deposited, received, refunded) = (totals.deposited, totals.received, totals.refunded);
            Standing { account, deposited, received, refunded, limit: limit.0, signature, horizon }
        }))
    }

    fn replay(&self, orders: &Orders) -> Result<(), Error> {
        let mut done = self.database.orders()?;
        if done > orders.count() {
            return Err(Error::Inconsistent("the books show orders that the log of orders has lost"));
        }
        while done < orders.count() {
            let (mut ledger, end) = (self.ledger(), orders.count().min(done + REPLAY_BATCH));
            for earlier in done..end {
                let outcome = ledger.replay_order(&orders.read(earlier)?)?;
                outcome
                    .map_err(|_| Error::Inconsistent("the books refuse an order that was once accepted"))?;
            }
            self.database.write(&ledger.into_changes(), Position::Orders(end))?;
            done = end;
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

    fn in_turn<T>(&self, write: impl FnOnce(&mut Orders) -> Result<T, Error>) -> Result<T, Error> {
        let mut orders = self.orders.lock();
        let outcome = write(orders.as_mut().ok_or(Error::Inconsistent("an earlier write failed"))?);
        outcome.inspect_err(|_| *orders = None)
    }

    fn ledger(&self) -> Ledger<'_, Database> {
        Ledger::new(&self.network, self.index, &self.database)
    }
}

/// A mirror is worth only as much as it can fail apart from the data.
fn check_apart(config: &Config) -> Result<(), Error> {
    let (data, mirror) = (config.data.canonicalize()?, config.mirror.canonicalize()?);
    if mirror.starts_with(&data) {
        return Err(
            ConfigError::new(&config.mirror, "`mirror` is inside `data`, and would be lost with it").into()
        );
    }
    if data.metadata()?.dev() == mirror.metadata()?.dev() {
        tracing::warn!("`mirror` is on the same disk as `data`: if that disk is lost, so are the deposits");
    }
    Ok(())
}
