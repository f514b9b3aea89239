//! A set of validators, small enough to copy.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::bounds::Quorum;
use crate::units::ValidatorIndex;

pub(crate) const MAX_VALIDATORS: usize = 1024;

const WORDS: usize = MAX_VALIDATORS / 64;

/// Some of a network's validators. `|`, `&` and `-` are union, intersection and difference.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorSet([u64; WORDS]);

impl ValidatorSet {
    /// Every validator.
    pub fn all(quorum: Quorum) -> Self {
        (0..).map(ValidatorIndex).take(quorum.validators()).collect()
    }

    /// From a bitmap in which validator `v` is bit `v % 64` of word `v / 64`.
    pub fn from_words(words: impl IntoIterator<Item = u64>) -> Self {
        let mut words = words.into_iter().fuse();
        Self(std::array::from_fn(|_| words.next().unwrap_or(0)))
    }

    /// Adds a validator, and says whether it was new.
    ///
    /// # Panics
    /// If no network can have such an index. Verifying a vote rules that out.
    pub fn insert(&mut self, validator: ValidatorIndex) -> bool {
        let is_new = !self.contains(validator);
        self.0[validator.as_usize() / 64] |= 1 << (validator.0 % 64);
        is_new
    }

    /// Whether it has this validator.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0.get(validator.as_usize() / 64).is_some_and(|word| word >> (validator.0 % 64) & 1 == 1)
    }

    /// How many it has.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0 == [0; WORDS]
    }

    /// Its validators, ascending.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0u16..).step_by(64).zip(self.0).flat_map(|(first, mut word)| {
            std::iter::from_fn(move || {
                let rest = word.checked_sub(1)? & word;
                Some(ValidatorIndex(first + std::mem::replace(&mut word, rest).trailing_zeros() as u16))
            })
        })
    }

    fn combine(self, other: Self, words: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|at| words(self.0[at], other.0[at])))
    }
}

impl BitOr for ValidatorSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        self.combine(other, |own, other| own | other)
    }
}

impl BitOrAssign for ValidatorSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl BitAnd for ValidatorSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        self.combine(other, |own, other| own & other)
    }
}

impl Sub for ValidatorSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.combine(other, |own, other| own & !other)
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        let mut set = Self::default();
        validators.into_iter().for_each(|validator| _ = set.insert(validator));
        set
    }
}

impl fmt::Debug for ValidatorSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|validator| validator.0)).finish()
    }
}
