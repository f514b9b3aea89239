//! This test uses up the process's descriptors, so it has a process to itself.

use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyline_store::{Disk, RealDisk};

#[test]
fn a_passing_lack_of_descriptors_is_no_failure_of_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let flood: Vec<_> = std::iter::from_fn(|| std::fs::File::open(folder.path()).ok()).collect();
    std::thread::scope(|threads| {
        threads.spawn(move || {
            std::thread::sleep(Duration::from_millis(200));
            drop(flood);
        });
        disk.create("file").unwrap();
    });
}
