//! Which bundle is reviewed next, and what is done with the [`Findings`].

use std::borrow::Cow;
use std::cell::Cell;
use std::time::Duration;

use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, PROMISED, ValidatorSet};

use super::Writer;
use super::review::{Findings, Review};
use super::searches::Found;
use crate::address::{Address, Bitmap, without};
use crate::disk::{Direction, Entry};
use crate::endings::Case;
use crate::error::Result;
use crate::tally::BundleTally;

/// What to review next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Due {
    bundle: Address,
    /// The payments that matter, if not all. The others may simply be gathering their votes.
    only: Option<Bitmap>,
    /// Whether its lot may be dealt with as one, and so be left open with no lookup.
    may_be_a_lot: bool,
}

impl Due {
    pub fn whole(bundle: Address) -> Self {
        Self { bundle, only: None, may_be_a_lot: false }
    }
}

impl Writer {
    /// Says which logs are arriving, and up to date.
    pub fn handle_live(&mut self, live: ValidatorSet) {
        let (quorum, summary) = (self.store.network.quorum(), self.store.summary.read());
        // A forker's vote may be in no cut, so it is asked only if a quorum needs it.
        let sound = Some(live - summary.forkers()).filter(|sound| sound.len() >= quorum.size());
        let listing = self.store.listing.borrow().clone();
        let (time, archives) = (summary.caught_up_to(quorum), listing.file().archives.len());
        if let Some(key) = &self.link_key {
            self.proposer.handle_listing(listing.clone(), listing.archive_index(key));
        }
        if self.proposer.handle_logs(sound.unwrap_or(live), time) {
            self.searches.clear();
            self.indexer.review_queue.begin_sweep(self.now, self.proposer.position().unwrap_or(0), archives);
        }
        self.indexer.review_queue.handle_log_time(time, self.now);
    }

    /// Split quorums come first, so that no backlog of bundles that only need closing can hold up a payment. What an outage
    /// has left comes last, as fast as the validators take it.
    pub fn poll_due(&mut self, now: Duration) -> Result<Option<Due>> {
        self.now = now;
        while let Some((bundle, complete)) = self.indexer.splits.poll_complete() {
            if self.store.index.tally(bundle, |tally| complete.iter().any(|index| tally.is_open(index)))? {
                return Ok(Some(Due { bundle, only: Some(complete), may_be_a_lot: false }));
            }
        }
        let Some(bundle) = self.poll_bundle(now)? else { return Ok(None) };
        // It goes on where it stopped, so that its last payments get their turn.
        Ok(Some(Due { bundle, only: self.unfinished.remove(&bundle), may_be_a_lot: true }))
    }

    /// Reviews the next bundle that is due, or else the lots that have ended. Says whether there was any.
    pub fn review_next(&mut self, now: Duration) -> Result<bool> {
        let due = if self.ended_lots.is_full() { None } else { self.poll_due(now)? };
        match due {
            Some(due) => self.review(due).map(|_| true),
            None => self.announce_lots(),
        }
    }

    fn poll_bundle(&mut self, now: Duration) -> Result<Option<Address>> {
        let (review_queue, index) = (&mut self.indexer.review_queue, &self.store.index);
        if let Some(bundle) = self.proposer.poll_waiting_dispute(now) {
            return Ok(Some(bundle));
        }
        let has_room = self.proposer.has_room_for_backlog();
        let unfinished = self.unfinished.last_key_value().map(|(&bundle, _)| bundle);
        let next = (review_queue.poll_due(now).or(unfinished))
            .or_else(|| self.proposer.poll_waiting(now))
            .or_else(|| has_room.then(|| review_queue.poll_backlog(now))?);
        if let Some(bundle) = next.filter(|&bundle| !review_queue.holds(bundle))
            && index.tally(bundle, BundleTally::needs_review)?
        {
            index.parked.insert([([bundle.0], ())]);
            self.vouching.handle_parked(bundle);
        }
        if next.is_some() || !has_room {
            return Ok(next);
        }
        if let Some(bundle) = review_queue.poll_sweep() {
            return Ok(Some(bundle));
        }
        while let Some(from) = review_queue.poll_parked(now) {
            let next = index.parked.scan([from.0]..=[u64::MAX], Direction::Ascending, 1)?;
            let next = next.first().map(|&([bundle], ())| Address(bundle));
            review_queue.handle_parked(next, now);
            if let Some(bundle) = next.filter(|&bundle| !review_queue.holds(bundle)) {
                if index.tally(bundle, BundleTally::needs_review)? {
                    return Ok(Some(bundle));
                }
                // Or every start would read the tallies of every outage that there has ever been.
                index.parked.remove([bundle.0])?;
            }
        }
        Ok(None)
    }

