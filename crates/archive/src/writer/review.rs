//! Reviewing a bundle that did not simply get its quorum. Nothing is written here.
//!
//! Each of its open payments is looked up by id, so its votes are counted over every bundle ever journalled, and
//! by payer, so its rivals are. All that a validator can do wrong with a vote ends here too, since an invalid
//! payment, a second copy or the weaker of two rivals never gets a quorum. The lookups are spared only where
//! [`Splits`] already knows the answer, and has seen no double vote.
//!
//! This runs on the writer's thread, so no payer may make it long. It hands on long searches, and stops after a while.

use std::collections::BTreeSet;

use tallyline_protocol::{
    Evidence, Fate, Opposition, Part, Payment, PaymentId, PaymentVote, ValidatorIndex, ValidatorSet,
};

use super::searches::{Found, Searches};
use crate::address::{Address, Bitmap, Location};
use crate::disk::{Outcome, VoidReport, account_tag};
use crate::error::{Error, Result};
use crate::known_payment::{KnownPayment, PaymentCopy, StoredVote};
use crate::query::{Contents, Judgement, QueryContext};
use crate::splits::Splits;
use crate::store::Store;

/// A search for one payment's rivals that needs more rows than this is left to [`Searches`].
const SHORT_SEARCH_ROWS: usize = 64;
/// A review stops once it has read this much, which is more than a full bundle of ordinary payments takes.
const MAX_WORK: usize = 4096;
/// A payment with votes in more bundles than retries would put them in reaches its bank as an exception.
const MAX_PLAIN_COPIES: usize = 8;
/// So many copies of one payment are set aside at once, which fits in an entry of the journal. The rest are still open.
const MAX_REPEATS: usize = 1 << 16;

pub(super) struct Review<'a> {
    context: QueryContext<'a>,
    splits: &'a Splits,
    searches: &'a Searches,
    /// What stands in the way of the one payment that is reviewed, if a long search has found that.
    found: Option<&'a Found>,
    /// Whether to look up the payments that may need a forker's vote. There can be very many.
    is_completing: bool,
    findings: Findings,
}

#[derive(Default)]
pub(super) struct Findings {
    pub outcome: Outcome,
    pub void: Vec<VoidReport>,
    /// The payments that there was no time for.
    pub unfinished: Bitmap,
    /// Those that wait for a long search.
    pub unsearched: Bitmap,
    pub evidence: Vec<Evidence>,
    /// The payments that more validators could vote for, and those validators.
    pub pending: Vec<(Location, ValidatorSet)>,
    /// One that votes in skipped parts of the logs may have confirmed.
    pub in_doubt: Option<PaymentId>,
    /// The same for payments that are confirmed, but only with the votes of forkers.
    pub forked: Vec<(Location, ValidatorSet)>,
    /// The payments that awaited the logs, and need not be sent to anybody any more.
    pub logged: Bitmap,
    /// The payments that are dead or contested, and that searches by reference may still meet.
    pub ruled_out: Bitmap,
}

impl<'a> Review<'a> {
    pub fn new(store: &'a Store, splits: &'a Splits, searches: &'a Searches, bundle: Address) -> Self {
        let mut context = QueryContext::new(store);
        context.max_rows = SHORT_SEARCH_ROWS;
        let findings = Findings { outcome: Outcome::of(bundle), ..Findings::default() };
        Self { context, splits, searches, found: None, is_completing: false, findings }
    }

    pub fn with_found(self, found: &'a Found) -> Self {
        Self { found: Some(found), ..self }
    }

    pub fn completing(self, is_completing: bool) -> Self {
        Self { is_completing, ..self }
    }

    /// Looks at the open payments, or `only` at some of them.
    pub fn run(mut self, only: Option<&Bitmap>) -> Result<Findings> {
        self.decide_open(only).map(|()| self.findings)
    }

