//! Examining a bundle that did not simply get its quorum. Nothing is written here.
//!
//! Each of its open payments is looked up by id, so its votes are counted over every bundle ever journalled, and
//! by payer, so its rivals are. All that a validator can do wrong with a vote ends here too, since an invalid
//! payment, a second copy or the weaker of two rivals never gets a quorum. The lookups are spared only where
//! [`Splits`] already knows the answer, and has seen no double vote.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Bundle, Evidence, Payment, PaymentId, PaymentVote, ValidatorIndex};
use tallyline_service::api::archive::State;

use super::{Resend, Resending, Writer};
use crate::address::{Address, Bitmap, Spot};
use crate::disk::Outcome;
use crate::dossier::{Cast, Dossier, Opposition};
use crate::error::Result;
use crate::query::Inquiry;
use crate::splits::Splits;

pub(super) struct Examination<'a> {
    inquiry: Inquiry<'a>,
    splits: &'a Splits,
    resending: &'a Resending,
    /// How long the payments have been open.
    waited: Duration,
    /// If it is the bundle's chance to go early: the validators that have gone on to a later one.
    passed_by: BTreeSet<ValidatorIndex>,
    may_be_final: usize,
    outcome: Outcome,
    evidence: Vec<Evidence>,
    stuck: Vec<Payment>,
    silent: BTreeSet<ValidatorIndex>,
    in_doubt: Option<PaymentId>,
}

pub(super) struct Findings {
    pub outcome: Outcome,
    pub evidence: Vec<Evidence>,
    pub resend: Option<Resend>,
    /// How many of the stuck payments could have a receipt, with votes that liars hide.
    pub may_be_final: usize,
    /// One that votes in skipped parts of the logs may have confirmed.
    pub in_doubt: Option<PaymentId>,
}

impl<'a> Examination<'a> {
    pub fn new(
        writer: &'a Writer,
        bundle: Address,
        waited: Duration,
        passed_by: BTreeSet<ValidatorIndex>,
    ) -> Self {
        Self {
            inquiry: Inquiry::new(&writer.holdings),
            splits: &writer.indexer.splits,
            resending: &writer.resending,
            waited,
            passed_by,
            may_be_final: 0,
            outcome: Outcome::of(bundle),
            evidence: Vec::new(),
            stuck: Vec::new(),
            silent: BTreeSet::new(),
            in_doubt: None,
        }
    }

    /// Looks at the open payments, or `only` at some of them.
    pub fn run(mut self, only: Option<&Bitmap>) -> Result<Findings> {
        self.decide_open(only)?;
        let resend = self.resend()?;
        let Self { outcome, evidence, may_be_final, in_doubt, .. } = self;
        Ok(Findings { outcome, evidence, resend, may_be_final, in_doubt })
    }

    fn decide_open(&mut self, only: Option<&Bitmap>) -> Result<()> {
        let bundle = self.outcome.bundle;
        let (parcel, tally) = (self.inquiry.parcel(bundle)?, self.inquiry.tally(bundle)?);
        let open: Bitmap =
            tally.open().filter(|&index| only.is_none_or(|only| only.contains(index))).collect();
        if !tally.is_vouched_for(self.inquiry.quorum) {
            self.outcome.invalid = self.find_invalid(&open, parcel.payments());
        }
        let mut seen = BTreeSet::new();
        for index in open.iter() {
            if self.outcome.invalid.contains(index) {
                for ballot in tally.votes(index) {
                    self.accuse_invalid(Cast { spot: bundle.spot(index), ballot })?;
                }
                continue;
            }
            if self.decide_split(bundle.spot(index))? {
                continue;
            }
            let dossier = self.inquiry.dossier_of(parcel.payments()[index])?;
            // Liars can stamp a bundle that has one payment twice.
            if seen.insert(dossier.id) {
                self.decide(index, &dossier)?;
            }
        }
        Ok(())
    }

    /// Says whether the payment's recent copies were enough to decide it.
    fn decide_split(&mut self, spot: Spot) -> Result<bool> {
        let Some(split) = self.splits.blameless(spot) else { return Ok(false) };
        let index = &self.inquiry.holdings.index;
        for copy in &split.copies {
            if index.tally(copy.address(), |tally| tally.announced.contains(copy.index()))? {
                self.outcome.copies.push(spot);
                return Ok(true);
            }
        }
        let is_confirmed = split.is_quorum_of_two(self.inquiry.quorum);
        if is_confirmed {
            self.outcome.confirmed.insert(spot.index());
            self.outcome.copies.extend(&split.copies);
        }
        Ok(is_confirmed)
    }

