//! The ledger joined to its disk. Every call blocks, and writes take turns.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tallyline_protocol::{
    Account, Allowance, BankIndex, Grant, MAX_ISSUED_AHEAD, Network, Offset, Payment, ProofFile, PublicKey,
    RangeSet, SecretKey, Timestamp,
};
use tallyline_service::api::archive::Feed;
use tallyline_service::api::bank::{AccountState, PARTLY_RESTORED, Recovery};
use tallyline_service::{NodeKeys, Shutdown, load_network};
use tallyline_store::{DataFolder, MirrorError, Round};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::database::{Database, Position, Rota};
use crate::journal::Journal;
use crate::ledger::{
    AnchorKey, Books, Calendar, Credit, Finding, Floors, Ledger, Marker, Misdirected, Name, News, Order,
    Posting, Progress, Refused, Signer, Totals, floor_cancel,
};
use crate::{Config, Error, OpeningDeposit};

/// The name under which a deposit from the config file is made.
const OPENING: &str = "opening";
/// About how many pieces of news go into one write while the books are being rebuilt.
const REPLAY_BATCH: usize = 10_000;

/// What a scrub made of a pair of the journal's files.
pub enum Condition {
    Whole,
    Repaired,
    /// Neither copy has this record.
    Lost(u64),
}

/// What the markers have shown this process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Whether it knows all that the bank did before it started.
    pub has_started: bool,
    /// Whether accounts and deposits may be missing, until the operator says that they are complete.
    pub is_incomplete: bool,
    /// Whether any account is open.
    pub has_accounts: bool,
    /// Whatever was confirmed before its highest marker was issued by this time.
    pub time: Timestamp,
    /// How many orders wait for a marker.
    pub waiting_orders: usize,
    /// See [`Recovery::missing_accounts`].
    pub missing_accounts: u64,
    /// Names the latest restore.
    pub restore: Offset,
    /// The offset of the next marker.
    pub next: Offset,
}

impl Status {
    /// What the books lack, the operator may not have repeated yet.
    pub fn check_complete(&self) -> Result<(), &'static str> {
        match (self.is_incomplete, self.has_accounts) {
            (false, _) => Ok(()),
            (true, true) => Err(PARTLY_RESTORED),
            (true, false) => Err("it was restored, and has no account until its operator repeats its orders"),
        }
    }

    pub fn recovery(&self) -> Recovery {
        let &Self { waiting_orders, missing_accounts, .. } = self;
        Recovery { restore: self.is_incomplete.then_some(self.restore.0), missing_accounts, waiting_orders }
    }
}

pub struct Bank {
    pub network: Arc<Network>,
    pub index: BankIndex,
    /// How many copies of the journal had to be repaired before they could be opened.
    pub repaired_at_start: u64,
    key: SecretKey,
    database: Database,
    anchor: AnchorKey,
    calendar: Mutex<Calendar>,
    /// Its times are [`Self::age`]s.
    pub floors: Mutex<Floors>,
    began: Instant,
    /// Used only in turn.
    signer: Mutex<Signer>,
    /// It shows only what is durable.
    pub status: watch::Sender<Status>,
    /// Something new waits for a marker.
    pub has_work: Notify,
    /// How many payments have been held since the start.
    pub held: Counter,
    /// Its lock is the turn to write, for the database too. It is `None` after a write has failed, when the
    /// journal and the books may disagree until the next start.
    journal: Mutex<Option<Journal>>,
}

