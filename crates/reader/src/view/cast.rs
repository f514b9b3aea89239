//! One validator's stamp on one bundle, as a reader keeps it.

use std::sync::Arc;

use tallyline_protocol::{
    Ballot, CastVote, Sequence, Stamp, Timestamp, ValidatorIndex, VerifiedRecord, Vote,
};

use super::kept::Kept;

/// A stamp, with what it takes to prove it.
#[derive(Clone, Debug)]
pub(super) struct Cast {
    origin: Origin,
    /// Copies, so that the common case never follows the pointer.
    pub(super) validator: ValidatorIndex,
    pub(super) timestamp: Timestamp,
    /// Whether it says yes to every payment.
    pub(super) whole: bool,
    /// Whether it is of round 0, with no noes.
    pub(super) plain: bool,
}

#[derive(Clone, Debug)]
enum Origin {
    Log(Arc<Kept>, u16),
    /// From the log too, but without its record.
    Copy(Arc<Vote>),
    Receipt(Arc<Vote>),
}

/// A stamp's yes for the payment at this index of the bundle that was voted on.
#[derive(Clone, Copy)]
pub(super) struct Yes<'a>(pub(super) &'a Cast, pub(super) usize);

impl Cast {
    /// About what a vote from a receipt takes, with its Merkle path.
    pub(super) const SHOWN_BYTES: usize = size_of::<Vote>() + 160;

    pub(super) fn logged(record: &Arc<Kept>, stamp: usize) -> Self {
        let (header, origin) = (record.header(), Origin::Log(record.clone(), stamp as u16));
        Self::new(origin, header.validator, header.timestamp, &record.stamps[stamp].ballot)
    }

    pub(super) fn copied(vote: Vote) -> Self {
        let vote = Arc::new(vote);
        Self::new(Origin::Copy(vote.clone()), vote.validator, vote.timestamp, &vote.ballot)
    }

    /// A vote from a receipt, to be counted for its whole bundle or for the receipt's payment `alone`.
    pub(super) fn shown(vote: &Vote, alone: bool) -> Self {
        let cast =
            Self::new(Origin::Receipt(Arc::new(vote.clone())), vote.validator, vote.timestamp, &vote.ballot);
        Self { whole: cast.whole || alone, ..cast }
    }

    fn new(origin: Origin, validator: ValidatorIndex, timestamp: Timestamp, ballot: &Ballot) -> Self {
        Self { origin, validator, timestamp, whole: ballot.exclusions().is_empty(), plain: ballot.is_plain() }
    }

    /// About what a vote from a log takes: its part of the record, or its copy with the longest Merkle path.
    pub(super) fn logged_bytes(&self) -> usize {
        let fixed = match &self.origin {
            Origin::Log(record, _) => size_of::<Stamp>() + size_of::<VerifiedRecord>() / record.stamps.len(),
            Origin::Copy(_) => size_of::<Vote>() + 320,
            Origin::Receipt(_) => return 0,
        };
        fixed + self.ballot().bytes()
    }

    pub(super) fn is_from_a_receipt(&self) -> bool {
        matches!(self.origin, Origin::Receipt(_))
    }

    /// Whether it says yes to the payment at `position`.
    pub(super) fn covers(&self, position: usize) -> bool {
        self.whole || !self.ballot().exclusions().contains(position)
    }

    pub(super) fn vote(&self) -> Vote {
        match &self.origin {
            Origin::Log(record, stamp) => record.vote(usize::from(*stamp)),
            Origin::Copy(vote) | Origin::Receipt(vote) => Vote::clone(vote),
        }
    }

    pub(super) fn ballot(&self) -> &Ballot {
        match &self.origin {
            Origin::Log(record, stamp) => &record.stamps[usize::from(*stamp)].ballot,
            Origin::Copy(vote) | Origin::Receipt(vote) => &vote.ballot,
        }
    }

    /// Whether two stamps on one bundle say the same. One vote often comes both in a receipt and in the log.
    pub(super) fn repeats(&self, other: &Self) -> bool {
        (self.sequence(), self.timestamp, self.ballot())
            == (other.sequence(), other.timestamp, other.ballot())
    }

    /// Whether it is earlier in its validator's log than `other`.
    pub(super) fn precedes(&self, other: &Self) -> bool {
        self.sequence() < other.sequence()
    }

    fn sequence(&self) -> Sequence {
        match &self.origin {
            Origin::Log(record, _) => record.header().sequence,
            Origin::Copy(vote) | Origin::Receipt(vote) => vote.sequence,
        }
    }
}

impl CastVote for Yes<'_> {
    fn validator(&self) -> ValidatorIndex {
        self.0.validator
    }

    fn position(&self) -> impl Ord {
        self.0.sequence()
    }

    fn timestamp(&self) -> Timestamp {
        if self.0.plain { self.0.timestamp } else { self.0.ballot().first_yes(self.1, self.0.timestamp) }
    }
}
