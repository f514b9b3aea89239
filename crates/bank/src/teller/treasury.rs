//! The treasury's runs: deposits and orders. Each request is judged again before every run, by books that know all below it.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_api::bank::State;
use tallyline_payer::Now;
use tallyline_protocol::{
    Account, Amount, Format, Generation, MAX_ISSUED_AHEAD, MAX_RUN_BILLS, Offset, PaymentId, PublicKey,
    REVOKING_FROM, Reference, Timestamp,
};

use super::desk::Errand;
use super::spender::{Draft, Spender};
use super::{Arrival, MAX_DEPOSIT, Phase, Refused, Request, Teller, Ticket};
use crate::Result;
use crate::books::{Entry, Movement, OPENING, Order, Rows, Unclaimed};

/// Deposits stop here, so that the rest of the treasury's line is left for orders.
const DEPOSITS_END: u64 = REVOKING_FROM.0 - (1 << 60);
/// A run ends once it comes to this, since one that dies uses up that much of the line.
const RUN_AMOUNT: u64 = 1 << 54;
/// So many places in a run are kept for orders to pay back, so neither they nor the operator's orders crowd out the others.
const PAY_BACKS_PER_RUN: usize = MAX_RUN_BILLS / 4;
/// Begins the name of a deposit that makes up what a closed account lacks for a return.
const FOR_RETURN: &str = "for-return";

#[derive(Clone, Debug)]
pub(super) struct Treasury {
    pub spender: Spender,
    /// How many runs this process has signed, and the number of the last that has a receipt.
    pub runs: u64,
    pub confirmed_run: u64,
    /// The end of its own highest confirmed payment.
    pub own_end: Option<Offset>,
    /// Whether a run is needed even if it has nothing else to pay.
    pub wants_a_check: bool,
    /// The latest date of any payment that is to go back.
    pub wanted_until: Option<Timestamp>,
    /// The payments that may need an order to go back, by the tickets of their errands.
    pub to_order_back: BTreeMap<Ticket, Unclaimed>,
    /// The accounts that the last run opened, or would have but for their pay-backs.
    pub opening: BTreeSet<PublicKey>,
    /// Its last [knock](super::knocks).
    pub knock: Option<PaymentId>,
    /// Changes come first, so that no bulk of openings and deposits holds up a freeze.
    jobs: BTreeMap<(bool, Ticket), Job>,
    /// The payment whose noes will tell the time.
    probe: Option<PaymentId>,
    /// Whether it has taken up the revocations that earlier processes left unfinished.
    has_resumed: bool,
}

#[derive(Clone, Debug)]
struct Job {
    arrival: Arrival,
    account: PublicKey,
    request: Request,
    /// The generation that its order begins, if the last run that had it is confirmed.
    begins: Option<Generation>,
}

/// What a request comes to, by the books.
pub(super) enum Verdict {
    /// No later order can change this answer.
    Final(Result<(), Refused>),
    /// This answer holds if the books are current.
    Refuse(Refused),
    /// The books show it, and it is in effect once older generations than this are revoked.
    Revoke(Generation),
    Order(Order),
    Deposit(Reference, Amount),
}

/// The payments of the next run. Each was judged without the others, so none may bear on another.
#[derive(Default)]
struct Plan {
    drafts: Vec<Draft>,
    amount: u64,
    /// Each account with the name of a deposit or the time of a boundary, or with nothing for any other order.
    subjects: BTreeSet<(PublicKey, Vec<u8>)>,
}

impl Treasury {
    pub fn new(account: Account) -> Self {
        Self {
            spender: Spender::new(account),
            runs: 0,
            confirmed_run: 0,
            own_end: None,
            wants_a_check: false,
            wanted_until: None,
            to_order_back: BTreeMap::new(),
            opening: BTreeSet::new(),
            knock: None,
            jobs: BTreeMap::new(),
            probe: None,
            has_resumed: false,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && !self.wants_a_check && !self.spender.is_busy()
    }
}

impl Plan {
    /// Says whether the subject was free. If not, the payment must wait for another run.
    fn add(&mut self, subject: (PublicKey, &[u8]), draft: Draft) -> bool {
        let is_free = self.subjects.insert((subject.0, subject.1.to_vec()));
        if is_free {
            self.amount += draft.2.0;
            self.drafts.push(draft);
        }
        is_free
    }

