//! Damage of each kind, and what fuzzing found.

use tallyline_store::find_damage;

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
    assert_eq!(find_damage(&folder.path().join("tables")).unwrap(), None);
    assert!(folder.path().join("checkpoint").exists(), "the index was rebuilt for nothing");
}

#[test]
fn no_file_of_the_index_can_go_missing_unnoticed() {
    let (drill, folder) = drill();
    for file in 0..drill.files.index.len() {
        drill.rot(folder.path(), &[(1, file as u16, 0, Vec::new())]).unwrap();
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
fn a_damaged_footer_costs_a_rebuild_and_no_answer() {
    let (drill, folder) = drill();
    let contents = |bytes: &[u8]| bytes.windows(4).rposition(|magic| magic == b"TOC!");
    let tables =
        (0..).zip(&drill.files.index).filter(|(_, (path, _))| path.parent().unwrap().ends_with("tables"));
    let footers: Vec<_> = tables
        .filter_map(|(file, (_, bytes))| Some((file, contents(bytes)? as u32, bytes.len() as u32)))
        .collect();
    assert!(footers.len() > 8);
    for (turn, (file, start, end)) in footers.into_iter().enumerate() {
        // The number of sections, which fjall would allocate, then in turn their place and the footer's mark.
        for position in [start + 4, [end - 16, end - 38][turn % 2]] {
            drill.rot(folder.path(), &[(9, file, position, vec![0xff; 4])]).unwrap();
        }
    }
}

#[test]
fn a_tally_with_an_impossible_validator_or_size_is_an_error_or_costs_a_rebuild() {
    let (drill, folder) = drill();
    // In the first row of `tallies`, after the key: the size, the number of ballots, and the first one's validator.
    for (position, bytes) in [(8, vec![5]), (10, vec![7]), (8, vec![0xd7, 0x2e]), (10, vec![0xd7, 0x2e])] {
        let disk = drill.files.lay_out_forged(folder.path(), &[(41, 0, position, bytes)]);
        // A start that meets the row rebuilds the index, and then every answer must be true.
        match drill.recover(&disk, folder.path(), true) {
            Ok(()) => assert!(!folder.path().join("checkpoint").exists(), "{position}: the row was believed"),
            Err(error) => assert!(matches!(error, Error::DamagedIndex), "{position}: {error:?}"),
        }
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
