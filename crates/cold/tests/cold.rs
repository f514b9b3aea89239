//! Files in cold storage, read and fetched through a folder that stands for them.
//!
//! They use a folder as the storage. To use a bucket, name it in `COLD_PLACE`, and set the `AWS_` variables.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_cold::{ColdStore, Files, MOUNTED, PIECES, is_cold, lay_out};
use tallyline_store::{Disk, RealDisk};

const MIB: usize = 1 << 20;

struct Rig {
    store: ColdStore,
    files: Files,
    folder: PathBuf,
    _root: tempfile::TempDir,
}

/// No two blocks of any two files are alike.
fn contents(name: &str) -> Vec<u8> {
    let words = match name {
        "large" => (33 * MIB + 5000) / 8,
        "empty" => 0,
        _ => MIB / 8 + 7,
    };
    (0..words as u64).flat_map(|it| (it << 8 | u64::from(name.as_bytes()[0])).to_le_bytes()).collect()
}

fn open(folder: &Path) -> std::io::Result<Arc<dyn Disk>> {
    let stop_at = Instant::now() + Duration::from_secs(120);
    tallyline_cold::open(folder, Arc::new(move || stop_at < Instant::now()))
}

fn read(disk: &dyn Disk, name: &str, offset: usize, length: usize) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    disk.open(name)?.read_at(offset as u64, &mut bytes).map(|()| bytes)
}

fn sorted_list(disk: &dyn Disk) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(disk.list().unwrap()))
}

fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120));
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Rig {
    fn new(names: &[&str]) -> Self {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join(MOUNTED), "").unwrap();
        let place = std::env::var_os("COLD_PLACE").map_or(root.path().to_owned(), PathBuf::from);
        let store = ColdStore::new(place, format!("test{}", root.path().file_name().unwrap().display()));
        let (source, mut files) = (RealDisk::open(root.path().join("source")).unwrap(), Files::new());
        for name in names {
            let (file, bytes) = (source.create(name).unwrap(), contents(name));
            file.write_at(0, &bytes).unwrap();
            let stored = store.store((&*file, bytes.len() as u64), &mut BTreeSet::new(), || Ok(()));
            files.insert(name.to_string(), stored.unwrap());
        }
        let folder = root.path().join("folder");
        lay_out(&folder, &store, &files).unwrap();
        Self { store, files, folder, _root: root }
    }

    /// The name and the bytes of the object of a file's first piece.
    fn object_of(&self, name: &str) -> (String, Vec<u8>) {
        let wanted = Some(self.files[name].hashes()[0]);
        let object = self
            .store
            .list(PIECES)
            .unwrap()
            .into_iter()
            .find(|it| tallyline_cold::Hash::parse(&it.name) == wanted);
        let name = format!("{PIECES}/{}", object.unwrap().name);
        (name.clone(), self.store.get(&name).unwrap().into())
    }

    /// Changes a byte of a file's first block, so that it cannot be fetched.
    fn spoil(&self, name: &str) -> (String, Vec<u8>) {
        let (object, whole) = self.object_of(name);
        self.store.put(&object, [&[!whole[0]], &whole[1..]].concat()).unwrap();
        (object, whole)
    }
}

#[test]
fn every_file_arrives_whole_and_the_folder_is_then_an_ordinary_one() {
    let rig = Rig::new(&["empty", "large", "small"]);
    let disk = open(&rig.folder).unwrap();
    assert_eq!(sorted_list(&*disk), ["empty", "large", "small"]);
    eventually(|| !is_cold(&rig.folder));
    drop(disk);
    assert_eq!(sorted_list(&RealDisk::open(&rig.folder).unwrap()), ["empty", "large", "small"]);
    for name in rig.files.keys() {
        assert!(std::fs::read(rig.folder.join(name)).unwrap() == contents(name));
    }
}

