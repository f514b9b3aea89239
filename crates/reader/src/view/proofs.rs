//! Turning remembered votes into proofs that stand alone: receipts, proofs of death, and evidence.

use std::sync::Arc;

use tallyline_protocol::{
    CastVote, DeathProof, Endorsement, Evidence, FirstVotes, Part, Payment, PaymentVote, Place, Timestamp,
    ValidatorIndex, ValidatorSet,
};

use super::index::Key;
use super::store::Store;
use super::tally::Cast;
use crate::event::Death;

/// A payment and votes for it.
#[derive(Clone, Debug)]
pub(super) struct Backing {
    payment: Payment,
    votes: Vec<PlacedVote>,
}

#[derive(Clone, Debug)]
struct PlacedVote {
    place: Arc<Place>,
    cast: Cast,
}

impl CastVote for PlacedVote {
    fn validator(&self) -> ValidatorIndex {
        (&self.cast).validator()
    }

    fn position(&self) -> impl Ord {
        self.cast.sequence()
    }

    fn timestamp(&self) -> Timestamp {
        self.cast.timestamp
    }
}

/// `rivals` are payments that overlap the one at `key`, each with the voters that it is to speak for.
pub(super) fn death(store: &Store, key: Key, rivals: &[(Key, ValidatorSet)]) -> Death {
    let rivals: Vec<_> = rivals.iter().map(|&(rival, voters)| Backing::new(store, rival, voters)).collect();
    let payment = *store.seen(key).payment();
    Death(Arc::new(move || DeathProof::new(payment, rivals.iter().map(Backing::endorsement).collect())))
}

impl Backing {
    /// A valid payment with the first vote of each of `voters`.
    pub(super) fn new(store: &Store, key: Key, voters: ValidatorSet) -> Self {
        let mut votes = FirstVotes::new(store.quorum);
        for copy in store.places(key) {
            let tally = &store[copy.bundle].tally;
            let place = Arc::new(tally.place(copy.index()));
            for cast in voters.iter().filter_map(|voter| tally.cast(copy.index(), voter)) {
                votes.add(PlacedVote { place: place.clone(), cast: cast.clone() });
            }
        }
        let votes = votes.by_validator().iter().flatten().cloned().collect();
        Self { payment: *store.seen(key).payment(), votes }
    }

    pub(super) fn endorsement(&self) -> Endorsement {
        let mut parts: Vec<Part> = Vec::new();
        for PlacedVote { place, cast } in &self.votes {
            match parts.iter_mut().find(|part| part.place == **place) {
                Some(part) => part.votes.push(cast.vote()),
                None => parts.push(Part { place: Place::clone(place), votes: vec![cast.vote()] }),
            }
        }
        Endorsement { payment: self.payment, parts }
    }
}

/// A vote on one copy of a payment, as evidence quotes it.
pub(super) fn quote(store: &Store, copy: Key, cast: &Cast) -> PaymentVote {
    let place = store[copy.bundle].tally.place(copy.index());
    PaymentVote {
        payment: store[copy.bundle].tally.bundle.payments()[copy.index()],
        place,
        vote: cast.vote(),
    }
}

/// `voter`'s votes on some copies of a payment.
pub(super) fn casts(
    store: &Store,
    copies: impl Iterator<Item = Key>,
    voter: ValidatorIndex,
) -> impl Iterator<Item = (Key, &Cast)> {
    copies.filter_map(move |copy| Some((copy, store[copy.bundle].tally.cast(copy.index(), voter)?)))
}

/// The validators, other than `ignored`, that voted on two of these copies of one payment.
pub(super) fn double_votes(store: &Store, copies: &[Key], ignored: ValidatorSet) -> Vec<Evidence> {
    let (mut once, mut twice) = <(ValidatorSet, ValidatorSet)>::default();
    for voters in copies.iter().map(|copy| store[copy.bundle].tally.voters(copy.index())) {
        (once, twice) = (once | voters, twice | (once & voters));
    }
    let place = |copy: Key| store[copy.bundle].tally.place(copy.index());
    let evidence = |voter| {
        let mut casts = casts(store, copies.iter().copied(), voter);
        let first = casts.next()?;
        let second = casts.find(|other| !other.1.repeats(first.1) || place(other.0) != place(first.0))?;
        Some(Evidence::DoubleVote(quote(store, first.0, first.1), quote(store, second.0, second.1)))
    };
    (twice - ignored).iter().filter_map(evidence).collect()
}
