//! Examining a bundle that did not simply get its quorum. Nothing is written here.
//!
//! Each of its open payments is looked up by id, so its votes are counted over every bundle ever journalled, and
//! by payer, so its rivals are. All that a validator can do wrong with a vote ends here too, since an invalid
//! payment, a second copy or the weaker of two rivals never gets a quorum. The lookups are spared only where
//! [`Splits`] already knows the answer, and has seen no double vote.
//!
//! This runs on the writer's thread, so no payer may make it long. It hands on long searches, and stops after a while.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{
    Bundle, Evidence, Fate, Opposition, Part, Payment, PaymentId, PaymentVote, ValidatorIndex, ValidatorSet,
};

use super::searches::Searches;
use super::{Resend, Resending, Writer};
use crate::address::{Address, Bitmap, Spot};
use crate::disk::{Outcome, VoidReport, account_tag};
use crate::dossier::{Cast, Dossier, Sighting};
use crate::error::{Error, Result};
use crate::query::{Inquiry, Judgement, Parcel};
use crate::splits::Splits;

/// A search for one payment's rivals that needs more rows than this is left to [`Searches`].
const SHORT_SEARCH_ROWS: usize = 64;
/// An examination stops once it has read this much, which is more than a full bundle of ordinary payments takes.
const MAX_WORK: usize = 4096;
/// A payment with votes in more bundles than retries would put them in reaches its bank as an exception.
const MAX_PLAIN_COPIES: usize = 8;

pub(super) struct Examination<'a> {
    searches: &'a Searches,
    /// The rivals of the one payment that is examined, if a long search has found them.
    found: Option<&'a [PaymentId]>,
    void: Vec<VoidReport>,
    unfinished: Bitmap,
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
    pub void: Vec<VoidReport>,
    /// The payments that there was no time for.
    pub unfinished: Bitmap,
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
        let mut inquiry = Inquiry::new(&writer.holdings);
        inquiry.max_rows = SHORT_SEARCH_ROWS;
        Self {
            inquiry,
            searches: &writer.searches,
            found: None,
            void: Vec::new(),
            unfinished: Bitmap::default(),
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

    pub fn with_rivals(self, rivals: &'a [PaymentId]) -> Self {
        Self { found: Some(rivals), ..self }
    }

    /// Looks at the open payments, or `only` at some of them.
    pub fn run(mut self, only: Option<&Bitmap>) -> Result<Findings> {
        self.decide_open(only)?;
        let resend = self.resend()?;
        let Self { outcome, void, unfinished, evidence, may_be_final, in_doubt, .. } = self;
        Ok(Findings { outcome, void, unfinished, evidence, resend, may_be_final, in_doubt })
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
            if self.inquiry.work >= MAX_WORK {
                self.unfinished.insert(index);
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
            if index.tally(copy.address(), |tally| tally.verdicts.confirmed.contains(copy.index()))? {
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
            let judged = self.judge(index, dossier)?;
            for rival in &judged.rivals {
                self.accuse_pairs(dossier, rival, "overlapping_votes", Evidence::OverlappingVotes)?;
            }
            if judged.fate != Fate::Confirmed {
                self.report_if_void(dossier, &judged);
                if judged.fate != Fate::Dead {
                    self.note_stuck(dossier, &judged.opposition);
                }
                return Ok(());
            }
            self.outcome.confirmed.insert(index);
            if dossier.sightings.len() > MAX_PLAIN_COPIES {
                self.outcome.scattered.insert(index);
            }
        }
        self.mark_copies(dossier)
    }

    /// Marks every copy that could otherwise reach a quorum alone, and announce the payment again.
    fn mark_copies(&mut self, dossier: &Dossier) -> Result<()> {
        let (index, mut marked) = (&self.inquiry.holdings.index, ValidatorSet::default());
        for copy @ Sighting { spot, tally } in &dossier.sightings {
            let voters = tally.voters(spot.index());
            // A liar can vote in any number of copies. One that is left out here is marked when it is examined itself.
            if !copy.is_announced()
                && (!(voters - marked).is_empty() || spot.address() == self.outcome.bundle)
            {
                self.outcome.copies.push(*spot);
            }
            let Parcel::Imported(receipt) = &*self.inquiry.parcel(spot.address())? else {
                marked |= voters;
                continue;
            };
            // The logs may have shown no vote yet in the bundles that a receipt names.
            for Part { place, .. } in receipt.0.parts.iter().filter(|_| !dossier.is_announced()) {
                let root = place.bundle(&dossier.id).or(Err(Error::DamagedIndex))?;
                self.outcome.copies.extend(index.bundle(&root)?.map(|bundle| bundle.spot(place.index())));
            }
        }
        Ok(())
    }

    /// While its long search waits, a payment is treated as if nothing were in its way.
    fn judge(&mut self, index: usize, dossier: &Dossier) -> Result<Judgement> {
        match self.inquiry.judge(dossier) {
            Err(Error::LongSearch) => {
                if self.found.is_none() {
                    self.searches
                        .push(account_tag(&dossier.payment.terms.payer), self.outcome.bundle.spot(index));
                }
                Judgement::against(&mut self.inquiry, dossier, self.found.unwrap_or_default())
            }
            judged => judged,
        }
    }

    /// Tells the bank of votes in this bundle that it can count towards giving the money back.
    fn report_if_void(&mut self, dossier: &Dossier, judged: &Judgement) {
        let is_dead = judged.fate == Fate::Dead;
        let rivals = if is_dead { judged.rival_ids() } else { Vec::new() };
        let mut is_first = is_dead && !judged.is_recorded;
        for Sighting { spot, tally } in
            dossier.sightings.iter().filter(|it| it.spot.address() == self.outcome.bundle)
        {
            let is_news = is_dead && !tally.verdicts.dead.contains(spot.index());
            let is_void = is_dead || dossier.payment.terms.is_self_payment();
            if is_news || (is_void && tally.has_unreported_votes(spot.index())) {
                let (votes, is_first) = (tally.votes(spot.index()).count(), std::mem::take(&mut is_first));
                self.void.push(VoidReport { copy: *spot, votes, rivals: rivals.clone(), is_first });
            }
        }
    }

    fn note_stuck(&mut self, dossier: &Dossier, opposition: &Opposition) {
        let votes = dossier.voters().len();
        let may_be_final = self.resending.haste.may_be_final(votes);
        self.may_be_final += usize::from(may_be_final);
        let is_missed = |validator| {
            self.resending.is_missed_by(validator, self.waited)
                || (may_be_final && self.passed_by.contains(&validator))
        };
        let undecided = opposition.undecided(self.inquiry.quorum, dossier.voters());
        let skipped = undecided - self.inquiry.whole_logs(&dossier.payment.terms);
        if votes + skipped.len() >= self.inquiry.quorum.size() {
            self.in_doubt = Some(dossier.id);
        }
        let mut silent = undecided.iter().filter(|&validator| is_missed(validator)).peekable();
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
            let Some(earlier) = first_votes.by_validator()[validator.as_usize()] else { continue };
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
