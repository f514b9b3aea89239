//! The flights that are under way: it routes answers to them, gets the earlier bundles that those cite, and says which
//! votes are worth checking.
//!
//! A flight that lacks a quorum's answers is never given up, however long an outage lasts. Sending its payments again
//! in other bundles would only add work, and the window bounds how many there are.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use tallyline_protocol::wire::{self, Answer, Failure, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, MAX_BODY_BYTES, MAX_BUNDLE_PAYMENTS, Place, Quorum, Timestamp, ValidatorIndex,
};

use crate::budget::{Budgets, Loan};
use crate::fanout::FanOut;
use crate::fetch::Fetches;
use crate::flight::{Ended, Flight, FlightId, HeldVote, OWN, voters};
use crate::intake::{Key, Origin};
use crate::job::{SourceId, Work};
use crate::output::{Measure, Output, Stage};
use crate::shelf::Shelf;
use crate::timing::{DISTRUST, TIMEOUT};

/// In payments: about 150 MB. Beyond it, flights that only contested payments keep open end early.
const MAX_WEIGHT: usize = 1 << 18;

/// How many jobs on earlier bundles may be queued: a few milliseconds of work. The queue is kept short, since a new payment that
/// has raced a copy of itself waits in it too.
const MAX_QUEUED_EARLIER: usize = 8;

/// What the rest of the relay must hear of.
#[derive(Debug)]
pub(crate) enum Progress {
    /// A quorum has answered the bundle, or it has ended without that.
    Answered(BundleRoot),
    Failed(Vec<(Key, Failure)>),
    Ended(FlightId),
    Output(Output),
}

#[derive(Debug)]
pub(crate) struct Collector {
    quorum: Quorum,
    flights: BTreeMap<FlightId, Flight>,
    ids: HashMap<BundleRoot, FlightId>,
    next_id: FlightId,
    weight: usize,
    /// By validator.
    distrusted_until: Vec<Timestamp>,
    fetches: Fetches,
    shelf: Shelf,
    budgets: Budgets,
    /// Work that awaits a worker. A source is queued once at a time, and a body only if it was asked for.
    own_checks: VecDeque<SourceId>,
    earlier_checks: VecDeque<SourceId>,
    bodies: BTreeMap<BundleRoot, Vec<(ValidatorIndex, Body, Loan)>>,
    progress: VecDeque<Progress>,
}

impl Collector {
    pub fn new(quorum: Quorum) -> Self {
        Self {
            quorum,
            flights: BTreeMap::new(),
            ids: HashMap::default(),
            next_id: FlightId::default(),
            weight: 0,
            distrusted_until: vec![Timestamp::ZERO; quorum.validators()],
            fetches: Fetches::new(quorum.validators()),
            shelf: Shelf::new(quorum.validators()),
            budgets: Budgets::new(quorum.validators()),
            own_checks: VecDeque::new(),
            earlier_checks: VecDeque::new(),
            bodies: BTreeMap::new(),
            progress: VecDeque::new(),
        }
    }

    pub fn poll_progress(&mut self) -> Option<Progress> {
        self.progress.pop_front()
    }

    /// A check of votes on one of the relay's own bundles.
    pub fn poll_own_work(&mut self) -> Option<Work> {
        std::iter::from_fn(|| self.own_checks.pop_front())
            .find(|id| self.flights.contains_key(&id.flight))
            .map(|id| self.check(id))
    }

    /// A check of votes on an earlier bundle, or the decoding of one.
    pub fn poll_earlier_work(&mut self) -> Option<Work> {
        let check = std::iter::from_fn(|| self.earlier_checks.pop_front())
            .find(|id| self.flights.contains_key(&id.flight));
        check.map(|id| self.check(id)).or_else(|| {
            let mut copies = self.bodies.first_entry()?;
            let (root, (from, body, _)) = (*copies.key(), copies.get_mut().pop()?);
            if copies.get().is_empty() {
                copies.remove();
            }
            Some(Work::Decode { from, root, body })
        })
    }

