//! pod-core's arithmetic: how many votes confirm, and what votes and heads say about time.
//!
//! Another reader's confirmed timestamp is the median of at least α votes, β of which may be lies told to
//! that reader alone. The sway range is the least and the greatest such median that is still possible.

use serde::{Deserialize, Serialize};

use crate::units::Timestamp;

/// How many validators there are, how many may lie (β), and how many more may be silent (γ).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum {
    validators: usize,
    byzantine: usize,
    omission: usize,
}

/// The fault limits do not fit the number of validators.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{validators} validators are too few for β = {byzantine} and γ = {omission}: n ≥ 5β + 3γ + 1 must hold"
)]
pub struct QuorumError {
    validators: usize,
    byzantine: usize,
    omission: usize,
}

/// The range in which every honest reader's timestamp for a payment lies, now and for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sway {
    /// The earliest possible timestamp.
    pub min: Timestamp,
    /// The latest, or `None` while it is unbounded.
    pub max: Option<Timestamp>,
}

/// How two payments stand in the partial order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Every honest reader puts the first before the second.
    Before,
    /// Every honest reader puts the first after the second.
    After,
    /// Honest readers may differ.
    Concurrent,
}

impl Sway {
    /// How a payment with this range stands to one with `other`.
    pub fn order(&self, other: &Self) -> Order {
        let precedes = |a: &Self, b: &Self| a.max.is_some_and(|max| max < b.min);
        if precedes(self, other) {
            Order::Before
        } else if precedes(other, self) {
            Order::After
        } else {
            Order::Concurrent
        }
    }

    /// What two true ranges for one payment say together.
    #[must_use]
    pub fn narrowed_by(&self, other: &Self) -> Self {
        Self { min: self.min.max(other.min), max: self.max.into_iter().chain(other.max).min() }
    }

    /// Whether `timestamp` lies in the range, ends included.
    pub fn contains(&self, timestamp: Timestamp) -> bool {
        self.min <= timestamp && self.max.is_none_or(|max| timestamp <= max)
    }
}

impl Quorum {
    /// Checks n ≥ 5β + 3γ + 1.
    pub fn new(validators: usize, byzantine: usize, omission: usize) -> Result<Self, QuorumError> {
        if validators > byzantine.saturating_mul(5).saturating_add(omission.saturating_mul(3)) {
            Ok(Self { validators, byzantine, omission })
        } else {
            Err(QuorumError { validators, byzantine, omission })
        }
    }

    /// As many liars as `validators` allows, then as many silent ones.
    pub fn most_tolerant(validators: usize) -> Result<Self, QuorumError> {
        let spare = validators.saturating_sub(1);
        Self::new(validators, spare / 5, spare % 5 / 3)
    }

    /// n.
    pub fn validators(&self) -> usize {
        self.validators
    }

    /// β, also called f.
    pub fn byzantine(&self) -> usize {
        self.byzantine
    }

    /// γ.
    pub fn omission(&self) -> usize {
        self.omission
    }

    /// α: the votes that confirm a payment.
    pub fn size(&self) -> usize {
        self.validators - self.byzantine - self.omission
    }

    /// s: the votes for a choice that a proposal must show. The honest ones among them deny the other choice a quorum, and
    /// any α votes hold this many of one kind.
    pub fn support(&self) -> usize {
        self.validators - self.size() + self.byzantine + 1
    }

    /// Where a sway minimum and the past-perfect point lie, from zero, among n ascending values.
    pub fn min_index(&self) -> usize {
        self.size() / 2 - self.byzantine
    }

    /// Where a sway maximum lies.
    pub fn max_index(&self) -> usize {
        self.validators - self.size() + self.size() / 2 + self.byzantine
    }

    /// The median of the votes held, if they are a quorum. `votes` has one entry for each validator.
    pub fn confirmed(&self, votes: &[Option<Timestamp>]) -> Option<Timestamp> {
        let held: Vec<_> = votes.iter().flatten().copied().collect();
        let middle = held.len() / 2;
        (held.len() >= self.size()).then(|| nth_smallest(held, middle))
    }

    /// The sway range, for a reader that holds each validator's log up to `heads`.
    pub fn sway(&self, votes: &[Option<Timestamp>], heads: &[Timestamp]) -> Sway {
        assert_eq!(heads.len(), self.validators, "one head for each validator");
        self.sway_above(votes, heads.iter().copied())
    }

    /// The sway range, for a verifier that holds votes but no logs: a missing vote may be of any age.
    pub fn sway_of_votes_alone(&self, votes: &[Option<Timestamp>]) -> Sway {
        self.sway_above(votes, std::iter::repeat(Timestamp::ZERO))
    }

    /// The time below which no payment that is still unseen can ever be confirmed.
    pub fn past_perfect(&self, heads: &[Timestamp]) -> Timestamp {
        assert_eq!(heads.len(), self.validators, "one head for each validator");
        nth_smallest(heads.to_vec(), self.min_index())
    }

    /// The time before which nobody can have held a receipt, whichever votes liars keep out of their logs. As many
    /// validators as make support had not voted by then, so every receipt has an honest vote that is no earlier.
    pub fn earliest_receipt(&self, votes: &[Option<Timestamp>], heads: &[Timestamp]) -> Timestamp {
        assert_eq!((votes.len(), heads.len()), (self.validators, self.validators), "one for each validator");
        let earliest = votes.iter().zip(heads).map(|(vote, &head)| vote.unwrap_or(head)).collect();
        nth_smallest(earliest, self.validators - self.support())
    }

    fn sway_above(&self, votes: &[Option<Timestamp>], heads: impl Iterator<Item = Timestamp>) -> Sway {
        assert_eq!(votes.len(), self.validators, "one entry for each validator");
        let earliest = votes.iter().zip(heads).map(|(vote, head)| vote.unwrap_or(head)).collect();
        // Missing votes count as ∞ and sort last, so the index either falls on a vote or is unbounded.
        let held: Vec<_> = votes.iter().flatten().copied().collect();
        Sway {
            min: nth_smallest(earliest, self.min_index()),
            max: (self.max_index() < held.len()).then(|| nth_smallest(held, self.max_index())),
        }
    }
}

fn nth_smallest(mut values: Vec<Timestamp>, index: usize) -> Timestamp {
    *values.select_nth_unstable(index).1
}
