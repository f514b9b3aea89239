//! Where things are in the journal.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, Positions};

/// A set of positions in a bundle.
pub(crate) type Bitmap = Positions;

pub(crate) fn without(positions: &Bitmap, others: &Bitmap) -> Bitmap {
    positions.iter().filter(|&index| !others.contains(index)).collect()
}

/// An entry's offset in the journal. Later entries have higher addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Address(pub u64);

/// An entry and a position in the bundle that it concerns, packed so that they sort in that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Location(pub u64);

impl Address {
    /// The highest that has locations.
    pub const MAX: Self = Self(u64::MAX / MAX_BUNDLE_PAYMENTS as u64);

    pub fn location(self, index: usize) -> Location {
        Location(self.0 * MAX_BUNDLE_PAYMENTS as u64 + index as u64)
    }
}

impl Location {
    pub fn address(self) -> Address {
        Address(self.0 / MAX_BUNDLE_PAYMENTS as u64)
    }

    pub fn index(self) -> usize {
        (self.0 % MAX_BUNDLE_PAYMENTS as u64) as usize
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}
