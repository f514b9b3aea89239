//! Which unsettled payments the courier has, and when the archives are asked about them.
//!
//! Only the courier retries. It gets each payment once, and keeps it until it is settled or called off. But gateways may
//! never bring a proof: the payment may have been confirmed long ago, or be dead. So once a payment is overdue, the wallet
//! also asks the archives, as often as the [`retry`] rule would send a copy. An adopted payment has usually ended long
//! ago, so the archives are asked about it first.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{Payment, PaymentId, Range, RangeSet, Timestamp};

use crate::history::Question;
use crate::{PaymentState, WalletState, retry, to_resend};

const MAX_INQUIRIES: usize = 8;

/// Something for the shell to do.
#[derive(Debug)]
pub(crate) enum Step {
    Send(Payment),
    Withdraw(PaymentId),
    Inquire(Question),
}

#[derive(Debug)]
struct Tracked {
    with_courier: bool,
    /// `None` while the archives are being asked.
    due: Option<Timestamp>,
    since: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Tracker {
    tracked: BTreeMap<PaymentId, Tracked>,
    timers: BTreeSet<(Timestamp, PaymentId)>,
    inquiries: usize,
    resends_from: Timestamp,
    steps: Vec<Step>,
}

impl Tracker {
    /// An open payment is durable, so it may be sent.
    pub fn handle_saved(&mut self, now: Timestamp, state: &WalletState, id: PaymentId) {
        if self.tracked.contains_key(&id)
            || state.outgoing(id).is_none_or(|outgoing| outgoing.state.is_settled())
        {
            return;
        }
        self.tracked.insert(id, Tracked { with_courier: false, due: None, since: now });
        let is_sent = state.to_send(id).is_some() && state.outgoing(id).is_some_and(|it| !it.is_adopted);
        self.schedule(id, if is_sent { now + retry::PROMISED } else { now });
        for rival in state.rivals(id).filter(|rival| state.to_send(rival.id).is_none()) {
            self.withdraw(rival.id);
        }
        if is_sent {
            self.send(state, id);
        }
    }

    /// A payment's end is durable.
    pub fn handle_settled(&mut self, id: PaymentId) {
        self.withdraw(id);
        if let Some(due) = self.tracked.remove(&id).and_then(|tracked| tracked.due) {
            self.timers.remove(&(due, id));
        }
    }

    /// The archives have been asked, and the wallet has been told what they said.
    pub fn handle_inquired(&mut self, now: Timestamp, state: &WalletState, id: PaymentId) {
        self.inquiries -= 1;
        let Some(tracked) = self.tracked.get_mut(&id) else { return };
        let due = now + retry::patience(now.since(tracked.since), false);
        self.schedule(id, due);
        // The cancel that it was held back for may have died.
        self.send(state, id);
    }

    /// What to send to validators that have these holes: payments that are confirmed, or that the courier has already.
    pub fn fill(&mut self, now: Timestamp, state: &WalletState, holes: &[Range]) -> Vec<Payment> {
        if now < self.resends_from {
            return Vec::new();
        }
        self.resends_from = now + retry::SILENCE;
        let is_sent = |id| self.tracked.get(id).is_some_and(|tracked| tracked.with_courier);
        let joined = RangeSet::from(holes.to_vec());
        let near = joined.ranges().iter().flat_map(|hole| state.payments_around(*hole));
        let near: BTreeMap<_, _> = near.map(|outgoing| (outgoing.id, outgoing)).collect();
        let sent = near
            .into_values()
            .filter(|outgoing| outgoing.state == PaymentState::Confirmed || is_sent(&outgoing.id));
        to_resend(holes, sent.map(|outgoing| &outgoing.payment))
    }

    /// All that is to be done by `now`.
    pub fn poll_steps(&mut self, now: Timestamp, state: &WalletState) -> Vec<Step> {
        while let Some(&(due, id)) = self.timers.first()
            && due <= now
            && self.inquiries < MAX_INQUIRIES
        {
            self.timers.pop_first();
            self.tracked.get_mut(&id).expect("only tracked payments have timers").due = None;
            self.inquiries += 1;
            self.steps.push(Step::Inquire(Question {
                id,
                payment: state.to_send(id),
                votes: state.votes(id),
                awaits_release: state.awaits_release(id),
            }));
        }
        std::mem::take(&mut self.steps)
    }

    /// When to call [`Self::poll_steps`] again, if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.first().filter(|_| self.inquiries < MAX_INQUIRIES).map(|&(due, _)| due)
    }

    fn send(&mut self, state: &WalletState, id: PaymentId) {
        let tracked = self.tracked.get_mut(&id).expect("only tracked payments are sent");
        if let Some(payment) = state.to_send(id).filter(|_| !tracked.with_courier) {
            tracked.with_courier = true;
            self.steps.push(Step::Send(payment));
        }
    }

    fn withdraw(&mut self, id: PaymentId) {
        if self.tracked.get_mut(&id).is_some_and(|tracked| std::mem::take(&mut tracked.with_courier)) {
            self.steps.push(Step::Withdraw(id));
        }
    }

    fn schedule(&mut self, id: PaymentId, due: Timestamp) {
        let tracked = self.tracked.get_mut(&id).expect("only tracked payments are scheduled");
        tracked.due = Some(due);
        self.timers.insert((due, id));
    }
}
