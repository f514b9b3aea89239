//! Stamps: a validator's vote for every payment of a bundle but those it leaves out.

use serde::{Deserialize, Serialize};

use crate::bundle::MAX_BUNDLE_PAYMENTS;
use crate::hash::{BundleRoot, Digest, Domain};

/// One bundle's entry in a validator's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The bundle.
    pub bundle: BundleRoot,
    /// The payments in it that get no vote from this stamp.
    pub exclusions: Exclusions,
}

/// Positions in a bundle, as a bitmap: position `i` is bit `i % 8` of byte `i / 8`.
/// The last byte is never zero, so each set has one encoding, and the usual empty one takes one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Exclusions(Vec<u8>);

impl Stamp {
    /// The stamp's leaf in its seal's Merkle tree.
    pub fn leaf(&self) -> Digest {
        self.exclusions.stamp_leaf(&self.bundle)
    }
}

impl Exclusions {
    /// Whether nothing is left out.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The length of the bitmap.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Whether the payment at `index` is left out.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Leaves out the payment at `index`.
    pub fn insert(&mut self, index: usize) {
        assert!(index < MAX_BUNDLE_PAYMENTS, "no bundle is that large");
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        self.0[index / 8] |= 1 << (index % 8);
    }

    /// Also leaves out all that `other` does.
    pub fn unite(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, more)| *byte |= more);
    }

    /// Leaves out only what `other` does too.
    pub fn intersect(&mut self, other: &Self) {
        self.0.truncate(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(byte, also)| *byte &= also);
        while self.0.pop_if(|last| *last == 0).is_some() {}
    }

    /// The positions left out, ascending. A liar's may lie beyond the end of the bundle.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        (0..8 * self.0.len()).filter(|&index| self.contains(index))
    }

    pub(crate) fn stamp_leaf(&self, bundle: &BundleRoot) -> Digest {
        // The encoding of a `Stamp`, spelled out because a full reader hashes 400,000 of them a second.
        let length = self.0.len() as u8;
        let prefix: &[u8] = if length < 128 { &[length] } else { &[0x80, 0x01] };
        Domain::StampLeaf.hash_bytes(&[&bundle.0, prefix, &self.0])
    }
}

impl FromIterator<usize> for Exclusions {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut exclusions = Self::default();
        indexes.into_iter().for_each(|index| exclusions.insert(index));
        exclusions
    }
}

impl TryFrom<Vec<u8>> for Exclusions {
    type Error = &'static str;
    fn try_from(bitmap: Vec<u8>) -> Result<Self, Self::Error> {
        if bitmap.len() > MAX_BUNDLE_PAYMENTS / 8 || bitmap.last() == Some(&0) {
            return Err("exclusions are too long, or end in a zero byte");
        }
        Ok(Self(bitmap))
    }
}
