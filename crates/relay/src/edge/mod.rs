//! A gateway as an edge: it checks its wallets' payments, and hands them to another gateway to bundle.
//!
//! A bundle costs a message to each validator and a vote back, so as a rule only the first [`BUNDLERS`] gateways of the network file cut
//! bundles. Each later one has links to a few of those, and the [`Race`] moves its payments to whichever works. Its last way is its own
//! relay, so no liar can stop it. A payment is at one way at a time.
//!
//! A race takes two round trips, and a stuttering bundler would win its payments back between stalls. So new ones also avoid a bundler whose
//! [`Pulse`] falters. That sends nothing twice.
//!
//! Wallets verify every proof, so an edge does so only to find a liar. That takes a quorum of signatures for a few payments, so it
//! audits a random part of them, after it has passed them on.

mod pulse;
mod way;

use std::collections::VecDeque;

use pulse::Pulse;
use tallyline_protocol::wire::{Attempt, Failure, Forwarded, FromGateway};
use tallyline_protocol::{Choice, MAX_BUNDLE_PAYMENTS, PROMISED, ReceiptBatch, Timestamp};
use way::Way;

use crate::cadence::{BUNDLERS, Cadence, Unanswered};
use crate::clients::{Clients, Registered};
use crate::flight::MAX_HOLES;
use crate::intake::{Intake, Track, Waiting};
use crate::job::{Screened, Work};
use crate::output::{Measure, Output, Stage};
use crate::race::Race;

/// How many of them an edge has links to.
const PEERS: usize = 3;
/// How many payments may be at all its ways together. It is what a bundler's queues hold.
const MAX_HELD: usize = 1 << 16;
/// An edge that has this many payments at a bundler turns to the next. That is about 4,000 a second, or a bundler's share of the peak.
const SHARE: usize = 512;
/// One batch of proofs in so many is audited, unless too many wait for that.
const BATCHES_PER_AUDIT: u64 = 8;
const MAX_QUEUED_AUDITS: usize = 16;
/// Half a frame, which leaves room for each payment's attempt and lane.
const PAYMENTS_PER_MESSAGE: usize = MAX_BUNDLE_PAYMENTS / 2;

#[derive(Debug)]
pub(crate) struct Edge {
    pub clients: Clients,
    intake: Intake,
    /// The places of its bundlers in the network file, in order of preference.
    bundlers: Vec<usize>,
    /// One for each of those, and then its own relay.
    ways: Vec<Way>,
    race: Race,
    /// Payments for its own relay.
    own: Vec<Waiting>,
    audits: VecDeque<Work>,
    outputs: VecDeque<Output>,
}

/// The bundlers to which the gateway at this `place` in the network file has links, in order of preference. Edges that share a first bundler have
/// different second ones, so a dead bundler's load spreads.
pub fn bundlers_of(place: usize) -> Vec<usize> {
    let (peers, stride) =
        (if place < BUNDLERS { 0 } else { PEERS }, 1 + place / BUNDLERS % (BUNDLERS / 2 - 1));
    (0..peers).map(|step| (place + step * stride) % BUNDLERS).collect()
}

impl Edge {
    /// The gateway at this `place` in the network file, unless that is a bundler's.
    pub fn at(place: usize) -> Option<Self> {
        let bundlers = Some(bundlers_of(place)).filter(|bundlers| !bundlers.is_empty())?;
        let mut ways: Vec<Way> = (0..=bundlers.len()).map(|_| Way::default()).collect();
        ways[bundlers.len()].is_connected = true;
        Some(Self {
            clients: Clients::default(),
            intake: Intake::new(Cadence::for_forwarding()),
            race: Race::new(ways.len(), BUNDLERS).with_spare(bundlers.len()),
            bundlers,
            ways,
            own: Vec::new(),
            audits: VecDeque::new(),
            outputs: VecDeque::new(),
        })
    }

    /// Whether any bundler has a link, and has never lied.
    pub fn has_bundler(&self) -> bool {
        self.ways[..self.own_way()].iter().any(Way::is_usable)
    }

