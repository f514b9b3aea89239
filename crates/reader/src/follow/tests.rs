//! Records that are being checked elsewhere while the follower moves on.

use tallyline_protocol::sample::Sample;

use super::*;

const NOW: Timestamp = Sample::EPOCH;
const ONLY: ValidatorIndex = ValidatorIndex(0);

fn start() -> (Sample, Follower, Vec<Record>) {
    let (sample, mut log) = (Sample::new(1, 1), Vec::new());
    (0..4).for_each(|_| log.push(sample.record(0, log.last(), NOW, Vec::new())));
    let follower = Follower::new(Arc::new(sample.network.clone()), &Options::default(), NOW);
    (sample, follower, log)
}

fn taken(follower: &mut Follower) -> Vec<u64> {
    follower.handle_timeout(NOW);
    let sequence = |followed| match followed {
        Followed::Record(record) => record.header().sequence.0,
        other => panic!("{other:?}"),
    };
    std::iter::from_fn(|| follower.poll_followed()).map(sequence).collect()
}

#[test]
fn no_record_overtakes_one_that_is_being_checked() {
    let (sample, mut follower, log) = start();
    log.into_iter().for_each(|record| follower.handle_record(ONLY, record, NOW));
    let checks = follower.poll_checks(2).unwrap();
    assert!(taken(&mut follower).is_empty());
    follower.handle_verdicts(checks.run(&sample.network), NOW);
    assert_eq!(taken(&mut follower), [0, 1, 2, 3]);
}

#[test]
fn verdicts_from_before_a_jump_are_dropped() {
    let (sample, mut follower, log) = start();
    follower.handle_record(ONLY, log[0].clone(), NOW);
    let checks = follower.poll_checks(2).unwrap();
    follower.resume_after(log[2].seal, NOW);
    follower.handle_record(ONLY, log[3].clone(), NOW);
    follower.handle_verdicts(checks.run(&sample.network), NOW);
    assert_eq!(taken(&mut follower), [3]);
}
