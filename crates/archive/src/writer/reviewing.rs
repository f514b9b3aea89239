//! Which bundle is reviewed next, and what is done with the [`Findings`].

use std::borrow::Cow;
use std::time::Duration;

use tallyline_protocol::Timestamp;
use tallyline_reader::Resend;

use super::Writer;
use super::review::{Findings, Review};
use super::searches::Found;
use crate::address::{Address, Bitmap};
use crate::disk::{Direction, Entry};
use crate::error::Result;
use crate::query::QueryContext;
use crate::tally::Tally;

/// What to review next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Due {
    bundle: Address,
    /// The payments that matter, if not all. The others may simply be gathering their votes.
    only: Option<Bitmap>,
    /// Whether those that are still pending are to be sent again.
    resend: bool,
}

impl Due {
    pub fn whole(bundle: Address) -> Self {
        Self { bundle, only: None, resend: false }
    }
}

impl Writer {
    /// Split quorums come first, so that no backlog of bundles that only need closing can hold up a payment.
    pub fn poll_due(&mut self, now: Duration) -> Result<Option<Due>> {
        while let Some((bundle, complete)) = self.indexer.splits.poll_complete() {
            if self.store.index.tally(bundle, |tally| complete.iter().any(|index| tally.is_open(index)))? {
                return Ok(Some(Due { bundle, only: Some(complete), resend: false }));
            }
        }
        let Some((bundle, resend)) = self.poll_review_queue(now)? else {
            let unfinished = self.unfinished.pop_first();
            return Ok(unfinished.map(|(bundle, (rest, resend))| Due { bundle, only: Some(rest), resend }));
        };
        // It goes on where it stopped, so that its last payments get their turn.
        let (only, was_due) = self.unfinished.remove(&bundle).unzip();
        Ok(Some(Due { bundle, only, resend: resend || was_due == Some(true) }))
    }

    /// Reviews the next bundle that is due, and says whether there was one.
    pub fn review_next(&mut self, now: Duration) -> Result<bool> {
        self.poll_due(now)?.map_or(Ok(false), |due| self.review(due).map(|_| true))
    }

    /// The next bundle to submit to validators.
    pub fn poll_resend(&mut self, now: Duration) -> Result<Option<Resend>> {
        let (network, now) = (&self.store.network, Timestamp::ZERO + now);
        self.resender.handle_timeout(network, &mut QueryContext::new(&self.store), now)?;
        Ok(self.resender.poll())
    }

    /// The next bundle that is due, if any: from the review queue, or else in its turn among the parked.
    fn poll_review_queue(&mut self, now: Duration) -> Result<Option<(Address, bool)>> {
        let (review_queue, index) = (&mut self.indexer.review_queue, &self.store.index);
        if let Some((bundle, resend)) = review_queue.poll_due(now) {
            if !review_queue.holds(bundle) {
                index.parked.insert([([bundle.0], ())]);
            }
            return Ok(Some((bundle, resend)));
        }
        while let Some(from) = review_queue.poll_round(now) {
            let next = index.parked.scan([from.0]..=[u64::MAX], Direction::Ascending, 1)?;
            let next = next.first().map(|&([bundle], ())| Address(bundle));
            review_queue.handle_parked(next, now);
            if let Some(bundle) = next.filter(|&bundle| !review_queue.holds(bundle))
                && index.tally(bundle, Tally::needs_review)?
            {
                return Ok(Some((bundle, true)));
            }
        }
        Ok(None)
    }

    /// Announces whatever fates can now be told among a bundle's open payments. Returns those that it has left for later.
    pub fn review(&mut self, Due { bundle, only, resend }: Due) -> Result<Bitmap> {
        let forkers = self.store.summary.read().forkers();
        let is_completing = resend && self.resender.has_room_for_doubtful(forkers);
        let findings = self.start_review(bundle).completing(is_completing).run(only.as_ref())?;
        let is_whole = only.is_none() && findings.unfinished.is_empty();
        self.indexer.doubts.handle_reviewed(bundle, findings.in_doubt, is_whole);
        let awaits_logs = |tally: &Tally| !tally.verdicts.awaits_logs.is_empty();
        if !findings.pending.is_empty() || self.store.index.tally(bundle, awaits_logs)? {
            self.indexer.review_queue.handle_pending(bundle);
        }
        if resend {
            findings.pending.iter().for_each(|&(location, undecided)| self.resender.add(location, undecided));
        }
        // Their payees are paid already, so they go after all that is pending.
        findings.forked.iter().for_each(|&(location, to)| self.resender.add_doubtful(location, to, forkers));
        let left = findings.unfinished.iter().chain(findings.unsearched.iter()).collect();
        self.record(findings, resend).map(|()| left)
    }

    /// Reviews a payment again, with what a long search has found.
    pub fn handle_found(&mut self, found: Found) -> Result<()> {
        if found.rivals.is_empty() && found.floors.is_empty() {
            return Ok(());
        }
        self.review_one(found)
    }

    /// The same, even if nothing is in its way: it may be a cancel whose votes no review has come to.
    pub fn review_one(&mut self, found @ Found { copy, .. }: Found) -> Result<()> {
        let review = self.start_review(copy.address());
        let findings = review.with_found(&found).run(Some(&[copy.index()].into_iter().collect()))?;
        self.record(findings, false)
    }

    fn start_review(&self, bundle: Address) -> Review<'_> {
        Review::new(&self.store, &self.indexer.splits, &self.searches, bundle)
    }

    fn record(
        &mut self,
        Findings { outcome, void, evidence, unfinished, logged, ruled_out, .. }: Findings,
        resend: bool,
    ) -> Result<()> {
        let (store, bundle) = (self.store.clone(), outcome.bundle);
        if !unfinished.is_empty() {
            let (rest, was_due) = self.unfinished.entry(bundle).or_default();
            rest.unite(&unfinished);
            *was_due |= resend;
        }
        // Evidence goes first, because once the outcome is in, nothing would look for it again.
        evidence.iter().try_for_each(|evidence| self.accuse(evidence))?;
        let outcome = (!outcome.is_empty()).then_some(Entry::Outcome(Cow::Owned(outcome)));
        let logged = (!logged.is_empty()).then_some(Entry::Logged(bundle, logged));
        // A report of a death closes its copy, so it comes after.
        let ruled_out = (!ruled_out.is_empty()).then_some(Entry::RuledOut(bundle, ruled_out));
        let rest = ruled_out.into_iter().chain(void.into_iter().map(Entry::Void)).chain(logged);
        self.commit(&Vec::from_iter(outcome.into_iter().chain(rest)))?;
        for bundle in std::mem::take(&mut self.indexer.touched).into_iter().chain([bundle]) {
            if !store.index.tally(bundle, Tally::needs_review)? {
                self.indexer.review_queue.close(bundle);
                self.indexer.doubts.clear(bundle);
            }
        }
        Ok(())
    }
}
