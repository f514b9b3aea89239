//! What one backup consists of, and how the bank knows that it wrote it.

use std::collections::BTreeSet;
use std::io;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tallyline_cold::{ColdFile, ColdStore, Files, Hash, Object, PIECES};
use tallyline_protocol::{BankIndex, NetworkId, SecretKey, wire};

use crate::Config;
use crate::disk::Place;

const CATALOGUES: &str = "catalogues";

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

/// One bank's backups.
pub struct Backups {
    pub store: ColdStore,
    mac: Hmac<Sha256>,
}

impl Catalogue {
    pub fn files(&self) -> impl Iterator<Item = &ColdFile> {
        self.journal.iter().chain([&self.books, &self.statements]).flat_map(Files::values)
    }

    pub fn hashes(&self) -> impl Iterator<Item = &Hash> {
        self.files().flat_map(ColdFile::hashes)
    }
}

impl Backups {
    /// `None` if the bank keeps none. Only its present key vouches for one, since an earlier key may have been stolen.
    pub fn of(config: &Config, (network, bank): (NetworkId, BankIndex), key: &SecretKey) -> Option<Self> {
        let prefix = format!("{network}-{bank}");
        let mac = Hmac::<Sha256>::new_from_slice(&key.seed()).expect("a key may have any length");
        let mac = mac.chain_update(format!("tl/backup/1/{prefix}/"));
        Some(Self { store: ColdStore::new(config.backup.clone()?, prefix), mac })
    }

    /// The catalogues, oldest first.
    pub fn list(&self) -> io::Result<Vec<Object>> {
        let mut all = self.store.list(CATALOGUES)?;
        all.retain(|it| it.name.parse().is_ok_and(|number| name_of(number) == it.name));
        Ok(all)
    }

    /// The pieces that the store says that it has.
    pub fn pieces(&self) -> io::Result<BTreeSet<Hash>> {
        Ok(self.store.list(PIECES)?.iter().filter_map(|it| Hash::parse(&it.name)).collect())
    }

    /// A catalogue, unless it is damaged or another key wrote it.
    pub fn read(&self, object: &Object) -> io::Result<Option<Catalogue>> {
        let bytes = self.store.get(&format!("{CATALOGUES}/{}", object.name))?;
        let whole = bytes.split_first_chunk::<32>();
        let whole =
            whole.filter(|(tag, rest)| self.mac.clone().chain_update(rest).verify_slice(*tag).is_ok());
        Ok(whole.and_then(|(_, rest)| wire::decode(rest).ok()))
    }

    /// Adds a catalogue, whose pieces must have been stored, and returns its number.
    pub fn add(&self, catalogue: &Catalogue) -> io::Result<u64> {
        let number = self
            .list()?
            .pop()
            .and_then(|it| it.name.parse::<u64>().ok())
            .map_or(0, |it| it.saturating_add(1));
        let bytes = wire::encode(catalogue);
        let tag = self.mac.clone().chain_update(&bytes).finalize().into_bytes();
        self.store
            .put(&format!("{CATALOGUES}/{}", name_of(number)), [&tag[..], &bytes].concat())
            .map(|()| number)
    }

    /// Removes all but the newest so many catalogues, and the pieces that only the others named. A piece that was written since the
    /// oldest of them stays, since another process of the bank may be about to name it.
    pub fn keep_newest(&self, count: usize, own: &Catalogue) -> io::Result<()> {
        let all = self.list()?;
        let Some((old, kept)) = all.len().checked_sub(count).map(|at| all.split_at(at)) else {
            return Ok(());
        };
        let mut named = BTreeSet::from_iter(own.hashes().copied());
        for object in kept {
            named.extend(self.read(object)?.iter().flat_map(Catalogue::hashes));
        }
        old.iter().try_for_each(|it| self.store.delete(&format!("{CATALOGUES}/{}", it.name)))?;
        let is_spare = |it: &&Object| {
            it.written_at < kept[0].written_at
                && Hash::parse(&it.name).is_some_and(|hash| !named.contains(&hash))
        };
        self.store
            .list(PIECES)?
            .iter()
            .filter(is_spare)
            .try_for_each(|it| self.store.delete(&format!("{PIECES}/{}", it.name)))
    }
}

fn name_of(number: u64) -> String {
    format!("{number:020}")
}
