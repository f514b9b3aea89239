//! The stuck payments that archives are asked to prove dead.
//!
//! A payment can die of votes that this reader will never count: yeses for a rival that was stamped before its start, or that it
//! has forgotten, and votes that a liar has kept out of its log. Every review of a stuck payment offers it here again, so a
//! question may be dropped.

use std::collections::VecDeque;

use foldhash::HashSet;
use tallyline_protocol::{PaymentId, Timestamp};

use crate::timing::CONFIRMATION_DEADLINE;

/// An archive searches for each one's rivals, which for so many takes about a hundredth of the time between two questions.
const IDS_PER_QUESTION: usize = 256;
const MAX_QUEUED: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct Inquests {
    queue: VecDeque<PaymentId>,
    queued: HashSet<PaymentId>,
    /// The last question, and whether it is to be put again.
    asked: Vec<PaymentId>,
    goes_on: bool,
    ask_at: Timestamp,
}

impl Inquests {
    pub(super) fn add(&mut self, id: PaymentId) {
        if self.queue.len() < MAX_QUEUED && self.queued.insert(id) {
            self.queue.push_back(id);
        }
    }

    /// An answer has proved something, and so may have been cut short.
    pub(super) fn handle_proof(&mut self) {
        self.goes_on = true;
    }

    /// The next question. While none proves anything there is one a second, however many payments are stuck.
    pub(super) fn poll(
        &mut self,
        is_waiting: impl Fn(&PaymentId) -> bool,
        now: Timestamp,
    ) -> Option<Vec<PaymentId>> {
        if !self.goes_on && (now < self.ask_at || self.queue.is_empty()) {
            return None;
        }
        let goes_on = std::mem::take(&mut self.goes_on);
        self.asked.retain(|id| goes_on && is_waiting(id));
        while self.asked.len() < IDS_PER_QUESTION
            && let Some(id) = self.queue.pop_front()
        {
            self.queued.remove(&id);
            if is_waiting(&id) && !self.asked.contains(&id) {
                self.asked.push(id);
            }
        }
        self.ask_at = now + CONFIRMATION_DEADLINE;
        (!self.asked.is_empty()).then(|| self.asked.clone())
    }
}
