//! The congestion window: how many payments may await a quorum at once. It is the network's only reaction to load.
//!
//! It rests on answers alone, so it finds a bottleneck wherever that is, and nobody can claim room that it does not have.
//!
//! A bundle that left with `n` payments unanswered and came back after `t` shows a rate of at least `n / t` (Little's law).
//! The window is what the best such rate delivers before a bundle is late. A stall says nothing about the rate, and makes
//! late all that are out. So only a bundle that left after those began to return, and is late too, cuts the window, to a
//! little less than it has shown. Under any overload the delay settles near [`LATE`], with the bottleneck never idle. Until
//! something is late the window is wide open, and a burst leaves at once.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::wire::LISTED_CREDIT;
use tallyline_protocol::{BundleRoot, Timestamp};

/// When a bundle is late. It is well above a round trip on a noisy day, and well below the 600 ms after which wallets
/// send a second copy.
pub(crate) const LATE: Duration = Duration::from_millis(350);

/// What tells a stall from a lasting change. A finished bundle is kept this long for those that skipped it. A window with
/// no sign of a queue for this long opens again, and one that has been cut for this long to no effect concludes that the
/// delay is not a queue.
pub(crate) const MEMORY: Duration = Duration::from_secs(2);

/// In payments. One more bundle still fits in a validator's credit, so validators never stop reading a relay's link.
pub(crate) const WIDEST: usize = LISTED_CREDIT - tallyline_protocol::MAX_BUNDLE_PAYMENTS;

/// The backlog's part of the window. It keeps the delay near 200 ms while a backlog drains, so that a hiccup does not
/// make a bundle late and have new payments shed.
const BACKLOG_PERCENT: usize = 50;

/// One bundle's departure.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sent {
    pub bundle: BundleRoot,
    pub at: Timestamp,
    cost: usize,
    /// The cost of all that was unanswered then, itself included.
    load: usize,
}

#[derive(Debug)]
pub(crate) struct Window {
    /// Oldest first.
    unanswered: VecDeque<Sent>,
    load: usize,
    /// What the path has shown that it can carry. It binds the backlog always, and the rest until `limited_until`.
    limit: usize,
    limited_until: Timestamp,
    /// The first late bundle's return, unless one has since been clearly prompt.
    late_since: Option<Timestamp>,
    /// The highest load of a late bundle that left after that.
    fullest: usize,
    /// [`LATE`], or twice the delay of a path that is slow even when it is empty. The first bundle shows which.
    late: Duration,
    /// When the newest bundle that has been timed left. An older one was held up by something of its own.
    timed_up_to: Timestamp,
}

impl Window {
    pub fn new() -> Self {
        Self {
            unanswered: VecDeque::new(),
            load: 0,
            limit: 1,
            limited_until: Timestamp::ZERO,
            late_since: None,
            fullest: 0,
            late: 2 * LATE,
            timed_up_to: Timestamp::ZERO,
        }
    }

    /// How many payments may be unanswered.
    pub fn size(&self, now: Timestamp) -> usize {
        if now < self.limited_until || self.stalled_for(now).is_some() { self.limit } else { WIDEST }
    }

    /// What each unanswered bundle costs.
    pub fn costs(&self) -> impl ExactSizeIterator<Item = usize> {
        self.unanswered.iter().map(|sent| sent.cost)
    }

    /// How many more payments may leave. It is never zero while nothing is unanswered.
    pub fn room(&self, now: Timestamp) -> usize {
        self.size(now).saturating_sub(self.load)
    }

    /// The same for the backlog, which is in no hurry and gets no benefit of the doubt.
    pub fn room_for_backlog(&self) -> usize {
        (self.limit * BACKLOG_PERCENT).div_ceil(100).saturating_sub(self.load)
    }

    /// How long this many payments take, at the rate that the window allows.
    pub fn time_for(&self, now: Timestamp, payments: usize) -> Duration {
        self.late.mul_f64(payments as f64 / self.size(now) as f64)
    }

    /// How long the oldest bundle has been out, if it is late.
    pub fn stalled_for(&self, now: Timestamp) -> Option<Duration> {
        let overtaken = self.unanswered.partition_point(|sent| sent.at < self.timed_up_to);
        self.unanswered.get(overtaken).map(|oldest| now.since(oldest.at)).filter(|&age| age > self.late)
    }

    pub fn handle_sent(&mut self, now: Timestamp, bundle: BundleRoot, cost: usize) -> Sent {
        self.load += cost;
        let sent = Sent { bundle, at: now, cost, load: self.load };
        self.unanswered.push_back(sent);
        sent
    }

    /// Frees a bundle's room.
    pub fn handle_answered(&mut self, bundle: BundleRoot) -> Option<Sent> {
        let sent = self.unanswered.remove(self.unanswered.iter().position(|sent| sent.bundle == bundle)?)?;
        self.load -= sent.cost;
        Some(sent)
    }

    /// Learns from the time that a bundle has taken.
    pub fn handle_timed(&mut self, now: Timestamp, sent: Sent) {
        if sent.at < self.timed_up_to {
            return;
        }
        self.timed_up_to = sent.at;
        let took = now.since(sent.at);
        self.late = self.late.min(2 * took).max(LATE);
        let shown = sent.load as u128 * self.late.as_micros() / took.as_micros().max(1);
        let shown = shown.clamp(1, WIDEST as u128) as usize;
        self.limit = self.limit.max(shown);
        if took > if now < self.limited_until { self.late / 2 } else { self.late } {
            self.limited_until = now + MEMORY;
        }
        if took < self.late * 85 / 100 {
            (self.late_since, self.fullest) = (None, 0);
        } else if took > self.late && sent.at >= *self.late_since.get_or_insert(now) {
            self.fullest = self.fullest.max(sent.load);
            // A real queue holds the load steady. If that has dwindled and bundles are no quicker, the path is slow.
            let has_dwindled = sent.load <= (self.fullest / 2).max(2 * sent.cost);
            if has_dwindled && self.late_since.is_some_and(|since| sent.at > since + MEMORY) {
                // The cuts are undone, roughly. Opening wide would make a queue, which would pass for a still slower path.
                (self.late, self.limit) = (2 * took, WIDEST.min(4 * self.limit));
            } else {
                // The margin lets a real queue show that it is clearly prompt again. It is reached by keeping back half of
                // each answer's room, since a window that closed meanwhile would shed even the most modest client.
                self.limit = (self.load + sent.cost / 2).clamp((shown * 4).div_ceil(5), shown);
            }
        }
    }
}

#[cfg(test)]
mod tests;
