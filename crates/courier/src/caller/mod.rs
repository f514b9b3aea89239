//! The decisions of a wallet's courier: each submission is an [`Errand`], and errands share [links](lines). No I/O.

mod lines;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_link::Call;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF};
use tallyline_protocol::{
    Death, DeathProof, MAX_BUNDLE_PAYMENTS, Network, Outage, PROMISED, Payment, PaymentId, ReceiptBatch,
    Timestamp, VerifiedBatch,
};

use self::lines::{Lines, State};
use crate::delivery::{Counts, CourierOptions, Delivery, Dialling, Outcome, Submission, VerifiedDeaths};
use crate::errand::{Errand, Plan, Server, Setback, Step};
use crate::parcel::{Carrier, Parcel, Refuser};
use crate::retry;

/// What a courier's shell is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// Make one attempt to connect to a gateway, in place of any earlier link or attempt.
    Dial(usize, Call),
    /// End the link or the attempt, and report nothing more of it.
    HangUp(usize),
    /// Send one frame by a route. An archive is sent one payment.
    Send(usize, Attempt, Vec<Payment>),
}

/// The payments that were submitted together.
#[derive(Debug)]
struct Consignment {
    errand: Errand,
    /// In their order, among some that have ended. There are none if it is only to connect ahead.
    ids: Vec<PaymentId>,
    unproved: usize,
    first: usize,
    /// Its entry among the timers.
    due: Timestamp,
    has_left: bool,
    is_overdue_told: bool,
}

/// A wallet's courier without its I/O. Its routes are the gateways from zero on, then the validators, and then the archives, round and round.
/// Times are from any clock that does not go back.
#[derive(Debug)]
pub struct Caller {
    network: Arc<Network>,
    gateways: usize,
    options: CourierOptions,
    lines: Lines,
    /// Each with its consignment's number.
    parcels: HashMap<PaymentId, (Parcel, u64)>,
    consignments: BTreeMap<u64, Consignment>,
    begun: u64,
    timers: BTreeSet<(Timestamp, u64)>,
    orders: VecDeque<Order>,
    deliveries: Vec<Delivery>,
    counts: Counts,
}

impl Caller {
    /// A caller of so many gateways.
    pub fn new(network: Arc<Network>, gateways: usize, options: CourierOptions) -> Self {
        let handshake =
            if let Dialling::OnDemand { handshake } = options.dialling { handshake } else { None };
        Self {
            lines: Lines::new(gateways, (options.seed % gateways.max(1) as u64) as usize, handshake),
            network,
            gateways,
            options,
            parcels: HashMap::default(),
            consignments: BTreeMap::new(),
            begun: 0,
            timers: BTreeSet::new(),
            orders: VecDeque::new(),
            deliveries: Vec::new(),
            counts: Counts::default(),
        }
    }

    /// Dials the gateway that the next payment would use, so that the payment does not wait for a handshake.
    pub fn handle_connect_ahead(&mut self, now: Timestamp) {
        let plan = Plan { archives: 0, may_go_straight: false, ..self.plan(now) };
        if self.consignments.is_empty() && !self.lines.is_up(plan.first) {
            self.begin(now, plan, Vec::new());
        }
    }

    /// Starts delivering payments, which travel together. A wrong `time_of_day` changes only when copies leave.
    pub fn handle_submissions(
        &mut self,
        now: Timestamp,
        time_of_day: Timestamp,
        submissions: impl IntoIterator<Item = (PaymentId, Submission)>,
    ) {
        let (mut plan, mut ids) = (self.plan(now), Vec::new());
        for (id, submission) in submissions {
            let is_listed = self.parcels.get(&id).is_some_and(|it| it.1 == self.begun);
            if !self.is_new(id, &submission) {
                continue;
            }
            let terms = &submission.payment.terms;
            let left = terms.deadline.since(time_of_day.max(terms.issued_at));
            if !left.is_zero() {
                plan.expires = plan.expires.min(now + left);
            }
            plan.age = if ids.is_empty() { submission.age } else { plan.age.min(submission.age) };
            plan.is_old |= time_of_day.since(terms.issued_at) > LONGEST_BACKOFF;
            plan.first = submission.via.filter(|&it| it < self.gateways).unwrap_or(plan.first);
            self.parcels.insert(id, (Parcel::new(&submission), self.begun));
            ids.extend((!is_listed).then_some(id));
        }
        if ids.is_empty() {
            return;
        }
        let ahead =
            self.consignments.iter().next().filter(|(_, it)| it.ids.is_empty()).map(|(&number, _)| number);
        self.begin(now, Plan { is_single: ids.len() == 1, ..plan }, ids);
        ahead.into_iter().for_each(|number| self.end(number, true));
    }

