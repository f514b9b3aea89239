//! Examining a bundle that did not simply get its quorum.
//!
//! Each of its open payments is looked up by id, so its votes are counted over every bundle ever journalled, and
//! by payer, so its rivals are. All that a validator can do wrong with a vote ends here too, since an invalid
//! payment, a second copy or the weaker of two rivals never gets a quorum. The lookups are spared only where
//! [`Splits`] already knows the answer, and has seen no double vote.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{
    Bundle, BundleRoot, Evidence, Payment, PaymentId, PaymentVote, Receipt, ValidatorIndex,
};
use tallyline_service::api::archive::State;
use tokio::sync::mpsc;

use super::{Resend, Resending, Writer};
use crate::address::{Address, Bitmap, Spot};
use crate::disk::{Direction, Entry, Outcome};
use crate::dossier::{Cast, Dossier, Opposition};
use crate::error::Result;
use crate::query::Inquiry;
use crate::splits::Splits;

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
    fn whole(bundle: Address, waited: Duration) -> Self {
        Self { bundle, only: None, waited }
    }
}

struct Examination<'a> {
    inquiry: Inquiry<'a>,
    splits: &'a Splits,
    resending: &'a Resending,
    waited: Duration,
    /// If it is the bundle's chance to go early: who has gone on to a later one, and how many payments may be final.
    passed_by: BTreeSet<ValidatorIndex>,
    may_be_final: usize,
    outcome: Outcome,
    evidence: Vec<Evidence>,
    stuck: Vec<Payment>,
    silent: BTreeSet<ValidatorIndex>,
    in_doubt: Option<PaymentId>,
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
        Ok(self.poll_docket(now)?.map(|bundle| Due::whole(bundle, self.indexer.docket.waited(bundle, now))))
    }

    /// Examines the next bundle that is due, and says whether there was one. What is stuck goes to `outbox` if that has
    /// room. Otherwise it is owed, and goes as soon as there is: the docket's backoff would leave the outbox idle.
    pub fn examine_next(&mut self, now: Duration, outbox: &mpsc::Sender<Resend>) -> Result<bool> {
        let mut room = outbox.try_reserve().ok();
        // Ahead of what is owed, which may be stuck for want of it.
        if room.is_some()
            && let Some((refill, room)) =
                self.poll_refill(now)?.and_then(|refill| Some((refill, room.take()?)))
        {
            room.send(refill);
            return Ok(true);
        }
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
        let holdings = self.holdings.clone();
        let mut examination = Examination {
            inquiry: Inquiry::new(&holdings),
            splits: &self.indexer.splits,
            resending: &self.resending,
            waited,
            passed_by: if Resending::is_early(waited) { self.passed_by(bundle)? } else { BTreeSet::new() },
            may_be_final: 0,
            outcome: Outcome::of(bundle),
            evidence: Vec::new(),
            stuck: Vec::new(),
            silent: BTreeSet::new(),
            in_doubt: None,
        };
        examination.run(only.as_ref())?;
        let mut resend = examination.resend()?;
        let Examination { outcome, evidence, may_be_final, in_doubt, .. } = examination;
        self.indexer.doubts.handle_examined(bundle, in_doubt, only.is_none());
        if Resending::is_early(waited) && may_be_final > 0 {
            let payments = resend.as_ref().map_or(may_be_final, |resend| resend.bundle.ids().len());
            let is_admitted = self.resending.haste.admit(payments);
            resend.take_if(|_| !is_admitted);
        }
        // Evidence goes first, because once the outcome is in, nothing would look for it again.
        evidence.iter().try_for_each(|evidence| self.accuse(evidence))?;
        if !outcome.is_empty() {
            self.commit(&[Entry::Outcome(Cow::Owned(outcome))])?;
        }
        for bundle in std::mem::take(&mut self.indexer.touched).into_iter().chain([bundle]) {
            if holdings.index.tally(bundle, |tally| tally.open().next().is_none())? {
                self.indexer.docket.close(bundle);
                self.indexer.doubts.clear(bundle);
            }
        }
        Ok(resend)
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

    /// Takes a verified receipt as votes, and says whether its payment is now confirmed here.
    ///
    /// It waits for any bundle on which the receipt has more than β votes that were not skipped. Only such
    /// a bundle could later reach a quorum alone and announce the payment again, and an honest validator's log is about
    /// to bring it.
    pub fn import(&mut self, receipt: &Receipt) -> Result<bool> {
        let holdings = self.holdings.clone();
        let (quorum, dossier) =
            (holdings.network.quorum(), Inquiry::new(&holdings).dossier_of(*receipt.payment())?);
        if dossier.is_confirmed(quorum) {
            return Ok(true);
        }
        // Whoever holds a receipt can divide one bundle's votes among any number of parts.
        let mut to_come: BTreeMap<BundleRoot, usize> = BTreeMap::new();
        for part in &receipt.0.parts {
            let root = part.place.bundle(&dossier.id).expect("the receipt was verified");
            let votes = part.votes.iter().filter(|vote| !holdings.summary.read().has_skipped(vote));
            *to_come.entry(root).or_default() += votes.count();
        }
        for (root, votes) in to_come {
            if votes > quorum.byzantine() && holdings.index.bundle(&root)?.is_none() {
                return Ok(false);
            }
        }
        let address = self.appender.end();
        self.commit(&[Entry::Receipt(Cow::Borrowed(receipt))])?;
        self.examine(Due::whole(address, Duration::ZERO)).map(|_| true)
    }
}

impl Examination<'_> {
    fn run(&mut self, only: Option<&Bitmap>) -> Result<()> {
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
