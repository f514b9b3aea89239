use proptest::prelude::*;
use tallyline_protocol::{Claim, Generation, Kind, Offset, RangeSet};

use super::*;

fn key(number: u32) -> AccountKey {
    AccountKey(
        *tallyline_protocol::Domain::Account.hash_bytes(&[&number.to_le_bytes()]).0.first_chunk().unwrap(),
    )
}

fn range(start: u64, end: u64) -> Range {
    Range { start: Offset(start), end: Offset(end) }
}

fn cancel(floor: u64, range: Range) -> Yes {
    let claim = Claim { range, known: range.start, run: None, kind: Kind::Cancel };
    Yes { claim, floor: Offset(floor), generation: Generation(0) }
}

impl Ranges {
    pub(super) fn add(&mut self, key: AccountKey, ranges: &[Range]) {
        ranges.iter().for_each(|&range| self.keep(key, &Kept::Yes(cancel(0, range))));
    }

    /// Takes a transfer's range if it is free and there is room.
    pub(super) fn take(&mut self, key: AccountKey, floor: u64, offset: u64, amount: u64) -> bool {
        let mut yes = cancel(floor, range(offset, offset + amount));
        yes.claim.kind = Kind::Transfer;
        let may =
            self.look(key, yes.claim.range).1 == Taken::Nothing && self.check_room(key, &yes, false).is_ok();
        may.then(|| self.keep(key, &Kept::Yes(yes))).is_some()
    }
}

fn contents(ranges: &Ranges) -> std::collections::BTreeMap<[u8; 16], RangeSet> {
    let mut contents = std::collections::BTreeMap::new();
    for shard in &ranges.shards {
        shard.for_each(|key, held| assert!(contents.insert(key.0, held.to_vec().into()).is_none()));
    }
    contents
}

/// An entry's bytes for the first shard's slice.
fn save(ranges: &Ranges) -> Vec<u8> {
    Slice::join(&[ranges.save_shard(0)])
}

/// A table of one shard, from one entry's slices.
fn restore(bytes: &[u8]) -> Option<Ranges> {
    let mut table = Rebuilding::new(Ranges::new(0, usize::MAX), true, 2);
    Slice::decode_all(bytes, 1)?.into_iter().for_each(|slice| table.handle_slice(slice));
    table.finish()
}

/// A payer at 4,000 a second whose validator misses every other bundle, and whose floor lags by an hour.
#[test]
fn a_busy_payer_is_never_refused_and_its_floor_gives_the_holes_back() {
    const HOLES_AN_HOUR: u64 = 40 * 3600;
    let mut ranges = Ranges::new(0, MOST_HOLES);
    let mut claim = |bundle: u64, floor: u64| {
        assert!(ranges.take(key(0), 100 * floor, 100 * bundle + 50, 50));
        ranges.busy_holes()
    };
    for bundle in 0..HOLES_AN_HOUR + 7200 {
        claim(bundle, bundle.saturating_sub(HOLES_AN_HOUR) / 2400 * 2400);
    }
    assert_eq!(claim(2 * HOLES_AN_HOUR, 2 * HOLES_AN_HOUR), 0);
}

/// An entry's bytes for one slice of these stretches and paged accounts. Each account's key is one byte repeated, and its line is blank.
fn slice(stretches: &[&[(u8, &[u8])]], paged: &[(u8, &[u8])]) -> Vec<u8> {
    let value = |packed: &[u8]| [&[0; 4], packed].concat();
    let record = |&(key, packed): &(u8, &[u8])| {
        [&[key; 16][..], &[4 + packed.len() as u8, 0], &value(packed)].concat()
    };
    let stretches: Vec<Vec<u8>> =
        stretches.iter().map(|stretch| stretch.iter().flat_map(record).collect()).collect();
    let paged: Vec<_> = paged.iter().map(|&(key, packed)| ([key; 16], value(packed))).collect();
    wire::encode(&([1u8, 0, 1], stretches, paged, 0u8)).to_vec()
}

#[test]
fn a_slice_keeps_its_form() {
    let mut ranges = Ranges::new(0, MOST_HOLES);
    ranges.add(AccountKey([1; 16]), &[range(0, 5), range(7, 300)]);
    ranges.add(AccountKey([2; 16]), &[range(1, 2), range(3, 4)]);
    ranges.add(AccountKey([3; 16]), &(0..33).map(|at| range(2 * at + 1, 2 * at + 2)).collect::<Vec<_>>());
    let packed = slice(&[&[(1, &[0, 5, 2, 0xa5, 2]), (2, &[1; 4])]], &[(3, &[1; 66])]);
    assert_eq!(save(&ranges), packed);
    let again = restore(&packed).unwrap();
    assert_eq!((contents(&again), again.busy_holes()), (contents(&ranges), 33));
}

#[test]
fn a_checkpoint_that_lacks_a_shard_makes_no_table() {
    let mut table = Rebuilding::new(Ranges::new(1, MOST_HOLES), true, 2);
    let slice = Slice::join(&[Ranges::new(1, MOST_HOLES).save_shard(1)]);
    table.handle_slice(Slice::decode_all(&slice, 2).unwrap().remove(0));
    assert!(table.finish().is_none());
}