    /// Sends payments once, by this route, whether or not they are in flight.
    pub fn handle_resend(&mut self, route: usize, payments: Vec<Payment>) {
        if self.lines.is_up(route) || route >= self.gateways && self.options.last_resort {
            self.send(route, Attempt::First, &payments);
        }
    }

    /// Stops sending a payment, and returns how many submissions will now get no outcome.
    pub fn handle_withdrawal(&mut self, id: PaymentId) -> usize {
        self.take(id).map_or(0, |parcel| parcel.submissions())
    }

    /// A gateway can take payments.
    pub fn handle_connected(&mut self, now: Timestamp, gateway: usize) {
        self.lines.handle_state(now, gateway, State::Up);
        for number in self.lines.users(gateway) {
            if self.consignments.get(&number).is_some_and(|it| it.ids.is_empty()) {
                self.lines.home = gateway;
                self.end(number, true);
            }
            self.drive(now, number, |errand| errand.handle_connected(now, gateway));
        }
    }

    /// A gateway's link has ended or could not be made, or it sent something that does not verify.
    pub fn handle_disconnected(&mut self, now: Timestamp, gateway: usize, setback: Setback) {
        self.lines.handle_state(now, gateway, State::Down);
        self.counts.busy += u64::from(setback == Setback::Overloaded);
        for number in self.lines.users(gateway) {
            self.drive(now, number, |errand| errand.handle_setback(now, Server::Gateway(gateway), setback));
        }
    }

    /// An archive has given no answer about a payment.
    pub fn handle_unanswered(&mut self, now: Timestamp, route: usize, id: PaymentId, setback: Setback) {
        if let (Some(&(_, number)), server) = (self.parcels.get(&id), self.server(route)) {
            self.drive(now, number, |errand| errand.handle_setback(now, server, setback));
        }
    }

    /// A gateway has given a sign of life.
    pub fn handle_alive(&mut self, gateway: usize) {
        for number in self.lines.users(gateway) {
            self.consignments.get_mut(&number).expect("only consignments use links").errand.handle_alive();
        }
    }

    /// A gateway has shown the archives' notice of an outage.
    pub fn handle_outage(&mut self, now: Timestamp, gateway: usize, outage: Outage) {
        for number in self.lines.users(gateway) {
            let [id] = self.consignments[&number].ids[..] else { continue };
            let (issued_at, until) = (self.parcels[&id].0.payment.terms.issued_at, outage.lasted_until());
            if until >= issued_at {
                self.drive(now, number, |errand| errand.handle_notice(now, gateway, until.since(issued_at)));
            }
        }
    }

