//! Ranges of the line of all that an account will ever spend.

use serde::{Deserialize, Serialize};

use crate::units::{Amount, Offset};

/// The points from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Range {
    /// The first point.
    pub start: Offset,
    /// The point after the last.
    pub end: Offset,
}

impl Range {
    /// Every point below `end`.
    pub fn below(end: Offset) -> Self {
        Self { start: Offset(0), end }
    }

    /// Whether it has no points.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// How much money it stands for.
    pub fn amount(&self) -> Amount {
        Amount(self.end.0.saturating_sub(self.start.0))
    }

    /// The points in both, if there are any.
    pub fn intersection(&self, other: &Self) -> Option<Self> {
        Some(Self { start: self.start.max(other.start), end: self.end.min(other.end) })
            .filter(|both| !both.is_empty())
    }

    /// Whether any point is in both.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.intersection(other).is_some()
    }
}

/// A set of points, kept as ascending ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range>")]
pub struct RangeSet(Vec<Range>);

impl RangeSet {
    /// The ranges, ascending.
    pub fn ranges(&self) -> &[Range] {
        &self.0
    }

    /// Whether any point of `range` is in the set.
    pub fn overlaps(&self, range: &Range) -> bool {
        let first = self.0.partition_point(|held| held.end <= range.start);
        self.0.get(first).is_some_and(|held| held.overlaps(range))
    }

    /// Adds every point of `range`. Adding a point twice changes nothing.
    pub fn insert(&mut self, range: Range) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|held| held.end < range.start);
        let after = self.0.partition_point(|held| held.start <= range.end);
        let merged = self.0[first..after]
            .iter()
            .fold(range, |all, held| Range { start: all.start.min(held.start), end: all.end.max(held.end) });
        self.0.splice(first..after, [merged]);
    }

    /// The parts of `within` that are not in the set, ascending.
    pub fn missing(&self, within: Range) -> impl Iterator<Item = Range> + '_ {
        let starts = std::iter::once(Offset(0)).chain(self.0.iter().map(|held| held.end));
        let ends = self.0.iter().map(|held| held.start).chain([Offset(u64::MAX)]);
        starts.zip(ends).filter_map(move |(start, end)| Range { start, end }.intersection(&within))
    }

    /// The point after the highest one in the set, or zero.
    pub fn end(&self) -> Offset {
        self.0.last().map_or(Offset(0), |last| last.end)
    }

    /// How much money the set stands for.
    pub fn amount(&self) -> Amount {
        Amount(self.0.iter().map(|held| held.amount().0).sum())
    }
}

impl From<Vec<Range>> for RangeSet {
    fn from(mut ranges: Vec<Range>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let joins = next.start <= kept.end;
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        Self(ranges)
    }
}
