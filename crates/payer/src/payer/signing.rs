//! Runs: the only place where a payer claims a range for a bill.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashSet;
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tallyline_protocol::{
    MAX_LIFETIME, MAX_RUN_BILLS, Offset, PROMISED, Payment, PaymentId, Range, RequestReference, Run, Salt,
    SecretKey, Terms, Timestamp,
};

use super::Payer;
use super::draft::Draft;
use super::jobs::Job;
use crate::line::Names;
use crate::{Bill, Declined, Dossier, Entry, Now, Record, Task, Ticket};

/// A bill must have this long left when it is asked for. Catching up with another device may use all of it but [`PROMISED`].
pub const LEAST_LIFETIME: Duration = Duration::from_secs(5);
/// No payment joins a run while so many are open. All of them may split, and validators keep only so many later votes for an account.
const MAX_OPEN: usize = 16_384;
/// A run of more payments than this is signed on every core.
const SIGNED_ALONE: usize = 64;
/// They sign so many while this thread records those before.
const SIGNED_TOGETHER: usize = 512;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Signer {
    pub key: SecretKey,
    /// The random run that payments with no reference may still join.
    pub open_run: Option<OpenRun>,
    /// How often it has signed since its last receipt.
    pub tries: u32,
    /// The steady time before which it signs nothing.
    pub paused_until: Option<Timestamp>,
    /// How many cancels it has cut at the limit, and the steady time before which it cuts no more.
    pub steps: (u32, Timestamp),
    /// For each route, when it may next name holes, and those that have yet to be filled.
    pub holes: BTreeMap<usize, (Timestamp, Vec<Range>)>,
    random: [u8; 32],
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OpenRun {
    run: Run,
    next: Offset,
    /// A steady time.
    closes_at: Timestamp,
}

/// The drafts that are signed together. Each was judged without the others, so none may bear on another.
#[derive(Default)]
struct Plan {
    drafts: Vec<(Ticket, Draft, Range)>,
    bills: HashSet<Dossier>,
    /// The payments that some draft pays back.
    returned: BTreeSet<PaymentId>,
}

impl Signer {
    pub fn new(key: SecretKey) -> Self {
        Self {
            key,
            open_run: None,
            tries: 0,
            paused_until: None,
            steps: Default::default(),
            holes: BTreeMap::new(),
            random: [0; 32],
        }
    }

    pub fn stir(&mut self, fresh: [u8; 32]) {
        self.random.iter_mut().zip(fresh).for_each(|(byte, fresh)| *byte = byte.wrapping_add(fresh));
    }

    /// Pauses for a random time after repeated deaths, so that two devices whose payments keep killing each other get out of
    /// step. The id supplies the randomness.
    pub fn handle_death(&mut self, now: Timestamp, id: PaymentId) {
        self.open_run = None;
        if let Some(doublings) = self.tries.checked_sub(2) {
            let pause = (FIRST_PAUSE * (1 << doublings.min(8))).min(LONGEST_PAUSE);
            self.paused_until = Some(now + pause * (256 + u32::from(id.0[0])) / 512);
        }
    }

    /// Draws random bytes. Others will see them, so they must reveal nothing of the next draw.
    fn draw(&mut self) -> [u8; 16] {
        let hash = |label: u8| {
            <[u8; 32]>::from(Sha256::new().chain_update([label]).chain_update(self.random).finalize())
        };
        let drawn = hash(0);
        self.random = hash(1);
        drawn.as_chunks().0[0]
    }
}

impl Job {
    /// A bill that is signed promptly has all of [`Bill::within`] from then.
    pub fn grace_at(&self, now: Now) -> Duration {
        self.grace.unwrap_or(now.at_most_since(self.asked_at).min(PROMISED))
    }

    /// What is left of [`Bill::within`].
    fn time_left(&self, now: Now) -> Option<Duration> {
        let Task::Pay(Bill { within, .. }) = self.task else { return None };
        Some(within?.saturating_add(self.grace_at(now)).saturating_sub(now.at_most_since(self.asked_at)))
    }
}

impl Payer {
    /// The date and the deadline of a payment that is signed for this task now.
    pub(super) fn dates(&self, now: Now, job: &Job) -> Result<(Timestamp, Timestamp), Declined> {
        let date = self.clock.date(now);
        let Task::Pay(bill) = &job.task else { return Ok((date, date + self.network.longest_deadline())) };
        // A request's reference may have been typed by hand. With any other dates, the till would pay it back.
        let request = RequestReference::parse(&bill.reference).filter(|it| date < it.expires_at);
        let issued_at = request.map_or(date, |it| date.max(it.opens_at()));
        let last = job.payment.map(|id| &self.line.payment(id).terms);
        let earlier =
            RequestReference::parse(&bill.reference).filter(|it| last.is_some_and(|last| it.dates_fit(last)));
        let expires_at = bill.expires_at.or(request.or(earlier).map(|it| it.expires_at));
        let (mut lifetime, waited) = (self.network.longest_deadline(), now.steady.since(job.asked_at.steady));
        for (left, declined) in [
            (expires_at.map(|end| end.since(issued_at)), Declined::Expired),
            (job.time_left(now), Declined::TooLate),
        ] {
            lifetime = lifetime.min(left.unwrap_or(lifetime));
            if lifetime < LEAST_LIFETIME.saturating_sub(waited).max(PROMISED) {
                return Err(declined);
            }
        }
        Ok((issued_at, issued_at + lifetime))
    }

    /// Signs the queued tasks as one run, from the first point that is not settled.
    pub(super) fn sign_run(&mut self, now: Now) {
        assert!(
            self.line.open.is_empty() && self.line.known() == self.line.goal(),
            "it is not the run's turn"
        );
        self.signer.open_run = None;
        let plan = self.plan(now, self.line.known(), false);
        let Some((.., last)) = plan.drafts.last() else { return };
        if !self.take_turn(now, last.end) {
            return;
        }
        let run = if plan.bills.is_empty() {
            let run = Run(self.signer.draw());
            self.signer.open_run =
                Some(OpenRun { run, next: last.end, closes_at: now.steady + MAX_LIFETIME });
            Some(run)
        } else {
            let bills = plan.drafts.iter().map(|(_, draft, range)| (draft.payee, draft.reference, *range));
            (plan.drafts.len() > 1).then(|| Run::of_bills(bills))
        };
        self.signer.tries += 1;
        self.sign_plan(now, plan, run);
    }

    /// Payments with no reference name no bill, so they need not wait for those before them in a random run.
    pub(super) fn extend_run(&mut self, now: Now) {
        while let Some(open) = self.signer.open_run.filter(|it| now.steady < it.closes_at)
            && matches!(self.obstacle(), Some(crate::Wait::Payment(_)))
            && self.line.open.len() < MAX_OPEN
        {
            let plan = self.plan(now, open.next, true);
            let Some((.., last)) = plan.drafts.last() else { return };
            self.signer.open_run = Some(OpenRun { next: last.end, ..open });
            self.sign_plan(now, plan, Some(open.run));
        }
    }

    /// A cancel, if the allowance permits one there.
    pub(super) fn sign_cancel(&mut self, now: Now, range: Range) -> Option<Payment> {
        let (date, allowance) = (self.clock.date(now), self.line.allowance?);
        let terms = Terms {
            known: self.line.known().min(range.start),
            salt: Salt(self.signer.draw()),
            ..Terms::new(&self.network, self.account, self.account, range, date, allowance)
        };
        terms.check(&self.network).is_ok().then(|| terms.sign(&self.network, &self.signer.key))
    }

    fn plan(&mut self, now: Now, mut start: Offset, is_joining: bool) -> Plan {
        let (mut plan, mut ticket) = (Plan::default(), Ticket(0));
        while let Some(next) = self.jobs.after(ticket).filter(|_| plan.drafts.len() < MAX_RUN_BILLS) {
            ticket = next;
            let Some(draft) = self.consider(now, ticket) else { continue };
            let bill = self.jobs.get(ticket).dossiers.first().copied();
            let room = self.line.limit().0.saturating_sub(start.0);
            // Let nothing behind a bill join the open run. Otherwise the run might never end, and the bill would wait for ever.
            if is_joining && bill.is_some() {
                break;
            }
            if bill.as_ref().is_some_and(|bill| plan.bills.contains(bill)) {
                continue;
            }
            if draft.amount.0 > room {
                self.await_money(now, ticket, draft.amount.0 - room);
                continue;
            }
            if let Task::PayBack(pay_back) = &self.jobs.get(ticket).task
                && (pay_back.while_kept.iter().any(|kept| plan.returned.contains(&kept.id(&self.network)))
                    || !plan.returned.insert(pay_back.original.id(&self.network)))
            {
                continue;
            }
            let end = Offset(start.0 + draft.amount.0);
            plan.bills.extend(bill);
            plan.drafts.push((ticket, *draft, Range { start: std::mem::replace(&mut start, end), end }));
        }
        plan
    }

    /// Asks for the next allowance while a plan is on its way, if that leaves less than it takes. What is left then halves between two
    /// such questions, so they are few even if no money comes in.
    fn ask_ahead(&mut self, plan: &Plan) {
        let Some(((ticket, _, first), (.., last))) = plan.drafts.first().zip(plan.drafts.last()) else {
            return;
        };
        let is_limit_new = self.bank.question.has_answered(self.jobs.get(*ticket).bank_serial);
        if !is_limit_new && self.line.limit().0 - last.end.0 < last.end.0 - first.start.0 {
            self.bank.question.want();
        }
    }

    fn sign_plan(&mut self, now: Now, plan: Plan, run: Option<Run>) {
        let (known, allowance) = (self.line.known(), self.line.allowance.expect("a plan fits the limit"));
        self.ask_ahead(&plan);
        let (mut tickets, mut unsigned) = (Vec::new(), Vec::new());
        for (ticket, Draft { payee, reference, issued_at, deadline, .. }, range) in plan.drafts {
            let plain = Terms::new(&self.network, self.account, payee, range, issued_at, allowance);
            let terms = Terms { known, deadline, reference, run, salt: Salt(self.signer.draw()), ..plain };
            debug_assert_eq!(terms.check(&self.network), Ok(()));
            tickets.push(ticket);
            unsigned.push(terms);
        }
        let (network, key) = (self.network.clone(), self.signer.key.clone());
        let sign = |terms: &Terms| (Names::of(&network, terms), Box::new(terms.sign(&network, &key)));
        let (first, rest) =
            unsigned.split_at(if unsigned.len() <= SIGNED_ALONE { unsigned.len() } else { 0 });
        let (mut signed, mut tickets) = (Vec::from_iter(first.iter().map(sign)), tickets.into_iter());
        let mut record = |signed: Vec<(Names, Box<Payment>)>| {
            for ((names, payment), ticket) in signed.into_iter().zip(&mut tickets) {
                self.line.apply_signed(names, &payment);
                self.unsaved.push(Record { entry: Entry::Signed(payment), proof: None });
                self.follow(now, ticket, names.id);
            }
        };
        for part in rest.chunks(SIGNED_TOGETHER) {
            let earlier = std::mem::take(&mut signed);
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| signed = part.par_iter().map(sign).collect());
                record(earlier);
            });
        }
        record(signed);
    }
}
