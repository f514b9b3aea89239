//! Damage of each kind, and what fuzzing found.

use std::path::Path;

use super::Fixture;
use crate::disk::Index;
use crate::error::Error;

fn fixture() -> (Fixture, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Fixture::new(folder.path()), folder)
}

fn was_rebuilt(folder: &Path) -> bool {
    Index::open(folder, &Default::default()).unwrap().is_none()
}

#[test]
fn undamaged_files_give_every_answer() {
    let (fixture, folder) = fixture();
    fixture.corrupt(folder.path(), &[]).unwrap();
    assert!(!was_rebuilt(folder.path()), "the index was rebuilt for nothing");
}

#[test]
fn no_file_of_the_index_can_go_missing_unnoticed() {
    let (fixture, folder) = fixture();
    for file in 0..fixture.files.index.len() {
        fixture.corrupt(folder.path(), &[(1, file as u16, 0, Vec::new())]).unwrap();
        assert!(was_rebuilt(folder.path()));
    }
}

#[test]
fn a_damaged_manifest_or_footer_costs_a_rebuild_and_no_answer() {
    let (fixture, folder) = fixture();
    assert!(fixture.files.index.len() > 8);
    for (file, bytes) in (0..).zip(fixture.files.index.values()) {
        for position in [bytes.len() - 1, bytes.len() - 26] {
            fixture.corrupt(folder.path(), &[(9, file, position as u32, vec![!bytes[position]])]).unwrap();
            assert!(was_rebuilt(folder.path()));
        }
    }
}

#[test]
fn a_tally_with_an_impossible_validator_or_size_is_an_error_or_costs_a_rebuild() {
    let (fixture, folder) = fixture();
    // In the first row of `tallies`, after the key: the size, the number of ballots, and the first one's validator.
    for (position, bytes) in [(8, vec![5]), (10, vec![7]), (8, vec![0xd7, 0x2e]), (10, vec![0xd7, 0x2e])] {
        let disk = fixture.files.lay_out_forged(folder.path(), &[(2, 0, position, bytes)]);
        // A start that meets the row rebuilds the index, and then every answer must be true.
        match fixture.recover(&disk, folder.path(), true) {
            Ok(()) => assert!(was_rebuilt(folder.path()), "{position}: the row was believed"),
            Err(error) => assert!(matches!(error, Error::DamagedIndex), "{position}: {error:?}"),
        }
    }
}

#[test]
fn a_record_of_no_validator_or_out_of_order_is_an_error() {
    let (fixture, folder) = fixture();
    // After the entry's kind: the validator, and the sequence number.
    for (position, byte) in [(1, 106), (2, 0)] {
        let is_refused = |entry| {
            matches!(
                fixture.forge(folder.path(), &[(0, entry, position, vec![byte])]),
                Err(Error::DamagedJournal(_))
            )
        };
        assert!((0..4).filter(|&entry| is_refused(entry)).count() > 0);
    }
}
