//! Forgetting, so that memory stays flat.
//!
//! If a payment whose votes were forgotten is seen again, heads must not stand in for those votes. So one of
//! three things is true of every forgotten payment that had any: the horizon has passed it; or its id is kept
//! until the horizon does; or its voters' logs are marked as having a hole. The last two exist because payers
//! choose `issued_at`, and must not be able to drag the horizon into the future.

use std::collections::{BTreeSet, VecDeque};

use tallyline_protocol::{BundleRoot, MAX_ISSUED_AHEAD, PaymentId, Timestamp, ValidatorIndex};

use super::View;
use super::entry::Phase;
use super::memory::{EntryKey, TallyKey};
use crate::Event;

const MAX_KEPT_IDS: usize = 900_000;
/// Forgetting moves the horizon in whole seconds, so that it is stated rarely.
const HORIZON_STEP_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Forgetting {
    /// Bundles that came since the last turn. Every remembered bundle is in exactly one of these three.
    pub(super) arrived: Vec<TallyKey>,
    /// Oldest first, with the time of arrival.
    recent: VecDeque<(Timestamp, TallyKey)>,
    /// Those whose turn came while they had payments waiting, with their size then.
    lingering: VecDeque<(Timestamp, TallyKey, usize)>,
    lingering_bytes: usize,
    /// Forgotten payments that are above the horizon. In trees, which never stall a report to grow.
    kept_ids: BTreeSet<PaymentId>,
    kept_order: BTreeSet<(Timestamp, PaymentId)>,
    pub(super) released: Vec<BundleRoot>,
}

impl Forgetting {
    pub(super) fn has_forgotten(&self, id: &PaymentId) -> bool {
        self.kept_ids.contains(id)
    }
}

impl View {
    pub(super) fn forget(&mut self, now: Timestamp) {
        let Forgetting { arrived, recent, .. } = &mut self.forgetting;
        recent.extend(arrived.drain(..).map(|key| (now, key)));
        while let Some(key) = self.next_to_forget(now) {
            self.forget_bundle(key, now);
        }
        let Forgetting { kept_ids, kept_order, .. } = &mut self.forgetting;
        while let Some(&(issued_at, id)) = kept_order.first()
            && (issued_at <= self.heads.horizon() || kept_order.len() > MAX_KEPT_IDS)
        {
            self.heads.raise_horizon(issued_at);
            kept_ids.remove(&id);
            kept_order.pop_first();
        }
        self.heads.state_horizon(&mut self.report);
    }

    /// Decided bundles go first, but those with payments waiting may take no more than half the memory.
    fn next_to_forget(&mut self, now: Timestamp) -> Option<TallyKey> {
        let Forgetting { recent, lingering, lingering_bytes, .. } = &mut self.forgetting;
        let is_full = self.memory.bytes() > self.options.memory_bytes;
        loop {
            let is_crowding =
                is_full && (recent.is_empty() || *lingering_bytes > self.options.memory_bytes / 2);
            let is_over = |arrived| is_crowding || now.since(arrived) >= self.options.pending_retention;
            if let Some((_, key, bytes)) = lingering.pop_front_if(|oldest| is_over(oldest.0)) {
                *lingering_bytes -= bytes;
                return Some(key);
            }
            let (arrived, key) = recent
                .pop_front_if(|(arrived, _)| is_full || now.since(*arrived) >= self.options.retention)?;
            let tally = &self.memory[key];
            if !tally.residents.iter().flatten().any(|&resident| self.memory[resident].phase.is_waiting()) {
                return Some(key);
            }
            lingering.push_back((arrived, key, tally.bytes));
            *lingering_bytes += tally.bytes;
        }
    }

    fn forget_bundle(&mut self, key: TallyKey, now: Timestamp) {
        self.finish_reporting(key, now);
        let tally = &self.memory[key];
        let (root, residents): (_, Vec<_>) =
            (tally.root, tally.residents.iter().flatten().copied().collect());
        let latest = Some(tally.issued_at).min(tally.stamped_at);
        let step = latest.unwrap_or_default().0.div_ceil(HORIZON_STEP_US);
        self.heads.raise_horizon(Timestamp(step.saturating_mul(HORIZON_STEP_US)));

        // Later stamps on this bundle can be ignored only if they can change nothing that is remembered.
        let tally = &self.memory[key];
        let is_finished = tally.guests.is_empty()
            && tally.watched.iter().all(|&position| tally.residents[usize::from(position)].is_some())
            && residents.iter().all(|&resident| self.memory[resident].phase.is_decided());
        residents.iter().for_each(|&resident| self.mark_forgotten(resident));
        self.memory.remove_residents(key);
        self.send_guests_home(key);
        self.memory.remove_tally(key);
        if !is_finished {
            self.forgetting.released.push(root);
        }
    }

    /// No vote may be forgotten before its payment is listed, or the past-perfect point would pass it unseen.
    fn finish_reporting(&mut self, key: TallyKey, now: Timestamp) {
        let tally = &self.memory[key];
        let awaits_check = |&resident: &EntryKey| {
            self.memory[resident].phase == Phase::Doubtful && self.memory.votes_at_most(resident) > 0
        };
        if (tally.invalid.is_none() && tally.stampers > 0)
            || tally.residents.iter().flatten().any(awaits_check)
        {
            self.check_bundles(|_, _| true);
            self.list_and_confirm(now);
        }
    }

    fn mark_forgotten(&mut self, key: EntryKey) {
        let entry = &self.memory[key];
        let issued_at = entry.issued_at;
        // An unlisted payment has no votes, and a doubtful one only liars'.
        if matches!(entry.phase, Phase::Doubtful | Phase::Unlisted) {
            return;
        }
        if entry.phase.is_waiting() && entry.horizon.is_some() {
            self.report.push(Event::Abandoned(self.memory.seen(key)));
        }
        // The horizon must be above zero for `issued_at` to be compared with it at all.
        self.heads.raise_horizon(Timestamp(1));
        // The ids of payments from the far future never expire, so they must not crowd out the rest.
        let is_far_ahead = issued_at > self.heads.clock() + 2 * MAX_ISSUED_AHEAD;
        if is_far_ahead && self.forgetting.kept_ids.len() >= MAX_KEPT_IDS / 2 {
            for (voter, vote) in (0..).map(ValidatorIndex).zip(self.memory.votes(key)) {
                vote.into_iter().for_each(|timestamp| self.heads.note_hole(voter, timestamp));
            }
        } else if issued_at > self.heads.horizon() && self.forgetting.kept_ids.insert(entry.id) {
            self.forgetting.kept_order.insert((issued_at, entry.id));
        }
    }
}
