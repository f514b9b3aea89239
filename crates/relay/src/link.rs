//! One validator's link: what is unanswered on it, and how long one more bundle would take.
//!
//! That forecast rests on answers alone. It has two parts: the path, which is what a bundle takes when none is ahead of it,
//! and the pace at which the validator has lately worked through its queue.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::{BundleRoot, Timestamp};

use crate::window::{LATE, MEMORY, WIDEST};

/// The queue that is allowed to a validator which the quorum can do without. The quorum inherits it when it comes to
/// need that validator. It binds only once a bundle has waited twice as long, so noise and bursts spare nobody.
pub(crate) const SLACK: Duration = Duration::from_millis(50);

/// A validator could swallow its queue and never be tried again. So a link that is quiet for [`LATE`] has room for one
/// more bundle, and if there is none for this long, the newest is sent again.
const RESEND_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Sent {
    bundle: BundleRoot,
    at: Timestamp,
    cost: usize,
    was_alone: bool,
}

#[derive(Debug)]
pub(crate) struct Link {
    /// Oldest first.
    unanswered: VecDeque<Sent>,
    load: usize,
    path: Duration,
    /// The pace: it was busy for this long over so many payments. Both fade with each answer.
    busy: Duration,
    served: usize,
    /// The last answer: when it came, and how long it took.
    answered_at: Timestamp,
    took: Duration,
    limited_until: Timestamp,
    /// When anything last passed, either way.
    quiet_since: Timestamp,
}

impl Link {
    pub fn new(now: Timestamp) -> Self {
        Self {
            unanswered: VecDeque::new(),
            load: 0,
            path: LATE,
            busy: Duration::ZERO,
            served: 0,
            answered_at: now,
            took: Duration::ZERO,
            limited_until: Timestamp::ZERO,
            quiet_since: now,
        }
    }

    /// How long a bundle that left now would take, or `None` if it would exceed the validator's credit.
    pub fn forecast(&self, now: Timestamp) -> Option<Duration> {
        let queue = self.busy.mul_f64(self.load as f64 / self.served.max(1) as f64);
        let silence = self.unanswered.front().map_or(Duration::ZERO, |oldest| self.busy_with(oldest, now));
        (self.load < WIDEST).then_some(queue.max(self.path) + silence)
    }

    /// The time that the last bundle took, or the age of the oldest if that is more.
    pub fn delay(&self, now: Timestamp) -> Duration {
        self.unanswered.front().map_or(self.took, |oldest| now.since(oldest.at).max(self.took))
    }

    /// Whether to send it a bundle that the quorum does not need of it, if its queue may be as long as `slack`.
    pub fn has_room(&self, now: Timestamp, slack: Duration) -> bool {
        let is_limited = now < self.limited_until || self.is_overdue(now);
        let fits = |forecast| !is_limited || forecast <= self.path + slack || now >= self.quiet_since + LATE;
        self.forecast(now).is_some_and(fits)
    }

    /// Whether its oldest bundle should have been answered by now.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        self.unanswered.front().is_some_and(|oldest| now.since(oldest.at) > self.path + 2 * SLACK)
    }

    /// Whether it has been silent for longer than a stall.
    pub fn is_down(&self, now: Timestamp) -> bool {
        self.unanswered.front().is_some_and(|oldest| self.busy_with(oldest, now) > MEMORY)
    }

    pub fn handle_sent(&mut self, now: Timestamp, bundle: BundleRoot, cost: usize) {
        self.unanswered.push_back(Sent { bundle, at: now, cost, was_alone: self.load == 0 });
        self.load += cost;
        self.quiet_since = now;
    }

    /// Learns from an answer, and returns when its bundle left.
    pub fn handle_answered(&mut self, now: Timestamp, bundle: BundleRoot) -> Option<Timestamp> {
        let sent = self.remove(self.unanswered.iter().position(|sent| sent.bundle == bundle)?)?;
        let took = now.since(sent.at);
        // Sparing empties the link, and so shows whether the validator is slow or only far away.
        self.path = took.min(if sent.was_alone { (3 * self.path + took) / 4 } else { self.path });
        if took > self.path + if now < self.limited_until { SLACK / 2 } else { 2 * SLACK } {
            self.limited_until = now + MEMORY;
        }
        self.busy = self.busy * 7 / 8 + self.busy_with(&sent, now);
        self.served = self.served * 7 / 8 + sent.cost;
        (self.answered_at, self.took, self.quiet_since) = (now, took, now);
        Some(sent.at)
    }

    /// Gives up on the oldest bundle if it left before `cutoff`.
    pub fn poll_lost(&mut self, cutoff: Timestamp) -> Option<BundleRoot> {
        self.unanswered.front().filter(|oldest| oldest.at < cutoff)?;
        self.remove(0).map(|sent| sent.bundle)
    }

    /// Gives up on the newest bundle if it is time to send that again.
    pub fn poll_probe(&mut self, now: Timestamp) -> Option<BundleRoot> {
        let newest =
            self.unanswered.len().checked_sub(1).filter(|_| now >= self.quiet_since + RESEND_AFTER)?;
        self.remove(newest).map(|sent| sent.bundle)
    }

    /// How long the validator has had this bundle to itself.
    fn busy_with(&self, sent: &Sent, now: Timestamp) -> Duration {
        now.since(self.answered_at.max(sent.at + self.path))
    }

    fn remove(&mut self, position: usize) -> Option<Sent> {
        self.unanswered.remove(position).inspect(|sent| self.load -= sent.cost)
    }
}
