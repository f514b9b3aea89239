//! An index against a model, through merges, power cuts, a full disk and every kind of damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_store::{Direction, Disk, FaultyDisk, Index, TablesError, View};

const TABLES: u8 = 2;

type Rows = BTreeMap<(u8, Vec<u8>), Vec<u8>>;

/// What an index should hold after each of its loads.
struct Model {
    random: StdRng,
    /// A key is a number below this, with so many bytes after it.
    keys: (u32, usize),
    versions: Vec<Rows>,
}

impl Model {
    fn new(seed: u64, keys: (u32, usize)) -> Self {
        Self { random: StdRng::seed_from_u64(seed), keys, versions: vec![Rows::new()] }
    }

    fn key(&mut self) -> Vec<u8> {
        [&self.random.random_range(0..self.keys.0).to_be_bytes()[..], &vec![7; self.keys.1]].concat()
    }

    /// Sets and removes about so many rows. The note is the load's number.
    fn load(&mut self, index: &Index, rows: usize) -> Result<(), TablesError> {
        let (mut load, mut version) = (index.load()?, self.versions.last().unwrap().clone());
        for table in 0..TABLES {
            let mut changes = BTreeMap::new();
            for _ in 0..self.random.random_range(0..=rows) {
                let length = self.random.random_range(0..8);
                let value = self.random.random_bool(0.7).then(|| vec![self.random.random(); length]);
                changes.insert(self.key(), value);
            }
            load.add(table, changes.iter().map(|(key, value)| Ok::<_, TablesError>((key, value.as_ref()))))?;
            for (key, value) in changes {
                version.remove(&(table, key.clone()));
                version.extend(value.map(|value| ((table, key), value)));
            }
        }
        self.versions.push(version);
        load.commit(&(self.versions.len() - 1).to_le_bytes())
    }

    /// Reads all of it, and parts of it in every way. Returns the load that it shows.
    fn check(&mut self, view: &View, samples: usize) -> Result<usize, TablesError> {
        let version = view.note().try_into().map_or(0, usize::from_le_bytes);
        let ranges: Vec<_> = (0..samples).map(|_| [self.key(), self.key()]).collect();
        let rows = &self.versions[version];
        for table in 0..TABLES {
            let whole = ([vec![], vec![0xff]], usize::MAX);
            for ([one, other], limit) in ranges.iter().map(|range| (range.clone(), 20)).chain([whole]) {
                assert_eq!(view.get(table, &one)?.as_ref(), rows.get(&(table, one.clone())));
                let (low, high) = ((&one).min(&other), (&one).max(&other));
                let expected = rows.range((table, low.clone())..=(table, high.clone()));
                let expected = expected.map(|((_, key), value)| (key.clone(), value.clone()));
                let scan = |direction| view.scan(table, &low[..]..=&high[..], direction).take(limit);
                let ascending = scan(Direction::Ascending).collect::<Result<Vec<_>, _>>()?;
                let descending = scan(Direction::Descending).collect::<Result<Vec<_>, _>>()?;
                assert!(
                    expected.clone().take(limit).eq(ascending) && expected.rev().take(limit).eq(descending)
                );
            }
        }
        Ok(version)
    }
}

fn create(disk: &FaultyDisk) -> Index {
    Index::create(Arc::new(disk.clone()), TABLES).unwrap()
}

fn open(disk: &FaultyDisk) -> Result<Index, TablesError> {
    Index::open(Arc::new(disk.clone()), TABLES)
}

/// Long keys make a deep search tree out of few rows.
#[test]
fn an_index_shows_what_was_loaded_and_a_view_never_changes() {
    for (keys, rows) in [((12, 0), 6), ((20_000, 0), 1500), ((3000, 600), 200)] {
        let (disk, mut model) = (FaultyDisk::new(), Model::new(1, keys));
        let (mut index, mut views) = (create(&disk), Vec::new());
        for number in 1..=30 {
            model.load(&index, rows).unwrap();
            views.push(index.view());
            if number % 7 == 0 {
                drop(index);
                index = open(&disk).unwrap();
            }
        }
        index.finish_merges().unwrap();
        views.push(index.view());
        let shown = views.iter().map(|view| model.check(view, 60).unwrap());
        assert!(shown.eq((1..=30).chain([30])));
    }
}

