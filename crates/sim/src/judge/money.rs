//! The judge of money: it is conserved, each bill is paid once, and in the end none is stuck.
//!
//! It knows nothing of how a wallet works. It sees what devices sign and what they tell their holders, and goes by the honest
//! validators' votes. A payment counts as paid as soon as the liars could complete its receipt.
//!
//! Once all else is done, each holder *empties* its account: it pays out what the judge says that it has, in a few bills.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{Account, Amount, Offset, Payment, PaymentId, Range, RangeSet, Terms};

use super::liveness::PROMPT;
use super::{Judge, Promise, Violation};
use crate::address::Address;
use crate::holders::{Bill, Holder};

/// A device that has slept may lose one payment to what it has missed, and have one held up by a dead payment's yeses.
/// The payments that it sends at one instant are lost together, and count as one if each task is still done in time.
const SLOW_PAYMENTS: usize = 2;

#[derive(Default)]
pub(super) struct Money {
    /// The bills that each device has yet to answer for, by their numbers among its holder's.
    unanswered: BTreeMap<usize, BTreeSet<usize>>,
    /// What has been signed since the holders began to empty their accounts, if they have, with who first sent it and when.
    emptying: Option<BTreeMap<PaymentId, (Address, Duration)>>,
    /// When each device has told its caller that a payment did a task.
    finished: Vec<(Address, Duration, PaymentId)>,
    /// The payments for which a device has had a receipt of round 0. Liars may have helped.
    pub prompt: BTreeSet<PaymentId>,
}

impl Judge {
    pub fn device_started(&mut self, device: usize, bills: BTreeSet<usize>) {
        self.money.unanswered.insert(device, bills);
    }

    /// A valid payment has left its signer.
    pub fn signed(&mut self, by: Address, now: Duration, id: PaymentId, payment: Payment) {
        if !self.votes.is_valid(&id, &payment) {
            self.note_first_sending(id, &payment.terms);
            self.money.emptying.iter_mut().for_each(|signed| _ = signed.insert(id, (by, now)));
        }
        self.votes.meet(id, payment);
    }

    pub fn finished_task(&mut self, by: Address, now: Duration, paid_by: PaymentId) {
        self.money.finished.push((by, now, paid_by));
    }

    /// A device says which payment has paid a bill, or that its time ran out.
    pub fn answered_bill(&mut self, device: usize, number: usize, paid_by: Option<PaymentId>) {
        let scenario = self.scenario.clone();
        let holder = scenario.holder_of(device);
        let bill = &holder.bills[number];
        let is_true = paid_by.map_or(bill.has_deadline(), |id| self.payments_for(holder, bill).contains(&id));
        self.require(is_true, Promise::BillPaidOnce, || {
            format!("device {device} says that {paid_by:?} paid {bill:?}")
        });
        self.count(if paid_by.is_some() { "bills paid" } else { "bills out of time" });
        self.money.unanswered.entry(device).or_default().remove(&number);
    }

    /// What the holder is still to pay out, once it is time to empty its account.
    pub fn left_to_empty(&self, holder: &Holder) -> Option<Amount> {
        self.money.emptying.as_ref()?;
        u64::try_from(self.balance(holder)).ok().filter(|&left| left > 0).map(Amount)
    }

    /// Says whether there are holders, and they had not yet begun.
    pub fn begin_emptying(&mut self) -> bool {
        let is_first = self.money.emptying.is_none() && !self.scenario.holders.is_empty();
        self.money.emptying.get_or_insert_default();
        is_first
    }

    pub(super) fn check_money(&mut self) {
        let scenario = self.scenario.clone();
        for holder in &scenario.holders {
            for bill in holder.bills.iter().filter(|bill| bill.has_reference()) {
                let payments = self.payments_for(holder, bill);
                self.require(payments.len() <= 1, Promise::BillPaidOnce, || {
                    format!("{payments:?} all pay {bill:?}")
                });
            }
            let balance = self.balance(holder);
            self.require(balance >= 0, Promise::MoneyConserved, || {
                format!("wallet {} has a balance of {balance}", holder.wallet)
            });
        }
    }

