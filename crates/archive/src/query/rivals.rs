//! Finding a payment's rivals.
//!
//! A rival may end anywhere above the payment's `known`, so the search reads the rows of all the payer's payments that do.
//! That is a handful, unless the payer is very busy or means harm. No search is cut short and then believed: one that outruns
//! its allowance fails, and is done again where it holds up nobody else. Searches of one account share what they have read,
//! and pass over each block of rows that can tell them nothing new.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::{Choice, Claim, Fate, PaymentId, Round, Standing, Tally, ValidatorSet};

use super::QueryContext;
use super::payer_rows::Row;
use crate::disk::{Direction, id_tag, line_tag};
use crate::endings::hull::{BLOCK, Hull, are_rivals};
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment};

/// A search goes this far even if the payment is already dead, so that in an ordinary dispute every rival is seen.
const MIN_ROWS: usize = 16;
const MAX_PAGE_ROWS: usize = 4096;

/// How far the search for one payment's rivals has got.
struct RivalSearch<'a> {
    known: &'a KnownPayment,
    claim: Claim,
    /// The key from which it goes on, and how many rows it has passed.
    from: [u64; 3],
    passed: usize,
    judged: Judgement,
    /// The noes that the rivals so far amount to.
    opposed: Tally,
    /// Who has a yes of round 0 for one that overlaps the payment.
    overlapped: ValidatorSet,
}

impl<'a> RivalSearch<'a> {
    fn new(context: &QueryContext, known: &'a KnownPayment) -> Self {
        let terms = &known.payment.terms;
        Self {
            known,
            claim: terms.claim(),
            from: [
                line_tag(&terms.payer, terms.format),
                terms.known.min(terms.offset).0.saturating_add(1),
                0,
            ],
            passed: 0,
            judged: Judgement::of(context, known, Vec::new()),
            opposed: Tally::default(),
            overlapped: ValidatorSet::default(),
        }
    }

    /// Whether a rival with these votes would count. A proposal shows each validator its yes on the range, so an overlapping
    /// rival may count though it adds no no.
    fn is_news(&self, votes: &Tally, overlaps: bool) -> bool {
        let has_more = |round, than| !(votes.voters(round, Choice::Yes) - than).is_empty();
        (overlaps && has_more(Round::FIRST, self.overlapped))
            || votes.counts().any(|it| has_more(it.round, self.opposed.voters(it.round, Choice::No)))
    }

    fn add(&mut self, rival: Arc<KnownPayment>, context: &QueryContext) {
        if rival.payment.terms.range().overlaps(&self.claim.range) {
            self.overlapped |= rival.tally.voters(Round::FIRST, Choice::Yes);
        }
        self.opposed.add_rival(&rival.tally);
        let Judgement { fate, round, tally, rivals, .. } = &mut self.judged;
        tally.add_rival(&rival.tally);
        rivals.push(rival);
        Standing { fate: *fate, round: *round } = tally.standing(context.quorum, self.claim.kind);
    }
}