    /// Whether a batch is worth verifying.
    pub fn awaits(&self, batch: &ReceiptBatch) -> bool {
        batch.entries.iter().any(|entry| self.parcels.contains_key(&entry.id))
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

    /// A route has stopped working on these payments.
    pub fn handle_failures(&mut self, now: Timestamp, route: usize, failures: Vec<(PaymentId, Failure)>) {
        let (server, mut setbacks) = (self.server(route), BTreeMap::new());
        for (id, failure) in failures {
            let Some((parcel, number)) = self.parcels.get_mut(&id) else { continue };
            setbacks.entry(*number).or_insert(Setback::from(&failure));
            self.counts.busy += u64::from(matches!(failure, Failure::Busy { .. }));
            let was_awaited = self.consignments[number].errand.awaits(server);
            let by = Refuser { route, was_awaited, is_only_route: self.gateways == 1 };
            if let Some(outcome) = parcel.judge(&self.network, &self.options, by, failure) {
                self.report(id, outcome);
            }
        }
        for (number, setback) in setbacks {
            self.drive(now, number, |errand| errand.handle_setback(now, server, setback));
        }
    }

    /// Makes the calls that are due.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(&(_, number)) = self.timers.first().filter(|it| it.0 <= now) {
            let Consignment { ids, errand, .. } = &self.consignments[&number];
            if ids.is_empty() && now >= errand.born() + PROMISED {
                self.end(number, true);
            }
            self.drive(now, number, |errand| errand.handle_timeout(now));
        }
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.first().map(|it| it.0)
    }

    /// How much longer to wait before calling [`Self::handle_timeout`], if the timer has fired so [`late`](retry::grace).
    pub fn grace(&self, now: Timestamp, late: Duration) -> Duration {
        let wait = retry::grace(late);
        let hurried = self.consignments.values().take_while(|_| !wait.is_zero());
        hurried.fold(wait, |wait, it| retry::before_deadline(wait, it.errand.expires().since(now)))
    }

    /// What is to be done next.
    pub fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    /// The news since the last call.
    pub fn poll_deliveries(&mut self) -> Vec<Delivery> {
        std::mem::take(&mut self.deliveries)
    }

    /// How long a link takes to connect, if it knows that.
    pub fn handshake(&self) -> Option<Duration> {
        self.lines.handshake
    }

    /// How many gateways are connected.
    pub fn connected(&self) -> usize {
        self.lines.count_up()
    }

    /// What has been done so far.
    pub fn counts(&self) -> Counts {
        Counts { in_flight: self.parcels.len(), ..self.counts }
    }

    fn plan(&self, now: Timestamp) -> Plan {
        Plan {
            gateways: self.gateways,
            first: self.lines.best(now),
            archives: if self.options.last_resort { self.network.file().archives.len() } else { 0 },
            may_go_straight: self.options.last_resort,
            is_single: true,
            handshake: self.lines.expected_handshake(),
            age: Duration::ZERO,
            is_old: false,
            expires: Timestamp(u64::MAX),
            seed: self.options.seed.wrapping_add(self.begun),
        }
    }

    fn begin(&mut self, now: Timestamp, plan: Plan, ids: Vec<PaymentId>) {
        let number = self.begun;
        self.begun += 1;
        let consignment = Consignment {
            errand: Errand::start(now, plan),
            unproved: ids.len(),
            ids,
            first: plan.first,
            due: now,
            has_left: false,
            is_overdue_told: !self.options.tells_overdue,
        };
        self.consignments.insert(number, consignment);
        self.drive(now, number, |_| {});
    }

    /// Gives an errand an input, unless it has ended, and carries out its steps.
    fn drive(&mut self, now: Timestamp, number: u64, input: impl FnOnce(&mut Errand)) {
        let Some(mut consignment) = self.consignments.remove(&number) else { return };
        input(&mut consignment.errand);
        let mut has_gone_straight = false;
        while let Some(step) = consignment.errand.poll_step() {
            match step {
                Step::Dial(gateway, call) => {
                    if self.lines.join(now, gateway, number) {
                        self.orders.push_back(Order::Dial(gateway, call));
                    } else if self.lines.is_up(gateway) {
                        consignment.errand.handle_connected(now, gateway);
                    }
                    if consignment.ids.is_empty() {
                        self.lines.home = gateway;
                    }
                }
                Step::HangUp(gateway) => {
                    self.orders.extend(self.lines.leave(gateway, number).then_some(Order::HangUp(gateway)));
                }
                Step::Send(Server::Gateway(gateway), attempt) => {
                    self.copy(&mut consignment, gateway, attempt)
                }
                Step::Send(Server::Archive(archive), attempt) if consignment.unproved == 1 => {
                    self.copy(&mut consignment, self.gateways + 1 + archive, attempt);
                }
                // A run is worth its links to the validators. They may have forgotten a part of it, which the archives have not.
                Step::Send(server, attempt) if !std::mem::replace(&mut has_gone_straight, true) => {
                    self.copy(&mut consignment, self.gateways, attempt);
                    if server != Server::Validators {
                        self.tell_overdue(&mut consignment);
                    }
                }
                Step::Send(..) => {}
                Step::LookUp => self.tell_overdue(&mut consignment),
            }
        }
        self.timers.remove(&(consignment.due, number));
        consignment.due = consignment.errand.poll_timeout();
        self.timers.insert((consignment.due, number));
        self.consignments.insert(number, consignment);
    }

    fn copy(&mut self, consignment: &mut Consignment, route: usize, attempt: Attempt) {
        let payments =
            Vec::from_iter(consignment.ids.iter().filter_map(|id| Some(*self.parcels.get(id)?.0.payment)));
        if std::mem::replace(&mut consignment.has_left, true) {
            let count =
                if attempt == Attempt::Retry { &mut self.counts.hedges } else { &mut self.counts.retries };
            *count += payments.len() as u64;
        }
        self.send(route, attempt, &payments);
    }

    fn send(&mut self, route: usize, attempt: Attempt, payments: &[Payment]) {
        // Only the validators take many payments past the gateways.
        let route = if payments.len() > 1 { route.min(self.gateways) } else { route };
        self.orders
            .extend(payments.chunks(MAX_BUNDLE_PAYMENTS).map(|it| Order::Send(route, attempt, it.to_vec())));
    }

    fn tell_overdue(&mut self, consignment: &mut Consignment) {
        if !std::mem::replace(&mut consignment.is_overdue_told, true) {
            let overdue =
                |&id| Some(Delivery { tag: self.parcels.get(&id)?.0.tag, id, outcome: Outcome::Overdue });
            self.deliveries.extend(consignment.ids.iter().filter_map(overdue));
        }
    }

    fn end(&mut self, number: u64, keeps_home: bool) {
        let consignment = self.consignments.remove(&number).expect("it ends only once");
        self.timers.remove(&(consignment.due, number));
        self.orders.extend(self.lines.leave_all(number, keeps_home).into_iter().map(Order::HangUp));
    }

    /// Forgets a payment, and its consignment if that was the last.
    fn remove(&mut self, id: PaymentId, keeps_home: bool) -> Option<Parcel> {
        let (parcel, number) = self.parcels.remove(&id)?;
        if let Some(consignment) = self.consignments.get_mut(&number) {
            consignment.unproved -= 1;
            if consignment.unproved == 0 {
                self.end(number, keeps_home);
            }
        }
        Some(parcel)
    }

    fn server(&self, route: usize) -> Server {
        match route.checked_sub(self.gateways) {
            None => Server::Gateway(route),
            Some(0) => Server::Validators,
            Some(beyond) => Server::Archive(beyond - 1),
        }
    }
}

