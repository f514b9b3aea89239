//! The relay's decisions, with no sockets, threads or clock.
//!
//! After any `handle_*` call, drain [`Dispatcher::poll_job`] and [`Dispatcher::poll_output`], then wait for the
//! next input or until [`Dispatcher::poll_timeout`]. Times come from any clock that does not go back.
//!
//! Every submitted payment is at exactly one stage (the intake, a packing job, or open in a flight) until its
//! clients have had one reply, and each of those stages has a bound on its size.

mod door;
mod forwarding;

use std::collections::VecDeque;
use std::sync::Arc;

use tallyline_protocol::wire::{Answer, Failure, FromGateway, FromValidator};
use tallyline_protocol::{Network, Timestamp, ValidatorIndex, ValidatorSet};

use crate::cadence::Cadence;
use crate::clients::Clients;
use crate::collector::{Collector, Progress};
use crate::edge::Edge;
use crate::fanout::FanOut;
use crate::flight::Flight;
use crate::intake::{Intake, Track};
use crate::job::{Done, Job, Kind, Outcome, Packed, Work};
use crate::output::{Measure, Output, Stage};
use crate::timing::{INTERVAL, ROUND, SLACK};
use crate::window::Window;

/// The state of one relay.
#[derive(Debug)]
pub struct Dispatcher {
    network: Arc<Network>,
    /// At an edge, most payments go no further than this.
    edge: Option<Edge>,
    clients: Clients,
    intake: Intake,
    /// For the quorum as a whole.
    window: Window,
    fanout: FanOut,
    collector: Collector,
    /// By [`Kind`].
    running: [usize; 4],
    /// The payments in running jobs.
    packing: usize,
    outputs: VecDeque<Output>,
    next_sweep: Timestamp,
    polled_at: Timestamp,
    /// A reading of the caller's clock, and the time of day then.
    clock: (Timestamp, Timestamp),
    /// The validators that have left a keepalive unanswered.
    unheard: ValidatorSet,
}

impl Dispatcher {
    /// A relay with no validator connected.
    pub fn new(network: Arc<Network>) -> Self {
        let cadence = Cadence::new(network.file().gateways.len());
        Self {
            edge: None,
            clients: Clients::new(!network.file().delivery.is_empty()),
            intake: Intake::new(cadence),
            window: Window::new(),
            fanout: FanOut::new(network.quorum()),
            collector: Collector::new(network.quorum()),
            running: [0; 4],
            packing: 0,
            outputs: VecDeque::new(),
            next_sweep: Timestamp::ZERO,
            polled_at: Timestamp::ZERO,
            clock: Default::default(),
            unheard: ValidatorSet::default(),
            network,
        }
    }

    /// The same for the gateway at this `place` in the network file, which may have [bundlers](crate::bundlers_of).
    pub fn at(network: Arc<Network>, place: usize) -> Self {
        Self { edge: Edge::at(place), ..Self::new(network) }
    }

    /// For a simulation in which each payment stands for `scale` real ones.
    pub fn scaled(mut self, scale: usize) -> Self {
        self.window.light /= scale;
        self
    }

    /// Whether it leaves bundling to others, as a rule.
    pub(crate) fn is_edge(&self) -> bool {
        self.edge.is_some()
    }

    /// How many validators have a link.
    pub fn connected(&self) -> usize {
        self.fanout.connected()
    }

    /// Whether a validator has no link, answers no keepalive, or has owed an answer for longer than a stall while some bundle is unfinished.
    pub fn is_silent(&self, now: Timestamp, validator: ValidatorIndex) -> bool {
        self.unheard.contains(validator) || self.fanout.is_silent(now, validator)
    }

    /// How many payments have been submitted and have had no reply.
    pub fn pending(&self) -> usize {
        self.clients.payments_awaited() + self.edge.as_ref().map_or(0, |edge| edge.clients.payments_awaited())
    }

    /// Sets the time of day, by which it judges deadlines. Until this is called, it takes `now` for that.
    ///
    /// A wrong time can only put a payment in the wrong bundle, or hold it back while there is no quorum.
    pub fn handle_clock(&mut self, now: Timestamp, time_of_day: Timestamp) {
        self.clock = (now, time_of_day);
    }

    /// These validators have a link, and have not answered on it for seconds.
    pub fn handle_unheard(&mut self, validators: ValidatorSet) {
        self.unheard = validators;
    }

