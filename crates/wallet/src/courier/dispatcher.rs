//! The courier's decisions: where each payment goes, when it is hedged, and when it is tried again.
//!
//! Sending the same bytes twice never pays twice, so no choice here can cost money, only time. And no gateway
//! is believed: a receipt is verified before it gets here, "invalid" is checked, and "overlaps" is passed on
//! as the hint that it is.
//!
//! Extra copies must not feed an overload. A hedge waits for a route that has just proved prompt, and is paid for
//! by earlier prompt receipts. A retry waits for room in a window that halves whenever its route is busy or late.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::wire::Failure;
use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, Network, Payment, PaymentId, Timestamp, VerifiedBatch};

use super::flight::{Attempt, Flight, Wait};
use super::retries::Retries;
use super::routes::Routes;
use super::{Counts, CourierOptions, Delivery, Outcome, Submission};

/// How many prompt receipts pay for one hedge.
const HEDGE_PRICE: u32 = 2;
/// Enough to move all that a frozen gateway took in before it was found out, at 60,000 payments a second.
const MAX_HEDGE_CREDIT: u32 = 16_384 * HEDGE_PRICE;
/// How often hedges and retries look for a route, if no answer makes them.
const RETRY_TICK: Duration = Duration::from_millis(10);

/// What became of a copy that brought no receipt.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    /// It got no further than the gateway.
    Shed,
    /// It may have been stamped.
    Unknown,
}

/// A courier without its I/O. Routes are numbered from zero and start disconnected. Times are from any clock
/// that does not go back. It holds what it is given, so its caller bounds the payments in flight.
#[derive(Debug)]
pub struct Dispatcher {
    network: Arc<Network>,
    options: CourierOptions,
    routes: Routes,
    flights: HashMap<PaymentId, Flight>,
    /// An entry counts only while its flight is still waiting for that very time.
    timers: BinaryHeap<Reverse<(Timestamp, PaymentId)>>,
    retries: Retries,
    /// For each route, the flights that are waiting for a hedge, with when they were sent, oldest first.
    overdue: Vec<VecDeque<(Timestamp, PaymentId)>>,
    retried_at: Timestamp,
    hedge_credit: u32,
    outgoing: Vec<Vec<Payment>>,
    deliveries: Vec<Delivery>,
    counts: Counts,
}

impl Dispatcher {
    /// A dispatcher over `routes` routes.
    pub fn new(network: Arc<Network>, routes: usize, options: CourierOptions) -> Self {
        Self {
            routes: Routes::new(routes, network.file().gateways.len(), &options),
            network,
            options,
            flights: HashMap::default(),
            timers: BinaryHeap::new(),
            retries: Retries::default(),
            overdue: vec![VecDeque::new(); routes],
            retried_at: Timestamp::ZERO,
            hedge_credit: MAX_HEDGE_CREDIT,
            outgoing: vec![Vec::new(); routes],
            deliveries: Vec::new(),
            counts: Counts::default(),
        }
    }

    /// Starts delivering the payment whose id is `id`. If it is in flight already, a copy goes by the route
    /// named, and both submissions get the outcome.
    pub fn handle_submission(&mut self, now: Timestamp, id: PaymentId, submission: Submission) {
        if self.flights.contains_key(&id) {
            return self.resubmit(now, id, submission);
        }
        self.flights.insert(id, Flight::new(now, submission.payment, submission.tag));
        let Some(route) = self.routes.for_new(now, submission.via) else {
            return self.queue_retry(id);
        };
        self.send(now, id, route, false);
        if let Some(avoided) = self.routes.for_probe(now, id, route) {
            self.outgoing[avoided].push(submission.payment);
        }
    }

    /// Sends payments once, in this order and by this route, whether or not they are in flight.
    pub fn handle_refill(&mut self, route: usize, payments: Vec<Payment>) {
        if self.routes.is_connected(route) {
            self.outgoing[route].extend(payments);
        }
    }

    /// Stops sending a payment, and returns how many submissions will now get no outcome. Copies that have
    /// left may still confirm it.
    pub fn handle_withdrawal(&mut self, id: PaymentId) -> usize {
        let Some(flight) = self.flights.remove(&id) else { return 0 };
        self.free_windows(&flight);
        1 + flight.more_tags.len()
    }

    /// A route can carry payments.
    pub fn handle_connected(&mut self, now: Timestamp, route: usize) {
        self.routes.note_connected(route);
        self.send_retries(now);
    }

    /// A route's link has ended, or it sent something that does not verify. Its payments move at once.
    pub fn handle_disconnected(&mut self, now: Timestamp, route: usize) {
        self.routes.note_disconnected(route);
        self.outgoing[route].clear();
        let on_route = |(id, flight): (&PaymentId, &Flight)| flight.attempt_on(route).map(|_| *id);
        let mut stranded: Vec<_> = self.flights.iter().filter_map(on_route).collect();
        stranded.sort_unstable();
        stranded.into_iter().for_each(|id| self.end_attempt(now, id, route, Ending::Unknown));
        self.send_retries(now);
    }

