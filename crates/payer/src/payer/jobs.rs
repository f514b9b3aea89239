//! Callers' tasks, from their arrival to their answers. A task either follows a payment or waits.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tallyline_protocol::{PaymentId, Timestamp};

use super::draft::Draft;
use super::{PATIENCE, Payer};
use crate::judging::{Judge, Verdict};
use crate::{Action, Bill, Declined, Dossier, Now, PaymentState, PreparedTask, Task, Ticket, Wait};

/// How often waiting tasks are looked at for the passing of time alone.
const REVIEW: Duration = Duration::from_millis(250);

type Followers = SmallVec<[Ticket; 1]>;

/// A task, and how far it has got. Times are steady.
#[derive(Clone, Debug)]
pub(super) struct Job {
    pub task: Task,
    /// See [`PreparedTask::dossiers`].
    pub dossiers: SmallVec<[Dossier; 1]>,
    /// The first question to the bank after it arrived.
    pub bank_serial: u64,
    /// When it arrived.
    pub asked_at: Now,
    /// When it arrived, or its last payment died.
    pub since: Timestamp,
    /// The first list that was asked for after that.
    pub list_serial: u64,
    /// The payment that it follows or, while it waits, the last that died.
    pub payment: Option<PaymentId>,
    /// When it first had a payment.
    pub first_sent: Option<Timestamp>,
    /// How long after its arrival [`Bill::within`] began to run. It is fixed with the first payment.
    pub grace: Option<Duration>,
    /// The owner has cancelled its payment.
    pub is_cancelled: bool,
    /// What it waits for, if that is not just its turn.
    pub wait: Option<Wait>,
    /// Since when it has needed the bank, and the first question after that.
    pub short: Option<(Timestamp, u64)>,
    /// The payment of another amount or spelling whose pay-backs it has heard of.
    pub asked_about: Option<PaymentId>,
    /// The payment of format 1 that it [repeats](Bill::finishes_equal). That was open when it arrived.
    pub repeats: Option<PaymentId>,
    pub recovery: super::recovery::Progress,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Jobs {
    all: HashMap<Ticket, Box<Job>>,
    tickets: u64,
    followers: HashMap<PaymentId, Followers>,
    waiting: BTreeSet<Ticket>,
    /// Those that wait for every point to be settled.
    pub queued: BTreeSet<Ticket>,
    /// Those that have not been considered since they began to wait.
    fresh: Vec<Ticket>,
    review_at: Timestamp,
}

/// What a waiting task does next.
enum Step {
    Done,
    Follow(PaymentId),
    /// It needs nothing to be signed or cancelled.
    Aside(Wait),
    /// It needs its turn, and then this payment, if that is known.
    Queued(Option<Box<Draft>>),
}

impl Jobs {
    pub fn get(&self, ticket: Ticket) -> &Job {
        &self.all[&ticket]
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> &mut Job {
        self.all.get_mut(&ticket).expect("the task has not ended")
    }

    pub fn all(&self) -> impl Iterator<Item = &Job> {
        self.all.values().map(Box::as_ref)
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn all_but_looks(&self) -> BTreeSet<Ticket> {
        self.all.iter().filter(|(_, job)| job.task != Task::Look).map(|(&ticket, _)| ticket).collect()
    }

    pub fn want_a_turn(&self) -> bool {
        !self.queued.is_empty()
    }

    /// The first queued task after `ticket`.
    pub fn after(&self, ticket: Ticket) -> Option<Ticket> {
        self.queued.range(Ticket(ticket.0 + 1)..).next().copied()
    }

    pub fn waiting_for(&self, wait: Wait) -> Vec<Ticket> {
        self.waiting.iter().copied().filter(|&ticket| self.get(ticket).wait == Some(wait)).collect()
    }

    pub fn review_all(&mut self) {
        self.review_at = Timestamp::ZERO;
    }

    pub fn poll_review(&mut self, now: Timestamp) -> Vec<Ticket> {
        let fresh = std::mem::take(&mut self.fresh);
        if now < self.review_at {
            return fresh;
        }
        self.review_at = now + REVIEW;
        self.waiting.iter().copied().collect()
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.waiting.is_empty()).then_some(self.review_at)
    }

    /// The payment `id` has ended. If it was nobody's, any waiting task may have depended on it.
    pub fn take_followers(&mut self, id: PaymentId) -> Followers {
        let followers = self.followers.remove(&id).unwrap_or_default();
        if followers.is_empty() {
            self.review_all();
        }
        followers
    }

    pub fn handle_cancelled(&mut self, id: PaymentId) {
        for ticket in self.followers.get(&id).cloned().unwrap_or_default() {
            self.get_mut(ticket).is_cancelled = true;
        }
    }

    pub fn requeue(&mut self, now: Timestamp, ticket: Ticket, list_serial: u64) {
        let job = self.get_mut(ticket);
        (job.since, job.list_serial, job.short) = (now, list_serial, None);
        self.waiting.insert(ticket);
        self.fresh.push(ticket);
    }

    fn remove(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
        self.queued.remove(&ticket);
        if let Some(followers) =
            self.all.remove(&ticket).and_then(|job| self.followers.get_mut(&job.payment?))
        {
            followers.retain(|other| *other != ticket);
        }
    }
}

impl Payer {
    /// A caller wants something done. It gets one [`Action::Answered`], unless it is withdrawn first.
    pub fn handle_task(&mut self, now: Now, task: Task) -> Ticket {
        self.handle_prepared_task(now, PreparedTask::new(&self.network, task))
    }

