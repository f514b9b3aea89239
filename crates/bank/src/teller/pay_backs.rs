//! Choosing which payments go back. Only one to an account that has never been open is ordered to. That includes the bank's own two.
//!
//! A pay-back needs a confirmed [`Order::Check`](crate::books::Order::Check) that covers the payment's date. Every later opening
//! repeats that date as the account's `paid_back_until`, so its till knows which payments to ask the bank about.
//!
//! It also needs a confirmed [`Order::PayBack`](crate::books::Order::PayBack) that names the payment. A later process may never hear
//! of the pay-back, but it cannot start without that order, so it does not call the payment credited. It makes the pay-back
//! itself, even if the account has been opened since. Validators confirm that only if it is the first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tallyline_payer::Now;
use tallyline_protocol::{Account, BankIndex, MAX_ISSUED_AHEAD, PaymentId, Timestamp};

use super::desk::Errand;
use super::share::{REFILL, Share};
use super::{Arrival, MAX_DEPOSIT, Teller};
use crate::Result;
use crate::books::{LostBefore, Rows, Unclaimed};

const BETWEEN_BATCHES: Duration = Duration::from_millis(500);
/// Banks take turns, and so do each bank's payers. So neither a flood from one nor pay-backs that keep failing hold up another's.
const PAYERS_PER_BATCH: usize = 32;
const PER_PAYER: usize = 32;
/// Nothing goes back from beyond this point, or a stranger could use up an address's line before it is opened. The
/// bank's second account is never opened, and an earlier release's skip may have taken it beyond.
const LAST_POINT: u64 = 1 << 60;

#[derive(Clone, Debug, Default)]
pub(super) struct PayBacks {
    pub failed: u64,
    pub share: Share,
    /// Whether the share has been told what earlier processes paid back.
    has_recalled: bool,
    /// Whether it gives new orders. Those that were given are carried out anyway.
    is_on: bool,
    /// The payments that have an errand.
    under_way: BTreeSet<PaymentId>,
    /// For each bank, the last payer that has had its turn in this pass.
    after: BTreeMap<BankIndex, Account>,
    /// The bank that had the last turn.
    last_bank: Option<BankIndex>,
    /// The books' count of unclaimed payments when they were last found to list none.
    none_at: Option<u64>,
    /// A steady time.
    next_batch: Timestamp,
}

impl PayBacks {
    pub fn new(is_on: bool) -> Self {
        Self { is_on, ..Self::default() }
    }

    pub fn handle_end(&mut self, id: &PaymentId, has_succeeded: bool) {
        self.under_way.remove(id);
        self.share.handle_end(id, has_succeeded);
        self.failed += u64::from(!has_succeeded);
    }
}

impl<R: Rows> Teller<R> {
    /// Nothing goes back until the opening orders have been carried out, since the books may lack an open account until then.
    pub(super) fn pay_backs_due(&self) -> Option<Timestamp> {
        let (overview, pay_backs) = (self.books.overview(), &self.pay_backs);
        let may_have_work = pay_backs.none_at != Some(overview.unclaimed);
        (self.has_opened && may_have_work).then_some(pay_backs.next_batch)
    }

    pub(super) fn find_pay_backs(&mut self, now: Now) -> Result<()> {
        if self.pay_backs_due().is_none_or(|due| now.steady < due) {
            return Ok(());
        }
        self.pay_backs.next_batch = now.steady + BETWEEN_BATCHES;
        if !std::mem::replace(&mut self.pay_backs.has_recalled, true) {
            let date = self.calendar().date(now);
            for (time, amount) in self.books.sent_back(date - REFILL, date + MAX_ISSUED_AHEAD)? {
                self.pay_backs.share.handle_past(now, date.since(time), amount);
            }
        }
        let mut banks = VecDeque::from(self.books.banks_with_unclaimed()?);
        self.pay_backs.none_at = banks.is_empty().then_some(self.books.overview().unclaimed);
        self.pay_backs.after.retain(|bank, _| banks.binary_search(bank).is_ok());
        banks.rotate_left(banks.partition_point(|&bank| Some(bank) <= self.pay_backs.last_bank));
        let mut turns = 0;
        while turns < PAYERS_PER_BATCH
            && let Some(bank) = banks.pop_front()
        {
            let after = self.pay_backs.after.remove(&bank);
            let found = self.books.unclaimed(bank, after, PaymentId(self.outbox.draw()), PER_PAYER)?;
            let Some(first) = found.first() else { continue };
            self.pay_backs.after.insert(bank, first.payer);
            self.pay_backs.last_bank = Some(bank);
            banks.push_back(bank);
            turns += 1;
            for owed in found {
                let standing = self.books.standing(&owed.payee)?;
                let is_used_up = standing.known().0 > LAST_POINT && !self.address(owed.payee).is_the_banks();
                let is_absurd = owed.amount > MAX_DEPOSIT || is_used_up;
                let is_due = self.books.is_due_back(&owed.payee, &owed.id)?;
                if (standing.was_opened && !is_due)
                    || is_absurd
                    || (!is_due && self.books.is_the_banks_to_keep(&owed)?)
                    || (self.books.lost_before().accounts.contains(&LostBefore::name_of(&owed.payee))
                        && !is_due)
                    || Some(owed.issued_at) <= self.books.overview().kept_until
                {
                    self.books.keep(&owed);
                } else if (self.pay_backs.is_on || is_due)
                    && !self.treasury.opening.contains(&owed.payee)
                    && (bank == self.books.treasury().bank
                        || self.pay_backs.share.has_room(now, &owed.id, owed.amount))
                    && self.pay_backs.under_way.insert(owed.id)
                {
                    let (ticket, arrival) = self.admit(now);
                    self.desk(owed.payee).add(ticket, arrival, Errand::PayBack { owed, is_ordered: false });
                    self.treasury.to_order_back.insert(ticket, owed);
                }
            }
        }
        Ok(())
    }

    /// Whether a payment may go back now. If not, the treasury is asked for the orders that will allow it.
    pub(super) fn may_pay_back(&mut self, arrival: Arrival, owed: &Unclaimed, is_ordered: bool) -> bool {
        let is_covered = is_ordered && Some(owed.issued_at) <= self.books.overview().paid_back_until;
        if !is_covered {
            self.treasury.wanted_until = self.treasury.wanted_until.max(Some(owed.issued_at));
            self.treasury.wants_a_check |= !self.treasury.spender.is_busy();
        }
        self.is_current(arrival) && is_covered
    }
}
