//! One payment: what has been reported of it, and whatever its home bundle does not already say.

use std::sync::Arc;

use tallyline_protocol::{
    Account, Exclusions, PaymentId, Place, Range, Sequence, Sway, Terms, Timestamp, ValidatorIndex, Vote,
};

use super::memory::{EntryKey, TallyKey};
use super::tally::Cast;
use crate::{Seen, Timing};

#[derive(Debug)]
pub(super) struct Entry {
    pub(super) id: PaymentId,
    /// The terms that are needed after its bundle has been packed away.
    pub(super) payer: Account,
    pub(super) range: Range,
    pub(super) issued_at: Timestamp,
    /// The bundle in which it was first seen, and its position there. They are forgotten together.
    pub(super) home: TallyKey,
    pub(super) position: u16,
    pub(super) phase: Phase,
    /// The horizon when it was listed, which decides for good which heads may stand in for its votes.
    /// `None` if it is historical, or not listed.
    pub(super) horizon: Option<Timestamp>,
    /// As last reported. Before that, the minimum is the past-perfect point when it was listed.
    pub(super) sway: Sway,
    pub(super) timestamp: Timestamp,
    rare: Option<Box<Rare>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// No copy of it is known to be valid.
    Doubtful,
    /// It is valid, but has not been seen to have a vote.
    Unlisted,
    Pending,
    Contested,
    Confirmed,
    Dead,
}

/// What most payments never have.
#[derive(Debug, Default)]
pub(super) struct Rare {
    /// Its position in each of a few later bundles, whose first stamps are its votes as its home's are.
    pub(super) copies: Vec<(TallyKey, u16)>,
    /// Votes that are not such a stamp, by ascending validator, and at most one for each.
    pub(super) ballots: Vec<Ballot>,
    /// Valid payments that overlap it.
    pub(super) rivals: Vec<EntryKey>,
    /// A copy known to be valid, if the one at home was not. The id leaves out the signature.
    pub(super) valid_copy: Option<Seen>,
    /// What each validator said when the payment was re-sent to it. Empty until one does.
    pub(super) replies: Vec<Option<Reply>>,
}

/// A vote that is kept with its payment.
#[derive(Clone, Debug)]
pub(super) struct Ballot {
    pub(super) validator: ValidatorIndex,
    /// Where the payment sits in the bundle voted on.
    pub(super) place: Arc<Place>,
    pub(super) origin: Origin,
}

#[derive(Clone, Debug)]
pub(super) enum Origin {
    Log(Cast),
    Receipt(Box<Vote>),
}

/// An unsigned answer, so only a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reply {
    Voted,
    RuledOut,
}

static NOTHING_RARE: Rare = Rare {
    copies: Vec::new(),
    ballots: Vec::new(),
    rivals: Vec::new(),
    valid_copy: None,
    replies: Vec::new(),
};

impl Entry {
    pub(super) fn new(id: PaymentId, terms: &Terms, home: TallyKey, position: u16) -> Self {
        let (sway, timestamp) = (Sway { min: Timestamp::ZERO, max: None }, Timestamp::ZERO);
        Self {
            id,
            payer: terms.payer,
            range: terms.range(),
            issued_at: terms.issued_at,
            home,
            position,
            phase: Phase::Doubtful,
            horizon: None,
            sway,
            timestamp,
            rare: None,
        }
    }

    pub(super) fn rare(&self) -> &Rare {
        self.rare.as_deref().unwrap_or(&NOTHING_RARE)
    }

    pub(super) fn rare_mut(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    pub(super) fn index(&self) -> usize {
        usize::from(self.position)
    }

    /// Its home and its copies, with its index in each.
    pub(super) fn places(&self) -> impl Iterator<Item = (TallyKey, usize)> {
        let copies = self.rare().copies.iter().map(|&(tally, position)| (tally, usize::from(position)));
        std::iter::once((self.home, self.index())).chain(copies)
    }

    pub(super) fn timing(&self) -> Timing {
        Timing { timestamp: self.timestamp, sway: self.sway, historical: self.horizon.is_none() }
    }

    pub(super) fn reply(&self, validator: usize) -> Option<Reply> {
        self.rare().replies.get(validator).copied().flatten()
    }
}

impl Phase {
    /// Whether it has votes and awaits a verdict.
    pub(super) fn is_waiting(self) -> bool {
        matches!(self, Self::Pending | Self::Contested)
    }

    pub(super) fn is_decided(self) -> bool {
        matches!(self, Self::Confirmed | Self::Dead)
    }
}

impl Rare {
    /// Where `validator`'s ballot is, or would go.
    pub(super) fn find_ballot(&self, validator: ValidatorIndex) -> Result<usize, usize> {
        self.ballots.binary_search_by_key(&validator, |ballot| ballot.validator)
    }
}

impl Origin {
    pub(super) fn sequence(&self) -> Sequence {
        match self {
            Self::Log(cast) => cast.record.header().sequence,
            Self::Receipt(vote) => vote.sequence,
        }
    }

    pub(super) fn timestamp(&self) -> Timestamp {
        match self {
            Self::Log(cast) => cast.timestamp,
            Self::Receipt(vote) => vote.timestamp,
        }
    }

    /// What the vote says, whatever the form of its proof.
    pub(super) fn content(&self) -> (Sequence, Timestamp, &Exclusions) {
        let exclusions = match self {
            Self::Log(cast) => cast.exclusions(),
            Self::Receipt(vote) => &vote.exclusions,
        };
        (self.sequence(), self.timestamp(), exclusions)
    }

    pub(super) fn vote(&self) -> Vote {
        match self {
            Self::Log(cast) => cast.vote(),
            Self::Receipt(vote) => Vote::clone(vote),
        }
    }
}
