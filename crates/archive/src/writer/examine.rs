//! Which bundle is examined next, and what is done with the [`Findings`].

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

use tallyline_protocol::ValidatorIndex;
use tokio::sync::mpsc;

use super::examination::{Examination, Findings};
use super::searches::Found;
use super::{Resend, Resending, Writer};
use crate::address::{Address, Bitmap};
use crate::disk::{Direction, Entry};
use crate::error::Result;

/// What to examine next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Due {
    bundle: Address,
    /// The payments that matter, if not all. The others may simply be gathering their votes.
    only: Option<Bitmap>,
    /// How long they have been open.
    waited: Duration,
}

impl Due {
    pub fn whole(bundle: Address, waited: Duration) -> Self {
        Self { bundle, only: None, waited }
    }
}

impl Writer {
    /// Split quorums come first, so that no backlog of bundles that only need closing can hold up a payment.
    /// Owed re-sends are next, if there is room to send them.
    pub fn poll_due(&mut self, now: Duration, has_room: bool) -> Result<Option<Due>> {
        while let Some((bundle, ripe)) = self.indexer.splits.poll_ripe() {
            if self.holdings.index.tally(bundle, |tally| ripe.iter().any(|index| tally.is_open(index)))? {
                return Ok(Some(Due { bundle, only: Some(ripe), waited: Duration::ZERO }));
            }
        }
        while has_room && let Some(bundle) = self.resending.poll_owed() {
            if self.holdings.index.tally(bundle, |tally| tally.open().next().is_some())? {
                return Ok(Some(Due::whole(bundle, Duration::MAX)));
            }
        }
        let next = match self.poll_docket(now)? {
            // It goes on where it stopped, so that its last payments get their turn.
            Some(bundle) => Some((bundle, self.unfinished.remove(&bundle))),
            None => self.unfinished.pop_first().map(|(bundle, rest)| (bundle, Some(rest))),
        };
        Ok(next.map(|(bundle, only)| Due { bundle, only, waited: self.indexer.docket.waited(bundle, now) }))
    }

    /// Examines the next bundle that is due, and says whether there was one. What is stuck goes to `outbox` if that has
    /// room. Otherwise it is owed, and goes as soon as there is: the docket's backoff would leave the outbox idle.
    pub fn examine_next(&mut self, now: Duration, outbox: &mpsc::Sender<Resend>) -> Result<bool> {
        let room = match outbox.try_reserve() {
            // Ahead of what is owed, which may be stuck for want of it.
            Ok(room) if let Some(refill) = self.poll_refill(now)? => {
                room.send(refill);
                return Ok(true);
            }
            room => room.ok(),
        };
        let Some(due) = self.poll_due(now, room.is_some())? else { return Ok(false) };
        let bundle = due.bundle;
        match (self.examine(due)?, room) {
            (Some(resend), Some(room)) => {
                self.holes.handle_resend(&resend.bundle);
                room.send(resend);
            }
            (Some(_), None) => self.resending.owe(bundle),
            (None, _) => {}
        }
        Ok(true)
    }

    /// The next bundle that is due, if any: from the docket, or else in its turn among the parked.
    fn poll_docket(&mut self, now: Duration) -> Result<Option<Address>> {
        let (docket, index) = (&mut self.indexer.docket, &self.holdings.index);
        if let Some(bundle) = docket.poll_due(now) {
            if !docket.holds(bundle) {
                index.parked.insert([([bundle.0], ())]);
            }
            return Ok(Some(bundle));
        }
        while let Some(from) = docket.poll_round(now) {
            let next = index.parked.scan([from.0]..=[u64::MAX], Direction::Ascending, 1)?;
            let next = next.first().map(|&([bundle], ())| Address(bundle));
            docket.handle_parked(next, now);
            if let Some(bundle) = next.filter(|&bundle| !docket.holds(bundle))
                && index.tally(bundle, |tally| tally.open().next().is_some())?
            {
                return Ok(Some(bundle));
            }
        }
        Ok(None)
    }

    /// Announces whatever fates can now be told among a bundle's open payments.
    pub fn examine(&mut self, Due { bundle, only, waited }: Due) -> Result<Option<Resend>> {
        let passed_by = if Resending::is_early(waited) { self.passed_by(bundle)? } else { BTreeSet::new() };
        let mut findings = Examination::new(self, bundle, waited, passed_by).run(only.as_ref())?;
        let (mut resend, may_be_final) = (findings.resend.take(), findings.may_be_final);
        let is_whole = only.is_none() && findings.unfinished.is_empty();
        self.indexer.doubts.handle_examined(bundle, findings.in_doubt, is_whole);
        if Resending::is_early(waited) && may_be_final > 0 {
            let payments = resend.as_ref().map_or(may_be_final, |resend| resend.bundle.ids().len());
            let is_admitted = self.resending.haste.admit(payments);
            resend.take_if(|_| !is_admitted);
        }
        self.record(findings).map(|()| resend)
    }

    /// Examines a payment again, with the rivals that a long search has found.
    pub fn handle_found(&mut self, Found { copy, rivals }: Found) -> Result<()> {
        if rivals.is_empty() {
            return Ok(());
        }
        let examination = Examination::new(self, copy.address(), Duration::ZERO, BTreeSet::new());
        let findings = examination.with_rivals(&rivals).run(Some(&[copy.index()].into_iter().collect()))?;
        self.record(findings)
    }

    fn record(&mut self, Findings { outcome, void, evidence, unfinished, .. }: Findings) -> Result<()> {
        let (holdings, bundle) = (self.holdings.clone(), outcome.bundle);
        if !unfinished.is_empty() {
            self.unfinished.entry(bundle).or_default().unite(&unfinished);
        }
        // Evidence goes first, because once the outcome is in, nothing would look for it again.
        evidence.iter().try_for_each(|evidence| self.accuse(evidence))?;
        let outcome = (!outcome.is_empty()).then_some(Entry::Outcome(Cow::Owned(outcome)));
        self.commit(&Vec::from_iter(outcome.into_iter().chain(void.into_iter().map(Entry::Void))))?;
        for bundle in std::mem::take(&mut self.indexer.touched).into_iter().chain([bundle]) {
            if holdings.index.tally(bundle, |tally| tally.open().next().is_none())? {
                self.indexer.docket.close(bundle);
                self.indexer.doubts.clear(bundle);
            }
        }
        Ok(())
    }

    /// The validators whose last stamp is on a bundle that came after this one.
    fn passed_by(&self, bundle: Address) -> Result<BTreeSet<ValidatorIndex>> {
        let mut passed_by = BTreeSet::new();
        for (validator, _) in self.holdings.network.validators() {
            if let Some(root) = self.resending.haste.last_stamped(validator)
                && self.holdings.index.bundle(&root)? > Some(bundle)
            {
                passed_by.insert(validator);
            }
        }
        Ok(passed_by)
    }
}
