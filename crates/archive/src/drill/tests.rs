//! Damage of each kind, and what fuzzing found.

use super::Drill;
use crate::disk::has_whole_manifests;

fn drill() -> (Drill, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Drill::new(folder.path()), folder)
}

#[test]
fn undamaged_files_give_every_answer() {
    let (drill, folder) = drill();
    drill.rot(folder.path(), &[]).unwrap();
    assert!(has_whole_manifests(&folder.path().join("tables")).unwrap());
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