    /// The same for a task whose dossiers have been worked out already.
    pub fn handle_prepared_task(
        &mut self,
        now: Now,
        PreparedTask { task, dossiers }: PreparedTask,
    ) -> Ticket {
        match task {
            Task::Restore => self.handle_doubt(),
            Task::Look => self.pursue_what_has_lapsed(now),
            _ => {}
        }
        self.jobs.tickets += 1;
        let (ticket, list_serial) = (Ticket(self.jobs.tickets), self.list.next_serial());
        let job = Job {
            repeats: if let Task::Pay(bill) = &task { self.repeated_old_payment(bill) } else { None },
            dossiers,
            task,
            bank_serial: self.bank.question.next_serial(),
            asked_at: now,
            since: now.steady,
            list_serial,
            payment: None,
            first_sent: None,
            grace: None,
            is_cancelled: false,
            wait: None,
            short: None,
            asked_about: None,
            recovery: Default::default(),
        };
        self.jobs.all.insert(ticket, Box::new(job));
        self.jobs.requeue(now.steady, ticket, list_serial);
        ticket
    }

    /// What a bill comes to as things stand: the payment that it has, if any, or why it would be declined. It starts nothing.
    pub fn foresee(&self, now: Now, bill: &Bill) -> Result<Option<PaymentId>, Declined> {
        let dossier = Dossier::of(bill.payee, &bill.reference);
        match self.judge(now).bill(bill, dossier, |id| self.returned.contains(&id))? {
            Verdict::Follow(id) => Ok(Some(id)),
            Verdict::Undecided(_) => {
                Ok(self.line.alive(dossier).find(|it| it.state.is_open()).map(|it| it.id))
            }
            Verdict::Sign(amount, reference) => {
                self.network.clears(self.account.bank, bill.payee.bank).map_err(Declined::Barred)?;
                Draft::new(bill.payee, amount, reference, Default::default()).map(|_| None)
            }
        }
    }

    /// Its caller has left, so nothing more is signed for it. A payment that it has goes on.
    pub fn handle_withdrawn(&mut self, ticket: Ticket) {
        self.jobs.remove(ticket);
    }

    /// The open payment that does what a task asks, if there is one.
    pub fn following(&self, ticket: Ticket) -> Option<PaymentId> {
        self.jobs.all.get(&ticket)?.payment.filter(|_| !self.jobs.waiting.contains(&ticket))
    }

    /// For how long a task has come no nearer to a payment, if it has none and has not ended.
    pub fn waited_in_vain(&self, now: Now, ticket: Ticket) -> Option<Duration> {
        let job = self.jobs.waiting.contains(&ticket).then(|| self.jobs.get(ticket))?;
        let waited = now.steady.since(job.since);
        let needs_bank = matches!(job.wait, Some(Wait::Bank | Wait::Release));
        Some(if needs_bank { waited } else { waited.min(self.stalled_for(now)) })
    }

