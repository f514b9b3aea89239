//! Tables against a model, and after every kind of damage.

use std::collections::BTreeMap;
use std::path::Path;

use proptest::prelude::*;
use tallyline_store::drill::{Snapshot, scratch};
use tallyline_store::{
    Batch, Layout, MAX_PAYLOAD_BYTES, Tables, TablesError, find_damage, make_room_to_ingest,
};

/// A checkpoint comes every few writes.
const LAYOUT: Layout = Layout { names: &["left", "right"], cache_bytes: 1 << 20, log_bytes: 200 };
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
    // Of fjall's own keyspace and the second table, whose files are like the first's, only a sample.
    let is_sampled = |path: &Path| path.starts_with("keyspaces") && !path.starts_with("keyspaces/1");
    let sample = files.flips(is_sampled).into_iter().step_by(23);
    for damage in files.flips(|path| !is_sampled(path)).into_iter().chain(sample).chain(files.losses()) {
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

/// A till's numbers cannot be had again, so whatever is left of them must stay for whoever can mend it.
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
fn a_folder_in_the_earlier_layout_is_told_from_a_damaged_one_and_left_alone() {
    let scratch = scratch();
    let (earlier, damaged) = (scratch.path().join("earlier"), scratch.path().join("damaged"));
    let database = fjall::Database::builder(&earlier).worker_threads(1).open().unwrap();
    database.keyspace("left", Default::default).unwrap().insert([0], [1]).unwrap();
    drop(database);
    history(&damaged);
    std::fs::remove_dir_all(damaged.join("log")).unwrap();
    std::fs::write(damaged.join("0.jnl"), [1]).unwrap();

    let before = Snapshot::take(scratch.path());
    let refusals = [earlier, damaged].map(|folder| Tables::open(&folder, LAYOUT).err().unwrap());
    assert!(Snapshot::take(scratch.path()) == before);
    assert!(matches!(refusals, [TablesError::EarlierLayout, TablesError::Damaged(_)]), "{refusals:?}");
}

#[test]
fn what_a_crash_leaves_is_not_damage() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    std::fs::create_dir_all(scratch.path().join("tables.new/draft/keyspaces/1")).unwrap();
    let model = history(&folder);
    std::fs::write(folder.join("keyspaces/1/tables/99"), "half of a merge").unwrap();
    for file in std::fs::read_dir(folder.join("log")).unwrap().map(|entry| entry.unwrap().path()) {
        let bytes = std::fs::read(&file).unwrap();
        std::fs::write(file, [&bytes[..], &bytes[..bytes.len().min(30)]].concat()).unwrap();
    }
    assert_eq!(find_damage(&folder).unwrap(), None);
    let tables = Tables::open(&folder, LAYOUT).unwrap();
    check(&tables, &model).unwrap();
    assert!(matches!(Tables::open(&folder, LAYOUT), Err(TablesError::InUse)));
}

#[test]
fn a_checkpoint_that_a_crash_cut_short_loses_nothing() {
    let scratch = scratch();
    let folder = scratch.path().join("tables");
    let mut model = history(&folder);
    let before = ["log", "keyspaces/2"].map(|part| Snapshot::take(&folder.join(part)));
    Tables::open(&folder, Layout { log_bytes: 0, ..LAYOUT }).unwrap().write(&Batch::default()).unwrap();
    // The first table has taken the log's rows, and the second has not.
    before.iter().for_each(|part| part.restore(&[]));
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

/// With no worker, as when it is starved or the process keeps dying before a merge ends.
#[test]
fn ingestion_that_outruns_merging_spoils_a_keyspace_unless_room_is_made() {
    for makes_room in [true, false] {
        let scratch = scratch();
        let open = || {
            let database = fjall::Database::builder(scratch.path()).worker_threads_unchecked(0).open()?;
            database.keyspace("sums", Default::default).map(|sums| (sums, database))
        };
        let (sums, database) = open().unwrap();
        for sum in 0..300u16 {
            if makes_room {
                make_room_to_ingest(&database, &sums).unwrap();
            }
            let mut ingestion = sums.start_ingestion().unwrap();
            ingestion.write("account", sum.to_le_bytes()).and_then(|()| ingestion.finish()).unwrap();
        }
        drop((sums, database));
        assert_eq!(find_damage(scratch.path()).unwrap().is_none(), makes_room);
        if makes_room {
            assert_eq!(open().unwrap().0.get("account").unwrap().unwrap(), 299u16.to_le_bytes());
        }
    }
}

/// Why its journal is not used. If this fails, fjall has begun to check it.
#[test]
fn fjall_alone_lets_an_old_row_hide_a_new_one() {
    let scratch = scratch();
    let open = || {
        let database = fjall::Database::builder(scratch.path()).worker_threads(1).open().unwrap();
        (database.keyspace("sums", Default::default).unwrap(), database)
    };
    let (sums, database) = open();
    ["old", "new"].into_iter().for_each(|sum| sums.insert("account", sum).unwrap());
    drop((sums, database));
    let journal = std::fs::File::options().write(true).open(scratch.path().join("0.jnl")).unwrap();
    // After the first batch's tag and its count of rows comes its number.
    std::os::unix::fs::FileExt::write_all_at(&journal, &[1], 6).unwrap();
    assert_eq!(find_damage(scratch.path()).unwrap(), Some(scratch.path().join("0.jnl")));
    assert_eq!(open().0.get("account").unwrap().unwrap(), "old");
}
