//! The courier's decisions: it applies the [`retry`] rule to each payment, as if that were the only one,
//! except that the backlog waits for room in its window, and that the [`Race`] compares the gateways. It steers new payments, and spares
//! a gateway the hedges of a slow network.
//!
//! No gateway is believed: a proof is verified before it gets here, "invalid" is checked, and "overlaps" and "split" are
//! passed on as the hints that they are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF};
use tallyline_protocol::{
    BatchEntry, Death, DeathProof, MAX_BUNDLE_PAYMENTS, Network, Outage, Payment, PaymentId, ReceiptBatch,
    Timestamp, VerifiedBatch,
};
use tallyline_relay::{ROUND, Race};

use crate::backlog::BacklogWindow;
use crate::delivery::{
    Confirmed, Counts, CourierOptions, Dead, Delivery, Noes, Outcome, Submission, VerifiedDeaths,
};
use crate::dialler::LinkOrder;
use crate::last_resort::CHECK;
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
    payment: Arc<Payment>,
    tag: u64,
    /// The tags of further submissions of the same payment.
    more_tags: Vec<u64>,
    /// When its age was, or will be, zero.
    submitted: Timestamp,
    /// Whether its age begins anew once its first copy is written, since handshakes and distance are no gateway's fault.
    is_unwritten: bool,
    /// Whether nobody is to be told that it is overdue, or told again.
    is_overdue_told: bool,
    /// Whether nothing is left to be done when its second is over.
    is_reviewed: bool,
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
    /// When the next copy or check leaves.
    due: Timestamp,
    /// When the next copy leaves, unless its `lease` ends sooner.
    planned: Timestamp,
    /// How many of its copies wait for a link.
    stranded: u8,
    /// Whether its awaited copy was refused for want of room or of a quorum.
    rests: bool,
    /// How many of its copies have been lost with their links.
    lost: u8,
    /// Whether every copy so far has been lost with its link.
    is_as_new: bool,
    /// It counts only while this is a wallet's only payment.
    lease: retry::Lease,
    /// A route that has said "overlaps". One gateway's word is not enough while there is another to ask.
    overlaps_on: Option<usize>,
}

impl Flight {
    /// What a copy that leaves `at` this time is marked as.
    fn attempt(&self, at: Timestamp) -> Attempt {
        retry::attempt(at.since(self.submitted), self.is_as_new)
    }

    /// Whether a copy that is lost with its link goes again at once. Gateways that hang up must not make a wallet dial without pause.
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

/// Why a copy is no longer waited for.
#[derive(Clone, Copy)]
enum Closed {
    /// Its link has ended or fallen silent.
    Lost,
    Refused {
        asked: Duration,
    },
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
    stop_on_overlaps: bool,
    tells_overdue: bool,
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
            stop_on_overlaps: options.stop_on_overlaps,
            tells_overdue: options.tells_overdue,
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
        if self.flights.contains_key(&id) {
            return self.resubmit(now, id, submission);
        }
        let Submission { payment, tag, via, age } = submission;
        // Pauses grow with the age, and should do so only for the copies that this courier has sent.
        let age = age.min(LONGEST_BACKOFF);
        let (payment, more_tags) = (Arc::new(payment), Vec::new());
        let time_of_day = (self.clock.1 + now.since(self.clock.0)).max(payment.terms.issued_at);
        let route = self.routes.first(now, via);
        let is_alone = self.flights.is_empty() && self.race.is_some() && via.is_none();
        let route = route.map(|first| if is_alone { self.routes.for_lone(now, first) } else { first });
        let is_unwritten = age.is_zero() && self.routes.is_on_demand();
        let is_cold = is_unwritten && route.is_some_and(|it| !self.routes.is_connected(it));
        let mut lease = retry::Lease::default();
        if time_of_day.since(payment.terms.issued_at) > LONGEST_BACKOFF {
            lease.handle_doubt();
        }
        let flight = Flight {
            is_unwritten,
            is_overdue_told: !self.tells_overdue,
            is_reviewed: !self.tells_overdue && !self.routes.is_on_demand(),
            left_alone: (is_alone && route.is_some()).then_some(now),
            expires: now + payment.terms.deadline.since(time_of_day),
            payment,
            tag,
            more_tags,
            submitted: if is_cold {
                now + self.routes.handshake() + self.routes.distance()
            } else {
                now - age
            },
            copy: None,
            due: now,
            planned: now,
            stranded: 0,
            lost: 0,
            lease,
            rests: false,
            first_route: 0,
            turn: 0,
            is_as_new: true,
            overlaps_on: None,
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
        self.take(id).map_or(0, |flight| 1 + flight.more_tags.len())
    }

