//! What may be said of a bill whose caller gets no receipt. Whoever hears "not paid" may pay it another way.

use tallyline_poll::Basis;
use tallyline_protocol::PaymentId;

use super::Payer;
use crate::judging::Verdict;
use crate::{Declined, Dossier, Now, Task};

/// Where a bill or a pay-back stands, on all of the account's devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BillState {
    /// This payment for it is final.
    Paid(PaymentId),
    /// This payment for it may still be confirmed.
    Pending(PaymentId),
    /// It may have been paid: by this payment, which differs from what was asked, or else by one that the payer has not heard of.
    Unknown(Option<PaymentId>),
    /// Neither the payer nor a majority of the archives has a payment for it that is not dead.
    Unpaid,
}

impl Payer {
    /// Where a task stands, or why the payments that it has would have it declined. Only with the `basis` of a
    /// poll that has just listed the account's payments can a named bill be unpaid. It starts nothing.
    pub fn standing(&self, now: Now, task: &Task, basis: Option<Basis>) -> Result<BillState, Declined> {
        let is_informed = basis.is_some() && !self.is_behind();
        let verdict = match task {
            Task::Pay(bill) if let dossier @ Some(_) = Dossier::of(bill.payee, &bill.reference) => {
                match self.judge(now).by_reference(bill, dossier, |id| self.returned.contains(&id)) {
                    // That payment may have been paid back, and another device may then have paid this bill.
                    Err(declined) => return Ok(BillState::Unknown(declined.resembled())),
                    Ok(verdict) => verdict,
                }
            }
            Task::Pay(bill) if let Some(id) = self.repeated_old_payment(bill) => Verdict::Follow(id),
            Task::PayBack(pay_back) => match self.judge(now).pay_back(pay_back) {
                // It would quote a remainder or a number that may be wrong.
                Err(_) if !is_informed => return Ok(BillState::Unknown(None)),
                verdict => verdict?,
            },
            // It names no bill, so no other device can have paid it.
            _ => return Ok(BillState::Unpaid),
        };
        Ok(match verdict {
            Verdict::Follow(id) if self.line.get(id).is_some_and(|it| it.state.is_settled()) => {
                BillState::Paid(id)
            }
            Verdict::Follow(id) => BillState::Pending(id),
            Verdict::Undecided(Some(standing)) => standing,
            Verdict::Undecided(None) | Verdict::Sign(..) if is_informed => BillState::Unpaid,
            Verdict::Undecided(None) | Verdict::Sign(..) => BillState::Unknown(None),
        })
    }
}
