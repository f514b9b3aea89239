//! The decisions of a courier that keeps every route connected: it applies the [`retry`] rule to each payment, as if that were the only one,
//! except that the backlog waits for room in its window, and that the [`Race`] compares the gateways. It steers new payments, and spares
//! a gateway the hedges of a slow network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF};
use tallyline_protocol::{
    Death, DeathProof, MAX_BUNDLE_PAYMENTS, Network, Payment, PaymentId, ReceiptBatch, Timestamp,
    VerifiedBatch,
};
use tallyline_relay::{ROUND, Race};

use crate::backlog::BacklogWindow;
use crate::delivery::{Counts, CourierOptions, Delivery, Outcome, Submission, VerifiedDeaths};
use crate::parcel::{Carrier, Parcel, Refuser};
use crate::retry;
use crate::routes::Routes;
use crate::timers::{BacklogTimers, Timers};

/// How many copies one call sends, so that a backlog never keeps new payments or receipts waiting.
const COPIES_AT_ONCE: usize = 512;
/// How many timers it looks at. Nearly all are stale, since every copy leaves one behind, and those cost little.
const TIMERS_AT_ONCE: usize = 32 * COPIES_AT_ONCE;

/// One payment that the courier has not finished with.
#[derive(Debug)]
struct Flight {
    parcel: Parcel,
    /// When its age was zero.
    submitted: Timestamp,
    /// Whether nobody is to be told that it is overdue, or told again.
    is_overdue_told: bool,
    /// Its deadline, by the dispatcher's clock.
    expires: Timestamp,
    /// The newest copy that is no hedge. Others may still bring the receipt, but nothing waits for them.
    copy: Option<Sent>,
    /// The routes that its first copy and its very newest were meant for. A liar can win the race, so the next copy goes where it
    /// would have gone without that.
    first_route: usize,
    turn: usize,
    /// When its first copy left, if no other payment was in flight then.
    left_alone: Option<Timestamp>,
    /// When the next copy leaves.
    due: Timestamp,
    /// Whether it waits for a link.
    is_stranded: bool,
    /// Whether its awaited copy was refused for want of room or of a quorum.
    rests: bool,
    /// How many of its copies have been lost with their links.
    lost: u8,
    /// Whether every copy so far has been lost with its link.
    is_as_new: bool,
}

impl Flight {
    /// What a copy that leaves `at` this time is marked as.
    fn attempt(&self, at: Timestamp) -> Attempt {
        retry::attempt(at.since(self.submitted), self.is_as_new)
    }

    /// Whether a copy that is lost with its link goes again at once. Gateways that hang up must not keep it going round without pause.
    fn may_replace_lost(&self) -> bool {
        usize::from(self.lost) < retry::COPIES_IN_TIME - 1
    }

    fn open_copy(&self) -> Option<Sent> {
        self.copy.filter(|copy| copy.is_open)
    }

    fn is_open_on(&self, route: usize) -> bool {
        self.open_copy().is_some_and(|copy| copy.route == route)
    }
}

#[derive(Clone, Copy, Debug)]
struct Sent {
    route: usize,
    attempt: Attempt,
    at: Timestamp,
    is_open: bool,
}

/// A courier without its I/O. Routes are numbered from zero and start disconnected. Times are from any clock
/// that does not go back. It holds what it is given, so its caller bounds the payments in flight.
#[derive(Debug)]
pub struct Dispatcher {
    network: Arc<Network>,
    routes: Routes,
    race: Option<Race>,
    last_resort: Option<usize>,
    options: CourierOptions,
    /// Boxed, since nothing leaves while the table grows, and in an outage it grows to millions.
    flights: HashMap<PaymentId, Box<Flight>>,
    /// For first attempts and retries. An entry of any timers counts only while its flight is still due then.
    urgent: Timers,
    /// For the end of each payment's second.
    overdue: Timers,
    /// For the backlog that can still be confirmed.
    live: BacklogTimers,
    /// For the backlog that is past its deadline, which gets the room that is left.
    expired: BacklogTimers,
    /// When a gateway last brought a proof for a payment of the backlog.
    drained_at: Timestamp,
    /// A reading of the caller's clock, and the time of day then.
    clock: (Timestamp, Timestamp),
    backlog: BacklogWindow,
    outgoing: BTreeMap<(Attempt, usize), Vec<Payment>>,
    deliveries: Vec<Delivery>,
    counts: Counts,
}

