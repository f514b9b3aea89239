//! The checksum of a set of lines, and finding from it which lines are on the wrong side of a boundary.
//!
//! It is the exclusive or of the lines' hashes. So the difference of two checksums is that of the lines which only one set has,
//! and Gaussian elimination picks those out of a few hundred candidates.

use std::collections::HashMap;
use std::ops::BitXorAssign;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};
use tallyline_paperwork::Category;
use tallyline_paperwork::statement::Line;

use super::named_in;

const BITS: usize = 512;
/// With so many, the chance that a wrong set of them fits is 2⁻⁶⁴.
const MAX_CANDIDATES: usize = BITS - 64;
/// Up to two more are sought among so many, such as payments that were stuck.
pub const MAX_STRAYS: usize = 1 << 14;
/// Pairs of those use up as much of the checksum as this many candidates.
const STRAY_BITS: usize = 2 * MAX_STRAYS.ilog2() as usize;

/// Stands for a set of lines, whatever their times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum([[u8; 32]; 2]);

impl Checksum {
    /// A deposit that stands for a payment counts as that payment, since a bank books whichever of the two it meets first.
    pub(crate) fn of(line: &Line) -> Self {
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

    /// Those of these lines, the likeliest first, that together have this checksum, if it can tell.
    pub(crate) fn lines_among(self, lines: &[Line]) -> Option<Vec<Line>> {
        assert!(lines.len() <= MAX_STRAYS);
        let (candidates, strays) = lines.split_at(lines.len().min(MAX_CANDIDATES - STRAY_BITS));
        self.solve(&lines[..lines.len().min(MAX_CANDIDATES)], &[]).or_else(|| self.solve(candidates, strays))
    }

    /// Any of the `candidates`, and up to two `strays`, that together have this checksum.
    fn solve(self, candidates: &[Line], strays: &[Line]) -> Option<Vec<Line>> {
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
        let (wanted, mut parts) = reduce(&rows, self, Self::default());
        // Each stray so far, under what the candidates cannot explain of its hash.
        let mut seen = HashMap::new();
        for stray in [None].into_iter().chain(strays.iter().map(Some)) {
            let (mut rest, own) = reduce(&rows, stray.map(Self::of).unwrap_or_default(), Self::default());
            seen.entry(rest).or_insert((stray, own));
            rest ^= wanted;
            if let Some(&(other, others)) = seen.get(&rest) {
                parts ^= own;
                parts ^= others;
                let chosen = candidates.iter().enumerate().filter(|&(number, _)| parts.has(number));
                return Some(chosen.map(|(_, line)| line).chain(stray).chain(other).copied().collect());
            }
        }
        None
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
