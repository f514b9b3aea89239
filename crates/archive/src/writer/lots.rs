//! Reviewing by the bundle. A *lot* is the payments of one bundle that have the same votes in it, as nearly all do that an outage has left.
//!
//! An ordinary review looks up each payment's copies and rivals, and does so again at every step. A lot is driven to its end from its
//! own tally, and its payments are looked up only then, side by side. Any that has another copy or a rival is left to an ordinary
//! review, and so is a lot that gets no further.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use rayon::prelude::*;
use tallyline_protocol::{Account, Fate, Kind, Offset, Payment, PaymentId, Run, Terms, ValidatorSet};

use super::case::CaseVotes;
use super::{Indexer, Writer};
use crate::address::{Address, Bitmap, Location};
use crate::disk::{Entry, Outcome, id_tag, line_tag};
use crate::endings::{Lot, NoProgress};
use crate::error::{Error, Result};
use crate::known_payment::{KnownPayment, PaymentCopy};
use crate::query::{Contents, QueryContext};
use crate::store::Store;

/// Fewer gain nothing.
const LEAST_PAYMENTS: usize = 8;
/// So many payments are one thread's turn.
const CHUNK: usize = 32;
/// A busy payer's line is read at most this often, and not for each of its payments.
const TIDY_FOR: Duration = Duration::from_secs(1);
/// A longer line is left to a long search, which holds up nobody else.
const MAX_LINE_ROWS: usize = 1 << 18;

/// A payer, a run, and its `known`.
type RunAbove = (Account, Option<Run>, Offset);

/// Whether all that lies above a run's `known` is of that run, with no overlap. Then none of its payments has a rival.
#[derive(Default)]
pub(super) struct TidyLines {
    known: Mutex<HashMap<RunAbove, bool>>,
    until: Duration,
}

impl TidyLines {
    fn has_no_rival(&self, store: &Store, terms: &Terms) -> Result<bool> {
        let key = (terms.payer, terms.run, terms.known);
        if let Some(&is_tidy) = self.known.lock().get(&key) {
            return Ok(is_tidy);
        }
        let line = line_tag(&terms.payer, terms.format);
        let above = [line, terms.known.0.saturating_add(1), 0]..=[line, u64::MAX, u64::MAX];
        let (mut rows, mut end, mut is_tidy) = (0, Offset(0), true);
        for row in store.index.outgoing.walk(above) {
            let ([_, last, _], listed) = row?;
            let claim = listed.claim(last);
            let is_alone = rows == 0 && claim == terms.claim();
            is_tidy = (is_alone || Run::same(claim.run, terms.run))
                && claim.range.start >= end
                && rows < MAX_LINE_ROWS;
            (rows, end) = (rows + 1, claim.range.end);
            if !is_tidy {
                break;
            }
        }
        if rows > CHUNK {
            self.known.lock().insert(key, is_tidy);
        }
        Ok(is_tidy)
    }
}

impl Writer {
    /// Deals with a bundle's lot, if it has one. Returns the payments that need no other review now.
    pub(super) fn review_lot(&mut self, bundle: Address) -> Result<Bitmap> {
        let (store, quorum) = (self.store.clone(), self.store.network.quorum());
        let is_backlog =
            self.indexer.review_queue.is_of_a_large_backlog(store.index.tally(bundle, |it| it.issued_at)?);
        let alike = store.index.tally(bundle, |tally| {
            (is_backlog || tally.ballots().iter().any(|it| !it.is_plain())).then(|| tally.alike()).flatten()
        })?;
        let Some((alike, votes)) =
            alike.filter(|(it, votes)| it.iter().count() >= LEAST_PAYMENTS && votes.has_a_yes())
        else {
            return Ok(Bitmap::default());
        };
        let fate = votes.standing(quorum, Kind::Transfer).fate;
        let has_forkers = !store.summary.read().forkers().is_empty();
        // A death that needs a forker's no must go on.
        if (fate == Fate::Pending && !is_backlog) || (fate == Fate::Dead && has_forkers) {
            return Ok(Bitmap::default());
        }
        let mut context = QueryContext::new(&store);
        let contents = context.contents(bundle)?;
        if !self.check_whole(bundle, contents.payments())? {
            return Ok(Bitmap::default());
        }
        let fits = |&index: &usize| {
            contents.payments().get(index).is_some_and(|Payment { terms, .. }| {
                terms.kind() == Kind::Transfer && (fate.is_final() || terms.deadline < context.caught_up_to)
            })
        };
        let positions: Bitmap = alike.iter().filter(fits).collect();
        if fate.is_final() {
            return self.end_lot(bundle, &contents, &positions, fate);
        }
        let Some(first) =
            positions.iter().next().filter(|_| 2 * positions.iter().count() > contents.payments().len())
        else {
            return Ok(Bitmap::default());
        };
        let stampers = context.tally(bundle)?.ballots().iter().map(|ballot| ballot.validator).collect();
        let copy = PaymentCopy { location: bundle.location(first), tally: context.tally(bundle)? };
        let known =
            KnownPayment::new(contents.id(first, &store.network), contents.payments()[first], vec![copy]);
        let mut votes = CaseVotes::new(context, bundle);
        let open = votes.open(Arc::new(known), Some(&[]), ValidatorSet::default());
        let lot = Lot {
            key: bundle,
            name: contents.id(0, &store.network),
            open: &open,
            positions: &positions,
            stampers,
        };
        match self.proposer.consider_lot(lot, &mut votes, self.now)? {
            Ok(again) => {
                again.into_iter().for_each(|due| self.indexer.review_queue.bring_forward(bundle, due))
            }
            Err(NoProgress) => return Ok(Bitmap::default()),
        }
        Ok(positions)
    }