impl Dispatcher {
    /// A dispatcher over `routes` routes.
    pub fn new(network: Arc<Network>, routes: usize, options: CourierOptions) -> Self {
        Self {
            routes: Routes::new(routes, &options),
            race: options.compares_routes.then(|| Race::new(routes, network.file().gateways.len())),
            network,
            last_resort: options.last_resort.then_some(routes),
            options,
            flights: HashMap::default(),
            overdue: Timers::default(),
            urgent: Timers::default(),
            live: BacklogTimers::default(),
            expired: BacklogTimers::default(),
            drained_at: Timestamp::ZERO,
            clock: Default::default(),
            backlog: BacklogWindow::new(),
            outgoing: BTreeMap::new(),
            deliveries: Vec::new(),
            counts: Counts::default(),
        }
    }

    /// Sets the time of day, by which it judges the deadlines of later submissions. Until this is called, it takes `now` for that.
    ///
    /// A wrong time changes only when copies leave.
    pub fn handle_clock(&mut self, now: Timestamp, time_of_day: Timestamp) {
        self.clock = (now, time_of_day);
    }

    /// Starts delivering the payment whose id is `id`. If it is in flight already, a copy goes by the route
    /// named, and both submissions get the outcome.
    pub fn handle_submission(&mut self, now: Timestamp, id: PaymentId, submission: Submission) {
        let Submission { payment, via, age, .. } = submission;
        if !self.is_new(id, &submission) {
            let (flight, named) = (&self.flights[&id], via.filter(|&route| self.routes.is_connected(route)));
            if let Some(route) = named {
                let attempt = flight.attempt(now).max(Attempt::Retry);
                self.outgoing.entry((attempt, route)).or_default().push(*flight.parcel.payment);
            }
            return;
        }
        // Pauses grow with the age, and should do so only for the copies that this courier has sent.
        let age = age.min(LONGEST_BACKOFF);
        let time_of_day = (self.clock.1 + now.since(self.clock.0)).max(payment.terms.issued_at);
        let route = self.routes.first(now, via);
        let is_alone = self.flights.is_empty() && self.race.is_some() && via.is_none();
        let route = route.map(|first| if is_alone { self.routes.for_lone(now, first) } else { first });
        let flight = Flight {
            parcel: Parcel::new(&submission),
            is_overdue_told: !self.options.tells_overdue,
            left_alone: (is_alone && route.is_some()).then_some(now),
            expires: now + payment.terms.deadline.since(time_of_day),
            submitted: now - age,
            copy: None,
            due: now,
            is_stranded: false,
            lost: 0,
            rests: false,
            first_route: 0,
            turn: 0,
            is_as_new: true,
        };
        self.flights.insert(id, Box::new(flight));
        self.send(now, id, route);
    }

    /// Sends payments once, in this order and by this route, whether or not they are in flight.
    pub fn handle_resend(&mut self, route: usize, payments: Vec<Payment>) {
        if (self.routes.is_connected(route) || self.last_resort == Some(route)) && !payments.is_empty() {
            self.outgoing.entry((Attempt::First, route)).or_default().extend(payments);
        }
    }

    /// Stops sending a payment, and returns how many submissions will now get no outcome. Copies that have
    /// left may still confirm it.
    pub fn handle_withdrawal(&mut self, id: PaymentId) -> usize {
        self.take(id).map_or(0, |parcel| parcel.submissions())
    }