    /// Announces whatever fates can now be told among a bundle's open payments, and shows the rest to the proposer. Returns
    /// those that it has left for later.
    pub fn review(&mut self, due: Due) -> Result<Bitmap> {
        self.review_with(due, None)
    }

    /// Reviews payments again, with the rivals that a long search has found.
    pub fn handle_found(&mut self, found: Found) -> Result<()> {
        self.review_found(found, false)
    }

    pub(super) fn review_found(&mut self, found: Found, may_be_a_lot: bool) -> Result<()> {
        let due =
            Due { bundle: found.bundle, only: Some(found.rivals.keys().copied().collect()), may_be_a_lot };
        self.review_with(due, Some(&found)).map(drop)
    }

    fn review_with(
        &mut self,
        Due { bundle, mut only, may_be_a_lot }: Due,
        found: Option<&Found>,
    ) -> Result<Bitmap> {
        if may_be_a_lot {
            // A review with the results of a long search is not put off, since those results would be lost.
            let rest = found.is_none().then(|| Due { bundle, only: only.clone(), may_be_a_lot: false });
            let lot = self.review_lot(bundle, rest)?;
            if !lot.is_empty() {
                let rest = without(&only.unwrap_or_else(|| (0..MAX_BUNDLE_PAYMENTS).collect()), &lot);
                if !self.store.index.tally(bundle, |tally| tally.needs_review_of(&rest))? {
                    return Ok(Bitmap::default());
                }
                only = Some(rest);
            }
        } else if !self.store.index.tally(bundle, BundleTally::needs_review)? {
            return self.close_if_done(bundle).map(|()| Bitmap::default());
        }
        let (store, since) = (self.store.clone(), self.indexer.review_queue.since(bundle));
        let awaits_logs = store.index.tally(bundle, |tally| !tally.verdicts.awaits_logs.is_empty())?;
        let is_early = self.now < since + PROMISED;
        let is_completing = awaits_logs && !is_early && self.proposer.admit_confirmed(bundle, self.now);
        let review = Review::new(&store, &self.indexer.splits, &self.searches, bundle);
        let run = |has_waited: &_| {
            review.with_found(found).completing(is_completing).run(only.as_ref(), has_waited)
        };
        // Only a review that was simply due is sure to come up again.
        let reviewed =
            if may_be_a_lot { self.cold_reads.attempt(run)? } else { Some(run(&Cell::new(false))?) };
        let Some((findings, mut votes)) = reviewed else { return Ok(Bitmap::default()) };
        let is_whole = only.is_none() && findings.unfinished.is_empty() && !findings.has_passed_over;
        self.indexer.doubts.handle_reviewed(bundle, findings.in_doubt, is_whole);
        let again = self.proposer.consider(
            Case { key: bundle, since, open: &findings.open },
            &mut votes,
            self.now,
        )?;
        for due in again.into_iter().chain((awaits_logs && is_early).then_some(since + PROMISED)) {
            self.indexer.review_queue.bring_forward(bundle, due);
        }
        let left = findings.unfinished.iter().chain(findings.unsearched.iter()).collect();
        self.record(findings).map(|()| left)
    }

    fn record(
        &mut self,
        Findings { outcome, void, evidence, unfinished, logged, ruled_out, .. }: Findings,
    ) -> Result<()> {
        let bundle = outcome.bundle;
        if !unfinished.is_empty() {
            self.unfinished.entry(bundle).or_default().unite(&unfinished);
        }
        // Evidence goes first, because once the outcome is in, nothing would look for it again.
        evidence.iter().try_for_each(|evidence| self.accuse(evidence))?;
        let outcome = (!outcome.is_empty()).then_some(Entry::Outcome(Cow::Owned(outcome)));
        let logged = (!logged.is_empty()).then_some(Entry::Logged(bundle, logged));
        // Nothing looks at a payment that is ruled out, so its report comes before that.
        let ruled_out = (!ruled_out.is_empty()).then_some(Entry::RuledOut(bundle, ruled_out));
        let rest = void.into_iter().map(Entry::Void).chain(ruled_out).chain(logged);
        self.commit(&Vec::from_iter(outcome.into_iter().chain(rest)))?;
        self.close_if_done(bundle)
    }

    /// Takes this bundle, and any that has changed, out of the review queue if it has nothing open.
    fn close_if_done(&mut self, bundle: Address) -> Result<()> {
        for bundle in std::mem::take(&mut self.indexer.touched).into_iter().chain([bundle]) {
            if !self.store.index.tally(bundle, BundleTally::needs_review)? {
                self.indexer.review_queue.close(bundle);
                self.indexer.doubts.clear(bundle);
            }
            self.indexer.note_open_payments(bundle)?;
        }
        Ok(())
    }
}