    fn find_invalid(&self, open: &Bitmap, payments: &[Payment]) -> Bitmap {
        let unchecked: Vec<_> = open.iter().map(|index| payments[index]).collect();
        let verdicts = Payment::verify_each(&self.inquiry.holdings.network, &unchecked);
        open.iter().zip(verdicts).filter_map(|(index, verdict)| verdict.is_err().then_some(index)).collect()
    }

    fn decide(&mut self, index: usize, dossier: &Dossier) -> Result<()> {
        self.accuse_pairs(dossier, dossier, "double_vote", Evidence::DoubleVote)?;
        if !dossier.is_announced() {
            let (state, opposition) = self.inquiry.judge(dossier)?;
            for rival in &opposition.rivals {
                self.accuse_pairs(dossier, rival, "overlapping_votes", Evidence::OverlappingVotes)?;
            }
            match state {
                State::Confirmed => self.outcome.confirmed.insert(index),
                State::Dead => self.outcome.dead.insert(index),
                State::Pending | State::Contested => {
                    self.note_stuck(dossier, &opposition);
                    return Ok(());
                }
            }
        }
        let unmarked =
            dossier.sightings.iter().filter(|copy| !copy.tally.announced.contains(copy.spot.index()));
        self.outcome.copies.extend(unmarked.map(|copy| copy.spot));
        Ok(())
    }

    fn note_stuck(&mut self, dossier: &Dossier, opposition: &Opposition) {
        let votes = dossier.first_votes(self.inquiry.quorum).iter().flatten().count();
        let may_be_final = self.resending.haste.may_be_final(votes);
        self.may_be_final += usize::from(may_be_final);
        let is_missed = |validator| {
            self.resending.is_missed_by(validator, self.waited)
                || (may_be_final && self.passed_by.contains(&validator))
        };
        let undecided = dossier.undecided(opposition, self.inquiry.quorum);
        let skipped = undecided.iter().filter(|&&it| !self.inquiry.saw_all(it, &dossier.payment.terms));
        if votes + skipped.count() >= self.inquiry.quorum.size() {
            self.in_doubt = Some(dossier.id);
        }
        let mut silent =
            (undecided.into_iter()).filter(|&validator| votes > 0 && is_missed(validator)).peekable();
        if silent.peek().is_some() {
            self.stuck.push(dossier.payment);
            self.silent.extend(silent);
        }
    }

    /// The bundle as it is, if it is valid, so that the logs get no new body. Otherwise its stuck payments.
    fn resend(&mut self) -> Result<Option<Resend>> {
        if self.stuck.is_empty() {
            return Ok(None);
        }
        let bundle = if self.inquiry.tally(self.outcome.bundle)?.is_vouched_for(self.inquiry.quorum) {
            self.inquiry.bundle(self.outcome.bundle)?
        } else {
            Arc::new(Bundle::new(&self.inquiry.holdings.network, std::mem::take(&mut self.stuck)))
        };
        Ok(Some(Resend { bundle, validators: std::mem::take(&mut self.silent) }))
    }

    fn accuse_invalid(&mut self, cast: Cast) -> Result<()> {
        if self.wants(cast.ballot.validator, "invalid_vote") {
            self.evidence.push(Evidence::InvalidVote(self.inquiry.payment_vote(cast)?));
        }
        Ok(())
    }

    /// Accuses each validator whose first vote for `first` is joined by another for `second`.
    fn accuse_pairs(
        &mut self,
        first: &Dossier,
        second: &Dossier,
        kind: &str,
        evidence: fn(PaymentVote, PaymentVote) -> Evidence,
    ) -> Result<()> {
        let first_votes = first.first_votes(self.inquiry.quorum);
        for later in second.casts() {
            let validator = later.ballot.validator;
            let Some(earlier) = first_votes[validator.as_usize()] else { continue };
            // An imported receipt shows the same votes that the logs do.
            let repeated = first.id == second.id && (earlier.is_imported() || later.is_imported());
            if earlier.spot != later.spot && !repeated && self.wants(validator, kind) {
                let pair = evidence(self.inquiry.payment_vote(earlier)?, self.inquiry.payment_vote(later)?);
                self.evidence.push(pair);
            }
        }
        Ok(())
    }

    fn wants(&self, validator: ValidatorIndex, kind: &str) -> bool {
        !self.inquiry.holdings.summary.read().has_evidence(validator, kind)
            && !self.evidence.iter().any(|found| found.accused() == validator && found.kind() == kind)
    }
}