impl QueryContext<'_> {
    /// Looks for the payment's rivals, even if it is confirmed.
    pub fn search(&mut self, known: &KnownPayment) -> Result<Judgement> {
        let mut search = RivalSearch::new(self, known);
        while !self.advance(&mut search)? {}
        self.with_releases(known, search.judged, self.max_rows)
    }

    /// The rivals that [`Self::judge`] gives for each payment. However many they are, no row is read twice.
    pub fn rivals_of_each(&mut self, payments: &[KnownPayment]) -> Result<Vec<Vec<PaymentId>>> {
        let (mut rivals, mut searches) = (vec![Vec::new(); payments.len()], BTreeMap::new());
        for (number, known) in payments.iter().enumerate() {
            if let Some(judged) = self.ending(known)? {
                rivals[number] = judged.rival_ids();
            } else {
                let search = Box::new(RivalSearch::new(self, known));
                searches.insert((search.from, number), search);
            }
        }
        while let Some(((_, number), mut search)) = searches.pop_first() {
            if self.advance(&mut search)? {
                rivals[number] = search.judged.rival_ids();
            } else {
                searches.insert((search.from, number), search);
            }
        }
        Ok(rivals)
    }

    /// Goes through as many rows as can be kept at once. Says whether the search is over.
    fn advance(&mut self, search: &mut RivalSearch) -> Result<bool> {
        let mut position = self.rows.seek(search.from);
        while search.passed < MIN_ROWS || search.judged.fate != Fate::Dead {
            if position == self.rows.rows.len() {
                let Some(next) = self.rows.next else { break };
                if self.rows.is_full() {
                    search.from = next;
                    return Ok(false);
                }
                self.read_rows(next)?;
            } else if search.passed >= self.max_rows {
                return Err(Error::LongSearch);
            } else if position.is_multiple_of(BLOCK) && self.has_no_news(position / BLOCK, search)? {
                (position, search.passed) = (position + BLOCK, search.passed + BLOCK);
            } else {
                self.look_at_row(position, search)?;
                (position, search.passed) = (position + 1, search.passed + 1);
            }
        }
        Ok(true)
    }

    fn look_at_row(&mut self, at: usize, search: &mut RivalSearch) -> Result<()> {
        let (row, known) = (&self.rows.rows[at], search.known);
        if !are_rivals(&row.claim, &search.claim) || row.key[2] == id_tag(&known.id) {
            return Ok(());
        }
        let (overlaps, votes) = (row.claim.range.overlaps(&search.claim.range), self.votes_of_row(at)?);
        // Most rows show no new validator, and then no payment is read.
        if search.is_news(&votes, overlaps)
            && let Some(rival) = self.payment_of_row(at)?
            && rival.payment.terms.is_rival(&known.payment.terms)
        {
            search.add(rival, self);
        }
        Ok(())
    }

    /// True only if [`Self::look_at_row`] would find nothing in any row of the block.
    fn has_no_news(&mut self, number: usize, search: &RivalSearch) -> Result<bool> {
        let (Some(block), claim) = (self.rows.blocks.get_mut(number), &search.claim) else {
            return Ok(false);
        };
        if !block.hull.may_rival(claim) {
            return Ok(true);
        }
        if !std::mem::replace(&mut block.was_entered, true) {
            return Ok(false);
        }
        if block.votes.is_empty() {
            self.rows.blocks[number].votes = self.votes_of_block(number)?;
        }
        let mut all = self.rows.blocks[number].votes.iter();
        Ok(!all.any(|(votes, hull)| hull.may_rival(claim) && search.is_news(votes, hull.may_overlap(claim))))
    }

    fn votes_of_block(&mut self, number: usize) -> Result<Vec<(Arc<Tally>, Hull)>> {
        let mut all = Vec::<(Arc<Tally>, Hull)>::new();
        for at in number * BLOCK..(number + 1) * BLOCK {
            let (votes, claim) = (self.votes_of_row(at)?, self.rows.rows[at].claim);
            match all.iter_mut().rfind(|(other, _)| *other == votes) {
                Some((_, hull)) => hull.widen(&claim),
                None => all.push((votes, Hull::of(claim))),
            }
        }
        Ok(all)
    }

    /// Reads a page of rows, from the key of the next.
    fn read_rows(&mut self, next @ [payer, ..]: [u64; 3]) -> Result<()> {
        let limit = (self.rows.rows.len() / 4).clamp(MIN_ROWS, MAX_PAGE_ROWS);
        let mut page = self.store.index.outgoing.scan(
            next..=[payer, u64::MAX, u64::MAX],
            Direction::Ascending,
            limit + 1,
        )?;
        self.rows.next = page.drain(limit.min(page.len())..).next().map(|(key, _)| key);
        self.work += page.len();
        self.rows.extend(page.into_iter().map(|(key, listed)| Row {
            key,
            claim: listed.claim(key[1]),
            location: listed.location,
            votes: None,
            known: None,
        }));
        Ok(())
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
