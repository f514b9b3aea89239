//! Payments of format 1. They count for their bills, and no bill is signed until the payer knows them all.
//!
//! Nothing is signed without an allowance. The first one is taken only from the bank, and after the bank's [`Opening`].

use tallyline_protocol::{Payment, PaymentId, ProofFile};

use super::Payer;
use super::jobs::Job;
use crate::{Declined, Entry, Opening, OutgoingPayment, PaymentState, Wait};

impl Payer {
    /// A payment of format 1, with the proof of its end if there is one. It does nothing if that is no news.
    pub fn handle_inherited(&mut self, payment: Payment, state: PaymentState, proof: Option<ProofFile>) {
        let entry = Entry::Inherited(Box::new(payment), state);
        if self.line.fits(&self.network, self.account, &entry) {
            self.record(entry, proof);
            self.end_old_cancels();
        }
    }

    /// What the bank says of format 1. Give it before the rest of that answer, with those of its payments that have been filed.
    pub fn handle_opening(&mut self, mut opening: Opening, filed: &[OutgoingPayment]) {
        let known: Vec<_> = opening.unsettled.iter().filter_map(|&(id, _)| self.line.get(id)).collect();
        known
            .into_iter()
            .chain(filed)
            .for_each(|it| opening.handle_state(it.id, &it.payment.terms, it.state));
        opening.is_waived |= self.line.old.opening.as_ref().is_some_and(|it| it.is_waived);
        if self.line.old.opening.as_ref() != Some(&opening) {
            self.record(Entry::Opened(Box::new(opening)), None);
        }
        self.end_old_cancels();
    }

    /// Whether a [list](crate::Action::List) should bring the account's receipts of format 1.
    pub fn wants_old_receipts(&self) -> bool {
        self.line.old.is_short()
            || (self.line.is_behind && self.line.allowance.is_none() && self.line.old.paid == 0)
    }

    /// Whether most archives' receipts of format 1 must be read before the bank's first word on that format is given. Where
    /// history is lost, a receipt that the bank has not counted can stand in for one that the payer lacks.
    pub fn doubts_old_total(&self, paid: u128, has_lost_history: bool) -> bool {
        self.line.old.opening.is_none() && (has_lost_history || self.line.old.paid > paid)
    }

    /// The payments that the bank calls unsettled. A list should bring each, with its receipt if an archive has one.
    pub fn unsettled(&self) -> Vec<PaymentId> {
        self.line.old.unsettled().collect()
    }

    /// The pending payments of format 1 that wait only for the archives' word: a receipt, or [`Self::handle_lapsed`].
    pub fn unjudged(&self) -> Vec<(PaymentId, Payment)> {
        let has_heard_the_bank = self.line.old.opening.is_some() || self.line.allowance.is_some();
        let uncounted = self.line.old.uncounted().into_iter().filter(|_| has_heard_the_bank);
        uncounted.map(|id| (id, *self.line.payment(id))).collect()
    }

    /// Most archives say that no log, whether or not they have it, confirms this payment.
    pub fn handle_lapsed(&mut self, id: PaymentId) {
        if let Some((_, payment)) = self.unjudged().into_iter().find(|&(other, _)| other == id) {
            self.handle_inherited(payment, PaymentState::Dead, None);
        }
    }

    /// The pending payment of format 1 that a bill with no reference may repeat.
    pub(super) fn repeated_old_payment(&self, bill: &crate::Bill) -> Option<PaymentId> {
        self.line.old.pending.iter().copied().find(|&id| bill.may_repeat(&self.line.payment(id).terms))
    }

    /// What a task waits for if it depends on a pending payment of format 1, which no validator can end.
    pub(super) fn await_old_payment(&self, job: &Job) -> Result<Option<Wait>, Declined> {
        let alive = job.dossiers.iter().flat_map(|&dossier| self.line.alive(Some(dossier)));
        let mut alive = alive.map(|it| it.id).chain(job.repeats);
        let pending = &self.line.old.pending;
        match if pending.is_empty() { None } else { alive.find(|id| pending.contains(id)) } {
            None => Ok(None),
            Some(_) if !self.bank.question.has_answered(job.bank_serial) => Ok(Some(Wait::Bank)),
            Some(_) if self.line.old.is_short() => Ok(Some(Wait::OldReceipts)),
            Some(_) if self.line.allowance.is_none() => {
                Err(self.refusal_by_bank().unwrap_or(Declined::NoAllowance))
            }
            Some(id) if self.line.old.opening.is_some() && self.line.old.uncounted().contains(&id) => {
                Ok(Some(Wait::OldReceipts))
            }
            Some(id) => Err(Declined::HeldBack(id)),
        }
    }

    /// What a task waits for before it is told that its bill has no payment.
    pub(super) fn await_old_bills(&self, job: &Job) -> Option<Wait> {
        let is_untold = self.line.allowance.is_none() && !self.bank.question.has_answered(job.bank_serial);
        is_untold.then_some(Wait::Bank).or(self.line.old.is_short().then_some(Wait::OldReceipts))
    }

    /// A cancel pays nobody, so its end needs no proof.
    fn end_old_cancels(&mut self) {
        self.jobs.review_all();
        for (_, cancel) in self.unjudged().into_iter().filter(|(_, it)| it.terms.is_self_payment()) {
            self.record(Entry::Inherited(Box::new(cancel), PaymentState::Released), None);
        }
    }
}
