//! Sectors that cannot be read, or that read as zeros, in every place of every kind of log.

use std::sync::Arc;

use tallyline_store::{Disk, Error, FaultyDisk, Log, MirrorError, MirroredLog, Options, Record, Scan};

const OPTIONS: Options = Options { segment_bytes: 9000 };
const RECORDS: u64 = 100;
const SECTOR_BYTES: usize = 512;

fn record(number: u64) -> Record {
    Record { head: number.to_be_bytes().to_vec().into(), payload: vec![7; number as usize % 9 * 50].into() }
}

fn fill(mut log: Log) {
    for number in 0..RECORDS {
        log.append(&record(number).head, &[&record(number).payload]).unwrap();
        if number % 5 == 4 {
            log.sync().unwrap();
        }
    }
}

fn sectors(disk: &FaultyDisk) -> Vec<(String, u64)> {
    let files = disk.snapshot().into_iter();
    files
        .flat_map(|(name, bytes)| {
            (0..bytes.len()).step_by(SECTOR_BYTES).map(move |at| (name.clone(), at as u64))
        })
        .collect()
}

#[test]
fn a_log_with_a_copy_elsewhere_opens_and_knows_what_a_bad_sector_cost_it() {
    let open = |disk: &FaultyDisk| Log::open_past_damage(Arc::new(disk.clone()), OPTIONS).unwrap();
    let filled = || {
        let disk = FaultyDisk::new();
        fill(open(&disk));
        disk
    };
    for ((name, at), is_zeroed) in
        sectors(&filled()).into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let disk = filled();
        match is_zeroed {
            true => disk.open(&name).unwrap().write_at(at, &[0; SECTOR_BYTES]).unwrap(),
            false => disk.lose_sector(&name, at),
        }
        drop(open(&disk));
        let mut log = open(&disk);
        log.reader().missing().unwrap();
        let whole = (0..log.next()).filter(|&number| match log.reader().read(number) {
            Err(Error::Corrupt { .. }) => false,
            read => read.unwrap() == record(number),
        });
        assert!(whole.count() as u64 >= RECORDS - 10, "{name} at {at}");
        // Zeros at the very end look like a torn write.
        assert!(is_zeroed || log.next() == RECORDS || log.next() < log.owed(), "{name} at {at}");
        assert!(log.owed() <= RECORDS);
        log.append(b"more", &[]).and_then(|_| log.sync()).unwrap();
    }
}

#[test]
fn a_log_with_no_other_copy_cuts_off_nothing_that_it_cannot_read() {
    let open = |disk: &FaultyDisk| Log::open(Arc::new(disk.clone()), OPTIONS);
    let filled = || {
        let disk = FaultyDisk::new();
        fill(open(&disk).unwrap());
        disk
    };
    for (name, at) in sectors(&filled()) {
        let disk = filled();
        let length = disk.len_of(&name).unwrap();
        disk.lose_sector(&name, at);
        assert!(matches!(open(&disk).map(|log| log.next()), Ok(RECORDS) | Err(Error::Corrupt { .. })));
        assert_eq!(disk.len_of(&name).unwrap(), length);
    }
}

#[test]
fn a_disk_that_reads_nothing_is_left_as_it_is() {
    let disk = FaultyDisk::new();
    let open = || Log::open_past_damage(Arc::new(disk.clone()), Options::default());
    fill(open().unwrap());
    let (sectors, before) = (sectors(&disk), disk.snapshot());
    sectors.iter().for_each(|(name, at)| disk.lose_sector(name, *at));
    assert!(matches!(open(), Err(Error::Corrupt { number: 0 })));
    assert_eq!(disk.snapshot(), before);
}

