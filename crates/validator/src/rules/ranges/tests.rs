use proptest::prelude::*;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, RangeSet, wire};

use super::*;

fn key(number: u32) -> AccountKey {
    AccountKey(first_half(Domain::Account.hash_bytes(&[&number.to_le_bytes()]).0))
}

fn range(start: u64, end: u64) -> Range {
    Range { start: Offset(start), end: Offset(end) }
}

fn contents(ranges: &Ranges) -> std::collections::BTreeMap<[u8; 16], RangeSet> {
    let mut contents = std::collections::BTreeMap::new();
    for shard in 0..ranges.shards() {
        let list =
            |key: AccountKey, held: &[Range]| assert!(contents.insert(key.0, held.to_vec().into()).is_none());
        ranges.save_shard(shard).for_each(list);
    }
    contents
}

/// A payer at 4,000 a second whose validator misses every other bundle, and whose floor lags by an hour.
#[test]
fn a_busy_payer_is_never_refused_and_its_floor_gives_the_holes_back() {
    const HOLES_AN_HOUR: u64 = 40 * 3600;
    let (mut ranges, template) = (Ranges::new(0, MOST_HOLES), Sample::new(1, 1).terms(0, 1, 0, 1));
    let mut claim = |bundle: u64, floor: u64| {
        let (offset, floor) = (Offset(100 * bundle + 50), Offset(100 * floor));
        assert_eq!(ranges.claim(key(0), &Terms { offset, floor, amount: Amount(50), ..template }), Ok(()));
        ranges.busy_holes()
    };
    for bundle in 0..HOLES_AN_HOUR + 7200 {
        claim(bundle, bundle.saturating_sub(HOLES_AN_HOUR) / 2400 * 2400);
    }
    assert_eq!(claim(2 * HOLES_AN_HOUR, 2 * HOLES_AN_HOUR), 0);
}

/// Logs that earlier versions wrote must still be read.
#[test]
fn a_slice_keeps_its_form() {
    let mut ranges = Ranges::new(0, MOST_HOLES);
    ranges.add(AccountKey([1; 16]), &[range(0, 5), range(7, 300)]);
    ranges.add(AccountKey([2; 16]), &[range(1, 2), range(3, 4)]);
    let slice = [&[1][..], &[1; 16], &[5, 7, 0xac, 2], &[1], &[2; 16], &[2, 1, 2, 3, 4]].concat();
    assert_eq!(wire::encode(&ranges.save_shard(0)), slice);
}

#[test]
fn accounts_keep_their_own_ranges_as_the_table_grows() {
    let (mut ranges, numbers) = (Ranges::new(1, MOST_HOLES), 0..3000);
    let own =
        |number: u32| [range(0, u64::from(number) + 1), range(u64::MAX - u64::from(number) - 1, u64::MAX)];
    for turn in [1, 0] {
        numbers.clone().for_each(|number| ranges.add(key(number), &[own(number)[turn]]));
    }
    assert_eq!(ranges.accounts(), numbers.len());
    assert_eq!(
        contents(&ranges),
        numbers.map(|number| (key(number).0, own(number).to_vec().into())).collect()
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Accounts here grow to several pages and shrink again, and slices come back at any later time.
    #[test]
    fn the_table_matches_plain_sets(
        steps in prop::collection::vec((0..3u32, 0..2000u64, 1..6u64, 0..200u8), 1..2500),
        stride in prop::sample::select(vec![1, 1 << 52]),
    ) {
        let (mut ranges, template) = (Ranges::new(0, usize::MAX), Sample::new(1, 1).terms(0, 1, 0, 1));
        let (mut sets, mut slice) = (<[RangeSet; 3]>::default(), SavedShard::default());
        for (payer, offset, amount, action) in steps {
            let amount = Amount(stride * if action < 10 { 40 * amount } else { amount });
            let floor = Offset(if action == 10 { stride * (offset * 9 / 10) } else { 0 });
            let (terms, set) = (Terms { offset: Offset(stride * offset), amount, floor, ..template }, &mut sets[payer as usize]);
            let is_free = !set.overlaps(&terms.range());
            prop_assert_eq!(ranges.claim(key(payer), &terms).is_ok(), is_free);
            if action == 0 {
                ranges.restore(key(payer), floor, terms.range());
            }
            if is_free || action == 0 {
                set.insert(Range::below(floor));
                set.insert(terms.range());
            }
            if action == 11 {
                ranges.restore_shard(Slice::load(0, 1, &slice).unwrap());
                slice = ranges.save_shard(0);
            }
        }
        let busy = sets.iter().filter(|set| set.ranges().len() > packing::MAX_PACKED);
        let busy_holes = busy.map(|set| set.missing(Range::below(set.end())).count()).sum::<usize>();
        let expected = (0..).zip(sets).filter(|(_, set)| !set.ranges().is_empty());
        let expected = expected.map(|(payer, set)| (key(payer).0, set)).collect();
        let mut restarted = Ranges::new(2, usize::MAX);
        restarted.restore_shard(Slice::load(0, 4, &ranges.save_shard(0)).unwrap());
        for table in [ranges, restarted] {
            prop_assert_eq!((&contents(&table), table.busy_holes()), (&expected, busy_holes));
        }
    }
}
