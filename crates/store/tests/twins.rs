//! Twin logs through damage, lost and old folders, and crashes while they are being mended.

use std::sync::Arc;

use proptest::prelude::*;
use tallyline_store::{Disk, MemoryDisk, Options, Record, Twins, TwinsError};

/// About five records a file.
const OPTIONS: Options = Options { segment_bytes: 250 };
const RECORDS: u64 = 18;

fn record(number: u64) -> Record {
    Record { head: number.to_be_bytes().to_vec().into(), payload: vec![7; number as usize % 9].into() }
}

fn open(disks: &[MemoryDisk; 2]) -> Result<Twins, TwinsError> {
    Twins::open(disks.clone().map(|disk| Arc::new(disk) as _), OPTIONS, b"ours")
}

fn extend(twins: &mut Twins, to: u64) -> Result<(), TwinsError> {
    (twins.next()..to).try_for_each(|number| twins.append(&[record(number)]))
}

fn filled() -> ([MemoryDisk; 2], Twins) {
    let disks = [MemoryDisk::new(), MemoryDisk::new()];
    let mut twins = open(&disks).unwrap();
    extend(&mut twins, RECORDS).unwrap();
    (disks, twins)
}

fn scrub(twins: &mut Twins) -> Result<(), TwinsError> {
    let mut number = 0;
    while let Some(pair) = twins.pair_at(number) {
        if !pair.is_whole()? {
            twins.mend(&pair)?;
        }
        number = pair.end();
    }
    Ok(())
}

fn files(disk: &MemoryDisk) -> Vec<(String, u64)> {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with(".log"));
    names.sort();
    names.into_iter().map(|name| (name.clone(), disk.open(&name).unwrap().len().unwrap())).collect()
}

fn flip(disk: &MemoryDisk, name: &str, at: u64) {
    let (file, mut byte) = (disk.open(name).unwrap(), [0]);
    file.read_at(at, &mut byte).and_then(|()| file.write_at(at, &[byte[0] ^ 1])).unwrap();
    file.sync().unwrap();
}

fn assert_each_does_alone(disks: &[MemoryDisk; 2], records: u64) {
    for disk in disks {
        let twins = open(&[MemoryDisk::new(), disk.clone()]).unwrap();
        assert_eq!(twins.next(), records);
        (1..records).for_each(|number| assert_eq!(twins.read(number).unwrap(), record(number)));
    }
}

#[test]
fn any_flipped_byte_or_lost_file_is_mended_whether_the_log_is_open_or_not() {
    for (name, length) in files(&filled().0[0]) {
        for (at, side, is_open) in
            (0..=length).flat_map(|at| [(at, 0, false), (at, 1, false), (at, 0, true), (at, 1, true)])
        {
            let (disks, mut twins) = filled();
            if at < length {
                flip(&disks[side], &name, at)
            } else {
                disks[side].remove(&name).unwrap()
            }
            if !is_open {
                twins = open(&disks).unwrap();
            }
            scrub(&mut twins).unwrap();
            assert!(twins.mended()[side] > 0 && twins.mended()[1 - side] == 0);
            extend(&mut twins, RECORDS + 2).unwrap();
            assert_each_does_alone(&disks, RECORDS + 2);
        }
    }
}

#[test]
fn each_copy_mends_the_other_though_both_are_damaged_in_one_file() {
    let (disks, mut twins) = filled();
    let (name, length) = files(&disks[0]).remove(1);
    flip(&disks[0], &name, 41);
    flip(&disks[1], &name, length - 30);
    flip(&disks[0], &files(&disks[0]).pop().unwrap().0, 3);
    scrub(&mut twins).unwrap();
    assert_each_does_alone(&disks, RECORDS);
}

#[test]
fn what_neither_copy_has_is_named() {
    for (name, _) in files(&filled().0[0]) {
        let (disks, mut twins) = filled();
        disks.iter().for_each(|disk| flip(disk, &name, 3));
        assert!(matches!(scrub(&mut twins), Err(TwinsError::Lost(_))));
        disks[1].remove(&name).unwrap();
        assert!(matches!(open(&[MemoryDisk::new(), disks[1].clone()]), Err(TwinsError::Lost(_))));
    }
}

#[test]
fn a_fork_or_anothers_log_is_refused_and_not_copied() {
    let (ours, theirs, empty) = (filled().0, [MemoryDisk::new(), MemoryDisk::new()], MemoryDisk::new());
    open(&theirs).unwrap().append(&[(); 30].map(|()| record(0))).unwrap();
    let before = (files(&ours[0]), files(&theirs[0]));
    assert!(matches!(open(&[ours[0].clone(), theirs[0].clone()]), Err(TwinsError::Diverged(_))));
    let foreign = Twins::open([Arc::new(empty.clone()), Arc::new(ours[0].clone())], OPTIONS, b"another");
    assert!(matches!(foreign, Err(TwinsError::Foreign)));
    assert_eq!(((files(&ours[0]), files(&theirs[0])), files(&empty)), (before, Vec::new()));
}

proptest! {
    /// Each life may be cut short on either disk, in an append or while it fills an old copy.
    #[test]
    fn nothing_appended_is_lost_by_crashes_and_one_old_disk(
        old in 0..2usize,
        lives in prop::collection::vec((0..2usize, 0..60u64, any::<u64>(), any::<bool>()), 1..12)
    ) {
        let disks = [MemoryDisk::new(), MemoryDisk::new()];
        let (mut backup, mut appended) = (disks[old].snapshot(), 1);
        for (side, changes, seed, rolls_back) in lives {
            disks[side].fail_after(changes);
            let lived = open(&disks).and_then(|mut twins| {
                assert!(twins.next() >= appended);
                for _ in 0..6 {
                    let next = twins.next() + 1;
                    extend(&mut twins, next)?;
                    appended = next;
                }
                Ok(())
            });
            prop_assert!(matches!(lived, Ok(()) | Err(TwinsError::Disk(_))), "{lived:?}");
            disks.iter().for_each(|disk| disk.crash(seed));
            if rolls_back {
                disks[old].restore(&backup);
            } else if lived.is_ok() {
                backup = disks[old].snapshot();
            }
        }
        let records = open(&disks).unwrap().next();
        prop_assert!(records >= appended);
        assert_each_does_alone(&disks, records);
    }
}
