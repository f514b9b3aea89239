//! Folders that are new, unnumbered, restored in part, of another format, or another role's.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use tallyline_store::{DataFolder, FORMAT, Index, Log, Options, RealDisk};

fn open(folder: &Path) -> Log {
    Log::open(Arc::new(RealDisk::open(folder).unwrap()), Options::default()).unwrap()
}

fn write_log(folder: &Path) {
    let mut log = open(folder);
    log.append(b"head", &[]).and_then(|_| log.sync()).unwrap();
}

fn mark(folder: &Path, format: u64) -> std::path::PathBuf {
    folder.join(format!("FORMAT-{format}"))
}

#[test]
fn a_new_disk_is_numbered_though_it_is_not_empty() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("lost+found")).unwrap();
    File::create(folder.path().join("validator.log")).unwrap();
    // A crash after this leaves a number and no data.
    DataFolder::Log.claim(folder.path()).unwrap();
    assert!(mark(folder.path(), FORMAT).exists());
    write_log(folder.path());
    assert_eq!(open(folder.path()).next(), 1);
}

#[test]
fn data_with_no_number_is_of_format_1() {
    let folder = tempfile::tempdir().unwrap();
    write_log(folder.path());
    fs::remove_file(mark(folder.path(), FORMAT)).unwrap();
    assert!(RealDisk::open(folder.path()).unwrap_err().to_string().contains("is in format 1"));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    File::create(mark(folder.path(), FORMAT)).unwrap();
    assert_eq!(open(folder.path()).next(), 1);
}

#[test]
fn a_backup_that_is_copied_over_a_newer_folder_does_not_hide_its_number() {
    let folder = tempfile::tempdir().unwrap();
    write_log(folder.path());
    File::create(mark(folder.path(), FORMAT + 1)).unwrap();
    assert_eq!(RealDisk::open(folder.path()).unwrap_err().kind(), ErrorKind::Unsupported);
}

#[test]
fn a_part_that_is_restored_alone_brings_its_number() {
    let folder = tempfile::tempdir().unwrap();
    let part = folder.path().join("damaged-1");
    write_log(&part);
    DataFolder::Archive.check(folder.path()).unwrap();
    fs::rename(mark(&part, FORMAT), mark(&part, FORMAT + 1)).unwrap();
    assert_eq!(DataFolder::Archive.claim(folder.path()).unwrap_err().kind(), ErrorKind::Unsupported);
    assert!(!mark(folder.path(), FORMAT).exists());
}

#[test]
fn a_folder_that_two_roles_have_shared_opens_for_those_two_alone() {
    let folder = tempfile::tempdir().unwrap();
    DataFolder::Archive.claim(folder.path()).unwrap();
    fs::create_dir(folder.path().join("journal")).unwrap();
    File::create(folder.path().join("journal/0000000000000000.journal")).unwrap();
    let kinds = [DataFolder::Archive, DataFolder::Bank, DataFolder::Validator, DataFolder::Wallet];
    assert_eq!(kinds.map(|kind| kind.check(folder.path()).is_ok()), [true, false, false, false]);
    write_log(&folder.path().join("orders"));
    assert_eq!(kinds.map(|kind| kind.check(folder.path()).is_ok()), [true, true, false, false]);
}

#[test]
fn an_index_removes_no_file_but_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let (statement, disk) =
        (folder.path().join("statement-000000.json"), Arc::new(RealDisk::open(&folder).unwrap()));
    fs::write(&statement, "{}").unwrap();
    Index::create(disk.clone(), 1).unwrap();
    Index::open(disk, 1).unwrap();
    assert_eq!(fs::read(statement).unwrap(), b"{}");
}
