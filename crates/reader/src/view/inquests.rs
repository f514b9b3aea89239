//! The stuck payments that archives are asked to prove dead.
//!
//! A payment can die of votes that this reader will never count: yeses for a rival that was stamped before its start, or that it
//! has forgotten, and votes that a liar has kept out of its log. Every review of a stuck payment offers it here again, so a
//! question may be dropped. A payment that has been forgotten gets no reviews, and goes round in [`Queue::Deaths`] until it has ended.

use std::collections::VecDeque;

use foldhash::HashSet;
use tallyline_protocol::{PaymentId, Timestamp};

use super::counter::Counter;
use super::past::{Question, Queue};
use super::store::Store;
use crate::timing::CONFIRMATION_DEADLINE;

/// An archive searches for each one's rivals, which for so many takes about a hundredth of the time between two questions.
/// A question has up to so many that are remembered, and as many that are forgotten.
const IDS_PER_QUESTION: usize = 256;
const BATCHES_PER_QUESTION: usize = 32;
const MAX_QUEUED: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct Inquests {
    queue: VecDeque<PaymentId>,
    queued: HashSet<PaymentId>,
    /// The last question, and whether it is to be put again.
    asked: Vec<PaymentId>,
    forgotten: Vec<Question>,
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
    pub(super) fn poll(&mut self, counter: &mut Counter, now: Timestamp) -> Option<Vec<PaymentId>> {
        let is_idle = self.queue.is_empty()
            && self.forgotten.is_empty()
            && counter.store.past.queued(Queue::Deaths).is_empty();
        if !self.goes_on && (now < self.ask_at || is_idle) {
            return None;
        }
        let goes_on = std::mem::take(&mut self.goes_on);
        self.renew_forgotten(&mut counter.store, goes_on);
        let is_waiting = |id: &PaymentId| counter.waiting(id).is_some();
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
        let forgotten =
            self.forgotten.iter().map(|question| question.id).filter(|id| !self.asked.contains(id));
        Some(Vec::from_iter(self.asked.iter().copied().chain(forgotten))).filter(|ids| !ids.is_empty())
    }

    fn renew_forgotten(&mut self, store: &mut Store, goes_on: bool) {
        self.forgotten.retain(|question| !store.is_decided(question));
        if !goes_on {
            self.forgotten.drain(..).for_each(|question| store.past.push_question(Queue::Deaths, question));
        }
        // Most have been confirmed by a receipt meanwhile, and must not make the others wait a second for each batch.
        for _ in 0..BATCHES_PER_QUESTION {
            let next = store.past.pop_questions(Queue::Deaths, IDS_PER_QUESTION - self.forgotten.len());
            self.forgotten.extend(next.into_iter().filter(|question| !store.is_decided(question)));
        }
    }
}
