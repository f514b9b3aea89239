//! A folder's lock ends with its owner.

use std::process::Command;

use tallyline_store::RealDisk;

#[test]
fn a_folder_can_be_opened_again_at_once_while_children_are_being_started() {
    let folder = tempfile::tempdir().unwrap();
    std::thread::scope(|threads| {
        let starting = threads.spawn(|| (0..200).all(|_| Command::new("true").status().unwrap().success()));
        while !starting.is_finished() {
            drop(RealDisk::open(folder.path()).unwrap());
        }
    });
}
