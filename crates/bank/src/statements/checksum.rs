//! The checksum of a set of lines, and finding from it which lines are on the wrong side of a boundary.
//!
//! It is the exclusive or of the lines' hashes. So the difference of two checksums is that of the lines which only one set has,
//! and Gaussian elimination picks those out of a few hundred candidates.

use std::ops::BitXorAssign;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};
use tallyline_paperwork::Category;
use tallyline_paperwork::statement::Line;

use crate::books::named_in;

const BITS: usize = 512;
/// With so many, the chance that a wrong set of them fits is 2⁻⁶⁴.
pub const MAX_CANDIDATES: usize = BITS - 64;

/// Stands for a set of lines, whatever their times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum([[u8; 32]; 2]);

impl Checksum {
    /// A deposit that stands for a payment counts as that payment, since a bank books whichever of the two it meets first.
    pub(super) fn of(line: &Line) -> Self {
        let named =
            named_in(line.payment.reference.as_bytes()).filter(|_| line.payment.kind == Category::Deposit);
        let hash = Sha512::new()
            .chain_update(named.unwrap_or(line.payment.id).0)
            .chain_update(line.parties().0.key.0)
            .chain_update(line.change().to_be_bytes());
        let mut sum = Self::default();
        sum.0.as_flattened_mut().copy_from_slice(&hash.finalize());
        sum
    }

    /// Those of the `candidates` that together have this checksum, if any do.
    pub(super) fn lines_among(self, candidates: &[Line]) -> Option<Vec<Line>> {
        assert!(candidates.len() <= MAX_CANDIDATES);
        // Each row has a bit that no later row has, a checksum, and a bit for each candidate that is part of that.
        let reduce = |rows: &[(usize, Self, Self)], mut sum: Self, mut parts: Self| {
            for &(bit, row_sum, row_parts) in rows {
                if sum.has(bit) {
                    sum ^= row_sum;
                    parts ^= row_parts;
                }
            }
            (sum, parts)
        };
        let mut rows = Vec::new();
        for (number, line) in candidates.iter().enumerate() {
            let mut itself = Self::default();
            itself.0.as_flattened_mut()[number / 8] = 1 << (number % 8);
            let (sum, parts) = reduce(&rows, Self::of(line), itself);
            rows.extend((0..BITS).find(|&bit| sum.has(bit)).map(|bit| (bit, sum, parts)));
        }
        let (rest, parts) = reduce(&rows, self, Self::default());
        let chosen = candidates.iter().enumerate().filter(|&(number, _)| parts.has(number));
        (rest == Self::default()).then(|| chosen.map(|(_, line)| *line).collect())
    }

    fn has(&self, bit: usize) -> bool {
        self.0.as_flattened()[bit / 8] >> (bit % 8) & 1 == 1
    }
}

impl BitXorAssign for Checksum {
    fn bitxor_assign(&mut self, other: Self) {
        self.0
            .as_flattened_mut()
            .iter_mut()
            .zip(other.0.as_flattened())
            .for_each(|(own, other)| *own ^= other);
    }
}
