//! The rule that decides a payment's fate, at its thresholds.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tallyline_protocol::{
    CastVote, Choice, Count, Fate, FirstVotes, Kind, Quorum, Round, Standing, Tally, Timestamp,
    ValidatorIndex, ValidatorSet,
};

fn set(validators: std::ops::Range<u16>) -> ValidatorSet {
    validators.map(ValidatorIndex).collect()
}

#[test]
fn the_thresholds_of_150_validators() {
    let quorum = Quorum::most_tolerant(150).unwrap();
    // The yeses and noes of each round from 0.
    for (kind, rounds, fate, round) in [
        (Kind::Transfer, &[][..], Fate::Pending, 0),
        (Kind::Transfer, &[(119, 31)], Fate::Pending, 0),
        (Kind::Transfer, &[(120, 59)], Fate::Confirmed, 0),
        (Kind::Transfer, &[(31, 119)], Fate::Pending, 0),
        (Kind::Transfer, &[(59, 120)], Fate::Dead, 0),
        (Kind::Transfer, &[(75, 75), (75, 75)], Fate::Pending, 1),
        (Kind::Transfer, &[(60, 90), (120, 0), (150, 0)], Fate::Confirmed, 1),
        (Kind::Transfer, &[(90, 60), (60, 90), (0, 120)], Fate::Dead, 2),
        (Kind::Cancel, &[(119, 30)], Fate::Pending, 0),
        (Kind::Cancel, &[(119, 31)], Fate::Contested, 0),
        (Kind::Cancel, &[(120, 59)], Fate::Confirmed, 0),
        (Kind::Cancel, &[(75, 75), (0, 120)], Fate::Dead, 1),
        (Kind::Old, &[(50, 59)], Fate::Contested, 0),
        (Kind::Old, &[(50, 60)], Fate::Dead, 0),
    ] {
        let counts: Vec<_> =
            (0..).zip(rounds).map(|(round, &(yes, no))| Count { round: Round(round), yes, no }).collect();
        let both_ways =
            [Standing::of(quorum, kind, counts.iter().rev().copied()), Standing::of(quorum, kind, counts)];
        assert_eq!(both_ways, [Standing { fate, round: Round(round) }; 2], "{kind:?} {rounds:?}");
    }
}

#[test]
fn any_quorum_of_votes_supports_a_proposal() {
    for quorum in (1..=150).map(|validators| Quorum::most_tolerant(validators).unwrap()) {
        for yeses in 0..=quorum.size() as u16 {
            let mut tally = Tally::default();
            tally.add(Round(3), Choice::Yes, set(0..yeses));
            tally.add(Round(3), Choice::No, set(yeses..quorum.size() as u16));
            assert_eq!(tally.next_round(quorum), Some(Round(4)));
            assert!(tally.proposal(quorum, Round(4), false).is_some());
            assert_eq!(tally.proposal(quorum, Round(5), false), None);
        }
    }
}

#[test]
fn a_yes_for_a_rival_is_a_no_of_the_same_round() {
    let (quorum, mut own, mut rival) =
        (Quorum::most_tolerant(150).unwrap(), Tally::default(), Tally::default());
    own.add(Round(0), Choice::Yes, set(0..80));
    rival.add(Round(0), Choice::Yes, set(80..140));
    rival.add(Round(0), Choice::No, set(0..80));
    own.add_rival(&rival);
    assert_eq!(
        [false, true].map(|backed| own.proposal(quorum, Round(1), backed)),
        [Some(Choice::Yes), Some(Choice::No)]
    );
    own.add(Round(1), Choice::No, set(0..60));
    assert_eq!(own.standing(quorum, Kind::Transfer).fate, Fate::Pending);
    rival.add(Round(1), Choice::Yes, set(50..120));
    own.add_rival(&rival);
    assert_eq!(own.standing(quorum, Kind::Transfer), Standing { fate: Fate::Dead, round: Round(1) });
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