    /// The validator has welcomed a new link.
    pub fn handle_connected(&mut self, now: Timestamp, validator: ValidatorIndex) {
        self.fanout.handle_link(now, validator, true);
        self.collector.handle_link(validator);
        self.window.handle_links(self.connected() >= self.network.quorum().size());
        if self.fanout.has_quorum(now) {
            self.window.handle_reconnected(now);
        }
    }

    /// The validator's link has ended, and what was sent on it may be lost.
    pub fn handle_disconnected(&mut self, now: Timestamp, validator: ValidatorIndex) {
        self.fanout.handle_link(now, validator, false);
        self.collector.handle_link(validator);
        self.window.handle_links(self.connected() >= self.network.quorum().size());
    }

    /// Takes a message from a validator's link. It may be anything at all.
    pub fn handle_message(&mut self, now: Timestamp, from: ValidatorIndex, message: FromValidator) {
        match message {
            FromValidator::Answer(answer) => self.take_answer(now, from, *answer),
            // Our bundles are valid, so only a liar calls one bad. That is no answer, and makes no room.
            // If a quorum says so, this machine has spoilt the bundle, and it must end rather than be sent for ever.
            FromValidator::Rejected(bundle, _) => {
                for from in self.fanout.handle_rejected(from, bundle) {
                    let answer = Answer { bundle, vote: None, earlier: Vec::new(), refusals: Vec::new() };
                    self.take_answer(now, from, answer);
                }
            }
            FromValidator::Body(root, body) => self.collector.handle_body(now, from, root, body),
            FromValidator::Places(root, places) => {
                self.collector.handle_places(now, from, root, places, &self.fanout)
            }
            _ => {}
        }
        self.take_progress(now);
    }

    /// Takes the result of a job.
    pub fn handle_done(&mut self, now: Timestamp, done: Done) {
        self.running[done.kind as usize] -= 1;
        match done.outcome {
            Outcome::Screened(screened) => {
                self.edge.as_mut().expect("only an edge screens").handle_screened(now, screened)
            }
            Outcome::Audited { liar } => {
                self.edge.iter_mut().zip(liar).for_each(|(edge, liar)| edge.handle_lie(now, liar))
            }
            Outcome::Packed(packed) => self.launch(now, packed),
            Outcome::Checked { id, root, good, liars } => {
                liars.into_iter().for_each(|liar| self.collector.distrust(now, liar));
                if let Some((flight, ended)) = self.collector.handle_checked(id, root, good) {
                    self.clients.prove(flight, ended);
                    // Liars can hurry a quorum's answers, but not a proof, so that is what the window times.
                    if flight.are_first(ended) {
                        self.window.handle_timed(now, flight.sent);
                        self.intake.handle_timed(now.since(flight.sent.at));
                        let took = now.since(flight.answered_at.unwrap_or(now));
                        self.measure(Measure::Took(Stage::Check, took));
                        self.measure(Measure::Took(Stage::Path, self.window.path(100)));
                    }
                }
                self.collector.advance(now, id.flight, &self.fanout);
            }
            Outcome::Decoded { from, bundle } => {
                self.collector.handle_decoded(now, from, bundle, &self.fanout)
            }
        }
        self.take_progress(now);
    }

