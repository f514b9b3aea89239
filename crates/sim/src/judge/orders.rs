//! The judge of the real bank's orders: none is carried out twice, each answer is true, and a freeze or a new key stops the holder.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_bank::books::{Movement, Order, Standing, WHATEVER_CAME_BEFORE};
use tallyline_bank::teller::{Change, Refused, Request, State};
use tallyline_protocol::{
    Account, Generation, PayBack, PaymentId, REVOKING_FROM, Reference, Terms, Timestamp,
};

use super::{Judge, Promise, Violation};
use crate::banking::Controls;
use crate::plots::Plot;

#[derive(Default)]
pub(super) struct Orders {
    /// The orders that a process has said are in effect, by number, each with the account as that process showed it.
    answered: BTreeMap<usize, Standing>,
    /// The holder's generation, by the answer to its last opening or change.
    generation: Generation,
    /// Whether the holder has been stopped, and no order to undo that has been given.
    is_stopped: bool,
    /// If its last change was a freeze, the generation that the answer named.
    frozen_in: Option<Generation>,
    /// The payments that the holder's key first sent while it was stopped.
    barred: BTreeSet<PaymentId>,
    /// The orders that a process has been asked for.
    given: BTreeSet<usize>,
    /// Whether a revoking cancel has been signed since the last withdrawal was first ordered.
    has_revoked: bool,
    /// The holder's generation before its last change.
    generation_before: Generation,
    /// The timestamps that the bank's processes have given to customers' payments.
    dates: BTreeMap<PaymentId, Vec<Timestamp>>,
}

impl Judge {
    /// What to ask a process for, if this order is still wanted and its turn has come. A change names the generation that it
    /// replaces, since one process may get to it long after another.
    pub fn give_order(&mut self, number: usize) -> Option<Request> {
        let (order, orders) = (&self.scenario.banking().orders[number], &mut self.orders);
        if orders.answered.contains_key(&number)
            || order.after.is_some_and(|it| !orders.answered.contains_key(&it))
        {
            return None;
        }
        if orders.given.insert(number) && matches!(order.request, Request::Move(Movement::Withdrawal, ..)) {
            orders.has_revoked = false;
        }
        let Request::Change(change, _) = order.request else { return Some(order.request.clone()) };
        if self.scenario.banking().controls.as_ref().is_some_and(|it| it.late == number) {
            return Some(Request::Change(change, Some(orders.generation_before)));
        }
        orders.is_stopped = false;
        Some(Request::Change(change, Some(orders.generation)))
    }

    pub fn answered_order(&mut self, number: usize, answer: Result<(), Refused>, standing: Standing) {
        let scenario = self.scenario.clone();
        let (order, is_late) =
            (&scenario.banking().orders[number], self.orders.answered.contains_key(&number));
        if scenario.banking().controls.as_ref().is_some_and(|it| it.late == number) {
            if answer != Err(Refused::Undecided) && !is_late {
                let is_refused = matches!(answer, Err(Refused::Stale(_)));
                self.require(is_refused, Promise::OrderHolds, || {
                    "a late unfreeze has undone a newer freeze".to_owned()
                });
                self.orders.answered.insert(number, standing);
                self.count("late orders refused");
            }
            return;
        }
        // A late copy of a freeze begins a generation too. The operator then goes on from that one.
        if let Err(Refused::Stale(generation)) = answer
            && self.orders.frozen_in.is_some_and(|answered| generation > answered)
            && self.is_begun_by_a_freeze(generation)
            && !is_late
            && standing.control.state == State::Frozen
            && generation >= self.orders.generation
        {
            self.orders.generation = generation;
            return self.count("freezes repeated late");
        }
        let is_true = match answer {
            Ok(()) => self.payments_of_order(number).is_none_or(|count| count == 1),
            Err(Refused::Stale(_)) => is_late,
            Err(refused) => matches!(refused, Refused::Undecided | Refused::Insufficient(_)),
        };
        self.require(is_true, Promise::OrderHolds, || format!("{order:?} is answered with {answer:?}"));
        if answer.is_ok() && !is_late {
            if order.account == scenario.banking().holder && !matches!(order.request, Request::Move(..)) {
                self.orders.generation_before = self.orders.generation;
                self.orders.frozen_in =
                    matches!(order.request, Request::Change(Change::State(State::Frozen), _))
                        .then_some(standing.generation);
                (self.orders.generation, self.orders.is_stopped) =
                    (standing.generation, order.stops_the_holder());
            }
            if scenario.plot == Some(Plot::Seizure) && order.stops_the_holder() {
                let is_revoked = self.votes.payments().any(|(id, terms)| {
                    (terms.payer, terms.allowance.generation) == (order.account, standing.generation)
                        && self.votes.is_confirmable(&id)
                });
                self.require(is_revoked, Promise::OrderHolds, || format!("{order:?} has revoked nothing"));
            }
            self.orders.answered.insert(number, standing);
            self.count("orders in effect");
        }
    }

    /// Whether the validators have confirmed a freeze of the holder that begins this generation.
    fn is_begun_by_a_freeze(&self, generation: Generation) -> bool {
        let holder = self.scenario.banking().holder;
        self.paid().any(|(_, terms)| {
            (terms.payer, terms.offset.0) == (Account::treasury(holder.bank), generation.0)
                && matches!(
                    Order::from_reference(&terms.reference),
                    Some(Order::Change { account, replaces: WHATEVER_CAME_BEFORE, control })
                        if account == holder.key && control.state == State::Frozen
                )
        })
    }

