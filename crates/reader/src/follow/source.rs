//! One validator or archive as a source of bodies: how quick it is, what it owes, and what it may still cost.
//!
//! A link is in order and loses nothing, so a request is owed until it is answered, however long that takes. Only a liar
//! drops one. To tell that from a long queue, a source that is late is sent a *marker*: a request for a bundle that does not
//! exist. Whatever was asked before the marker, and is still owed when that is denied, will never come.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::wire::MAX_BODY_REQUESTS;
use tallyline_protocol::{BundleRoot, Sequence, Timestamp, ValidatorIndex};

use super::window::Window;
use crate::timing::{MAX_ROUND_TRIP, REQUEST_TIMEOUT};
use crate::token_bucket::TokenBucket;

/// The most bodies that one validator owes at a time.
const WINDOW: usize = 64;
/// The same for an archive, which may be the only source of a backlog.
const ARCHIVE_WINDOW: usize = MAX_BODY_REQUESTS;
/// The most that it owes when the request is for a lone bundle, which bounds an overdraft of its budget.
const LONE_WINDOW: usize = 32;
/// The most that it owes at first, when the request is for a body that another owes too.
const FIRST_HEDGE_WINDOW: usize = 4;
/// A marker's root is this, and then the time at which it was sent.
const MARKER_PREFIX: [u8; 24] = [0; 24];

/// Whom a body comes from. Archives are numbered as in the network file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Peer {
    Validator(ValidatorIndex),
    Archive(usize),
}

#[derive(Debug)]
pub(super) struct Source {
    window: Window,
    /// For bodies that another source owes too.
    hedge_window: Window,
    /// The quickest answer on this link, or `None` without a link.
    round_trip: Option<Duration>,
    /// How long its answers have been taking. It sinks back towards the round trip, so a penalty fades.
    latency: Duration,
    /// By how much its last answer exceeded the round trip, however much that was. It fades too.
    pub(super) queueing: Duration,
    pub(super) lone_budget: TokenBucket,
    /// The oldest seal whose bodies it says that it has.
    pub(super) retained_from: Sequence,
    /// When it last answered a request.
    pub(super) answered_at: Timestamp,
    /// Requests that have yet to leave.
    pub(super) unsent: Vec<(Sequence, BundleRoot)>,
    owed: BTreeMap<BundleRoot, Timestamp>,
    marked_at: Timestamp,
    /// The last of those for which the reader has had to turn to someone else.
    overdue: Option<BundleRoot>,
}

impl Source {
    pub(super) fn new(peer: Peer, lone_bytes_per_s: u64) -> Self {
        let lone_budget = TokenBucket::new(lone_bytes_per_s, lone_bytes_per_s.saturating_mul(8));
        let largest = if matches!(peer, Peer::Archive(_)) { ARCHIVE_WINDOW } else { WINDOW };
        Self {
            window: Window::new(largest, largest),
            hedge_window: Window::new(FIRST_HEDGE_WINDOW, largest),
            round_trip: None,
            latency: Duration::ZERO,
            queueing: Duration::ZERO,
            lone_budget,
            retained_from: Sequence(0),
            answered_at: Timestamp::ZERO,
            unsent: Vec::new(),
            owed: BTreeMap::new(),
            marked_at: Timestamp::ZERO,
            overdue: None,
        }
    }

    /// To lose a link is to drop the requests that were owed on it.
    pub(super) fn set_link(&mut self, round_trip: Option<Duration>) {
        if !self.owed.is_empty() {
            self.penalize();
        }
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

    /// `waited` is for how long another source has owed the body, if one does. This one is then asked only if it should do much
    /// better. When the reader's own line is what holds answers up, none does.
    pub(super) fn can_be_asked(&self, root: &BundleRoot, lone: bool, waited: Option<Duration>) -> bool {
        let is_better = |waited| self.owed.len() < self.hedge_window.bodies() && 2 * self.queueing <= waited;
        let affordable = !lone || (!self.lone_budget.is_spent() && self.owed.len() < LONE_WINDOW);
        self.round_trip.is_some()
            && affordable
            && self.owed.len() < self.window.bodies()
            && waited.is_none_or(is_better)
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
        let Some(asked_at) = self.owed.remove(root) else {
            self.handle_marker(root);
            return false;
        };
        let took = now.since(asked_at);
        self.answered_at = now;
        self.round_trip = self.round_trip.map(|quickest| quickest.min(took));
        self.queueing = took.saturating_sub(self.round_trip.unwrap_or(took));
        // Cap what one slow answer adds, so that a stall is forgiven within seconds.
        self.latency = (3 * self.latency + took.min(self.round_trip.unwrap_or(took) + MAX_ROUND_TRIP)) / 4;
        self.overdue.take_if(|overdue| overdue == root);
        true
    }

    /// Notes whether a body that it was asked for was still wanted when it came. One that came promptly shows no congestion even
    /// if it was not, since a liar can hold a body back until another has been asked for it.
    pub(super) fn handle_body(&mut self, is_useful: bool) {
        if is_useful || self.queueing > MAX_ROUND_TRIP {
            self.window.handle_answer(is_useful);
            self.hedge_window.handle_answer(is_useful);
        }
    }

    /// If `root` is a marker's, forgets the requests that the source has dropped.
    fn handle_marker(&mut self, root: &BundleRoot) {
        let Some(Ok(time)) = root.0.strip_prefix(&MARKER_PREFIX).map(<[u8; 8]>::try_from) else { return };
        let owed = self.owed.len();
        self.owed.retain(|_, asked_at| asked_at.0 >= u64::from_be_bytes(time));
        if self.owed.len() < owed {
            self.overdue.take_if(|overdue| !self.owed.contains_key(overdue));
            self.penalize();
        }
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
        self.queueing -= self.queueing / 32;
        let is_late = |at: &Timestamp| now.since(*at) >= REQUEST_TIMEOUT;
        if is_late(&self.marked_at) && self.owed.values().any(is_late) {
            let mut marker = [0; 32];
            marker[MARKER_PREFIX.len()..].copy_from_slice(&now.0.to_be_bytes());
            self.unsent.push((Sequence(u64::MAX), BundleRoot(marker)));
            self.marked_at = now;
            self.penalize();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many bodies a source may owe after a hundred answers that each took so long, and came after another's.
    fn window_after_wasted_answers(took: Duration) -> usize {
        let (mut source, now) = (Source::new(Peer::Validator(ValidatorIndex(0)), 0), Timestamp::ZERO);
        source.set_link(Some(Duration::from_millis(80)));
        for root in (1..=100).map(|byte| BundleRoot([byte; 32])) {
            source.ask(Sequence(0), root, now);
            assert!(source.answered(&root, now + took));
            source.handle_body(false);
        }
        source.window.bodies()
    }

    #[test]
    fn a_liar_that_wins_every_race_does_not_close_the_window_of_a_prompt_source() {
        assert_eq!(window_after_wasted_answers(Duration::from_millis(100)), WINDOW);
        assert_eq!(window_after_wasted_answers(REQUEST_TIMEOUT), 1);
    }
}
