//! Whether a bill or a pay-back needs a new payment, given those that are known. It is judged again each time it is signed.
//!
//! A refusal is for good, so it never rests on a payment that is likely to die.

use tallyline_protocol::{Account, Amount, Network, PayBack, PaymentId, Reference, Terms, Timestamp};

use crate::line::Line;
use crate::{Bill, BillState, Declined, Dossier, OutgoingPayment, Refund, Return};

/// What a task comes to.
pub(crate) enum Verdict {
    /// This payment does what it asks.
    Follow(PaymentId),
    /// That depends on how an open payment ends. If that is a payment of its own bill, this is where it stands meanwhile.
    Undecided(Option<BillState>),
    /// It needs a payment of this amount and reference.
    Sign(Amount, Reference),
}

pub(crate) struct Judge<'a> {
    pub network: &'a Network,
    pub account: Account,
    pub line: &'a Line,
    pub date: Timestamp,
}

fn amount(outgoing: &OutgoingPayment) -> Amount {
    outgoing.payment.terms.amount
}

fn left(original: &Terms, pay_backs: &[(u16, &OutgoingPayment)]) -> Amount {
    Amount(pay_backs.iter().fold(original.amount.0, |left, (_, it)| left.saturating_sub(amount(it).0)))
}

fn is_turned_down(pay_backs: &[(u16, &OutgoingPayment)]) -> bool {
    pay_backs.iter().any(|(number, _)| *number == PayBack::AUTOMATIC)
}

fn undecided(id: PaymentId, is_same: bool) -> Verdict {
    Verdict::Undecided(Some(if is_same { BillState::Pending(id) } else { BillState::Unknown(Some(id)) }))
}

