//! A copy on a real disk whose files are lost while it is open.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_chain::{Chain, Entry};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Sequence, ValidatorIndex};
use tallyline_store::{Options, RealDisk};

fn open(folder: &Path) -> Chain {
    let (disk, network) = (Arc::new(RealDisk::open(folder).unwrap()), Arc::new(Sample::new(1, 6).network));
    Chain::open(disk, Options { segment_bytes: 1 }, network, ValidatorIndex(0)).unwrap()
}

/// A folder with three entries of 3 MB, each in a file of its own. The usual temporary folder may be in memory.
fn filled() -> (tempfile::TempDir, Vec<Entry>) {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (mut chain, mut entries) = (open(folder.path()), Vec::new());
    let mut entry = Entry { payload: vec![7; 3_000_000].into(), ..Entry::genesis(ValidatorIndex(0)) };
    for _ in 0..3 {
        chain.append(&entry).and_then(|()| chain.sync()).unwrap();
        entries.push(entry.clone());
        let header = &mut entry.head.header;
        (header.previous, header.sequence) = (header.hash(chain.history().network()), header.sequence.next());
    }
    (folder, entries)
}

fn oldest(folder: &Path, ending: &str) -> PathBuf {
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.to_str().unwrap().ends_with(ending)).min().unwrap()
}

#[test]
fn a_lost_file_of_patches_is_noticed() {
    let (folder, entries) = filled();
    fs::remove_file(oldest(folder.path(), ".log")).unwrap();
    let chain = open(folder.path());
    assert_eq!(chain.scrubber().repair(&entries).unwrap(), 1);
    chain.scrubber().step().unwrap();
    fs::remove_file(oldest(folder.path(), ".log.patches")).unwrap();
    assert!(chain.scrubber().step().unwrap_err().to_string().contains(".log.patches"));
}

#[test]
fn a_read_that_fails_is_not_taken_for_an_entry_that_the_copy_lacks() {
    let (folder, entries) = filled();
    let (chain, file, aside) =
        (open(folder.path()), oldest(folder.path(), ".log"), folder.path().join("aside"));
    fs::rename(&file, &aside).unwrap();
    assert!(chain.history().copies(Sequence(0)..Sequence(1)).is_err());
    fs::rename(&aside, &file).unwrap();
    assert!(chain.history().copies(Sequence(0)..Sequence(1)).unwrap() == entries[..1]);
}

#[test]
fn the_scrubber_reads_the_disk_though_the_log_is_cached() {
    let read_from_disk = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
    };
    let (folder, _) = filled();
    let (chain, before) = (open(folder.path()), read_from_disk());
    (0..70).for_each(|_| chain.scrubber().step().unwrap());
    assert!(read_from_disk() - before >= 6_000_000);
}

/// How many steps it takes to find rot in the last of so many entries, which are written before the first step or just after it.
fn steps_to_find_rot(entries: u64, payments: u32, is_new: bool) -> Option<usize> {
    let (folder, network) = (tempfile::tempdir().unwrap(), Arc::new(Sample::new(1, 6).network));
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let mut chain = Chain::open(disk, Options::default(), network, ValidatorIndex(0)).unwrap();
    let mut entry = Entry { payload: vec![7].into(), ..Entry::genesis(ValidatorIndex(0)) };
    entry.head.payments = payments;
    if is_new {
        chain.scrubber().step().unwrap();
    }
    for _ in 0..entries {
        chain.append(&entry).unwrap();
        let header = &mut entry.head.header;
        (header.previous, header.sequence) = (header.hash(chain.history().network()), header.sequence.next());
    }
    chain.sync().unwrap();
    let file = oldest(folder.path(), ".log");
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(file, bytes).unwrap();
    (1..10).find(|_| chain.scrubber().step().map(|()| chain.scrubber().poll_damaged()).unwrap().is_some())
}

#[test]
fn the_scrubber_keeps_pace_with_the_log_and_reads_no_more_for_larger_entries() {
    assert_eq!(steps_to_find_rot(1000, 1, true), Some(1));
    assert_eq!(steps_to_find_rot(256, 600, false), Some(2));
    assert_eq!(steps_to_find_rot(256, 1200, false), Some(4));
}
