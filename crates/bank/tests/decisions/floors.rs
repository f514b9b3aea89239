//! When a floor rises, and how far.

use std::time::Duration;

use tallyline_bank::{Floors, Raise};
use tallyline_protocol::{Claim, FLOOR_AGE, Kind, Offset, PublicKey, Range, Run};

const ACCOUNT: PublicKey = PublicKey([1; 32]);
const SURVEYED: Duration = Duration::from_secs(700);

/// A payment of 10 that knows all before it.
fn claim(start: u64, run: Option<Run>) -> Claim {
    Claim {
        range: Range { start: Offset(start), end: Offset(start + 10) },
        known: Offset(start),
        run,
        kind: Kind::Transfer,
    }
}

/// Three payments from 10 to 40, and archives that say so.
fn surveyed(run: Option<Run>, filed: &[u64]) -> Floors {
    let mut floors = Floors::new(FLOOR_AGE);
    [10, 20, 20, 30]
        .into_iter()
        .for_each(|at| floors.handle_confirmed(Duration::ZERO, ACCOUNT, claim(at, run)));
    while let Some((account, points)) = floors.poll_survey(SURVEYED) {
        floors.handle_survey(SURVEYED, account, points.start, filed.iter().copied().map(Offset).collect());
    }
    floors
}

#[test]
fn a_floor_rises_only_an_hour_after_the_survey_that_allows_it() {
    let (mut floors, ripe) = (surveyed(None, &[40]), SURVEYED + FLOOR_AGE);
    floors.handle_dispute(ACCOUNT, Range::below(Offset(10)));
    assert_eq!(
        [floors.poll_raise(ripe - Duration::from_micros(1)), floors.poll_raise(ripe)],
        [None, Some(Raise { account: ACCOUNT, floor: Offset(20), had_a_dispute: true })]
    );
    assert_eq!((floors.poll_survey(Duration::MAX), floors.poll_raise(Duration::MAX)), (None, None));
}

#[test]
fn a_minority_of_archives_neither_raises_a_floor_nor_holds_it_down() {
    let floor =
        |filed: &[u64]| surveyed(None, filed).poll_raise(SURVEYED + FLOOR_AGE).map_or(0, |it| it.floor.0);
    assert_eq!([floor(&[40, 0, 40]), floor(&[0, 99, 0]), floor(&[40, 30]), floor(&[])], [20, 0, 10, 0]);
}

#[test]
fn one_run_allows_no_floor() {
    assert_eq!(surveyed(Some(Run([1; 16])), &[40]).poll_raise(Duration::MAX), None);
}

/// Archives are always a minute behind it.
#[test]
fn an_account_that_never_pauses_costs_one_survey_for_each_raise_every_seventy_minutes() {
    let (mut floors, mut surveys, mut raises) = (Floors::new(FLOOR_AGE), 0, Vec::new());
    for minute in 0..300 {
        let now = Duration::from_secs(60 * minute);
        floors.handle_confirmed(now, ACCOUNT, claim(10 * minute, None));
        while let Some((account, points)) = floors.poll_survey(now) {
            floors.handle_survey(now, account, points.start, vec![Offset(10 * minute)]);
            surveys += 1;
        }
        raises.extend(floors.poll_raise(now).map(|raise| (minute, raise.floor.0)));
    }
    assert_eq!((surveys, raises), (5, vec![(72, 10), (142, 710), (212, 1410), (282, 2110)]));
}
