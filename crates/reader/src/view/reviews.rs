//! When a bundle is looked at again: once its late votes have gathered, when a payer of one of its unconfirmed payments
//! has gained votes elsewhere, and when those payments are due to be sent again.

use std::collections::BTreeMap;

use foldhash::HashSet;
use tallyline_protocol::Timestamp;

use super::claims::Payer;
use super::index::BundleKey;
use super::store::Store;
use crate::resend::Backoff;
use crate::timing::{HEARTBEAT, MAX_ROUND_TRIP};

/// Reviews are done in batches, which share one search of memory. Batches are put off in proportion to their work, so
/// no payer can make them take more than about a twentieth of the time.
const CLAIMS_PER_BATCH: usize = 20_000;
/// Nearly three times what would fall due in one batch at the peak, if nothing were confirmed.
const PAYMENTS_PER_BATCH: usize = 32_768;

#[derive(Debug, Default)]
pub(super) struct Reviews {
    /// The bundles that have new votes, or payments that are not confirmed.
    bundles: BTreeMap<BundleKey, Schedule>,
    batch_at: Timestamp,
}

#[derive(Debug)]
struct Schedule {
    backoff: Backoff,
    /// When new votes will have gathered, if it has any.
    votes_at: Option<Timestamp>,
    /// When one of `payers` was found to have gained votes.
    rivals_at: Option<Timestamp>,
    /// Those of the payments that were not confirmed at its last review.
    payers: Vec<Payer>,
    /// Whether any of those was not dead either.
    is_undecided: bool,
}

/// A bundle whose turn has come.
#[derive(Clone, Copy, Debug)]
pub(super) struct Review {
    pub(super) bundle: BundleKey,
    pub(super) is_first: bool,
    pub(super) has_new_votes: bool,
    /// Whether its payments that are still pending are due to be sent again.
    pub(super) is_stuck: bool,
}

impl Reviews {
    pub(super) fn handle_votes(&mut self, bundle: BundleKey, now: Timestamp) {
        let new = Schedule {
            backoff: Backoff::new(now),
            votes_at: None,
            rivals_at: None,
            payers: Vec::new(),
            is_undecided: true,
        };
        self.bundles.entry(bundle).or_insert(new).votes_at.get_or_insert(now + MAX_ROUND_TRIP);
    }

    pub(super) fn remove(&mut self, bundle: BundleKey) {
        self.bundles.remove(&bundle);
    }

    /// The bundles of the next batch, if it is due. Those that have been due for longest go first.
    pub(super) fn poll(&mut self, store: &Store, may_resend: bool, now: Timestamp) -> Option<Vec<Review>> {
        if now < self.batch_at {
            return None;
        }
        self.notice_rivals(store, now);
        let mut due = Vec::new();
        for (&bundle, schedule) in &self.bundles {
            let resend_at = (may_resend && schedule.is_undecided).then(|| schedule.backoff.due());
            let times = [schedule.votes_at, schedule.rivals_at, resend_at];
            due.extend(times.into_iter().flatten().min().filter(|&at| at <= now).map(|at| (at, bundle)));
        }
        due.sort_unstable();
        let (mut batch, mut payments) = (Vec::new(), 0);
        for (_, bundle) in due {
            let schedule = self.bundles.get_mut(&bundle).expect("it was just found");
            let has_new_votes = schedule.votes_at.take_if(|at| *at <= now).is_some();
            let is_stuck = may_resend && schedule.backoff.due() <= now;
            batch.push(Review { bundle, is_first: schedule.payers.is_empty(), has_new_votes, is_stuck });
            if is_stuck {
                schedule.backoff.handle_sent(now);
            }
            let unconfirmed =
                store.disputable(bundle).chain(store.undecided(bundle).filter(|key| key.bundle != bundle));
            schedule.payers = unconfirmed.map(|key| store.claims.payers(key.bundle)[key.index()]).collect();
            schedule.is_undecided = store.undecided(bundle).next().is_some();
            (schedule.rivals_at, payments) = (None, payments + 1 + schedule.payers.len());
            if schedule.payers.is_empty() && schedule.votes_at.is_none() {
                self.bundles.remove(&bundle);
            }
            if payments >= PAYMENTS_PER_BATCH {
                break;
            }
        }
        Some(batch)
    }

    /// Ends a batch that looked at so many claims.
    pub(super) fn end_batch(&mut self, claims: usize, now: Timestamp) {
        self.batch_at = now + HEARTBEAT * (1 + claims / CLAIMS_PER_BATCH) as u32;
    }

    /// A payment dies of votes for its rivals, which are in other bundles.
    fn notice_rivals(&mut self, store: &Store, now: Timestamp) {
        let watched: HashSet<_> = self.bundles.values().flat_map(|schedule| &schedule.payers).collect();
        let voted = self
            .bundles
            .iter()
            .filter(|(_, it)| !watched.is_empty() && it.votes_at.is_some_and(|at| at <= now));
        let voted = voted.flat_map(|(&bundle, _)| store.claims.payers(bundle));
        let voted: HashSet<_> = voted.filter(|payer| watched.contains(payer)).collect();
        for schedule in
            self.bundles.values_mut().filter(|it| it.payers.iter().any(|payer| voted.contains(payer)))
        {
            schedule.rivals_at.get_or_insert(now);
        }
    }
}
