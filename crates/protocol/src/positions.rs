//! Sets of positions in a bundle.

use serde::{Deserialize, Serialize};

use crate::bundle::MAX_BUNDLE_PAYMENTS;

/// Positions in a bundle, as a bitmap: position `i` is bit `i % 8` of byte `i / 8`.
/// The last byte is never zero, so each set has one encoding, and the usual empty one takes one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Positions(Vec<u8>);

impl Positions {
    /// The empty set.
    pub const NONE: Self = Self(Vec::new());

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The length of the bitmap.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Whether `index` is among them.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Adds `index`.
    pub fn insert(&mut self, index: usize) {
        assert!(index < MAX_BUNDLE_PAYMENTS, "no bundle is that large");
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        self.0[index / 8] |= 1 << (index % 8);
    }

    /// Adds all of `other`.
    pub fn unite(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, more)| *byte |= more);
    }

    /// Keeps only what `other` has too.
    pub fn intersect(&mut self, other: &Self) {
        self.0.truncate(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(byte, also)| *byte &= also);
        while self.0.pop_if(|last| *last == 0).is_some() {}
    }

    /// The positions, ascending. A liar's may lie beyond the end of the bundle.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        (0..8 * self.0.len()).filter(|&index| self.contains(index))
    }

    /// Whether `other` has all of these.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.len() <= other.0.len() && self.0.iter().zip(&other.0).all(|(own, other)| own & !other == 0)
    }

    pub(crate) fn bitmap(&self) -> &[u8] {
        &self.0
    }
}

impl FromIterator<usize> for Positions {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut positions = Self::default();
        indexes.into_iter().for_each(|index| positions.insert(index));
        positions
    }
}

impl TryFrom<Vec<u8>> for Positions {
    type Error = &'static str;
    fn try_from(bitmap: Vec<u8>) -> Result<Self, Self::Error> {
        if bitmap.len() > MAX_BUNDLE_PAYMENTS / 8 || bitmap.last() == Some(&0) {
            return Err("positions are too long, or end in a zero byte");
        }
        Ok(Self(bitmap))
    }
}
