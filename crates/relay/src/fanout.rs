//! Getting each bundle to each validator, once for each link.
//!
//! Bytes in a socket cannot be taken back, so a validator that falls behind has its queue kept here. A new bundle goes to
//! all whose window has room, and if those are fewer than a quorum, to as many of the least behind as make one. So when
//! several validators are slow and only some are needed, they take turns.
//!
//! The others skip it for now. As each answers, it is sent what it has skipped:
//!
//! 1. whether or not it has room, an unfinished bundle that is late or has lost a voter, since some may be liars;
//! 2. if it has room, other unfinished bundles;
//! 3. and then finished ones, while they are recent, so that readers get a quorum of honest votes even if every liar hides.
//!
//! So a frozen validator wakes to a fraction of a second of traffic, however long it slept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::{BundleRoot, Quorum, Timestamp, ValidatorIndex};

use crate::flight::{FlightId, TIMEOUT};
use crate::output::{Measure, Output};
use crate::window::{LATE, MEMORY, Window};

#[derive(Debug)]
struct Outgoing {
    root: BundleRoot,
    frame: Bytes,
    cost: usize,
    made_at: Timestamp,
    /// How many validators have voted on it, or still may.
    voters: usize,
}

#[derive(Debug)]
struct Peer {
    index: ValidatorIndex,
    /// `None` while there is no link.
    window: Option<Window>,
    skipped: BTreeSet<FlightId>,
    /// A moving average of how long it takes to answer.
    round_trip: Duration,
}

#[derive(Debug)]
pub(crate) struct FanOut {
    quorum: Quorum,
    peers: Vec<Peer>,
    unfinished: BTreeMap<FlightId, Outgoing>,
    finished: BTreeMap<FlightId, Outgoing>,
    outputs: VecDeque<Output>,
}

