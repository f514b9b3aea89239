//! Releases, limits and floors, against their plain meanings.

use proptest::prelude::*;
use tallyline_protocol::{
    Amount, Claim, Kind, Offset, Quorum, Range, RangeSet, Run, ValidatorSet, highest_floor, limit, released,
};

fn range(start: u64, end: u64) -> Range {
    Range { start: Offset(start), end: Offset(end) }
}

fn any_range() -> impl Strategy<Value = Range> {
    (0..20u64, 0..10u64).prop_map(|(start, length)| range(start, start + length))
}

proptest! {
    #[test]
    fn a_point_is_released_by_a_quorum_of_void_yeses_on_it(voids in prop::collection::vec((any_range(), 0..1u64 << 11), 0..12)) {
        let sets = voids.iter().map(|&(range, voters)| (range, ValidatorSet::from_words([voters])));
        let points = released(Quorum::most_tolerant(11).unwrap(), sets);
        for point in (0..30).map(|point| range(point, point + 1)) {
            let voters = voids.iter().filter(|(range, _)| range.overlaps(&point)).fold(0, |all, (_, voters)| all | voters);
            prop_assert_eq!(points.overlaps(&point), voters.count_ones() >= 9);
        }
    }

    #[test]
    fn a_released_point_counts_only_below_the_limit_or_at_it(paid_in in 0..15u64, ranges in prop::collection::vec(any_range(), 0..5)) {
        let points = RangeSet::from(ranges);
        let each = points.ranges().iter().flat_map(|range| range.start.0..range.end.0);
        prop_assert_eq!(limit(Amount(paid_in), &points).0, each.fold(paid_in, |limit, point| limit + u64::from(point <= limit)));
    }
}

#[test]
fn a_floor_needs_two_confirmed_runs_that_end_where_proofs_are_filed() {
    let pay = |start, known, run: Option<u8>| Claim {
        range: range(start, start + 10),
        known: Offset(known),
        run: run.map(|run| Run([run; 16])),
        kind: Kind::Transfer,
    };
    let floor = |claims: &[Claim], filed| highest_floor(claims.iter().copied(), Offset(filed)).0;
    let lone = [10, 20, 30].map(|start| pay(start, start, None));
    assert_eq!([floor(&lone, 40), floor(&lone, 39), floor(&lone, 29)], [20, 10, 0]);
    assert_eq!(floor(&[lone[1]; 2], 40), 0);
    assert_eq!(floor(&[pay(10, 10, Some(1)), pay(20, 20, Some(1))], 40), 0);
    assert_eq!(floor(&[pay(10, 5, Some(1)), pay(20, 20, Some(2)), pay(30, 30, Some(2))], 40), 5);
    assert_eq!(floor(&[lone[0], Claim { kind: Kind::Cancel, ..lone[1] }], 40), 0);
}