    /// Whether its payments take so long that wallets send second copies.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        self.race.is_slow(now)
    }

    /// Whether the edge's payments still get their proofs within a second.
    pub fn keeps_promise(&self, now: Timestamp) -> bool {
        self.race.keeps_promise(now)
    }

    pub fn register(&mut self, session: u64, copy: Waiting) -> Registered {
        self.clients.register(session, copy, |copy| self.intake.push(copy))
    }

    /// When a track's next batch should be checked, if there is one.
    pub fn due(&self, track: Track) -> Option<Timestamp> {
        let has_room = self.ways.iter().map(Way::len).sum::<usize>() < MAX_HELD;
        self.intake.due(track, Attempt::Backlog, Unanswered::default()).filter(|_| has_room)
    }

    pub fn poll_screening(&mut self, now: Timestamp, track: Track) -> Option<Work> {
        self.due(track).filter(|&due| due <= now)?;
        let batch = self.intake.cut(now, track, usize::MAX, false, |copy| self.clients.admit(copy));
        (!batch.is_empty()).then_some(Work::Screen(batch))
    }

    pub fn poll_audit(&mut self) -> Option<Work> {
        self.audits.pop_front()
    }

    /// The payments that its own relay is to bundle. The replies go to [`Self::handle_own_reply`].
    pub fn poll_own(&mut self) -> Vec<Waiting> {
        std::mem::take(&mut self.own)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.clients.poll_output().or_else(|| self.outputs.pop_front())
    }

    pub fn handle_screened(&mut self, now: Timestamp, screened: Screened) {
        self.intake.handle_checked(now, &screened.conduct);
        self.clients.fail(screened.failed);
        self.time(now, Stage::Screen, screened.valid.iter().map(|(copy, _)| copy.since).min());
        self.send(now, screened.valid.into_iter().map(|(copy, _)| copy));
    }

    /// The link to the bundler at this place in the network file has begun or ended.
    pub fn handle_link(&mut self, now: Timestamp, bundler: usize, is_connected: bool) {
        let way = self.way_to(bundler);
        (self.ways[way].is_connected, self.ways[way].pulse) = (is_connected, Pulse::default());
        self.leave(now, way);
    }

    /// A bundler has sent a false proof.
    pub fn handle_lie(&mut self, now: Timestamp, bundler: usize) {
        let way = self.way_to(bundler);
        if !std::mem::replace(&mut self.ways[way].has_lied, true) {
            self.outputs.push_back(Output::Measure(Measure::DistrustedBundler(bundler)));
            self.leave(now, way);
        }
    }

    /// Takes a bundler's message, which may be anything at all.
    pub fn handle_reply(&mut self, now: Timestamp, bundler: usize, reply: FromGateway) {
        let way = self.way_to(bundler);
        if !self.ways[way].has_lied {
            self.take_reply(now, way, reply);
        }
    }

    pub fn handle_own_reply(&mut self, now: Timestamp, reply: FromGateway) {
        self.take_reply(now, self.own_way(), reply);
    }

    /// Gives up on the payments that have waited too long, to be checked or for an answer.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.clients.shed(self.intake.expire(now, false));
        let unanswered = self.ways.iter_mut().flat_map(|way| way.expire(now));
        self.clients.fail(unanswered.map(|copy| (copy.key(), Failure::NoQuorum)));
    }

    /// A refusal leaves its payment unproved in the race, so a bundler that refuses all is left like one that keeps all.
    fn take_reply(&mut self, now: Timestamp, way: usize, reply: FromGateway) {
        match reply {
            FromGateway::Alive | FromGateway::Outage(_) => self.ways[way].pulse.handle_answer(now),
            FromGateway::Receipts(batch) => self.take_proofs(now, way, Choice::Yes, batch),
            FromGateway::Deaths(batch) => self.take_proofs(now, way, Choice::No, batch.0),
            FromGateway::Failed(failed) => {
                let pass_on = |(id, failure)| Some((self.ways[way].take(&id)?.0.key(), believable(failure)));
                self.clients.fail(failed.into_iter().filter_map(pass_on));
            }
        }
    }

    fn take_proofs(&mut self, now: Timestamp, way: usize, choice: Choice, mut batch: ReceiptBatch) {
        let bundler = self.bundlers.get(way).copied();
        if let Some(liar) = bundler.filter(|_| !is_well_formed(&batch)) {
            return self.handle_lie(now, liar);
        }
        let (mut keys, mut oldest, mut newest) = (Vec::new(), now, None);
        batch.entries.retain(|entry| {
            // A way from which a payment was moved may prove it after all.
            let held = self.ways.iter_mut().enumerate().find_map(|(at, it)| Some((at, it.take(&entry.id)?)));
            let Some((at, (copy, sent))) = held else { return false };
            if copy.attempt == Attempt::First && at == way {
                newest = newest.max(Some(sent));
            } else if copy.attempt == Attempt::First {
                self.race.handle_closed(at, sent);
            }
            keys.push(copy.key());
            oldest = oldest.min(sent);
            true
        });
        if keys.is_empty() {
            return;
        }
        self.clients.pass_on(choice, &batch, &keys);
        self.time(now, Stage::Forward, bundler.map(|_| oldest));
        // Draw the batches to audit from the clock, since a bundler cannot choose the microsecond in which its batch is read.
        let is_drawn = (now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(BATCHES_PER_AUDIT);
        if let Some(bundler) = bundler.filter(|_| is_drawn && self.audits.len() < MAX_QUEUED_AUDITS) {
            self.audits.push_back(Work::Audit { bundler, choice, batch });
        }
        let stopped = self.race.handle_proof(now, way, newest);
        stopped.iter().for_each(|&way| self.ways[way].pulse.handle_lost_race());
        for way in stopped {
            self.move_from(now, way);
        }
    }

    fn leave(&mut self, now: Timestamp, way: usize) {
        self.race.forget(way);
        self.move_from(now, way);
    }

    fn move_from(&mut self, now: Timestamp, way: usize) {
        let mut moved = self.ways[way].take_all();
        for copy in moved.iter_mut().filter(|copy| now.since(copy.since) >= PROMISED) {
            copy.attempt = Attempt::Backlog;
        }
        self.outputs.extend((!moved.is_empty()).then_some(Output::Measure(Measure::Moved(moved.len()))));
        self.send(now, moved);
    }

    /// Sends on valid payments, each by the way that the race chooses.
    fn send(&mut self, now: Timestamp, copies: impl IntoIterator<Item = Waiting>) {
        self.take_pulses(now);
        let (home, mut by_way) = (self.home(now), vec![Vec::new(); self.ways.len()]);
        let may_falter = self.ways[home].pulse.falters(now);
        for copy in copies {
            // Ways answer by id, so refuse a second signature of a payment that is already under way. Its retry will find the
            // votes.
            if self.ways.iter().any(|way| way.holds(&copy.id)) {
                self.clients.fail([(copy.key(), Failure::BUSY)]);
                continue;
            }
            let is_usable =
                |way: usize| self.ways[way].is_usable() && (may_falter || !self.ways[way].pulse.falters(now));
            let way = match copy.attempt {
                Attempt::First => self.race.send(now, home, is_usable),
                Attempt::Retry | Attempt::Backlog => self.race.follow(now, home, is_usable),
            };
            self.ways[way].hold(now, copy);
            by_way[way].push(copy);
        }
        self.own.extend(by_way.pop().into_iter().flatten());
        for (&bundler, copies) in self.bundlers.iter().zip(by_way) {
            for copies in copies.chunks(PAYMENTS_PER_MESSAGE) {
                let forwarded = |&Waiting { attempt, origin, payment, .. }| Forwarded {
                    attempt,
                    lane: origin.lane(),
                    payment,
                };
                self.outputs.push_back(Output::Forward(bundler, copies.iter().map(forwarded).collect()));
                self.outputs.push_back(Output::Measure(Measure::Forwarded(copies.len())));
            }
        }
    }

    /// Watches the bundlers that hold payments, and all of them while any falters.
    fn take_pulses(&mut self, now: Timestamp) {
        let any_falters = self.ways.iter().any(|way| way.pulse.falters(now));
        for (&bundler, way) in self.bundlers.iter().zip(&mut self.ways).filter(|(_, way)| way.is_usable()) {
            self.outputs.extend(way.pulse.look(now).then_some(Output::Measure(Measure::BundlerFaltered)));
            if (way.len() > 0 || any_falters || !way.pulse.has_answered()) && way.pulse.poll_question(now) {
                self.outputs.push_back(Output::Forward(bundler, Vec::new()));
            }
        }
    }

    fn time(&mut self, now: Timestamp, stage: Stage, began: Option<Timestamp>) {
        self.outputs.extend(began.map(|began| Output::Measure(Measure::Took(stage, now.since(began)))));
    }

    /// The first bundler that has less than its share, and a steady one if possible. Or else the one that has least.
    fn home(&self, now: Timestamp) -> usize {
        let usable = (0..self.own_way()).filter(|&way| self.ways[way].is_usable());
        let rank = |way: &Way| (way.len().max(SHARE), way.pulse.falters(now));
        usable.min_by_key(|&way| rank(&self.ways[way])).unwrap_or(self.own_way())
    }

    fn own_way(&self) -> usize {
        self.bundlers.len()
    }

    fn way_to(&self, bundler: usize) -> usize {
        self.bundlers.iter().position(|&it| it == bundler).expect("only its bundlers have links")
    }
}

fn is_well_formed(batch: &ReceiptBatch) -> bool {
    let certificates = batch.certificates.len();
    batch.entries.iter().all(|entry| {
        entry.places.len() <= certificates
            && entry.places.iter().all(|it| usize::from(it.certificate) < certificates)
    })
}

/// What no honest bundler says of a valid payment becomes `Busy`, so that the wallet's reputation here does not suffer for it.
fn believable(failure: Failure) -> Failure {
    match failure {
        Failure::Invalid(_) | Failure::Busy { .. } => Failure::BUSY,
        Failure::TooManyHoles(holes) if holes.len() > MAX_HOLES => Failure::BUSY,
        failure => failure,
    }
}
