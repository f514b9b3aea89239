//! One validator or archive as a source of bodies: how quick it is, what it owes, and what it may still cost.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::wire::MAX_BODY_REQUESTS;
use tallyline_protocol::{BundleRoot, Sequence, Timestamp, ValidatorIndex};

use crate::timing::{MAX_ROUND_TRIP, REQUEST_TIMEOUT};
use crate::token_bucket::TokenBucket;

/// The most bodies that one validator owes at a time.
const WINDOW: usize = 64;
/// The same for an archive, which may be the only source of a backlog.
const ARCHIVE_WINDOW: usize = MAX_BODY_REQUESTS;
/// The most that it owes when the request is for a lone bundle, which bounds an overdraft of its budget.
const LONE_WINDOW: usize = 32;

/// Whom a body comes from. Archives are numbered as in the network file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Peer {
    Validator(ValidatorIndex),
    Archive(usize),
}

#[derive(Debug)]
pub(super) struct Source {
    window: usize,
    /// The quickest answer on this link, or `None` without a link.
    round_trip: Option<Duration>,
    /// How long its answers have been taking. It sinks back towards the round trip, so a penalty fades.
    latency: Duration,
    pub(super) lone_budget: TokenBucket,
    /// The oldest seal whose bodies it says that it has.
    pub(super) retained_from: Sequence,
    /// When it last answered a request.
    pub(super) answered_at: Timestamp,
    /// Requests that have yet to leave.
    pub(super) unsent: Vec<(Sequence, BundleRoot)>,
    owed: BTreeMap<BundleRoot, Timestamp>,
    /// The last of those for which the reader has had to turn to someone else.
    overdue: Option<BundleRoot>,
}

impl Source {
    pub(super) fn new(peer: Peer, lone_bytes_per_s: u64) -> Self {
        let lone_budget = TokenBucket::new(lone_bytes_per_s, lone_bytes_per_s.saturating_mul(8));
        Self {
            window: if matches!(peer, Peer::Archive(_)) { ARCHIVE_WINDOW } else { WINDOW },
            round_trip: None,
            latency: Duration::ZERO,
            lone_budget,
            retained_from: Sequence(0),
            answered_at: Timestamp::ZERO,
            unsent: Vec::new(),
            owed: BTreeMap::new(),
            overdue: None,
        }
    }

    pub(super) fn set_link(&mut self, round_trip: Option<Duration>) {
        self.round_trip = round_trip;
        self.latency = self.latency.max(round_trip.unwrap_or_default());
        self.unsent.clear();
        self.owed.clear();
        self.overdue = None;
    }

    /// How long its answers have been taking, if it has a link.
    pub(super) fn smoothed_latency(&self) -> Option<Duration> {
        self.round_trip.map(|_| self.latency)
    }

    /// How long an answer is expected to take. Answers come in order, so one that is overdue holds up the next.
    pub(super) fn latency(&self) -> Duration {
        self.latency + if self.overdue.is_some() { REQUEST_TIMEOUT } else { Duration::ZERO }
    }

    /// Whether it has a link, and has overspent.
    pub(super) fn is_in_debt(&self) -> bool {
        self.round_trip.is_some() && self.lone_budget.is_spent()
    }

    pub(super) fn can_be_asked(&self, root: &BundleRoot, lone: bool) -> bool {
        let affordable = !lone || (!self.lone_budget.is_spent() && self.owed.len() < LONE_WINDOW);
        self.round_trip.is_some()
            && affordable
            && self.owed.len() < self.window
            && !self.owed.contains_key(root)
    }

    pub(super) fn ask(&mut self, sequence: Sequence, root: BundleRoot, now: Timestamp) {
        self.unsent.push((sequence, root));
        self.owed.insert(root, now);
    }

    pub(super) fn owes(&self, root: &BundleRoot) -> bool {
        self.owed.contains_key(root)
    }

    /// Notes an answer, and says whether it was asked for.
    pub(super) fn answered(&mut self, root: &BundleRoot, now: Timestamp) -> bool {
        let Some(asked_at) = self.owed.remove(root) else { return false };
        let took = now.since(asked_at);
        self.answered_at = now;
        self.round_trip = self.round_trip.map(|quickest| quickest.min(took));
        // One answer counts as only so slow, so that a stall is forgiven in seconds.
        self.latency = (3 * self.latency + took.min(self.round_trip.unwrap_or(took) + MAX_ROUND_TRIP)) / 4;
        self.overdue.take_if(|overdue| overdue == root);
        true
    }

    /// Notes that the reader has had to turn to someone else for `root`.
    pub(super) fn handle_overdue(&mut self, root: BundleRoot) {
        if self.owed.contains_key(&root) {
            self.overdue = Some(root);
        }
    }

    /// A denial or a wrong body counts as a timeout.
    pub(super) fn penalize(&mut self) {
        self.latency = self.latency.max(REQUEST_TIMEOUT);
    }

    /// To be called at every [`crate::timing::HEARTBEAT`].
    pub(super) fn handle_timeout(&mut self, now: Timestamp) {
        self.lone_budget.advance(now);
        self.latency -= self.latency.saturating_sub(self.round_trip.unwrap_or_default()) / 32;
        let owed = self.owed.len();
        self.owed.retain(|_, asked_at| now.since(*asked_at) < REQUEST_TIMEOUT);
        if self.owed.len() < owed {
            self.overdue.take_if(|overdue| !self.owed.contains_key(overdue));
            self.penalize();
        }
    }
}