    /// Receipts came by `route`.
    pub fn handle_receipts(&mut self, now: Timestamp, route: usize, batch: &Arc<VerifiedBatch>) {
        let mut newest = None;
        for (entry, id) in batch.entries.iter().map(|entry| entry.id).enumerate() {
            let flight = self.flights.remove(&id);
            let sent =
                flight.as_ref().and_then(|flight| flight.attempt_on(route)).map(|attempt| attempt.sent);
            newest = newest.max(sent);
            if let Some((flight, sent)) = flight.as_ref().zip(sent)
                && flight.was_hedged_after(sent)
            {
                self.routes.note_needless_hedge(now, sent);
            }
            if self.routes.note_receipt(now, route, &id, sent) {
                self.hedge_credit = MAX_HEDGE_CREDIT.min(self.hedge_credit + 1);
            }
            if let Some(flight) = flight {
                let outcome = flight.outcome_of(&self.network, batch, entry);
                self.finish(id, flight, outcome);
            }
        }
        if let Some(sent) = newest {
            self.routes.note_batch(now, route, sent);
        }
        self.send_hedges(now);
        self.send_retries(now);
    }

    /// A route has stopped working on these payments.
    pub fn handle_failures(&mut self, now: Timestamp, route: usize, failures: Vec<(PaymentId, Failure)>) {
        for (id, failure) in failures {
            let Some(attempt) = self.flights.get(&id).and_then(|flight| flight.attempt_on(route)) else {
                continue;
            };
            let ending = if failure == Failure::Busy { Ending::Shed } else { Ending::Unknown };
            match self.judge(now, id, attempt, failure) {
                Some(outcome) => {
                    let flight = self.flights.remove(&id).expect("it was just found");
                    self.finish(id, flight, outcome);
                }
                None => self.end_attempt(now, id, route, ending),
            }
        }
        self.send_retries(now);
    }