    fn decide_open(&mut self, only: Option<&Bitmap>) -> Result<()> {
        let bundle = self.findings.outcome.bundle;
        let (contents, tally) = (self.context.contents(bundle)?, self.context.tally(bundle)?);
        let is_asked = |&index: &usize| only.is_none_or(|only| only.contains(index));
        let open: Bitmap = tally.open().filter(is_asked).collect();
        let invalid = match tally.forged() {
            Some(forged) => forged.clone(),
            None if tally.is_vouched_for(self.context.quorum) => Bitmap::default(),
            None if only.is_some() || !tally.needs_check() => self.find_invalid(&open, contents.payments()),
            None => {
                let forged =
                    self.find_invalid(&(0..contents.payments().len()).collect(), contents.payments());
                self.findings.outcome.forged.insert(forged).clone()
            }
        };
        let mut seen = BTreeSet::new();
        for index in open.iter() {
            let (location, is_valid) = (bundle.location(index), !invalid.contains(index));
            if self.context.work >= MAX_WORK {
                self.findings.unfinished.insert(index);
                continue;
            }
            if !is_valid {
                self.findings.outcome.invalid.insert(index);
                for ballot in tally.votes(index) {
                    self.accuse_invalid(StoredVote { location, ballot })?;
                }
            } else if self.decide_split(location)? {
                continue;
            }
            // Liars can stamp a bundle that has one payment twice.
            if !seen.insert(contents.id(index, &self.context.store.network)) {
                continue;
            }
            let mut known = self.context.with_votes(contents.payments()[index])?;
            self.accuse_pairs(&known, &known, "double_vote", Evidence::DoubleVote)?;
            self.set_aside_repeats(&mut known)?;
            if is_valid && known.copies.iter().any(|copy| copy.location.address() == bundle) {
                self.decide(index, &known)?;
            } else if self.context.recorded_death(&known)?.is_some_and(|it| it.fate == Fate::Dead) {
                // A liar's vote has listed it again, and no other copy will be reviewed.
                self.rule_out(index, &known)?;
            }
        }
        let (quorum, forkers) = (self.context.quorum, self.context.store.summary.read().forkers());
        for index in tally.verdicts.awaits_logs.iter().filter(is_asked) {
            let (location, is_imported) =
                (bundle.location(index), matches!(*contents, Contents::Imported(_)));
            if self.splits.without_double_vote(location).is_some_and(|it| it.is_logged(quorum, forkers)) {
                self.findings.logged.insert(index);
            } else if self.context.work >= MAX_WORK && !is_imported {
                self.findings.unfinished.insert(index);
            } else if is_imported || self.is_completing {
                match self.missing_from_logs(location, forkers)? {
                    missing if missing.is_empty() => self.findings.logged.insert(index),
                    missing if is_imported => self.findings.pending.push((location, missing)),
                    missing => self.findings.forked.push((location, missing)),
                }
            }
        }
        Ok(())
    }

    /// Whom a confirmed payment must still be sent to. An audit reads only logs, and each only up to a broken link. So a
    /// payment goes on being sent, like a pending one, until logs that never forked confirm it.
    fn missing_from_logs(&mut self, location: Location, forkers: ValidatorSet) -> Result<ValidatorSet> {
        let payment = self.context.payment(location)?;
        let (known, quorum) = (self.context.with_votes(payment)?, self.context.quorum);
        let logged = known.votes().filter(|stored| !stored.is_imported());
        let logged: ValidatorSet = logged.map(|stored| stored.ballot.validator).collect();
        if (logged - forkers).len() >= quorum.size() {
            return Ok(ValidatorSet::default());
        }
        let opposition = match self.context.search(&known) {
            Err(Error::LongSearch) => Opposition::default(),
            judged => judged?.opposition,
        };
        Ok(opposition.undecided(quorum, known.voters()) - forkers)
    }

