//! The thread that owns the [`Teller`] and the disks. It decides nothing.
//!
//! It takes whatever work has gathered, makes the new facts durable with one write, and only then lets anything that follows from
//! them be seen: allowances, payments and answers.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tallyline_payer::Now;
use tallyline_protocol::{PayBack, Timestamp, random};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, Monitor, Shutdown, SystemClock};
use tokio::sync::{oneshot, watch};

use crate::books::{Books, Fact};
use crate::directory::Directory;
use crate::disk::{Database, Journal};
use crate::older_books::add_newer_rows;
use crate::teller::{Action, Answer, Calendar, Phase, Refused, Teller, Ticket};
use crate::{Error, Result};

/// It stops gathering work for one write after this long, so that a backlog of credits holds up no order.
const LONGEST_TURN: Duration = Duration::from_millis(20);

/// Something to do on the writer's thread. What it returns is called once all that it did is durable.
pub type Work = Box<dyn FnOnce(&mut Writer) -> Result<Box<dyn FnOnce()>> + Send>;

pub struct Writer {
    pub teller: Teller<Database>,
    pub journal: Journal,
    /// Who waits for the answer to each request.
    pub callers: HashMap<Ticket, oneshot::Sender<Answer>>,
    pub status: watch::Sender<Status>,
    pub directory: Arc<Directory>,
    pub began: Instant,
    amendments: Amendments,
    metrics: Metrics,
}

/// How the bank stands. It shows only what is durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub phase: Phase,
    pub has_opened: bool,
    pub calendar: Calendar,
    /// See [`Books::skipped_until`].
    pub skipped_until: Option<Timestamp>,
    /// How long the journal is.
    pub journal_entries: u64,
    /// The date on which its phase became [`Phase::Started`].
    pub started_at: Option<Timestamp>,
    /// See [`Books::old_until`].
    pub old_until: Option<Timestamp>,
}

struct Metrics {
    credited: Counter,
    credit_delay: Histogram,
    treasury_payments: Counter,
    pay_backs: Counter,
    failed_pay_backs: Counter,
    undecided: Counter,
    accounts: Gauge,
    incomplete: Gauge,
}

/// The machine's clocks, for a process that began then.
pub fn now(began: Instant) -> Now {
    Now { wall: SystemClock.now(), steady: Timestamp::ZERO + began.elapsed() }
}

/// Takes every entry of the journal that the books do not show yet. It gives up at `shutdown`, and says whether it came to the end.
pub fn replay(
    books: &mut Books<Database>,
    journal: &Journal,
    directory: &Directory,
    shutdown: &Shutdown,
) -> Result<bool> {
    if !journal.has(books.rows().place)? {
        return Err(Error::BooksAhead);
    }
    if !add_newer_rows(books, &journal.reader(), shutdown)? {
        return Ok(false);
    }
    while !journal.ends_at(books.rows().place) && !shutdown.is_triggered() {
        let (facts, next) = journal.read(books.rows().place)?;
        facts.into_iter().try_for_each(|fact| books.handle_fact(fact).map(drop))?;
        books.poll_unsaved();
        books.handle_saved(|account, row| directory.show(account, row));
        books.rows().place = next;
        books.rows().checkpoint_if_due()?;
    }
    Ok(journal.ends_at(books.rows().place))
}

impl Status {
    /// Fails, with the reason, while the bank must answer nobody.
    pub fn check_started(&self) -> Result<(), &'static str> {
        match self.phase {
            Phase::Starting => Err(
                "it has no receipt yet for its first treasury payment; that needs a quorum of validators, and an archive that has any earlier ones which its disks lack; if none has, or an earlier release left a skip unfinished, see \"When a bank's history is lost\" in docs/recovery.md",
            ),
            Phase::Superseded => Err("another process has taken its place"),
            Phase::Started => self.has_opened.then_some(()).ok_or("it is carrying out its opening orders"),
        }
    }
}

impl Writer {
    pub fn new(
        teller: Teller<Database>,
        journal: Journal,
        directory: Arc<Directory>,
        amendments: Amendments,
        monitor: &Monitor,
    ) -> Self {
        let metrics = Metrics {
            credited: monitor.counter("bank_credited_payments", "Incoming payments credited"),
            credit_delay: monitor
                .histogram("bank_credit_seconds", "From a payment's timestamp to its credit"),
            treasury_payments: monitor.counter("bank_treasury_payments", "Deposits and orders confirmed"),
            pay_backs: monitor
                .counter("bank_pay_backs", "Payments to accounts that were never open, paid back"),
            failed_pay_backs: monitor
                .counter("bank_failed_pay_backs", "Attempts at a pay-back that must be repeated"),
            undecided: monitor
                .counter("bank_undecided_orders", "Orders that validators did not confirm in time"),
            accounts: monitor.gauge("bank_accounts", "Accounts that have been opened"),
            incomplete: monitor
                .gauge("bank_incomplete", "1 if an earlier release of the bank skipped lost history"),
        };
        let (callers, status) = Default::default();
        Self { teller, journal, callers, status, directory, began: Instant::now(), amendments, metrics }
    }