    /// Dials the route that the next payment would take, so that the payment does not wait for a handshake.
    pub fn handle_connect_ahead(&mut self, now: Timestamp) {
        let route = self.routes.first(now, None).map(|first| self.routes.for_lone(now, first));
        if let Some(route) = route.filter(|&it| !self.routes.is_live(it)) {
            self.routes.dial(now, route);
        }
    }

    /// A route can carry payments. If it is the only one, or was dialled on demand, it takes at once the copies that had none.
    pub fn handle_connected(&mut self, now: Timestamp, route: usize) {
        self.routes.handle_connected(now, route);
        if self.routes.is_on_demand() {
            for id in self.select(|flight| flight.stranded > 0) {
                let flight = self.flights.get_mut(&id).expect("it was just selected");
                let (others, turn) = (flight.stranded - 1, flight.turn);
                flight.stranded = 0;
                self.write(now, id, route, Duration::MAX);
                if let Some(flight) = self.flights.get_mut(&id).filter(|_| others > 0) {
                    (flight.stranded, flight.turn) = (others, turn);
                }
            }
            if self.flights.values().all(|flight| flight.stranded == 0) {
                self.routes.stop_dialling();
            }
        } else if self.routes.connected() == 1 {
            for id in self.select(|flight| flight.stranded > 0) {
                self.send(now, id, Some(route));
            }
        }
    }

    /// A route's link has ended or could not be made, or it sent something that does not verify.
    pub fn handle_disconnected(&mut self, now: Timestamp, route: usize) {
        self.routes.handle_disconnected(now, route);
        self.race.iter_mut().for_each(|race| race.forget(route));
        self.outgoing.retain(|&(_, by), _| by != route);
        self.close_copies(now, route, true);
    }

    /// A route has given a sign of life.
    pub fn handle_alive(&mut self, route: usize) {
        self.routes.handle_heard(route, true);
    }

    /// A route has shown the archives' notice of an outage. It still has the payment that came alone, which is left to it.
    pub fn handle_outage(&mut self, now: Timestamp, route: usize, outage: Outage) {
        self.routes.handle_heard(route, true);
        let is_held = self.is_alone() && self.routes.is_connected(route);
        let Some((&id, flight)) = self.flights.iter_mut().next().filter(|_| is_held) else { return };
        let (age, issued_at) = (now.since(flight.submitted), flight.payment.terms.issued_at);
        let until = outage.lasted_until();
        if until < issued_at || !flight.lease.handle_notice(age, until.since(issued_at)) {
            return;
        }
        let (rest, awaited) = (flight.lease.copy_by() - age, flight.open_copy());
        flight.stranded = 0;
        if !flight.is_open_on(route) {
            flight.copy = Some(Sent { route, attempt: Attempt::Retry, at: now, is_open: true });
            self.stop_awaiting(id, awaited);
        }
        self.routes.hang_up(Some(route));
        self.schedule(now, id, rest);
    }

    /// Whether a batch is worth verifying. A courier that is short of CPU sends second copies, and would never catch up
    /// if it verified their receipts as well.
    pub fn awaits(&self, batch: &ReceiptBatch) -> bool {
        batch.entries.iter().any(|entry| self.flights.contains_key(&entry.id))
    }