    /// Whether the processors are behind with earlier bundles. Each costs a quorum of signatures, perhaps for one copy.
    pub fn is_behind_with_copies(&self) -> bool {
        self.earlier_checks.len() + self.bodies.len() > MAX_QUEUED_EARLIER
    }

    pub fn launch(&mut self, flight: Flight) -> FlightId {
        let id = self.next_id;
        self.next_id = FlightId(id.0 + 1);
        self.weight += flight.weight();
        let twin = self.ids.insert(flight.bundle().root(), id);
        assert!(twin.is_none(), "a live flight has an open payment, which no other bundle can hold");
        self.flights.insert(id, flight);
        id
    }

    /// A validator's link has begun or ended.
    pub fn handle_link(&mut self, validator: ValidatorIndex) {
        self.fetches.forget_requests_to(validator);
        self.flights.values_mut().for_each(|flight| flight.forget_request_to(validator));
    }

    pub fn handle_answer(&mut self, now: Timestamp, from: ValidatorIndex, answer: Answer, links: &FanOut) {
        let Some(&id) = self.ids.get(&answer.bundle) else { return };
        if now < self.distrusted_until[from.as_usize()] || self.flights[&id].has_answer_of(from) {
            return;
        }
        self.make_room_for_votes(id, from, answer.earlier.len());
        let flight = self.flights.get_mut(&id).expect("every id has a flight");
        let had_quorum = flight.answered_at.is_some();
        let well_cited = flight.take_answer(now, from, answer, &self.shelf, &self.budgets);
        if !had_quorum && flight.answered_at.is_some() {
            let (root, took) = (flight.bundle().root(), now.since(flight.sent.at));
            self.progress.push_back(Progress::Answered(root));
            self.measure(Measure::Took(Stage::Answers, took));
        }
        well_cited.into_iter().for_each(|root| self.fetch(now, id, root, links));
        self.advance(now, id, links);
    }

    pub fn handle_body(
        &mut self,
        now: Timestamp,
        from: ValidatorIndex,
        root: BundleRoot,
        body: Option<Body>,
    ) {
        let body = body.filter(|body| body.0.len() <= MAX_BODY_BYTES);
        if self.fetches.heard(now, from, root, body.is_some())
            && let Some(body) = body
        {
            let budget = &self.budgets.bodies[from.as_usize()];
            if !budget.has_room() {
                return self.fetches.forget_request(from, &root);
            }
            let loan = budget.lend(body.0.len());
            self.bodies.entry(root).or_default().push((from, body, loan));
        }
    }

    pub fn handle_places(
        &mut self,
        now: Timestamp,
        from: ValidatorIndex,
        bundle: BundleRoot,
        places: Vec<(u16, Place)>,
        links: &FanOut,
    ) {
        let Some(&id) = self.ids.get(&bundle) else { return };
        self.flights.get_mut(&id).expect("every id has a flight").take_places(from, places);
        self.advance(now, id, links);
    }

    pub fn handle_decoded(
        &mut self,
        now: Timestamp,
        from: ValidatorIndex,
        bundle: Option<Arc<Bundle>>,
        links: &FanOut,
    ) {
        self.fetches.judge(from, bundle.is_some());
        let Some(bundle) = bundle else { return self.distrust(now, from) };
        self.bodies.remove(&bundle.root());
        self.shelve(now, bundle, links);
    }

    /// Counts votes that hold, and returns the payments that now have a quorum. [`Self::advance`] must follow.
    pub fn handle_checked(
        &mut self,
        id: SourceId,
        root: BundleRoot,
        good: Vec<HeldVote>,
    ) -> Option<(&Flight, Ended)> {
        self.shelf.note_checked(&root, good.iter().map(|held| &held.vote));
        let flight = self.flights.get_mut(&id.flight)?;
        let ended = flight.end_check(id.source, good);
        (!ended.all().is_empty()).then_some((flight, ended))
    }