#[test]
fn each_copy_of_a_mirrored_log_mends_a_sector_that_the_other_cannot_read() {
    let open = |disks: &[FaultyDisk; 2]| {
        MirroredLog::open(disks.clone().map(|disk| Arc::new(disk) as _), OPTIONS, b"ours").unwrap()
    };
    let filled = || {
        let disks = [FaultyDisk::new(), FaultyDisk::new()];
        let mut log = open(&disks);
        (1..RECORDS).for_each(|number| log.append(&[record(number)]).unwrap());
        (disks, log)
    };
    let sectors = sectors(&filled().0[0]);
    for (place, is_open) in (0..sectors.len()).flat_map(|place| [(place, false), (place, true)]) {
        let (disks, mut log) = filled();
        for (disk, (name, at)) in disks.iter().zip([&sectors[place], &sectors[(place + 3) % sectors.len()]]) {
            disk.lose_sector(name, *at);
        }
        if !is_open {
            log = open(&disks);
        }
        let mut scan = Scan::default();
        while let Some(pair) = log.next_pair(&mut scan) {
            if !pair.is_whole().unwrap() {
                log.repair(&pair).unwrap();
            }
        }
        assert!(log.repaired().iter().all(|&repaired| repaired > 0));
        log.append(&[record(RECORDS)]).unwrap();
        for disk in disks {
            let alone = open(&[disk, FaultyDisk::new()]);
            (1..=RECORDS).for_each(|number| assert_eq!(alone.read(number).unwrap(), record(number)));
        }
    }
}

#[test]
fn a_passing_read_error_costs_nothing_of_the_only_whole_copy_of_a_mirrored_log() {
    let scrubbed = |disks: &[FaultyDisk; 2]| {
        let mut log = MirroredLog::open(disks.clone().map(|disk| Arc::new(disk) as _), OPTIONS, b"ours")?;
        let mut scan = Scan::default();
        while let Some(pair) = log.next_pair(&mut scan) {
            log.repair(&pair)?;
        }
        Ok::<_, MirrorError>(log)
    };
    for at in (0..OPTIONS.segment_bytes - 1000).step_by(SECTOR_BYTES) {
        for (is_emptied, is_all_unreadable) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut disks = [FaultyDisk::new(), FaultyDisk::new()];
            let mut log = scrubbed(&disks).unwrap();
            (1..RECORDS).for_each(|number| log.append(&[record(number)]).unwrap());
            drop(log);
            let (name, before) =
                disks[1].snapshot().into_iter().filter(|it| it.0.ends_with(".log")).min().unwrap();
            match is_emptied {
                true => disks[0] = FaultyDisk::new(),
                false => disks[0].open(&name).unwrap().write_at(at + 500, b"rot").unwrap(),
            }
            let unreadable = if is_all_unreadable { at..before.len() as u64 } else { at..at + 1 };
            unreadable.step_by(SECTOR_BYTES).for_each(|at| disks[1].lose_sector(&name, at));
            assert!(scrubbed(&disks).is_err());
            disks[1].regain_sectors();
            assert!(disks[1].snapshot()[&name] == before, "at {at}");
            let log = scrubbed(&disks).unwrap();
            (1..RECORDS).for_each(|number| assert_eq!(log.read(number).unwrap(), record(number)));
            assert!(disks[0].snapshot()[&name] == before, "at {at}");
        }
    }
}

fn open_mirrored(disks: &[FaultyDisk; 2]) -> Result<MirroredLog, MirrorError> {
    MirroredLog::open(disks.clone().map(|disk| Arc::new(disk) as _), OPTIONS, b"ours")
}

fn one_copy_of(records: impl Iterator<Item = Record>) -> FaultyDisk {
    let disks = [FaultyDisk::new(), FaultyDisk::new()];
    let mut log = open_mirrored(&disks).unwrap();
    records.for_each(|record| log.append(&[record]).unwrap());
    disks[0].clone()
}

