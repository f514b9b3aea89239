//! Reviewing by the bundle. A *lot* is the payments of one bundle that have the same votes in it, as nearly all do that an outage has left.
//!
//! An ordinary review looks up each payment's copies and rivals, and does so again at every step. A lot is driven to its end from its
//! own tally, and its payments are looked up [only then](super::ended_lots). One that gets no further is left to an ordinary review.

use std::borrow::Cow;
use std::sync::Arc;

use rayon::prelude::*;
use tallyline_protocol::{Fate, Kind, MAX_BUNDLE_PAYMENTS, Payment, ValidatorSet};

use super::Writer;
use super::case::CaseVotes;
use super::reviewing::Due;
use crate::address::{Address, Bitmap};
use crate::disk::{Entry, Outcome};
use crate::endings::{Lot, NoProgress};
use crate::error::Result;
use crate::known_payment::{KnownPayment, PaymentCopy};
use crate::query::QueryContext;
use crate::store::Store;
use crate::tally::Alike;

/// The smallest lot. Reviewing fewer payments together gains nothing.
const LEAST_PAYMENTS: usize = 8;
/// So many payments are one thread's turn.
pub(super) const CHUNK: usize = 32;

impl Store {
    /// A bundle's lot and its fate, if `spare` validators may be ignored besides the `unheeded`.
    fn lot(&self, bundle: Address, spare: usize, unheeded: ValidatorSet) -> Result<Option<(Alike, Fate)>> {
        let alike = self.index.tally(bundle, |tally| tally.alike(spare, unheeded))?;
        let alike = alike.filter(|it| it.positions.iter().count() >= LEAST_PAYMENTS && it.votes.has_a_yes());
        Ok(alike.map(|it| {
            let fate = it.votes.standing(self.network.quorum(), Kind::Transfer).fate;
            (it, fate)
        }))
    }

    /// The largest lot of a bundle that has ended.
    pub(super) fn ended_lot(&self, bundle: Address) -> Result<Option<(Bitmap, Fate)>> {
        // A forker's no may be in no cut, so a lot is dead only by the other validators' votes.
        let forkers = self.summary.read().forkers();
        for unheeded in [forkers].into_iter().chain((!forkers.is_empty()).then(ValidatorSet::default)) {
            for spare in [self.network.quorum().byzantine(), 0] {
                match self.lot(bundle, spare, unheeded)? {
                    Some((lot, fate))
                        if fate == Fate::Confirmed || (fate == Fate::Dead && unheeded == forkers) =>
                    {
                        return Ok(Some((lot.positions, fate)));
                    }
                    Some((lot, _)) if lot.ignored == unheeded => break,
                    _ => {}
                }
            }
        }
        Ok(None)
    }
}

impl Writer {
    /// Deals with a bundle's lot, if it has one. Returns the payments that need no other review now. If the lot has ended, the
    /// review of the `rest` is put off until it has been announced; with no such review, the lot is left alone.
    pub(super) fn review_lot(&mut self, bundle: Address, rest: Option<Due>) -> Result<Bitmap> {
        let store = self.store.clone();
        let (issued_at, is_plain) =
            store.index.tally(bundle, |it| (it.issued_at, it.ballots().iter().all(|it| it.is_plain())))?;
        let is_backlog = self.indexer.review_queue.is_of_a_large_backlog(issued_at);
        if is_plain && !is_backlog {
            return Ok(Bitmap::default());
        }
        // It has a quorum's votes, so an honest validator has checked its payments.
        if let Some(((positions, _), rest)) = store.ended_lot(bundle)?.zip(rest) {
            self.ended_lots.push(bundle, rest, positions.iter().count());
            return Ok((0..MAX_BUNDLE_PAYMENTS).collect());
        }
        let unheeded = store.summary.read().forkers() - self.proposer.asked_validators();
        let lot =
            if is_backlog { store.lot(bundle, self.proposer.spare_validators(), unheeded)? } else { None };
        let Some((alike, Fate::Pending)) = lot else { return Ok(Bitmap::default()) };
        let mut context = QueryContext::new(&store);
        let contents = context.contents(bundle)?;
        if !self.check_whole(bundle, contents.payments())? {
            return Ok(Bitmap::default());
        }
        let fits = |&index: &usize| {
            contents.payments().get(index).is_some_and(|Payment { terms, .. }| {
                terms.kind() == Kind::Transfer && terms.deadline < context.caught_up_to
            })
        };
        let positions: Bitmap = alike.positions.iter().filter(fits).collect();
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
        let open = votes.open(Arc::new(known), Some(&[]), alike.ignored);
        let lot = Lot {
            key: bundle,
            name: contents.id(0, &store.network),
            open: &open,
            positions: &positions,
            stampers,
        };
        match self.proposer.consider_lot(lot, &mut votes, self.now)? {
            Ok(again) => again.into_iter().for_each(|due| self.indexer.review_queue.continue_at(bundle, due)),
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
}
