//! The payments that one of an edge's ways has not answered.

use std::collections::VecDeque;

use foldhash::HashMap;
use tallyline_protocol::{PaymentId, Timestamp};

use super::pulse::Pulse;
use crate::intake::Waiting;
use crate::timing::TIMEOUT;

#[derive(Debug, Default)]
pub(super) struct Way {
    pub is_connected: bool,
    /// Whether this way has sent a false proof. If so it is never used again: links are authenticated, so that was no accident.
    pub has_lied: bool,
    pub pulse: Pulse,
    /// The unanswered payments, each with the time at which it left.
    held: HashMap<PaymentId, (Waiting, Timestamp)>,
    /// The same, oldest first, among some that have been answered.
    departures: VecDeque<(Timestamp, PaymentId)>,
}

impl Way {
    pub fn is_usable(&self) -> bool {
        self.is_connected && !self.has_lied && !self.pulse.has_stopped
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn holds(&self, id: &PaymentId) -> bool {
        self.held.contains_key(id)
    }

    pub fn hold(&mut self, now: Timestamp, copy: Waiting) {
        self.held.insert(copy.id, (copy, now));
        self.departures.push_back((now, copy.id));
    }

    pub fn take(&mut self, id: &PaymentId) -> Option<(Waiting, Timestamp)> {
        self.held.remove(id)
    }

    /// Oldest first.
    pub fn take_all(&mut self) -> Vec<Waiting> {
        self.departures.drain(..).filter_map(|(_, id)| Some(self.held.remove(&id)?.0)).collect()
    }

    /// Takes those whose answers are no longer waited for.
    pub fn expire(&mut self, now: Timestamp) -> Vec<Waiting> {
        let mut expired = Vec::new();
        while let Some(&(sent, id)) = self.departures.front() {
            if self.held.get(&id).is_some_and(|&(_, newest)| newest == sent) {
                if now.since(sent) < TIMEOUT {
                    break;
                }
                expired.extend(self.held.remove(&id).map(|(copy, _)| copy));
            }
            self.departures.pop_front();
        }
        expired
    }
}
