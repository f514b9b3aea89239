//! Returning a payment from a frozen account, at the operator's order.
//!
//! A return is the payment's next refund, signed by the bank. Like a withdrawal, it is confirmed only if the bank knew all that the
//! account had paid. So on any disk, the bank knew every earlier refund and return of that payment.
//!
//! A payment that came before its account was opened may have an order to go back, which the holder's first spending would end. Its
//! return is that very pay-back, made at once. So the two are never both made, and the operator is promised nothing that may not happen.

use tallyline_api::bank::State;
use tallyline_protocol::{Amount, Format, PayBack, PaymentId, PublicKey};

use super::spender::Draft;
use super::{Refused, Teller};
use crate::Result;
use crate::books::{Rows, Standing};

impl<R: Rows> Teller<R> {
    /// The answer for a payment that has been returned.
    pub(super) fn earlier_return(
        &self,
        account: &PublicKey,
        payment: &PaymentId,
        amount: Amount,
    ) -> Result<Option<Result<(), Refused>>> {
        let Some((paid, refunds)) = self.books.received(account, payment)? else { return Ok(None) };
        let went_back = paid.format == Format::Two && self.books.is_returned(payment)?;
        let returned = if went_back { Some(paid.amount) } else { refunds.returned };
        Ok(returned.map(|it| if it == amount { Ok(()) } else { Err(Refused::Returned(it)) }))
    }

    /// The payment that returns so much, or why there is none. That holds only once all that the account has signed has ended.
    pub(super) fn draft_return(
        &self,
        (account, standing): (&PublicKey, &Standing),
        payment: &PaymentId,
        amount: Amount,
    ) -> Result<Result<Draft, Refused>> {
        let Some((paid, refunds)) = self.books.received(account, payment)? else {
            return Ok(Err(Refused::NotReceived));
        };
        let left = Amount(paid.amount.0.saturating_sub(refunds.total.0));
        let is_due_back = self.books.is_due_back(account, payment)?;
        let number = if is_due_back { PayBack::AUTOMATIC } else { refunds.last_number.saturating_add(1) };
        let reference = PayBack { original: *payment, number }.reference();
        let is_returnable =
            paid.format == Format::Two && !paid.payer.is_the_banks() && !self.books.is_a_pay_back(payment)?;
        Ok(match standing.control.state {
            _ if !is_returnable => Err(Refused::NotReturnable),
            _ if amount > left => Err(Refused::LessIsLeft(left)),
            _ if is_due_back && amount < paid.amount => Err(Refused::OnlyWhole(paid.amount)),
            State::Open => Err(Refused::NotFrozen),
            _ if self.books.may_lack_refunds(payment, &paid)? => Err(Refused::RefundsUnknown),
            State::Frozen | State::Closed => Ok((paid.payer, reference, amount)),
        })
    }
}