    /// An account that has been emptied has no point below its limit that is neither spent nor released.
    pub fn check_last_limit(&mut self, holder: &Holder, limit: Offset) {
        let spent = self.paid().filter(|(_, it)| it.payer == holder.account).map(|(_, it)| it.range());
        let spent = RangeSet::from(spent.collect::<Vec<_>>());
        let free = spent
            .missing(Range::below(limit))
            .find(|&it| self.votes.releasable(holder.account, it).contains(&false));
        self.require(free.is_none(), Promise::MoneyConserved, || {
            format!("wallet {} has nothing, and may spend {free:?}", holder.wallet)
        });
    }

    /// A lone device on a sound network gets back to one round trip for each payment.
    pub(super) fn check_emptying(&mut self) {
        let scenario = self.scenario.clone();
        for holder in &scenario.holders {
            let is_slow = |id: &PaymentId| {
                let (terms, yeses) = (self.votes.terms(id), self.votes.yeses_of_round_0(id).count());
                terms.payer == holder.account
                    && !terms.is_self_payment()
                    && yeses < scenario.network.quorum().size()
                    && !self.money.prompt.contains(id)
            };
            let (mut slow, mut losses) = (Vec::new(), BTreeSet::new());
            for (id, &(by, at)) in self.money.emptying.iter().flatten().filter(|(id, _)| is_slow(id)) {
                if !self.was_replaced_in_time(id, by, at) || losses.insert((by, at)) {
                    slow.push(*id);
                }
            }
            self.require(slow.len() <= SLOW_PAYMENTS, Promise::P4, || {
                format!("round 0 confirmed none of {slow:?}")
            });
        }
    }

    /// Whether a payment's sender did the same task with another, which has a receipt of round 0, within P4's second.
    fn was_replaced_in_time(&self, id: &PaymentId, sender: Address, sent_at: Duration) -> bool {
        let task = |id| {
            let terms = self.votes.terms(id);
            (terms.payee, terms.amount, terms.reference)
        };
        !self.votes.is_confirmable(id)
            && self.money.finished.iter().any(|(by, at, other)| {
                *by == sender
                    && (sent_at..sent_at + PROMPT).contains(at)
                    && self.money.prompt.contains(other)
                    && task(other) == task(id)
            })
    }

    /// What a healed network has yet to do about money.
    pub(super) fn outstanding_money(&self) -> Option<Violation> {
        let broken = |promise, detail| Some(Violation { promise, detail });
        if let Some(id) = self.open_payment() {
            let (range, yeses) = (self.votes.terms(&id).range(), self.votes.honest(&id));
            return broken(Promise::PaymentEnds, format!("{id:?} holds {range:?} with {yeses} honest yeses"));
        }
        for (&device, bills) in &self.money.unanswered {
            if let Some(bill) = bills.first().map(|&number| &self.scenario.holder_of(device).bills[number]) {
                return broken(Promise::BillPaidOnce, format!("device {device} cannot pay {bill:?}"));
            }
        }
        if let Some(detail) = self.outstanding_sale() {
            return broken(Promise::SaleEnds, detail);
        }
        let (holder, left) =
            self.scenario.holders.iter().find_map(|it| Some((it, self.left_to_empty(it)?)))?;
        broken(Promise::MoneyConserved, format!("wallet {} cannot spend its last {left:?}", holder.wallet))
    }

    /// The payments that move money.
    pub(super) fn paid(&self) -> impl Iterator<Item = (PaymentId, &Terms)> {
        self.votes.payments().filter(|(id, terms)| !terms.is_self_payment() && self.votes.is_confirmable(id))
    }

    fn payments_for(&self, holder: &Holder, Bill { wanted, .. }: &Bill) -> Vec<PaymentId> {
        let wanted = (holder.account, wanted.payee, wanted.amount, wanted.reference);
        let payments = self.paid().filter(|(_, it)| (it.payer, it.payee, it.amount, it.reference) == wanted);
        payments.map(|(id, _)| id).collect()
    }

    /// Deposits, plus what was received, less what was paid.
    fn balance(&self, holder: &Holder) -> i128 {
        let change = |(_, terms): (_, &Terms)| {
            let share = |side: Account| if side == holder.account { i128::from(terms.amount.0) } else { 0 };
            share(terms.payee) - share(terms.payer)
        };
        i128::from(holder.deposit.0) + self.paid().map(change).sum::<i128>()
    }
}
