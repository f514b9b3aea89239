//! Whatever was written to tables, and however their files then rot, they show all of it or say that they are damaged.
#![no_main]

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::LazyLock;

use tallyline_store::drill::{Damage, Snapshot};
use tallyline_store::{Batch, Layout, Tables, TablesError};

/// A checkpoint comes every few writes.
const LAYOUT: Layout = Layout { names: &["even", "odd"], log_bytes: 150 };
const KEYS: u8 = 16;

static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| tempfile::tempdir().unwrap().keep().join("tables"));

/// Keys, with their new values.
type Writes = Vec<[(u8, Option<u8>); 3]>;

fn live(writes: &Writes, model: &mut BTreeMap<u8, Option<u8>>) -> Result<(), TablesError> {
    let tables = Tables::open(&FOLDER, LAYOUT)?;
    for changes in writes.iter().take(24) {
        let mut batch = Batch::default();
        for (key, value) in changes.map(|(key, value)| (key % KEYS, value)) {
            match value {
                Some(value) => batch.insert(key % 2, [key], [value]),
                None => batch.remove(key % 2, [key]),
            }
            model.insert(key, value);
        }
        tables.write(&batch)?;
    }
    for key in 0..KEYS {
        assert_eq!(tables.get(key % 2, [key])?.map(|value| value[0]), model.get(&key).copied().flatten());
        let first = tables.first(key % 2, &[key][..]..=&[KEYS][..])?.map(|(key, value)| (key[0], value[0]));
        let mut rows = model.range(key..).filter(|(other, _)| *other % 2 == key % 2);
        assert_eq!(first, rows.find_map(|(key, value)| Some((*key, (*value)?))));
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: (Writes, Vec<Damage>, Writes)| {
    let ((before, damage, after), mut model) = (input, BTreeMap::new());
    let _may_be_gone = std::fs::remove_dir_all(&*FOLDER);
    live(&before, &mut model).unwrap();
    Snapshot::take(&FOLDER).restore(&damage);
    // With every file gone it is an empty disk, and nothing tells that from a new one.
    if FOLDER.read_dir().unwrap().next().is_none() {
        model.clear();
    }
    let outcome = live(&after, &mut model).and_then(|()| live(&Vec::new(), &mut model));
    assert!(matches!(outcome, Ok(()) | Err(TablesError::Damaged(_))), "{outcome:?}");
    assert!(outcome.is_ok() || !damage.is_empty(), "{outcome:?}");
});