impl Bank {
    /// Opens the bank's disk, and takes every entry of the journal that the books do not show yet. It gives up at
    /// `shutdown`, and the next start goes on from there.
    pub fn open(config: &Config, shutdown: &Shutdown) -> Result<Option<Self>, Error> {
        let network = Arc::new(load_network(&config.network)?);
        let key = NodeKeys::load(&config.keys)?.signing;
        let index = config.index_in(&network, &key.public())?;
        config.check_apart()?;
        DataFolder::Log.check(&config.mirror)?;
        DataFolder::Bank.claim(&config.data)?;
        let folders = [config.mirror.clone(), config.data.join("orders")];
        let journal = Journal::open(folders, (network.id(), index))?;
        let database = Database::open(&config.data.join("books"), (network.id(), index))?;
        let (anchor, signer) = (AnchorKey::new(index, &key), Mutex::new(Signer::new(config.pay_back)));
        let repaired_at_start = journal.repaired_copies();
        let (journal, (status, has_work, held)) = (Mutex::new(Some(journal)), Default::default());
        let bank = Self {
            network,
            index,
            repaired_at_start,
            key,
            database,
            anchor,
            calendar: Mutex::default(),
            floors: Mutex::default(),
            began: Instant::now(),
            signer,
            status,
            has_work,
            held,
            journal,
        };
        if !bank.in_turn(|journal| bank.replay(journal, shutdown))? {
            return Ok(None);
        }
        bank.write(None, |ledger| {
            config.opening_deposits.iter().try_for_each(|deposit| make_opening(ledger, index, deposit))
        })?;
        Ok(Some(bank))
    }

    /// Saves an order, unless it is saved already. It takes effect under the next marker.
    pub fn order(&self, order: &Order) -> Result<Result<Progress, Refused>, Error> {
        let (progress, _) = self.write(None, |ledger| ledger.handle_order(order))?;
        if progress == Ok(Progress::Waiting) {
            self.has_work.notify_one();
        }
        Ok(progress)
    }

    /// Takes the operator's word that no account or deposit is missing, unless it is about another restore. Says which.
    pub fn complete(&self, restore: Option<Offset>) -> Result<bool, Error> {
        let complete = |ledger: &mut Ledger<Database>| {
            let anchor = &ledger.pending()?.anchor;
            let fits = !anchor.is_incomplete || restore == Some(anchor.restore);
            let is_taken = fits && self.signer.lock().has_started();
            is_taken.then(|| ledger.handle_news(News::Complete)).transpose().map(|_| is_taken)
        };
        Ok(self.write(None, complete)?.0)
    }

    /// See [`Signer::skip`].
    pub fn skip_markers(&self) -> Result<bool, Error> {
        Ok(self.write(None, |ledger| self.signer.lock().skip(ledger, tallyline_protocol::random::value()))?.0)
    }

    /// Takes what has been learned of a marker, and returns the one to learn about next, which is safe to send.
    pub fn next_marker(&self, finding: Option<Finding>) -> Result<Option<Marker>, Error> {
        let poll = |ledger: &mut Ledger<Database>| {
            finding.map(|finding| ledger.handle_news(News::Found(finding))).transpose()?;
            self.signer.lock().poll(ledger, tallyline_protocol::random::value())
        };
        Ok(self.write(None, poll)?.0)
    }

    /// The markers that would send a payment back, and are neither confirmed nor dead.
    pub fn undecided_markers(&self) -> Result<Vec<Marker>, Error> {
        Ok(self.database.pending()?.anchor.undecided.into_iter().map(|(marker, _)| marker).collect())
    }

    /// Takes what has been learned of one of those.
    pub fn take_finding(&self, finding: Finding) -> Result<(), Error> {
        self.write(None, |ledger| ledger.handle_news(News::Found(finding))).map(drop)
    }

    /// The present copy of a marker that the journal has.
    pub fn sign(&self, marker: &Marker) -> Payment {
        self.anchor.sign(&self.network, marker, self.calendar.lock().date(marker.issued_at))
    }

    /// See [`Misdirected::returning_account`].
    pub fn returning_account(&self, owed: &Misdirected) -> Account {
        owed.returning_account(self.index, &self.key)
    }

    /// The present copy of a pay-back.
    pub fn sign_pay_back(&self, owed: &Misdirected, released: &RangeSet) -> Payment {
        owed.pay_back(
            &self.network,
            self.index,
            &self.key,
            released,
            self.calendar.lock().date(owed.credit.0),
        )
    }

    /// See [`floor_cancel`].
    pub fn sign_floor(&self, account: Account, floor: Offset) -> Payment {
        floor_cancel(&self.network, &self.key, account, floor, self.calendar.lock().date(Timestamp::ZERO))
    }

