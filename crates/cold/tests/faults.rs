//! Every use of cold storage against every fault of an object, and of the whole place.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use tallyline_cold::{Catalogues, ColdFile, ColdStore, Hash, MOUNTED, PIECES, TieredDisk};
use tallyline_store::{Disk, File};

const OWNER: &str = "network-owner";

/// A local folder with two files that are stored, and a catalogue for each.
struct Rig {
    catalogues: Catalogues,
    disk: TieredDisk,
    place: PathBuf,
    root: tempfile::TempDir,
}

impl Rig {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let place = root.path().join("place");
        fs::create_dir(&place).and_then(|()| fs::write(place.join(MOUNTED), "")).unwrap();
        let store = ColdStore::new(place.clone(), OWNER.to_owned());
        let disk = TieredDisk::open(&root.path().join("local"), store.clone()).unwrap();
        let rig = Self { catalogues: Catalogues::new(store, b"secret", "test"), disk, place, root };
        ["one", "two"].iter().for_each(|name| rig.add(name).unwrap());
        rig
    }

    fn store(&self) -> &ColdStore {
        &self.catalogues.store
    }

    fn add(&self, name: &str) -> io::Result<()> {
        let file = self.disk.create(name)?;
        file.write_at(0, name.as_bytes())?;
        let stored = self.store().store((&*file, file.len()?), &mut BTreeSet::new(), || Ok(()))?;
        self.disk.note_stored(name, &*file, stored.clone())?;
        self.catalogues.add(&stored)
    }

    fn stored(&self, name: &str) -> ColdFile {
        self.disk.stored()[name].clone()
    }

    fn piece(&self, name: &str) -> PathBuf {
        let is_it = |it: &PathBuf| {
            it.file_name().and_then(|it| Hash::parse(it.to_str()?)) == Some(self.stored(name).hashes()[0])
        };
        files_under(&self.place).into_keys().find(is_it).unwrap()
    }

    fn catalogue(&self, number: u64) -> PathBuf {
        self.place.join(format!("{OWNER}/catalogues/{number:020}"))
    }

    fn read(&self, name: &str) -> io::Result<()> {
        let (file, mut bytes): (std::sync::Arc<dyn File>, _) = (self.disk.open(name)?, [0; 3]);
        file.read_at(0, &mut bytes).map(|()| assert_eq!(bytes, name.as_bytes()))
    }

    fn keep_newest(&self, count: usize, supersedes: bool) -> io::Result<()> {
        let pieces_of = |it: &ColdFile| it.hashes().iter().copied().collect();
        self.catalogues.keep_newest(count, BTreeSet::new(), pieces_of, |_| supersedes)
    }

    fn is_local(&self, name: &str) -> bool {
        self.root.path().join("local").join(name).exists()
    }
}

/// With their lengths.
fn files_under(folder: &Path) -> BTreeMap<PathBuf, u64> {
    let of = |path: PathBuf| match path.is_dir() {
        true => files_under(&path),
        false => [(path.clone(), path.metadata().unwrap().len())].into(),
    };
    fs::read_dir(folder).into_iter().flatten().flat_map(|it| of(it.unwrap().path())).collect()
}

/// A socket cannot be opened. Its path must be short when it is made.
fn make_it_fail(object: &Path) {
    let socket = object.ancestors().nth(3).unwrap().with_file_name("socket");
    UnixListener::bind(&socket).and_then(|_| fs::rename(socket, object)).unwrap();
}

