//! Why a merge failed, which fjall does not say.

use std::path::Path;
use std::time::{Duration, Instant};

use fjall::{Database, Keyspace};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_store::drill::{SmallDisk, scratch};
use tallyline_store::{TablesError, is_damage, make_room_to_ingest};

const ROWS: u32 = 4000;

fn open(folder: &Path, workers: usize) -> ([Keyspace; 2], Database) {
    let database = Database::builder(folder).worker_threads_unchecked(workers).open().unwrap();
    (["merged", "other"].map(|name| database.keyspace(name, Default::default).unwrap()), database)
}

/// Leaves enough overlapping files of a megabyte each that the next start merges them.
fn leave_unmerged(folder: &Path) {
    let (([keyspace, _], _database), mut rng) = (open(folder, 0), StdRng::seed_from_u64(1));
    for file in 0..8 {
        let mut ingestion = keyspace.start_ingestion().unwrap();
        for row in 0..ROWS {
            ingestion.write((8 * row + file).to_be_bytes(), rng.random::<[u8; 256]>()).unwrap();
        }
        ingestion.finish().unwrap();
    }
}

/// What whoever ingests into another keyspace is told.
fn failure(folder: &Path) -> fjall::Error {
    let (([_, other], database), started) = (open(folder, 1), Instant::now());
    loop {
        match make_room_to_ingest(&database, &other) {
            Ok(()) => assert!(started.elapsed() < Duration::from_secs(60), "no merge failed"),
            Err(error) => return error,
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_merge_that_finds_the_disk_full_is_not_damage() {
    let Some(disk) = SmallDisk::for_this_test() else { return };
    let folder = disk.path().join("tables");
    leave_unmerged(&folder);
    disk.fill(1 << 20);
    let error = failure(&folder);
    assert!(!is_damage(&error), "{error}");
    assert!(TablesError::from(error).to_string().contains("No space left"));
    disk.make_room();
    assert_eq!(open(&folder, 1).0[0].len().unwrap(), 8 * ROWS as usize);
}

#[test]
fn a_merge_that_finds_a_damaged_block_is() {
    let scratch = scratch();
    leave_unmerged(scratch.path());
    let file = std::fs::read_dir(scratch.path().join("keyspaces/1/tables")).unwrap().next().unwrap().unwrap();
    let mut bytes = std::fs::read(file.path()).unwrap();
    bytes[500_000] ^= 1;
    std::fs::write(file.path(), bytes).unwrap();
    assert!(is_damage(&failure(scratch.path())));
}
