//! A wallet's links, which its errands share, and what it has learnt of the gateways.
//!
//! A handshake costs a gateway and a phone more than the payment does. So a wallet keeps one link, to the gateway that served it last, and
//! others only while an errand wants them. How many gateways the network lists makes no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{PROMISED, Timestamp};
use tallyline_relay::{ROUND, SLACK};

use crate::retry::FIRST_DEADLINE;

/// A gateway that brings a lone payment's proof within this time is as good as any.
const PROMPT: Duration = Duration::from_millis(300);
/// For how long a gateway that took longer is passed over.
const REMEMBERED: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Dialling { since: Timestamp },
    Up,
    Down,
}

#[derive(Debug)]
struct Line {
    state: State,
    /// The errands that have dialled it, and not hung up.
    users: BTreeSet<u64>,
}

#[derive(Debug)]
pub(super) struct Lines {
    gateways: usize,
    lines: BTreeMap<usize, Line>,
    /// The gateway whose link is kept.
    pub home: usize,
    /// By how much the last lone payment that began at a gateway missed [`PROMPT`], and when.
    lateness: BTreeMap<usize, (Duration, Timestamp)>,
    /// How long a new link takes, if that has been measured or told.
    pub handshake: Option<Duration>,
}

impl Lines {
    pub fn new(gateways: usize, home: usize, handshake: Option<Duration>) -> Self {
        Self { gateways, lines: BTreeMap::new(), home, lateness: BTreeMap::new(), handshake }
    }

    /// How long a new link is taken to need, which is two round trips.
    pub fn expected_handshake(&self) -> Duration {
        self.handshake.unwrap_or(2 * ROUND).min(PROMISED)
    }

    pub fn is_up(&self, gateway: usize) -> bool {
        self.lines.get(&gateway).is_some_and(|line| line.state == State::Up)
    }

    pub fn count_up(&self) -> usize {
        self.lines.values().filter(|line| line.state == State::Up).count()
    }

    pub fn users(&self, gateway: usize) -> Vec<u64> {
        self.lines.get(&gateway).into_iter().flat_map(|line| line.users.iter().copied()).collect()
    }

    /// Where the next errand begins: from home on, the next gateway that has not been slow, or else the quickest.
    pub fn best(&self, now: Timestamp) -> usize {
        let late_by = |gateway: &usize| {
            self.lateness.get(gateway).filter(|it| now.since(it.1) < REMEMBERED).map(|it| it.0)
        };
        let in_turn = (0..self.gateways).map(|step| (self.home + step) % self.gateways);
        in_turn.min_by_key(|it| late_by(it).unwrap_or_default()).unwrap_or(0)
    }

    /// An errand wants a link. Says whether that must be dialled.
    pub fn join(&mut self, now: Timestamp, gateway: usize, errand: u64) -> bool {
        let line = self.lines.entry(gateway).or_insert(Line { state: State::Down, users: BTreeSet::new() });
        line.users.insert(errand);
        let is_down = line.state == State::Down;
        if is_down {
            line.state = State::Dialling { since: now };
        }
        is_down
    }

    /// An errand has done with a link. Says whether that is to be ended.
    pub fn leave(&mut self, gateway: usize, errand: u64) -> bool {
        let is_last =
            self.lines.get_mut(&gateway).is_some_and(|it| it.users.remove(&errand) && it.users.is_empty());
        is_last && self.lines.remove(&gateway).is_some()
    }

    /// An errand has ended. Returns the links that are to be ended too.
    pub fn leave_all(&mut self, errand: u64, keeps_home: bool) -> Vec<usize> {
        let is_needless = |&gateway: &usize, line: &mut Line| {
            line.users.remove(&errand);
            line.users.is_empty() && !(keeps_home && gateway == self.home && line.state == State::Up)
        };
        self.lines.extract_if(.., is_needless).map(|(gateway, _)| gateway).collect()
    }

    /// The estimate of a handshake falls at once and rises in steps, so that one slow or lying gateway cannot make later hedges late.
    pub fn handle_state(&mut self, now: Timestamp, gateway: usize, state: State) {
        let Some(line) = self.lines.get_mut(&gateway) else { return };
        if let (State::Dialling { since }, State::Up) = (line.state, state) {
            let took = now.since(since);
            self.handshake = Some(self.handshake.map_or(took, |usual| took.min(2 * usual + SLACK)));
        }
        line.state = state;
    }

    /// A lone payment that began at `first` has its proof from `prover`, and `took` so long.
    ///
    /// A gateway that another has beaten is the slowest. But a copy that took a whole second has met an outage, which shows no gateway to be slow.
    pub fn handle_timed(&mut self, now: Timestamp, first: usize, prover: usize, took: Duration) {
        if took < FIRST_DEADLINE + PROMISED {
            self.lateness.insert(first, (Duration::MAX, now));
        }
        let own = if prover == first && took < PROMISED { took } else { Duration::ZERO };
        self.lateness.insert(prover, (own.saturating_sub(PROMPT), now));
    }
}
