//! The payments that came for accounts which were not open, and those of them that have gone back.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Amount, BankIndex, PayBack, PaymentId, PublicKey, Timestamp};

use super::{Books, Entry, Key, Rows, Table};
use crate::Result;

const RETURNING_SINCE: &str = "returning since";
const MINUTE_MICROS: u64 = 60_000_000;
const LOWEST: PaymentId = PaymentId([0; 32]);
const HIGHEST: PaymentId = PaymentId([0xff; 32]);

/// A confirmed payment that may have to go back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in its entry")]
pub struct Unclaimed {
    pub id: PaymentId,
    pub issued_at: Timestamp,
    pub payer: Account,
    /// The account from which it goes back.
    pub payee: PublicKey,
    pub amount: Amount,
}

fn keys_of(bank: BankIndex) -> RangeInclusive<Key> {
    Table::Unclaimed.keys(&[&bank.0.to_be_bytes()])
}

impl<R: Rows> Books<R> {
    /// Whether the bank has paid a payment back.
    pub fn is_returned(&self, id: &PaymentId) -> Result<bool> {
        Ok(self.rows.get(&Key::returned(id))?.is_some())
    }

    /// Whether an order allows a payment to go back.
    pub fn is_ordered_back(&self, id: &PaymentId) -> Result<bool> {
        Ok(self.rows.get(&Key::returning(id))?.is_some())
    }

    /// Whether a payment to this account has gone back, or has an order whose pay-back the books could lack.
    pub(super) fn may_go_back(&self, account: &PublicKey, id: &PaymentId) -> Result<bool> {
        Ok(self.is_returned(id)?
            || self.is_due_back(account, id)?
            || self.deposited_as_gone(account, id)?.is_some())
    }

    /// Whether a payment's order still stands. A write-off or the account's first spending ends it. So does an opening, unless its
    /// `paid_back_until` covers the payment, since a till asks the bank about no other.
    pub fn is_due_back(&self, account: &PublicKey, id: &PaymentId) -> Result<bool> {
        if !self.is_ordered_back(id)? || self.is_written_off(account, id)? {
            return Ok(false);
        }
        let (standing, issued_at) = (self.standing(account)?, self.read::<Timestamp>(&Key::date(id))?);
        let is_covered = !standing.was_opened || issued_at <= standing.paid_back_until;
        Ok(is_covered && !standing.shows_every_pay_back())
    }

    /// The banks whose customers have made unclaimed payments, in ascending order.
    pub fn banks_with_unclaimed(&self) -> Result<Vec<BankIndex>> {
        let (first, last) = Table::Unclaimed.keys(&[]).into_inner();
        let (mut next, mut banks) = (Some(first), Vec::new());
        while let Some(first) = next
            && let Some(Unclaimed { payer, .. }) = self.read_all(first..=last, 1)?.pop()
        {
            banks.push(payer.bank);
            next = keys_of(payer.bank).end().next();
        }
        Ok(banks)
    }

    /// Up to `most` unclaimed payments of this bank's first payer after `after` that has any. They start at the id `from`, and wrap round.
    pub fn unclaimed(
        &self,
        bank: BankIndex,
        after: Option<Account>,
        from: PaymentId,
        most: usize,
    ) -> Result<Vec<Unclaimed>> {
        let (first, last) = keys_of(bank).into_inner();
        let first =
            after.map_or(Some(first), |payer| Key::unclaimed(&payer, &HIGHEST).next()).unwrap_or(last);
        let Some(Unclaimed { payer, .. }) = self.read_all(first..=last, 1)?.pop() else {
            return Ok(Vec::new());
        };
        let [lowest, from, highest] = [LOWEST, from, HIGHEST].map(|id| Key::unclaimed(&payer, &id));
        let mut found = self.read_all(from.next().unwrap_or(highest)..=highest, most)?;
        found.extend(self.read_all::<Unclaimed>(lowest..=from, most - found.len())?);
        Ok(found)
    }

    /// The date of the first [`Order::RETURNING`](super::Order::RETURNING).
    pub fn returning_since(&self) -> Result<Option<Timestamp>> {
        self.read(&Key::note(RETURNING_SINCE))
    }

    /// Whether a payment is to one of the bank's own accounts, and was confirmed before those went back.
    pub fn is_the_banks_to_keep(&self, unclaimed: &Unclaimed) -> Result<bool> {
        let since = self.returning_since()?;
        let posting = self.posting(unclaimed.issued_at, &unclaimed.id)?;
        Ok(posting
            .is_some_and(|it| it.payee.is_the_banks() && since.is_none_or(|since| it.timestamp < since)))
    }

    pub(super) fn note_returning(&mut self, date: Timestamp) -> Result<()> {
        let since = self.returning_since()?.map_or(date, |since| since.min(date));
        self.write(Key::note(RETURNING_SINCE), &since);
        Ok(())
    }

    /// Stops listing a payment that will never go back. It stays part of its account's balance.
    pub fn keep(&mut self, unclaimed: &Unclaimed) {
        self.rows.set(Key::unclaimed(&unclaimed.payer, &unclaimed.id), None);
    }

    pub(super) fn note_unclaimed(&mut self, entry: &Entry) -> Result<()> {
        let &Entry { id, issued_at, payer, payee, .. } = entry;
        if PayBack::from_reference(&entry.reference).is_none() && !self.is_returned(&id)? {
            let unclaimed = Unclaimed {
                id,
                issued_at,
                payer,
                payee: payee.pays_back_from().key,
                amount: entry.range.amount(),
            };
            self.write(Key::unclaimed(&payer, &id), &unclaimed);
            self.overview.unclaimed += 1;
        }
        Ok(())
    }

    /// What pay-backs have sent to other banks in each minute between these times, by the end of that minute.
    pub fn sent_back(&self, from: Timestamp, until: Timestamp) -> Result<Vec<(Timestamp, Amount)>> {
        let sent = |minute| {
            let amount = self.read(&Key::sent_back(minute))?.unwrap_or_default();
            Ok((Timestamp((minute + 1) * MINUTE_MICROS), amount))
        };
        (from.0 / MINUTE_MICROS..=until.0 / MINUTE_MICROS).map(sent).collect()
    }

    pub(super) fn count_sent_back(&mut self, pay_back: &Entry) -> Result<()> {
        if pay_back.payee.bank != self.treasury.bank {
            let key = Key::sent_back(pay_back.timestamp.0 / MINUTE_MICROS);
            let Amount(sent) = self.read(&key)?.unwrap_or_default();
            self.write(key, &Amount(sent.saturating_add(pay_back.range.amount().0)));
        }
        Ok(())
    }

    pub(super) fn note_returned(&mut self, payer: &Account, id: &PaymentId) {
        self.write(Key::returned(id), &());
        self.rows.set(Key::unclaimed(payer, id), None);
    }
}