    pub fn handle_timeout(&mut self, now: Timestamp, links: &FanOut) {
        let answered = self.flights.iter().filter_map(|(&id, flight)| Some((id, flight.answered_at?)));
        for (id, answered_at) in answered.collect::<Vec<_>>() {
            if self.flights.contains_key(&id)
                && (now.since(answered_at) >= TIMEOUT || self.weight > MAX_WEIGHT)
            {
                self.end(now, id, links);
            }
            // A refused payment can become hopeless with no further answer, when those who might have saved it go away.
            self.advance(now, id, links);
        }
        self.fetches.expire(now);
        self.fetch_what_is_missing(now, links);
    }

    /// Gives up on hopeless payments, and then ends the flight or queues the checks that could end something in it.
    pub fn advance(&mut self, now: Timestamp, id: FlightId, links: &FanOut) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let is_ignored = |it: ValidatorIndex| now < self.distrusted_until[it.as_usize()];
        let hopeless = flight.close_hopeless(
            now,
            |it| links.is_silent(now, it) || is_ignored(it),
            |it| links.is_away(now, it.as_usize()) || is_ignored(it),
        );
        for source in flight.sources_to_check() {
            let queue = if source == OWN { &mut self.own_checks } else { &mut self.earlier_checks };
            queue.push_back(SourceId { flight: id, source });
        }
        if !hopeless.is_empty() {
            self.progress.push_back(Progress::Failed(hopeless));
        }
        if flight.open().is_empty() {
            self.end(now, id, links);
        }
    }

    pub fn distrust(&mut self, now: Timestamp, liar: ValidatorIndex) {
        self.distrusted_until[liar.as_usize()] = now + DISTRUST;
        self.flights.values_mut().for_each(|flight| flight.disregard(liar));
        self.measure(Measure::Distrusted(liar));
    }

    /// If a validator's budget for votes is spent, those who hold more of it than this flight's clients give way.
    ///
    /// A vote does not say which payment it is for, so a flight's votes are charged evenly to its open payments. Bundles mix
    /// clients, so a flight has the claim of the most modest one that still waits in it. Only this validator's votes are
    /// given up, or a liar could end other people's flights by citing a great deal.
    fn make_room_for_votes(&mut self, id: FlightId, from: ValidatorIndex, wanted: usize) {
        let budget = &self.budgets.votes[from.as_usize()];
        if wanted == 0 || budget.has_room() {
            return;
        }
        let (mut held, mut holders) = (HashMap::<Origin, usize>::default(), Vec::new());
        for (&its, flight) in &self.flights {
            let votes = if its == id { wanted.min(flight.len()) } else { flight.earlier_votes(from) };
            if votes > 0 {
                let each = votes * MAX_BUNDLE_PAYMENTS / flight.open().len().max(1);
                flight.open_origins().for_each(|origin| *held.entry(origin).or_default() += each);
                holders.push(its);
            }
        }
        let least_held = |id: &FlightId| self.flights[id].open_origins().map(|origin| held[&origin]).min();
        let own = least_held(&id);
        let mut greedier: Vec<_> =
            holders.iter().map(|its| (least_held(its), *its)).filter(|&(held, _)| held > own).collect();
        greedier.sort_unstable();
        while let Some((_, its)) = greedier.pop().filter(|_| !budget.has_room()) {
            self.flights.get_mut(&its).expect("it was just listed").give_up_earlier_votes(from);
        }
    }

    /// Forgets a flight, and gives up on any payments that are still open in it.
    fn end(&mut self, now: Timestamp, id: FlightId, links: &FanOut) {
        let flight = self.flights.remove(&id).expect("only live flights end");
        self.ids.remove(&flight.bundle().root());
        self.weight -= flight.weight();
        if flight.answered_at.is_none() {
            self.progress.push_back(Progress::Answered(flight.bundle().root()));
        }
        self.progress.push_back(Progress::Ended(id));
        self.measure(Measure::Took(Stage::Whole, now.since(flight.submitted_at)));
        if !flight.open().is_empty() {
            let failed = flight.open().iter().map(|position| (flight.key(position), Failure::NoQuorum));
            self.progress.push_back(Progress::Failed(failed.collect()));
            // Keep the body, since validators will answer these payments' retries with votes on this bundle.
            self.shelve(now, flight.bundle().clone(), links);
        }
    }

    fn check(&mut self, id: SourceId) -> Work {
        let flight = self.flights.get_mut(&id.flight).expect("only live flights are checked");
        let (root, votes) = flight.begin_check(id.source);
        let (known_good, unknown): (Vec<_>, Vec<_>) =
            votes.into_iter().partition(|held| self.shelf.has_checked(&root, &held.vote));
        self.measure(Measure::CheckedVotes(unknown.len()));
        Work::Check { id, root, known_good, unknown }
    }

    /// Makes an earlier bundle known to the flights that cite it now, and to those that will.
    fn shelve(&mut self, now: Timestamp, bundle: Arc<Bundle>, links: &FanOut) {
        self.fetches.finish(&bundle.root());
        let citing = self
            .flights
            .iter_mut()
            .filter_map(|(&id, flight)| flight.take_body(&bundle, &self.budgets).then_some(id));
        citing.collect::<Vec<_>>().into_iter().for_each(|id| self.advance(now, id, links));
        self.shelf.put(now, bundle);
    }

    /// Votes on a bundle that few validators cite are wanted only once a quorum's answers have not been enough without them.
    fn fetch_what_is_missing(&mut self, now: Timestamp, links: &FanOut) {
        let (mut missing, mut short) = (Vec::new(), Vec::new());
        for (&id, flight) in self.flights.iter().filter(|(_, flight)| !flight.cited().is_empty()) {
            let is_real = |(_, votes): &(_, &Vec<_>)| voters(votes) > self.quorum.byzantine();
            missing.extend(flight.cited().iter().filter(is_real).map(|(&root, _)| (id, root)));
            short.extend(flight.is_short_of_votes().then_some(id));
        }
        missing.into_iter().for_each(|(id, root)| self.fetch(now, id, root, links));
        short.into_iter().for_each(|id| self.ask_for_places(now, id, links));
    }

    fn ask_for_places(&mut self, now: Timestamp, id: FlightId, links: &FanOut) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let silent =
            (0..self.quorum.validators() as u16).filter(|&it| links.is_silent(now, ValidatorIndex(it)));
        let honest = flight.honest_lone_stamps(self.quorum.byzantine().saturating_sub(silent.count()));
        for (validator, stamps) in flight.lone_stamps() {
            let budget = &self.budgets.lone_places[validator.as_usize()];
            if links.is_connected(validator)
                && budget.has_room()
                && self.fetches.afford_places(validator, stamps.len().saturating_sub(honest), self.next_id.0)
            {
                let request =
                    ToValidator::GetPlaces(Box::new(flight.ask_for_places(validator, stamps, budget)));
                self.progress.push_back(Progress::Output(Output::Send(validator, wire::encode(&request))));
            }
        }
    }

    fn fetch(&mut self, now: Timestamp, id: FlightId, root: BundleRoot, links: &FanOut) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        if self.bodies.contains_key(&root) || !self.budgets.real_places.has_room() {
            return;
        }
        // The body may have arrived while there was no room to work on it.
        if let Some(bundle) = self.shelf.get(&root) {
            flight.take_body(bundle, &self.budgets);
            return self.advance(now, id, links);
        }
        let Some(votes) = flight.cited().get(&root) else { return };
        let can_send = |from: ValidatorIndex| {
            links.is_connected(from) && self.budgets.bodies[from.as_usize()].has_room()
        };
        for (validator, sequence) in self.fetches.want(now, root, votes, can_send) {
            let request = wire::encode(&ToValidator::GetBodies(vec![(sequence, root)]));
            self.progress.push_back(Progress::Output(Output::Send(validator, request)));
            self.measure(Measure::Fetched);
        }
    }

    fn measure(&mut self, measure: Measure) {
        self.progress.push_back(Progress::Output(Output::Measure(measure)));
    }
}
