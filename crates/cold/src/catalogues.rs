//! Numbered lists of stored files, which their owner can tell that it wrote.

use std::collections::BTreeSet;
use std::io;

use hmac::{Hmac, KeyInit, Mac};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::Sha256;

use crate::{ColdStore, Hash, Object, PIECES};

const CATALOGUES: &str = "catalogues";

/// One owner's catalogues.
pub struct Catalogues {
    /// It also has the pieces that are [swept](Self::keep_newest) with them.
    pub store: ColdStore,
    mac: Hmac<Sha256>,
}

impl Catalogues {
    /// `purpose` keeps them apart from anything else that the `secret` vouches for.
    pub fn new(store: ColdStore, secret: &[u8], purpose: &str) -> Self {
        let mac = Hmac::<Sha256>::new_from_slice(secret).expect("a key may have any length");
        Self { mac: mac.chain_update(format!("{purpose}/{}/", store.prefix)), store }
    }

    /// The catalogues, oldest first.
    pub fn list(&self) -> io::Result<Vec<Object>> {
        let mut all = self.store.list(CATALOGUES)?;
        all.retain(|it| it.name.parse().is_ok_and(|number| name_of(number) == it.name));
        Ok(all)
    }

    /// A catalogue, unless it is damaged or another key wrote it.
    pub fn read<T: DeserializeOwned>(&self, object: &Object) -> io::Result<Option<T>> {
        let bytes = self.store.get(&path_of(object))?;
        let whole = bytes.split_first_chunk::<32>();
        let whole =
            whole.filter(|(tag, rest)| self.mac.clone().chain_update(rest).verify_slice(*tag).is_ok());
        Ok(whole.and_then(|(_, rest)| postcard::from_bytes(rest).ok()))
    }

    /// Adds a catalogue, whose pieces must have been stored.
    pub fn add(&self, catalogue: &impl Serialize) -> io::Result<()> {
        let last = self.list()?.pop().and_then(|it| it.name.parse::<u64>().ok());
        let name = name_of(last.map_or(0, |it| it.saturating_add(1)));
        let bytes = postcard::to_stdvec(catalogue).map_err(io::Error::other)?;
        let tag = self.mac.clone().chain_update(&bytes).finalize().into_bytes();
        self.store.put(&format!("{CATALOGUES}/{name}"), [&tag[..], &bytes].concat())
    }

    /// Copies a catalogue to the folder `earlier`, from which nothing is removed.
    pub fn set_aside(&self, object: &Object) -> io::Result<()> {
        self.store.put(&format!("earlier/{}", object.name), self.store.get(&path_of(object))?)
    }

    /// Removes all but the newest so many catalogues, and the pieces that are neither `named` nor in those. A piece that was written
    /// since the oldest of them stays, since another process of the owner may be about to name it.
    pub fn keep_newest<T: DeserializeOwned>(
        &self,
        count: usize,
        mut named: BTreeSet<Hash>,
        pieces_of: impl Fn(&T) -> BTreeSet<Hash>,
    ) -> io::Result<()> {
        let all = self.list()?;
        let Some((old, kept)) = all.len().checked_sub(count).map(|at| all.split_at(at)) else {
            return Ok(());
        };
        for object in kept {
            named.extend(self.read(object)?.iter().flat_map(&pieces_of));
        }
        old.iter().try_for_each(|it| self.store.delete(&path_of(it)))?;
        let is_spare = |it: &&Object| {
            it.written_at < kept[0].written_at
                && Hash::parse(&it.name).is_some_and(|hash| !named.contains(&hash))
        };
        let pieces = self.store.list(PIECES)?;
        pieces.iter().filter(is_spare).try_for_each(|it| self.store.delete(&format!("{PIECES}/{}", it.name)))
    }
}

fn name_of(number: u64) -> String {
    format!("{number:020}")
}

fn path_of(catalogue: &Object) -> String {
    format!("{CATALOGUES}/{}", catalogue.name)
}