#[test]
fn a_file_is_read_before_it_is_fetched_and_only_its_damaged_block_fails() {
    let rig = Rig::new(&["large"]);
    rig.spoil("large");
    let (disk, whole) = (open(&rig.folder).unwrap(), contents("large"));
    for (offset, length) in [(MIB - 3, 9), (31 * MIB + 1, 2 * MIB + 4999), (whole.len(), 0)] {
        assert!(read(&*disk, "large", offset, length).unwrap() == whole[offset..][..length]);
    }
    assert_eq!(read(&*disk, "large", 100, 1).unwrap_err().kind(), ErrorKind::InvalidData);
    assert_eq!(read(&*disk, "large", whole.len() - 1, 2).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert!(is_cold(&rig.folder) && !rig.folder.join("large").exists());
}

#[test]
fn an_object_that_is_lost_cut_short_or_another_files_is_damage_until_it_is_put_back() {
    let rig = Rig::new(&["one", "two"]);
    let (object, whole) = rig.object_of("one");
    for instead in
        [None, Some(Vec::new()), Some(whole[..whole.len() - 1].to_vec()), Some(rig.object_of("two").1)]
    {
        instead.map_or_else(|| rig.store.delete(&object), |it| rig.store.put(&object, it)).unwrap();
        let disk = open(&rig.folder).unwrap();
        assert_eq!(read(&*disk, "one", 0, 1).unwrap_err().kind(), ErrorKind::InvalidData);
        assert_eq!(disk.open("one").unwrap().write_at(0, b"x").unwrap_err().kind(), ErrorKind::InvalidData);
        eventually(|| rig.folder.join("two").exists());
    }
    rig.store.put(&object, whole).unwrap();
    let disk = open(&rig.folder).unwrap();
    eventually(|| !is_cold(&rig.folder));
    assert!(read(&*disk, "one", 0, MIB).unwrap() == contents("one")[..MIB]);
}

#[test]
fn what_is_written_or_removed_during_a_restore_stays_so_after_a_restart() {
    let rig = Rig::new(&["cold", "fetched", "stuck", "written"]);
    _ = (rig.spoil("stuck"), rig.spoil("cold"));
    let disk = open(&rig.folder).unwrap();
    let (earlier, removed) = (disk.open("written").unwrap(), disk.open("cold").unwrap());
    disk.open("written").unwrap().write_at(1, b"new").unwrap();
    let mut bytes = [0; 4];
    earlier.read_at(0, &mut bytes).unwrap();
    assert_eq!(&bytes, b"wnew");
    assert_eq!(disk.create("stuck").err().unwrap().kind(), ErrorKind::AlreadyExists);
    disk.remove("cold").unwrap();
    removed.read_at(MIB as u64, &mut bytes).unwrap();
    assert_eq!(bytes, contents("cold")[MIB..][..4]);
    eventually(|| rig.folder.join("fetched").exists());
    drop(disk);
    open(&rig.folder).unwrap().remove("fetched").unwrap();

    let disk = open(&rig.folder).unwrap();
    assert_eq!(sorted_list(&*disk), ["stuck", "written"]);
    assert_eq!(read(&*disk, "written", 0, 4).unwrap(), b"wnew");
}

#[test]
fn a_fetched_file_that_is_removed_does_not_come_back() {
    let rig = Rig::new(&["fetched", "stuck"]);
    rig.spoil("stuck");
    let disk = open(&rig.folder).unwrap();
    eventually(|| rig.folder.join("fetched").exists());
    disk.remove("fetched").unwrap();
    drop(disk);
    assert_eq!(sorted_list(&*open(&rig.folder).unwrap()), ["stuck"]);
}

#[test]
fn a_place_that_is_out_of_reach_is_no_damage_and_is_not_made_anew() {
    let (rig, root) = (Rig::new(&["one"]), tempfile::tempdir().unwrap());
    let (place, folder) = (root.path().join("unmounted"), root.path().join("folder"));
    let gone = ColdStore::new(place.clone(), "bank".to_owned());
    lay_out(&folder, &gone, &rig.files).unwrap();
    let read_it = || read(&*open(&folder).unwrap(), "one", 0, 1);
    let outcome = tallyline_cold::in_a_hurry(Duration::from_secs(120), || true, read_it);
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Other);
    assert!(gone.list(PIECES).is_err() && gone.put("x", "y").is_err() && !place.exists());
}

#[test]
fn a_read_waits_until_its_place_is_back() {
    let (root, rig) = (tempfile::tempdir().unwrap(), Rig::new(&["one"]));
    let (place, folder, (object, bytes)) =
        (root.path().join("place"), root.path().join("folder"), rig.object_of("one"));
    let store = ColdStore::new(place.clone(), "bank".to_owned());
    lay_out(&folder, &store, &rig.files).unwrap();
    let (waits, is_waiting) = std::sync::mpsc::channel();
    let disk = tallyline_cold::open(&folder, Arc::new(move || waits.send(()).is_err())).unwrap();
    let reading = std::thread::spawn(move || read(&*disk, "one", 0, 3));
    is_waiting.recv().unwrap();
    std::fs::create_dir(&place).and_then(|()| std::fs::write(place.join(MOUNTED), "")).unwrap();
    store.put(&object, bytes).unwrap();
    assert_eq!(reading.join().unwrap().unwrap(), contents("one")[..3]);
}
