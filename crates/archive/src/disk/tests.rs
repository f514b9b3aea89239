//! The journal across its files, and a table across its layers.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::NetworkId;
use tallyline_store::{Disk, FaultyDisk, Index, Snapshot};

use super::table::{Layered, Table};
use super::{Direction, Entry, Journal};
use crate::address::Address;
use crate::error::Error;

const FILE_BYTES: u64 = 700;

fn replay(disk: &FaultyDisk) -> (Arc<Journal>, Vec<u64>, Address) {
    let (journal, mut runs, mut end) =
        (Arc::new(Journal::open(Arc::new(disk.clone())).unwrap()), Vec::new(), Address(0));
    while let Some((Entry::Opened { run, .. }, next)) = journal.read_if_whole(end).unwrap() {
        runs.push(run);
        end = next;
    }
    (journal, runs, end)
}

/// Appends 55 more numbered entries, and syncs after the 30th.
fn extend(disk: &FaultyDisk) -> u64 {
    let (journal, runs, end) = replay(disk);
    let (mut appender, first) = (journal.append_from(end, FILE_BYTES).unwrap(), runs.len() as u64);
    for run in first..first + 55 {
        if run == first + 30 {
            journal.sync().unwrap();
        }
        appender.append(&Entry::Opened { network: NetworkId([1; 32]), run });
        appender.write().unwrap();
    }
    first + 30
}