    /// A route can carry payments. If it is the only one, it takes at once the copies that had none.
    pub fn handle_connected(&mut self, now: Timestamp, route: usize) {
        self.routes.set_connected(route, true);
        if self.routes.connected() == 1 {
            for id in self.select(|flight| flight.is_stranded) {
                self.send(now, id, Some(route));
            }
        }
    }

    /// A route's link has ended or could not be made, or it sent something that does not verify.
    pub fn handle_disconnected(&mut self, now: Timestamp, route: usize) {
        self.routes.set_connected(route, false);
        self.race.iter_mut().for_each(|race| race.forget(route));
        self.outgoing.retain(|&(_, by), _| by != route);
        self.close_copies(now, route, true);
    }

    /// A route has given a sign of life.
    pub fn handle_alive(&mut self, route: usize) {
        self.routes.handle_heard(route, true);
    }

    /// Whether a batch is worth verifying. A courier that is short of CPU sends second copies, and would never catch up
    /// if it verified their receipts as well.
    pub fn awaits(&self, batch: &ReceiptBatch) -> bool {
        batch.entries.iter().any(|entry| self.flights.contains_key(&entry.id))
    }

    /// Receipts came by `route`.
    pub fn handle_receipts(&mut self, now: Timestamp, route: usize, batch: &Arc<VerifiedBatch>) {
        self.take_receipts(now, route, batch);
    }

    /// Proofs of death came by `route`.
    pub fn handle_deaths(&mut self, now: Timestamp, route: usize, deaths: &Arc<VerifiedDeaths>) {
        self.take_deaths(now, route, deaths);
    }

    /// The same for one that stands alone, which gave `death` when it was verified.
    pub fn handle_death(&mut self, now: Timestamp, route: usize, death: Death, proof: DeathProof) {
        self.take_death(now, route, death, proof);
    }

    /// With nothing in flight, it needs no timer.
    fn rest_if_idle(&mut self) {
        if self.flights.is_empty() {
            (self.urgent, self.overdue, self.live, self.expired) = Default::default();
        }
    }

    /// Once its second is over, a payment is overdue.
    fn review(&mut self, now: Timestamp, id: PaymentId) {
        if self.flights.get(&id).is_some_and(|it| it.attempt(now) == Attempt::Backlog) {
            self.tell_overdue(id);
        }
    }

    fn tell_overdue(&mut self, id: PaymentId) {
        if let Some(flight) = self.flights.get_mut(&id).filter(|it| !it.is_overdue_told) {
            flight.is_overdue_told = true;
            self.deliveries.push(Delivery { tag: flight.parcel.tag, id, outcome: Outcome::Overdue });
        }
    }

    fn stop_awaiting(&mut self, id: PaymentId, copy: Option<Sent>) {
        match (copy, &mut self.race) {
            (Some(Sent { attempt: Attempt::Backlog, .. }), _) => self.backlog.handle_closed(id),
            (Some(Sent { attempt: Attempt::First, route, at, .. }), Some(race)) => {
                race.handle_closed(route, at)
            }
            _ => {}
        }
    }

    /// A route has stopped working on these payments.
    pub fn handle_failures(&mut self, now: Timestamp, route: usize, failures: Vec<(PaymentId, Failure)>) {
        self.routes.handle_heard(route, failures.iter().any(|(_, it)| retry::is_reason_to_wait(it)));
        for (id, failure) in failures {
            let Some(flight) = self.flights.get_mut(&id) else { continue };
            if self.race.is_some()
                && matches!(failure, Failure::Busy { .. } | Failure::NoQuorum)
                && flight.is_open_on(route)
            {
                (flight.rests, self.backlog.wakings) = (true, 0);
            }
            let was_awaited = flight.is_open_on(route);
            let by =
                Refuser { route, was_awaited, is_only_route: self.routes.after(route, route) == Some(route) };
            if let Failure::Busy { retry_after_ms } = failure {
                self.handle_busy(now, route, id, Duration::from_millis(retry_after_ms.into()));
            } else if let Some(outcome) = flight.parcel.judge(&self.network, &self.options, by, failure) {
                self.report(id, outcome);
            }
            if self.flights.contains_key(&id) {
                self.close_copy(now, id, route, false);
                self.review(now, id);
            }
        }
    }

