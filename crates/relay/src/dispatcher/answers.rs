//! The validators' side: their answers, and the bodies of the earlier bundles that those cite.

use std::sync::Arc;

use tallyline_protocol::wire::{self, Answer, FromValidator, Rejection, ToValidator};
use tallyline_protocol::{Bundle, BundleRoot, MAX_BODY_BYTES, Timestamp, ValidatorIndex};

use super::{Dispatcher, Output};
use crate::flight::{Delivery, FlightId};
use crate::job::SourceId;
use crate::measure::{Measure, Stage};

impl Dispatcher {
    /// Takes a message from a validator's link. It may be anything at all.
    pub fn handle_message(&mut self, now: Timestamp, from: ValidatorIndex, message: FromValidator) {
        match message {
            FromValidator::Answer(answer) => {
                self.heard(now, from, answer.bundle, answer.vote.is_some());
                self.take_answer(now, from, *answer);
            }
            FromValidator::Rejected(root, rejection) => {
                self.heard(now, from, root, false);
                match rejection {
                    Rejection::Busy => self.take_busy(now, from, &root),
                    // Our bundles are valid, so only a liar calls one bad. It must not pass for one that keeps up.
                    Rejection::Bad(_) => self.peers[from.as_usize()].distrust(now),
                }
            }
            FromValidator::Body(root, body) => {
                let body = body.filter(|body| body.0.len() <= MAX_BODY_BYTES);
                if self.fetches.heard(now, from, root, body.as_ref().map(|body| body.0.len()))
                    && let Some(body) = body
                {
                    self.jobs.queue_decode(from, root, body);
                }
            }
            _ => {}
        }
    }

    fn heard(&mut self, now: Timestamp, from: ValidatorIndex, root: BundleRoot, queued: bool) {
        for lost in self.peers[from.as_usize()].heard(now, root, queued) {
            self.owe(from, &lost);
        }
    }

    fn take_busy(&mut self, now: Timestamp, from: ValidatorIndex, root: &BundleRoot) {
        self.peers[from.as_usize()].was_busy(now);
        self.owe(from, root);
        if self.peers.iter().filter(|peer| !peer.is_shedding(now)).count() < self.network.quorum().size() {
            self.window.ration(now);
        }
    }

    fn take_answer(&mut self, now: Timestamp, from: ValidatorIndex, answer: Answer) {
        let Some(&id) = self.flight_ids.get(&answer.bundle) else { return };
        let flight = self.flights.get_mut(&id).expect("every id has a flight");
        let before = std::mem::replace(&mut flight.delivery[from.as_usize()], Delivery::Answered);
        if before == Delivery::Answered || !self.peers[from.as_usize()].is_trusted(now) {
            return;
        }
        let had_quorum = flight.answered_at.is_some();
        let well_cited = flight.take_answer(now, from, answer, &self.shelf);
        let sent_at = (!had_quorum && flight.answered_at.is_some()).then_some(flight.sent_at);

        if let Some(sent_at) = sent_at {
            self.pace = self.pace.max(sent_at);
            self.window.note_answers(now.since(sent_at));
            self.measure(Measure::Took(Stage::Answers, now.since(sent_at)));
        }

        well_cited.into_iter().for_each(|root| self.fetch(now, id, root));
        self.advance(now, id);
    }

    /// Gives up on hopeless payments, and then ends the flight or queues the checks that could confirm something in it.
    pub(super) fn advance(&mut self, now: Timestamp, id: FlightId) {
        let flight = self.flights.get_mut(&id).expect("only live flights advance");
        let hopeless = flight.close_hopeless(|validator| self.peers[validator].is_away(now));
        for source in flight.sources_to_check() {
            self.jobs.queue_check(SourceId { flight: id, source });
        }
        let finished = flight.open().is_empty();
        if !hopeless.is_empty() {
            self.window.record(now, flight.sent_at, hopeless.len());
            self.fail(hopeless);
        }
        if finished {
            self.end_flight(now, id);
        }
    }

    /// A refused payment can become hopeless with no further answer, when those who might have saved it go away.
    pub(super) fn review_refused(&mut self, now: Timestamp) {
        let refused = self.flights.iter().filter(|(_, flight)| flight.load() < flight.open().len());
        refused.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.advance(now, id));
    }

    /// Makes an earlier bundle known to the flights that cite it now, and to those that will.
    pub(super) fn shelve(&mut self, now: Timestamp, bundle: Arc<Bundle>) {
        self.fetches.finish(&bundle.root());
        let citing =
            self.flights.iter_mut().filter_map(|(&id, flight)| flight.take_body(&bundle).then_some(id));
        citing.collect::<Vec<_>>().into_iter().for_each(|id| self.advance(now, id));
        self.shelf.put(bundle);
    }

    /// A bundle that few validators cite is wanted only once a quorum's answers have not been enough without it.
    pub(super) fn fetch_what_is_missing(&mut self, now: Timestamp) {
        let byzantine = self.network.quorum().byzantine();
        let mut missing = Vec::new();
        for (&id, flight) in self.flights.iter().filter(|(_, flight)| !flight.cited().is_empty()) {
            let short = flight.is_short_of_votes();
            let wanted = |(_, votes): &(_, &Vec<_>)| short || votes.len() > byzantine;
            missing.extend(flight.cited().iter().filter(wanted).map(|(&root, _)| (id, root)));
        }
        missing.into_iter().for_each(|(id, root)| self.fetch(now, id, root));
    }

    fn fetch(&mut self, now: Timestamp, id: FlightId, root: BundleRoot) {
        if self.jobs.is_decoding(&root) {
            return;
        }
        let reachable = |validator: ValidatorIndex| self.peers[validator.as_usize()].is_connected();
        for (validator, sequence) in
            self.fetches.want(now, root, &self.flights[&id].cited()[&root], reachable)
        {
            let request = wire::encode(&ToValidator::GetBodies(vec![(sequence, root)]));
            self.outputs.extend([Output::Send(validator, request), Output::Measure(Measure::Fetched)]);
        }
    }
}
