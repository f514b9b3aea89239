//! When a wallet sends each open payment, and when it asks the archives about it instead.
//!
//! The courier tries for ever, except after "overlaps". That answer, like a long silence, may mean that the
//! payment was confirmed long ago, or is dead, or that gateways lie. So the wallet asks the archives, and
//! unless they bring a proof it sends the payment again, ever more slowly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{Payment, PaymentId, Range, RangeSet, Timestamp};

use crate::{Purse, REFILL_PAUSE, State, to_refill};

/// How long the courier gets before the archives are asked as well.
const HEAD_START: Duration = Duration::from_secs(2);
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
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
    pause: Duration,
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
        self.chases.insert(id, Chase { with_courier: false, due: None, pause: SHORTEST_PAUSE });
        self.schedule(id, if purse.to_send(id).is_some() { now + HEAD_START } else { now });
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

    /// The courier has given a payment back without a receipt.
    pub fn handle_returned(&mut self, now: Timestamp, id: PaymentId) {
        let Some(chase) = self.chases.get_mut(&id) else { return };
        chase.with_courier = false;
        let soon = now + (chase.pause - SHORTEST_PAUSE);
        if chase.due.is_some_and(|due| soon < due) {
            self.schedule(id, soon);
        }
    }

    /// The archives have been asked, and the purse has been told what they said.
    pub fn handle_inquired(&mut self, now: Timestamp, purse: &Purse, id: PaymentId) {
        self.inquiries -= 1;
        let Some(chase) = self.chases.get_mut(&id) else { return };
        chase.pause = LONGEST_PAUSE.min(2 * chase.pause);
        let due = now + chase.pause;
        self.schedule(id, due);
        self.send(purse, id);
    }

    /// What to send to validators that have these holes: payments that are confirmed, or that the courier has already.
    pub fn fill(&mut self, now: Timestamp, purse: &Purse, holes: &[Range]) -> Vec<Payment> {
        if now < self.refills_from {
            return Vec::new();
        }
        self.refills_from = now + REFILL_PAUSE;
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
        if let Some(earlier) = chase.due.replace(due) {
            self.timers.remove(&(earlier, id));
        }
        self.timers.insert((due, id));
    }
}