#[test]
fn a_slice_that_would_mislead_the_table_is_refused() {
    let (few, many) = (&[1; 2][..], &[1; 66][..]);
    let only = |packed: &[u8]| slice(&[&[(1, packed)]], &[]);
    let highest = [&[0][..], &[0xff; 9], &[1]].concat();
    let sound = [only(&highest), slice(&[&[(2, few)], &[(1, few)]], &[(3, many)])];
    assert!(sound.iter().all(|bytes| Slice::decode_all(bytes, 1).is_some()));
    for (flaw, bytes) in [
        ("in two stretches", slice(&[&[(1, few)], &[(1, few)]], &[])),
        ("a stale row", [&[1, 0, 1, 1, 24][..], &[1; 16], &[6, 0x80], &[0, 0, 0, 0, 1, 1], &[0, 0]].concat()),
        ("twice in a stretch", slice(&[&[(1, few), (2, few), (1, few)]], &[])),
        ("twice paged", slice(&[&[]], &[(1, many), (1, many)])),
        ("in both", slice(&[&[(1, few)]], &[(1, many)])),
        ("too few to page", slice(&[&[]], &[(1, few)])),
        ("too many for a row", only(many)),
        ("half a range", only(&[1])),
        ("half a distance", only(&[1, 1, 0x81])),
        ("an empty range", only(&[1, 0])),
        ("ranges that touch", only(&[1, 1, 0, 1])),
        ("a distance too long", only(&[&[0][..], &[0x80; 10], &[1]].concat())),
        ("a point too high", only(&[&highest, few].concat())),
        ("half a row", vec![1, 0, 1, 1, 3, 7, 7, 7, 0, 0]),
        ("a row beyond its stretch", [&[1, 0, 1, 1, 18][..], &[1; 16], &[2, 0], &[0, 0]].concat()),
        ("a shard that does not exist", vec![1, 1, 1, 1, 0, 0, 0]),
        ("a table of another size", vec![1, 0, 2, 1, 0, 0, 0]),
    ] {
        assert!(Slice::decode_all(&bytes, 1).is_none(), "{flaw}");
    }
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

    #[test]
    fn a_damaged_slice_is_refused_or_makes_a_table_that_works(damage in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
        let mut ranges = Ranges::new(0, MOST_HOLES);
        (0..40).for_each(|at| [0, at].iter().for_each(|&payer| ranges.add(key(payer), &[range(u64::from(at) << 58, (u64::from(at) << 58) + 9)])));
        let mut bytes = save(&ranges);
        let len = bytes.len();
        damage.into_iter().for_each(|(at, byte)| bytes[at % len] = byte);
        if let Some(again) = restore(&bytes) {
            for (key, set) in contents(&again) {
                let probe = |&held: &Range| again.look(AccountKey(key), held).1;
                prop_assert!(set.ranges().iter().all(|held| probe(held) == Taken::All));
            }
        }
    }

    /// Accounts here grow to several pages and shrink again. The log has their stamps and some slices.
    #[test]
    fn the_table_matches_plain_sets(
        steps in prop::collection::vec((0..3u32, 0..2000u64, 1..6u64, 0..200u8), 1..2500),
        stride in prop::sample::select(vec![1u64, 1 << 52]),
    ) {
        let mut ranges = Ranges::new(0, usize::MAX);
        let mut sets = <[RangeSet; 3]>::default();
        let mut replayed = Rebuilding::new(Ranges::new(0, usize::MAX), false, 2);
        for (payer, offset, amount, action) in steps {
            let amount = stride * if action < 10 { 40 * amount } else { amount };
            let floor = if action == 10 { stride * (offset * 9 / 10) } else { 0 };
            let (range, set) = (range(stride * offset, stride * offset + amount), &mut sets[payer as usize]);
            let taken = match set.missing(range).next() {
                None => Taken::All,
                Some(free) if free == range => Taken::Nothing,
                Some(_) => Taken::Part,
            };
            prop_assert_eq!(ranges.look(key(payer), range).1, taken);
            if taken == Taken::Nothing || action == 0 {
                set.insert(Range::below(Offset(floor)));
                set.insert(range);
                ranges.keep(key(payer), &Kept::Yes(cancel(floor, range)));
                replayed.handle_vote(key(payer), Kept::Yes(cancel(floor, range)));
            }
            if action == 11 {
                replayed.handle_slice(Slice::decode_all(&save(&ranges), 1).unwrap().remove(0));
            }
        }
        let busy = sets.iter().filter(|set| set.ranges().len() > packing::MAX_PACKED);
        let busy_holes = busy.map(|set| set.missing(Range::below(set.end())).count()).sum::<usize>();
        let expected = (0..).zip(sets).filter(|(_, set)| !set.ranges().is_empty());
        let expected = expected.map(|(payer, set)| (key(payer).0, set)).collect();
        let restarted = restore(&save(&ranges)).unwrap();
        for table in [ranges, replayed.finish().unwrap(), restarted] {
            prop_assert_eq!((&contents(&table), table.busy_holes()), (&expected, busy_holes));
        }
    }
}

#[test]
fn accounts_that_fill_one_shard_with_holes_leave_it_small_enough_for_the_witness() {
    let mut ranges = Ranges::new(0, MOST_HOLES);
    let mut holes_made = |account, tries: usize| {
        (1..=tries as u64).take_while(|&number| ranges.take(key(account), 0, number << 43, 1 << 42)).count()
    };
    for account in 0..8 {
        holes_made(account, MOST_HOLES);
    }
    assert_eq!(holes_made(8, 1000), 1000, "an ordinary payer in that shard was refused");
    let mut made_by_the_bank = |account| {
        let hole = |number: u64| cancel(0, range(number << 43, (number << 43) + (1 << 42)));
        let take = |yes: &Yes| {
            ranges
                .check_room(key(account), yes, true)
                .map(|()| ranges.keep(key(account), &Kept::Yes(*yes)))
                .is_ok()
        };
        (MOST_HOLES as u64 + 1..2 * MOST_HOLES as u64).map(hole).take_while(take).count()
    };
    assert!((0..8).all(|account| made_by_the_bank(account) >= 1000), "a holder has shut its bank out");
    assert!(save(&ranges).len() < tallyline_chain::MAX_FRAME_BYTES / 2);
}