impl Judge<'_> {
    /// `is_returned` says whether a confirmed payment has been paid back in full.
    pub fn bill(
        &self,
        bill: &Bill,
        dossier: Option<Dossier>,
        is_returned: impl Fn(PaymentId) -> bool,
    ) -> Result<Verdict, Declined> {
        if PayBack::from_reference(&bill.reference).is_some() {
            return Err(Declined::ReservedReference);
        }
        if bill.payee == self.account {
            return Err(Declined::ToSelf);
        }
        self.by_reference(bill, dossier, is_returned)
    }

    /// The same for any reference, a pay-back's too.
    pub fn by_reference(
        &self,
        bill: &Bill,
        dossier: Option<Dossier>,
        is_returned: impl Fn(PaymentId) -> bool,
    ) -> Result<Verdict, Declined> {
        let is_same =
            |it: &OutgoingPayment| (amount(it), it.payment.terms.reference) == (bill.amount, bill.reference);
        let pay_back = PayBack::from_reference(&bill.reference);
        let alike = self
            .line
            .alive(dossier)
            .filter(|it| PayBack::from_reference(&it.payment.terms.reference) == pay_back);
        let counted = alike.filter(|it| is_same(it) || !is_returned(it.id));
        let Some(known) = counted.min_by_key(|it| (it.state.is_open(), !is_same(it))) else {
            return Ok(Verdict::Sign(bill.amount, bill.reference));
        };
        let (id, reference) = (known.id, known.payment.terms.reference);
        if self.is_doubtful(known) {
            Ok(undecided(id, is_same(known)))
        } else if is_same(known) {
            Ok(Verdict::Follow(id))
        } else if reference == bill.reference {
            Err(Declined::ReferenceTaken(id))
        } else {
            Err(Declined::LookAlike { id, known: reference.into(), asked: bill.reference.into() })
        }
    }

    /// Together, the pay-backs of one payment never exceed it.
    pub fn pay_back(&self, Return { original, refund, while_kept }: &Return) -> Result<Verdict, Declined> {
        if original.payee != self.account || !original.can_be_paid_back() {
            return Err(Declined::NotRefundable);
        }
        let id = original.id(self.network);
        let earlier = self.line.pay_backs(original.payer, id);
        let left = left(original, &earlier);
        let next = earlier.last().map_or(1, |(number, _)| number.saturating_add(1));
        // A payment that is turned down may go back in parts. The first has the automatic number, and decides that all of it is owed.
        let (refund, while_kept) = if refund.number == Some(PayBack::AUTOMATIC) && is_turned_down(&earlier) {
            let last = earlier.iter().find(|(_, it)| it.state.is_open()).map(|(number, _)| *number);
            let number = if left.0 > 0 { next } else { last.unwrap_or(PayBack::AUTOMATIC) };
            (Refund { number: Some(number), ..*refund }, &[][..])
        } else {
            (*refund, &while_kept[..])
        };
        let is_same = |(number, it): &&(u16, &OutgoingPayment)| match refund.number {
            _ if self.is_a_banks_return(*number, it) => false,
            Some(wanted) => *number == wanted,
            None => {
                let is_unfinished = it.state.is_open() && *number != PayBack::AUTOMATIC;
                is_unfinished && refund.amount.map_or(left.0 == 0, |wanted| wanted == amount(it))
            }
        };
        let fits = |it| refund.amount.is_none_or(|wanted| wanted == amount(it));
        if let Some((_, same)) = earlier.iter().filter(|(_, it)| !self.is_doubtful(it)).find(is_same) {
            return if fits(same) {
                Ok(Verdict::Follow(same.id))
            } else {
                Err(Declined::ReferenceTaken(same.id))
            };
        }
        if let Some((_, same)) = earlier.iter().find(is_same) {
            return Ok(undecided(same.id, fits(same)));
        }
        if let Some((_, open)) = earlier.iter().find(|(_, it)| it.state.is_open()) {
            // Only a number shows that the caller means another refund than the open one.
            return Ok(if refund.number.is_some() {
                Verdict::Undecided(None)
            } else {
                undecided(open.id, false)
            });
        }

        // Decline a refund with no number that has the amount of an earlier one. It may be the retry of a caller that timed out,
        // whose refund has been finished since.
        let is_repeat = |(number, it): &&(u16, &OutgoingPayment)| {
            let is_a_refund = *number != PayBack::AUTOMATIC && !self.is_a_banks_return(*number, it);
            is_a_refund && refund.number.is_none() && refund.amount == Some(amount(it))
        };
        if let Some(&(number, _)) = earlier.iter().rfind(is_repeat) {
            return Err(Declined::Repeated { number, next });
        }
        let (amount, number) = (refund.amount.unwrap_or(left), refund.number.unwrap_or(next));
        if left.0 == 0 || amount > left {
            return Err(Declined::TooMuch { left });
        }
        // The number is taken only if the highest possible one has been used, so that `next` could not rise.
        if let Some((_, last)) =
            earlier.iter().find(|(used, it)| *used == number && !self.is_a_banks_return(*used, it))
        {
            return Err(Declined::ReferenceTaken(last.id));
        }
        let sign = Verdict::Sign(amount, PayBack { original: id, number }.reference());
        if while_kept.is_empty() { Ok(sign) } else { self.while_one_is_kept(original, while_kept, sign) }
    }

    /// What the bank has returned counts against the payment, and is none of the merchant's refunds, whatever its number.
    fn is_a_banks_return(&self, number: u16, pay_back: &OutgoingPayment) -> bool {
        number != PayBack::AUTOMATIC && pay_back.payment.terms.is_signed_by_bank(self.network)
    }

    fn while_one_is_kept(
        &self,
        original: &Terms,
        others: &[Terms],
        sign: Verdict,
    ) -> Result<Verdict, Declined> {
        let mut verdict = Err(Declined::NoneKept);
        let own = self.line.pay_backs(original.payer, original.id(self.network));
        let refunded = original.amount.0 - left(original, &own).0;
        for other in others.iter().filter(|&other| other != original) {
            let pay_backs = self.line.pay_backs(other.payer, other.id(self.network));
            let has_no_more_left =
                (1..=other.amount.0.saturating_sub(refunded)).contains(&left(other, &pay_backs).0);
            if has_no_more_left && !is_turned_down(&pay_backs) {
                return Ok(sign);
            }
            if pay_backs.iter().any(|(_, it)| it.state.is_open()) {
                verdict = Ok(Verdict::Undecided(None));
            }
        }
        verdict
    }

    fn is_doubtful(&self, it: &OutgoingPayment) -> bool {
        let terms = &it.payment.terms;
        let is_ending = self.line.called_off.contains(&it.id)
            || self.date > terms.deadline
            || self.line.settled.overlaps(&terms.range());
        self.line.is_awaited(it.id) && (it.is_adopted || self.line.is_behind || is_ending)
    }
}
