//! The relay's decisions, with no sockets, threads or clock.
//!
//! After any `handle_*` call, drain [`Dispatcher::poll_job`] and [`Dispatcher::poll_output`], then wait for the
//! next input or until [`Dispatcher::poll_timeout`]. Times come from any clock that does not go back.
//!
//! Every submitted payment is in exactly one place (the intake, a packing job, or open in a flight) until its
//! clients have had one reply, and each of those places has a bound on both its size and its time.

mod answers;
mod clients;
mod jobs;
mod sending;
mod sparing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tallyline_protocol::wire::{Failure, FromGateway};
use tallyline_protocol::{BundleRoot, Network, PaymentId, Signature, Timestamp, ValidatorIndex};

use crate::fetch::Fetches;
use crate::flight::{Flight, FlightId};
use crate::intake::{Intake, Origin, Standing};
use crate::measure::{Measure, Stage};
use crate::options::{Options, ms};
use crate::peer::Peer;
use crate::shelf::Shelf;
use crate::window::Window;

/// How often timeouts, re-sends and fetches are looked at. Nothing on the usual path waits for it.
const SWEEP_INTERVAL: Duration = ms(10);

/// Who submits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client {
    /// Where its replies go.
    pub session: u64,
    /// With whom it shares its turn and its reputation.
    pub origin: Origin,
}

/// What the shell must do.
#[derive(Debug)]
pub enum Output {
    /// Send this encoded [`tallyline_protocol::wire::ToValidator`], or else end the link and say so.
    Send(ValidatorIndex, Bytes),
    /// Pass this to a session, if it is still there.
    Reply(u64, FromGateway),
    /// Count this, or not.
    Measure(Measure),
}

/// The state of one relay.
#[derive(Debug)]
pub struct Dispatcher {
    network: Arc<Network>,
    options: Options,
    /// The sessions that await each payment. The id leaves out the signature, so alone it would let a forged
    /// copy take the place of the real one.
    awaiting: HashMap<(PaymentId, Signature), Vec<u64>>,
    intake: Intake,
    window: Window,
    flights: BTreeMap<FlightId, Flight>,
    flight_ids: HashMap<BundleRoot, FlightId>,
    next_flight: FlightId,
    /// The weight of all flights.
    held: usize,
    peers: Vec<Peer>,
    /// When the newest bundle that a quorum has answered was sent.
    pace: Timestamp,
    fetches: Fetches,
    shelf: Shelf,
    jobs: jobs::Jobs,
    outputs: VecDeque<Output>,
    next_sweep: Timestamp,
    polled_at: Timestamp,
}

impl Dispatcher {
    /// A relay with no validator connected.
    pub fn new(network: Arc<Network>, options: Options) -> Self {
        let options = options.workable(network.file().gateways.len());
        let quorum = network.quorum();
        Self {
            awaiting: HashMap::default(),
            intake: Intake::new(options.clone()),
            window: Window::new(ms(options.target_delay_ms), ms(options.longest_stall_ms)),
            flights: BTreeMap::new(),
            flight_ids: HashMap::default(),
            next_flight: FlightId::default(),
            held: 0,
            pace: Timestamp::ZERO,
            peers: (0..quorum.validators()).map(|_| Peer::new(&options)).collect(),
            fetches: Fetches::new(quorum.validators(), quorum.byzantine()),
            shelf: Shelf::new(quorum.validators()),
            jobs: jobs::Jobs::default(),
            outputs: VecDeque::new(),
            next_sweep: Timestamp::ZERO,
            polled_at: Timestamp::ZERO,
            network,
            options,
        }
    }

    /// How many validators have a link.
    pub fn connected(&self) -> usize {
        self.peers.iter().filter(|peer| peer.is_connected()).count()
    }

    /// How many payments have been submitted and have had no reply.
    pub fn pending(&self) -> usize {
        self.awaiting.len()
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When to call [`Self::handle_timeout`], if nothing else happens first.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let sweep = (!self.flights.is_empty() || !self.intake.is_empty()).then_some(self.next_sweep)?;
        // A cut that was due at the last poll is waiting for a worker or the window, not for time.
        let cuts = [Standing::Good, Standing::Suspect].map(|standing| self.intake.due(standing));
        Some(
            cuts.into_iter()
                .flatten()
                .filter(|&due| due > self.polled_at)
                .fold(sweep.max(self.polled_at), Ord::min),
        )
    }

    /// Lets time pass. Calling it early or often is harmless.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_INTERVAL;
        let expired = self.intake.expire(now);
        self.fail(expired.iter().map(|waiting| ((waiting.id, waiting.payment.signature), Failure::Busy)));
        let timeout = ms(self.options.timeout_ms);
        while let Some((&id, oldest)) = self.flights.first_key_value()
            && now.since(oldest.sent_at) >= timeout
        {
            self.end_flight(now, id);
        }
        self.review_refused(now);
        self.call_on_the_spared(now);
        self.send_owed(now);
        self.fetches.expire(now);
        self.fetch_what_is_missing(now);
    }

    /// How many payments may go into a bundle now.
    fn room(&mut self, now: Timestamp) -> usize {
        while self.held >= self.options.max_in_flight {
            // Or one contested payment in each bundle would fill the relay with bundles that are all but done.
            match self.flights.first_key_value() {
                Some((&id, oldest)) if oldest.load() == 0 => self.end_flight(now, id),
                _ => return 0,
            }
        }
        let oldest = self.oldest();
        let load = || self.jobs.packing + self.flights.values().map(Flight::load).sum::<usize>();
        self.window.room(now, oldest, load)
    }

    /// When the oldest bundle left that waits only on the validators' speed.
    fn oldest(&self) -> Option<Timestamp> {
        self.flights.values().find(|flight| flight.load() > 0).map(|flight| flight.sent_at)
    }

    /// Forgets a flight, and gives up on any payments that are still open in it.
    fn end_flight(&mut self, now: Timestamp, id: FlightId) {
        let flight = self.flights.remove(&id).expect("only live flights end");
        self.flight_ids.remove(&flight.bundle().root());
        self.held -= flight.weight();
        if !flight.open().is_empty() {
            self.fail(flight.open().iter().map(|position| (flight.key(position), Failure::NoQuorum)));
            // Their retries will be answered with votes on this bundle.
            self.shelve(now, flight.bundle().clone());
        }
        self.measure(Measure::Took(Stage::Whole, now.since(flight.submitted_at)));
    }

    fn measure(&mut self, measure: Measure) {
        self.outputs.push_back(Output::Measure(measure));
    }
}
