//! Re-sending stuck payments, so that readers converge when a gateway died or liars hid their votes.
//!
//! A bundle's stuck payments are re-sent together and in their order. If all are stuck, that is the original
//! bundle; either way, readers that agree send the same bundle, and nobody has many new bodies to fetch.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use foldhash::HashMap;
use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{Bundle, BundleRoot, PaymentId, Timestamp, ValidatorIndex};

use super::View;
use super::entry::Reply;
use super::memory::{EntryKey, TallyKey};
use super::refill::Refills;
use crate::budget::Budget;

/// The wait doubles this many times.
const MAX_DOUBLINGS: u32 = 3;
/// How many re-sent bundles are remembered, to make sense of the answers.
const MAX_SENT: usize = 4096;

#[derive(Debug)]
pub(super) struct Resending {
    /// At most one for each remembered bundle, and those of forgotten ones until they come due.
    timers: BinaryHeap<Reverse<(Timestamp, BundleRoot)>>,
    budget: Budget,
    pub(super) refills: Refills,
    sent: HashMap<BundleRoot, Vec<PaymentId>>,
    sent_order: VecDeque<BundleRoot>,
    pub(super) ready: VecDeque<(Bundle, Vec<ValidatorIndex>)>,
}

impl Resending {
    pub(super) fn new(payments_per_s: u64) -> Self {
        let (timers, sent, sent_order, ready) = Default::default();
        Self {
            timers,
            budget: Budget::new(payments_per_s, 1),
            refills: Refills::default(),
            sent,
            sent_order,
            ready,
        }
    }

    fn send(&mut self, bundle: Bundle, validators: Vec<ValidatorIndex>) {
        self.budget.spend(bundle.ids().len());
        if self.sent.insert(bundle.root(), bundle.ids().to_vec()).is_none() {
            self.sent_order.push_back(bundle.root());
        }
        if self.sent_order.len() > MAX_SENT
            && let Some(oldest) = self.sent_order.pop_front()
        {
            self.sent.remove(&oldest);
        }
        self.ready.push_back((bundle, validators));
    }
}

impl View {
    pub(super) fn plan_resend(&mut self, key: TallyKey, now: Timestamp) {
        if self.options.resend_per_s > 0
            && self.memory[key].resends.is_none()
            && self.stuck(key).next().is_some()
        {
            self.set_resend_timer(key, 0, now);
        }
    }

    pub(super) fn resend(&mut self, now: Timestamp) {
        self.resending.budget.refill(now);
        while let Some(&Reverse((due, root))) = self.resending.timers.peek()
            && due <= now
        {
            let key = self.memory.tally_of(&root);
            if key.is_some() && (self.catching_up || self.resending.budget.is_spent()) {
                return;
            }
            self.resending.timers.pop();
            if let Some(key) = key
                && let Some(resends) = self.memory[key].resends.take()
                && self.resend_stuck(key)
            {
                self.set_resend_timer(key, resends.saturating_add(1), now);
            }
        }
    }

    /// Notes which payments a validator need not be asked about again. Its votes come in its log.
    pub(super) fn take_answer(&mut self, validator: ValidatorIndex, answer: &Answer, now: Timestamp) {
        let Some(ids) = self.resending.sent.get(&answer.bundle) else { return };
        let mut replies: Vec<_> =
            ids.iter().map(|id| (self.memory.entry_of(id), Some(Reply::Voted))).collect();
        for (position, refusal) in &answer.refusals {
            let Some((key, reply)) = replies.get_mut(usize::from(*position)) else { continue };
            *reply = (*refusal == Refusal::Overlaps).then_some(Reply::RuledOut);
            if let (Some(key), Refusal::TooManyHoles(holes)) = (key, refusal) {
                self.refill(validator, *key, holes, now);
            }
        }
        for (key, reply) in replies {
            let Some(key) = key.filter(|&key| self.memory[key].phase.is_waiting()) else { continue };
            let replies = &mut self.memory[key].rare_mut().replies;
            replies.resize(self.network.quorum().validators(), None);
            replies[validator.as_usize()] = reply;
            self.mark_changed(self.memory[key].home);
        }
    }

    fn set_resend_timer(&mut self, key: TallyKey, resends: u32, now: Timestamp) {
        let wait = self.options.resend_after * (1 << resends.min(MAX_DOUBLINGS));
        self.memory[key].resends = Some(resends);
        self.resending.timers.push(Reverse((now + wait, self.memory[key].root)));
    }

    /// Says whether there was anyone left to ask.
    fn resend_stuck(&mut self, key: TallyKey) -> bool {
        let mut to_ask = vec![false; self.network.quorum().validators()];
        let mut stuck = Vec::new();
        for resident in self.stuck(key) {
            let (votes, against) = (self.memory.votes(resident), self.memory.votes_against(resident));
            let is_silent = |&at: &usize| {
                votes[at].is_none() && against[at].is_none() && self.memory[resident].reply(at).is_none()
            };
            let silent: Vec<_> = (0..votes.len()).filter(is_silent).collect();
            if !silent.is_empty() {
                silent.into_iter().for_each(|at| to_ask[at] = true);
                stuck.push(self.memory.seen(resident));
            }
        }
        if stuck.is_empty() {
            return false;
        }
        let bundle = Bundle::new(&self.network, stuck.iter().map(|seen| *seen.payment()).collect());
        let validators = (0..).map(ValidatorIndex).zip(to_ask).filter_map(|(at, ask)| ask.then_some(at));
        self.resending.send(bundle, validators.collect());
        true
    }

    fn stuck(&self, key: TallyKey) -> impl Iterator<Item = EntryKey> {
        self.memory[key].open.iter().copied().filter(|&resident| {
            // A few votes for a historical payment may be the stragglers of one confirmed and forgotten.
            let entry = &self.memory[resident];
            entry.phase.is_waiting()
                && (entry.horizon.is_some()
                    || self.memory.votes_at_most(resident) >= self.network.quorum().fatal())
        })
    }
}