    /// What a task waits for, unless it has ended.
    pub fn wait(&self, ticket: Ticket) -> Option<Wait> {
        let own = self.following(ticket).map(Wait::Payment).or(self.jobs.all.get(&ticket)?.wait);
        // A task with no wait of its own and no obstacle has not been considered yet. It is shown as waiting for the bank.
        Some(own.or(self.obstacle()).unwrap_or(Wait::Bank))
    }

    pub(super) fn answer(&mut self, ticket: Ticket, answer: Result<Option<PaymentId>, Declined>) {
        self.jobs.remove(ticket);
        self.act(Action::Answered(ticket, answer));
    }

    /// Takes a waiting task as far as it goes without signing, and returns the payment that it needs, if any.
    pub(super) fn consider(&mut self, now: Now, ticket: Ticket) -> Option<Box<Draft>> {
        if !self.jobs.waiting.contains(&ticket) {
            return None;
        }
        match self.step(now, self.jobs.get(ticket)) {
            Err(declined) => self.answer(ticket, Err(declined)),
            Ok(Step::Done) => self.answer(ticket, Ok(None)),
            Ok(Step::Follow(id)) => self.follow(now, ticket, id),
            Ok(Step::Aside(wait)) => {
                self.jobs.queued.remove(&ticket);
                self.jobs.get_mut(ticket).wait = Some(wait);
                match wait {
                    Wait::History | Wait::OldReceipts => self.list.want(),
                    Wait::Bank => self.bank.question.want(),
                    Wait::PayBacks(id) if self.asked_returned.insert(id) => {
                        self.act(Action::AskReturned(Box::new(self.line.payment(id).terms)))
                    }
                    Wait::Release => self.await_release(now, ticket),
                    _ => {}
                }
            }
            Ok(Step::Queued(draft)) => {
                self.jobs.queued.insert(ticket);
                self.jobs.get_mut(ticket).wait = None;
                return draft;
            }
        }
        None
    }

    pub(super) fn follow(&mut self, now: Now, ticket: Ticket, id: PaymentId) {
        if self.line.get(id).is_some_and(|it| it.state.is_open() && it.is_inherited()) {
            return self.answer(ticket, Err(Declined::HeldBack(id)));
        }
        self.act(Action::Signed(ticket, id));
        if self.line.get(id).is_some_and(|it| it.state.is_settled()) {
            return self.answer(ticket, Ok(Some(id)));
        }
        self.jobs.waiting.remove(&ticket);
        self.jobs.queued.remove(&ticket);
        self.jobs.followers.entry(id).or_default().push(ticket);
        let job = self.jobs.get_mut(ticket);
        job.grace = Some(job.grace_at(now));
        job.payment = Some(id);
        let age = now.steady.since(*job.first_sent.get_or_insert(now.steady));
        self.pursue(now, id, age);
    }

