//! The log's behaviour apart from crashes: errors, damage, threads and real folders.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use tallyline_store::{Disk, Error, FaultyDisk, File, Log, MAX_HEAD_BYTES, Options, RealDisk};

/// Three records to a segment.
const OPTIONS: Options = Options { segment_bytes: 400 };

fn open(disk: &FaultyDisk) -> Log {
    Log::open(Arc::new(disk.clone()), OPTIONS).unwrap()
}

fn fill(log: &mut Log, records: u64) {
    for _ in 0..records {
        log.append(&log.next().to_le_bytes(), &[&[0xAB; 100]]).unwrap();
        log.sync().unwrap();
    }
}

#[test]
fn a_reader_tells_pruned_from_not_yet() {
    let mut log = open(&FaultyDisk::new());
    fill(&mut log, 10);
    log.append(b"unsynced", &[]).unwrap();
    log.pruner().prune(7).unwrap();
    assert!(matches!(log.reader().read(5), Err(Error::Pruned { number: 5, first: 6 })));
    assert!(matches!(log.reader().head(10), Err(Error::NotYet { number: 10 })));
    assert!(matches!(log.truncate(5), Err(Error::Pruned { .. })));
    log.pruner().prune(u64::MAX).unwrap();
    assert_eq!((log.first(), log.next()), (9, 11));
}

#[test]
fn a_rotten_payload_is_reported_and_costs_no_other_record() {
    let disk = FaultyDisk::new();
    fill(&mut open(&disk), 6);
    let mut files = disk.snapshot();
    files.values_mut().for_each(|bytes| bytes[100] ^= 1);
    disk.restore(&files);
    let reader = open(&disk).reader();
    assert_eq!(reader.next(), 6);
    for number in 0..6 {
        assert!(reader.head(number).is_ok());
        assert_eq!(matches!(reader.read(number), Err(Error::Corrupt { .. })), number % 3 == 0);
    }
}

#[test]
fn stale_records_do_not_come_back() {
    let disk = FaultyDisk::new();
    let mut log = open(&disk);
    fill(&mut log, 3);
    let (_, stale) = disk.snapshot().pop_first().unwrap();
    let reopen_over_stale_bytes = || {
        let mut files = disk.snapshot();
        files.values_mut().for_each(|bytes| bytes.extend_from_slice(&stale[bytes.len()..]));
        disk.restore(&files);
        open(&disk)
    };

    log.truncate(1).unwrap();
    log.append(b"replaced", &[&[0xAB; 100]]).unwrap();
    log.sync().unwrap();
    let mut log = reopen_over_stale_bytes();
    assert_eq!(log.next(), 2);

    log.reset(0).unwrap();
    assert_eq!(reopen_over_stale_bytes().next(), 0);
}

#[test]
fn a_full_disk_poisons_and_an_oversized_record_does_not() {
    let disk = FaultyDisk::new();
    disk.set_capacity(Some(200));
    let mut log = open(&disk);
    assert!(matches!(log.append(&vec![0; MAX_HEAD_BYTES + 1], &[]), Err(Error::TooLarge { .. })));
    fill(&mut log, 1);
    assert_eq!(log.free_bytes().unwrap(), 200 - log.bytes());
    log.append(b"", &[&[0; 100]]).unwrap();
    assert!(matches!(log.sync(), Err(Error::Full)));
    assert!(matches!(log.append(b"", &[]), Err(Error::Poisoned)));
    assert_eq!(open(&disk).next(), 1);
}

#[test]
fn a_real_folder_is_exclusive_and_is_read_and_pruned_while_written() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a/b");
    let open = || Log::open(Arc::new(RealDisk::open(&path).unwrap()), OPTIONS).unwrap();
    let mut log = open();
    assert!(RealDisk::open(&path).is_err());
    let (reader, pruner) = (log.reader(), log.pruner());
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for number in 0..90 {
                while reader.next() <= number {
                    std::thread::yield_now();
                }
                assert_eq!(reader.read(number).unwrap().head[..], number.to_le_bytes());
                pruner.prune(number / 3).unwrap();
            }
        });
        fill(&mut log, 90);
    });
    drop(log);
    let log = open();
    assert_eq!((log.first(), log.next()), (27, 90));
    assert!((27..90).all(|number| log.reader().read(number).is_ok()));
}

#[test]
fn a_folder_that_cannot_be_used_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = RealDisk::open(file.path()).unwrap_err();
    assert!(error.to_string().contains(file.path().to_str().unwrap()), "{error}");
}

#[test]
fn records_spelled_out_inside_a_damaged_one_are_not_taken_for_the_log_s_own() {
    for open in [Log::open, Log::open_past_damage] {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, theirs] = folders.each_ref().map(|folder| folder.path());
        let open_in =
            |folder| open(Arc::new(RealDisk::open(folder).unwrap()), Options { segment_bytes: 1000 });
        let first_file = |folder| {
            let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
            files.filter(|path| path.extension().is_some_and(|it| it == "log")).min().unwrap()
        };
        // A stranger runs the same program, and so has records with every checksum that needs no secret.
        let mut forged = open_in(theirs).unwrap();
        for _ in 0..4 {
            forged.append(b"forged", &[]).unwrap();
        }
        forged.sync().unwrap();

        let mut log = open_in(ours).unwrap();
        log.append(b"a payment", &[&std::fs::read(first_file(theirs)).unwrap()]).unwrap();
        fill(&mut log, 12);
        drop(log);
        let mut bytes = std::fs::read(first_file(ours)).unwrap();
        bytes[9] ^= 1;
        std::fs::write(first_file(ours), bytes).unwrap();

        let reader = open_in(ours).unwrap().reader();
        for number in 1..13u64 {
            match reader.head(number) {
                Ok(head) => assert_eq!(head, number.to_le_bytes()[..]),
                Err(error) => assert!(matches!(error, Error::Corrupt { .. }), "{error}"),
            }
        }
    }
}