    /// Says whether `proof` shows that one of the bank's own payments is past its deadline. The next ones then have a later date.
    pub fn learn_time(&self, own: &Payment, proof: &ProofFile) -> bool {
        let ProofFile::Death(proof) = proof else { return false };
        proof.payment.terms == own.terms
            && proof.verify(&self.network).is_ok()
            && self.calendar.lock().handle_death(self.network.quorum(), proof)
    }

    /// For how long this process has run.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Raises an account's floor, if one is given, and returns what it then is.
    pub fn raise_floor(&self, key: PublicKey, floor: Option<Offset>) -> Result<Offset, Error> {
        floor
            .map(|floor| self.write(None, |ledger| ledger.handle_news(News::Floor(key, floor))))
            .transpose()?;
        Ok(self.database.totals(&key)?.floor)
    }

    /// Takes what a page of an archive's feed proves, durably, and returns how many payments it newly credited.
    /// `resume` is the feed's name and its next cursor, if that is to be saved.
    pub fn take_feed(&self, feed: &Feed, resume: Option<(&str, &str)>) -> Result<usize, Error> {
        for void in feed.void.iter().filter(|void| void.payer.bank == self.index) {
            self.floors.lock().handle_activity(self.age(), void.payer.key, true);
        }
        Ok(self.write(resume, |ledger| ledger.handle_feed(feed))?.1)
    }

    /// The next payments that are still to be paid back, up to `most`.
    pub fn pay_backs(&self, rota: &mut Rota, most: usize) -> Result<Vec<Misdirected>, Error> {
        self.database.misdirected(rota, most)
    }

    /// Notes that these pay-backs are final.
    pub fn finish_pay_backs(&self, paid_back: &[Misdirected]) -> Result<(), Error> {
        let finish = |ledger: &mut Ledger<Database>| {
            paid_back.iter().try_for_each(|&payment| ledger.handle_news(News::PaidBack(payment)).map(drop))
        };
        self.write(None, finish).map(drop)
    }

    /// Where an archive's feed resumes.
    pub fn cursor(&self, feed: &str) -> Result<Option<String>, Error> {
        self.database.cursor(feed)
    }

    /// Whether a payment has raised this account's limit. One that is held does so as a deposit, whose name is its id.
    pub fn is_credited(&self, key: PublicKey, credit: &Credit) -> Result<bool, Error> {
        Ok(self.database.posting(credit)? == Some((key, Posting::Credited))
            || self.database.deposit(&key, &credit.1.to_string())?.is_some())
    }

    /// Whether a marker names this account, and it is not open.
    pub fn is_missing(&self, key: &PublicKey) -> Result<bool, Error> {
        Ok(self.database.named(Name::of(key))?.is_some_and(|named| !named.is_open))
    }

    /// An open account's totals, and an allowance for them.
    pub fn state(&self, key: PublicKey, horizon: Option<Timestamp>) -> Result<Option<AccountState>, Error> {
        let (account, totals) = (Account { bank: self.index, key }, self.database.totals(&key)?);
        Ok(totals.open.then(|| {
            self.floors.lock().handle_activity(self.age(), key, false);
            let Allowance { limit, floor, signer, generation, term, signature } =
                Grant { floor: totals.floor, ..Grant::up_to(totals.limit()) }.sign(
                    &self.network,
                    &self.key,
                    &account,
                );
            let Totals { deposited, received, held, released, paid_back_until, .. } = totals;
            AccountState {
                account,
                deposited,
                received,
                held,
                released,
                limit: limit.0,
                floor: floor.0,
                signer,
                generation: generation.0,
                term,
                signature,
                horizon,
                paid_back_until,
                paid_before: None,
                unsettled: Vec::new(),
            }
        }))
    }

    /// Checks the journal's next files, if the round has any left, and returns what is left of it. Writes wait
    /// only if the files need repairing.
    pub fn scrub(&self, mut round: Round) -> Result<Option<(Condition, Round)>, Error> {
        if self.in_turn(|journal| Ok(std::mem::take(&mut journal.has_uncounted_repair)))? {
            return Ok(Some((Condition::Repaired, round)));
        }
        let Some(pair) = self.in_turn(|journal| Ok(journal.next_pair(&mut round)))? else { return Ok(None) };
        let repair = |journal: &mut Journal| match journal.repair(&pair) {
            Err(MirrorError::Lost(record)) => Ok(Condition::Lost(record)),
            repaired => Ok(repaired.map(|()| Condition::Repaired)?),
        };
        let condition = if pair.is_whole()? { Condition::Whole } else { self.in_turn(repair)? };
        Ok(Some((condition, round)))
    }