    /// A liar can vote in any number of copies, and every question about the payment would read them all. Only a validator's
    /// first vote counts, and the evidence has been taken, so the other copies change no answer. A valid one is always kept.
    fn set_aside_repeats(&mut self, known: &mut KnownPayment) -> Result<()> {
        let mut repeats = known.take_repeats(self.context.quorum);
        if repeats.is_empty() {
            return Ok(());
        }
        if self.first_valid(&known.copies)?.is_none()
            && let Some(valid) = self.first_valid(&repeats)?
        {
            known.copies.push(repeats.remove(valid));
        }
        let repeats: Vec<_> = repeats.iter().take(MAX_REPEATS).map(|copy| copy.location).collect();
        self.findings.outcome.repeats.extend((!repeats.is_empty()).then_some((known.id, repeats)));
        Ok(())
    }

    fn first_valid(&mut self, copies: &[PaymentCopy]) -> Result<Option<usize>> {
        for (position, copy) in copies.iter().enumerate() {
            if self.context.is_valid(copy.location)? {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// Says whether the payment's recent copies were enough to decide it.
    fn decide_split(&mut self, location: Location) -> Result<bool> {
        let Some(split) = self.splits.without_double_vote(location) else { return Ok(false) };
        let index = &self.context.store.index;
        for copy in &split.copies {
            if index.tally(copy.address(), |tally| tally.verdicts.confirmed.contains(copy.index()))? {
                self.findings.outcome.copies.push(location);
                return Ok(true);
            }
        }
        let is_confirmed = split.is_quorum_of_two(self.context.quorum);
        if is_confirmed {
            self.findings.outcome.confirmed.insert(location.index());
            self.findings.outcome.copies.extend(&split.copies);
        }
        Ok(is_confirmed)
    }

    fn find_invalid(&self, open: &Bitmap, payments: &[Payment]) -> Bitmap {
        let unchecked: Vec<_> = open.iter().map(|index| payments[index]).collect();
        let verdicts = Payment::verify_each(&self.context.store.network, &unchecked);
        open.iter().zip(verdicts).filter_map(|(index, verdict)| verdict.is_err().then_some(index)).collect()
    }

    fn decide(&mut self, index: usize, known: &KnownPayment) -> Result<()> {
        if !known.is_announced() {
            let judged = self.judge(index, known)?;
            for rival in &judged.rivals {
                self.accuse_pairs(known, rival, "overlapping_votes", Evidence::OverlappingVotes)?;
            }
            if judged.fate != Fate::Confirmed {
                self.report_if_void(known, &judged);
                if judged.fate != Fate::Pending {
                    self.rule_out(index, known)?;
                }
                if judged.fate != Fate::Dead {
                    self.note_undecided(index, known, &judged.opposition);
                }
                return Ok(());
            }
            self.findings.outcome.confirmed.insert(index);
            if known.copies.len() > MAX_PLAIN_COPIES {
                self.findings.outcome.scattered.insert(index);
            }
        }
        self.mark_copies(known)
    }

    fn rule_out(&mut self, index: usize, KnownPayment { id, payment, .. }: &KnownPayment) -> Result<()> {
        // A check that this review has made may be about to list it.
        let is_checked = self.findings.outcome.forged.is_some();
        if is_checked || self.context.store.index.is_searchable(&payment.terms, id)? {
            self.findings.ruled_out.insert(index);
        }
        Ok(())
    }

    /// Marks every copy that could otherwise reach a quorum alone, and announce the payment again.
    fn mark_copies(&mut self, known: &KnownPayment) -> Result<()> {
        let (index, mut marked) = (&self.context.store.index, ValidatorSet::default());
        for copy @ PaymentCopy { location, tally } in &known.copies {
            let voters = tally.voters(location.index());
            // A liar can vote in any number of copies. One that is left out here is marked when it is reviewed itself.
            if !copy.is_announced()
                && (!(voters - marked).is_empty() || location.address() == self.findings.outcome.bundle)
            {
                self.findings.outcome.copies.push(*location);
            }
            let Contents::Imported(receipt) = &*self.context.contents(location.address())? else {
                marked |= voters;
                continue;
            };
            // The logs may have shown no vote yet in the bundles that a receipt names.
            for Part { place, .. } in receipt.0.parts.iter().filter(|_| !known.is_announced()) {
                let root = place.bundle(&known.id).or(Err(Error::DamagedIndex))?;
                self.findings
                    .outcome
                    .copies
                    .extend(index.bundle(&root)?.map(|bundle| bundle.location(place.index())));
            }
        }
        Ok(())
    }

    /// While its long search waits, a payment is treated as if nothing were in its way.
    fn judge(&mut self, index: usize, known: &KnownPayment) -> Result<Judgement> {
        match self.context.judge(known) {
            Err(Error::LongSearch) => {
                if let Some(Found { rivals, floors, .. }) = self.found {
                    return Judgement::against(&mut self.context, known, rivals, *floors);
                }
                let copy = self.findings.outcome.bundle.location(index);
                self.findings.unsearched.insert(index);
                self.searches.push(account_tag(&known.payment.terms.payer), copy);
                Judgement::against(&mut self.context, known, &[], ValidatorSet::default())
            }
            judged => judged,
        }
    }

    /// Tells the bank of votes in this bundle that it can count towards giving the money back.
    fn report_if_void(&mut self, known: &KnownPayment, judged: &Judgement) {
        let is_dead = judged.fate == Fate::Dead;
        let rivals = if is_dead { judged.rival_ids() } else { Vec::new() };
        let mut is_first = is_dead && !judged.is_recorded;
        for PaymentCopy { location, tally } in
            known.copies.iter().filter(|it| it.location.address() == self.findings.outcome.bundle)
        {
            let is_news = is_dead && !tally.verdicts.dead.contains(location.index());
            let is_void = is_dead || known.payment.terms.is_self_payment();
            if is_news || (is_void && tally.has_unreported_votes(location.index())) {
                let (votes, is_first) =
                    (tally.votes(location.index()).count(), std::mem::take(&mut is_first));
                self.findings.void.push(VoidReport {
                    copy: *location,
                    votes,
                    rivals: rivals.clone(),
                    is_first,
                });
            }
        }
    }

    fn note_undecided(&mut self, index: usize, known: &KnownPayment, opposition: &Opposition) {
        let (quorum, voters) = (self.context.quorum, known.voters());
        let undecided = opposition.undecided(quorum, voters);
        let skipped = undecided - self.context.whole_logs(&known.payment.terms);
        if Fate::of(quorum, voters | skipped, opposition) == Fate::Confirmed {
            self.findings.in_doubt = Some(known.id);
        }
        if !undecided.is_empty() {
            self.findings.pending.push((self.findings.outcome.bundle.location(index), undecided));
        }
    }

    fn accuse_invalid(&mut self, stored: StoredVote) -> Result<()> {
        if self.wants(stored.ballot.validator, "invalid_vote") {
            self.findings.evidence.push(Evidence::InvalidVote(self.context.payment_vote(stored)?));
        }
        Ok(())
    }

    /// Accuses each validator whose first vote for `first` is joined by another for `second`.
    fn accuse_pairs(
        &mut self,
        first: &KnownPayment,
        second: &KnownPayment,
        kind: &str,
        evidence: fn(PaymentVote, PaymentVote) -> Evidence,
    ) -> Result<()> {
        let first_votes = first.first_votes(self.context.quorum);
        for later in second.votes() {
            let validator = later.ballot.validator;
            let Some(earlier) = first_votes.by_validator()[validator.as_usize()] else { continue };
            // An imported receipt shows the same votes that the logs do.
            let repeated = first.id == second.id && (earlier.is_imported() || later.is_imported());
            if earlier.location != later.location && !repeated && self.wants(validator, kind) {
                let pair = evidence(self.context.payment_vote(earlier)?, self.context.payment_vote(later)?);
                self.findings.evidence.push(pair);
            }
        }
        Ok(())
    }

    fn wants(&self, validator: ValidatorIndex, kind: &str) -> bool {
        !self.context.store.summary.read().has_evidence(validator, kind)
            && !self
                .findings
                .evidence
                .iter()
                .any(|found| found.accused() == validator && found.kind() == kind)
    }
}
