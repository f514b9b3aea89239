//! Knowing that a bundle's payments are valid, mostly without checking their signatures.
//!
//! An honest validator stamps only bundles in which every payment is valid, so β + 1 stamps settle it. A
//! bundle that does not get them soon is checked here. Until then its payments are not reported, so the
//! past-perfect point is held where it was before the bundle's first vote, which no minimum of theirs is below.

use std::time::Duration;

use tallyline_protocol::{BundleRoot, Evidence, Payment, PaymentVote, Timestamp};

use super::View;
use super::memory::TallyKey;
use super::tally::Cast;
use crate::Seen;

/// About 30 ms of work. More in one turn would delay the stamps that make checking needless.
const CHECKS_PER_TURN: usize = 2048;
/// Added to the wait while the logs have a backlog, and are only roughly in step.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Unchecked {
    root: BundleRoot,
    since: Timestamp,
    /// The past-perfect point before the first stamp.
    pub(super) floor: Timestamp,
}

impl View {
    /// To be called when a bundle has gained a stamper.
    pub(super) fn weigh_stampers(&mut self, key: TallyKey, now: Timestamp) {
        let tally = &self.memory[key];
        if tally.invalid.is_some() {
            return;
        }
        if tally.stampers > self.network.quorum().byzantine() {
            self.settle_validity(key, Vec::new());
        } else if tally.stampers == 1 {
            self.unchecked.push_back(Unchecked {
                root: tally.root,
                since: now,
                floor: self.heads.reachable(),
            });
        }
    }

    pub(super) fn check_overdue_bundles(&mut self, now: Timestamp) {
        let wait =
            self.options.check_after + if self.catching_up { BACKLOG_PATIENCE } else { Duration::ZERO };
        self.check_bundles(|oldest, checked| now.since(oldest.since) >= wait && checked < CHECKS_PER_TURN);
    }

    /// Checks bundles, oldest first, while `is_due` says so given the number of payments checked so far.
    pub(super) fn check_bundles(&mut self, is_due: impl Fn(&Unchecked, usize) -> bool) {
        let mut checked = 0;
        while let Some(oldest) = self.unchecked.front() {
            if let Some(key) =
                self.memory.tally_of(&oldest.root).filter(|&key| self.memory[key].invalid.is_none())
            {
                if !is_due(oldest, checked) {
                    return;
                }
                checked += self.memory[key].residents.len();
                self.check(key);
            }
            self.unchecked.pop_front();
        }
    }

    fn check(&mut self, key: TallyKey) {
        let verdicts = Payment::verify_each(&self.network, self.memory.bundle(key).payments());
        let invalid =
            (0..).zip(verdicts).filter_map(|(position, verdict)| verdict.is_err().then_some(position));
        self.settle_validity(key, invalid.collect());
        let casts: Vec<_> =
            self.network.validators().filter_map(|(at, _)| self.memory[key].cast(at).cloned()).collect();
        casts.iter().for_each(|cast| self.accuse_if_invalid(key, cast));
    }

    /// The other payments of a bad bundle are valid all the same, and a receipt would count their votes.
    fn settle_validity(&mut self, key: TallyKey, invalid: Vec<u16>) {
        self.memory[key].invalid = Some(invalid);
        self.memory.warm_claims(key);
        let bundle = self.memory.bundle(key);
        for (index, id) in bundle.ids().iter().enumerate() {
            let entry = self.memory[key].residents[index].or_else(|| self.memory.entry_of(id));
            if let Some(entry) = entry.filter(|_| self.memory[key].is_known_valid(index)) {
                self.validate(entry, Some(key), Seen { bundle: bundle.clone(), index });
            }
        }
    }

    pub(super) fn accuse_if_invalid(&mut self, key: TallyKey, cast: &Cast) {
        let mut invalid = self.memory[key].invalid.iter().flatten().map(|&position| usize::from(position));
        if let Some(index) = invalid.find(|&index| cast.covers(index))
            && !self.report.has_convicted(cast.validator(), "invalid_vote")
        {
            let bundle = self.memory.bundle(key);
            let (payment, path) = (bundle.payments()[index], bundle.place(index).path);
            self.report.accuse(Evidence::InvalidVote(PaymentVote { payment, path, vote: cast.vote() }));
        }
    }
}
