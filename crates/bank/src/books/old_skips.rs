//! Reading the books of a bank that *skipped* lost history. Earlier releases let an operator do that, and this one only keeps what
//! they stored meaning the same. Nothing here applies to any other bank.
//!
//! A skip gave up some of the bank's orders, so a payment from before it may have gone back by an order that is lost.
//! Such a payment is *held*: it is neither credited nor part of the balance, until the operator deposits it under its id or its
//! pay-back turns up. It stays in the limit, since a pay-back has used up as many points of the line as the payment added.
//! So if the payment is lost too, a deposit named [`WENT_BACK`] and its id took its place, and is held. No new one can be made.
//!
//! Such a deposit is also the operator's word that the pay-back was made. Until that turns up, the payment is *written off*.

use tallyline_protocol::{Amount, Format, Offset, PaymentId, PublicKey, Range, Timestamp};

use super::{Books, Key, Made, Movement, Posting, Rows, decode};
use crate::Result;

/// Comes before the id in the name of a deposit that stands for a payment which the bank has paid back.
pub(super) const WENT_BACK: &str = "went-back:";

impl<R: Rows> Books<R> {
    /// The time up to which payments and orders may be missing, if the bank has skipped.
    pub fn skipped_until(&self) -> Option<Timestamp> {
        let overview = &self.overview;
        overview.kept_until.max(overview.lost_until).or(overview.restore.map(|_| Timestamp::ZERO))
    }

    /// A skip made both of the bank's own lines go on from `point`, since nobody could prove what was lost below it.
    pub(super) fn skip_own_lines(&mut self, point: Offset) -> Result<()> {
        let second = self.treasury.pays_back_from().key;
        for account in [self.treasury.key, second] {
            let standing = self.standing_mut(&account)?;
            standing.settled.insert(Range::below(point));
            standing.floor = standing.floor.max(point);
        }
        // Unlike the treasury, the second account pays only within its limit.
        self.raise_limit(&second, |it| it.released += u128::from(point.0.saturating_sub(it.limit().0)))
    }

    pub(super) fn is_held(&self, issued_at: Timestamp, id: &PaymentId, posting: &Posting) -> Result<bool> {
        let &Posting { format, payer, payee, .. } = posting;
        let is_to_a_customer = payee.bank == self.treasury.bank && !payee.is_the_banks();
        let is_received =
            format == Format::Two && is_to_a_customer && payer != payee && payer != self.treasury;
        if Some(issued_at) > self.overview.lost_until || !is_received {
            return Ok(false);
        }
        let standing = self.standing(&payee.key)?;
        Ok((!standing.was_opened || Some(issued_at) <= standing.paid_back_until)
            && !self.is_returned(id)?
            && self.made(&payee.key, Movement::Deposit, &id.to_string())?.is_none())
    }

    /// Adds a payment to its account's `held`, if it is held.
    pub(super) fn count_hold(
        &mut self,
        issued_at: Timestamp,
        id: &PaymentId,
        posting: &Posting,
    ) -> Result<()> {
        if self.is_held(issued_at, id, posting)? {
            self.standing_mut(&posting.payee.key)?.held += u128::from(posting.amount.0);
        }
        Ok(())
    }

    /// Takes a payment out of this account's `held`. Call it just before writing the row that ends the hold.
    pub(super) fn end_hold(&mut self, account: &PublicKey, id: &PaymentId) -> Result<()> {
        let amount = match self.posting_to(account, id)? {
            Some((issued_at, posting)) if self.is_held(issued_at, id, &posting)? => Some(posting.amount),
            _ => self.held_as_gone(account, id)?.map(|it| it.amount),
        };
        if let Some(amount) = amount {
            let standing = self.standing_mut(account)?;
            // This saturates, since a second opening, from history that has turned up again, can put in doubt a payment that was
            // never counted as held.
            standing.held = standing.held.saturating_sub(amount.0.into());
        }
        Ok(())
    }

    /// The deposit that stands for a payment which has gone back.
    pub(super) fn deposited_as_gone(&self, account: &PublicKey, id: &PaymentId) -> Result<Option<Made>> {
        self.made(account, Movement::Deposit, &format!("{WENT_BACK}{id}"))
    }

    /// That deposit, while it is held.
    pub(super) fn held_as_gone(&self, account: &PublicKey, id: &PaymentId) -> Result<Option<Made>> {
        let has_ended =
            self.is_returned(id)? || self.made(account, Movement::Deposit, &id.to_string())?.is_some();
        Ok(self.deposited_as_gone(account, id)?.filter(|_| !has_ended))
    }

    /// Whether a payment is out of the balance because a deposit says that it went back.
    pub(super) fn is_written_off(&self, account: &PublicKey, id: &PaymentId) -> Result<bool> {
        Ok(self.held_as_gone(account, id)?.is_some()
            && self
                .posting_to(account, id)?
                .map_or(Ok(true), |(issued_at, it)| self.is_held(issued_at, id, &it))?)
    }

    /// Adds a pay-back to its account's total. Pay-backs lie below all else that an account has paid, so nothing else can be confirmed
    /// below that total. Once any is lost, nobody can prove those points, and only a floor lets the line go on.
    pub(super) fn count_paid_back(
        &mut self,
        account: &PublicKey,
        amount: Amount,
        is_lost: bool,
    ) -> Result<()> {
        let (total, was_any_lost): (u64, bool) = self.read(&Key::paid_back(account))?.unwrap_or_default();
        let (total, is_any_lost) = (total.saturating_add(amount.0), was_any_lost || is_lost);
        self.write(Key::paid_back(account), &(total, is_any_lost));
        if is_any_lost && self.overview.lost_until.is_some() {
            let standing = self.standing_mut(account)?;
            standing.settled.insert(Range::below(Offset(total)));
            standing.floor = standing.floor.max(Offset(total));
        }
        Ok(())
    }

    /// Raises `lost_until`, and counts the payments in the books that this puts in doubt.
    pub(super) fn hold_until(&mut self, time: Timestamp) -> Result<()> {
        let from = self.overview.lost_until.map_or(Timestamp::ZERO, |until| Timestamp(until.0 + 1));
        self.overview.lost_until = self.overview.lost_until.max(Some(time));
        let mut next = Some(Key::posting(from, &PaymentId([0; 32])));
        let last = Key::posting(time, &PaymentId([0xff; 32]));
        while let Some(first) = next.filter(|&first| first <= last)
            && let Some((key, row)) = self.rows.first(first..=last)?
        {
            let (issued_at, id) = key.date_and_id();
            self.count_hold(issued_at, &id, &decode(&row)?)?;
            next = key.next();
        }
        Ok(())
    }
}
