//! Reviewing a bundle that did not simply get its quorum. Nothing is written here.
//!
//! Each of its open payments is looked up by id, so its votes are counted over every bundle ever journalled, and
//! by payer, so its rivals are. All that a validator can do wrong with a vote ends here too, since an invalid
//! payment, a second copy or the weaker of two rivals never gets a quorum. The lookups are spared only where
//! [`Splits`] already knows the answer, and has seen nothing but single yeses of round 0.
//!
//! This runs on the writer's thread, so no payer may make it long. It hands on long searches, and stops after a while.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::{
    Choice, Evidence, Fate, Kind, Part, Payment, PaymentId, Round, Timestamp, ValidatorIndex, ValidatorSet,
};

use super::case::CaseVotes;
use super::contradictions::{self, Contradiction};
use super::searches::{Found, Searches};
use crate::address::{Address, Bitmap, Location, without};
use crate::disk::{Outcome, VoidReport, account_tag, id_tag};
use crate::endings::Open;
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment, PaymentCopy, StoredVote};
use crate::query::{Contents, QueryContext};
use crate::splits::Splits;
use crate::store::Store;

/// A search for one payment's rivals that needs more rows than this is left to [`Searches`].
const SHORT_SEARCH_ROWS: usize = 64;
/// A review stops once it has read this much, which is more than a full bundle of ordinary payments takes.
const MAX_WORK: usize = 4096;
/// A payment with votes in more bundles than retries would put them in reaches its bank as an exception.
const MAX_PLAIN_COPIES: usize = 8;
/// A review reads about so many copies of one payment. If it can set most of those aside, it leaves the rest to the next.
const COPIES_AT_ONCE: usize = 256;

pub(super) struct Review<'a, 'b> {
    votes: CaseVotes<'a>,
    splits: &'b Splits,
    searches: &'b Searches,
    /// The rivals of the payments that are reviewed, if a long search has found them.
    found: Option<&'b Found>,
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
    /// Whether some of those were not looked at, since their search had been asked for before.
    pub has_passed_over: bool,
    pub evidence: Vec<Evidence>,
    /// The payments that have a yes, and that the logs have not ended.
    pub open: Vec<Open>,
    /// One that votes in skipped parts of the logs may have confirmed.
    pub in_doubt: Option<(Timestamp, PaymentId)>,
    /// The payments that awaited the logs, and need not be sent to anybody any more.
    pub logged: Bitmap,
    /// The payments that are dead or contested, or have no yes.
    pub ruled_out: Bitmap,
}

impl<'a, 'b> Review<'a, 'b> {
    pub fn new(store: &'a Store, splits: &'b Splits, searches: &'b Searches, bundle: Address) -> Self {
        let mut context = QueryContext::new(store);
        context.max_rows = SHORT_SEARCH_ROWS;
        let findings = Findings { outcome: Outcome::of(bundle), ..Findings::default() };
        Self {
            votes: CaseVotes::new(context, bundle),
            splits,
            searches,
            found: None,
            is_completing: false,
            findings,
        }
    }

    pub fn with_found(self, found: Option<&'b Found>) -> Self {
        Self { found, ..self }
    }

    pub fn completing(self, is_completing: bool) -> Self {
        Self { is_completing, ..self }
    }

    /// Looks at the open payments, or `only` at some of them. It leaves the rest once it `has_waited` for cold storage.
    pub fn run(
        mut self,
        only: Option<&Bitmap>,
        has_waited: &Cell<bool>,
    ) -> Result<(Findings, CaseVotes<'a>)> {
        self.decide_open(only, has_waited)?;
        self.complete(only).map(|()| (self.findings, self.votes))
    }

