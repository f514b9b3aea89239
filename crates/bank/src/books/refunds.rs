//! How much of each payment has gone back from the account that received it, so that the bank never returns more than is left.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, Format, PayBack, PaymentId, PublicKey};

use super::{Books, Entry, Key, Posting, Rows};
use crate::Result;

/// The pay-backs of one payment, by its payee or by the bank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refunds {
    /// What they come to.
    pub total: Amount,
    /// The highest of their numbers.
    pub last_number: u16,
    /// The amount of the one that the bank's operator has ordered.
    pub returned: Option<Amount>,
}

impl<R: Rows> Books<R> {
    /// A payment that an account has received from anyone but its own bank's treasury, and what it has paid back of that.
    pub fn received(&self, account: &PublicKey, payment: &PaymentId) -> Result<Option<(Posting, Refunds)>> {
        let Some((_, posting)) = self.posting_to(account, payment)? else { return Ok(None) };
        Ok(Some((posting, self.read(&Key::refunds(account, &posting.payer, payment))?.unwrap_or_default())))
    }

    /// Whether a payment is itself a pay-back, or goes back since its account was not open.
    pub fn is_or_has_a_pay_back(&self, account: &PublicKey, payment: &PaymentId) -> Result<bool> {
        Ok(self.rows.get(&Key::pay_back(payment))?.is_some() || self.may_go_back(account, payment)?)
    }

    /// Counts a payment once, if it has a pay-back's reference. Only what goes to the original's payer is a refund, but the books may lack
    /// the original as yet. So each payee has a count of its own.
    pub(super) fn note_refund(&mut self, entry: &Entry) -> Result<()> {
        let Some(PayBack { original, number }) = PayBack::from_reference(&entry.reference) else {
            return Ok(());
        };
        let is_new = entry.format == Format::Two && self.note_once(Key::pay_back(&entry.id), &())?;
        if is_new && entry.payer.bank == self.treasury.bank && entry.payer != entry.payee {
            let (key, amount) =
                (Key::refunds(&entry.payer.key, &entry.payee, &original), entry.range.amount());
            let mut refunds: Refunds = self.read(&key)?.unwrap_or_default();
            refunds.total.0 = refunds.total.0.saturating_add(amount.0);
            refunds.last_number = refunds.last_number.max(number);
            refunds.returned =
                refunds.returned.or((entry.by_bank && number != PayBack::AUTOMATIC).then_some(amount));
            self.write(key, &refunds);
        }
        Ok(())
    }
}
