//! When a floor rises, how far, and how the bank dates what it sends.

use std::time::Duration;

use tallyline_bank::ledger::{Calendar, FloorStep, Floors, floor_cancel, surveyed_floor};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, FLOOR_AGE, Offset, REVOKING_FROM, Round, Timestamp};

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

#[test]
fn the_cancel_that_carries_a_floor_is_valid_and_nobodys_rival() {
    let sample = Sample::new(1, 6);
    let [first, second] = [10, 20].map(|floor| {
        floor_cancel(&sample.network, &sample.banks[0], sample.account(0), Offset(floor), Sample::EPOCH)
    });
    assert!(first.verify(&sample.network).is_ok() && first.terms.allowance.floor == Offset(10));
    assert!(first.terms.offset >= REVOKING_FROM && !first.terms.is_rival(&second.terms));
}

#[test]
fn the_date_moves_only_when_enough_noes_show_that_it_has_run_out() {
    let (sample, mut calendar) = (Sample::new(1, 6), Calendar::default());
    let mut after_death = |date, round, noes| {
        let payment = sample.terms(0, 1, 0, 1).dated(date).sign(&sample.network, &sample.wallet(0));
        let mut proof = sample.death(&Bundle::new(&sample.network, vec![payment]), 0, Round(round));
        proof.noes[0].votes.truncate(noes);
        (calendar.handle_death(sample.network.quorum(), &proof), calendar.date(Timestamp::ZERO))
    };
    assert_eq!(
        [after_death(Sample::EPOCH, 0, 5), after_death(Timestamp::ZERO, 0, 2)],
        [(false, Timestamp::ZERO); 2]
    );
    // The second is of a later time, and of a copy that was signed before the first died.
    assert_eq!(
        [0, 1].map(|round| after_death(Timestamp::ZERO, round, 5)),
        [(true, Timestamp(Sample::EPOCH.0 + 2)); 2]
    );
}