impl Carrier for Caller {
    fn network(&self) -> &Arc<Network> {
        &self.network
    }

    fn parcel(&mut self, id: PaymentId) -> Option<&mut Parcel> {
        self.parcels.get_mut(&id).map(|(parcel, _)| parcel)
    }

    fn take(&mut self, id: PaymentId) -> Option<Parcel> {
        self.remove(id, true)
    }

    fn take_proved(
        &mut self,
        now: Timestamp,
        route: usize,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Vec<(usize, Parcel)> {
        let (is_by_gateway, mut proved) = (route < self.gateways, Vec::new());
        let server = self.server(route);
        for (place, id) in ids.enumerate() {
            let Some(&(Parcel { tag, .. }, number)) = self.parcels.get(&id) else { continue };
            let is_alone = self.parcels.len() == 1;
            let consignment = self.consignments.get_mut(&number).expect("every parcel has one");
            consignment.errand.handle_progress(now, server);
            if is_alone && consignment.ids.len() == 1 {
                self.lines.handle_timed(now, consignment.first, route, now.since(consignment.errand.born()));
            }
            if is_by_gateway {
                self.lines.home = route;
            } else if !consignment.is_overdue_told {
                self.deliveries.push(Delivery { tag, id, outcome: Outcome::Overdue });
            }
            proved.extend(self.remove(id, is_by_gateway).map(|parcel| (place, parcel)));
        }
        // A long run comes in parts, and the later ones wait on the link behind the earlier.
        for number in self.lines.users(route).into_iter().filter(|_| !proved.is_empty()) {
            let later = self.consignments.get_mut(&number).filter(|it| it.ids.len() > 1);
            later.into_iter().for_each(|it| it.errand.handle_progress(now, server));
        }
        proved
    }

    fn tell(&mut self, delivery: Delivery) {
        self.deliveries.push(delivery);
    }
}
