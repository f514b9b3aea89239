//! The bank's work on one customer's line: cancels, withdrawals, returns and pay-backs. A desk exists only while it has any.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_payer::Now;
use tallyline_protocol::{
    Account, Amount, Generation, MAX_RUN_BILLS, Offset, PayBack, PaymentId, PublicKey, REVOKING_FROM,
    Reference, Timestamp,
};

use super::spender::{CANCEL_AGAIN, Draft, Spender};
use super::{Action, Arrival, REVIEW, Refused, Teller, Ticket};
use crate::Result;
use crate::books::{Books, Entry, LostBefore, Movement, OPENING, Rows, Standing, Unclaimed};

/// How long a revoking cancel that joins the last is waited for. One that the books lack may have its point, and it then gets no votes.
const JOINING: Duration = Duration::from_secs(1);
/// A withdrawal waits no longer than this for returns. Those may leave the bank, and so wait at its limit on outflow for any time.
const BEHIND_RETURNS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) struct Desk {
    pub spender: Spender,
    /// Whether a revoking cancel is wanted even if no errand needs one.
    pub must_revoke: bool,
    errands: BTreeMap<Ticket, (Arrival, Errand)>,
    /// The last revoking cancel, the steady time at which it was signed, and how long it is waited for.
    revoking: Option<(PaymentId, Timestamp, Duration)>,
    /// The generation of the last that this desk has had confirmed.
    has_revoked: Generation,
    /// The point after the line's highest revoking cancel, once this desk has tried to take it.
    tried_point: Option<Offset>,
    /// The errands of the last run.
    signed: Vec<Ticket>,
}

#[derive(Clone, Debug)]
pub(super) enum Errand {
    /// Waits until the generations below this are revoked.
    Revoke(Generation),
    Withdraw(String, Amount),
    /// Its `draft` is made anew for each run.
    Return {
        payment: PaymentId,
        amount: Amount,
        draft: Option<Result<Draft, Refused>>,
    },
    /// It `is_ordered` once the books have the order that allows it.
    PayBack {
        owed: Unclaimed,
        is_ordered: bool,
    },
}

impl Desk {
    pub fn add(&mut self, ticket: Ticket, arrival: Arrival, errand: Errand) {
        self.errands.insert(ticket, (arrival, errand));
    }

    pub fn handle_receipt(&mut self, entry: &Entry) {
        if entry.range.start >= REVOKING_FROM {
            (self.has_revoked, self.must_revoke, self.revoking) = (entry.generation, false, None);
        } else if entry.payee != entry.payer {
            self.spender.handle_receipt();
        }
    }

    /// Whether an opening should wait. Otherwise its holder would see money that is about to go back.
    pub fn is_paying_back(&self, books: &Books<impl Rows>) -> Result<bool> {
        for (_, errand) in self.errands.values() {
            if let Errand::PayBack { owed, .. } = errand
                && books.is_ordered_back(&owed.id)?
            {
                return Ok(true);
            }
        }
        Ok(self.spender.is_busy())
    }

    /// Liars can help a revoking cancel to its quorum while honest validators have missed it, and those would go on obeying the
    /// holder. So another goes ahead of whatever else the bank signs.
    fn needs_to_revoke(&self, standing: &Standing) -> bool {
        let goes_ahead = self.has_payments() && standing.generation > self.has_revoked.max(OPENING);
        let is_awaited = self.errands.values().any(|(_, errand)| matches!(errand, Errand::Revoke(_)));
        self.must_revoke || standing.awaits_revocation() || goes_ahead || is_awaited
    }

    fn has_a_late_withdrawal(&self, now: Now) -> bool {
        self.errands.values().any(|(arrival, errand)| {
            matches!(errand, Errand::Withdraw(..)) && now.steady.since(arrival.time) >= BEHIND_RETURNS
        })
    }

    fn has_payments(&self) -> bool {
        self.errands.values().any(|(_, errand)| !matches!(errand, Errand::Revoke(_)))
    }
}