#[test]
fn lost_oldest_files_read_as_damaged_and_not_as_pruned() {
    type Change = fn(&mut Log);
    let changes: [(Change, u64); 4] = [
        (|_| (), 0),
        (|log| log.pruner().prune(7).unwrap(), 6),
        (|log| log.reset(100).unwrap(), 100),
        (|log| log.pruner().prune(7).and_then(|()| log.reset(2)).unwrap(), 2),
    ];
    for ((change, first), lost) in changes.into_iter().flat_map(|change| [(change, 1), (change, 2)]) {
        let disk = FaultyDisk::new();
        let open = || Log::open_past_damage(Arc::new(disk.clone()), OPTIONS).unwrap();
        let mut log = open();
        fill(&mut log, 9);
        change(&mut log);
        fill(&mut log, 9);
        let mut files: Vec<_> = disk.list().unwrap().into_iter().filter(|it| it.ends_with(".log")).collect();
        files.sort();
        files[..lost].iter().for_each(|name| disk.remove(name).unwrap());

        let (log, kept) = (open(), first + 3 * lost as u64);
        assert_eq!(log.first(), first);
        for number in first..log.next() {
            assert_eq!(matches!(log.reader().read(number), Err(Error::Corrupt { .. })), number < kept);
        }
        log.pruner().prune(kept).unwrap();
        assert_eq!(open().first(), kept);
    }
}

/// While the flag is set it has no room for a name and no descriptor. Removing a file clears that, once the file is closed.
struct Crammed(FaultyDisk, AtomicBool, Mutex<Vec<(String, Weak<dyn File>)>>);

impl Disk for Crammed {
    fn len_of(&self, name: &str) -> std::io::Result<u64> {
        self.0.len_of(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (names, mut made) = (self.list()?, self.2.lock().unwrap());
        let is_held = made.iter().any(|(name, file)| !names.contains(name) && file.strong_count() > 0);
        if is_held || self.1.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.create(name).inspect(|file| made.push((name.to_owned(), Arc::downgrade(file))))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        const EMFILE: i32 = 24;
        if self.1.load(Ordering::Relaxed) {
            Err(io::Error::from_raw_os_error(EMFILE))
        } else {
            self.0.open(name)
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.1.store(false, Ordering::Relaxed);
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

#[test]
fn a_disk_with_no_room_for_a_name_is_still_pruned() {
    let disk = Arc::new(Crammed(FaultyDisk::new(), AtomicBool::new(false), Mutex::default()));
    let open = || Log::open_past_damage(disk.clone(), OPTIONS).unwrap();
    let mut log = open();
    fill(&mut log, 9);
    disk.1.store(true, Ordering::Relaxed);
    log.pruner().prune(3).unwrap();
    assert_eq!(open().first(), 3);
}

#[test]
fn the_records_of_files_that_are_lost_or_cut_short_are_listed() {
    let disk = FaultyDisk::new();
    let open = || Log::open_past_damage(Arc::new(disk.clone()), OPTIONS).unwrap();
    let mut log = open();
    fill(&mut log, 14);
    // Its header is far from the end of its file.
    log.append(b"", &[&vec![0xAB; 200_000]]).unwrap();
    fill(&mut log, 1);
    assert_eq!(open().reader().missing().unwrap(), []);

    let mut files: Vec<_> = disk.list().unwrap().into_iter().filter(|it| it.ends_with(".log")).collect();
    files.sort();
    [0, 2].into_iter().for_each(|lost| disk.remove(&files[lost]).unwrap());
    disk.open(&files[3]).unwrap().truncate(400).unwrap();
    assert_eq!(open().reader().missing().unwrap(), [0..3, 6..9, 11..12]);
}

#[test]
fn a_lack_of_descriptors_does_not_pass_for_a_removed_file() {
    let disk = Arc::new(Crammed(FaultyDisk::new(), AtomicBool::new(false), Mutex::default()));
    let log = Log::open_past_damage(disk.clone(), OPTIONS).unwrap();
    disk.1.store(true, Ordering::Relaxed);
    log.reader().check_files().unwrap();
}

/// A disk that is unmounted leaves such a folder, on the disk below it.
#[test]
fn a_folder_that_takes_the_place_of_the_one_in_use_is_not_used() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("mirror");
    let disk = RealDisk::open(&path).unwrap();
    std::fs::rename(&path, parent.path().join("away")).unwrap();
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join("other"), b"").unwrap();
    assert!(disk.list().unwrap_err().to_string().contains("unmounted or replaced"));
    assert!(disk.create("new").is_err() && disk.open("other").is_err() && disk.remove("other").is_err());
}
