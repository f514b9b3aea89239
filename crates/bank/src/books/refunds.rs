//! How much of each payment has gone back from the account that received it, so that the bank never returns more than is left.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Amount, Format, Network, PayBack, PaymentId, PublicKey, Reference, Terms};

use super::{Books, Entry, Fact, Key, Posting, Rows};
use crate::Result;

const UNREAD: &str = "unread payments";

/// The payments whose references the books lack, each with its payer and payee. An older release kept no reference in the books, and
/// the journal has lost their records. Any of them may be a refund.
pub(crate) type Unread = BTreeMap<PaymentId, (Account, Account)>;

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

    /// Whether a payment is itself a pay-back.
    pub fn is_a_pay_back(&self, payment: &PaymentId) -> Result<bool> {
        Ok(self.rows.get(&Key::pay_back(payment))?.is_some())
    }

    /// Whether this payment is [unread](Unread), or one that could be its refund is.
    pub fn may_lack_refunds(&self, id: &PaymentId, paid: &Posting) -> Result<bool> {
        let unread = self.unread()?.unwrap_or_default();
        Ok(unread.contains_key(id) || unread.values().any(|&it| it == (paid.payee, paid.payer)))
    }

    /// It is `None` until [`Self::handle_unread`] has been called.
    pub(crate) fn unread(&self) -> Result<Option<Unread>> {
        self.read(&Key::note(UNREAD))
    }

    /// These payments are in no record that the journal can read.
    pub(crate) fn handle_unread(&mut self, unread: &Unread) {
        self.write(Key::note(UNREAD), unread);
    }

    /// The refunds among these facts have been counted.
    pub(super) fn handle_read(&mut self, facts: &[Fact]) -> Result<()> {
        let Some(mut unread) = self.unread()? else { return Ok(()) };
        for fact in facts {
            if let Fact::Confirmed(entry) = fact {
                unread.remove(&entry.id);
            }
        }
        self.handle_unread(&unread);
        Ok(())
    }

    /// Counts each of these that is an unread payment. Its id shows that, so they may come from anyone.
    pub(crate) fn handle_found(&mut self, network: &Network, found: &[Terms]) -> Result<()> {
        let Some(mut unread) = self.unread()? else { return Ok(()) };
        for terms in found {
            let id = terms.id(network);
            if unread.remove(&id).is_some() {
                let by_bank = terms.is_signed_by_bank(network);
                self.count_refund(id, [terms.payer, terms.payee], terms.amount, &terms.reference, by_bank)?;
            }
        }
        self.handle_unread(&unread);
        Ok(())
    }

    pub(super) fn note_refund(&mut self, entry: &Entry) -> Result<()> {
        let &Entry { id, payer, payee, range, reference, by_bank, .. } = entry;
        match entry.format {
            Format::One => Ok(()),
            Format::Two => self.count_refund(id, [payer, payee], range.amount(), &reference, by_bank),
        }
    }

    /// Counts a payment once, if it has a pay-back's reference. Only what goes to the original's payer is a refund, but the books may lack
    /// the original as yet. So each payee has a count of its own.
    fn count_refund(
        &mut self,
        id: PaymentId,
        [payer, payee]: [Account; 2],
        amount: Amount,
        reference: &Reference,
        by_bank: bool,
    ) -> Result<()> {
        let Some(PayBack { original, number }) = PayBack::from_reference(reference) else { return Ok(()) };
        if self.note_once(Key::pay_back(&id), &())? && payer.bank == self.treasury.bank && payer != payee {
            let key = Key::refunds(&payer.key, &payee, &original);
            let mut refunds: Refunds = self.read(&key)?.unwrap_or_default();
            refunds.total.0 = refunds.total.0.saturating_add(amount.0);
            refunds.last_number = refunds.last_number.max(number);
            refunds.returned =
                refunds.returned.or((by_bank && number != PayBack::AUTOMATIC).then_some(amount));
            self.write(key, &refunds);
        }
        Ok(())
    }
}
