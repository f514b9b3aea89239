//! The rule that decides a payment's fate, at its thresholds.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tallyline_protocol::{
    CastVote, Fate, FirstVotes, Obstacle, Offset, Opposition, Quorum, Range, Timestamp, ValidatorIndex,
    ValidatorSet,
};

fn set(validators: std::ops::Range<u16>) -> ValidatorSet {
    validators.map(ValidatorIndex).collect()
}

#[test]
fn the_thresholds_of_150_validators() {
    let quorum = Quorum::most_tolerant(150).unwrap();
    for (voters, rivals, floors, expected) in [
        (0..119, 0..0, 0..0, Fate::Pending),
        (0..120, 120..150, 0..150, Fate::Confirmed),
        (0..50, 120..150, 0..0, Fate::Pending),
        (0..50, 119..150, 0..0, Fate::Contested),
        (0..50, 120..150, 119..150, Fate::Contested),
        (0..50, 91..150, 0..150, Fate::Contested),
        (0..50, 90..150, 0..0, Fate::Dead),
        // A vote stands whatever its validator stamps afterwards, but a liar's rival counts towards a death.
        (0..119, 0..29, 0..149, Fate::Pending),
        (0..119, 90..150, 0..0, Fate::Dead),
    ] {
        let (voters, opposition) = (set(voters), Opposition { rivals: set(rivals), floors: set(floors) });
        assert_eq!(Fate::of(quorum, voters, &opposition), expected, "{voters:?} {opposition:?}");
        let within_reach = voters.len() + opposition.undecided(quorum, voters).len();
        assert!(expected.is_final() || (within_reach < 120) == (expected == Fate::Contested));
    }
}

#[test]
fn a_rival_overlaps_and_a_floor_lies_above_the_start() {
    let range = |start, end| Range { start: Offset(start), end: Offset(end) };
    let obstacle = |start, end, floor| Obstacle::to(range(10, 20), range(start, end), Offset(floor));
    assert_eq!([obstacle(0, 10, 0), obstacle(20, 30, 10)], [None; 2]);
    assert_eq!([obstacle(0, 11, 0), obstacle(19, 30, 19)], [Some(Obstacle::Rival); 2]);
    assert_eq!(obstacle(20, 30, 11), Some(Obstacle::Floor));
}

/// A sequence number and a timestamp of validator 1.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Cast(u64, u64);

impl CastVote for Cast {
    fn validator(&self) -> ValidatorIndex {
        ValidatorIndex(1)
    }

    fn position(&self) -> impl Ord {
        self.0
    }

    fn timestamp(&self) -> Timestamp {
        Timestamp(self.1)
    }
}

#[test]
fn the_first_vote_in_the_log_counts_whichever_is_seen_first() {
    let (first, second) = (Cast(3, 9), Cast(4, 7));
    for [one, other] in [[first, second], [second, first]] {
        let mut votes = FirstVotes::new(Quorum::most_tolerant(2).unwrap());
        assert_eq!(votes.add(one), None);
        assert_eq!(votes.add(other), Some((&first, second)));
        assert_eq!((votes.voters(), votes.timestamps()), (set(1..2), vec![None, Some(Timestamp(9))]));
    }
}

proptest! {
    #[test]
    fn a_set_of_validators_is_a_set(
        one in prop::collection::btree_set(0..1024u16, 0..300),
        other in prop::collection::btree_set(0..1024u16, 0..300),
    ) {
        let [left, right] = [&one, &other].map(|it| it.iter().copied().map(ValidatorIndex).collect::<ValidatorSet>());
        let members = |set: ValidatorSet| set.iter().map(|it| it.0).collect::<BTreeSet<_>>();
        prop_assert_eq!((left.len(), left.is_empty()), (one.len(), one.is_empty()));
        prop_assert_eq!(members(left | right), &one | &other);
        prop_assert_eq!(members(left & right), &one & &other);
        prop_assert_eq!(members(left - right), &one - &other);
    }
}