type Fault = (&'static str, fn(&Path));

const OF_AN_OBJECT: [Fault; 5] = [
    ("missing", |path| fs::remove_file(path).unwrap()),
    ("short", |path| fs::write(path, "?").unwrap()),
    ("wrong", |path| fs::write(path, [b'?'; 99]).unwrap()),
    ("failing", make_it_fail),
    ("hanging", |path| {
        fs::remove_file(path).unwrap();
        assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
    }),
];

/// What may be at the path once the volume has gone.
const OF_THE_PLACE: [Fault; 4] = [
    ("gone", |_| {}),
    ("unmounted", |path| fs::create_dir(path).unwrap()),
    ("another volume", |path| fs::create_dir(path).and_then(|()| fs::write(path.join(MOUNTED), "")).unwrap()),
    ("a mount point with stray objects", |path| {
        fs::create_dir(path).unwrap();
        let objects = path.with_file_name("volume").join(OWNER);
        assert!(Command::new("cp").arg("-a").args([&objects, path]).status().unwrap().success());
    }),
];

type Use<T> = (&'static str, fn(&Rig, fn(&Path)) -> T);

/// Side by side, since an object that hangs takes its time.
fn every_case<T: Send>(uses: &[Use<T>], faults: &[Fault], holds: fn(T) -> bool) {
    let failed = std::thread::scope(|scope| {
        let run = |(name, work): Use<T>, (kind, fault): Fault| {
            (name, kind, scope.spawn(move || holds(work(&Rig::new(), fault))))
        };
        let cases =
            Vec::from_iter(uses.iter().flat_map(|&it| faults.iter().map(move |&fault| run(it, fault))));
        let failed = |(name, kind, case): (_, _, std::thread::ScopedJoinHandle<bool>)| {
            (!case.join().unwrap_or(false)).then_some((name, kind))
        };
        Vec::from_iter(cases.into_iter().filter_map(failed))
    });
    assert_eq!(failed, []);
}

fn is_damage<T>(outcome: io::Result<T>) -> bool {
    outcome.is_err_and(|it| it.kind() == ErrorKind::InvalidData)
}

#[test]
fn whatever_is_wrong_with_one_object_another_copy_is_used() {
    let uses: [Use<bool>; 6] = [
        ("fetching", |rig, fault| {
            fault(&rig.piece("one"));
            is_damage(rig.store().fetch(&rig.stored("one"), 0))
        }),
        ("reading", |rig, fault| {
            ["one", "two"].iter().for_each(|name| rig.disk.let_go(name).unwrap());
            fault(&rig.piece("one"));
            is_damage(rig.read("one")) && rig.read("two").is_ok()
        }),
        ("letting go", |rig, fault| {
            fault(&rig.piece("one"));
            rig.disk.let_go("one").and_then(|()| rig.read("one")).is_ok() && !rig.is_local("one")
        }),
        ("letting go of a file that has rotted too", |rig, fault| {
            fault(&rig.piece("one"));
            fs::write(rig.root.path().join("local/one"), "rot").unwrap();
            is_damage(rig.disk.let_go("one")) && rig.is_local("one")
        }),
        ("reading a catalogue", |rig, fault| {
            let listed = rig.catalogues.list().unwrap();
            fault(&rig.catalogue(1));
            let read = |number: usize| rig.catalogues.read::<ColdFile>(&listed[number]).unwrap();
            [read(0), read(1)] == [Some(rig.stored("one")), None]
        }),
        ("sweeping", |rig, fault| {
            let piece = rig.piece("one");
            fault(&rig.catalogue(1));
            rig.keep_newest(1, true).is_ok() && rig.catalogue(0).exists() && piece.exists()
        }),
    ];
    every_case(&uses, &OF_AN_OBJECT, |holds| holds);
}

#[test]
fn nothing_is_done_in_another_place_and_that_is_no_damage() {
    fn without(rig: &Rig, fault: fn(&Path), work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        rig.disk.let_go("two").unwrap();
        fs::rename(&rig.place, rig.place.with_file_name("volume")).unwrap();
        fault(&rig.place);
        let (before, outcome) = (files_under(&rig.place), work());
        assert!(before == files_under(&rig.place) && rig.is_local("one"));
        _ = fs::remove_dir_all(&rig.place);
        fs::rename(rig.place.with_file_name("volume"), &rig.place).unwrap();
        rig.read("two").and_then(|()| rig.add("six")).unwrap();
        outcome
    }
    let uses: [Use<io::Result<()>>; 9] = [
        ("storing", |rig, fault| without(rig, fault, || rig.add("new"))),
        ("adding a catalogue", |rig, fault| without(rig, fault, || rig.catalogues.add(&0))),
        ("listing", |rig, fault| without(rig, fault, || rig.store().list(PIECES).map(drop))),
        ("taking stock", |rig, fault| without(rig, fault, || rig.disk.incomplete().map(drop))),
        ("probing", |rig, fault| without(rig, fault, || rig.store().check_readable())),
        ("reading", |rig, fault| without(rig, fault, || rig.read("two"))),
        ("letting go", |rig, fault| without(rig, fault, || rig.disk.let_go("one"))),
        ("sweeping", |rig, fault| without(rig, fault, || rig.keep_newest(1, true))),
        ("removing", |rig, fault| {
            without(rig, fault, || rig.store().delete(&format!("catalogues/{:020}", 0)))
        }),
    ];
    every_case(&uses, &OF_THE_PLACE, |outcome| outcome.is_err_and(|it| it.kind() == ErrorKind::Other));
}

#[test]
fn a_folder_is_begun_only_on_the_operators_word_or_where_an_earlier_release_has_stored() {
    let (rig, blank) = (Rig::new(), tempfile::tempdir().unwrap());
    let put = |place: &Path| ColdStore::new(place.to_owned(), OWNER.to_owned()).put("name", "bytes");
    assert!(put(blank.path()).is_err());
    fs::write(blank.path().join("NOT-MOUNTED"), "").unwrap();
    assert!(put(blank.path()).is_err() && files_under(blank.path()).len() == 1);
    fs::write(blank.path().join(MOUNTED), "").unwrap();
    put(blank.path()).unwrap();

    files_under(&rig.place).keys().filter(|it| it.parent() == Some(&rig.place)).for_each(|it| {
        fs::remove_file(it).unwrap();
    });
    let earlier = ColdStore::new(rig.place.clone(), OWNER.to_owned());
    assert_eq!(earlier.fetch(&rig.stored("one"), 0).unwrap(), "one");
    put(&rig.place).unwrap();
}

#[test]
fn a_place_that_lists_its_objects_and_gives_none_is_out_of_reach() {
    let rig = Rig::new();
    rig.store().check_readable().unwrap();
    files_under(&rig.place.join(OWNER)).keys().for_each(|object| make_it_fail(object));
    assert!(rig.store().check_readable().is_err());
    assert_eq!(rig.store().fetch(&rig.stored("one"), 0).unwrap_err().kind(), ErrorKind::Other);
}

#[test]
fn an_old_catalogue_and_its_pieces_go_only_if_the_newest_has_all_that_they_have() {
    for supersedes in [true, false] {
        let rig = Rig::new();
        let (piece, long_ago) = (rig.piece("one"), std::time::UNIX_EPOCH);
        fs::File::open(&piece).unwrap().set_modified(long_ago).unwrap();
        (0..2).for_each(|_| rig.keep_newest(1, supersedes).unwrap());
        assert!(!rig.catalogue(0).exists() && rig.piece("two").exists());
        assert_eq!([piece.exists(), rig.store().list("earlier").unwrap().len() == 1], [!supersedes; 2]);
    }
}
