//! pod-core's arithmetic, against the shared vectors and against what it is meant to guarantee.

use proptest::prelude::*;
use serde::Deserialize;
use tallyline_protocol::{Order, Quorum, Sway, Timestamp};

#[derive(Deserialize)]
struct Case {
    byzantine: usize,
    omission: usize,
    votes: Vec<Option<Timestamp>>,
    heads: Vec<Timestamp>,
    expect: Bounds,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Bounds {
    quorum: usize,
    confirmed: Option<Timestamp>,
    min: Timestamp,
    max: Option<Timestamp>,
    past_perfect: Timestamp,
}

#[test]
fn every_vector_holds() {
    let vectors = include_str!("../../../vectors/bounds.jsonl");
    assert!(vectors.lines().count() > 10);
    for (line, text) in (1..).zip(vectors.lines()) {
        let Case { byzantine, omission, votes, heads, expect } = serde_json::from_str(text).unwrap();
        let quorum = Quorum::new(votes.len(), byzantine, omission).unwrap();
        let Sway { min, max } = quorum.sway(&votes, &heads);
        let (confirmed, past_perfect) = (quorum.confirmed(&votes), quorum.past_perfect(&heads));
        assert_eq!(
            Bounds { quorum: quorum.size(), confirmed, min, max, past_perfect },
            expect,
            "line {line}"
        );
    }
}

#[test]
fn the_reference_network_has_the_documented_thresholds() {
    let quorum = Quorum::most_tolerant(150).unwrap();
    assert_eq!((quorum.byzantine(), quorum.omission(), quorum.size(), quorum.support()), (29, 1, 120, 60));
}

#[test]
fn ranges_that_touch_are_concurrent() {
    let sway = |min, max: Option<u64>| Sway { min: Timestamp(min), max: max.map(Timestamp) };
    assert_eq!(sway(1, Some(5)).order(&sway(5, Some(9))), Order::Concurrent);
    assert_eq!(sway(1, Some(4)).order(&sway(5, None)), Order::Before);
    assert_eq!(sway(5, None).order(&sway(1, Some(4))), Order::After);
    assert_eq!(sway(1, None).order(&sway(5, Some(9))), Order::Concurrent);
}

proptest! {
    /// The worst that another reader can be shown: liars at one extreme, and the honest votes that pull
    /// the other way withheld. An honest validator that we have not heard vote may vote as early as its head.
    #[test]
    fn no_other_reader_can_confirm_outside_the_sway(
        mut validators in prop::collection::vec((0..40u64, prop::bool::weighted(0.9)), 1..40),
    ) {
        let quorum = Quorum::most_tolerant(validators.len()).unwrap();
        validators.sort();
        let heads: Vec<_> = validators.iter().map(|&(time, _)| Timestamp(time)).collect();
        let votes: Vec<_> = validators.iter().map(|&(time, voted)| voted.then_some(Timestamp(time))).collect();
        let sway = quorum.sway(&votes, &heads);
        let median_of = |lie: u64, honest: &[Timestamp]| {
            let shown = std::iter::repeat_n(Timestamp(lie), quorum.byzantine()).chain(honest.iter().copied());
            quorum.confirmed(&shown.take(quorum.size()).map(Some).collect::<Vec<_>>()).unwrap()
        };

        prop_assert_eq!(median_of(0, &heads), sway.min);
        let mut latest: Vec<_> = votes.iter().map(|vote| vote.unwrap_or(Timestamp(u64::MAX))).collect();
        latest.sort_by(|a, b| b.cmp(a));
        prop_assert_eq!(median_of(u64::MAX, &latest), sway.max.unwrap_or(Timestamp(u64::MAX)));
    }
}
