//! A bank's decisions: what it signs, and when it answers its operator. Nothing here has sockets, files or clocks.
//!
//! A process's disks may be an old copy, or another process may be running, and nothing local shows either. So every decision
//! is a payment, and validators confirm a payment only if its signer knew all the earlier ones of that line.
//!
//! - Deposits and orders are payments of the `treasury`. A process has *started* once one of its own has a receipt, and is
//!   *superseded* once its books show a higher one that is not its own.
//! - Withdrawals, returns and pay-backs are payments on the customer's own line, made at that account's `desk`. They spend the money
//!   that they move, so no disk's age can make any.
//! - An answer that a later order could make false is given only with the receipt of a treasury run that was signed after the
//!   request came. A superseded process gets none.

mod calendar;
mod changes;
mod desk;
mod knocks;
mod outbox;
mod pay_backs;
mod request;
mod returns;
mod share;
mod spender;
mod treasury;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use calendar::Calendar;
pub use request::{Answer, Change, MAX_DEPOSIT, Refused, Request, Ticket};
pub use tallyline_api::bank::State;
use tallyline_courier::{Delivery, Outcome};
use tallyline_payer::Now;
use tallyline_protocol::{
    Account, Amount, Death, Format, Network, PaymentId, PublicKey, SecretKey, Terms, Timestamp,
};

use self::desk::{Desk, Errand};
use self::outbox::Outbox;
use self::pay_backs::PayBacks;
use self::treasury::Treasury;
use crate::books::{Books, Entry, Fact, Movement, Rows, Sides};
use crate::{Error, Result};

/// A request that has waited this long is answered with [`Refused::Undecided`], and nothing more is signed for it. That is enough
/// for the run in flight and then its own, even if that is split.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// How often whatever waits is looked at for the passing of time alone.
const REVIEW: Duration = Duration::from_millis(100);

/// One process of a bank.
///
/// After any `handle_*`, call [`Self::advance`]. Then save what [`Books::poll_unsaved`] gives, and only then carry out each
/// [`Self::poll_action`]. Come back at [`Self::poll_timeout`].
#[derive(Clone, Debug)]
pub struct Teller<R> {
    /// Give facts to [`Self::handle_fact`], and not to these.
    pub books: Books<R>,
    outbox: Outbox,
    treasury: Treasury,
    desks: BTreeMap<PublicKey, Desk>,
    /// The desks that have news.
    stirred: BTreeSet<PublicKey>,
    pay_backs: PayBacks,
    has_opened: bool,
    /// Whether the bank is known to date from format 1.
    is_upgraded: bool,
    /// See [`Self::handle_undecided`].
    undecided: Sides,
    tickets: u64,
    review_at: Timestamp,
}

/// Something for the shell to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sign this with the bank's key, and send it by the retry rule until it ends or is withdrawn.
    Send(Box<Terms>),
    /// Stop sending a payment.
    Withdraw(PaymentId),
    /// A request is in effect, or is not.
    Answer(Ticket, Answer),
}

/// Where a process stands among those that have had the bank's key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Its books may lack orders, so it must answer nobody.
    #[default]
    Starting,
    /// It knew every deposit and order when it last heard from the validators.
    Started,
    /// A later process has started, so this one must stop for good.
    Superseded,
}

/// When a request came.
#[derive(Clone, Copy, Debug)]
struct Arrival {
    /// On the steady clock.
    time: Timestamp,
    /// How many runs the treasury had signed.
    runs: u64,
}

impl<R: Rows> Teller<R> {
    /// A process that begins with these books. `pays_back` says whether it returns what is paid to accounts that were never opened.
    pub fn new(network: Arc<Network>, key: SecretKey, books: Books<R>, pays_back: bool) -> Self {
        Self {
            outbox: Outbox::new(network, key),
            treasury: Treasury::new(books.treasury()),
            books,
            desks: BTreeMap::new(),
            stirred: BTreeSet::new(),
            pay_backs: PayBacks::new(pays_back),
            has_opened: false,
            is_upgraded: false,
            undecided: Sides::new(),
            tickets: 0,
            review_at: Timestamp::ZERO,
        }
    }

