//! A payment's dossier: every bundle in which it has a vote, and what the votes in all of them come to.

use std::sync::Arc;

use tallyline_protocol::{
    CastVote, Fate, FirstVotes, Opposition, Payment, PaymentId, Quorum, Timestamp, ValidatorIndex,
    ValidatorSet,
};

use crate::address::Spot;
use crate::tally::{Ballot, Tally};

/// One copy of a payment.
#[derive(Clone)]
pub(crate) struct Sighting {
    pub spot: Spot,
    pub tally: Arc<Tally>,
}

/// A validator's vote for a payment, and the copy that it voted on.
#[derive(Clone, Copy)]
pub(crate) struct Cast<'a> {
    pub spot: Spot,
    pub ballot: &'a Ballot,
}

impl Cast<'_> {
    /// Whether it came in a receipt, which is both the bundle and the proof.
    pub fn is_imported(&self) -> bool {
        self.ballot.source == self.spot.address()
    }
}

impl CastVote for Cast<'_> {
    fn validator(&self) -> ValidatorIndex {
        self.ballot.validator
    }

    /// A log is journalled in sequence.
    fn position(&self) -> impl Ord {
        self.ballot.source
    }

    fn timestamp(&self) -> Timestamp {
        self.ballot.timestamp
    }

    /// A receipt is journalled whenever it comes, so only its time says where in the log its vote belongs.
    fn displaces(&self, held: &Self) -> bool {
        if self.is_imported() || held.is_imported() {
            (self.timestamp(), self.is_imported()) < (held.timestamp(), held.is_imported())
        } else {
            self.position() < held.position()
        }
    }
}

/// A valid payment and the copies of it that have votes.
pub(crate) struct Dossier {
    pub id: PaymentId,
    pub payment: Payment,
    pub sightings: Vec<Sighting>,
}

impl Dossier {
    /// Every vote. A liar may have several, and an imported receipt repeats the logs'.
    pub fn casts(&self) -> impl Iterator<Item = Cast<'_>> {
        self.sightings.iter().flat_map(|&Sighting { spot, ref tally }| {
            tally.votes(spot.index()).map(move |ballot| Cast { spot, ballot })
        })
    }

    pub fn first_votes(&self, quorum: Quorum) -> FirstVotes<Cast<'_>> {
        let mut first = FirstVotes::new(quorum);
        self.casts().for_each(|cast| _ = first.add(cast));
        first
    }

    /// The first votes, by validator.
    pub fn counted(&self, quorum: Quorum) -> Vec<Cast<'_>> {
        self.first_votes(quorum).by_validator().iter().flatten().copied().collect()
    }

    pub fn voters(&self) -> ValidatorSet {
        self.casts().map(|cast| cast.ballot.validator).collect()
    }

    pub fn is_confirmed(&self, quorum: Quorum) -> bool {
        Fate::of(quorum, self.voters(), &Opposition::default()) == Fate::Confirmed
    }

    /// Whether an outcome has said that it is confirmed.
    pub fn is_announced(&self) -> bool {
        self.sightings.iter().any(Sighting::is_announced)
    }
}

impl Sighting {
    pub fn is_announced(&self) -> bool {
        self.tally.verdicts.confirmed.contains(self.spot.index())
    }
}
