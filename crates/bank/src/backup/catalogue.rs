//! What one backup consists of, and how the bank knows that it wrote it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyline_cold::{Catalogues, ColdFile, ColdStore, Files, Hash};
use tallyline_protocol::{BankIndex, NetworkId, SecretKey};
use tallyline_service::Shutdown;

use crate::Config;
use crate::disk::Place;

/// The files of one backup, by folder.
#[derive(Default, Serialize, Deserialize)]
pub struct Catalogue {
    /// Where its journal ends. The books and the statements show no more than that.
    pub end: Place,
    /// The copies in `mirror` and in `orders`. They share their pieces, unless one of them is damaged.
    pub journal: [Files; 2],
    pub books: Files,
    pub statements: Files,
}

impl Catalogue {
    pub fn files(&self) -> impl Iterator<Item = &ColdFile> {
        self.journal.iter().chain([&self.books, &self.statements]).flat_map(Files::values)
    }

    pub fn hashes(&self) -> BTreeSet<Hash> {
        self.files().flat_map(ColdFile::hashes).copied().collect()
    }

    /// Whether its journal, as stored, has every byte of an older backup's. A journal only grows, so a byte that differs has rotted or
    /// been repaired, and the older backup may have the only whole copy of its record.
    pub fn has_journal_of(&self, older: &Self, store: &ColdStore) -> bool {
        let files = BTreeSet::from_iter(older.journal.iter().flat_map(Files::keys));
        files.into_iter().all(|name| {
            let (mut old, new) = (older.copies_of(name).into_iter(), self.copies_of(name));
            old.all(|old| new.iter().any(|new| store.begins_with(new, old).unwrap_or(false)))
        })
    }

    /// The different copies of one of the journal's files.
    fn copies_of(&self, name: &str) -> Vec<&ColdFile> {
        let mut copies = Vec::from_iter(self.journal.iter().filter_map(|files| files.get(name)));
        copies.dedup();
        copies
    }
}

/// `None` if the bank keeps no backups. Only its present key vouches for one, since an earlier key may have been stolen.
pub fn backups_of(
    config: &Config,
    (network, bank): (NetworkId, BankIndex),
    key: &SecretKey,
    stop: &Shutdown,
) -> Option<Catalogues> {
    let store =
        ColdStore::new(config.backup.clone()?, format!("{network}-{bank}")).until(super::stop_at(stop));
    Some(Catalogues::new(store, &key.seed(), "tl/backup/1"))
}
