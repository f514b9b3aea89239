//! A mirrored log through damage, lost and old folders, and crashes while they are being repaired.

use std::sync::Arc;

use proptest::prelude::*;
use tallyline_store::{Disk, FaultyDisk, Log, MirrorError, MirroredLog, Options, Record, Scan};

/// About five records a file.
const OPTIONS: Options = Options { segment_bytes: 250 };
const RECORDS: u64 = 18;

fn record(number: u64) -> Record {
    Record { head: number.to_be_bytes().to_vec().into(), payload: vec![7; number as usize % 9].into() }
}

fn open(disks: &[FaultyDisk; 2]) -> Result<MirroredLog, MirrorError> {
    MirroredLog::open(disks.clone().map(|disk| Arc::new(disk) as _), OPTIONS, b"ours")
}

fn extend(log: &mut MirroredLog, to: u64) -> Result<(), MirrorError> {
    (log.next()..to).try_for_each(|number| log.append(&[record(number)]))
}

fn filled() -> ([FaultyDisk; 2], MirroredLog) {
    let disks = [FaultyDisk::new(), FaultyDisk::new()];
    let mut log = open(&disks).unwrap();
    extend(&mut log, RECORDS).unwrap();
    (disks, log)
}

fn scrub(log: &mut MirroredLog) -> Result<(), MirrorError> {
    let mut scan = Scan::default();
    while let Some(pair) = log.next_pair(&mut scan) {
        if !pair.is_whole()? {
            log.repair(&pair)?;
        }
    }
    Ok(())
}

fn files(disk: &FaultyDisk) -> Vec<(String, u64)> {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with(".log"));
    names.sort();
    names.into_iter().map(|name| (name.clone(), disk.open(&name).unwrap().len().unwrap())).collect()
}

fn flip(disk: &FaultyDisk, name: &str, at: u64) {
    let (file, mut byte) = (disk.open(name).unwrap(), [0]);
    file.read_at(at, &mut byte).and_then(|()| file.write_at(at, &[byte[0] ^ 1])).unwrap();
    file.sync().unwrap();
}

fn assert_each_does_alone(disks: &[FaultyDisk; 2], records: u64) {
    for disk in disks {
        let log = open(&[FaultyDisk::new(), disk.clone()]).unwrap();
        assert_eq!(log.next(), records);
        (1..records).for_each(|number| assert_eq!(log.read(number).unwrap(), record(number)));
    }
}

#[test]
fn any_flipped_byte_or_lost_file_is_repaired_whether_the_log_is_open_or_not() {
    for (name, length) in files(&filled().0[0]) {
        for (at, side, is_open) in
            (0..=length).flat_map(|at| [(at, 0, false), (at, 1, false), (at, 0, true), (at, 1, true)])
        {
            let (disks, mut log) = filled();
            if at < length {
                flip(&disks[side], &name, at)
            } else {
                disks[side].remove(&name).unwrap()
            }
            if !is_open {
                log = open(&disks).unwrap();
            }
            scrub(&mut log).unwrap();
            assert!(log.repaired()[side] > 0 && log.repaired()[1 - side] == 0);
            extend(&mut log, RECORDS + 2).unwrap();
            assert_each_does_alone(&disks, RECORDS + 2);
        }
    }
}

#[test]
fn a_round_ends_though_the_log_grows_at_every_step() {
    let (disks, mut log) = filled();
    let (mut scan, files) = (Scan::default(), files(&disks[0]).len());
    let steps = (RECORDS..200).take_while(|&length| {
        extend(&mut log, length).unwrap();
        log.next_pair(&mut scan).is_some()
    });
    assert_eq!(steps.count(), files);
}

/// Each file is kept in both folders, or lost from one or the other.
#[test]
fn any_number_of_files_that_are_lost_while_the_log_is_open_are_repaired() {
    let names = files(&filled().0[0]);
    for case in 0..3usize.pow(names.len() as u32) {
        let (disks, mut log) = filled();
        for (place, (name, _)) in names.iter().enumerate() {
            if let Some(disk) = disks.get(case / 3usize.pow(place as u32) % 3) {
                disk.remove(name).unwrap();
            }
        }
        scrub(&mut log).unwrap();
        extend(&mut log, RECORDS + 2).unwrap();
        assert_each_does_alone(&disks, RECORDS + 2);
    }
}

