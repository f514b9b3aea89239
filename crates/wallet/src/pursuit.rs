//! Which unsettled payments the courier has, and when the archives are asked about them.
//!
//! Only the courier retries. It gets each payment once, and keeps it until it is settled or called off. But gateways may
//! never bring a proof: the payment may have been confirmed long ago, or be dead. So once a payment is overdue, the wallet
//! also asks the archives, as often as the [`retry`] rule would send a copy.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{Payment, PaymentId, Range, RangeSet, Timestamp};

use crate::{Purse, State, retry, to_refill};

const MAX_INQUIRIES: usize = 8;

/// Something for the shell to do.
#[derive(Debug)]
pub(crate) enum Step {
    Send(Payment),
    Withdraw(PaymentId),
    Inquire(Payment),
}

#[derive(Debug)]
struct Chase {
    with_courier: bool,
    /// `None` while the archives are being asked.
    due: Option<Timestamp>,
    since: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Pursuit {
    chases: BTreeMap<PaymentId, Chase>,
    timers: BTreeSet<(Timestamp, PaymentId)>,
    inquiries: usize,
    refills_from: Timestamp,
    steps: Vec<Step>,
}

impl Pursuit {
    /// An open payment is durable, so it may be sent.
    pub fn handle_saved(&mut self, now: Timestamp, purse: &Purse, id: PaymentId) {
        if self.chases.contains_key(&id) || purse.held(id).is_none_or(|held| held.state.is_settled()) {
            return;
        }
        self.chases.insert(id, Chase { with_courier: false, due: None, since: now });
        self.schedule(id, if purse.to_send(id).is_some() { now + retry::PROMISED } else { now });
        for rival in purse.rivals(id).filter(|rival| purse.to_send(rival.id).is_none()) {
            self.withdraw(rival.id);
        }
        self.send(purse, id);
    }

    /// A payment's proof is durable.
    pub fn handle_settled(&mut self, id: PaymentId) {
        self.withdraw(id);
        if let Some(due) = self.chases.remove(&id).and_then(|chase| chase.due) {
            self.timers.remove(&(due, id));
        }
    }

    /// The archives have been asked, and the purse has been told what they said.
    pub fn handle_inquired(&mut self, now: Timestamp, purse: &Purse, id: PaymentId) {
        self.inquiries -= 1;
        let Some(chase) = self.chases.get_mut(&id) else { return };
        let due = now + retry::patience(now.since(chase.since));
        self.schedule(id, due);
        // The cancel that it was held back for may have died.
        self.send(purse, id);
    }

    /// What to send to validators that have these holes: payments that are confirmed, or that the courier has already.
    pub fn fill(&mut self, now: Timestamp, purse: &Purse, holes: &[Range]) -> Vec<Payment> {
        if now < self.refills_from {
            return Vec::new();
        }
        self.refills_from = now + retry::SILENCE;
        let is_sent = |id| self.chases.get(id).is_some_and(|chase| chase.with_courier);
        let joined = RangeSet::from(holes.to_vec());
        let near = joined.ranges().iter().flat_map(|hole| purse.payments_around(*hole));
        let near: BTreeMap<_, _> = near.map(|held| (held.id, held)).collect();
        let sent = near.into_values().filter(|held| held.state == State::Confirmed || is_sent(&held.id));
        to_refill(holes, sent.map(|held| &held.payment))
    }

    /// All that is to be done by `now`.
    pub fn poll_steps(&mut self, now: Timestamp, purse: &Purse) -> Vec<Step> {
        while let Some(&(due, id)) = self.timers.first()
            && due <= now
            && self.inquiries < MAX_INQUIRIES
        {
            self.timers.pop_first();
            self.chases.get_mut(&id).expect("every timer has a chase").due = None;
            if let Some(held) = purse.held(id) {
                self.inquiries += 1;
                self.steps.push(Step::Inquire(held.payment));
            }
        }
        std::mem::take(&mut self.steps)
    }

    /// When to call [`Self::poll_steps`] again, if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.first().filter(|_| self.inquiries < MAX_INQUIRIES).map(|&(due, _)| due)
    }

    fn send(&mut self, purse: &Purse, id: PaymentId) {
        let chase = self.chases.get_mut(&id).expect("only chased payments are sent");
        if let Some(payment) = purse.to_send(id).filter(|_| !chase.with_courier) {
            chase.with_courier = true;
            self.steps.push(Step::Send(payment));
        }
    }

    fn withdraw(&mut self, id: PaymentId) {
        if self.chases.get_mut(&id).is_some_and(|chase| std::mem::take(&mut chase.with_courier)) {
            self.steps.push(Step::Withdraw(id));
        }
    }

    fn schedule(&mut self, id: PaymentId, due: Timestamp) {
        let chase = self.chases.get_mut(&id).expect("only chased payments are scheduled");
        chase.due = Some(due);
        self.timers.insert((due, id));
    }
}