    /// The bank's opening orders have all been carried out, so an account that the books lack was never opened.
    pub fn handle_opened(&mut self) {
        self.has_opened = true;
    }

    /// The bank dates from format 1, and has read whatever file of opening orders it has. It fails if there was none.
    pub fn handle_upgraded(&mut self) -> Result<()> {
        self.is_upgraded = true;
        self.books.overview().openings.map(drop).ok_or(Error::OpeningOwed)
    }

    /// The upgrade left these payments to the operator. If the books have no [`Fact::LeftOut`], no other of format 1 may be deposited.
    pub fn handle_undecided(&mut self, payments: Sides) {
        self.undecided = payments;
    }

    /// What the bank's customers may now pay to other banks in an hour, and whether the bank is suspended.
    pub fn handle_outflow_limit(&mut self, limit: Option<Amount>, is_suspended: bool) {
        self.pay_backs.share.handle_limits(limit, is_suspended);
    }

    /// Whether [`Self::handle_opened`] has been called.
    pub fn has_opened(&self) -> bool {
        self.has_opened
    }

    /// The operator wants something done. It gets one [`Action::Answer`], unless the process is superseded.
    pub fn handle_request(&mut self, now: Now, account: PublicKey, request: Request) -> Result<Ticket> {
        let (ticket, arrival) = self.admit(now);
        match request {
            Request::Boundary(..) | Request::Unrecorded(_) => {
                self.queue_at_treasury(ticket, arrival, account, request)?
            }
            _ if self.address(account).is_the_banks() => self.answer(ticket, Err(Refused::NotOpen)),
            Request::Change(change, None) if !change.only_stops() => {
                self.answer(ticket, Err(Refused::ReplacesRequired))
            }
            Request::Move(Movement::Withdrawal, name, amount) => {
                self.desk(account).add(ticket, arrival, Errand::Withdraw(name, amount));
            }
            Request::Return(payment, amount) => {
                self.desk(account).add(ticket, arrival, Errand::Return { payment, amount, draft: None });
            }
            request => self.queue_at_treasury(ticket, arrival, account, request)?,
        }
        Ok(ticket)
    }

    /// Takes a fact from any source, and says whether the books lacked it.
    pub fn handle_fact(&mut self, now: Now, fact: Fact) -> Result<bool> {
        if let Fact::Confirmed(entry) = &fact
            && entry.by_bank
            && let Some((payer, sent_at)) = self.outbox.withdraw(entry.id)
        {
            self.outbox.calendar.handle_votes(now, sent_at, entry.timestamp);
            match self.desks.get_mut(&payer) {
                Some(desk) => desk.handle_receipt(entry),
                None if entry.payer.is_treasury() => self.handle_treasury_receipt(entry),
                None => {}
            }
        }
        if let Fact::Confirmed(Entry { payer, .. }) | Fact::Void(payer, ..) = &fact
            && self.desks.contains_key(&payer.key)
        {
            self.stirred.insert(payer.key);
        }
        let entry = if let Fact::Confirmed(entry) = fact { Some(entry) } else { None };
        let is_new = self.books.handle_fact(fact)?;
        if is_new && let Some(entry) = &entry {
            self.is_upgraded |= entry.format == Format::One;
            self.make_way_for(now, entry);
        }
        Ok(is_new)
    }

    /// A courier's news of one of the bank's payments.
    pub fn handle_delivery(&mut self, now: Now, Delivery { id, outcome, .. }: Delivery) -> Result<()> {
        match outcome {
            Outcome::Confirmed(it) => {
                let entry = Entry::new(&self.outbox.network, &it.confirmation(), &it.payment().terms);
                self.handle_fact(now, Fact::Confirmed(entry))?;
            }
            Outcome::Dead(dead) => self.handle_death(now, dead.death()),
            Outcome::Contested | Outcome::Overlaps => self.handle_contested(id),
            // An account's quota of holes does not bind the bank.
            Outcome::Holes { .. } => {}
            Outcome::Overdue | Outcome::Barred(_) => {}
            Outcome::Invalid(reason) => unreachable!("the bank has signed an invalid payment: {reason}"),
        }
        Ok(())
    }

