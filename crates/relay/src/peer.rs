//! What a relay knows of one validator: whether it is keeping up, and whether it is to be believed.
//!
//! Bytes written to a socket cannot be taken back, so a lagging validator's queue is kept here instead, as the
//! unfinished bundles that it is owed. A bundle that finishes meanwhile is simply never sent. What a frozen
//! validator finds when it wakes is therefore a fraction of a second of traffic, however long it slept.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::{BundleRoot, Timestamp};

use crate::options::{Options, ms};
use crate::speed::{Speed, Strain};

/// What a relay that carries a quarter of a network's peak sends during the longest stall.
pub(crate) const MAX_UNANSWERED_BYTES: usize = 16 << 20;
const MAX_UNANSWERED_BUNDLES: usize = 4096;
/// A straggler still gets a bundle this often, in case what it has left unanswered was lost.
const PROBE_INTERVAL: Duration = ms(1000);
const BUSY_PAUSE: Duration = ms(50);
const DISTRUST: Duration = ms(30_000);

#[derive(Debug)]
struct Sent {
    root: BundleRoot,
    at: Timestamp,
    bytes: usize,
}

#[derive(Debug)]
pub(crate) struct Peer {
    patience: Duration,
    speed: Speed,
    connected: bool,
    unanswered: VecDeque<Sent>,
    unanswered_bytes: usize,
    busy_until: Option<Timestamp>,
    shedding_until: Timestamp,
    distrusted_until: Timestamp,
    /// Whether some unfinished bundle may not have been sent to it.
    pub owed: bool,
}

impl Peer {
    pub fn new(options: &Options) -> Self {
        Self {
            patience: ms(options.straggler_ms),
            speed: Speed::new(options),
            connected: false,
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            busy_until: None,
            shedding_until: Timestamp::ZERO,
            distrusted_until: Timestamp::ZERO,
            owed: false,
        }
    }

    /// A link has begun or ended, and nothing sent before will be answered.
    pub fn relink(&mut self, connected: bool, options: &Options) {
        *self = Self { connected, owed: true, distrusted_until: self.distrusted_until, ..Self::new(options) };
    }

    /// Whether there is no reason to expect an answer soon.
    pub fn is_away(&self, now: Timestamp) -> bool {
        !self.connected
            || self.unanswered.front().is_some_and(|oldest| now.since(oldest.at) >= PROBE_INTERVAL)
    }

    pub fn is_connected(&self) -> bool {
        self.connected
    }

    /// How long its oldest unanswered bundle has waited.
    pub fn waited(&self, now: Timestamp) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |oldest| now.since(oldest.at))
    }

    pub fn is_overrun(&self, now: Timestamp) -> bool {
        self.speed.is_overrun(now)
    }

    pub fn strain(&self, now: Timestamp) -> Strain {
        match self.unanswered.front() {
            _ if !self.connected || !self.is_trusted(now) => Strain::Stopped,
            Some(oldest) => self.speed.strain(now, oldest.at, self.unanswered_bytes),
            None => Strain::None,
        }
    }

    /// `pace` is when the newest bundle that a quorum has answered was sent. Lag is judged against that, since
    /// when all validators are slow, passing some over helps nobody.
    pub fn takes_new(&self, now: Timestamp, pace: Timestamp) -> bool {
        let (Some(oldest), Some(newest)) = (self.unanswered.front(), self.unanswered.back()) else {
            return self.connected;
        };
        let keeping_up =
            pace.since(oldest.at) < self.patience && self.unanswered_bytes < MAX_UNANSWERED_BYTES;
        keeping_up || now.since(newest.at) >= PROBE_INTERVAL
    }

    pub fn takes_owed(&mut self, now: Timestamp, pace: Timestamp) -> bool {
        self.busy_until.take_if(|until| now >= *until);
        self.owed && self.busy_until.is_none() && self.takes_new(now, pace)
    }

    pub fn sent(&mut self, now: Timestamp, root: BundleRoot, bytes: usize) {
        if self.unanswered.len() == MAX_UNANSWERED_BUNDLES {
            self.unanswered_bytes -= self.unanswered.pop_front().map_or(0, |forgotten| forgotten.bytes);
        }
        self.unanswered.push_back(Sent { root, at: now, bytes });
        self.unanswered_bytes += bytes;
    }

    /// Notes an answer or a rejection. One that has been through the validator's queue, as a fresh vote has, also
    /// shows that bundles sent long before it were lost, and those are returned.
    pub fn heard(&mut self, now: Timestamp, root: BundleRoot, queued: bool) -> Vec<BundleRoot> {
        let position = self.unanswered.iter().position(|sent| sent.root == root);
        let Some(answered) = position.and_then(|position| self.unanswered.remove(position)) else {
            return Vec::new();
        };
        self.unanswered_bytes -= answered.bytes;
        self.speed.note_heard(now);
        if queued {
            self.speed.note_vote(now, answered.at, answered.bytes);
        }
        let mut lost = Vec::new();
        while let Some(sent) =
            self.unanswered.pop_front_if(|sent| queued && answered.at.since(sent.at) > self.patience / 2)
        {
            self.unanswered_bytes -= sent.bytes;
            lost.push(sent.root);
        }
        lost
    }

    /// With no later answer to show a loss, a long silence has to. One bundle is enough to send again, since its
    /// answer will show the rest. It is the newest, because the validator may only be slow: its answer to an
    /// older one would be taken for an answer to the copy, and its whole queue for lost.
    pub fn presume_lost(&mut self, now: Timestamp, pace: Timestamp) -> Option<BundleRoot> {
        let silent = now.since(self.unanswered.back()?.at) >= PROBE_INTERVAL;
        let is_needed = pace.since(self.unanswered.front()?.at) < self.patience;
        let lost = self.unanswered.pop_back_if(|_| silent && is_needed)?;
        self.unanswered_bytes -= lost.bytes;
        Some(lost.root)
    }

    pub fn was_busy(&mut self, now: Timestamp) {
        // Not extended while it runs, or a validator that is often busy would never be sent anything again.
        self.busy_until.get_or_insert(now + BUSY_PAUSE);
        self.shedding_until = now + self.patience;
    }

    /// Whether it has lately said that it is busy.
    pub fn is_shedding(&self, now: Timestamp) -> bool {
        now < self.shedding_until
    }

    /// Links are authenticated, so whoever sends a false signature is a liar, and a quorum needs no liar.
    pub fn distrust(&mut self, now: Timestamp) {
        self.distrusted_until = now + DISTRUST;
    }

    pub fn is_trusted(&self, now: Timestamp) -> bool {
        now >= self.distrusted_until
    }
}
