//! Damage of each kind, and what fuzzing found.

use super::Drill;

fn drill() -> (Drill, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Drill::new(folder.path()), folder)
}

#[test]
fn undamaged_files_give_every_answer() {
    let (drill, folder) = drill();
    drill.rot(folder.path(), &[]).unwrap();
}

#[test]
fn no_file_of_the_index_can_go_missing_unnoticed() {
    let (drill, folder) = drill();
    for file in 0..drill.files.index.len() {
        _ = drill.rot(folder.path(), &[(1, file as u16, 0, Vec::new())]);
    }
}