    /// Places are kept for a check, and for so many orders to pay back.
    fn is_full(&self, pay_backs: usize) -> bool {
        self.drafts.len() + pay_backs + 1 >= MAX_RUN_BILLS || self.amount >= RUN_AMOUNT
    }
}

impl<R: Rows> Teller<R> {
    pub(super) fn queue_at_treasury(
        &mut self,
        ticket: Ticket,
        arrival: Arrival,
        account: PublicKey,
        request: Request,
    ) -> Result<()> {
        let job = Job { arrival, account, request, begins: None };
        match self.judge(&job, Offset(0))? {
            Verdict::Final(answer) => self.answer(ticket, answer),
            _ => _ = self.treasury.jobs.insert((!matches!(job.request, Request::Change(..)), ticket), job),
        }
        Ok(())
    }

    pub(super) fn handle_treasury_receipt(&mut self, entry: &Entry) {
        // Validators ignore a cancel's `known`, so its receipt does not show that this process is the newest.
        if entry.payee == entry.payer {
            return;
        }
        self.treasury.spender.handle_receipt();
        self.treasury.own_end = self.treasury.own_end.max(Some(entry.range.end));
        if std::mem::replace(&mut self.treasury.confirmed_run, self.treasury.runs) < self.treasury.runs {
            self.stirred.extend(self.desks.keys());
        }
        // An order is seen through even if its caller has stopped waiting.
        if let Some(Order::Change { account, .. }) = Order::from_reference(&entry.reference) {
            self.desk(account);
        }
    }

    pub(super) fn give_up_at_treasury(&mut self, now: Now) {
        let overdue: Vec<_> =
            self.treasury.jobs.extract_if(.., |_, job| job.arrival.is_overdue(now)).collect();
        overdue.into_iter().for_each(|((_, ticket), _)| self.answer(ticket, Err(Refused::Undecided)));
    }

    pub(super) fn work_at_treasury(&mut self, now: Now) -> Result<()> {
        let account = self.books.treasury();
        if !self.outbox.calendar.is_set() {
            if self.treasury.probe.is_none_or(|id| self.outbox.payer_of(&id).is_none()) {
                let point = self.outbox.fresh_point(None);
                self.treasury.probe =
                    Some(self.outbox.revoke(now, account, &self.books.standing(&account.key)?, point));
            }
            return Ok(());
        }
        // An earlier release skipped lost history, and never had all its orders back. So a replaced key may look valid.
        if self.books.overview().restore.is_some() {
            return Ok(());
        }
        if self.phase() == Phase::Started && !std::mem::replace(&mut self.treasury.has_resumed, true) {
            self.books.awaiting_revocation()?.into_iter().for_each(|account| _ = self.desk(account));
        }
        let has_work =
            self.phase() == Phase::Starting || !self.treasury.is_idle() || !self.treasury.opening.is_empty();
        if has_work && self.treasury.spender.clear(now, &self.books, &mut self.outbox)? {
            self.sign_treasury_run(now)?;
        }
        Ok(())
    }

    fn sign_treasury_run(&mut self, now: Now) -> Result<()> {
        let (account, is_starting) = (self.books.treasury(), self.phase() == Phase::Starting);
        let standing = self.books.standing(&account.key)?;
        self.treasury.opening.clear();
        let (mut plan, mut waiting) = (Plan::default(), Vec::new());
        let pay_backs = self.treasury.to_order_back.len().min(PAY_BACKS_PER_RUN);
        // A process first pays only a check, since its books may be far behind. So no change has an offset as low as `OPENING`.
        while !is_starting
            && !plan.is_full(pay_backs)
            && let Some((place @ (_, ticket), mut job)) = self.treasury.jobs.pop_first()
        {
            let start = Offset(standing.known().0 + plan.amount);
            if !self.consider(ticket, &mut job, start, &mut plan)? {
                waiting.push((place, job));
            }
        }
        self.treasury.jobs.extend(waiting);
        self.order_pay_backs(pay_backs, &mut plan)?;
        let paid_back_until = self.paid_back_until();
        let needs_a_run = std::mem::take(&mut self.treasury.wants_a_check) || is_starting;
        let allows_more = paid_back_until > self.books.overview().paid_back_until;
        // A run has one check at most, since the receipt of either would start the process.
        if !allows_more && self.books.returning_since()?.is_none() {
            plan.drafts.push(self.draft(Order::RETURNING));
        } else if allows_more || (needs_a_run && plan.drafts.is_empty()) {
            plan.drafts.push(self.draft(Order::Check { paid_back_until }));
        }
        if !plan.drafts.is_empty() {
            self.treasury.runs += 1;
            self.treasury.spender.sign(now, &standing, plan.drafts, &mut self.outbox);
            self.knock_if_shut_out(now);
        }
        Ok(())
    }