    fn step(&self, now: Now, job: &Job) -> Result<Step, Declined> {
        let judge = self.judge(now);
        if let Some(wait) = self.await_old_payment(job)? {
            return Ok(Step::Aside(wait));
        }
        let has_looked = self.has_looked(job);
        let (payee, verdict) = match &job.task {
            Task::Look if !has_looked => return Ok(Step::Aside(Wait::History)),
            Task::Look => {
                let unheard = self.tracker.unheard.values().find(|id| !self.jobs.followers.contains_key(id));
                let unheard = unheard.filter(|_| now.steady.since(job.since) < PATIENCE);
                return Ok(unheard.map_or(Step::Done, |&id| Step::Aside(Wait::Payment(id))));
            }
            Task::Reclaim | Task::Restore if job.recovery.released.is_some() => {
                return Ok(Step::Aside(Wait::Release));
            }
            Task::Reclaim | Task::Restore | Task::Note(..) => return self.queue_up(now, job, None),
            Task::Pay(bill) => match self.equal_payment(job, bill) {
                Some(id) => return Ok(Step::Follow(id)),
                None => {
                    match judge.bill(bill, job.dossiers.first().copied(), |id| self.returned.contains(&id)) {
                        Err(declined)
                            if let Some(id) = declined.resembled()
                                && job.asked_about != Some(id)
                                && self.open(id).is_none() =>
                        {
                            return Ok(Step::Aside(Wait::PayBacks(id)));
                        }
                        verdict => (bill.payee, verdict?),
                    }
                }
            },
            Task::PayBack(pay_back) => match judge.pay_back(pay_back) {
                Ok(Verdict::Follow(id)) => return Ok(Step::Follow(id)),
                Err(Declined::NotRefundable) => return Err(Declined::NotRefundable),
                // Catch up first. An old copy of the wallet would quote a wrong remainder, or reuse the number of a refund that
                // it has lost.
                _ if self.line.is_behind || self.line.old.is_short() => {
                    return self.queue_up(now, job, None);
                }
                _ if pay_back.refund.number.is_none() && !has_looked => {
                    return Ok(Step::Aside(Wait::History));
                }
                verdict => (pay_back.original.payer, verdict?),
            },
        };
        let (amount, reference) = match verdict {
            Verdict::Follow(id) => return Ok(Step::Follow(id)),
            Verdict::Undecided(_) => return self.queue_up(now, job, None),
            Verdict::Sign(amount, reference) => (amount, reference),
        };
        self.network.clears(self.account.bank, payee.bank).map_err(Declined::Barred)?;
        match (self.dates(now, job), job.payment) {
            (Ok(dates), _) if !job.is_cancelled => {
                if let Task::Pay(Bill { compared_with: Some(learned), .. }) = job.task
                    && learned != self.line.learned
                {
                    return Err(Declined::Outdated);
                }
                self.queue_up(now, job, Some(Box::new(Draft::new(payee, amount, reference, dates)?)))
            }
            // Look at the history before reporting the death, since another device may have paid the bill.
            (_, Some(_)) if self.line.is_behind && !has_looked => Ok(Step::Aside(Wait::History)),
            (_, Some(dead)) => Err(Declined::Dead(dead)),
            (Err(Declined::Expired), None) if !has_looked => Ok(Step::Aside(Wait::History)),
            (Err(Declined::Expired), None) if self.line.is_behind => self.queue_up(now, job, None),
            (Err(Declined::Expired), None) if let Some(wait) = self.await_old_bills(job) => {
                Ok(Step::Aside(wait))
            }
            (dates, None) => Err(dates.expect_err("only a task that has had a payment is cancelled")),
        }
    }

    pub(super) fn judge(&self, now: Now) -> Judge<'_> {
        Judge { network: &self.network, account: self.account, line: &self.line, date: self.clock.date(now) }
    }

    /// Whether the archives have had their chance since the task began to wait, and since the last doubt.
    fn has_looked(&self, job: &Job) -> bool {
        self.list.has_answered(job.list_serial.max(self.behind_until))
    }

    fn queue_up(&self, now: Now, job: &Job, draft: Option<Box<Draft>>) -> Result<Step, Declined> {
        if let Some(refusal) = self.refusal_by_bank()
            && (draft.is_some() || matches!(job.task, Task::Reclaim | Task::Restore | Task::Note(..)))
        {
            // The bank may have changed its mind since it last answered.
            let is_fresh = self.bank.question.has_answered(job.bank_serial);
            return if is_fresh { Err(refusal) } else { Ok(Step::Aside(Wait::Bank)) };
        }
        let in_vain_for =
            now.steady.since(job.since).min(self.list.age(now.steady)).min(self.stalled_for(now));
        if self.line.is_behind && self.has_looked(job) && in_vain_for >= PATIENCE {
            return Err(Declined::NoList);
        }
        Ok(Step::Queued(draft))
    }

    /// See [`Bill::finishes_equal`].
    fn equal_payment(&self, job: &Job, bill: &Bill) -> Option<PaymentId> {
        let is_equal = |id: &PaymentId| {
            bill.may_repeat(&self.line.payment(*id).terms)
                && self.line.get(*id).is_some_and(|it| !it.is_adopted)
                && self.jobs.followers.get(id).is_none_or(Followers::is_empty)
        };
        let old =
            job.repeats.filter(|&id| self.line.get(id).is_some_and(|it| it.state != PaymentState::Dead));
        let may_be_a_retry = bill.finishes_equal && job.dossiers.is_empty();
        old.or(may_be_a_retry.then(|| self.line.open.iter().map(|&(_, id)| id).find(is_equal))?)
    }
}
