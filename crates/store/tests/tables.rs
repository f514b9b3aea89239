//! Tables against a model, and after every kind of damage.

use std::collections::BTreeMap;
use std::path::Path;

use proptest::prelude::*;
use tallyline_store::drill::{Snapshot, scratch};
use tallyline_store::{Batch, Layout, MAX_PAYLOAD_BYTES, Tables, TablesError};

/// A checkpoint comes every few writes.
const LAYOUT: Layout = Layout { names: &["left", "right"], log_bytes: 200 };
const KEYS: u8 = 8;

type Rows = BTreeMap<(u8, u8), u8>;

fn write(tables: &Tables, model: &mut Rows, changes: &[(u8, u8, Option<u8>)]) -> Result<(), TablesError> {
    let mut batch = Batch::default();
    for &(table, key, value) in changes {
        match value {
            Some(value) => batch.insert(table, [key], [value]),
            None => batch.remove(table, [key]),
        }
    }
    tables.write(&batch)?;
    for &(table, key, value) in changes {
        model.remove(&(table, key));
        model.extend(value.map(|value| ((table, key), value)));
    }
    Ok(())
}

/// Every row is asked for in both ways.
fn check(tables: &Tables, model: &Rows) -> Result<(), TablesError> {
    for (table, key) in (0..2).flat_map(|table| (0..KEYS).map(move |key| (table, key))) {
        assert_eq!(tables.get(table, [key])?.map(|value| value[0]), model.get(&(table, key)).copied());
        let first = tables.first(table, &[key][..]..=&[KEYS][..])?.map(|(key, value)| (key[0], value[0]));
        assert_eq!(
            first,
            model.range((table, key)..(table, KEYS)).next().map(|(row, value)| (row.1, *value))
        );
    }
    Ok(())
}

fn round(tables: &Tables, model: &mut Rows, round: u8) -> Result<(), TablesError> {
    write(
        tables,
        model,
        &[(0, round % KEYS, Some(round)), (1, round % 3, Some(round)), (0, round / 3 % KEYS, None)],
    )
}

/// Two checkpoints, so that newer files hide older ones, and a log that hides both.
fn history(folder: &Path) -> Rows {
    let (tables, mut model) = (Tables::open(folder, LAYOUT).unwrap(), Rows::new());
    (0..9).for_each(|number| round(&tables, &mut model, number).unwrap());
    model
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn tables_show_what_was_written_across_checkpoints_and_restarts(
        lives in prop::collection::vec(prop::collection::vec(prop::collection::vec((0..2u8, 0..KEYS, any::<Option<u8>>()), 0..6), 0..20), 1..5)
    ) {
        let (scratch, mut model) = (scratch(), Rows::new());
        for batches in lives {
            let tables = Tables::open(&scratch.path().join("tables"), LAYOUT).unwrap();
            check(&tables, &model).unwrap();
            for changes in batches {
                write(&tables, &mut model, &changes).and_then(|()| check(&tables, &model)).unwrap();
            }
        }
    }
}

#[test]
fn damage_to_any_file_is_reported_or_changes_nothing() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    let (model, files) = (history(&folder), Snapshot::take(&folder));
    for damage in files.flips(|_| true).into_iter().chain(files.losses()) {
        files.restore(&[damage]);
        let shown = Tables::open(&folder, LAYOUT).and_then(|tables| {
            // Rows that were not damaged must not come back wrong from a later merge either.
            let mut model = model.clone();
            check(&tables, &model).and((9..20).try_for_each(|number| round(&tables, &mut model, number)))?;
            check(&tables, &model)
        });
        assert!(matches!(shown, Ok(()) | Err(TablesError::Damaged(_))), "{damage:?}: {shown:?}");
    }
}

#[test]
fn a_refusal_is_repeated_at_the_next_start() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    let (model, files) = (history(&folder), Snapshot::take(&folder));
    for damage in files.losses() {
        files.restore(&[damage]);
        let start = || Tables::open(&folder, LAYOUT).and_then(|tables| check(&tables, &model)).is_ok();
        assert_eq!(start(), start(), "{damage:?}");
    }
}

