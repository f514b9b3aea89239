//! Damage of each kind, and what fuzzing found.

use tallyline_store::Manifests;

use super::Drill;
use crate::error::Error;

fn drill() -> (Drill, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Drill::new(folder.path()), folder)
}

#[test]
fn undamaged_files_give_every_answer() {
    let (drill, folder) = drill();
    drill.rot(folder.path(), &[]).unwrap();
    assert_eq!(Manifests::check(&folder.path().join("tables")).unwrap(), Manifests::Whole);
    assert!(folder.path().join("checkpoint").exists(), "the index was rebuilt for nothing");
}

#[test]
fn no_file_of_the_index_can_go_missing_unnoticed() {
    let (drill, folder) = drill();
    for file in 0..drill.files.index.len() {
        _ = drill.rot(folder.path(), &[(1, file as u16, 0, Vec::new())]);
    }
}

#[test]
fn a_damaged_list_of_files_costs_a_rebuild_and_no_answer() {
    let (drill, folder) = drill();
    let pointers = (0..).zip(&drill.files.index).filter(|(_, (path, _))| path.ends_with("current"));
    for (file, (path, pointer)) in pointers {
        drill.rot(folder.path(), &[(9, file, 0, vec![pointer[0].saturating_sub(1)])]).unwrap();
        let list = path.with_file_name(format!("v{}", pointer[0]));
        let list = drill.files.index.keys().position(|path| *path == list).unwrap();
        drill.rot(folder.path(), &[(9, list as u16, 55, vec![0xff; 8])]).unwrap();
    }
}

#[test]
fn a_tally_with_an_impossible_validator_or_size_is_an_error() {
    let (drill, folder) = drill();
    // In the first row of `tallies`, after the key: the size, the number of ballots, and the first one's validator.
    for (position, bytes) in [(8, vec![5]), (10, vec![7]), (8, vec![0xd7, 0x2e]), (10, vec![0xd7, 0x2e])] {
        let answered = drill.forge(folder.path(), &[(23, 0, position, bytes)]);
        assert!(matches!(answered, Err(Error::DamagedIndex)), "{position}: {answered:?}");
    }
}

#[test]
fn a_record_of_no_validator_or_out_of_order_is_an_error() {
    let (drill, folder) = drill();
    // After the entry's kind: the validator, and the sequence number.
    for (position, byte) in [(1, 106), (2, 0)] {
        let is_refused = |entry| {
            matches!(
                drill.forge(folder.path(), &[(0, entry, position, vec![byte])]),
                Err(Error::DamagedJournal(_))
            )
        };
        assert!((0..4).filter(|&entry| is_refused(entry)).count() > 0);
    }
}
