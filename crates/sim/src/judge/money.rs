//! The judge of money: it is conserved, each payment has one end, each bill is paid once, and everything ends.
//!
//! It knows nothing of how a wallet works. It sees what devices sign and what they tell their holders, and goes by the honest
//! validators' votes. A payment counts as paid as soon as the liars could complete its receipt.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{Account, Payment, PaymentId, Terms};

use super::{Judge, Promise, Violation};
use crate::holders::{Bill, Holder};

/// The bills that each device has called paid since it last started, by their numbers among its holder's.
pub(super) type Devices = BTreeMap<usize, BTreeSet<usize>>;

impl Judge {
    pub fn device_started(&mut self, device: usize) {
        self.devices.insert(device, BTreeSet::new());
    }

    /// A payment has left a device.
    pub fn signed(&mut self, payment: Payment) {
        self.votes.meet(payment.id(&self.scenario.network), payment);
    }

    pub fn told_paid(&mut self, device: usize, bill: usize, id: PaymentId) {
        let scenario = self.scenario.clone();
        let holder = scenario.holder_of(device);
        let is_true = self.payments_for(holder, &holder.bills[bill]).contains(&id);
        self.require(is_true, Promise::P1, || format!("device {device} says that {id:?} paid bill {bill}"));
        self.count("bills paid");
        self.devices.entry(device).or_default().insert(bill);
    }

    /// Votes only accumulate, so a run that passes this at its end would have passed it at any time.
    pub(super) fn check_money(&mut self) {
        let scenario = self.scenario.clone();
        for holder in &scenario.holders {
            for bill in &holder.bills {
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

    /// What a healed network has yet to do about money.
    pub(super) fn outstanding_money(&self) -> Option<Violation> {
        let broken = |promise, detail| Some(Violation { promise, detail });
        for holder in &self.scenario.holders {
            let has_vote = |id: &PaymentId| self.votes.honest(id) > 0;
            if let Some(id) = self.archived_open(&holder.account).into_iter().find(has_vote) {
                let (range, votes) = (self.votes.terms(&id).range(), self.votes.honest(&id));
                return broken(
                    Promise::PaymentEnds,
                    format!("{id:?} holds {range:?} with {votes} honest votes"),
                );
            }
        }
        for holder in &self.scenario.holders {
            for device in holder.devices.clone() {
                let is_asked = |bill: &Bill| bill.asks.iter().any(|&(asked, _)| asked == device);
                let is_unpaid =
                    |(number, bill): &(_, &Bill)| is_asked(bill) && !self.devices[&device].contains(number);
                if let Some((_, bill)) = holder.bills.iter().enumerate().find(is_unpaid) {
                    let detail =
                        format!("device {device} cannot pay {bill:?} out of {}", self.balance(holder));
                    return broken(Promise::MoneyConserved, detail);
                }
            }
        }
        None
    }

    fn paid(&self) -> impl Iterator<Item = (PaymentId, &Terms)> {
        self.votes.payments().filter(|(id, terms)| !terms.is_self_payment() && self.votes.is_confirmable(id))
    }

    fn payments_for(&self, holder: &Holder, bill: &Bill) -> Vec<PaymentId> {
        let wanted = (holder.account, bill.payee, bill.reference);
        self.paid().filter(|(_, it)| (it.payer, it.payee, it.reference) == wanted).map(|(id, _)| id).collect()
    }

    /// Deposits, plus what was received, less what was paid.
    fn balance(&self, holder: &Holder) -> i128 {
        let total = |side: fn(&Terms) -> Account| -> i128 {
            let own = self.paid().filter(|(_, terms)| side(terms) == holder.account);
            own.map(|(_, terms)| i128::from(terms.amount.0)).sum()
        };
        i128::from(holder.deposit.0) + total(|terms| terms.payee) - total(|terms| terms.payer)
    }
}
