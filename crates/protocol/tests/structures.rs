//! Merkle trees and range sets, against their plain meanings.

use proptest::prelude::*;
use tallyline_protocol::merkle::{Path, Tree};
use tallyline_protocol::{Digest, Offset, Range, RangeSet};

#[test]
fn a_path_proves_one_leaf_at_one_index_of_one_tree() {
    let leaf = |index: u16| Digest([index as u8; 32]);
    for count in 1..35 {
        let tree = Tree::new((0..count).map(leaf));
        for index in 0..count {
            let path = tree.path(index.into());
            let proves = |path: &Path, leaf| path.root(leaf) == Some(tree.root());
            assert!(!proves(&path, leaf(index + 1)));
            for other in 0..40 {
                assert_eq!(proves(&Path { index: other, ..path.clone() }, leaf(index)), other == index);
                assert_eq!(proves(&Path { count: other, ..path.clone() }, leaf(index)), other == count);
            }
            let siblings = [&path.siblings[..], &[leaf(0)]].concat();
            assert!(!proves(&Path { siblings, ..path }, leaf(index)));
        }
    }
}

fn range() -> impl Strategy<Value = Range> {
    (0..50u64, 0..10u64)
        .prop_map(|(start, length)| Range { start: Offset(start), end: Offset(start + length) })
}

/// Bit `i` is point `i`.
fn points(ranges: impl IntoIterator<Item = Range>) -> u64 {
    ranges.into_iter().flat_map(|range| range.start.0..range.end.0).fold(0, |bits, point| bits | 1 << point)
}

proptest! {
    #[test]
    fn a_range_set_is_a_set_of_points(ranges in prop::collection::vec(range(), 0..12), probe in range()) {
        let mut set = RangeSet::default();
        ranges.iter().for_each(|&range| set.insert(range));
        let expected = points(ranges.iter().copied());
        prop_assert_eq!(points(set.ranges().iter().copied()), expected);
        prop_assert!(set.ranges().windows(2).all(|pair| pair[0].end < pair[1].start));
        prop_assert_eq!(set.amount().0, u64::from(expected.count_ones()));
        prop_assert_eq!(set.overlaps(&probe), expected & points([probe]) != 0);
        prop_assert_eq!(points(set.missing(probe)), points([probe]) & !expected);
        prop_assert_eq!(RangeSet::from(ranges), set);
    }
}
