//! The ranges of an account that has very many, packed a page at a time, so that a payment touches only a few.

use tallyline_protocol::{Offset, REVOKING_FROM, Range, RangeSet};

use super::packing::{MAX_PACKED, Packed, pack, unpack};

/// Ranges that ascend and neither overlap nor touch, within a page or between two. No page is empty.
pub(super) struct Pages {
    pages: Vec<Page>,
    len: usize,
    /// How many of the ranges are those of revoking cancels.
    revoking: usize,
}

struct Page {
    start: Offset,
    packed: Box<[u8]>,
}

impl Pages {
    pub(super) fn new(set: &RangeSet) -> Self {
        Self { pages: paginate(set).collect(), len: set.ranges().len(), revoking: count_revoking(set) }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// There is one below each range, unless it starts at zero.
    pub(super) fn holes(&self) -> usize {
        self.len - usize::from(self.pages[0].start == Offset(0))
    }

    pub(super) fn ranges(&self) -> impl Iterator<Item = Range> {
        ranges(&self.pages)
    }

    /// The holes that the account's holder can close.
    pub(super) fn holders_holes(&self) -> usize {
        self.holes() - self.revoking
    }

    /// Two pages' worth of the highest ranges below those of revoking cancels.
    pub(super) fn highest(&self) -> Vec<Range> {
        let below = self.starting_below(REVOKING_FROM);
        ranges(&below[below.len().saturating_sub(2)..]).filter(|held| held.start < REVOKING_FROM).collect()
    }

    /// If any range overlaps it, so does the last that starts below its end.
    pub(super) fn overlapping(&self, range: &Range) -> Option<Range> {
        unpack(&self.starting_below(range.end).last()?.packed).find(|held| held.overlaps(range))
    }

    fn starting_below(&self, point: Offset) -> &[Page] {
        &self.pages[..self.pages.partition_point(|page| page.start < point)]
    }

    pub(super) fn insert(&mut self, range: Range) {
        if range.is_empty() {
            return;
        }
        // Repack one page more than the range can touch, so that pages which have shrunk are joined.
        let first = self.pages.partition_point(|page| page.start <= range.start).saturating_sub(2);
        let after = self.pages.partition_point(|page| page.start <= range.end).max(1);
        let mut touched = RangeSet::from(ranges(&self.pages[first..after]).collect::<Vec<_>>());
        self.len -= touched.ranges().len();
        self.revoking -= count_revoking(&touched);
        touched.insert(range);
        self.revoking += count_revoking(&touched);
        self.len += touched.ranges().len();
        self.pages.splice(first..after, paginate(&touched));
        if self.pages.capacity() > 4 * self.pages.len() {
            self.pages.shrink_to_fit();
        }
    }
}

fn count_revoking(set: &RangeSet) -> usize {
    set.ranges().iter().rev().take_while(|held| held.start >= REVOKING_FROM).count()
}

fn ranges(pages: &[Page]) -> impl Iterator<Item = Range> {
    pages.iter().flat_map(|page| unpack(&page.packed))
}

/// As few pages as will do, about equally full. The set must not be empty.
fn paginate(set: &RangeSet) -> impl Iterator<Item = Page> {
    let len = set.ranges().len();
    set.ranges().chunks(len.div_ceil(len.div_ceil(MAX_PACKED))).map(|ranges| {
        let mut packed = Packed::new();
        pack(ranges.iter().copied(), &mut packed);
        Page { start: ranges[0].start, packed: packed.as_slice().into() }
    })
}
