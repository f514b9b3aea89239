//! Returning a payment from a frozen account, at the operator's order.
//!
//! A return is the payment's next refund, signed by the bank. Like a withdrawal, it is confirmed only if the bank knew all that the
//! account had paid. So on any disk, the bank knew every earlier refund and return of that payment.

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
        let returned = self.books.received(account, payment)?.and_then(|(_, refunds)| refunds.returned);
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
        let reference =
            PayBack { original: *payment, number: refunds.last_number.saturating_add(1) }.reference();
        let is_returnable = paid.format == Format::Two
            && !paid.payer.is_the_banks()
            && !self.books.is_or_has_a_pay_back(account, payment)?;
        Ok(match standing.control.state {
            _ if !is_returnable => Err(Refused::NotReturnable),
            _ if amount > left => Err(Refused::LessIsLeft(left)),
            State::Open => Err(Refused::NotFrozen),
            State::Frozen | State::Closed => Ok((paid.payer, reference, amount)),
        })
    }
}