#[test]
fn each_copy_repairs_the_other_though_both_are_damaged_in_one_file() {
    let (disks, mut log) = filled();
    let (name, length) = files(&disks[0]).remove(1);
    flip(&disks[0], &name, 49);
    flip(&disks[1], &name, length - 30);
    flip(&disks[0], &files(&disks[0]).pop().unwrap().0, 3);
    scrub(&mut log).unwrap();
    assert_each_does_alone(&disks, RECORDS);
}

/// Each record's header, and its contents, is whole in one copy or the other.
#[test]
fn a_damaged_header_in_one_copy_hides_nothing_that_the_other_has_lost() {
    const HEADER: u64 = 48;
    // In the first file, which has record 0 and then four of these.
    let start = |number| HEADER + 4 + (1..number).map(|it| HEADER + 8 + it % 9).sum::<u64>();
    let name = files(&filled().0[0]).remove(0).0;
    let parts: Vec<_> = (1..4).flat_map(|number| [start(number) + 9, start(number) + HEADER + 1]).collect();
    for (hurt_in_first, is_open) in (0..1 << parts.len()).flat_map(|set| [(set, false), (set, true)]) {
        let (disks, mut log) = filled();
        for (part, &at) in parts.iter().enumerate() {
            flip(&disks[hurt_in_first >> part & 1], &name, at);
        }
        if !is_open {
            log = open(&disks).unwrap();
        }
        scrub(&mut log).unwrap();
        assert_each_does_alone(&disks, RECORDS);
    }
}

#[test]
fn an_old_backup_mends_a_header_of_the_only_copy_that_has_what_follows() {
    let disks = [FaultyDisk::new(), FaultyDisk::new()];
    let mut log = open(&disks).unwrap();
    extend(&mut log, 2).unwrap();
    let backup = disks[1].snapshot();
    extend(&mut log, 4).unwrap();
    disks[1].restore(&backup);
    flip(&disks[0], &files(&disks[0])[0].0, 52 + 9);
    open(&disks).unwrap();
    assert_each_does_alone(&disks, 4);
}

#[test]
fn what_neither_copy_has_is_named() {
    for (name, _) in files(&filled().0[0]) {
        let (disks, mut log) = filled();
        disks.iter().for_each(|disk| flip(disk, &name, 3));
        assert!(matches!(scrub(&mut log), Err(MirrorError::Lost(_))));
        disks[1].remove(&name).unwrap();
        let is_older = name < files(&disks[0]).pop().unwrap().0;
        match open(&[FaultyDisk::new(), disks[1].clone()]) {
            Ok(mut log) if is_older => {
                let Err(MirrorError::Lost(number)) = scrub(&mut log) else { panic!("{name} is not missed") };
                assert!(name.ends_with(&format!("{number:020}.log")) && log.next() == RECORDS);
                assert!(matches!(log.read(number), Err(MirrorError::Lost(_))));
            }
            opened => assert!(matches!(opened, Err(MirrorError::Lost(_))) && !is_older),
        }
    }
}

#[test]
fn an_older_file_that_is_damaged_in_both_copies_is_copied_as_it_is_to_a_new_disk() {
    let (name, length) = files(&filled().0[0]).remove(1);
    for (at, new) in (0..length).flat_map(|at| [(at, 0), (at, 1)]) {
        let (mut disks, mut log) = filled();
        disks.iter().for_each(|disk| flip(disk, &name, at));
        let Err(MirrorError::Lost(lost)) = scrub(&mut log) else { panic!("byte {at} is not missed") };
        for side in [new, 1 - new] {
            disks[side] = FaultyDisk::new();
            log = open(&disks).unwrap();
            assert!(matches!(log.read(lost), Err(MirrorError::Lost(_))));
            assert!(matches!(scrub(&mut log), Err(MirrorError::Lost(number)) if number == lost));
        }
        extend(&mut log, RECORDS + 2).unwrap();
        // Nothing but that byte is gone, though neither disk is left.
        disks.iter().for_each(|disk| flip(disk, &name, at));
        assert_each_does_alone(&disks, RECORDS + 2);
    }
}