    fn context(&mut self) -> &mut QueryContext<'a> {
        &mut self.votes.context
    }

    fn store(&self) -> &'a Store {
        self.votes.context.store
    }

    fn decide_open(&mut self, only: Option<&Bitmap>, has_waited: &Cell<bool>) -> Result<()> {
        let (bundle, quorum) = (self.findings.outcome.bundle, self.context().quorum);
        let (contents, tally) = (self.context().contents(bundle)?, self.context().tally(bundle)?);
        let is_asked = |&index: &usize| {
            index < contents.payments().len() && only.is_none_or(|only| only.contains(index))
        };
        self.findings.outcome.examined = tally.verdicts.suspect.iter().filter(is_asked).collect();
        let open: Bitmap =
            tally.open().filter(is_asked).chain(self.findings.outcome.examined.iter()).collect();
        let invalid = match tally.forged() {
            Some(forged) => forged.clone(),
            None if tally.is_vouched_for(quorum) => Bitmap::default(),
            None if only.is_some() || !tally.needs_check() => self.find_invalid(&open, contents.payments()),
            None => {
                let forged =
                    self.find_invalid(&(0..contents.payments().len()).collect(), contents.payments());
                self.findings.outcome.forged.insert(forged).clone()
            }
        };
        // Another copy's review may have closed a forgery, and its voters are yet to be accused.
        let forgeries = self.findings.outcome.forged.iter().flat_map(Bitmap::iter);
        let open: Bitmap =
            forgeries.filter(|&index| tally.votes(index).next().is_some()).chain(open.iter()).collect();
        let mut seen = BTreeSet::new();
        for index in open.iter() {
            let (location, is_valid) = (bundle.location(index), !invalid.contains(index));
            let is_suspect = tally.verdicts.suspect.contains(index);
            if (self.context().work >= MAX_WORK || has_waited.get()) && !is_suspect {
                self.findings.unfinished.insert(index);
                continue;
            }
            if !is_valid {
                self.findings.outcome.invalid.insert(index);
                for (ballot, choice) in tally.votes(index).filter(|&(_, choice)| choice == Choice::Yes) {
                    self.accuse_invalid(StoredVote { location, ballot, choice })?;
                }
            } else if !is_suspect && self.decide_split(location)? {
                continue;
            } else if !is_suspect && self.awaits_search(location, &contents)? {
                self.findings.unsearched.insert(index);
                self.findings.has_passed_over = true;
                continue;
            }
            // Liars can stamp a bundle that has one payment twice.
            if !seen.insert(contents.id(index, &self.store().network)) {
                continue;
            }
            let Some(known) = self.gather(contents.payments()[index], is_suspect)?.map(Arc::new) else {
                self.findings.unfinished.insert(index);
                continue;
            };
            // Even if this copy has been set aside, its vote has put the payment back in searches.
            if is_valid {
                self.unless_a_rival_repeats(index, |review| review.decide(index, known.clone()))?;
            } else {
                self.unless_a_rival_repeats(index, |review| review.rule_out_if_dead(index, &known))?;
            }
        }
        let Findings { outcome, unfinished, .. } = &mut self.findings;
        for done in [&mut outcome.examined, &mut outcome.invalid] {
            *done = without(done, unfinished);
        }
        Ok(())
    }

    /// For an invalid copy, since no other copy of the dead payment will be reviewed.
    fn rule_out_if_dead(&mut self, index: usize, known: &KnownPayment) -> Result<()> {
        if self.context().recorded_death(known)?.is_some_and(|it| it.fate == Fate::Dead) {
            self.findings.ruled_out.insert(index);
        }
        Ok(())
    }

    /// Takes a step that reads a payment's rivals. If one of those has too many repeats, it sets some aside instead, and leaves the payment
    /// to the next review. The step may be begun again, so it must find nothing but evidence before it has read them.
    fn unless_a_rival_repeats(&mut self, index: usize, step: impl Fn(&mut Self) -> Result<()>) -> Result<()> {
        let mut most = COPIES_AT_ONCE;
        loop {
            self.context().max_copies = most;
            let taken = step(self);
            self.context().max_copies = usize::MAX;
            let Err(Error::ManyCopies(copy)) = taken else { return taken };
            let rival = self.context().payment(Location(copy))?;
            if self.gather(rival, false)?.is_none() {
                self.findings.unfinished.insert(index);
                return Ok(());
            }
            most *= 2;
        }
    }

    /// Whether nothing can be told of a payment until a search that is under way has ended.
    fn awaits_search(&self, copy: Location, contents: &Contents) -> Result<bool> {
        if !self.searches.has(copy) {
            return Ok(false);
        }
        let Store { index, network, .. } = self.store();
        let votes = index.votes(id_tag(&contents.id(copy.index(), network)))?;
        Ok(!votes.standing(network.quorum(), contents.payments()[copy.index()].terms.kind()).fate.is_final())
    }

    /// A payment with all its votes, once the evidence among them has been taken and the repeats set aside. `None` if there were too
    /// many repeats for one review.
    fn gather(&mut self, payment: Payment, is_suspect: bool) -> Result<Option<KnownPayment>> {
        let mut most = COPIES_AT_ONCE;
        loop {
            let mut known = self.context().with_first_copies(payment, most)?;
            let is_whole = known.copies.len() < most;
            if is_suspect || known.copies.len() > 1 {
                self.accuse(contradictions::within(self.store().network.quorum(), &known))?;
            }
            let repeats = self.take_repeats(&mut known)?;
            if is_whole || 2 * repeats.len() >= most {
                self.findings.outcome.repeats.extend((!repeats.is_empty()).then_some((known.id, repeats)));
                return Ok(is_whole.then_some(known));
            }
            most *= 2;
        }
    }

    /// An audit reads only logs, and each only up to a broken link. So a confirmed payment stays open until logs that never
    /// forked confirm it.
    fn complete(&mut self, only: Option<&Bitmap>) -> Result<()> {
        let (bundle, quorum) = (self.findings.outcome.bundle, self.context().quorum);
        let is_imported = matches!(*self.context().contents(bundle)?, Contents::Imported(_));
        let (tally, forkers) = (self.context().tally(bundle)?, self.store().summary.read().forkers());
        for index in tally.verdicts.awaits_logs.iter().filter(|&it| only.is_none_or(|only| only.contains(it)))
        {
            let location = bundle.location(index);
            if self.splits.plain(location).is_some_and(|it| it.is_logged(quorum, forkers)) {
                self.findings.logged.insert(index);
            } else if self.context().work >= MAX_WORK && !is_imported {
                self.findings.unfinished.insert(index);
            } else if is_imported || self.is_completing {
                self.unless_a_rival_repeats(index, |review| {
                    match review.missing_from_logs(location, forkers)? {
                        Some(open) if review.findings.open.iter().any(|other| other.id == open.id) => {}
                        Some(open) => review.findings.open.push(open),
                        None => review.findings.logged.insert(index),
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    fn missing_from_logs(&mut self, location: Location, forkers: ValidatorSet) -> Result<Option<Open>> {
        let (payment, quorum) = (self.context().payment(location)?, self.context().quorum);
        let (known, kind) = (self.context().with_votes(payment)?, payment.terms.kind());
        let can_be_logged = kind != Kind::Old && quorum.validators() - forkers.len() >= quorum.size();
        if !can_be_logged || known.logged(forkers).standing(quorum, kind).fate == Fate::Confirmed {
            return Ok(None);
        }
        // Do without the rivals if the search is long, as it is for a payer who has gone on paying. A confirmed payment's rivals
        // have few yeses.
        let rivals = match self.context().search(&known) {
            Err(Error::LongSearch) => Vec::new(),
            judged => judged?.rivals,
        };
        let spent = known.tally.voters(Round::FIRST, Choice::Yes) | forkers;
        let open = self.votes.open(Arc::new(known), Some(&rivals), forkers);
        let is_hopeless =
            kind == Kind::Cancel && (open.voted(Round::FIRST) | spent).len() == quorum.validators();
        Ok((!is_hopeless).then_some(open))
    }

    /// A validator can be made to repeat a no in any number of copies, and every question about the payment would read them
    /// all. The evidence has been taken, so those copies change no answer. A valid one is always kept, and so is one that is
    /// marked as announced.
    fn take_repeats(&mut self, known: &mut KnownPayment) -> Result<Vec<Location>> {
        let mut repeats = known.take_repeats();
        if repeats.is_empty() {
            return Ok(Vec::new());
        }
        if self.first_valid(&known.copies)?.is_none()
            && let Some(valid) = self.first_valid(&repeats)?
        {
            known.copies.push(repeats.remove(valid));
        }
        if !known.is_announced()
            && let Some(announced) = repeats.iter().position(PaymentCopy::is_announced)
        {
            known.copies.push(repeats.remove(announced));
        }
        Ok(repeats.iter().map(|copy| copy.location).collect())
    }

    fn first_valid(&mut self, copies: &[PaymentCopy]) -> Result<Option<usize>> {
        for (position, copy) in copies.iter().enumerate() {
            if self.context().is_valid(copy.location)? {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// Says whether the payment's recent copies were enough to decide it.
    fn decide_split(&mut self, location: Location) -> Result<bool> {
        let Some(split) = self.splits.plain(location) else { return Ok(false) };
        for copy in &split.copies {
            if self
                .store()
                .index
                .tally(copy.address(), |tally| tally.verdicts.confirmed.contains(copy.index()))?
            {
                self.findings.outcome.copies.push(location);
                return Ok(true);
            }
        }
        let is_confirmed = split.is_quorum_of_two(self.context().quorum);
        if is_confirmed {
            self.findings.outcome.confirmed.insert(location.index());
            self.findings.outcome.copies.extend(&split.copies);
        }
        Ok(is_confirmed)
    }

    fn find_invalid(&self, open: &Bitmap, payments: &[Payment]) -> Bitmap {
        let unchecked: Vec<_> = open.iter().map(|index| payments[index]).collect();
        let verdicts = Payment::verify_each(&self.store().network, &unchecked);
        open.iter().zip(verdicts).filter_map(|(index, verdict)| verdict.is_err().then_some(index)).collect()
    }

    fn decide(&mut self, index: usize, known: Arc<KnownPayment>) -> Result<()> {
        if known.is_announced() {
            return self.mark_copies(&known);
        }
        let judged = self.judge(index, &known)?;
        judged.rivals.iter().try_for_each(|rival| self.accuse(contradictions::between(&known, rival)))?;
        if judged.fate == Fate::Confirmed {
            self.findings.outcome.confirmed.insert(index);
            if known.copies.len() > MAX_PLAIN_COPIES {
                self.findings.outcome.scattered.insert(index);
            }
            return self.mark_copies(&known);
        }
        if judged.fate == Fate::Pending && known.tally.has_a_yes() && known.payment.terms.kind() != Kind::Old
        {
            self.note_doubt(&known, &judged);
            let rivals = (!self.findings.unsearched.contains(index)).then_some(&judged.rivals[..]);
            self.findings.open.push(self.votes.open(known.clone(), rivals, ValidatorSet::default()));
        } else if let Some(open) = self.dead_by_forkers(known.clone(), &judged)? {
            self.findings.open.push(open);
        } else {
            self.findings.ruled_out.insert(index);
        }
        self.report_if_void(index, &known, &judged);
        Ok(())
    }

    /// A dead transfer too stays open until logs that never forked show its end.
    fn dead_by_forkers(&mut self, known: Arc<KnownPayment>, judged: &Judgement) -> Result<Option<Open>> {
        let (quorum, forkers) = (self.context().quorum, self.store().summary.read().forkers());
        if !(1..=quorum.validators() - quorum.size()).contains(&forkers.len())
            || known.payment.terms.kind() != Kind::Transfer
            || !known.tally.has_a_yes()
            || judged.handed_in.is_some()
        {
            return Ok(None);
        }
        // The record of its death names only the rivals that it had then.
        let rivals = match judged.is_recorded.then(|| self.context().search(&known)) {
            None | Some(Err(Error::LongSearch)) => judged.rivals.clone(),
            Some(found) => found?.rivals,
        };
        let open = self.votes.open(known, Some(&rivals), forkers);
        Ok((open.tally.standing(quorum, Kind::Transfer).fate != Fate::Dead).then_some(open))
    }

    /// Marks every copy, so that none can reach a quorum alone and announce the payment again.
    fn mark_copies(&mut self, known: &KnownPayment) -> Result<()> {
        for copy @ PaymentCopy { location, .. } in &known.copies {
            self.findings.outcome.copies.extend((!copy.is_announced()).then_some(*location));
            let Contents::Imported(receipt) = &*self.context().contents(location.address())? else {
                continue;
            };
            // The logs may have shown no vote yet in the bundles that a receipt names.
            for Part { place, .. } in receipt.0.parts.iter().filter(|_| !known.is_announced()) {
                let named =
                    self.store().index.bundle(&place.bundle(&known.id).or(Err(Error::DamagedIndex))?)?;
                self.findings.outcome.copies.extend(named.map(|bundle| bundle.location(place.index())));
            }
        }
        Ok(())
    }

    /// While its long search waits, a payment is judged by its own votes.
    fn judge(&mut self, index: usize, known: &KnownPayment) -> Result<Judgement> {
        match self.context().judge(known) {
            Err(Error::LongSearch) => {
                if let Some(rivals) = self.found.and_then(|found| found.rivals.get(&index)) {
                    return Judgement::against(self.context(), known, rivals);
                }
                if known.tally.has_a_yes() {
                    self.findings.unsearched.insert(index);
                    let copy = self.findings.outcome.bundle.location(index);
                    self.searches.push(account_tag(&known.payment.terms.payer), copy);
                }
                Ok(Judgement::of(self.context(), known, Vec::new()))
            }
            judged => judged,
        }
    }

    /// Tells the bank of yeses that it can count towards giving the money back.
    fn report_if_void(&mut self, index: usize, known: &KnownPayment, judged: &Judgement) {
        let is_dead = judged.fate == Fate::Dead;
        let is_first = is_dead && !judged.is_recorded && known.tally.has_a_yes();
        let is_void = is_dead || known.payment.terms.kind() == Kind::Cancel;
        let has_news =
            || known.copies.iter().any(|copy| copy.tally.has_unreported_yes(copy.location.index()));
        if is_first || (is_void && has_news()) {
            let rivals = if is_dead { judged.rival_ids() } else { Vec::new() };
            self.findings.void.push(VoidReport {
                copy: self.findings.outcome.bundle.location(index),
                unused: 0,
                rivals,
                is_first,
            });
        }
    }

    fn note_doubt(&mut self, known: &KnownPayment, judged: &Judgement) {
        let (terms, quorum) = (&known.payment.terms, self.context().quorum);
        let skipped = ValidatorSet::all(quorum) - self.context().whole_logs(terms);
        let mut hoped_for = judged.tally.clone();
        hoped_for.add(Round::FIRST, Choice::Yes, skipped - judged.tally.voters(Round::FIRST, Choice::No));
        if hoped_for.standing(quorum, terms.kind()).fate == Fate::Confirmed {
            self.findings.in_doubt = self.findings.in_doubt.max(Some((terms.issued_at, known.id)));
        }
    }

    fn accuse_invalid(&mut self, stored: StoredVote) -> Result<()> {
        if self.wants(stored.ballot.validator, "invalid_vote") {
            let vote = self.context().payment_vote(stored)?;
            self.findings.evidence.push(Evidence::InvalidVote(vote));
        }
        Ok(())
    }

    fn accuse(&mut self, contradictions: Vec<Contradiction>) -> Result<()> {
        for (kind, first, second) in contradictions {
            if self.wants(first.ballot.validator, kind) {
                let (first, second) =
                    (self.context().payment_vote(first)?, self.context().payment_vote(second)?);
                self.findings.evidence.extend(Evidence::between(first, second, &self.store().network));
            }
        }
        Ok(())
    }

    fn wants(&self, validator: ValidatorIndex, kind: &str) -> bool {
        !self.store().summary.read().has_evidence(validator, kind)
            && !self
                .findings
                .evidence
                .iter()
                .any(|found| found.accused() == validator && found.kind() == kind)
    }
}