    /// Lets time pass. Calling it early or often is harmless.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + INTERVAL;
        if self.fanout.all_take_over(now, SLACK + INTERVAL) {
            self.intake.handle_slow(now);
            self.window.handle_all_slow(now);
        }
        self.sweep_door(now);
        self.edge.iter_mut().for_each(|edge| edge.handle_timeout(now));
        self.fanout.handle_timeout(now, self.window.load(), self.window.light);
        self.collector.handle_timeout(now, &self.fanout);
        self.take_progress(now);
    }

    /// When to call [`Self::handle_timeout`], if nothing else happens first.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        // If all pending payments are at other gateways, sweep less often, since those have only long timeouts here.
        let sweep =
            if self.clients.payments_awaited() > 0 { self.next_sweep } else { self.next_sweep + ROUND };
        let sweep = (self.pending() > 0).then_some(sweep.max(self.polled_at))?;
        // A cut that was due at the last poll is waiting for a worker or the window, not for time.
        let cuts =
            Track::BOTH.into_iter().flat_map(|track| self.dues(self.polled_at, track)).map(|(_, due)| due);
        let cuts = cuts.chain(Track::BOTH.into_iter().filter_map(|track| self.edge.as_ref()?.due(track)));
        Some(cuts.filter(|&due| due > self.polled_at).fold(sweep, Ord::min))
    }

    /// The next job to start.
    pub fn poll_job(&mut self, now: Timestamp) -> Option<Job> {
        self.polled_at = now;
        Kind::ALL.into_iter().find_map(|kind| {
            if self.running[kind as usize] == kind.workers() {
                return None;
            }
            let work = match kind {
                Kind::OwnVotes => self.collector.poll_own_work(),
                Kind::Payments => self.take_payments(now, Track::Trusted),
                Kind::EarlierVotes => {
                    self.collector.poll_earlier_work().or_else(|| self.edge.as_mut()?.poll_audit())
                }
                Kind::SuspectPayments => self.take_payments(now, Track::Suspect),
            }?;
            self.running[kind as usize] += 1;
            self.take_progress(now);
            Some(Job { kind, work })
        })
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        let of_edge = self.edge.as_mut().and_then(Edge::poll_output);
        let mut output = of_edge
            .or_else(|| self.clients.poll_output())
            .or_else(|| self.fanout.poll_output())
            .or_else(|| self.outputs.pop_front())?;
        if let Output::Reply(_, FromGateway::Failed(failed)) = &mut output
            && !self.has_quorum(self.polled_at)
        {
            // `Busy` would tell a payer to wait, where another way to the validators may be open.
            let busy = failed.iter_mut().filter(|(_, failure)| matches!(failure, Failure::Busy { .. }));
            busy.for_each(|(_, failure)| *failure = Failure::NoQuorum);
        }
        Some(output)
    }

    fn time_of_day(&self, now: Timestamp) -> Timestamp {
        self.clock.1 + now.since(self.clock.0)
    }

    fn has_quorum(&self, now: Timestamp) -> bool {
        let answering = self.network.validators().filter(|&(validator, _)| !self.is_silent(now, validator));
        answering.count() >= self.network.quorum().size()
    }

    fn take_payments(&mut self, now: Timestamp, track: Track) -> Option<Work> {
        self.admit(now, track).or_else(|| self.edge.as_mut()?.poll_screening(now, track))
    }

    fn launch(&mut self, now: Timestamp, packed: Packed) {
        self.packing -= packed.failed.len();
        self.intake.handle_checked(now, &packed.conduct);
        self.clients.fail(packed.failed);
        for (bundle, frame, origins) in packed.bundles {
            let (root, cost, payments) = (bundle.root(), bundle.body().cost(), bundle.ids().len());
            self.packing -= payments;
            let sent = self.window.handle_sent(now, root, cost, packed.oldest);
            let id = self.collector.launch(Flight::new(
                self.network.quorum(),
                bundle,
                origins,
                packed.oldest,
                sent,
            ));
            self.fanout.handle_bundle(now, id, root, frame, (cost, payments));
            self.measure(Measure::Bundled(payments));
            self.measure(Measure::Took(Stage::Wait, packed.cut_at.since(packed.oldest)));
            self.measure(Measure::Took(Stage::Pack, now.since(packed.cut_at)));
        }
    }

    fn take_answer(&mut self, now: Timestamp, from: ValidatorIndex, answer: Answer) {
        let has_votes = answer.vote.is_some() || !answer.earlier.is_empty();
        self.fanout.handle_answer(now, from, answer.bundle, has_votes);
        self.collector.handle_answer(now, from, answer, &self.fanout);
    }

    fn take_progress(&mut self, now: Timestamp) {
        while let Some(progress) = self.collector.poll_progress() {
            match progress {
                Progress::Answered(root) => _ = self.window.handle_answered(root),
                Progress::Failed(failures) => self.clients.fail(failures),
                Progress::Ended(id) => self.fanout.handle_finished(id),
                Progress::Output(output) => self.outputs.push_back(output),
            }
        }
        self.serve_own_edge(now);
    }

    fn count(&mut self, measure: fn(usize) -> Measure, count: usize) {
        self.outputs.extend((count > 0).then(|| Output::Measure(measure(count))));
    }

    fn measure(&mut self, measure: Measure) {
        self.outputs.push_back(Output::Measure(measure));
    }
}
