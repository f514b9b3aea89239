//! Turning remembered votes into proofs that stand alone: receipts, proofs of death, and the votes that evidence quotes.

use std::sync::Arc;

use tallyline_protocol::{Choice, DeathProof, Endorsement, Part, Payment, Place, Round, ValidatorSet};

use super::cast::Cast;
use super::disputes::Dispute;
use super::index::Key;
use super::store::Store;
use crate::event::Death;

/// A payment and yeses of one round for it.
#[derive(Clone, Debug)]
pub(super) struct Backing {
    payment: Payment,
    parts: Vec<(Place, Vec<Cast>)>,
}

/// For a payment that has a quorum of noes in `round`.
pub(super) fn death(store: &Store, dispute: &Dispute, round: Round) -> Death {
    let said_no = store.tally(dispute.key).voters(round, Choice::No);
    let rivals = dispute.rivals.iter().filter(|it| it.0 == round && said_no.len() < store.quorum.size());
    let rivals: Vec<_> =
        rivals.map(|&(_, rival, voters)| Backing::new(store, rival, round, voters - said_no)).collect();
    let stamps_on = |copy: Key| {
        let stamps = &store[copy.bundle].stamps;
        Some((stamps.rounds()?.casts_in(round)?.clone(), stamps.place(copy.index())))
    };
    let stamps: Vec<_> = store.places(dispute.key).filter_map(stamps_on).collect();
    let seen = store.seen(dispute.key);
    Death(Arc::new(move || {
        let noes = stamps.iter().map(|(casts, place)| {
            let noes = casts.iter().filter(|cast| cast.ballot().choice(place.index()) == Some(Choice::No));
            Part { place: place.clone(), votes: noes.map(Cast::vote).collect() }
        });
        DeathProof::with_noes(
            *seen.payment(),
            noes.collect(),
            rivals.iter().map(Backing::endorsement).collect(),
        )
    }))
}

impl Backing {
    /// A valid payment with one yes of `round` from each of `voters`.
    pub(super) fn new(store: &Store, key: Key, round: Round, mut voters: ValidatorSet) -> Self {
        let mut parts = Vec::new();
        for copy in store.places(key) {
            let stamps = &store[copy.bundle].stamps;
            let yes = |voter| stamps.find(copy.index(), voter, round, Choice::Yes).cloned();
            let casts: Vec<_> = voters.iter().filter_map(yes).collect();
            voters = voters - casts.iter().map(|cast| cast.validator).collect();
            parts.extend((!casts.is_empty()).then(|| (stamps.place(copy.index()), casts)));
        }
        Self { payment: *store.seen(key).payment(), parts }
    }

    pub(super) fn endorsement(&self) -> Endorsement {
        let part = |(place, casts): &(Place, Vec<Cast>)| Part {
            place: place.clone(),
            votes: casts.iter().map(Cast::vote).collect(),
        };
        Endorsement { payment: self.payment, parts: self.parts.iter().map(part).collect() }
    }
}
