//! Finding a payment's rivals, and so its fate.
//!
//! A rival may end anywhere above the payment's `known`, so the search reads the rows of all the payer's payments that do.
//! That is a handful, unless the payer is very busy or means harm. No search is cut short and then believed: one that outruns
//! its allowance fails, and is done again where it holds up nobody else. Searches of one account share what they have read.

use std::sync::Arc;

use tallyline_protocol::{
    Choice, Fate, MAX_ISSUED_AHEAD, PaymentId, Round, Standing, Tally, Terms, ValidatorSet,
};

use super::QueryContext;
use super::payer_rows::{Row, Rows};
use crate::address::Address;
use crate::disk::{Direction, Entry, account_tag, id_tag, line_tag};
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment};

/// A search goes this far even if the payment is already dead, so that in an ordinary dispute every rival is seen.
const MIN_ROWS: usize = 16;
const MAX_PAGE_ROWS: usize = 4096;
/// Some ten megabytes. A longer search keeps nothing for the next.
const MAX_KEPT_ROWS: usize = 1 << 16;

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
        if known.is_confirmed(self.quorum) {
            return Ok(Judgement::of(self, known, Vec::new()));
        }
        self.recorded_death(known)?.map_or_else(|| self.search(known), Ok)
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

    /// Looks for the payment's rivals, even if it is confirmed.
    pub fn search(&mut self, known: &KnownPayment) -> Result<Judgement> {
        let (terms, claim) = (&known.payment.terms, known.payment.terms.claim());
        let from =
            [line_tag(&terms.payer, terms.format), terms.known.min(terms.offset).0.saturating_add(1), 0];
        let mut position = self.rows.seek(from);
        let (mut judged, mut opposed) = (Judgement::of(self, known, Vec::new()), Tally::default());
        // A proposal shows each validator its yes on the range, so an overlapping rival is kept even if it adds no no.
        let (mut overlapped, mut last) = (ValidatorSet::default(), None::<Arc<Tally>>);
        for read in 0.. {
            if (read >= MIN_ROWS && judged.fate == Fate::Dead) || !self.read_rows(&mut position)? {
                break;
            }
            if read >= self.max_rows {
                return Err(Error::LongSearch);
            }
            let (at, row) = (position, &self.rows.rows[position]);
            position += 1;
            if !row.claim.is_rival(&claim) || row.key[2] == id_tag(&known.id) {
                continue;
            }
            let (overlaps, votes) = (row.claim.range.overlaps(&claim.range), self.votes_of_row(at)?);
            let is_like_last = last.replace(votes.clone()).is_some_and(|last| Arc::ptr_eq(&last, &votes));
            let has_more = |round, than| !(votes.voters(round, Choice::Yes) - than).is_empty();
            // Most rows show no new validator, and then no payment is read.
            let is_news = (overlaps && has_more(Round::FIRST, overlapped))
                || (!is_like_last
                    && votes.counts().any(|it| has_more(it.round, opposed.voters(it.round, Choice::No))));
            if !is_news {
                continue;
            }
            let Some(rival) = self.payment_of_row(at)?.filter(|it| it.payment.terms.is_rival(terms)) else {
                last = None;
                continue;
            };
            if overlaps {
                overlapped |= rival.tally.voters(Round::FIRST, Choice::Yes);
            }
            opposed.add_rival(&rival.tally);
            judged.tally.add_rival(&rival.tally);
            judged.rivals.push(rival);
            Standing { fate: judged.fate, round: judged.round } =
                judged.tally.standing(self.quorum, claim.kind);
        }
        self.with_releases(known, judged, self.max_rows)
    }

    /// A release may rest on a liar's vote that no log shows. The bank raises its floor all the same, and then the logs can never
    /// end the payments on those points.
    fn with_releases(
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

    /// Sees to it that there is a row at `position`, unless the payer has no more.
    fn read_rows(&mut self, position: &mut usize) -> Result<bool> {
        if *position == self.rows.rows.len()
            && let Some(next @ [payer, ..]) = self.rows.next
        {
            let limit = (*position / 4).clamp(MIN_ROWS, MAX_PAGE_ROWS);
            let mut page = self.store.index.outgoing.scan(
                next..=[payer, u64::MAX, u64::MAX],
                Direction::Ascending,
                limit + 1,
            )?;
            if *position >= MAX_KEPT_ROWS {
                (self.rows, *position) = (Rows::starting_at(next), 0);
            }
            self.rows.next = page.drain(limit.min(page.len())..).next().map(|(key, _)| key);
            self.work += page.len();
            self.rows.rows.extend(page.into_iter().map(|(key, listed)| Row {
                key,
                claim: listed.claim(key[1]),
                location: listed.location,
                votes: None,
                known: None,
            }));
        }
        Ok(*position < self.rows.rows.len())
    }

    fn votes_of_row(&mut self, at: usize) -> Result<Arc<Tally>> {
        if let Some(votes) = &self.rows.rows[at].votes {
            return Ok(votes.clone());
        }
        self.work += 1;
        let votes = self.store.index.votes(self.rows.rows[at].key[2])?;
        let before = self.rows.rows[..at].last().and_then(|row| row.votes.clone());
        let votes = before.filter(|before| **before == votes).unwrap_or_else(|| Arc::new(votes));
        Ok(self.rows.rows[at].votes.insert(votes).clone())
    }

    fn payment_of_row(&mut self, at: usize) -> Result<Option<Arc<KnownPayment>>> {
        if let Some(known) = &self.rows.rows[at].known {
            return Ok(known.clone());
        }
        let known = self.find_at(self.rows.rows[at].location)?.map(Arc::new);
        Ok(self.rows.rows[at].known.insert(known).clone())
    }
}