    /// Hedges and retries whatever is due.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(&Reverse((due, id))) = self.timers.peek().filter(|timer| timer.0.0 <= now) {
            self.timers.pop();
            if self.flights.get(&id).is_some_and(|flight| flight.wait == Wait::Until(due)) {
                self.wake(now, id);
            }
        }
        self.send_hedges(now);
        self.send_retries(now);
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let is_waiting = !self.retries.is_empty() || self.overdue.iter().any(|queue| !queue.is_empty());
        let retry = is_waiting.then(|| self.retried_at + RETRY_TICK);
        self.timers.peek().map(|timer| timer.0.0).into_iter().chain(retry).min()
    }

    /// A route, and one frame's worth of payments to submit on it.
    pub fn poll_send(&mut self) -> Option<(usize, Vec<Payment>)> {
        let (route, queued) = self.outgoing.iter_mut().enumerate().find(|(_, queued)| !queued.is_empty())?;
        if queued.len() <= MAX_BUNDLE_PAYMENTS {
            return Some((route, std::mem::take(queued)));
        }
        Some((route, queued.drain(..MAX_BUNDLE_PAYMENTS).collect()))
    }

    /// The news since the last call.
    pub fn poll_deliveries(&mut self) -> Vec<Delivery> {
        std::mem::take(&mut self.deliveries)
    }

    /// How many routes are connected.
    pub fn connected(&self) -> usize {
        self.routes.connected()
    }

    /// What has been done so far.
    pub fn counts(&self) -> Counts {
        Counts { in_flight: self.flights.len(), ..self.counts }
    }

    fn resubmit(&mut self, now: Timestamp, id: PaymentId, Submission { payment, tag, via }: Submission) {
        // The id leaves out the signature, so one of the two may be a forgery of the other.
        if self.flights[&id].payment.signature != payment.signature {
            if let Err(reason) = payment.verify(&self.network) {
                return self.deliveries.push(Delivery { tag, id, outcome: Outcome::Invalid(reason) });
            }
            if let Err(reason) = self.flights[&id].payment.verify(&self.network) {
                let forged = self.flights.remove(&id).expect("it is in flight");
                self.finish(id, forged, Outcome::Invalid(reason));
                return self.handle_submission(now, id, Submission { payment, tag, via });
            }
        }
        let flight = self.flight(id);
        flight.more_tags.push(tag);
        if let Some(route) = via.filter(|&route| flight.has_room_for(route))
            && self.routes.is_connected(route)
        {
            self.send(now, id, route, false);
        }
    }

    /// The final outcome that a failure amounts to, if any.
    fn judge(
        &mut self,
        now: Timestamp,
        id: PaymentId,
        attempt: Attempt,
        failure: Failure,
    ) -> Option<Outcome> {
        let route = attempt.route;
        match failure {
            Failure::Invalid(_) => {
                return self.flights[&id].payment.verify(&self.network).err().map(Outcome::Invalid);
            }
            Failure::Overlaps => {
                let seconded = self.flight(id).overlaps_on.replace(route).is_some_and(|first| first != route);
                return (seconded || self.routes.connected() == 1).then_some(Outcome::Overlaps);
            }
            Failure::Busy => {
                self.counts.busy += 1;
                self.routes.note_busy(now, route);
            }
            Failure::NoQuorum => self.routes.note_overdue(route, attempt.sent),
            Failure::Early => {}
            Failure::TooManyHoles(holes) => {
                self.deliveries.push(Delivery {
                    tag: self.flights[&id].tag,
                    id,
                    outcome: Outcome::Holes { route, holes },
                });
            }
        }
        None
    }

    /// A flight's time has come: its pause is over, or its attempts are overdue.
    fn wake(&mut self, now: Timestamp, id: PaymentId) {
        let attempts = self.flights[&id].attempts();
        let Some(newest) = attempts.max_by_key(|attempt| attempt.sent) else { return self.queue_retry(id) };
        self.routes.note_overdue(newest.route, newest.sent);
        let lost_at = newest.sent + self.options.patience;
        if now < lost_at {
            self.overdue[newest.route].push_back((newest.sent, id));
            return self.wait_until(id, lost_at);
        }
        if !self.routes.presume_lost(now, newest.sent) {
            return self.wait_until(id, now + self.options.hedge_after);
        }
        let mut attempts: Vec<_> = self.flights[&id].attempts().collect();
        attempts.sort_by_key(|attempt| attempt.sent);
        attempts.into_iter().for_each(|attempt| self.end_attempt(now, id, attempt.route, Ending::Unknown));
    }

    fn send_hedges(&mut self, now: Timestamp) {
        for first in 0..self.overdue.len() {
            while let Some(&(sent, id)) = self.overdue[first].front() {
                if self.flights.get(&id).is_some_and(|flight| flight.is_only_on(first, sent)) {
                    let affordable = self.hedge_credit >= HEDGE_PRICE;
                    let route = affordable.then(|| self.routes.for_hedge(now, id, first, sent));
                    let Some(route) = route.flatten() else { break };
                    self.hedge_credit -= HEDGE_PRICE;
                    self.counts.hedges += 1;
                    self.send(now, id, route, false);
                }
                self.overdue[first].pop_front();
            }
        }
    }

    fn end_attempt(&mut self, now: Timestamp, id: PaymentId, route: usize, ending: Ending) {
        let flight = self.flight(id);
        flight.may_have_votes |= ending == Ending::Unknown;
        let attempt = flight.take_attempt_on(route).expect("callers name a route that has an attempt");
        let pause = flight.attempts().next().is_none().then(|| flight.fail(&id, route));
        if attempt.is_retry {
            self.routes.note_retry_ended(route);
        }
        match pause {
            Some(Duration::ZERO) => self.queue_retry(id),
            Some(pause) => self.wait_until(id, now + pause),
            // The copy that is left may be hedged afresh.
            None => self.wait_until(id, now + self.routes.overdue_after()),
        }
    }

    fn queue_retry(&mut self, id: PaymentId) {
        self.flight(id).wait = Wait::ForRoute;
        self.retries.push(id, &self.flights[&id]);
    }

    fn send_retries(&mut self, now: Timestamp) {
        self.retried_at = now;
        let mut passed_over = BTreeSet::new();
        while let Some(id) = self.retries.pop(now, &passed_over) {
            let Some(flight) = self.flights.get(&id).filter(|flight| flight.wait == Wait::ForRoute) else {
                continue;
            };
            let is_retry = flight.failed_on.is_some();
            match self.routes.for_retry(now, flight.failed_on, flight.may_have_votes) {
                Some(route) => {
                    self.counts.retries += u64::from(is_retry);
                    self.routes.note_retry_sent(route);
                    self.send(now, id, route, true);
                }
                None => _ = passed_over.insert(self.retries.push(id, flight)),
            }
        }
    }

    fn send(&mut self, now: Timestamp, id: PaymentId, route: usize, is_retry: bool) {
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        let slot = flight.attempts.iter_mut().find(|slot| slot.is_none()).expect("callers check for room");
        *slot = Some(Attempt { route, sent: now, is_retry });
        self.outgoing[route].push(*flight.payment);
        self.wait_until(id, now + self.routes.overdue_after());
    }

    fn wait_until(&mut self, id: PaymentId, due: Timestamp) {
        self.flight(id).wait = Wait::Until(due);
        self.timers.push(Reverse((due, id)));
    }

    fn finish(&mut self, id: PaymentId, flight: Flight, outcome: Outcome) {
        self.free_windows(&flight);
        let others = flight.more_tags.iter().map(|&tag| Delivery { tag, id, outcome: outcome.clone() });
        self.deliveries.extend(others);
        self.deliveries.push(Delivery { tag: flight.tag, id, outcome });
    }

    fn free_windows(&mut self, flight: &Flight) {
        for attempt in flight.attempts().filter(|attempt| attempt.is_retry) {
            self.routes.note_retry_ended(attempt.route);
        }
    }

    fn flight(&mut self, id: PaymentId) -> &mut Flight {
        self.flights.get_mut(&id).expect("callers name a payment in flight")
    }
}
