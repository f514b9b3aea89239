use std::collections::BTreeSet;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, Choice, Round, Tally, Timestamp, ValidatorIndex};

use super::holding::Holding;

/// Validator 0 lies.
fn may_be_shown(lacking: &[u16], due_before: Timestamp) -> bool {
    let sample = Sample::new(1, 6);
    let receipt = sample.receipt(&Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]), 0);
    let mut voted = Tally::default();
    voted.add(
        Round::FIRST,
        Choice::Yes,
        (0..6).filter(|it| !lacking.contains(it)).map(ValidatorIndex).collect(),
    );
    Holding { voted, due_before: [due_before; 6].into() }
        .lacks_only_hidden_votes(&receipt, &BTreeSet::from([0]))
}

#[test]
fn a_reader_is_excused_a_liars_vote_and_one_that_it_had_not_read_up_to() {
    assert!(may_be_shown(&[0], Timestamp(u64::MAX)));
    assert!(may_be_shown(&[0, 1], Timestamp::ZERO));
}

#[test]
fn a_reader_that_read_past_an_honest_vote_is_not_covered_for() {
    assert!(!may_be_shown(&[0, 1], Timestamp(u64::MAX)));
}

#[test]
fn nor_is_one_that_held_every_vote_and_did_not_confirm() {
    assert!(!may_be_shown(&[], Timestamp(u64::MAX)));
}