/// A till's numbers cannot be had again, so whatever is left of them must stay for whoever can repair it.
#[test]
fn a_refusal_leaves_the_log_as_it_was() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    let (_, files) = (history(&folder), Snapshot::take(&folder));
    for damage in files.flips(|path| path.starts_with("log")).into_iter().chain(files.losses()) {
        files.restore(&[damage]);
        let before = Snapshot::take(&folder.join("log"));
        if Tables::open(&folder, LAYOUT).is_err() {
            assert!(Snapshot::take(&folder.join("log")) == before, "{damage:?}");
        }
    }
}

#[test]
fn an_old_or_missing_half_is_damage() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    let mut model = history(&folder);
    let old = ["log", "index"].map(|half| Snapshot::take(&folder.join(half)));
    let tables = Tables::open(&folder, LAYOUT).unwrap();
    (9..20).for_each(|number| round(&tables, &mut model, number).unwrap());
    drop(tables);
    let new = Snapshot::take(&folder);
    for (half, old) in ["log", "index"].into_iter().zip(old) {
        new.restore(&[]);
        old.restore(&[]);
        assert!(matches!(Tables::open(&folder, LAYOUT), Err(TablesError::Damaged(_))), "an old {half}");
        std::fs::remove_dir_all(folder.join(half)).unwrap();
        assert!(matches!(Tables::open(&folder, LAYOUT), Err(TablesError::Damaged(_))), "no {half}");
    }
}

#[test]
fn what_a_crash_leaves_is_not_damage() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    std::fs::create_dir_all(scratch.path().join("tables.new/draft/index")).unwrap();
    let model = history(&folder);
    std::fs::write(folder.join("index/0000000000000099.run"), "half of a merge").unwrap();
    for file in std::fs::read_dir(folder.join("log")).unwrap().map(|entry| entry.unwrap().path()) {
        let bytes = std::fs::read(&file).unwrap();
        std::fs::write(file, [&bytes[..], &bytes[..bytes.len().min(30)]].concat()).unwrap();
    }
    let tables = Tables::open(&folder, LAYOUT).unwrap();
    check(&tables, &model).unwrap();
    assert!(matches!(Tables::open(&folder, LAYOUT), Err(TablesError::InUse)));
}

#[test]
fn a_checkpoint_that_a_crash_cut_short_loses_nothing() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    let mut model = history(&folder);
    let before = Snapshot::take(&folder.join("log"));
    Tables::open(&folder, Layout { log_bytes: 0, ..LAYOUT }).unwrap().write(&Batch::default()).unwrap();
    // The index has taken the log's rows, and the log has not been emptied.
    before.restore(&[]);
    let tables = Tables::open(&folder, LAYOUT).unwrap();
    for number in 9..20 {
        check(&tables, &model).and_then(|()| round(&tables, &mut model, number)).unwrap();
    }
}

#[test]
fn a_batch_longer_than_a_record_is_still_all_or_nothing() {
    let scratch = scratch();
    let (folder, layout) = (scratch.path().join("tables"), Layout { log_bytes: u64::MAX, ..LAYOUT });
    let mut batch = Batch::default();
    batch.insert(0, [0], [1]);
    batch.insert(1, [0], vec![2; MAX_PAYLOAD_BYTES]);
    Tables::open(&folder, layout).unwrap().write(&batch).unwrap();
    let whole = Rows::from([((0, 0), 1), ((1, 0), 2)]);
    check(&Tables::open(&folder, layout).unwrap(), &whole).unwrap();

    let file = |extension: &str| {
        let mut files = std::fs::read_dir(folder.join("log")).unwrap().map(|entry| entry.unwrap().path());
        files.find(|path| path.extension().unwrap() == extension).unwrap()
    };
    let log = std::fs::File::options().write(true).open(file("log")).unwrap();
    log.set_len(log.metadata().unwrap().len() - 1).unwrap();
    assert!(matches!(Tables::open(&folder, layout), Err(TablesError::Damaged(_))));
    // With the note as it was before the write, the same files are what a crash would leave.
    std::fs::rename(file("owed"), folder.join(format!("log/{:020}.owed", 1))).unwrap();
    let mut model = Rows::new();
    for number in 0..2 {
        let tables = Tables::open(&folder, layout).unwrap();
        check(&tables, &model).and_then(|()| round(&tables, &mut model, number)).unwrap();
    }
}