/// It is lost either before a start, or just before a later file is repaired.
#[test]
fn the_oldest_file_can_be_gone_from_both_copies_and_a_backup_brings_it_back() {
    for is_open in [false, true] {
        let (disks, mut log) = filled();
        let names = files(&disks[0]);
        let (name, mut backup) = (&names[0].0, vec![0; names[0].1 as usize]);
        disks[0].open(name).unwrap().read_at(0, &mut backup).unwrap();
        disks.iter().for_each(|disk| disk.remove(name).unwrap());
        if is_open {
            let mut scan = Scan::default();
            let newest = std::iter::from_fn(|| log.next_pair(&mut scan)).last().unwrap();
            log.repair(&newest).unwrap();
        } else {
            log = open(&disks).unwrap();
        }
        assert!(matches!(scrub(&mut log), Err(MirrorError::Lost(0))));
        assert!(matches!(log.read(1), Err(MirrorError::Lost(1))));
        assert_eq!(log.repaired(), [0, 0]);
        extend(&mut log, RECORDS + 2).unwrap();

        let file = disks[1].open(name).unwrap();
        file.write_at(0, &backup).and_then(|()| file.sync()).unwrap();
        scrub(&mut open(&disks).unwrap()).unwrap();
        assert_each_does_alone(&disks, RECORDS + 2);
    }
}

#[test]
fn a_record_that_neither_copy_has_does_not_keep_the_next_from_being_repaired() {
    let (disks, mut log) = filled();
    let (name, length) = files(&disks[0]).remove(1);
    disks.iter().for_each(|disk| flip(disk, &name, 49));
    flip(&disks[0], &name, length - 1);
    assert!(matches!(scrub(&mut log), Err(MirrorError::Lost(_))));
    disks.iter().for_each(|disk| flip(disk, &name, 49));
    assert_each_does_alone(&disks, RECORDS);
}

#[test]
fn a_fork_or_anothers_log_is_refused_and_not_copied() {
    let (ours, theirs, empty) = (filled().0, [FaultyDisk::new(), FaultyDisk::new()], FaultyDisk::new());
    open(&theirs).unwrap().append(&[(); 30].map(|()| record(0))).unwrap();
    let before = (files(&ours[0]), files(&theirs[0]));
    assert!(matches!(open(&[ours[0].clone(), theirs[0].clone()]), Err(MirrorError::Diverged(_))));
    let foreign =
        MirroredLog::open([Arc::new(empty.clone()), Arc::new(ours[0].clone())], OPTIONS, b"another");
    assert!(matches!(foreign, Err(MirrorError::Foreign)));
    assert_eq!(((files(&ours[0]), files(&theirs[0])), files(&empty)), (before, Vec::new()));
}

#[test]
fn a_log_whose_files_have_other_names_is_refused_and_not_copied() {
    let disks = [FaultyDisk::new(), filled().0[0].clone()];
    let mut salted = Log::open_past_damage(Arc::new(disks[0].clone()), OPTIONS).unwrap();
    salted.append(b"seal", &[]).and_then(|_| salted.sync()).unwrap();
    let before = disks.each_ref().map(FaultyDisk::snapshot);
    assert!(matches!(open(&disks), Err(MirrorError::Foreign)));
    assert_eq!(disks.each_ref().map(FaultyDisk::snapshot), before);
}

proptest! {
    /// Each life may be cut short on either disk, in an append or while it fills an old copy.
    #[test]
    fn nothing_appended_is_lost_by_crashes_and_one_old_disk(
        old in 0..2usize,
        lives in prop::collection::vec((0..2usize, 0..60u64, any::<u64>(), any::<bool>()), 1..12)
    ) {
        let disks = [FaultyDisk::new(), FaultyDisk::new()];
        let (mut backup, mut appended) = (disks[old].snapshot(), 1);
        for (side, changes, seed, rolls_back) in lives {
            disks[side].fail_after(changes);
            let lived = open(&disks).and_then(|mut log| {
                assert!(log.next() >= appended);
                for _ in 0..6 {
                    let next = log.next() + 1;
                    extend(&mut log, next)?;
                    appended = next;
                }
                Ok(())
            });
            prop_assert!(matches!(lived, Ok(()) | Err(MirrorError::Disk(_))), "{lived:?}");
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