impl<R: Rows> Teller<R> {
    /// An account's desk, which is looked at in the next [`Self::advance`].
    pub(super) fn desk(&mut self, account: PublicKey) -> &mut Desk {
        let spender = Spender::new(self.address(account));
        let (must_revoke, errands, revoking, has_revoked, tried_point, signed) = Default::default();
        self.stirred.insert(account);
        self.desks.entry(account).or_insert(Desk {
            spender,
            must_revoke,
            errands,
            revoking,
            has_revoked,
            tried_point,
            signed,
        })
    }

    pub(super) fn work_at_desk(&mut self, now: Now, account: PublicKey) -> Result<()> {
        let Some(mut desk) = self.desks.remove(&account) else { return Ok(()) };
        let standing = self.books.standing(&account)?;
        for (ticket, (arrival, mut errand)) in std::mem::take(&mut desk.errands) {
            if let Errand::PayBack { owed, is_ordered: is_ordered @ false } = &mut errand {
                *is_ordered = self.books.is_ordered_back(&owed.id)?;
            }
            let overdue = arrival.is_overdue(now).then_some(Err(Refused::Undecided));
            match self.outcome(&account, &standing, arrival, &errand)?.or(overdue) {
                Some(answer) => self.finish(ticket, &errand, answer),
                None => desk.add(ticket, arrival, errand),
            }
        }
        // A run that nobody waits for must make way, since validators may never vote on it.
        let returns_must_wait = desk.has_a_late_withdrawal(now);
        let is_awaited =
            |(_, errand): &(_, Errand)| !(returns_must_wait && matches!(errand, Errand::Return { .. }));
        if !desk.signed.iter().filter_map(|ticket| desk.errands.get(ticket)).any(is_awaited) {
            desk.spender.handle_trouble();
        }
        let is_revoking = desk.needs_to_revoke(&standing);
        let must_clear = standing.is_out_of_reach(self.calendar().date(now));
        // A dead revoking cancel is replaced only after a pause, since all those of a superseded process die.
        let is_stale = |&mut (id, since, patience): &mut (PaymentId, Timestamp, Duration)| {
            let patience = if self.outbox.payer_of(&id).is_some() { patience } else { REVIEW };
            !is_revoking || now.steady.since(since) >= patience
        };
        if let Some((id, ..)) = desk.revoking.take_if(is_stale) {
            self.outbox.withdraw(id);
        }
        if is_revoking {
            if desk.revoking.is_none() {
                // Validators keep each separate range for ever, so a cancel joins the last, unless that point has failed.
                let next = self.books.revoked_end(&account)?;
                let is_untried = std::mem::replace(&mut desk.tried_point, next) != next;
                let point = next.filter(|_| is_untried).unwrap_or_else(|| self.outbox.fresh_point(next));
                let id = self.outbox.revoke(now, self.address(account), &standing, point);
                desk.revoking = Some((id, now.steady, if is_untried { JOINING } else { CANCEL_AGAIN }));
            }
        } else if (must_clear || desk.has_payments() || desk.spender.is_busy())
            && desk.spender.clear(now, &self.books, &mut self.outbox)?
        {
            for (_, errand) in desk.errands.values_mut() {
                if let Errand::Return { payment, amount, draft } = errand {
                    *draft = Some(self.draft_return((&account, &standing), payment, *amount)?);
                }
            }
            let drafts = self.plan_at_desk(now, &mut desk, &account, &standing);
            if !drafts.is_empty() {
                desk.spender.sign(now, &standing, drafts, &mut self.outbox);
            }
        }
        if is_revoking || must_clear || !desk.errands.is_empty() || desk.spender.is_busy() {
            self.desks.insert(account, desk);
        }
        Ok(())
    }

