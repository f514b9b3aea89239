//! Files of a real folder that are removed, replaced or cut short under an open log, and reads that must reach the disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_store::{Disk, Log, MirroredLog, Options, RealDisk, Record, Scan};

fn disk(folder: &Path) -> Arc<dyn Disk> {
    Arc::new(RealDisk::open(folder).unwrap())
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| file.extension().is_some_and(|it| it == "log"));
    files.sort();
    files
}

fn remove(file: &Path) {
    fs::remove_file(file).unwrap();
}

fn replace(file: &Path) {
    let copy = file.with_extension("copy");
    fs::copy(file, &copy).and_then(|_| fs::rename(&copy, file)).unwrap();
}

fn cut_short(file: &Path) {
    fs::File::options().write(true).open(file).unwrap().set_len(5).unwrap();
}

/// A log of three files, of which only the last is open.
fn reopened_log(folder: &Path) -> Log {
    let mut log = Log::open(disk(folder), Options { segment_bytes: 1 }).unwrap();
    (0..3).for_each(|_| _ = log.append(b"head", &[]).unwrap());
    log.sync().unwrap();
    drop(log);
    Log::open(disk(folder), Options::default()).unwrap()
}

#[test]
fn a_file_that_is_lost_is_named_whether_it_is_open_or_closed() {
    for (harm, index) in [(remove as fn(&Path), 1), (cut_short, 1), (remove, 2), (cut_short, 2), (replace, 2)]
    {
        let folder = tempfile::tempdir().unwrap();
        let log = reopened_log(folder.path());
        log.reader().check_files().unwrap();
        let file = &files(folder.path())[index];
        harm(file);
        let said = log.reader().check_files().unwrap_err().to_string();
        assert!(said.contains(file.file_name().unwrap().to_str().unwrap()), "{said}");
    }
}

#[test]
fn nothing_is_called_durable_in_a_file_that_has_no_name() {
    for harm in [remove, replace] {
        let folder = tempfile::tempdir().unwrap();
        let mut log = reopened_log(folder.path());
        harm(&files(folder.path())[2]);
        log.append(b"head", &[]).unwrap();
        assert!(log.sync().unwrap_err().to_string().contains("removed or replaced"));
    }
}

fn mirrored(parent: &Path) -> MirroredLog {
    MirroredLog::open(["0", "1"].map(|it| disk(&parent.join(it))), Options::default(), b"ours").unwrap()
}

#[test]
fn a_mirrored_write_refills_a_copy_whose_newest_file_was_displaced() {
    let record = Record { head: "head".into(), payload: "payload".into() };
    for harm in [remove, replace] {
        for (harmed, other) in [("0", "1"), ("1", "0")] {
            let parent = tempfile::tempdir().unwrap();
            let mut log = mirrored(parent.path());
            harm(&files(&parent.path().join(harmed))[0]);
            log.append(std::slice::from_ref(&record)).unwrap();
            drop(log);
            fs::remove_dir_all(parent.path().join(other)).unwrap();
            assert_eq!(mirrored(parent.path()).read(1).unwrap(), record);
        }
    }
}

#[test]
fn checking_a_pair_reads_both_disks() {
    let read_from_disk = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
    };
    // The usual temporary folder may be in memory.
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut log = mirrored(parent.path());
    log.append(&vec![Record { head: "head".into(), payload: vec![7; 100_000].into() }; 100]).unwrap();
    let before = read_from_disk();
    assert!(log.next_pair(&mut Scan::default()).unwrap().is_whole().unwrap());
    assert!(read_from_disk() - before >= 16_000_000);
}