    /// One of the bank's payments has a verified proof of death.
    pub fn handle_death(&mut self, now: Now, death: Death) {
        self.handle_contested(death.id());
        // A proof that shows a yes does not tell the time, since yeses for rivals may be of any age.
        if let Some((_, sent_at)) = self.outbox.withdraw(death.id())
            && !death.shows_a_yes()
        {
            self.outbox.calendar.handle_votes(now, sent_at, death.timestamp());
        }
    }

    /// A gateway says that one of the bank's payments can get no receipt in round 0. A lie costs a cancel.
    fn handle_contested(&mut self, id: PaymentId) {
        let Some(payer) = self.outbox.payer_of(&id) else { return };
        self.desks
            .get_mut(&payer)
            .map_or(&mut self.treasury.spender, |desk| &mut desk.spender)
            .handle_trouble();
    }

    /// Shows the validators an account's floor, since its holder may be idle. The treasury's next run shows its own.
    pub fn carry_floor(&mut self, account: PublicKey) {
        if !self.address(account).is_treasury() {
            self.desk(account).must_revoke = true;
        }
    }

    /// Cancels what [is out of its holder's reach](crate::books::Standing::is_out_of_reach) on an account's line, if anything.
    pub fn clear_line(&mut self, account: PublicKey) {
        self.desk(account);
    }

    /// Does all that can be done now. `random` must be fresh, since salts and runs are named by it.
    pub fn advance(&mut self, now: Now, random: [u8; 32]) -> Result<()> {
        if self.phase() == Phase::Superseded {
            return Ok(());
        }
        // A bank that has lost both disks learns of its past only from the archives.
        if self.has_opened && self.is_upgraded {
            self.handle_upgraded()?;
        }
        self.outbox.stir(random);
        if now.steady >= self.review_at {
            self.review_at = now.steady + REVIEW;
            self.give_up_at_treasury(now);
            self.stirred.extend(self.desks.keys());
        }
        self.work_at_treasury(now)?;
        if self.phase() == Phase::Started {
            self.find_pay_backs(now)?;
            for account in std::mem::take(&mut self.stirred) {
                self.work_at_desk(now, account)?;
            }
            if self.treasury.wants_a_check {
                self.work_at_treasury(now)?;
            }
        }
        Ok(())
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
    }

    /// The steady time at which to call [`Self::advance`], if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        match self.phase() {
            Phase::Superseded => None,
            Phase::Started if self.treasury.is_idle() && self.desks.is_empty() => self.pay_backs_due(),
            _ => Some(self.review_at),
        }
    }

    /// Where the process stands.
    pub fn phase(&self) -> Phase {
        match self.treasury.own_end {
            None => Phase::Starting,
            Some(end) if end < self.books.overview().treasury_end => Phase::Superseded,
            Some(_) => Phase::Started,
        }
    }

    /// What it knows of the time.
    pub fn calendar(&self) -> Calendar {
        self.outbox.calendar
    }

    /// How many pay-backs have run out of time, and are to be tried again.
    pub fn failed_pay_backs(&self) -> u64 {
        self.pay_backs.failed
    }

    fn address(&self, key: PublicKey) -> Account {
        Account { key, ..self.books.treasury() }
    }

    fn admit(&mut self, now: Now) -> (Ticket, Arrival) {
        self.tickets += 1;
        (Ticket(self.tickets), Arrival { time: now.steady, runs: self.treasury.runs })
    }

    fn answer(&mut self, ticket: Ticket, answer: Result<(), Refused>) {
        self.outbox.actions.push_back(Action::Answer(ticket, answer.map(|()| None)));
    }

    /// Whether the books have every order that was in effect when a request came. If that is not certain, it asks the validators.
    fn is_current(&mut self, arrival: Arrival) -> bool {
        let is_current = self.treasury.confirmed_run > arrival.runs;
        // No new check is needed if the run in flight was signed after the request came.
        self.treasury.wants_a_check |=
            !is_current && (self.treasury.runs == arrival.runs || !self.treasury.spender.is_busy());
        is_current
    }
}

impl Arrival {
    fn is_overdue(self, now: Now) -> bool {
        now.steady.since(self.time) >= PATIENCE
    }
}
