//! How many copies of the backlog may be under way at once.
//!
//! A gateway serves new payments first, but they share the link with the backlog, and then the courier's own processors, which
//! the gateway cannot see. So the backlog has a congestion window, timed from a copy's departure to its verified receipt.
//!
//! A payment that found no room rests for seconds. Every proof since the last such refusal shows that there is room again, and ends one rest.

use std::collections::VecDeque;

use foldhash::HashMap;
use tallyline_protocol::{PaymentId, Timestamp};

use crate::retry::{FIRST_DEADLINE, PROMISED};

/// The window never closes further than this, so the backlog drains on any path.
const NARROWEST: f64 = 512.0;

#[derive(Debug)]
pub(crate) struct BacklogWindow {
    size: f64,
    /// When each copy that counts left.
    open: HashMap<PaymentId, Timestamp>,
    /// The same, oldest first, among some that no longer count.
    departures: VecDeque<(Timestamp, PaymentId)>,
    /// When a copy of any kind was last proved before a second one was due.
    prompt_at: Timestamp,
    /// How many rests may end early.
    pub wakings: usize,
}

impl BacklogWindow {
    pub fn new() -> Self {
        Self {
            size: NARROWEST,
            open: HashMap::default(),
            departures: VecDeque::new(),
            prompt_at: Timestamp::ZERO,
            wakings: 0,
        }
    }

    /// When there will be room, if there is none now. A copy counts for a second at most, since a liar may keep it for ever.
    pub fn full_until(&self) -> Option<Timestamp> {
        self.departures
            .front()
            .map(|&(at, _)| at + PROMISED)
            .filter(|_| self.open.len() >= self.size as usize)
    }

    pub fn handle_sent(&mut self, now: Timestamp, id: PaymentId) {
        self.open.insert(id, now);
        self.departures.push_back((now, id));
    }

    /// The copy was refused, lost or withdrawn.
    pub fn handle_closed(&mut self, id: PaymentId) {
        self.open.remove(&id);
    }

    /// A copy of any kind that was `sent` then has its proof. In a round trip the window doubles if it is in use, or halves if every
    /// proof is late. While some are prompt, the others were parked or met a stall, and this courier is not the bottleneck.
    pub fn handle_proof(&mut self, now: Timestamp, id: PaymentId, sent: Timestamp) {
        let is_late = now.since(sent) > FIRST_DEADLINE;
        self.prompt_at = if is_late { self.prompt_at } else { now };
        self.wakings += 1;
        if self.open.remove(&id).is_none() {
            return;
        }
        if now.since(self.prompt_at) > FIRST_DEADLINE {
            self.size = NARROWEST.max(self.size - 0.5);
        } else if !is_late && self.open.len() as f64 >= self.size / 2.0 {
            self.size += 1.0;
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some((at, id)) = self.departures.pop_front_if(|(at, _)| *at + PROMISED <= now) {
            if self.open.get(&id) == Some(&at) {
                self.open.remove(&id);
                self.size = NARROWEST.max(self.size - 0.5);
            }
        }
    }
}