    fn handle_busy(&mut self, now: Timestamp, route: usize, id: PaymentId, asked: Duration) {
        self.counts.busy += 1;
        if Some(route) == self.last_resort {
            return;
        }
        self.race.iter_mut().for_each(|race| race.handle_busy(now, route));
        let flight = &self.flights[&id];
        let is_hedge = flight.turn == route
            && flight.open_copy().is_some_and(|it| it.route != route && it.attempt != Attempt::Backlog);
        let patience = retry::patience_after_busy_hedge(now.since(flight.submitted), asked);
        if let Some(patience) = patience.filter(|&it| is_hedge && now + it < flight.due) {
            self.schedule(now, id, patience);
        }
    }

    /// Sends copies that are due. If there are very many, the timeout stays due.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(route) = self.routes.poll_silent(now) {
            self.close_copies(now, route, false);
        }
        self.backlog.handle_timeout(now);
        while let Some((_, id)) = self.overdue.pop(now) {
            self.review(now, id);
        }
        let mut copies = 0;
        for _ in 0..TIMERS_AT_ONCE {
            let (has_room, wakes) = (self.backlog.full_until().is_none(), self.backlog.wakings > 0);
            let live = self.urgent.pop(now).or_else(|| has_room.then(|| self.live.pop(now, wakes))?);
            let Some((due, id)) = live.or_else(|| has_room.then(|| self.expired.pop(now, wakes))?) else {
                break;
            };
            let Some(flight) = self.flights.get(&id).filter(|flight| flight.due == due) else { continue };
            if live.is_some() && flight.expires <= now && flight.attempt(now) == Attempt::Backlog {
                // It has expired while it waited for room.
                self.expired.insert(due, id, flight.rests);
            } else {
                self.backlog.wakings -= usize::from(due > now);
                self.send_again(now, id);
                copies += 1;
            }
            if copies == COPIES_AT_ONCE {
                break;
            }
        }
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let backlog =
            [&self.live, &self.expired].into_iter().filter_map(|it| it.next(self.backlog.wakings > 0)).min();
        let backlog = backlog.map(|due| self.backlog.full_until().map_or(due, |room| room.max(due)));
        [self.urgent.next(), self.overdue.next(), backlog, self.routes.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// A route, and one frame's worth of payments to submit on it. First attempts come first.
    pub fn poll_send(&mut self) -> Option<(usize, Attempt, Vec<Payment>)> {
        let mut queued = self.outgoing.first_entry()?;
        let (attempt, route) = *queued.key();
        if queued.get().len() <= MAX_BUNDLE_PAYMENTS {
            return Some((route, attempt, queued.remove()));
        }
        Some((route, attempt, queued.get_mut().drain(..MAX_BUNDLE_PAYMENTS).collect()))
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

    /// Copies the new payments that a route has kept to a `better` one.
    fn copy_kept(&mut self, now: Timestamp, keeper: usize, better: usize) {
        let kept = self.select(|flight| flight.is_open_on(keeper) && flight.attempt(now) == Attempt::Retry);
        self.counts.hedges += kept.len() as u64;
        self.handle_resend(better, kept.iter().map(|id| *self.flights[id].parcel.payment).collect());
    }

    fn close_copies(&mut self, now: Timestamp, route: usize, has_ended: bool) {
        let open = self.select(|flight| flight.is_open_on(route));
        let is_first = |id: &PaymentId| {
            let flight = &self.flights[id];
            flight.may_replace_lost() && flight.copy.is_some_and(|copy| copy.attempt == Attempt::First)
        };
        let (lost, others): (Vec<_>, Vec<_>) = open.into_iter().partition(|id| has_ended && is_first(id));
        for (rank, &id) in lost.iter().enumerate() {
            let flight = self.flights.get_mut(&id).expect("it was just selected");
            flight.lost += 1;
            (flight.is_as_new, flight.copy) = (true, flight.copy.map(|copy| Sent { is_open: false, ..copy }));
            self.send(now, id, self.routes.instead_of(route, rank, lost.len()));
        }
        others.into_iter().for_each(|id| self.close_copy(now, id, route, true));
    }

    /// The copy on `route` is no longer waited for. That matters only if it is no hedge.
    fn close_copy(&mut self, now: Timestamp, id: PaymentId, route: usize, is_lost: bool) {
        let flight = self.flights.get_mut(&id).expect("callers name a payment in flight");
        let Some(copy) = flight.open_copy().filter(|copy| copy.route == route) else { return };
        flight.copy = Some(Sent { is_open: false, ..copy });
        let pause = retry::pause(copy.attempt, now.since(flight.submitted));
        let is_replaced = is_lost && copy.attempt == Attempt::Retry && flight.may_replace_lost();
        flight.lost += u8::from(is_replaced);
        self.stop_awaiting(id, Some(copy));
        match pause.is_zero() || is_replaced {
            true => self.send_again(now, id),
            false => self.schedule(now, id, pause),
        }
    }

    fn send_again(&mut self, now: Timestamp, id: PaymentId) {
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        let (last, attempt) = (flight.copy, flight.attempt(now));
        let route = match last {
            None => self.routes.first(now, None),
            Some(last) if attempt == Attempt::Backlog && !last.is_open => {
                self.routes.for_backlog(now, flight.first_route)
            }
            Some(last) => self.routes.after(flight.turn, last.route),
        };
        if let (Some(race), Some(route), Some(awaited)) = (&self.race, route, flight.open_copy())
            && attempt == Attempt::Retry
            && route != awaited.route
            && self.routes.is_usable(route)
            && race.has_been_slow(now, route, awaited.at)
        {
            flight.turn = route;
            let patience = retry::patience(now.since(flight.submitted));
            return self.schedule(now, id, patience);
        }
        self.send(now, id, route);
    }

    /// Having no route counts as a refusal.
    fn send(&mut self, now: Timestamp, id: PaymentId, route: Option<usize>) {
        self.review(now, id);
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        let (age, attempt) = (now.since(flight.submitted), flight.attempt(now));
        flight.is_stranded = route.is_none();
        flight.rests = false;
        if route.is_some() && attempt == Attempt::Backlog && self.backlog.full_until().is_some() {
            return self.schedule(now, id, Duration::ZERO);
        }
        let mut longest_wait = Duration::MAX;
        // Gateways that are working through the backlog have shown that they are only short of room.
        let relies_on_gateways = retry::relies_on_gateways(
            age.min(now.since(self.drained_at)),
            route.is_some_and(|it| self.routes.gives_reason_to_wait(it)),
        );
        if let Some(last_resort) = self.last_resort.filter(|_| !relies_on_gateways) {
            // Use the last resort from an age of four round trips. Two gateways have had time to answer by then, and there is
            // still time to reach a quorum.
            match (4 * ROUND).saturating_sub(age) {
                Duration::ZERO => {
                    let queued = self.outgoing.entry((retry::attempt(age, true), last_resort)).or_default();
                    queued.push(*flight.parcel.payment);
                }
                left => longest_wait = left,
            }
        }
        match route {
            Some(route) => self.write(now, id, route, longest_wait),
            None => self.schedule(now, id, retry::pause(Attempt::Retry, age).min(longest_wait)),
        }
    }

    /// Sends a copy that is `meant_for` a connected route.
    fn write(&mut self, now: Timestamp, id: PaymentId, meant_for: usize, longest_wait: Duration) {
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        let (age, attempt, mut route) = (now.since(flight.submitted), flight.attempt(now), meant_for);
        if let Some(race) = self.race.as_mut().filter(|_| attempt == Attempt::First) {
            route = race.send(now, meant_for, |it| self.routes.is_usable(it));
        }
        match flight.copy {
            Some(last) if last.is_open => self.counts.hedges += 1,
            Some(_) => self.counts.retries += 1,
            None => flight.first_route = meant_for,
        }
        (flight.turn, flight.is_as_new) = (meant_for, false);
        self.outgoing.entry((attempt, route)).or_default().push(*flight.parcel.payment);
        let awaited = flight.open_copy();
        if attempt == Attempt::Backlog || awaited.is_none() {
            flight.copy = Some(Sent { route, attempt, at: now, is_open: true });
            self.stop_awaiting(id, awaited);
        }
        if attempt == Attempt::Backlog {
            self.backlog.handle_sent(now, id);
        }
        self.routes.handle_sent(now, route);
        self.schedule(now, id, retry::patience(age).min(longest_wait));
    }

    fn schedule(&mut self, now: Timestamp, id: PaymentId, wait: Duration) {
        let flight = self.flights.get_mut(&id).expect("only flights are due");
        let due = now + retry::before_deadline(wait, flight.expires.since(now));
        if !flight.is_overdue_told && flight.attempt(due) == Attempt::Backlog {
            self.overdue.insert(flight.submitted + retry::PROMISED, id);
        }
        flight.due = match flight.attempt(due) {
            Attempt::First | Attempt::Retry => self.urgent.insert(due, id),
            Attempt::Backlog if due < flight.expires => self.live.insert(due, id, flight.rests),
            Attempt::Backlog => self.expired.insert(due, id, flight.rests),
        };
    }

    /// Oldest first, whatever order the table has them in.
    fn select(&self, wanted: impl Fn(&Flight) -> bool) -> Vec<PaymentId> {
        let chosen = self.flights.iter().filter(|(_, flight)| wanted(flight));
        let mut chosen: Vec<_> = chosen.map(|(&id, flight)| (flight.submitted, id)).collect();
        chosen.sort_unstable();
        chosen.into_iter().map(|(_, id)| id).collect()
    }
}

impl Carrier for Dispatcher {
    fn network(&self) -> &Arc<Network> {
        &self.network
    }

    fn parcel(&mut self, id: PaymentId) -> Option<&mut Parcel> {
        self.flights.get_mut(&id).map(|flight| &mut flight.parcel)
    }

    /// Either proof shows that its route works, and makes room for the backlog.
    fn take_proved(
        &mut self,
        now: Timestamp,
        route: usize,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Vec<(usize, Parcel)> {
        self.routes.handle_heard(route, true);
        let (mut proved, mut newest) = (Vec::new(), None);
        for (number, id) in ids.enumerate() {
            if Some(route) == self.last_resort {
                self.tell_overdue(id);
            }
            let Some(flight) = self.flights.remove(&id) else { continue };
            self.backlog.handle_proof(now, id, flight.copy.map_or(flight.submitted, |copy| copy.at));
            if flight.attempt(now) == Attempt::Backlog && Some(route) != self.last_resort {
                self.drained_at = now;
            }
            if let Some(left) = flight.left_alone {
                self.routes.handle_timed(now, flight.first_route, route, now.since(left));
            }
            match flight.open_copy() {
                Some(copy) if copy.route == route && copy.attempt == Attempt::First => {
                    newest = newest.max(Some(copy.at))
                }
                copy => self.stop_awaiting(id, copy),
            }
            proved.push((number, flight.parcel));
        }
        let race = self.race.as_mut().filter(|_| !proved.is_empty() && Some(route) != self.last_resort);
        let stopped = race.map(|race| race.handle_proof(now, route, newest));
        stopped.into_iter().flatten().for_each(|keeper| self.copy_kept(now, keeper, route));
        if !proved.is_empty() {
            self.rest_if_idle();
        }
        proved
    }

    fn take(&mut self, id: PaymentId) -> Option<Parcel> {
        let flight = self.flights.remove(&id)?;
        self.stop_awaiting(id, flight.open_copy());
        self.rest_if_idle();
        Some(flight.parcel)
    }

    fn tell(&mut self, delivery: Delivery) {
        self.deliveries.push(delivery);
    }
}
