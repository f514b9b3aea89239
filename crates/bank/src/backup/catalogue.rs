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
