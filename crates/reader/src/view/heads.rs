//! Heads, the horizon, and the past-perfect point.
//!
//! A head stands in for a missing vote: "any vote still to come is no earlier than this". That is true only
//! if the reader cannot have missed the vote. An honest validator stamps a payment at most 30 s before its
//! `issued_at`, so for payments above the horizon it is enough to know the log from more than 30 s before the
//! horizon. Any other head counts as zero.

use std::time::Duration;

use tallyline_protocol::{MAX_ISSUED_AHEAD, Quorum, SealHeader, Sequence, Timestamp, ValidatorIndex};

use super::report::Report;
use crate::Event;

/// A head that a hole made useless comes back into use once that costs no horizon more recent than this.
const HOLE_AGE: Duration = Duration::from_secs(60);
/// Or sooner, at whatever cost, once holes have held back the past-perfect point for this long.
const STALL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Heads {
    quorum: Quorum,
    logs: Vec<Log>,
    horizon: Timestamp,
    stated_horizon: Timestamp,
    /// The past-perfect point that the heads gave at the last refresh.
    reachable: Timestamp,
    reported: Timestamp,
    clock: Timestamp,
    /// The clock when holes began to hold back the past-perfect point, if they still do.
    stalled_since: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Log {
    head: Timestamp,
    next: Sequence,
    /// Votes up to this time may have been missed.
    hole: Option<Timestamp>,
    /// When the first record taken was made, if it was not the log's first and the user is still to be told.
    late_start: Option<Timestamp>,
    /// The same, if it was not above the horizon, and so the user was told nothing.
    untold_start: Option<Timestamp>,
}

impl Log {
    /// The lowest horizon above which the head can be used.
    fn usable_from(&self) -> Timestamp {
        self.hole.map_or(Timestamp::ZERO, |hole| hole + MAX_ISSUED_AHEAD + Duration::from_micros(1))
    }
}

impl Heads {
    pub(super) fn new(quorum: Quorum, horizon: Timestamp) -> Self {
        let (logs, zero) = (vec![Log::default(); quorum.validators()], Timestamp::ZERO);
        Self {
            quorum,
            logs,
            horizon,
            stated_horizon: zero,
            reachable: zero,
            reported: zero,
            clock: zero,
            stalled_since: None,
        }
    }

    pub(super) fn handle_seal(&mut self, header: &SealHeader, report: &mut Report) {
        let Log { head, next, .. } = self.logs[header.validator.as_usize()];
        if header.sequence != next {
            self.note_hole(header.validator, header.timestamp);
            if next == Sequence(0) {
                self.logs[header.validator.as_usize()].late_start = Some(header.timestamp);
            } else {
                report.push(Event::Skipped(header.validator, head..header.timestamp));
            }
        }
        let log = &mut self.logs[header.validator.as_usize()];
        // Only a liar's time goes back, and a liar's head may be anything.
        (log.head, log.next) = (log.head.max(header.timestamp), header.sequence.next());
    }

    /// Notes that votes which `validator` made up to `until` may be unknown.
    pub(super) fn note_hole(&mut self, validator: ValidatorIndex, until: Timestamp) {
        let hole = &mut self.logs[validator.as_usize()].hole;
        *hole = Some(until).max(*hole);
    }

    /// Works out what follows from the heads as they now are.
    pub(super) fn refresh(&mut self) {
        self.clock = self.honest_high(|log| log.head);
        // With more than β heads unusable, the past-perfect point could not move. Liars cannot force this.
        self.raise_horizon(self.honest_high(Log::usable_from));
        let aged = self.logs.iter().map(Log::usable_from).filter(|&from| from <= self.clock - HOLE_AGE);
        self.raise_horizon(aged.max().unwrap_or_default());
        self.end_stall();
        // A point once reached stays true: it speaks of payments that were unseen then, and they still are.
        self.reachable = self.reachable.max(self.quorum.past_perfect(&self.usable(self.horizon)));
    }

    /// One honest log with a hole is enough to stop the past-perfect point, if β others lie. Liars cannot cause
    /// such a stall alone, and a hole that they date in the future is not waited for.
    fn end_stall(&mut self) {
        let past = self.logs.iter().filter(|log| log.hole.is_some_and(|hole| hole <= self.clock));
        let horizon = past.map(Log::usable_from).fold(self.horizon, Ord::max);
        let point = |horizon| self.quorum.past_perfect(&self.usable(horizon));
        let is_stalled = horizon > self.horizon && point(horizon) > point(self.horizon) + STALL;
        self.stalled_since = is_stalled.then(|| self.stalled_since.unwrap_or(self.clock));
        if self.stalled_since.is_some_and(|since| self.clock.since(since) >= STALL) {
            self.raise_horizon(horizon);
        }
    }

    /// Raising the horizon is always safe: it only promises less.
    pub(super) fn raise_horizon(&mut self, to: Timestamp) {
        self.horizon = self.horizon.max(to);
    }

    pub(super) fn state_horizon(&mut self, report: &mut Report) {
        if std::mem::replace(&mut self.stated_horizon, self.horizon) < self.horizon {
            report.push(Event::Horizon(self.horizon));
        }
    }

    /// The horizon says where a reader began, but up to β logs may have begun later than that, and for them it has
    /// to be said apart. Which they are is known once enough logs have begun to give a past-perfect point.
    pub(super) fn report_late_starts(&mut self, report: &mut Report) {
        if self.reachable == Timestamp::ZERO {
            return;
        }
        for (validator, log) in (0..).map(ValidatorIndex).zip(&mut self.logs) {
            match log.late_start.take() {
                Some(start) if start > self.horizon => {
                    report.push(Event::Skipped(validator, self.horizon..start))
                }
                Some(start) => log.untold_start = Some(start),
                None => {}
            }
        }
    }

    /// Whether a vote for a payment issued then may lie before the start of a log that was never reported as skipped.
    pub(super) fn may_hide(&self, validator: usize, issued_at: Timestamp) -> bool {
        self.logs[validator].untold_start.is_some_and(|start| issued_at <= start + MAX_ISSUED_AHEAD)
    }

    /// Reports the past-perfect point, or `limit` if that is lower.
    pub(super) fn report_past_perfect(&mut self, limit: Option<Timestamp>, report: &mut Report) {
        let point = limit.map_or(self.reachable, |limit| limit.min(self.reachable));
        if point > self.reported {
            self.reported = point;
            report.push(Event::PastPerfect(point));
        }
    }

    /// The heads for a payment issued above `horizon`.
    pub(super) fn usable(&self, horizon: Timestamp) -> Vec<Timestamp> {
        let head = |log: &Log| {
            // `usable_from` saturates, so the greatest horizon proves nothing.
            let known = log.usable_from() <= horizon.min(Timestamp(u64::MAX - 1));
            if known { log.head } else { Timestamp::ZERO }
        };
        self.logs.iter().map(head).collect()
    }

    pub(super) fn horizon(&self) -> Timestamp {
        self.horizon
    }

    pub(super) fn reachable(&self) -> Timestamp {
        self.reachable
    }

    pub(super) fn reported(&self) -> Timestamp {
        self.reported
    }

    /// A time that some honest validator has reached.
    pub(super) fn clock(&self) -> Timestamp {
        self.clock
    }

    /// The greatest value that β + 1 logs reach, and so at least one honest one.
    fn honest_high(&self, value: impl Fn(&Log) -> Timestamp) -> Timestamp {
        let mut values: Vec<_> = self.logs.iter().map(value).collect();
        *values.select_nth_unstable(self.logs.len() - 1 - self.quorum.byzantine()).1
    }
}