    pub fn dated_by_bank(&mut self, id: PaymentId, timestamp: Timestamp) {
        self.orders.dates.entry(id).or_default().push(timestamp);
    }

    /// The highest past-perfect time that any reader has reported.
    pub fn archived_until(&self) -> Timestamp {
        self.readers.iter().map(|(_, reader)| reader.past_perfect).max().unwrap_or_default()
    }

    /// A payment counts for a day if every process has dated it in that day.
    fn check_daily_limit(&mut self, controls: &Controls) {
        let (orders, holder) = (&self.orders, self.scenario.banking().holder);
        let generation = |number| orders.answered.get(&number).map(|it| it.generation);
        let (Some(first), Some(last)) = (generation(controls.limiting), generation(controls.lifting - 1))
        else {
            return;
        };
        let paid = [false, true].map(|is_new_day| {
            let is_in_it =
                |dates: &Vec<_>| dates.iter().all(|&date| (controls.midnight <= date) == is_new_day);
            let limited = self
                .paid()
                .filter(|(_, it)| it.payer == holder && (first..=last).contains(&it.allowance.generation));
            limited
                .filter(|(id, _)| orders.dates.get(id).is_some_and(is_in_it))
                .map(|(_, it)| it.amount.0)
                .sum::<u64>()
        });
        self.require(paid.iter().all(|&it| it <= controls.limit.0), Promise::OrderHolds, || {
            format!("{paid:?} was paid on two days, with a daily limit of {}", controls.limit)
        });
    }

    /// A payment has left its signer for the first time.
    pub(super) fn note_first_sending(&mut self, id: PaymentId, terms: &Terms) {
        if self.orders.is_stopped && terms.signer() == self.scenario.banking().holder.key {
            self.count("payments after a freeze");
            self.orders.barred.insert(id);
        }
        self.orders.has_revoked |= terms.offset >= REVOKING_FROM
            && self.scenario.banking.as_ref().is_some_and(|it| it.holder == terms.payer);
        // Validators that missed the freeze still obey the holder, who could get ahead of each try. With other orders in between,
        // one cancel may serve several.
        if self.scenario.plot == Some(Plot::Seizure) && terms.payee.is_treasury() && !terms.is_self_payment()
        {
            self.require(self.orders.has_revoked, Promise::OrderHolds, || {
                format!("no revoking cancel went ahead of {id:?}")
            });
        }
    }

    pub(super) fn check_orders(&mut self) {
        let scenario = self.scenario.clone();
        let Some(banking) = &scenario.banking else { return };
        banking.controls.iter().for_each(|controls| self.check_daily_limit(controls));
        let broken = self.orders.barred.iter().copied().find(|id| self.votes.is_confirmable(id));
        self.require(broken.is_none(), Promise::OrderHolds, || {
            format!("{broken:?} was first sent after a freeze")
        });
        for (number, order) in banking.orders.iter().enumerate() {
            let is_once = self.payments_of_order(number).is_none_or(|count| count <= 1);
            self.require(is_once, Promise::OrderHolds, || format!("{order:?} was carried out twice"));
        }
        for (id, terms, pay_backs) in self.strays() {
            let opening =
                self.orders.answered.iter().find(|(it, _)| banking.orders[**it].account == terms.payee);
            let may_go_back = opening.is_none_or(|(_, shown)| Some(terms.issued_at) <= shown.paid_back_until);
            (0..pay_backs).for_each(|_| self.count("payments paid back by their bank"));
            self.require(pay_backs <= may_go_back.into(), Promise::OrderHolds, || {
                format!("{id:?} has gone back {pay_backs} times")
            });
        }
    }

    /// What the bank has yet to do.
    pub(super) fn outstanding_orders(&self) -> Option<Violation> {
        let banking = self.scenario.banking.as_ref()?;
        let waiting =
            (0..).zip(&banking.orders).find(|(number, _)| !self.orders.answered.contains_key(number));
        let owed = || {
            self.strays()
                .into_iter()
                .find(|(_, it, pay_backs)| it.payee == banking.strays[1] && *pay_backs == 0)
        };
        let detail = match waiting {
            Some(order) => format!("{order:?} is not in effect"),
            None => format!("{:?} has not gone back", owed()?.0),
        };
        Some(Violation { promise: Promise::OrderHolds, detail })
    }

    /// How many payments carry out this order, if it moves money.
    fn payments_of_order(&self, number: usize) -> Option<usize> {
        let order = &self.scenario.banking().orders[number];
        let Request::Move(movement, name, _) = &order.request else { return None };
        let mut sides = [Account::treasury(order.account.bank), order.account];
        sides.rotate_left((*movement == Movement::Withdrawal).into());
        Some(self.payments_between(sides, Reference::new(name.as_bytes())?))
    }

    /// The payments to accounts that may not have been open, each with how often it has gone back.
    fn strays(&self) -> Vec<(PaymentId, Terms, usize)> {
        let strays = self.paid().filter(|(_, terms)| self.scenario.banking().strays.contains(&terms.payee));
        let pay_back = |original| PayBack { original, number: PayBack::AUTOMATIC }.reference();
        strays.map(|(id, it)| (id, *it, self.payments_between([it.payee, it.payer], pay_back(id)))).collect()
    }

    fn payments_between(&self, sides: [Account; 2], reference: Reference) -> usize {
        self.paid().filter(|(_, it)| [it.payer, it.payee] == sides && it.reference == reference).count()
    }
}