    /// Takes the next `count` payments that are to go back, and adds an order for each whose account is not open or being opened.
    fn order_pay_backs(&mut self, count: usize, plan: &mut Plan) -> Result<()> {
        for _ in 0..count {
            let (_, owed) = self.treasury.to_order_back.pop_first().expect("they were counted");
            if !self.treasury.opening.contains(&owed.payee)
                && !self.books.standing(&owed.payee)?.was_opened
                && !self.books.is_ordered_back(&owed.id)?
            {
                plan.drafts.push(self.draft(Order::PayBack { payment: owed.id }));
            }
        }
        Ok(())
    }

    /// Adds what a request needs to the plan, and says whether the treasury is done with it.
    fn consider(&mut self, ticket: Ticket, job: &mut Job, start: Offset, plan: &mut Plan) -> Result<bool> {
        match self.judge(job, start)? {
            Verdict::Final(answer) => self.answer(ticket, answer),
            Verdict::Refuse(_) | Verdict::Revoke(_) if !self.is_current(job.arrival) => return Ok(false),
            Verdict::Refuse(refused) => self.answer(ticket, Err(refused)),
            Verdict::Revoke(generation) => {
                self.desk(job.account).add(ticket, job.arrival, Errand::Revoke(generation))
            }
            Verdict::Deposit(name, amount) => {
                plan.add((job.account, &name.appearance()), (self.address(job.account), name, amount));
                return Ok(false);
            }
            Verdict::Order(order @ Order::Boundary { time, .. }) => {
                plan.add((job.account, &time.0.to_be_bytes()), self.draft(order));
                return Ok(false);
            }
            Verdict::Order(order) => {
                let opens = matches!(order, Order::Open { .. });
                self.treasury.opening.extend(opens.then_some(job.account));
                let desk = self.desks.get(&job.account).filter(|_| opens);
                let is_planned = !desk.map_or(Ok(false), |desk| desk.is_paying_back(&self.books))?
                    && plan.add((job.account, &[]), self.draft(order));
                job.begins =
                    (is_planned && matches!(order, Order::Change { .. })).then_some(Generation(start.0));
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `start` is where its payment would begin on the treasury's line.
    fn judge(&self, job: &Job, start: Offset) -> Result<Verdict> {
        let &Job { account, ref request, begins, .. } = job;
        let standing = self.books.standing(&account)?;
        let is_closed = standing.control.state == State::Closed;
        if let Request::Move(movement, name, amount) = request
            && let Some(answer) = self.earlier_answer(&account, *movement, name, *amount)?
        {
            return Ok(Verdict::Final(answer));
        }
        Ok(match *request {
            Request::Boundary(time, checksum) => match self.books.boundary(time)? {
                None => Verdict::Order(Order::Boundary { time, checksum }),
                Some(given) if given == checksum => Verdict::Final(Ok(())),
                Some(_) => Verdict::Final(Err(Refused::OtherLines(time))),
            },
            Request::Return(..) => unreachable!("it goes to the account's desk"),
            Request::Unrecorded(until) if self.books.is_unrecorded_until(until)? => Verdict::Final(Ok(())),
            Request::Unrecorded(until) => Verdict::Order(Order::Unrecorded { until }),
            Request::Open { paid_before, paid_back_until } if !standing.was_opened => {
                // A new account owns nothing that format 1 paid to its address, so its till must ask about all of that.
                let upgraded_by =
                    self.books.first_order().filter(|_| self.is_upgraded && paid_before.is_none());
                let unowned_until = upgraded_by.map(|time| time + MAX_ISSUED_AHEAD);
                let paid_back_until = paid_back_until.max(self.paid_back_until()).max(unowned_until);
                Verdict::Order(Order::Open { account, paid_before, paid_back_until })
            }
            _ if !standing.was_opened => Verdict::Refuse(Refused::NotOpen),
            Request::Change(..) if begins == Some(standing.generation) => {
                Verdict::Revoke(standing.generation)
            }
            Request::Change(change, replaces) => {
                self.judge_change((account, &standing), change, replaces, start)?
            }
            _ if is_closed && !self.suits_a_closed_account(&account, request)? => {
                Verdict::Refuse(Refused::Closed)
            }
            // A process that has yet to learn that it is superseded could otherwise pay this money back.
            Request::Open { .. }
                if standing.received > 0
                    && standing.paid_back_until.is_some()
                    && standing.revoked_below < OPENING =>
            {
                Verdict::Revoke(OPENING)
            }
            Request::Open { .. } => Verdict::Final(Ok(())),
            Request::Move(_, ref name, _) if self.books.names_a_returned_payment(&account, name)? => {
                Verdict::Refuse(Refused::PaidBack)
            }
            Request::Move(_, ref name, amount) => {
                if let Some(verdict) = self.judge_stand_in(account, name, amount)? {
                    return Ok(verdict);
                }
                match MAX_DEPOSIT.min(standing.room()).min(Amount(DEPOSITS_END.saturating_sub(start.0))) {
                    most if amount > most => Verdict::Refuse(Refused::TooLarge(most)),
                    _ => Verdict::Deposit(Reference::new(name.as_bytes()).expect("a name is short"), amount),
                }
            }
        })
    }

    /// A deposit that stands for a payment to it is that payment's credit, and one for a return is about to leave again.
    fn suits_a_closed_account(&self, account: &PublicKey, request: &Request) -> Result<bool> {
        let Request::Move(_, name, _) = request else { return Ok(false) };
        Ok(name.starts_with(FOR_RETURN) || self.books.payment_named(account, name)?.is_some())
    }

    /// Why no deposit is made under the id of a payment that the books have, if none is.
    fn judge_stand_in(&self, account: PublicKey, name: &str, amount: Amount) -> Result<Option<Verdict>> {
        let Some((id, paid)) = self.books.payment_named(&account, name)? else { return Ok(None) };
        if paid.amount != amount {
            return Ok(Some(Verdict::Refuse(Refused::OtherAmount(paid.amount))));
        }
        let is_old = self.books.standing(&account)?.paid_before.is_some();
        Ok(match self.books.left_out() {
            // Nothing is signed for a payment that is credited. A restored bank could meet the deposit first, and credit that instead.
            _ if paid.format == Format::Two => {
                self.books.deposited(&account, name)?.map(|_| Verdict::Final(Ok(())))
            }
            Some(left_out) => {
                (is_old && !left_out.contains(&(account, id))).then_some(Verdict::Final(Ok(())))
            }
            None if self.undecided.contains(&(account, id)) => None,
            None => Some(Verdict::Refuse(Refused::BeforeUpgrade)),
        })
    }

    /// The answer for a deposit or a withdrawal whose name has been used.
    pub(super) fn earlier_answer(
        &self,
        account: &PublicKey,
        movement: Movement,
        name: &str,
        amount: Amount,
    ) -> Result<Option<Result<(), Refused>>> {
        let made = self.books.made(account, movement, name)?;
        if made.is_none() && self.books.has_look_alike(account, movement, name)? {
            return Ok(Some(Err(Refused::LookAlike(movement))));
        }
        if made.is_none() && self.books.has_unspelled(account, amount) {
            return Ok(Some(Err(Refused::Unspelled(movement))));
        }
        Ok(made
            .map(|it| if it.amount == amount { Ok(()) } else { Err(Refused::Conflict(movement, it.amount)) }))
    }

    /// What the books' overview will say once the next run is confirmed.
    fn paid_back_until(&self) -> Option<Timestamp> {
        self.books.overview().paid_back_until.max(self.treasury.wanted_until)
    }

    fn draft(&self, order: Order) -> Draft {
        (Account::orders(self.books.treasury().bank), order.reference(), Amount(1))
    }
}
