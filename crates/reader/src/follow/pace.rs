//! How far ahead, and how fast, each log is read. The logs that a quorum needs set both.
//!
//! While the reader is behind, the logs are read in step. Otherwise the quickest validator's whole history would arrive
//! first, and the consumer would have to keep all of it pending.
//!
//! Bodies are asked for further ahead than records are taken. A source that has been quick can still hold back any one body
//! until another source is asked, so the reader must get through much more of the logs in one step than that wait takes.
//!
//! A log that a quorum can do without may have a backlog too, or be a flood. In each turn it gets what the needed logs
//! took, and a little more. That little is counted by the turn and not by the second. A reader with time to spare takes
//! hundreds of turns a second and soon reads the backlog; a busy one takes few, and leaves it for later. Archives keep
//! all that they read, so in bytes that little is bounded by the second too.

use std::cmp::Reverse;
use std::time::Duration;

use tallyline_protocol::{Quorum, Timestamp};

use super::bodies::Bodies;
use super::chain::Chain;
use super::sources::SLOW_ANSWER;
use crate::timing::MAX_ROUND_TRIP;

/// What all logs together may add to a turn, in records. That is about a millisecond of deciding.
const EXTRA_PER_TURN: usize = 300;
/// A log may save up this many turns' extra, so that a short stall of its link is made up at once.
const SAVED_TURNS: isize = 32;
/// How far bodies are asked for beyond the records that may be taken.
const LOOKAHEAD: Duration = SLOW_ANSWER.saturating_mul(4);

#[derive(Debug)]
pub(super) struct Pace {
    quorum: Quorum,
    /// See [`crate::Follower::set_waits_for_quorum`].
    pub(super) waits_for_quorum: bool,
    /// How far the logs that a quorum needs have been read, if they have a backlog.
    pub(super) backlog_at: Option<Timestamp>,
    /// No record made later than this is taken for now.
    pub(super) until: Timestamp,
}

impl Pace {
    pub(super) fn new(quorum: Quorum) -> Self {
        Self { quorum, waits_for_quorum: false, backlog_at: Some(Timestamp::ZERO), until: Timestamp::ZERO }
    }

    /// Finds the point that a quorum of logs has reached, or all that are moving if they are fewer.
    pub(super) fn update(&mut self, chains: &[Chain], now: Timestamp) {
        let slowest = |positions| self.worst_needed(positions).unwrap_or(Timestamp(u64::MAX));
        let positions = || chains.iter().map(|chain| (chain, chain.position(self.until, now)));
        let moving = slowest(positions().filter_map(|(_, position)| position).collect());
        let all =
            || slowest(positions().map(|(chain, position)| position.unwrap_or(chain.reached())).collect());
        // Logs are read a little beyond it, since they do not all stamp a bundle at the same time.
        self.until = if self.waits_for_quorum { all() } else { moving } + 2 * MAX_ROUND_TRIP;
        self.backlog_at = (moving < Timestamp(u64::MAX)).then_some(moving);
    }

    /// No body is asked for on behalf of a record made later than this.
    pub(super) fn fetch_until(&self) -> Timestamp {
        if self.waits_for_quorum { self.until } else { self.until + LOOKAHEAD }
    }

    /// Gives every log its credit for the next turn. If a quorum needs logs that have a backlog, that grows with each turn.
    pub(super) fn end_turn(&self, chains: &mut [Chain], now: Timestamp) {
        let moving =
            chains.iter().filter(|chain| chain.spent > 0 || chain.position(self.until, now).is_some());
        let most = |spent: fn(&Chain) -> usize| {
            self.worst_needed(moving.clone().map(|chain| Reverse(spent(chain))).collect())
                .unwrap_or_default()
                .0
        };
        let (needed, needed_bytes) =
            (most(|chain| chain.spent as usize) as isize, most(|chain| chain.spent_bytes));
        for chain in chains {
            let balance = chain.credit - chain.spent + needed + self.extra();
            (chain.credit, chain.spent) = (balance.min(needed + self.most_saved()), 0);
            chain.byte_budget.advance(now);
            chain.byte_budget.refund(needed_bytes);
            chain.spent_bytes = 0;
        }
    }

    /// The credit with which a log begins.
    pub(super) fn most_saved(&self) -> isize {
        SAVED_TURNS * self.extra()
    }

    /// How many of the logs that have overspent on lone bundles would make a quorum with those that are moving. In an outage not even all would.
    pub(super) fn needed_debtors(&self, chains: &[Chain], bodies: &Bodies, now: Timestamp) -> Option<usize> {
        let in_debt = |chain: &&Chain| bodies.sources.is_in_debt(chain.validator);
        let moves = |chain: &&Chain| !in_debt(chain) && chain.position(self.until, now).is_some();
        let (moving, debtors) = (chains.iter().filter(moves).count(), chains.iter().filter(in_debt).count());
        Some(self.quorum.size().saturating_sub(moving)).filter(|&needed| needed <= debtors)
    }

    fn extra(&self) -> isize {
        EXTRA_PER_TURN.div_ceil(self.quorum.validators()) as isize
    }

    /// The least of the greatest α values, one for each log. Up to n − α validators therefore have no say.
    fn worst_needed<T: Copy + Ord>(&self, mut values: Vec<T>) -> Option<T> {
        let spare = values.len().saturating_sub(self.quorum.size());
        (!values.is_empty()).then(|| *values.select_nth_unstable(spare).1)
    }
}
