//! How much may be in flight while the validators are not keeping up.
//!
//! While every bundle finishes within the target delay there is no limit, so a burst after silence leaves at
//! once. Otherwise the limit is what finished during the last such delay. By Little's law that holds the delay
//! near the target at whatever rate the validators can do. If they do nothing, almost nothing is sent, and so
//! few payments have their votes spread over several bundles when they return.
//!
//! A stall is not an overload: the validators that still run can do the work now, and refusing it only brings it
//! back later as retries. So time in which nothing finishes is excused, up to a bound, and the excuse wears off
//! at a pace that the backlog has to match. Validators that are merely too slow earn none.
//!
//! Once so many validators say `Busy` that no quorum is left, the relay is *rationed*. Each drops different bundles,
//! and charges for a small one as for a larger, so what is sent beyond their rate spoils the rest. The limit then
//! holds whether or not anything is late, and what is always allowed shrinks to one bundle, since every relay takes
//! that much. Liars are too few to bring this about.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::options::ms;
use crate::spell::Spell;

/// Always allowed, so that a stalled relay finds out when the stall is over.
const LEAST_PAYMENTS: usize = 512;
/// The same while rationed, and the size of a bundle that then does not wait: twice what validators charge for any.
pub(crate) const RATION_PAYMENTS: usize = 32;
/// How long rationing outlasts the last `Busy`, at first.
const BRIEF_RATION: Duration = ms(400);
/// A bundle that takes this much longer than the quickest is queueing somewhere.
const QUEUEING: Duration = ms(60);
/// Fewer bundles in flight than this are not what makes the queue.
const MANY_FLIGHTS: usize = 3;
/// The quickest time moves this slowly towards longer ones, so that it follows the route and not the queues.
const DRIFT: u32 = 512;
/// How long small bundles gather for longer at first, after one was seen to queue.
const FULLER_FOR: Duration = ms(3000);
/// The limit is spent in this many bundles or more, so that every client's turn comes round before it is shed.
const STEPS: usize = 16;
/// A shorter silence is only the time between two bundles.
const SHORTEST_STALL: Duration = ms(60);
/// An excuse lasts this many times its length, which is enough for validators with a fifth to spare.
const WEAR: u32 = 5;

#[derive(Debug)]
pub(crate) struct Window {
    target: Duration,
    longest_stall: Duration,
    /// How many payments finished at each time, during the last `target`.
    finished: VecDeque<(Timestamp, usize)>,
    total: usize,
    finished_at: Timestamp,
    /// How much of the present delay is due to stalls that have ended.
    excused: Duration,
    limited_until: Timestamp,
    /// About the least time that a quorum takes to answer.
    quickest: Duration,
    fuller: Spell,
    rationed: Spell,
}

impl Window {
    pub fn new(target: Duration, longest_stall: Duration) -> Self {
        Self {
            target,
            longest_stall,
            finished: VecDeque::new(),
            total: 0,
            finished_at: Timestamp::ZERO,
            excused: Duration::ZERO,
            limited_until: Timestamp::ZERO,
            quickest: target,
            fuller: Spell::new(FULLER_FOR),
            rationed: Spell::new(BRIEF_RATION),
        }
    }

    /// Some payments of a bundle that left at `sent_at` have finished.
    pub fn record(&mut self, now: Timestamp, sent_at: Timestamp, payments: usize) {
        self.forget(now);
        self.excused = self.excuse(now, sent_at);
        self.finished_at = now;
        self.finished.push_back((now, payments));
        self.total += payments;
    }

    /// A quorum took this long to answer a bundle.
    pub fn note_answers(&mut self, took: Duration) {
        self.quickest = took.min(self.quickest + took.saturating_sub(self.quickest) / DRIFT);
    }

    /// The validators that have not lately said `Busy` are fewer than a quorum.
    pub fn ration(&mut self, now: Timestamp) {
        self.rationed.renew(now);
    }

    pub fn is_rationed(&self, now: Timestamp) -> bool {
        self.rationed.is_on(now)
    }

    /// Whether small bundles should gather for longer. Validators say `Busy` only after a long wait, and a payment
    /// that they then drop misses its second. So this begins as soon as a bundle is queueing, or is half late.
    pub fn wants_fuller(&mut self, now: Timestamp, oldest: Option<Timestamp>, flights: usize) -> bool {
        let may_be_the_cause = flights >= MANY_FLIGHTS || self.fuller.is_on(now);
        let queueing = if may_be_the_cause { self.quickest + QUEUEING } else { Duration::MAX };
        if oldest.is_some_and(|oldest| now.since(oldest) > queueing.min(self.target / 2)) {
            self.fuller.renew(now);
        }
        self.fuller.is_on(now)
    }

    pub fn is_limited(&self, now: Timestamp) -> bool {
        now < self.limited_until || self.is_rationed(now)
    }

    /// How many payments the next bundle may have, given when the oldest flight left and how many are in flight.
    pub fn room(&mut self, now: Timestamp, oldest: Option<Timestamp>, load: impl FnOnce() -> usize) -> usize {
        self.forget(now);
        let delay = now.since(oldest.unwrap_or(now));
        self.excused = self.excused.min(delay);
        let excuse = self.excuse(now, oldest.unwrap_or(now));
        let is_late = delay > self.target + excuse;
        let is_still_out = now < self.limited_until && oldest.is_some() && self.total == 0;
        if is_late || is_still_out {
            // Lifting the limit at the first good news would let all that waits rush in, and make it late again.
            self.limited_until = now + self.target;
        }
        if self.is_rationed(now) && delay > BRIEF_RATION {
            // One of many relays seldom hears `Busy`, and must not rush in while its bundles still queue.
            self.rationed.prolong(now);
        }
        let limit = match (self.is_rationed(now), now < self.limited_until) {
            (true, _) => RATION_PAYMENTS + self.total,
            (false, true) => LEAST_PAYMENTS + self.total,
            (false, false) => return usize::MAX,
        };
        if load() < limit { RATION_PAYMENTS.max(limit / STEPS) } else { 0 }
    }

    /// How late a bundle that left at `sent_at` may be through stalls, the present one included.
    fn excuse(&self, now: Timestamp, sent_at: Timestamp) -> Duration {
        if now < self.limited_until {
            return Duration::ZERO;
        }
        let silence = now.since(self.finished_at.max(sent_at));
        match silence >= SHORTEST_STALL {
            true => self.longest_stall.min(self.excused + silence),
            false => self.excused.saturating_sub(silence / WEAR),
        }
    }

    fn forget(&mut self, now: Timestamp) {
        while let Some((_, payments)) = self.finished.pop_front_if(|(at, _)| now.since(*at) > self.target) {
            self.total -= payments;
        }
    }
}
