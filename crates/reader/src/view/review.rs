//! The work on a bundle that waits for its late votes to gather, so that it is done once and not for each of them.
//!
//! It is of two kinds. Disputes and stuck payments decide fates, and are always seen to. Narrowing a confirmed range
//! decides nothing, since the wider one stays true, and it is dear once the bundle is packed. Every log that trails the
//! others asks for it again, for every bundle. So it gets only the time that confirmations leave, and a budget.

use std::collections::VecDeque;

use tallyline_protocol::{BundleRoot, Timestamp};

use super::View;
use super::memory::TallyKey;
use crate::budget::Budget;

/// About 2 ms of work. When a stalled link comes back, thousands of bundles fall due together, and confirmations
/// must not wait for them all. It is also 10 ms of new bundles at peak: a turn that brings more finds the reader behind.
const BUNDLES_PER_TURN: usize = 24;
/// The reviews that each new bundle adds to a turn's, so that long turns do not leave them behind.
const REVIEWS_PER_ARRIVAL: usize = 8;
/// In payments, for narrowing after a bundle's first review. It is half the peak, and a twentieth of a core.
const NARROWED_PER_S: u64 = 60_000;
/// More bundles than are remembered at peak. Beyond it, the oldest goes without.
const MAX_NARROWINGS: usize = 1 << 16;

/// The bundles in line for each kind of work, soonest first.
#[derive(Debug)]
pub(super) struct Reviews {
    reviews: VecDeque<(Timestamp, BundleRoot)>,
    narrowings: VecDeque<(Timestamp, BundleRoot)>,
    budget: Budget,
}

impl Reviews {
    pub(super) fn new() -> Self {
        Self { reviews: VecDeque::new(), narrowings: VecDeque::new(), budget: Budget::new(NARROWED_PER_S, 1) }
    }
}

impl View {
    /// Puts a bundle whose payments have gained votes in line, unless it is there already.
    pub(super) fn plan_review(&mut self, key: TallyKey, now: Timestamp) {
        let (tally, due) = (&self.memory[key], now + self.options.review_after);
        if tally.in_review {
            return;
        }
        if tally.was_reviewed && !tally.has_rivals && !self.memory.awaits_votes(key) {
            return self.plan_narrowing(key, due);
        }
        self.reviews.reviews.push_back((due, tally.root));
        self.memory[key].in_review = true;
    }

    /// Looks at the bundles whose late votes have had time to gather.
    pub(super) fn review(&mut self, now: Timestamp) {
        let (mut disputed, arrived) = (Vec::new(), self.forgetting.arrived.len());
        let mut allowed = BUNDLES_PER_TURN + REVIEWS_PER_ARRIVAL * arrived;
        let mut spare = BUNDLES_PER_TURN.saturating_sub(arrived);
        while let Some((_, root)) = self.reviews.reviews.pop_front_if(|(due, _)| *due <= now && allowed > 0) {
            let Some(key) = self.memory.tally_of(&root) else { continue };
            allowed -= 1;
            // Until its first review a bundle is not packed, and narrowing is cheap.
            if !std::mem::replace(&mut self.memory[key].was_reviewed, true) && arrived < BUNDLES_PER_TURN {
                spare = spare.saturating_sub(1);
                self.narrow(key);
            } else {
                self.plan_narrowing(key, now);
            }
            self.memory.collect_disputed(key, &mut disputed);
            self.plan_resend(key, now);
            self.memory[key].in_review = false;
            self.pack_or_spare(key, now);
        }
        self.narrow_late(spare, now);
        self.pack_spared(now);
        disputed.sort_unstable();
        disputed.dedup();
        disputed.into_iter().for_each(|entry| self.judge_dispute(entry));
    }

    fn plan_narrowing(&mut self, key: TallyKey, due: Timestamp) {
        let narrowings = &mut self.reviews.narrowings;
        if !std::mem::replace(&mut self.memory[key].awaits_narrowing, true) {
            narrowings.push_back((due, self.memory[key].root));
        }
        if narrowings.len() > MAX_NARROWINGS
            && let Some(oldest) = narrowings.pop_front().and_then(|(_, root)| self.memory.tally_of(&root))
        {
            self.memory[oldest].awaits_narrowing = false;
        }
    }

    fn narrow_late(&mut self, mut spare: usize, now: Timestamp) {
        self.reviews.budget.refill(now);
        while spare > 0
            && !self.reviews.budget.is_spent()
            && let Some((_, root)) = self.reviews.narrowings.pop_front_if(|(due, _)| *due <= now)
        {
            let Some(key) = self.memory.tally_of(&root) else { continue };
            spare -= 1;
            self.reviews.budget.spend(self.memory[key].residents.len());
            self.memory[key].awaits_narrowing = false;
            self.narrow(key);
        }
    }
}