#[test]
fn runs_stay_few_even_if_no_process_lives_to_finish_a_merge() {
    let (disk, mut model) = (FaultyDisk::new(), Model::new(2, (1 << 30, 0)));
    drop(create(&disk));
    for _ in 0..300 {
        model.load(&open(&disk).unwrap(), 40).unwrap();
        assert!(disk.list().unwrap().len() <= 2 * 48 + 1);
    }
    let index = open(&disk).unwrap();
    index.finish_merges().unwrap();
    assert!(disk.list().unwrap().len() <= 2 * 12 + 1, "{:?}", disk.list());
    assert_eq!(model.check(&index.view(), 100).unwrap(), 300);
}

#[test]
fn a_power_cut_or_a_kill_at_any_step_loses_no_commit_and_is_not_taken_for_damage() {
    for seed in 0..600 {
        let (disk, mut model, mut committed) = (FaultyDisk::new(), Model::new(seed, (30, 0)), 0);
        drop(create(&disk));
        for life in 0..4 {
            disk.fail_after(model.random.random_range(0..120));
            if let Ok(index) = open(&disk) {
                let shown = model.check(&index.view(), 3).unwrap();
                assert!(shown >= committed, "seed {seed}");
                model.versions.truncate(shown + 1);
                committed = shown + (0..).take_while(|_| model.load(&index, 10).is_ok()).count();
            }
            if (seed >> life) & 1 == 0 { disk.crash(4 * seed + life) } else { disk.kill() }
        }
        assert!(model.check(&open(&disk).unwrap().view(), 3).unwrap() >= committed, "seed {seed}");
    }
}

#[test]
fn a_change_to_any_byte_and_the_loss_of_any_file_is_reported() {
    let (disk, mut model) = (FaultyDisk::new(), Model::new(3, (2000, 0)));
    let index = create(&disk);
    [1500, 100, 10].into_iter().for_each(|rows| model.load(&index, rows).unwrap());
    index.finish_merges().unwrap();
    drop(index);
    let files = disk.snapshot();
    assert!(files.len() >= 4 && files.values().any(|bytes| bytes.len() > 4096));
    let mut is_reported = |name: &String, harm: &dyn Fn(&mut Vec<u8>)| {
        let mut files = files.clone();
        harm(files.get_mut(name).unwrap());
        files.retain(|_, bytes| !bytes.is_empty());
        disk.restore(&files);
        matches!(open(&disk).and_then(|index| model.check(&index.view(), 0)), Err(TablesError::Damaged(_)))
    };
    for (name, bytes) in &files {
        for at in 0..bytes.len() {
            assert!(is_reported(name, &|bytes| bytes[at] ^= 1 << (at % 8)), "{name} at {at}");
            assert!(is_reported(name, &|bytes| bytes.truncate(at)), "{name} cut to {at}");
        }
        for other in files.values().filter(|other| *other != bytes) {
            assert!(is_reported(name, &|bytes| bytes.clone_from(other)), "{name} replaced");
        }
        assert!(
            bytes.len() < 4096 || is_reported(name, &|bytes| bytes[..4096].rotate_left(2048)),
            "{name} shuffled"
        );
    }
}

/// Two large runs, and the disk's contents. One more load merges them.
fn before_a_merge(disk: &FaultyDisk) -> impl Fn(&Index, u32) -> Result<(), TablesError> {
    let load = |index: &Index, run: u32| {
        let rows =
            (0..4000).map(|row: u32| Ok::<_, TablesError>(((3 * row + run).to_be_bytes(), Some([1; 256]))));
        let mut load = index.load()?;
        load.add(0, rows)?;
        load.commit(&[])
    };
    let index = create(disk);
    (0..2).for_each(|run| load(&index, run).unwrap());
    load
}