    /// Receipts came by `route`.
    pub fn handle_receipts(&mut self, now: Timestamp, route: usize, batch: &Arc<VerifiedBatch>) {
        let is_forged = |entry: &BatchEntry| {
            self.flights
                .get(&entry.id)
                .is_some_and(|it| batch.check_retirements(&self.network, entry, &it.payment).is_err())
        };
        if self.network.has_retirements() && batch.entries.iter().any(is_forged) {
            return;
        }
        for (number, flight) in self.take_proved(now, route, batch.entries.iter().map(|entry| entry.id)) {
            let confirmed =
                Confirmed { payment: flight.payment.clone(), batch: batch.clone(), entry: number };
            self.finish_by(&batch.entries[number], *flight, Outcome::Confirmed(confirmed));
        }
    }

    /// Proofs of death came by `route`.
    pub fn handle_deaths(&mut self, now: Timestamp, route: usize, deaths: &Arc<VerifiedDeaths>) {
        let entries = &deaths.batch.0.entries;
        for (number, flight) in self.take_proved(now, route, entries.iter().map(|entry| entry.id)) {
            let noes = Noes::InBatch { batch: deaths.clone(), entry: number };
            let dead = Dead { payment: flight.payment.clone(), death: deaths.deaths[number], noes };
            self.finish_by(&entries[number], *flight, Outcome::Dead(dead));
        }
    }

    /// The same for one that stands alone, which gave `death` when it was verified.
    pub fn handle_death(&mut self, now: Timestamp, route: usize, death: Death, proof: DeathProof) {
        let Some((_, flight)) = self.take_proved(now, route, [death.id()]).pop() else { return };
        let dead = Dead { payment: flight.payment.clone(), death, noes: Noes::Alone(Arc::new(proof)) };
        self.finish(death.id(), *flight, Outcome::Dead(dead));
    }

    /// Either proof shows that its route works, and makes room for the backlog. Returns the flights that end, by their places among `ids`.
    fn take_proved(
        &mut self,
        now: Timestamp,
        route: usize,
        ids: impl IntoIterator<Item = PaymentId>,
    ) -> Vec<(usize, Box<Flight>)> {
        self.routes.handle_heard(route, true);
        let (mut proved, mut newest) = (Vec::new(), None);
        for (number, id) in ids.into_iter().enumerate() {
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
            proved.push((number, flight));
        }
        let race = self.race.as_mut().filter(|_| !proved.is_empty() && Some(route) != self.last_resort);
        let stopped = race.map(|race| race.handle_proof(now, route, newest));
        stopped.into_iter().flatten().for_each(|keeper| self.copy_kept(now, keeper, route));
        if !proved.is_empty() {
            self.rest_if_idle(Some(route));
        }
        proved
    }

    /// Forgets a payment that has no proof.
    fn take(&mut self, id: PaymentId) -> Option<Box<Flight>> {
        let flight = self.flights.remove(&id)?;
        self.stop_awaiting(id, flight.open_copy());
        self.rest_if_idle(None);
        Some(flight)
    }

    /// With nothing in flight, it needs no timer, and no link but that of the last proof's route.
    fn rest_if_idle(&mut self, proved_by: Option<usize>) {
        if self.flights.is_empty() {
            (self.urgent, self.overdue, self.live, self.expired) = Default::default();
            self.routes.keep_only(proved_by);
        }
    }

    /// Whether it is a wallet's courier with one payment, which a gateway will hold.
    fn is_alone(&self) -> bool {
        self.routes.is_on_demand() && self.flights.len() == 1
    }

    /// Once its second is over, a payment may be overdue. One that is excused keeps only the link that holds it.
    fn review(&mut self, now: Timestamp, id: PaymentId) {
        let is_alone = self.is_alone();
        let Some(flight) = self.flights.get_mut(&id).filter(|it| it.attempt(now) == Attempt::Backlog) else {
            return;
        };
        let is_first_review = !std::mem::replace(&mut flight.is_reviewed, true);
        if !is_alone || flight.lease.is_overdue(now.since(flight.submitted), self.last_resort.is_some()) {
            self.tell_overdue(id);
        } else if flight.lease.is_excused() && (is_first_review || flight.stranded == 0) {
            flight.stranded = 0;
            self.routes.hang_up(flight.open_copy().map(|copy| copy.route));
        }
    }

