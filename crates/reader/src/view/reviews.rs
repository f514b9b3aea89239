//! When a bundle is looked at again: once its late votes have gathered, and then less and less often for as long as it
//! gains votes or has a payment that is not confirmed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use tallyline_protocol::Timestamp;

use super::index::BundleKey;
use crate::resend::Backoff;
use crate::timing::{CONFIRMATION_DEADLINE, HEARTBEAT, MAX_ROUND_TRIP};

/// Reviews are done in rounds, which share one search of memory. Rounds are put off in proportion to their work, so
/// no payer can make them take more than about a twentieth of the time.
const CLAIMS_PER_ROUND: usize = 20_000;

#[derive(Debug, Default)]
pub(super) struct Reviews {
    bundles: HashMap<BundleKey, Schedule>,
    /// At most one for each remembered bundle, and those of forgotten ones until they come due.
    timers: BinaryHeap<Reverse<(Timestamp, BundleKey)>>,
    round_at: Timestamp,
}

#[derive(Debug)]
struct Schedule {
    backoff: Backoff,
    is_planned: bool,
    has_new_votes: bool,
}

/// A bundle whose turn has come.
#[derive(Clone, Copy, Debug)]
pub(super) struct Review {
    pub(super) bundle: BundleKey,
    pub(super) has_new_votes: bool,
    /// Whether its payments that are still pending are due to be sent again.
    pub(super) is_stuck: bool,
}

impl Reviews {
    pub(super) fn handle_votes(&mut self, bundle: BundleKey, now: Timestamp) {
        let new = Schedule { backoff: Backoff::new(now), is_planned: false, has_new_votes: true };
        self.bundles.entry(bundle).or_insert(new).has_new_votes = true;
        self.plan(bundle, now);
    }

    /// A bundle waits as long as it has been known, within limits.
    pub(super) fn plan(&mut self, bundle: BundleKey, now: Timestamp) {
        if let Some(schedule) = self.bundles.get_mut(&bundle).filter(|schedule| !schedule.is_planned) {
            schedule.is_planned = true;
            self.timers.push(Reverse((
                now + schedule.backoff.age(now).clamp(MAX_ROUND_TRIP, 2 * CONFIRMATION_DEADLINE),
                bundle,
            )));
        }
    }

    pub(super) fn handle_resent(&mut self, bundle: BundleKey, now: Timestamp) {
        if let Some(schedule) = self.bundles.get_mut(&bundle) {
            schedule.backoff.handle_sent(now);
        }
    }

    pub(super) fn remove(&mut self, bundle: BundleKey) {
        self.bundles.remove(&bundle);
    }

    /// The next bundle of a round, if one is due.
    pub(super) fn poll(&mut self, now: Timestamp) -> Option<Review> {
        while let Some(&Reverse((due, bundle))) = self.timers.peek()
            && due.max(self.round_at) <= now
        {
            self.timers.pop();
            if let Some(schedule) = self.bundles.get_mut(&bundle) {
                schedule.is_planned = false;
                let has_new_votes = std::mem::take(&mut schedule.has_new_votes);
                // A round early, so that it falls due at a review and not just after one.
                let is_stuck = schedule.backoff.due() <= now + HEARTBEAT;
                return Some(Review { bundle, has_new_votes, is_stuck });
            }
        }
        None
    }

    /// Ends a round that looked at so many claims.
    pub(super) fn end_round(&mut self, claims: usize, now: Timestamp) {
        self.round_at = now + HEARTBEAT * (1 + claims / CLAIMS_PER_ROUND) as u32;
    }
}
