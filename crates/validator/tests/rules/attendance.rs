//! Which archives are excused, and that the log remembers it.

use std::time::Duration;

use tallyline_protocol::PublicKey;
use tallyline_protocol::sample::key;
use tallyline_validator::rules::{Attendance, Heard, excused_by};

use crate::rig::Site;

fn at(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn keys(numbers: impl IntoIterator<Item = u64>) -> Vec<PublicKey> {
    numbers.into_iter().map(|number| key(1, "archive", number).public()).collect()
}

fn listing(archives: u64) -> Attendance {
    let mut attendance = Attendance::default();
    attendance.handle_listing(keys(0..archives), at(0));
    attendance
}

fn in_step(attendance: &mut Attendance, archives: impl IntoIterator<Item = usize>, time: u64) {
    archives.into_iter().for_each(|it| attendance.handle_answer(it, at(time), Some(at(0)), at(time)));
}

fn awaited(attendance: &Attendance, excused: &[u64]) -> Vec<usize> {
    attendance.awaited(&keys(excused.iter().copied())).map(|(number, _)| number).collect()
}

#[test]
fn an_archive_is_excused_only_once_a_majority_is_in_step_after_its_failure() {
    let mut attendance = listing(3);
    in_step(&mut attendance, 0..3, 1);
    attendance.handle_failure(2, Heard::OutOfReach, at(2));
    in_step(&mut attendance, [0], 3);
    // Asked too early, far behind, and on an empty disk.
    for (asked_at, lag) in [(1, Some(at(0))), (3, Some(at(11))), (3, None)] {
        attendance.handle_answer(1, at(asked_at), lag, at(3));
        assert_eq!(attendance.excused(), []);
    }
    in_step(&mut attendance, [1], 3);
    assert_eq!(attendance.excused(), keys([2]));

    // With no majority left nobody else is excused, and any answer ends an excuse.
    attendance.handle_failure(1, Heard::OutOfReach, at(4));
    in_step(&mut attendance, [0], 60);
    assert_eq!(attendance.excused(), keys([2]));
    attendance.handle_answer(2, at(61), None, at(61));
    assert_eq!(attendance.excused(), []);
}

#[test]
fn a_silent_minority_is_excused_and_no_more() {
    for (listed, answering, excused) in
        [(1, 0, 0), (2, 1, 0), (3, 2, 1), (4, 2, 0), (4, 3, 1), (5, 2, 0), (5, 3, 2)]
    {
        let mut attendance = listing(listed);
        in_step(&mut attendance, 0..answering, 4);
        assert_eq!(attendance.excused(), []);
        in_step(&mut attendance, 0..answering, 6);
        assert_eq!(attendance.excused(), keys(listed - excused..listed), "{answering} of {listed}");
    }
}

#[test]
fn a_start_waits_for_all_but_the_excused_and_for_a_majority_of_the_present_list() {
    let mut attendance = listing(3);
    attendance.handle_log(&keys([2]));
    assert_eq!(attendance.excused(), keys([2]));
    in_step(&mut attendance, [0], 1);
    assert_eq!(awaited(&attendance, &[1, 2]), [1, 2]);
    in_step(&mut attendance, [1], 1);
    assert_eq!((awaited(&attendance, &[]), awaited(&attendance, &[2])), (vec![2], vec![]));

    [Heard::RetiredSeal, Heard::Silence].into_iter().for_each(|it| attendance.handle_failure(2, it, at(1)));
    assert_eq!(awaited(&attendance, &[2]), [2]);
    attendance.handle_listing(keys(0..4), at(2));
    assert_eq!((awaited(&attendance, &[2]), attendance.excused()), (vec![0, 1, 2, 3], keys([2])));
}

#[test]
fn the_excused_are_written_at_once_and_outlast_the_validators_disk() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    site.heartbeat(&mut running);
    assert_eq!(excused_by(running.chain.history()).unwrap(), []);
    let heartbeat_at = running.stamper.deadline();
    running.stamper.handle_excused(keys([2]));
    assert!(running.stamper.deadline() < heartbeat_at);
    (0..2).for_each(|_| drop(site.heartbeat(&mut running)));
    drop(running);
    site.disk = tallyline_store::FaultyDisk::new();
    assert_eq!(excused_by(site.start().unwrap().chain.history()).unwrap(), keys([2]));
}