    fn tell_overdue(&mut self, id: PaymentId) {
        if let Some(flight) = self.flights.get_mut(&id).filter(|it| !it.is_overdue_told) {
            flight.is_overdue_told = true;
            self.deliveries.push(Delivery { tag: flight.tag, id, outcome: Outcome::Overdue });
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

    /// The id leaves out the signature, so ours may be a forged copy of the payment that has ended.
    fn finish_by(&mut self, entry: &BatchEntry, flight: Flight, outcome: Outcome) {
        let ours = flight.payment.signature_hash();
        let is_in_doubt = entry.places.iter().any(|placed| placed.place.signature_hash != ours);
        let forged = is_in_doubt.then(|| flight.payment.verify(&self.network).err()).flatten();
        self.finish(entry.id, flight, forged.map_or(outcome, Outcome::Invalid));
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
            let (mut outcome, mut asked, mut is_excused) = (None, Duration::ZERO, false);
            match failure {
                Failure::Busy { .. } | Failure::NoQuorum if Some(route) == self.last_resort => {
                    is_excused = flight.lease.handle_shortage(now.since(flight.submitted))
                }
                Failure::Busy { retry_after_ms } => {
                    asked = Duration::from_millis(retry_after_ms.into());
                    is_excused = route != flight.first_route && flight.lease.handle_second_opinion(asked);
                }
                _ => flight.lease.handle_doubt(),
            }
            match failure {
                Failure::Invalid(_) => {
                    outcome = flight.payment.verify(&self.network).err().map(Outcome::Invalid)
                }
                Failure::Overlaps | Failure::Split if !self.stop_on_overlaps => {
                    // Report this only the first time, or for a copy that is awaited. A liar can repeat it at any rate, and each
                    // report sends the wallet to the archives.
                    let is_first = flight.overlaps_on.replace(route).is_none();
                    if is_first || flight.is_open_on(route) {
                        self.deliveries.push(Delivery { tag: flight.tag, id, outcome: Outcome::Contested });
                    }
                }
                Failure::Overlaps | Failure::Split => {
                    let seconded = flight.overlaps_on.replace(route).is_some_and(|first| first != route);
                    outcome = (seconded || self.routes.after(route, route) == Some(route))
                        .then_some(Outcome::Overlaps);
                }
                Failure::Busy { retry_after_ms } => {
                    self.counts.busy += 1;
                    let race = self.race.as_mut().filter(|_| Some(route) != self.last_resort);
                    race.into_iter().for_each(|race| race.handle_busy(now, route));
                    let is_hedge = flight.turn == route
                        && flight
                            .open_copy()
                            .is_some_and(|it| it.route != route && it.attempt != Attempt::Backlog);
                    let asked = Duration::from_millis(retry_after_ms.into());
                    let patience = retry::patience_after_busy_hedge(now.since(flight.submitted), asked);
                    if let Some(patience) = patience.filter(|&it| is_hedge && now + it < flight.planned) {
                        self.schedule(now, id, patience);
                    }
                }
                Failure::TooManyHoles(holes) => {
                    self.deliveries.push(Delivery {
                        tag: flight.tag,
                        id,
                        outcome: Outcome::Holes { route, holes },
                    });
                }
                Failure::Bank(reason) if self.tells_overdue && flight.is_open_on(route) => {
                    self.deliveries.push(Delivery { tag: flight.tag, id, outcome: Outcome::Barred(reason) });
                }
                Failure::NoQuorum | Failure::Early | Failure::Bank(_) => {}
            }
            match outcome {
                Some(outcome) => {
                    let flight = self.take(id).expect("it was just found");
                    self.finish(id, *flight, outcome);
                }
                None => {
                    let asked = if self.is_alone() { asked } else { Duration::ZERO };
                    self.close_copy(now, id, route, Closed::Refused { asked });
                    if is_excused {
                        self.leave_with_holder(now, id);
                    }
                    self.review(now, id);
                }
            }
        }
    }

    /// An excused payment needs no copy until its lease ends, unless no gateway has it.
    fn leave_with_holder(&mut self, now: Timestamp, id: PaymentId) {
        let flight = &self.flights[&id];
        if self.is_alone() && flight.open_copy().is_some_and(|copy| copy.attempt != Attempt::Retry) {
            self.schedule(now, id, flight.lease.copy_by().saturating_sub(now.since(flight.submitted)));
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
            } else if due <= now && now < flight.planned && self.is_alone() {
                self.check(now, id);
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

    /// How much longer a wallet waits before it calls [`Self::handle_timeout`], if its timer has fired so [`late`](retry::grace).
    pub fn grace(&self, now: Timestamp, late: Duration) -> Duration {
        let wait = retry::grace(late);
        if wait.is_zero() || !self.routes.is_on_demand() {
            return Duration::ZERO;
        }
        self.flights.values().fold(wait, |wait, it| retry::before_deadline(wait, it.expires.since(now)))
    }

    /// A link to make or to end, if it [dials on demand](crate::Dialling::OnDemand).
    pub fn poll_link_order(&mut self) -> Option<LinkOrder> {
        self.routes.poll_order()
    }

    /// How long a link takes to connect, if it dials on demand and knows that.
    pub fn handshake(&self) -> Option<Duration> {
        self.routes.known_handshake()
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

    fn resubmit(&mut self, now: Timestamp, id: PaymentId, submission: Submission) {
        let Submission { payment, tag, via, .. } = submission;
        // The id leaves out the signature, so one of the two may be a forgery of the other.
        if self.flights[&id].payment.signature != payment.signature {
            if let Err(reason) = payment.verify(&self.network) {
                return self.deliveries.push(Delivery { tag, id, outcome: Outcome::Invalid(reason) });
            }
            if let Err(reason) = self.flights[&id].payment.verify(&self.network) {
                let forged = self.take(id).expect("it is in flight");
                self.finish(id, *forged, Outcome::Invalid(reason));
                return self.handle_submission(now, id, submission);
            }
        }
        let flight = self.flights.get_mut(&id).expect("it is in flight");
        flight.more_tags.push(tag);
        if let Some(route) = via.filter(|&route| self.routes.is_connected(route)) {
            self.outgoing.entry((flight.attempt(now).max(Attempt::Retry), route)).or_default().push(payment);
        }
    }

    /// Copies the new payments that a route has kept to a `better` one.
    fn copy_kept(&mut self, now: Timestamp, keeper: usize, better: usize) {
        let kept = self.select(|flight| flight.is_open_on(keeper) && flight.attempt(now) == Attempt::Retry);
        self.counts.hedges += kept.len() as u64;
        self.handle_resend(better, kept.iter().map(|id| *self.flights[id].payment).collect());
    }

    fn close_copies(&mut self, now: Timestamp, route: usize, has_ended: bool) {
        let is_alone = self.is_alone();
        let open = self.select(|flight| flight.is_open_on(route));
        let is_first = |id: &PaymentId| {
            let flight = &self.flights[id];
            let was_held = is_alone && flight.attempt(now) == Attempt::Backlog;
            !was_held
                && flight.may_replace_lost()
                && flight.copy.is_some_and(|copy| copy.attempt == Attempt::First)
        };
        let (lost, others): (Vec<_>, Vec<_>) = open.into_iter().partition(|id| has_ended && is_first(id));
        for (rank, &id) in lost.iter().enumerate() {
            let flight = self.flights.get_mut(&id).expect("it was just selected");
            flight.lost += 1;
            (flight.is_as_new, flight.copy) = (true, flight.copy.map(|copy| Sent { is_open: false, ..copy }));
            self.send(now, id, self.routes.instead_of(route, rank, lost.len()));
        }
        others.into_iter().for_each(|id| self.close_copy(now, id, route, Closed::Lost));
    }

    /// The copy on `route` is no longer waited for. That matters only if it is no hedge.
    fn close_copy(&mut self, now: Timestamp, id: PaymentId, route: usize, how: Closed) {
        let is_alone = self.is_alone();
        let flight = self.flights.get_mut(&id).expect("callers name a payment in flight");
        let Some(copy) = flight.open_copy().filter(|copy| copy.route == route) else { return };
        flight.copy = Some(Sent { is_open: false, ..copy });
        let (age, is_lost) = (now.since(flight.submitted), matches!(how, Closed::Lost));
        let pause = match how {
            Closed::Lost => flight.lease.pause_after_loss(age, id.0[0]).filter(|_| is_alone),
            Closed::Refused { asked } => Some(flight.lease.pause(copy.attempt, age, asked)),
        };
        let pause = pause.unwrap_or_else(|| retry::pause(copy.attempt, age, Duration::ZERO));
        let is_replaced = is_lost && copy.attempt == Attempt::Retry && flight.may_replace_lost();
        flight.lost += u8::from(is_replaced);
        self.stop_awaiting(id, Some(copy));
        match pause.is_zero() || is_replaced {
            true => self.send_again(now, id),
            false => self.schedule(now, id, pause),
        }
    }

    /// A wallet's only payment has waited as long as its [lease](retry::Lease) allows.
    fn check(&mut self, now: Timestamp, id: PaymentId) {
        let flight = self.flights.get_mut(&id).expect("only flights are due");
        let age = now.since(flight.submitted);
        if age >= flight.lease.copy_by() {
            return self.send_again(now, id);
        }
        if let Some(last_resort) = self.last_resort.filter(|_| age >= flight.lease.check_by()) {
            flight.lease.handle_check(age);
            self.outgoing.entry((CHECK, last_resort)).or_default().push(*flight.payment);
        }
        self.set_timer(now, id);
    }

    fn send_again(&mut self, now: Timestamp, id: PaymentId) {
        let is_alone = self.is_alone();
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        let (last, attempt) = (flight.copy, flight.attempt(now));
        if attempt == Attempt::Backlog && flight.stranded > 0 {
            flight.lease.handle_doubt();
        }
        let route = match last {
            None => self.routes.first(now, None),
            Some(last) if attempt == Attempt::Backlog && !last.is_open && !is_alone => {
                self.routes.for_backlog(now, flight.first_route)
            }
            Some(last) => self.routes.after(flight.turn, last.route),
        };
        if let (Some(race), Some(route), Some(awaited)) = (&self.race, route, flight.open_copy())
            && attempt == Attempt::Retry
            && route != awaited.route
            && self.routes.is_live(route)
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
        let is_alone = self.is_alone();
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        let (age, attempt) = (now.since(flight.submitted), flight.attempt(now));
        let is_leased = is_alone && flight.lease.spares_archives(age, flight.expires.since(now));
        flight.lease.handle_copy(age);
        let is_hedge = attempt != Attempt::Backlog && flight.open_copy().is_some();
        let hedges_stranded = if is_hedge { flight.stranded } else { 0 };
        (flight.stranded, flight.rests) = (if route.is_none() { 1 } else { hedges_stranded }, false);
        if route.is_some() && attempt == Attempt::Backlog && self.backlog.full_until().is_some() {
            return self.schedule(now, id, Duration::ZERO);
        }
        let mut longest_wait = Duration::MAX;
        // Gateways that are working through the backlog have shown that they are only short of room.
        let relies_on_gateways = retry::relies_on_gateways(
            age.min(now.since(self.drained_at)),
            route.is_some_and(|it| self.routes.gives_reason_to_wait(it)),
        );
        if let Some(last_resort) = self.last_resort.filter(|_| !relies_on_gateways && !is_leased) {
            // Use the last resort from an age of four round trips. Two gateways have had time to answer by then, and there is
            // still time to reach a quorum.
            match (4 * ROUND).saturating_sub(age) {
                Duration::ZERO => {
                    flight.lease.handle_check(age);
                    self.outgoing
                        .entry((retry::attempt(age, true), last_resort))
                        .or_default()
                        .push(*flight.payment)
                }
                left => longest_wait = left,
            }
        }
        let pause = retry::pause(Attempt::Retry, age, Duration::ZERO);
        match route {
            Some(route) if !self.routes.needs_dialling(route, attempt) => {
                self.write(now, id, route, longest_wait)
            }
            Some(route) => {
                (flight.stranded, flight.turn) = (hedges_stranded + 1, route);
                let wait = if flight.open_copy().is_some() { retry::patience(age) } else { pause };
                self.routes.dial(now, route);
                self.schedule(now, id, wait.min(longest_wait));
            }
            None => self.schedule(now, id, pause.min(longest_wait)),
        }
    }

    /// Sends a copy that is `meant_for` a connected route.
    fn write(&mut self, now: Timestamp, id: PaymentId, meant_for: usize, longest_wait: Duration) {
        let flight = self.flights.get_mut(&id).expect("only flights are sent");
        if std::mem::take(&mut flight.is_unwritten) && flight.attempt(now) == Attempt::First {
            flight.submitted = now + self.routes.distance();
            flight.left_alone = flight.left_alone.and(Some(flight.submitted));
        }
        let (age, attempt, mut route) = (now.since(flight.submitted), flight.attempt(now), meant_for);
        if let Some(race) = self.race.as_mut().filter(|_| attempt == Attempt::First) {
            route = race.send(now, meant_for, |it| self.routes.is_live(it));
        }
        match flight.copy {
            Some(last) if last.is_open => self.counts.hedges += 1,
            Some(_) => self.counts.retries += 1,
            None => flight.first_route = meant_for,
        }
        (flight.turn, flight.is_as_new) = (meant_for, false);
        flight.lease.handle_copy(age);
        self.outgoing.entry((attempt, route)).or_default().push(*flight.payment);
        let (awaited, lease) = (flight.open_copy(), flight.lease);
        if attempt == Attempt::Backlog || awaited.is_none() {
            (flight.copy, flight.stranded) = (Some(Sent { route, attempt, at: now, is_open: true }), 0);
            self.stop_awaiting(id, awaited);
        }
        if attempt == Attempt::Backlog {
            self.backlog.handle_sent(now, id);
            if self.is_alone() {
                self.routes.keep_only(Some(route));
            }
        }
        self.routes.handle_sent(now, route);
        let patience = if self.is_alone() { lease.patience(age) } else { retry::patience(age) };
        self.schedule(now, id, patience.min(longest_wait));
    }

    fn schedule(&mut self, now: Timestamp, id: PaymentId, wait: Duration) {
        let flight = self.flights.get_mut(&id).expect("only flights are due");
        // A wait counts from the age of zero at the earliest.
        let wait = if wait.is_zero() { wait } else { wait + flight.submitted.since(now) };
        flight.planned = now + retry::before_deadline(wait, flight.expires.since(now));
        self.set_timer(now, id);
    }

    fn set_timer(&mut self, now: Timestamp, id: PaymentId) {
        let is_alone = self.is_alone();
        let flight = self.flights.get_mut(&id).expect("only flights are due");
        let check_by = self.last_resort.map_or(Duration::MAX, |_| flight.lease.check_by());
        let leased_until = now.max(flight.submitted + flight.lease.copy_by().min(check_by));
        let due = if is_alone { flight.planned.min(leased_until) } else { flight.planned };
        if !flight.is_reviewed && flight.attempt(due) == Attempt::Backlog {
            self.overdue.insert(flight.submitted + retry::PROMISED, id);
        }
        flight.due = match flight.attempt(due) {
            Attempt::First | Attempt::Retry => self.urgent.insert(due, id),
            Attempt::Backlog if due < flight.expires => self.live.insert(due, id, flight.rests),
            Attempt::Backlog => self.expired.insert(due, id, flight.rests),
        };
    }

    fn finish(&mut self, id: PaymentId, flight: Flight, outcome: Outcome) {
        let others = flight.more_tags.iter().map(|&tag| Delivery { tag, id, outcome: outcome.clone() });
        self.deliveries.extend(others);
        self.deliveries.push(Delivery { tag: flight.tag, id, outcome });
    }

    /// Oldest first, whatever order the table has them in.
    fn select(&self, wanted: impl Fn(&Flight) -> bool) -> Vec<PaymentId> {
        let chosen = self.flights.iter().filter(|(_, flight)| wanted(flight));
        let mut chosen: Vec<_> = chosen.map(|(&id, flight)| (flight.submitted, id)).collect();
        chosen.sort_unstable();
        chosen.into_iter().map(|(_, id)| id).collect()
    }
}
