//! Re-sending stuck payments, so that readers converge when a gateway died or liars hid their votes.
//!
//! A bundle's stuck payments are re-sent together and in their order. If all are stuck, that is the original
//! bundle; either way, readers that agree send the same bundle, and nobody has many new bodies to fetch.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use foldhash::HashMap;
use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{Bundle, BundleRoot, PaymentId, Quorum, Timestamp, ValidatorIndex};

use super::View;
use super::entry::Reply;
use super::memory::{EntryKey, TallyKey};
use crate::budget::Budget;
use crate::{Haste, Refills};

/// The wait doubles this many times.
const MAX_DOUBLINGS: u32 = 3;
/// How many re-sent bundles are remembered, to make sense of the answers.
const MAX_SENT: usize = 4096;

#[derive(Debug)]
pub(super) struct Resending {
    /// At most one for each remembered bundle, and those of forgotten ones until they come due.
    timers: BinaryHeap<Reverse<(Timestamp, BundleRoot)>>,
    /// The same for the one chance that each has to go early, soonest first.
    early: VecDeque<(Timestamp, BundleRoot)>,
    pub(super) haste: Haste,
    budget: Budget,
    pub(super) refills: Refills,
    sent: HashMap<BundleRoot, Vec<PaymentId>>,
    sent_order: VecDeque<BundleRoot>,
    pub(super) ready: VecDeque<(Bundle, Vec<ValidatorIndex>)>,
}

impl Resending {
    pub(super) fn new(quorum: Quorum, payments_per_s: u64) -> Self {
        let (timers, early, sent, sent_order, ready) = Default::default();
        Self {
            timers,
            early,
            haste: Haste::new(quorum),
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
            let due = now + Haste::AFTER.saturating_sub(self.options.review_after);
            self.resending.early.push_back((due, self.memory[key].root));
        }
    }

    pub(super) fn resend(&mut self, now: Timestamp) {
        self.resending.budget.refill(now);
        while let Some((_, root)) = self.resending.early.pop_front_if(|(due, _)| *due <= now) {
            if let Some(key) = self.memory.tally_of(&root).filter(|_| !self.catching_up) {
                self.resend_early(key);
            }
        }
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
                && self.send_to_silent(self.stuck(key).collect(), |_, _| true)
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

    fn resend_early(&mut self, key: TallyKey) {
        let may_be_final =
            |&resident: &_| self.resending.haste.may_be_final(self.memory.votes_at_most(resident));
        let late: Vec<_> = self.stuck(key).filter(may_be_final).collect();
        if !late.is_empty() && self.resending.haste.admit(late.len()) && !self.resending.budget.is_spent() {
            self.send_to_silent(late, |view, validator| view.has_passed(validator, key));
        }
    }

    /// Whether `validator` has gone on to a bundle that was first stamped later than this one.
    fn has_passed(&self, validator: ValidatorIndex, key: TallyKey) -> bool {
        let last = self.resending.haste.last_stamped(validator).and_then(|root| self.memory.tally_of(&root));
        last.is_some_and(|last| self.memory[last].stamped_at > self.memory[key].stamped_at)
    }

    /// Sends payments to those of the `chosen` validators that have not spoken. Says whether there were any.
    fn send_to_silent(
        &mut self,
        payments: Vec<EntryKey>,
        chosen: impl Fn(&Self, ValidatorIndex) -> bool,
    ) -> bool {
        let chosen: Vec<_> = self
            .network
            .validators()
            .filter(|&(at, _)| chosen(self, at))
            .map(|(at, _)| at.as_usize())
            .collect();
        let mut to_ask = vec![false; self.network.quorum().validators()];
        let mut stuck = Vec::new();
        for resident in payments {
            let (votes, against) = (self.memory.votes(resident), self.memory.votes_against(resident));
            let is_silent = |&at: &usize| {
                votes[at].is_none() && against[at].is_none() && self.memory[resident].reply(at).is_none()
            };
            let silent: Vec<_> = chosen.iter().copied().filter(is_silent).collect();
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