#[test]
fn a_merge_that_finds_the_disk_full_is_not_damage() {
    let disk = FaultyDisk::new();
    let load = before_a_merge(&disk);
    disk.set_capacity(Some(4 << 20));
    let index = open(&disk).unwrap();
    load(&index, 2).unwrap();
    assert!(matches!(index.finish_merges(), Err(TablesError::Disk(_))));
    assert!(matches!(index.load(), Err(TablesError::Disk(_))));
    assert_eq!(disk.list().unwrap().len(), 4, "the half-made run is gone");
    drop(index);

    disk.set_capacity(None);
    let index = open(&disk).unwrap();
    index.finish_merges().unwrap();
    assert_eq!(disk.list().unwrap().len(), 2);
    assert_eq!(index.view().scan(0, &[][..]..=&[0xff][..], Direction::Ascending).flatten().count(), 12_000);
}

#[test]
fn a_merge_that_found_the_disk_full_fails_no_load_once_there_is_room() {
    let disk = FaultyDisk::new();
    let load = before_a_merge(&disk);
    disk.set_capacity(Some(4 << 20));
    let index = open(&disk).unwrap();
    load(&index, 2).unwrap();
    assert!(index.finish_merges().is_err());

    disk.set_capacity(Some(64 << 20));
    drop(index.load().unwrap());
    index.finish_merges().unwrap();
    assert_eq!(disk.list().unwrap().len(), 2);
    assert_eq!(index.view().scan(0, &[][..]..=&[0xff][..], Direction::Ascending).flatten().count(), 12_000);
}

#[test]
fn a_merge_whose_manifest_found_the_disk_full_is_tried_again() {
    let merge_within = |capacity| {
        let disk = FaultyDisk::new();
        let load = before_a_merge(&disk);
        disk.set_capacity(Some(capacity));
        let index = open(&disk).unwrap();
        load(&index, 2).unwrap();
        index.finish_merges().is_err().then_some((disk.clone(), index))
    };
    let (mut short, mut enough, mut failed) = (4 << 20, 8 << 20, None);
    while enough - short > 8 {
        let middle = (short + enough) / 2;
        match merge_within(middle) {
            None => enough = middle,
            some => (short, failed) = (middle, some),
        }
    }
    let (disk, index) = failed.unwrap();
    disk.set_capacity(Some(64 << 20));
    assert!(index.finish_merges().is_ok(), "it still fails");
    assert_eq!(disk.list().unwrap().len(), 2);
    drop(index);
    let view = open(&disk).unwrap().view();
    assert_eq!(view.scan(0, &[][..]..=&[0xff][..], Direction::Ascending).flatten().count(), 12_000);
}

#[test]
fn a_merge_that_exceeded_a_quota_is_tried_again() {
    let disk = FaultyDisk::new();
    let load = before_a_merge(&disk);
    disk.set_capacity(Some(4 << 20));
    disk.limit_by_quota();
    let index = open(&disk).unwrap();
    load(&index, 2).unwrap();
    assert!(index.finish_merges().is_err());

    disk.set_capacity(Some(64 << 20));
    index.finish_merges().unwrap();
    assert_eq!(disk.list().unwrap().len(), 2);
}

#[test]
fn a_merge_that_finds_a_damaged_page_is() {
    let disk = FaultyDisk::new();
    let load = before_a_merge(&disk);
    let run = disk.list().unwrap().into_iter().find(|name| name.ends_with(".run")).unwrap();
    disk.open(&run).unwrap().write_at(500_000, b"rot").unwrap();
    let index = open(&disk).unwrap();
    load(&index, 2).unwrap();
    assert!(matches!(index.finish_merges(), Err(TablesError::Damaged(_))));
    assert!(matches!(index.load(), Err(TablesError::Damaged(_))));
}