    /// Says whether it came to the end.
    fn replay(&self, journal: &Journal, shutdown: &Shutdown) -> Result<bool, Error> {
        let mut place = self.database.place()?;
        if !journal.has(place)? {
            return Err(Error::BooksAhead);
        }
        while !journal.ends_at(place) && !shutdown.is_triggered() {
            let (mut ledger, mut taken) = (self.ledger(), 0);
            while !journal.ends_at(place) && taken < REPLAY_BATCH {
                let (entry, next) = journal.read(place)?;
                (place, taken) = (next, taken + entry.len());
                entry.into_iter().try_for_each(|news| ledger.handle_news(news).map(drop))?;
            }
            self.database.write(&ledger.into_changes().1, Position { journal: Some(place), feed: None })?;
        }
        Ok(journal.ends_at(place))
    }

    /// Makes whatever `decide` does to the ledger durable. Returns its outcome, and how many payments were credited.
    fn write<T>(
        &self,
        resume: Option<(&str, &str)>,
        decide: impl FnOnce(&mut Ledger<Database>) -> Result<T, Error>,
    ) -> Result<(T, usize), Error> {
        self.in_turn(|journal| {
            let mut ledger = self.ledger();
            let (outcome, pending) = (decide(&mut ledger)?, ledger.pending()?);
            let status = Status {
                has_started: self.signer.lock().is_up_to_date(),
                is_incomplete: pending.anchor.is_incomplete,
                has_accounts: pending.has_accounts,
                time: pending.anchor.time() + MAX_ISSUED_AHEAD,
                waiting_orders: pending.orders.len(),
                missing_accounts: pending.missing_accounts,
                restore: pending.anchor.restore,
                next: pending.anchor.next(),
            };
            let (news, changes) = ledger.into_changes();
            let saved = resume.map(|(name, _)| self.cursor(name)).transpose()?.flatten();
            if !news.is_empty() || saved.as_deref() != resume.map(|(_, cursor)| cursor) {
                // A crash here leaves the cursor where it was, and news that the next start takes from the journal.
                self.database.write(&changes, Position { journal: journal.append(&news)?, feed: resume })?;
            }
            self.status.send_if_modified(|shown| std::mem::replace(shown, status) != status);
            let mut credited = 0;
            for ((_, id), (payee, posting)) in &changes.credits {
                credited += usize::from(*posting == Posting::Credited);
                if matches!(posting, Posting::Held(_)) {
                    self.held.inc();
                    tracing::error!(%id, %payee, "holding a payment that is too large for its payee's line, or older than markers that were skipped");
                }
            }
            Ok((outcome, credited))
        })
    }

    fn in_turn<T>(&self, write: impl FnOnce(&mut Journal) -> Result<T, Error>) -> Result<T, Error> {
        let mut journal = self.journal.lock();
        let outcome = write(journal.as_mut().ok_or(Error::Inconsistent("an earlier write failed"))?);
        outcome.inspect_err(|_| *journal = None)
    }

    fn ledger(&self) -> Ledger<'_, Database> {
        Ledger::new(&self.network, self.anchor.account(), &self.database)
    }
}

fn make_opening(
    ledger: &mut Ledger<Database>,
    bank: BankIndex,
    deposit: &OpeningDeposit,
) -> Result<(), Error> {
    let &OpeningDeposit { account, amount } = deposit;
    if account.bank != bank {
        return Err(Error::OpeningDeposit(account, "the account is at another bank".to_owned()));
    }
    for order in [Order::Open(account.key), Order::Deposit(account.key, OPENING.to_owned(), amount)] {
        ledger
            .handle_order(&order)?
            .map_err(|refused| Error::OpeningDeposit(account, refused.to_string()))?;
    }
    Ok(())
}