#[test]
fn a_crash_leaves_a_prefix_with_all_that_was_synced() {
    for seed in 0..100 {
        let disk = FaultyDisk::new();
        for life in 0..3 {
            let synced = extend(&disk);
            disk.crash(3 * seed + life);
            let runs = replay(&disk).1;
            assert!(
                runs.len() as u64 >= synced && runs.iter().copied().eq(0..runs.len() as u64),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn damage_in_an_old_file_is_an_error_and_not_a_torn_tail() {
    let disk = FaultyDisk::new();
    extend(&disk);
    disk.open("0000000000000000.journal").unwrap().write_at(20, &[0xff]).unwrap();
    let (journal, _, end) = replay(&disk);
    assert!(matches!(journal.read(Address(0)), Err(Error::DamagedJournal(0))));
    assert!(matches!(journal.append_from(end, FILE_BYTES), Err(Error::DamagedJournal(0))));
}

#[test]
fn an_address_that_no_journal_reaches_is_an_error() {
    assert!(matches!(replay(&FaultyDisk::new()).0.read(Address(u64::MAX)), Err(Error::DamagedIndex)));
}

fn save(table: &dyn Layered, disk: &Index) {
    let mut load = disk.load().unwrap();
    table.add_frozen(&mut load).unwrap();
    load.commit(&[]).unwrap();
    table.drop_frozen();
}

#[test]
fn newer_rows_hide_older_ones_and_scans_merge_every_layer() {
    let disk = Arc::new(Index::create(Arc::new(FaultyDisk::new()), 1).unwrap());
    let table: Table<1, char> = Table::new(&disk, 0);
    table.insert([([1], 'd'), ([2], 'd'), ([256], 'd')]);
    table.freeze();
    save(&table, &disk);
    table.insert([([2], 'f'), ([3], 'f'), ([4], 'f')]);
    table.freeze();
    table.update([3], |letter| *letter = 'o').unwrap();

    let scan = |direction, limit| table.scan([0]..=[999], direction, limit).unwrap();
    assert_eq!(scan(Direction::Ascending, 3), [([1], 'd'), ([2], 'f'), ([3], 'o')]);
    assert_eq!(scan(Direction::Descending, 2), [([256], 'd'), ([4], 'f')]);
    assert_eq!([1, 2, 3, 5].map(|key| table.get([key]).unwrap()), [Some('d'), Some('f'), Some('o'), None]);
}

#[test]
fn scattered_rows_are_found_in_order_however_many_share_a_pile() {
    let disk = Arc::new(Index::create(Arc::new(FaultyDisk::new()), 1).unwrap());
    let table: Table<2, ()> = Table::new(&disk, 0);
    let (mut truth, busy) = (BTreeSet::new(), 1 << 63);
    for step in [&(|| table.freeze()) as &dyn Fn(), &|| save(&table, &disk), &|| ()] {
        let tag = |row: u64| {
            if row.is_multiple_of(3) { row.wrapping_mul(0x9e37_79b9_7f4a_7c15) } else { busy + row % 3 }
        };
        let rows: Vec<_> =
            (truth.len() as u64..).take(2000).map(|row| [tag(row), row * 7919 % 10_007]).collect();
        table.scatter(rows.iter().chain(&rows[..50]).map(|&key| (key, ())));
        truth.extend(rows);
        step();
        let scan =
            |range, direction, limit| table.scan(range, direction, limit).unwrap().into_iter().map(|it| it.0);
        assert!(scan([0, 0]..=[u64::MAX; 2], Direction::Ascending, usize::MAX).eq(truth.iter().copied()));
        let some = [busy + 1, 100]..=[busy + 1, 9000];
        assert!(scan(some.clone(), Direction::Descending, 9).eq(truth.range(some).rev().take(9).copied()));
    }
}

#[test]
fn a_removed_row_is_gone_from_every_layer_until_it_is_added_again() {
    let disk = Arc::new(Index::create(Arc::new(FaultyDisk::new()), 1).unwrap());
    let table: Table<2, ()> = Table::new(&disk, 0);
    let (mut truth, rng) = (BTreeSet::new(), &mut StdRng::seed_from_u64(0));
    for step in 1..=3000 {
        let key = [rng.random_range(0..3) << 62, rng.random_range(0..20)];
        if rng.random() {
            table.scatter([(key, ())]);
            truth.insert(key);
        } else {
            table.remove(key).unwrap();
            truth.remove(&key);
        }
        match step % 100 {
            50 => table.freeze(),
            0 => save(&table, &disk),
            _ => {}
        }
        let (all, limit) = ([0, 0]..=[u64::MAX; 2], rng.random_range(1..40));
        let scan = |direction| table.scan(all.clone(), direction, limit).unwrap().into_iter().map(|it| it.0);
        assert!(scan(Direction::Ascending).eq(truth.iter().take(limit).copied()), "step {step}");
        assert!(scan(Direction::Descending).eq(truth.iter().rev().take(limit).copied()), "step {step}");
    }
}

/// Whether a start is refused as damage, having changed no file.
fn is_refused(files: &Snapshot) -> bool {
    let disk = FaultyDisk::new();
    disk.restore(files);
    let (journal, _, end) = replay(&disk);
    matches!(journal.append_from(end, FILE_BYTES), Err(Error::DamagedJournal(_))) && disk.snapshot() == *files
}

/// A journal that is all synced, and the name of its newest file.
fn synced_files() -> (Snapshot, String) {
    let disk = FaultyDisk::new();
    extend(&disk);
    let (journal, _, end) = replay(&disk);
    journal.append_from(end, FILE_BYTES).unwrap();
    let files = disk.snapshot();
    let newest = files.keys().rfind(|name| name.ends_with(".journal")).unwrap().clone();
    assert!(files[&newest].len() > 100);
    (files, newest)
}

#[test]
fn no_damage_to_what_was_synced_is_taken_for_a_torn_tail() {
    let (files, newest) = synced_files();
    for position in 0..files[&newest].len() {
        let (mut flipped, mut cut) = (files.clone(), files.clone());
        flipped.get_mut(&newest).unwrap()[position] ^= 1 << (position % 8);
        cut.get_mut(&newest).unwrap().truncate(position);
        assert!(is_refused(&flipped) && is_refused(&cut), "byte {position}");
    }
    assert!(is_refused(&files.into_iter().filter(|(name, _)| *name != newest).collect()));
}

#[test]
fn a_journal_with_no_note_of_its_length_is_cut_only_where_nothing_whole_follows() {
    let (mut files, newest) = synced_files();
    files.retain(|name, _| name.ends_with(".journal"));
    files.get_mut(&newest).unwrap().pop();
    assert!(!is_refused(&files));
    files.get_mut(&newest).unwrap()[0] ^= 1;
    assert!(is_refused(&files));
}

#[test]
fn a_power_cut_at_any_step_is_never_taken_for_damage() {
    for seed in 0..1000 {
        let disk = FaultyDisk::new();
        let (journal, _, end) = replay(&disk);
        disk.fail_after(seed % 100);
        let life = || {
            let mut appender = journal.append_from(end, FILE_BYTES)?;
            (0..100).try_for_each(|run| {
                appender.append(&Entry::Opened { network: NetworkId([1; 32]), run });
                appender.write().and_then(|()| if run % 5 == 0 { journal.sync() } else { Ok(()) })
            })
        };
        life().unwrap_err();
        disk.crash(seed);
        extend(&disk);
    }
}

#[test]
fn deferred_rows_are_found_removed_and_saved_like_any_other() {
    let disk = Arc::new(Index::create(Arc::new(FaultyDisk::new()), 1).unwrap());
    let table: Table<2, ()> = Table::new(&disk, 0);
    let count = |table: &Table<2, ()>| table.walk([0; 2]..=[u64::MAX; 2]).count() as u64;
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for row in 0..300 {
                table.defer(move || vec![([row << 50, 0], ()), ([row << 50, 1], ())]);
                if row % 2 == 0 {
                    assert_eq!(count(&table), row + 2);
                }
                table.remove([row << 50, 1]).unwrap();
                assert_eq!(count(&table), row + 1);
            }
        });
        while !writing.is_finished() {
            table.settle();
        }
    });
    table.defer(|| vec![([1, 1], ())]);
    table.freeze();
    save(&table, &disk);
    assert_eq!(count(&Table::new(&disk, 0)), 301);
}