    pub fn now(&self) -> Now {
        now(self.began)
    }

    pub fn take(&mut self, facts: impl IntoIterator<Item = Fact>) -> Result<()> {
        let now = self.now();
        facts.into_iter().try_for_each(|fact| self.teller.handle_fact(now, fact).map(drop))
    }

    /// Works until it is sent `None`, or is superseded. Returns the phase that it ended in.
    pub fn run(mut self, inbox: Receiver<Option<Work>>, sender: Sender<Vec<Action>>) -> Result<Phase> {
        let mut is_stopping = false;
        while !is_stopping && self.teller.phase() != Phase::Superseded {
            let patience =
                self.teller.poll_timeout().map_or(Duration::MAX, |due| due.since(self.now().steady));
            let first = inbox.recv_timeout(patience);
            is_stopping = matches!(first, Err(RecvTimeoutError::Disconnected));
            let (mut replies, began) = (Vec::new(), Instant::now());
            for work in first.into_iter().chain(inbox.try_iter()) {
                is_stopping |= work.is_none();
                replies.extend(work.map(|work| work(&mut self)).transpose()?);
                if began.elapsed() >= LONGEST_TURN {
                    break;
                }
            }
            let now = self.now();
            let bank = self.teller.books.treasury().bank;
            let network = self.amendments.network();
            self.teller.handle_outflow_limit(network.outflow_limit(bank), network.is_suspended(bank));
            self.teller.advance(now, random::value())?;
            self.commit(now)?;
            self.act(&sender);
            replies.into_iter().for_each(|reply| reply());
            self.teller.books.rows().checkpoint_if_due()?;
        }
        self.teller.books.rows().checkpoint().map(|()| self.teller.phase())
    }

    fn commit(&mut self, now: Now) -> Result<()> {
        let facts = self.teller.books.poll_unsaved();
        // A crash here loses only facts that nobody has been shown, and that the feeds bring again.
        if let Some(place) = self.journal.append(&facts)? {
            self.teller.books.rows().place = place;
        }
        self.teller.books.handle_saved(|account, row| self.directory.show(account, row));
        self.count(&facts);
        let calendar = self.teller.calendar();
        let has_started = self.teller.phase() != Phase::Starting;
        let started_at = self.status.borrow().started_at.or(has_started.then(|| calendar.date(now)));
        self.status.send_replace(Status {
            phase: self.teller.phase(),
            has_opened: self.teller.has_opened(),
            calendar,
            skipped_until: self.teller.books.skipped_until(),
            journal_entries: self.journal.count(),
            started_at,
            old_until: self.teller.books.old_until(),
        });
        Ok(())
    }

    fn count(&mut self, facts: &[Fact]) {
        let (bank, metrics) = (self.teller.books.treasury().bank, &self.metrics);
        let saved_at = SystemClock.now();
        for fact in facts {
            if let Fact::Confirmed(entry) = fact
                && entry.payer != entry.payee
            {
                let is_own = entry.by_bank && entry.payer.bank == bank;
                if entry.payer.is_treasury() {
                    metrics.treasury_payments.inc();
                } else if entry.payee.bank == bank && !entry.payee.is_treasury() {
                    metrics.credited.inc();
                    metrics.credit_delay.observe(saved_at.since(entry.timestamp).as_secs_f64());
                }
                if is_own && PayBack::from_reference(&entry.reference).is_some() {
                    metrics.pay_backs.inc();
                }
            }
        }
        let overview = self.teller.books.overview();
        metrics.accounts.set(overview.accounts as i64);
        metrics.incomplete.set(self.teller.books.skipped_until().is_some().into());
        metrics.failed_pay_backs.inc_by(self.teller.failed_pay_backs() - metrics.failed_pay_backs.get());
    }

    fn act(&mut self, sender: &Sender<Vec<Action>>) {
        let mut to_send = Vec::new();
        while let Some(action) = self.teller.poll_action() {
            let Action::Answer(ticket, answer) = action else {
                to_send.push(action);
                continue;
            };
            self.metrics.undecided.inc_by((answer == Err(Refused::Undecided)).into());
            let _may_have_left =
                self.callers.remove(&ticket).expect("a request is answered once").send(answer);
        }
        if !to_send.is_empty() {
            let _the_bank_is_stopping = sender.send(to_send);
        }
    }
}