#[test]
fn a_read_error_that_hides_a_fork_lets_neither_log_be_written_over_the_other() {
    for (fork, ours, theirs) in
        [(1, 20, 4), (1, 20, 30), (1, 20, 100), (1, 100, 20), (9, 20, 30), (9, 70, 100)]
    {
        for (sector, count, side) in (0..10).flat_map(|at| [(at, 1, 0), (at, 1, 1), (at, 8, 0), (at, 30, 1)])
        {
            let mut disks = [
                one_copy_of((1..ours).map(record)),
                one_copy_of(
                    (1..theirs).map(|number| record(if number < fork { number } else { number + 1 })),
                ),
            ];
            let unreadable = sectors(&disks[0]).into_iter().skip(sector).take(count);
            unreadable.for_each(|(name, at)| disks[0].lose_sector(&name, at));
            disks.swap(0, side);
            let before = disks.each_ref().map(FaultyDisk::snapshot);
            let case = format!("{ours} and {theirs} records, without {count} sectors from {sector}");
            assert!(open_mirrored(&disks).is_err(), "{case}");
            assert!(disks.each_ref().map(FaultyDisk::snapshot) == before, "{case}");
        }
    }
}

#[test]
fn a_sector_that_a_crash_left_unreadable_in_the_middle_of_an_append_is_mended() {
    for (length, side) in (10..30).flat_map(|length| [(length, 0), (length, 1)]) {
        let disks = [length + 1, length].map(|length| one_copy_of((1..length).map(record)));
        let (name, at) = sectors(&disks[1]).pop().unwrap();
        let mut unnoted = disks[1].snapshot();
        unnoted.insert(name.clone(), disks[0].snapshot()[&name].clone());
        disks[0].restore(&unnoted);
        disks[side].lose_sector(&name, at);
        let log = open_mirrored(&disks).unwrap();
        (1..length).for_each(|number| assert_eq!(log.read(number).unwrap(), record(number)));
    }
}

#[test]
fn a_backup_gets_all_of_a_closed_file_but_its_dead_sector() {
    for at in (1024..OPTIONS.segment_bytes as usize - 1000).step_by(SECTOR_BYTES) {
        let disks = [3, RECORDS].map(|length| one_copy_of((1..length).map(record)));
        let name = sectors(&disks[1]).remove(0).0;
        let whole = disks[1].snapshot()[&name].to_vec();
        disks[1].lose_sector(&name, at as u64);
        open_mirrored(&disks).unwrap();
        let mut readable = whole.clone();
        readable[at..at + SECTOR_BYTES].fill(0);
        assert!(disks.map(|disk| disk.snapshot()[&name].to_vec()) == [readable, whole], "at {at}");
    }
}

#[test]
fn damage_that_hides_a_fork_lets_neither_log_be_written_over_the_other() {
    for (fork, ours, theirs) in
        [(1, 20, 4), (1, 20, 30), (9, 20, 10), (9, 20, 30), (9, 20, 100), (9, 100, 20)]
    {
        for (zeros, side) in [(0, 0), (0, 1), (SECTOR_BYTES, 0), (SECTOR_BYTES, 1)] {
            let other = |number| record(if number < fork { number } else { number + 8 });
            let mut disks = [one_copy_of((1..ours).map(record)), one_copy_of((1..theirs).map(other))];
            let name = sectors(&disks[0]).remove(0).0;
            let at = one_copy_of((1..fork).map(record)).snapshot()[&name].len();
            let damage = if zeros > 0 { vec![0; zeros] } else { vec![disks[0].snapshot()[&name][at] ^ 1] };
            disks[0].open(&name).unwrap().write_at(at as u64, &damage).unwrap();
            disks.swap(0, side);
            let before = disks.each_ref().map(FaultyDisk::snapshot);
            let case = format!("{ours} and {theirs} records, with {zeros} zeros at record {fork}");
            let (opened, after) = (open_mirrored(&disks), disks.each_ref().map(FaultyDisk::snapshot));
            if before[1 - side][&name].len() <= at + zeros {
                // The other log ends within the zeros, so nothing contradicts it.
                let rest = [&before, &after].map(|disks| &disks[side][&name][at + zeros..]);
                assert!(opened.is_err() && rest[0] == rest[1], "{case}");
            } else {
                assert!(matches!(opened, Err(MirrorError::Diverged(_))) && after == before, "{case}");
            }
        }
    }
}

