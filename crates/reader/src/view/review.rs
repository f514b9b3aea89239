//! The work on a bundle that waits for its late votes to gather, so that it is done once and not for each of them.

use tallyline_protocol::Timestamp;

use super::View;
use super::memory::TallyKey;

/// About 2 ms of work. When a stalled link comes back, thousands of bundles fall due together, and confirmations
/// must not wait for them all.
const REVIEWS_PER_TURN: usize = 24;

impl View {
    /// Puts a bundle whose payments have gained votes in line, unless it is there already.
    pub(super) fn plan_review(&mut self, key: TallyKey, now: Timestamp) {
        let tally = &mut self.memory[key];
        if !std::mem::replace(&mut tally.in_review, true) {
            self.reviews.push_back((now + self.options.review_after, tally.root));
        }
    }

    /// Looks at the bundles whose late votes have had time to gather.
    pub(super) fn review(&mut self, now: Timestamp) {
        let mut disputed = Vec::new();
        // The allowance grows with the traffic, so that long turns do not leave reviews behind.
        let mut allowed = REVIEWS_PER_TURN + 2 * self.forgetting.arrived.len();
        while let Some((_, root)) = self.reviews.pop_front_if(|(due, _)| *due <= now && allowed > 0) {
            let Some(key) = self.memory.tally_of(&root) else { continue };
            allowed -= 1;
            self.narrow(key);
            self.memory.collect_disputed(key, &mut disputed);
            self.plan_resend(key, now);
            self.memory[key].in_review = false;
            self.pack_or_spare(key, now);
        }
        self.pack_spared(now);
        disputed.sort_unstable();
        disputed.dedup();
        disputed.into_iter().for_each(|entry| self.judge_dispute(entry));
    }
}