impl FanOut {
    pub fn new(quorum: Quorum) -> Self {
        let peer = |index| Peer { index, window: None, skipped: BTreeSet::new(), round_trip: Duration::ZERO };
        let peers = (0..quorum.validators() as u16).map(ValidatorIndex).map(peer).collect();
        Self {
            quorum,
            peers,
            unfinished: BTreeMap::new(),
            finished: BTreeMap::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn connected(&self) -> usize {
        self.peers.iter().filter(|peer| peer.window.is_some()).count()
    }

    pub fn is_connected(&self, validator: ValidatorIndex) -> bool {
        self.peers[validator.as_usize()].window.is_some()
    }

    /// Whether there is no reason to expect an answer soon.
    pub fn is_away(&self, now: Timestamp, validator: usize) -> bool {
        self.peers[validator].window.as_ref().is_none_or(|window| window.stalled_for(now).is_some())
    }

    /// Whether all validators are taking longer than this to answer, but for as many as a quorum can do without.
    pub fn all_take_over(&self, now: Timestamp, delay: Duration) -> bool {
        let is_slow = |peer: &&Peer| peer.window.as_ref().is_none_or(|window| window.delay(now) > delay);
        self.peers.iter().filter(is_slow).count() >= self.quorum.size()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// A link has begun or ended. Either way, what is unanswered on the last one is lost.
    pub fn handle_link(&mut self, now: Timestamp, validator: ValidatorIndex, connected: bool) {
        self.take_back(now, validator.as_usize(), Timestamp(u64::MAX));
        self.peers[validator.as_usize()].window = connected.then(Window::for_validator);
        self.catch_up(now, validator.as_usize());
    }

    /// Sends a new bundle. Writing it out takes milliseconds, so the furthest validators get it first.
    pub fn handle_bundle(
        &mut self,
        now: Timestamp,
        id: FlightId,
        root: BundleRoot,
        frame: Bytes,
        cost: usize,
    ) {
        let mut bundle = Outgoing { root, frame, cost, made_at: now, voters: 0 };
        let (mut chosen, mut behind): (Vec<_>, Vec<_>) =
            self.peers.iter_mut().partition(|peer| peer.has_room(now));
        behind.sort_by_cached_key(|peer| Reverse(peer.lag(now).unwrap_or(Duration::MAX)));
        while chosen.len() < self.quorum.size()
            && let Some(least_behind) = behind.pop_if(|peer| peer.lag(now).is_some())
        {
            chosen.push(least_behind);
        }
        chosen.sort_by_key(|peer| Reverse(peer.round_trip));
        self.outputs.extend(chosen.into_iter().map(|peer| peer.send(now, &mut bundle)));
        self.outputs.extend((!behind.is_empty()).then_some(Output::Measure(Measure::Skipped(behind.len()))));
        behind.into_iter().for_each(|peer| _ = peer.skipped.insert(id));
        self.unfinished.insert(id, bundle);
    }

    /// A validator has answered a bundle.
    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        validator: ValidatorIndex,
        root: BundleRoot,
        has_votes: bool,
    ) {
        let peer = &mut self.peers[validator.as_usize()];
        let Some(window) = &mut peer.window else { return };
        let Some(sent) = window.handle_answered(root) else { return };
        window.handle_timed(now, sent);
        peer.round_trip = (peer.round_trip * 7 + now.since(sent.at)) / 8;
        if !has_votes && let Some(bundle) = self.unfinished.values_mut().find(|bundle| bundle.root == root) {
            bundle.voters = bundle.voters.saturating_sub(1);
        }
        self.catch_up(now, validator.as_usize());
    }

    /// No payment of this bundle needs more votes.
    pub fn handle_finished(&mut self, id: FlightId) {
        let bundle = self.unfinished.remove(&id).expect("a flight ends once");
        if self.peers.iter().any(|peer| peer.skipped.contains(&id)) {
            self.finished.insert(id, bundle);
        }
    }

    /// An honest validator answers everything, so the retransmission timeout is only a backstop: without it, one that
    /// has swallowed a window of bundles would never be sent another.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(oldest) =
            self.finished.first_entry().filter(|oldest| oldest.get().made_at < now - MEMORY)
        {
            let (id, _) = oldest.remove_entry();
            self.peers.iter_mut().for_each(|peer| _ = peer.skipped.remove(&id));
        }
        for validator in 0..self.peers.len() {
            if self.take_back(now, validator, now - TIMEOUT) && self.peers[validator].has_room(now) {
                self.catch_up(now, validator);
            }
        }
    }

    /// Counts what left before `cutoff` and is unanswered as skipped, and returns whether there was any.
    fn take_back(&mut self, now: Timestamp, validator: usize, cutoff: Timestamp) -> bool {
        let Peer { window: Some(window), skipped, .. } = &mut self.peers[validator] else { return false };
        let mut any = false;
        while let Some(sent) = window.forget_oldest(now, cutoff) {
            any = true;
            if let Some((&id, bundle)) = self.unfinished.iter_mut().find(|(_, it)| it.root == sent.bundle) {
                skipped.insert(id);
                bundle.voters = bundle.voters.saturating_sub(1);
            }
        }
        any
    }

    /// Finished bundles go one for each answer, so that catching up gathers speed without putting a long queue in front
    /// of new traffic.
    fn catch_up(&mut self, now: Timestamp, validator: usize) {
        let peer = &mut self.peers[validator];
        if peer.skipped.is_empty() {
            return;
        }
        for (id, bundle) in &mut self.unfinished {
            let is_needed = bundle.voters < self.quorum.size() || now.since(bundle.made_at) > LATE;
            if (peer.has_room(now) || is_needed && peer.lag(now).is_some()) && peer.skipped.remove(id) {
                self.outputs.extend([peer.send(now, bundle), Output::Measure(Measure::SentLate)]);
            }
        }
        if peer.has_room(now)
            && let Some(id) = peer.skipped.pop_first()
        {
            let bundle = self.finished.get_mut(&id).expect("there was room for all that are unfinished");
            self.outputs.extend([peer.send(now, bundle), Output::Measure(Measure::SentLate)]);
        }
    }
}

impl Peer {
    fn has_room(&self, now: Timestamp) -> bool {
        self.window.as_ref().is_some_and(|window| window.room(now) > 0)
    }

    /// How far behind it is, or `None` if nothing more can be sent to it.
    fn lag(&self, now: Timestamp) -> Option<Duration> {
        self.window.as_ref().filter(|window| window.has_credit()).map(|window| window.lag(now))
    }

    fn send(&mut self, now: Timestamp, bundle: &mut Outgoing) -> Output {
        self.window.as_mut().expect("only a link has room").handle_sent(now, bundle.root, bundle.cost);
        bundle.voters += 1;
        Output::Send(self.index, bundle.frame.clone())
    }
}
