//! A payment's fate, by its own votes and those of its [rivals](super::rivals).

use std::sync::Arc;

use tallyline_protocol::{Choice, Fate, MAX_ISSUED_AHEAD, PaymentId, Standing, Terms, ValidatorSet};

use super::QueryContext;
use crate::address::Address;
use crate::disk::{Entry, account_tag};
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment};

impl Judgement {
    /// The judgement of a payment if these are all its rivals.
    pub fn against(context: &mut QueryContext, known: &KnownPayment, rivals: &[PaymentId]) -> Result<Self> {
        let find = |&id| context.find(id)?.map(Arc::new).ok_or(Error::DamagedIndex);
        let rivals = rivals.iter().map(find).collect::<Result<_>>()?;
        context.with_releases(known, Self::of(context, known, rivals), usize::MAX)
    }

    /// The same, for rivals that have been read.
    pub fn of(context: &QueryContext, known: &KnownPayment, rivals: Vec<Arc<KnownPayment>>) -> Self {
        let mut tally = known.tally.clone();
        rivals.iter().for_each(|rival| tally.add_rival(&rival.tally));
        let Standing { fate, round } = tally.standing(context.quorum, known.payment.terms.kind());
        Self { fate, round, tally, rivals, is_recorded: false, handed_in: None }
    }

    pub fn rival_ids(&self) -> Vec<PaymentId> {
        self.rivals.iter().map(|rival| rival.id).collect()
    }
}

impl QueryContext<'_> {
    /// Fails with [`Error::LongSearch`] if it would have to go through more than [`Self::max_rows`].
    pub fn judge(&mut self, known: &KnownPayment) -> Result<Judgement> {
        self.ending(known)?.map_or_else(|| self.search(known), Ok)
    }

    /// The judgement, if it takes no search.
    pub(super) fn ending(&mut self, known: &KnownPayment) -> Result<Option<Judgement>> {
        if known.is_confirmed(self.quorum) {
            return Ok(Some(Judgement::of(self, known, Vec::new())));
        }
        self.recorded_death(known)
    }

    /// Whether the payment is undecided here, and yet may have been called final before the archive started.
    pub fn may_have_forgotten(&self, known: &KnownPayment, judged: &Judgement) -> bool {
        !judged.fate.is_final()
            && (self.unheard.could_confirm(self.quorum, known)
                || self.unheard.could_kill(self.quorum, known, judged))
    }

    /// Whether an archive that lost nothing might list this payment as confirmed, while this one does not.
    pub fn may_be_unlisted(&self, known: &KnownPayment) -> bool {
        !known.is_announced() && self.unheard.could_confirm(self.quorum, known)
    }

    pub fn recorded_death(&mut self, known: &KnownPayment) -> Result<Option<Judgement>> {
        for location in self.store.index.deaths(&known.id) {
            let location = location?;
            let report = self
                .store
                .journal
                .read(location.address())?
                .void_report(location)
                .ok_or(Error::DamagedIndex)?;
            if self.payment(report.copy)?.terms == known.payment.terms {
                return Ok(Some(Judgement {
                    is_recorded: true,
                    ..Judgement::against(self, known, &report.rivals)?
                }));
            }
        }
        Ok(None)
    }

    /// The validators whose vote for these terms cannot lie in a part of their log that was skipped.
    pub fn whole_logs(&self, terms: &Terms) -> ValidatorSet {
        let logs = self.store.network.validators().zip(&self.whole_since);
        let whole =
            logs.filter(|(_, since)| since.is_none_or(|since| since + MAX_ISSUED_AHEAD < terms.issued_at));
        whole.map(|((validator, _), _)| validator).collect()
    }

    /// A release may rest on a liar's vote that no log shows. The bank raises its floor all the same, and then the logs can never
    /// end the payments on those points.
    pub(super) fn with_releases(
        &mut self,
        known: &KnownPayment,
        mut judged: Judgement,
        max_rows: usize,
    ) -> Result<Judgement> {
        if judged.fate.is_final() {
            return Ok(judged);
        }
        let (tag, range) = (account_tag(&known.payment.terms.payer), known.payment.terms.range());
        let above = [tag, range.start.0.saturating_add(1), 0]..=[tag, u64::MAX, u64::MAX];
        for (read, row) in self.store.index.releases.walk(above).enumerate() {
            let ([.., address], start) = row?;
            if read >= max_rows {
                return Err(Error::LongSearch);
            }
            if start >= range.end {
                continue;
            }
            let Entry::Release(proof, _) = self.store.journal.read(Address(address))? else {
                return Err(Error::DamagedIndex);
            };
            if let Some(death) = proof.death_of(self.quorum, known.payment) {
                self.read_up_to = self.read_up_to.max(Address(address.saturating_add(1)));
                let round = death.votes().next().expect("it has a quorum").round();
                judged.tally.add(round, Choice::No, death.votes().map(|vote| vote.validator).collect());
                return Ok(Judgement { fate: Fate::Dead, round, handed_in: Some(Box::new(death)), ..judged });
            }
        }
        Ok(judged)
    }
}