    /// How an errand has ended, if it needs nothing more signed.
    fn outcome(
        &mut self,
        account: &PublicKey,
        standing: &Standing,
        arrival: Arrival,
        errand: &Errand,
    ) -> Result<Option<Result<(), Refused>>> {
        Ok(match errand {
            Errand::Revoke(generation) => (standing.revoked_below >= *generation).then_some(Ok(())),
            Errand::Withdraw(..) | Errand::Return { .. } if !standing.was_opened => {
                self.is_current(arrival).then_some(Err(Refused::NotOpen))
            }
            Errand::Withdraw(name, amount) => {
                self.earlier_answer(account, Movement::Withdrawal, name, *amount)?
            }
            Errand::Return { payment, amount, .. } => self.earlier_return(account, payment, *amount)?,
            Errand::PayBack { owed, .. } => {
                let stays = standing.generation >= OPENING && !self.books.is_due_back(account, &owed.id)?;
                (stays || self.books.is_returned(&owed.id)?).then_some(Ok(()))
            }
        })
    }

    fn finish(&mut self, ticket: Ticket, errand: &Errand, answer: Result<(), Refused>) {
        match errand {
            Errand::PayBack { owed, .. } => {
                self.treasury.to_order_back.remove(&ticket);
                self.pay_backs.handle_end(&owed.id, answer.is_ok());
            }
            &Errand::Revoke(generation) if generation > OPENING => {
                self.outbox.actions.push_back(Action::Answer(ticket, answer.map(|()| Some(generation))));
            }
            _ => self.answer(ticket, answer),
        }
    }

    /// The next run. Every point below it is settled, so the books know each name and pay-back that this line has paid.
    /// It has withdrawals or pay-backs, and never both, since a withdrawal's receipt shows that no pay-back is on its way.
    fn plan_at_desk(
        &mut self,
        now: Now,
        desk: &mut Desk,
        account: &PublicKey,
        standing: &Standing,
    ) -> Vec<Draft> {
        let balance = Amount(standing.limit().0.saturating_sub(standing.known().0));
        let (mut drafts, mut references, mut left) = (Vec::new(), BTreeSet::new(), balance);
        let overdrawn = standing.limit().0 - self.books.lost_before().highest_limit(account, standing).0;
        let returns_must_wait = desk.has_a_late_withdrawal(now);
        desk.signed.clear();
        desk.errands.retain(|&ticket, (arrival, errand)| {
            let kept = match errand {
                Errand::Withdraw(name, _) if !LostBefore::takes_back(name.as_bytes()) => overdrawn,
                Errand::Return { .. } => overdrawn,
                _ => 0,
            };
            let balance = Amount(balance.0.saturating_sub(kept));
            let draft @ (payee, reference, amount) = match errand {
                Errand::Withdraw(..) | Errand::Return { .. } if !standing.was_opened => return true,
                Errand::Return { draft: Some(Err(refused)), .. } if self.is_current(*arrival) => {
                    self.answer(ticket, Err(*refused));
                    return false;
                }
                Errand::Withdraw(_, amount) | Errand::Return { amount, .. }
                    if *amount > balance && self.is_current(*arrival) =>
                {
                    self.answer(ticket, Err(Refused::Insufficient(balance)));
                    return false;
                }
                Errand::Withdraw(name, amount) => (
                    self.books.treasury(),
                    Reference::new(name.as_bytes()).expect("a name is short"),
                    *amount,
                ),
                Errand::Return { draft: Some(Ok(draft)), .. } if !returns_must_wait => *draft,
                Errand::PayBack { owed, is_ordered } if self.may_pay_back(*arrival, owed, *is_ordered) => (
                    owed.payer,
                    PayBack { original: owed.id, number: PayBack::AUTOMATIC }.reference(),
                    owed.amount,
                ),
                _ => return true,
            };
            let unasked = if let Errand::PayBack { owed, .. } = errand { Some(owed.id) } else { None };
            let is_withdrawal = |to: Account| to == self.books.treasury();
            if amount.0 <= left.0.saturating_sub(kept)
                && drafts
                    .first()
                    .is_none_or(|&(first, ..): &Draft| is_withdrawal(first) == is_withdrawal(payee))
                && drafts.len() < MAX_RUN_BILLS
                && references.insert(reference.appearance())
                && (payee.bank == self.books.treasury().bank
                    || unasked.is_none_or(|id| self.pay_backs.share.take(now, id, amount)))
            {
                left.0 -= amount.0;
                drafts.push(draft);
                desk.signed.push(ticket);
            }
            true
        });
        drafts
    }
}
