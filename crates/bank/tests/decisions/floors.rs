//! When a floor rises, and how far.

use std::time::Duration;

use tallyline_bank::{FloorStep, Floors, surveyed_floor};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{FLOOR_AGE, Offset};

#[test]
fn a_floor_rises_only_an_hour_after_the_survey_that_allows_it() {
    let (account, mut floors, surveyed) =
        (Sample::new(1, 6).account(0).key, Floors::default(), Duration::from_secs(700));
    [false, true, false]
        .into_iter()
        .for_each(|dispute| floors.handle_activity(Duration::ZERO, account, dispute));
    let step = |raise_to| Some(FloorStep { account, raise_to, had_a_dispute: true });
    assert_eq!([floors.poll(surveyed), floors.poll(surveyed)], [step(None), None]);
    floors.handle_survey(surveyed, account, Some(Offset(10)));
    let ripe = surveyed + FLOOR_AGE;
    assert_eq!(
        [floors.poll(ripe - Duration::from_micros(1)), floors.poll(ripe)],
        [None, step(Some(Offset(10)))]
    );
    floors.handle_survey(ripe, account, None);
    assert_eq!(floors.poll(Duration::MAX), None);
}

#[test]
fn a_minority_of_archives_neither_raises_a_floor_nor_holds_it_down() {
    let sample = Sample::new(1, 6);
    let confirmed = [10, 20, 30].map(|offset| sample.terms(0, 1, offset, 10).claim());
    let floor = |filed: &[u64]| surveyed_floor(filed.iter().copied().map(Offset).collect(), confirmed).0;
    assert_eq!([floor(&[40, 0, 40]), floor(&[0, 99, 0]), floor(&[40, 30]), floor(&[])], [20, 0, 10, 0]);
}
