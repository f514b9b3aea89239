//! A payment that the archive knows: every bundle in which it has a vote, and what the votes in all of them come to.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::{
    CastVote, Fate, FirstVotes, Opposition, Payment, PaymentId, Quorum, Timestamp, ValidatorIndex,
    ValidatorSet,
};

use crate::address::Location;
use crate::tally::{Ballot, Tally};

/// One copy of a payment.
#[derive(Clone)]
pub(crate) struct PaymentCopy {
    pub location: Location,
    pub tally: Arc<Tally>,
}

/// A validator's vote for a payment, and the copy that it voted on.
#[derive(Clone, Copy)]
pub(crate) struct StoredVote<'a> {
    pub location: Location,
    pub ballot: &'a Ballot,
}

impl StoredVote<'_> {
    /// Whether it came in a receipt, which is both the bundle and the proof.
    pub fn is_imported(&self) -> bool {
        self.ballot.source == self.location.address()
    }
}

impl CastVote for StoredVote<'_> {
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
pub(crate) struct KnownPayment {
    pub id: PaymentId,
    pub payment: Payment,
    pub copies: Vec<PaymentCopy>,
}

impl KnownPayment {
    /// Every vote. A liar may have several, and an imported receipt repeats the logs'.
    pub fn votes(&self) -> impl Iterator<Item = StoredVote<'_>> {
        self.copies.iter().flat_map(|&PaymentCopy { location, ref tally }| {
            tally.votes(location.index()).map(move |ballot| StoredVote { location, ballot })
        })
    }

    pub fn first_votes(&self, quorum: Quorum) -> FirstVotes<StoredVote<'_>> {
        let mut first = FirstVotes::new(quorum);
        self.votes().for_each(|stored| _ = first.add(stored));
        first
    }

    /// The first votes, by validator.
    pub fn counted(&self, quorum: Quorum) -> Vec<StoredVote<'_>> {
        self.first_votes(quorum).by_validator().iter().flatten().copied().collect()
    }

    /// Takes out the copies that have neither a receipt nor any validator's first vote in its log. Only liars voted in those.
    pub fn take_repeats(&mut self, quorum: Quorum) -> Vec<PaymentCopy> {
        let (mut first, mut needed) = (FirstVotes::new(quorum), BTreeSet::new());
        for stored in self.votes() {
            if stored.is_imported() {
                needed.insert(stored.location);
            } else {
                first.add(stored);
            }
        }
        needed.extend(first.by_validator().iter().flatten().map(|stored| stored.location));
        self.copies.extract_if(.., |copy| !needed.contains(&copy.location)).collect()
    }

    pub fn voters(&self) -> ValidatorSet {
        self.votes().map(|stored| stored.ballot.validator).collect()
    }

    pub fn is_confirmed(&self, quorum: Quorum) -> bool {
        Fate::of(quorum, self.voters(), &Opposition::default()) == Fate::Confirmed
    }

    /// Whether an outcome has said that it is confirmed.
    pub fn is_announced(&self) -> bool {
        self.copies.iter().any(PaymentCopy::is_announced)
    }
}

impl PaymentCopy {
    pub fn is_announced(&self) -> bool {
        self.tally.verdicts.confirmed.contains(self.location.index())
    }
}