#[test]
fn damage_that_hides_every_header_after_a_fork_lets_neither_log_be_written_over_the_other() {
    for (ours, theirs) in [(10, 10), (10, 11), (12, 12), (12, 30), (20, 20), (20, 100)] {
        for (filler, side) in [(0, 0), (0, 1), (0xa5, 0), (0xa5, 1)] {
            // The other log's records are as long as ours, so that not even the files' lengths tell them apart.
            let other = |number| record(if number < 9 { number } else { number + 9 });
            let mut disks = [one_copy_of((1..ours).map(record)), one_copy_of((1..theirs).map(other))];
            let name = sectors(&disks[0]).remove(0).0;
            let at = one_copy_of((1..9).map(record)).snapshot()[&name].len();
            let damage = vec![filler; disks[0].snapshot()[&name].len() - at];
            disks[0].open(&name).unwrap().write_at(at as u64, &damage).unwrap();
            disks.swap(0, side);
            let before = disks.each_ref().map(FaultyDisk::snapshot);
            let case = format!("{ours} and {theirs} records, with {filler} from the fork on");
            assert!(matches!(open_mirrored(&disks), Err(MirrorError::Unproven { record: 9, .. })), "{case}");
            assert!(disks.each_ref().map(FaultyDisk::snapshot) == before, "{case}");
        }
    }
}

#[test]
fn a_read_error_at_the_end_is_mended_only_from_a_copy_that_was_written_in_the_same_run() {
    for (is_a_fork, side) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let last = |filler| Record { payload: vec![filler; 9].into(), ..record(9) };
        let run = |filler| {
            let disks = [(); 2].map(|()| one_copy_of((1..9).map(record)));
            let mut log = open_mirrored(&disks).unwrap();
            log.mark_a_run().and_then(|()| log.append(&[last(filler)])).unwrap();
            disks
        };
        let ([ours, twin], [theirs, _]) = (run(1), run(2));
        let name = sectors(&ours).remove(0).0;
        let at = one_copy_of((1..9).map(record)).snapshot()[&name].len();
        (at..ours.snapshot()[&name].len()).for_each(|at| ours.lose_sector(&name, at as u64));
        let mut disks = [ours, if is_a_fork { theirs } else { twin }];
        disks.swap(0, side);
        match open_mirrored(&disks) {
            Ok(log) => assert!(!is_a_fork && log.read(9).unwrap() == last(1)),
            Err(error) => assert!(is_a_fork && matches!(error, MirrorError::Unproven { .. }), "{error}"),
        }
    }
}

#[test]
fn a_payload_that_looks_like_another_log_does_not_keep_its_header_from_being_mended() {
    let other = one_copy_of((5..9).map(record));
    let name = sectors(&other).remove(0).0;
    let last = Record { payload: other.snapshot()[&name].to_vec().into(), ..record(3) };
    let disks = [(); 2].map(|()| one_copy_of((1..3).map(record).chain([last.clone()])));
    let at = one_copy_of((1..3).map(record)).snapshot()[&name].len();
    disks[0].open(&name).unwrap().write_at(at as u64, b"rot").unwrap();
    assert_eq!(open_mirrored(&disks).unwrap().repaired(), [1, 0]);
}

#[test]
fn no_refusal_advises_destroying_a_copy() {
    let unproven = MirrorError::Unproven { folder: "mirror".to_owned(), record: 1 };
    for said in [unproven.to_string(), Error::Corrupt { number: 1 }.to_string()] {
        assert!(said.contains("aside") && !said.contains("empty"), "{said}");
    }
}
