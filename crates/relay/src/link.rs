//! One validator's link: what is unanswered on it, and how long one more bundle would take.
//!
//! That forecast rests on answers alone. It has two parts: the path, which is what a bundle takes when none is ahead of it,
//! and the pace at which the validator has lately worked through its queue.
//!
//! It cannot see other gateways' bundles, which share the validator's line, disk and witness. So a validator that has been behind has room only
//! if its last answer was prompt too. Otherwise each gateway would refill the queue that the others had let drain.
//!
//! Whether it is behind is judged as CoDel judges a queue, by the least delay and not the greatest. A machine that stutters
//! is prompt between its stalls, and sparing it would only cost the quorum a vote that was about to come.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::{BundleRoot, Timestamp};

use crate::timing::{LATE, OUTAGE, PROBE, ROUND, SLACK};
use crate::window::WIDEST;

/// About as many bundles as a spared validator has unanswered.
const FEW_AHEAD: usize = 3;

#[derive(Clone, Copy, Debug)]
struct Sent {
    bundle: BundleRoot,
    at: Timestamp,
    cost: usize,
    payments: usize,
    is_stale: bool,
    /// How many were unanswered when it left, and how long it was expected to take.
    ahead: usize,
    forecast: Duration,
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
    /// When the first bundle left that was not prompt, unless one has been since.
    late_since: Option<Timestamp>,
    /// When anything last passed, either way.
    quiet_since: Timestamp,
    /// Since when it has owed an answer and given none. Sending a bundle again does not move this.
    owes_since: Option<Timestamp>,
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
            late_since: None,
            quiet_since: now,
            owes_since: None,
        }
    }

    /// How long a bundle that left now would take, or `None` if it would exceed the validator's allotment.
    pub fn forecast(&self, now: Timestamp) -> Option<Duration> {
        let queue = self.busy.mul_f64(self.load as f64 / self.served.max(1) as f64);
        let silence = self.unanswered.front().map_or(Duration::ZERO, |oldest| self.busy_with(oldest, now));
        (self.load < WIDEST).then_some(queue.max(self.path) + silence)
    }

    /// The time that the last bundle took, or the age of the oldest if that is more.
    pub fn delay(&self, now: Timestamp) -> Duration {
        self.unanswered.front().map_or(self.took, |oldest| now.since(oldest.at).max(self.took))
    }

    /// Whether one more bundle would queue no longer than `slack`, or a probe is due. An empty link has room, since nothing else would show that.
    ///
    /// A validator could swallow its queue and never be tried again. So a quiet link has room for one more bundle, at intervals
    /// that double from [`LATE`] up to [`PROBE`]. If there is no new one by then, the newest is sent again.
    pub fn has_room(&self, now: Timestamp, slack: Duration) -> bool {
        let waited = self.unanswered.front().map_or(LATE, |oldest| self.quiet_since.since(oldest.at));
        let probe_at = self.quiet_since + waited.clamp(LATE, PROBE);
        let undrained = self.took.saturating_sub(now.since(self.answered_at));
        self.forecast(now).is_some_and(|forecast| {
            forecast.max(undrained) <= self.path + slack || self.unanswered.is_empty() || now >= probe_at
        })
    }

    /// Whether it answers, and owes for fewer payments than this. If it is late with so few, sparing it would not make it quicker.
    pub fn owes_less_than(&self, now: Timestamp, payments: usize) -> bool {
        let owed = || self.unanswered.iter().map(|sent| sent.payments).sum::<usize>();
        self.load < WIDEST && !self.is_stalled(now) && owed() < payments
    }

    /// Whether one more stale bundle may leave. One always may, so that they drain. More need room, of which a new link knows nothing,
    /// and must delay no new bundle.
    pub fn has_room_for_stale(&self, now: Timestamp) -> bool {
        let stale = self.unanswered.iter().filter(|sent| sent.is_stale).count();
        let is_harmless = stale == self.unanswered.len() || self.delay(now) < ROUND;
        stale == 0 && self.load < WIDEST || self.served > 0 && is_harmless && self.has_room(now, SLACK / 2)
    }

    /// Whether it has given no prompt answer for longer than a stutter explains.
    pub fn is_behind(&self, now: Timestamp) -> bool {
        let since = self.unanswered.front().map(|oldest| self.late_since.unwrap_or(oldest.at));
        since.is_some_and(|since| now.since(since) > self.path + LATE)
    }

    /// Whether it has been silent for longer than a stutter.
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        self.unanswered.front().is_some_and(|oldest| self.busy_with(oldest, now) > LATE)
    }

    /// Whether it has been silent for longer than a stall.
    pub fn is_down(&self, now: Timestamp) -> bool {
        self.unanswered.front().is_some_and(|oldest| self.busy_with(oldest, now) > OUTAGE)
    }

    /// Whether it has answered nothing for longer than a stall, however often it was probed.
    pub fn is_silent(&self, now: Timestamp) -> bool {
        self.owes_since.is_some_and(|since| now.since(since) > OUTAGE)
    }

    pub fn handle_sent(
        &mut self,
        now: Timestamp,
        bundle: BundleRoot,
        (cost, payments): (usize, usize),
        is_stale: bool,
    ) {
        let (ahead, forecast) = (self.unanswered.len(), self.forecast(now).unwrap_or(LATE));
        self.unanswered.push_back(Sent { bundle, at: now, cost, payments, is_stale, ahead, forecast });
        self.load += cost;
        self.owes_since.get_or_insert(now);
        self.quiet_since = now;
    }

    /// Learns from an answer, and returns when its bundle left.
    pub fn handle_answered(&mut self, now: Timestamp, bundle: BundleRoot) -> Option<Timestamp> {
        self.owes_since = self.unanswered.iter().any(|sent| sent.bundle != bundle).then_some(now);
        let sent = self.remove(self.unanswered.iter().position(|sent| sent.bundle == bundle)?)?;
        let took = now.since(sent.at);
        // Only a bundle with no queue ahead of it measures the path. Sparing a validator empties its link, and so shows whether
        // the validator is slow or only far away. A slow disk answers in bursts, so its link may never be quite empty. It shows
        // as a leap that no queue explains.
        let shows_path = sent.ahead == 0 || (sent.ahead <= FEW_AHEAD && took > 2 * sent.forecast + SLACK);
        self.path = took.min(if shows_path { (3 * self.path + took) / 4 } else { self.path });
        self.late_since = (took > self.path + SLACK).then(|| self.late_since.unwrap_or(sent.at));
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
        let newest = self.unanswered.len().checked_sub(1).filter(|_| now >= self.quiet_since + PROBE)?;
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
