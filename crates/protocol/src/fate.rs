//! What becomes of a payment. Readers, archives and audits find votes in their own ways, and all decide here.
//!
//! Only signed votes count. A validator's refusal is not signed, and a replay gets the same one, so it decides nothing.
//!
//! More votes never take back *confirmed* or *dead*, and unless more than β validators lie no payment is both. So a
//! caller that has missed some votes is late, and never wrong. *Contested* is not final: a validator that lies may
//! still vote for a payment that it has ruled out, and more votes for rivals may kill it.

use serde::{Deserialize, Serialize};

use crate::bounds::Quorum;
use crate::range::Range;
use crate::units::{Offset, Timestamp, ValidatorIndex};
use crate::validator_set::ValidatorSet;

/// Where a valid payment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It has a quorum.
    Confirmed,
    /// It may yet get one.
    Pending,
    /// Too many validators have ruled it out for a quorum, and too few have stamped rivals for a proof of death.
    Contested,
    /// It provably never will.
    Dead,
}

/// Why an honest validator that has stamped one payment will not go on to stamp another of the same account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The two overlap. It has not stamped the other before, either.
    Rival,
    /// The other starts below this one's floor. It may have stamped the other before, so this proves no death.
    Floor,
}

/// The validators that have stamped an obstacle to one payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opposition {
    /// Those that stamped a rival.
    pub rivals: ValidatorSet,
    /// Those that stamped a floor above its start. Add a validator only if any earlier vote of its for the payment
    /// would be known: not from a receipt, which may be ahead of the log, nor from a log with a part missing.
    pub floors: ValidatorSet,
}

/// A vote for one payment, in whatever form its holder keeps it.
pub trait CastVote {
    /// Who voted.
    fn validator(&self) -> ValidatorIndex;
    /// Orders that validator's votes as its log does.
    fn position(&self) -> impl Ord;
    /// The time of the seal.
    fn timestamp(&self) -> Timestamp;

    /// Whether this counts in place of `held`, a vote of the same validator for the same payment.
    fn displaces(&self, held: &Self) -> bool {
        self.position() < held.position()
    }
}

/// Each validator's first vote for one payment, which is the one that counts.
#[derive(Clone, Debug)]
pub struct FirstVotes<V>(Vec<Option<V>>);

impl Fate {
    /// The fate of a payment that `voters` have voted for.
    pub fn of(quorum: Quorum, voters: ValidatorSet, opposition: &Opposition) -> Self {
        if voters.len() >= quorum.size() {
            Self::Confirmed
        } else if opposition.is_fatal(quorum) {
            Self::Dead
        } else if opposition.ruled_out(voters).len() > quorum.validators() - quorum.size() {
            Self::Contested
        } else {
            Self::Pending
        }
    }

    /// Whether it can never change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Confirmed | Self::Dead)
    }
}

impl Obstacle {
    /// What a different valid payment of the same account, with the range `other` and this `floor`, is to a payment of
    /// `range`.
    pub fn to(range: Range, other: Range, floor: Offset) -> Option<Self> {
        if range.overlaps(&other) { Some(Self::Rival) } else { (range.start < floor).then_some(Self::Floor) }
    }
}

impl Opposition {
    /// Counts the validators that stamped an obstacle.
    pub fn add(&mut self, obstacle: Obstacle, voters: ValidatorSet) {
        match obstacle {
            Obstacle::Rival => self.rivals |= voters,
            Obstacle::Floor => self.floors |= voters,
        }
    }

    /// Whether so many stamped rivals that the honest among them deny the payment a quorum.
    pub fn is_fatal(&self, quorum: Quorum) -> bool {
        self.rivals.len() >= quorum.fatal()
    }

    /// The validators that have not voted for the payment, and will not if they are honest.
    pub fn ruled_out(&self, voters: ValidatorSet) -> ValidatorSet {
        (self.rivals | self.floors) - voters
    }

    /// The validators that have neither voted for the payment nor ruled it out: those worth sending it to again.
    pub fn undecided(&self, quorum: Quorum, voters: ValidatorSet) -> ValidatorSet {
        ValidatorSet::all(quorum) - voters - self.rivals - self.floors
    }
}

impl<V: CastVote> FirstVotes<V> {
    /// No votes yet.
    pub fn new(quorum: Quorum) -> Self {
        Self(std::iter::repeat_with(|| None).take(quorum.validators()).collect())
    }

    /// Counts a vote, in any order. If its validator now has two, returns the first, which is kept, and the second,
    /// which is evidence unless it is the same vote seen again.
    pub fn add(&mut self, vote: V) -> Option<(&V, V)> {
        match &mut self.0[vote.validator().as_usize()] {
            slot @ None => {
                *slot = Some(vote);
                None
            }
            Some(held) => {
                let second = if vote.displaces(held) { std::mem::replace(held, vote) } else { vote };
                Some((held, second))
            }
        }
    }

    /// One entry for each validator.
    pub fn by_validator(&self) -> &[Option<V>] {
        &self.0
    }

    /// Who has voted.
    pub fn voters(&self) -> ValidatorSet {
        self.0.iter().flatten().map(CastVote::validator).collect()
    }

    /// For [`Quorum::confirmed`] and [`Quorum::sway`].
    pub fn timestamps(&self) -> Vec<Option<Timestamp>> {
        self.0.iter().map(|vote| vote.as_ref().map(CastVote::timestamp)).collect()
    }
}