    /// Whether all of a bundle's payments are valid. If nobody has vouched for that, they are checked.
    fn check_whole(&mut self, bundle: Address, payments: &[Payment]) -> Result<bool> {
        if let Some(is_valid) =
            self.store.index.tally(bundle, |tally| tally.forged().map(Bitmap::is_empty))?
        {
            return Ok(is_valid);
        }
        let holds =
            |some: &[Payment]| Payment::verify_each(&self.store.network, some).iter().all(|it| it.is_ok());
        let is_valid = payments.par_chunks(2 * CHUNK).all(holds);
        if is_valid {
            let outcome = Outcome { forged: Some(Bitmap::default()), ..Outcome::of(bundle) };
            self.commit(&[Entry::Outcome(Cow::Owned(outcome))])?;
        }
        Ok(is_valid)
    }

    /// Announces those that nothing else bears on, and returns them.
    fn end_lot(
        &mut self,
        bundle: Address,
        contents: &Contents,
        positions: &Bitmap,
        fate: Fate,
    ) -> Result<Bitmap> {
        if self.tidy_lines.until <= self.now {
            self.tidy_lines = TidyLines { until: self.now + TIDY_FOR, ..TidyLines::default() };
        }
        let (store, lines) = (&*self.store, &self.tidy_lines);
        let is_plain = |index: usize| {
            let (id, terms) = (contents.id(index, &store.network), &contents.payments()[index].terms);
            // The loser's review is what finds a validator's yeses for two rivals.
            Ok(is_only_copy(store, &id, bundle.location(index))?
                && (fate == Fate::Confirmed
                    || (store.index.deaths(&id).next().transpose()?.is_none()
                        && lines.has_no_rival(store, terms)?)))
        };
        let all = Vec::from_iter(positions.iter());
        let plain =
            all.par_iter().with_min_len(CHUNK).map(|&index| is_plain(index)).collect::<Result<Vec<_>>>()?;
        let ended: Bitmap =
            all.into_iter().zip(plain).filter_map(|(index, is_plain)| is_plain.then_some(index)).collect();
        if !ended.is_empty() {
            self.commit(&[match fate {
                Fate::Confirmed => {
                    Entry::Outcome(Cow::Owned(Outcome { confirmed: ended.clone(), ..Outcome::of(bundle) }))
                }
                _ => Entry::Dead(bundle, ended.clone()),
            }])?;
        }
        Ok(ended)
    }
}

fn is_only_copy(store: &Store, id: &PaymentId, copy: Location) -> Result<bool> {
    Ok(store.index.voted(id_tag(id)).take(2).collect::<Result<Vec<_>>>()? == [copy])
}

impl Indexer {
    pub(super) fn apply_deaths(
        &mut self,
        report: Address,
        bundle: Address,
        positions: &Bitmap,
    ) -> Result<()> {
        let contents = self.store.contents(bundle)?;
        let describe = |index: usize| {
            Some((index, &contents.payments().get(index)?.terms, contents.id(index, &self.store.network)))
        };
        let dead = positions
            .iter()
            .map(describe)
            .collect::<Option<Vec<_>>>()
            .ok_or(Error::DamagedJournal(report.0))?;
        self.store.index.add_deaths(report, bundle, &dead)?;
        self.store.summary.write().dead += dead.len() as u64;
        self.touched.insert(bundle);
        Ok(())
    }
}
