//! Numbered lists of stored files, which their owner can tell that it wrote.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::Sha256;

use crate::objects::WHOLE;
use crate::{ColdStore, Hash, Object, PIECES};

pub(crate) const CATALOGUES: &str = "catalogues";
/// The folder of the catalogues that name something which no newer one has. Only the operator removes those.
const EARLIER: &str = "earlier";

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

    /// A catalogue, unless it cannot be used or another key wrote it.
    pub fn read<T: DeserializeOwned>(&self, object: &Object) -> io::Result<Option<T>> {
        self.read_sealed(&path_of(object))
    }

    fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Option<T> {
        let (tag, rest) = bytes.split_first_chunk::<32>()?;
        self.mac.clone().chain_update(rest).verify_slice(tag).ok()?;
        postcard::from_bytes(rest).ok()
    }

    /// Adds a catalogue, whose pieces must have been stored.
    pub fn add(&self, catalogue: &impl Serialize) -> io::Result<()> {
        let last = self.list()?.pop().and_then(|it| it.name.parse::<u64>().ok());
        let name = name_of(last.map_or(0, |it| it.saturating_add(1)));
        self.put_sealed(&format!("{CATALOGUES}/{name}"), catalogue)
    }

    /// Stores anything else under the owner's key. Nothing here ever removes it.
    pub fn put_sealed(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
        let tag = self.mac.clone().chain_update(&bytes).finalize().into_bytes();
        self.put(name, [&tag[..], &bytes].concat().into())
    }

    /// Something that the owner has [sealed](Self::put_sealed), though perhaps under another name.
    pub fn read_sealed<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        Ok(self.store.read(name, WHOLE)?.and_then(|bytes| self.decode(&bytes)))
    }

    /// Copies a catalogue to the folder `earlier`.
    pub fn set_aside(&self, object: &Object) -> io::Result<()> {
        self.put(&format!("{EARLIER}/{}", object.name), self.store.get(&path_of(object))?)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.store.put(name, bytes.clone())?;
        let is_there = self.store.get(name)? == bytes;
        is_there.then_some(()).ok_or_else(|| io::Error::other(format!("{name} does not read back")))
    }

    /// Removes the catalogues before the newest so many that read back, but sets aside any that the newest does not `supersede`.
    /// Then it removes the pieces that are neither `named` nor in a catalogue. A piece that was written since the oldest of the kept
    /// ones stays, since another process of the owner may be about to name it.
    pub fn keep_newest<T: DeserializeOwned>(
        &self,
        count: usize,
        mut named: BTreeSet<Hash>,
        pieces_of: impl Fn(&T) -> BTreeSet<Hash>,
        supersedes: impl Fn(&T) -> bool,
    ) -> io::Result<()> {
        let (mut kept, mut knows_all) = (Vec::new(), true);
        for object in self.list()?.iter().rev() {
            // One that gives no bytes may give them later, so it stays. One with wrong bytes is of no use to anybody.
            let Some(bytes) = self.store.read(&path_of(object), WHOLE)? else {
                knows_all &= kept.len() == count;
                continue;
            };
            let catalogue = self.decode(&bytes);
            if kept.len() < count {
                named.extend(catalogue.iter().flat_map(&pieces_of));
                kept.extend(catalogue.map(|_| object.written_at));
                continue;
            }
            if catalogue.is_some_and(|it| !supersedes(&it)) {
                tracing::warn!(
                    object.name,
                    "a catalogue has what no newer one has, and is kept in `earlier`"
                );
                self.set_aside(object)?;
            }
            self.store.delete(&path_of(object))?;
        }
        let Some(&oldest) = kept.last().filter(|_| knows_all && kept.len() == count) else { return Ok(()) };
        for object in self.store.list(EARLIER)? {
            let bytes = self.store.get(&format!("{EARLIER}/{}", object.name))?;
            named.extend(self.decode(&bytes).iter().flat_map(&pieces_of));
        }
        let is_spare = |it: &&Object| {
            it.written_at < oldest && Hash::parse(&it.name).is_some_and(|hash| !named.contains(&hash))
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
