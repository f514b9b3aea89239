//! A layer: one file of sorted rows, which never changes. `grenad` writes and searches it, through checked pages.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use grenad::{Reader, ReaderCursor, Writer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::pages::{Extent, PageReader, PageWriter};
use crate::disk::Disk;

const BLOCK_BYTES: usize = 2048;
/// With these, no block of the search tree is large until a layer has ten billion rows.
const INDEX_LEVELS: u8 = 4;

pub(super) type Cursor = ReaderCursor<PageReader>;
pub(super) type Found = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// What the manifest says of a layer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Listing {
    pub extent: Extent,
    /// Its lowest key and its highest. Most tables have keys that lead with a time, so most layers need not be read.
    keys: RangeInclusive<Vec<u8>>,
}

pub(super) struct Layer {
    pub listing: Listing,
    reader: Reader<PageReader>,
    /// Cursors that are not in use. Each holds the top of the search tree, so that the next lookup need not read it.
    idle: Mutex<Vec<Cursor>>,
}

/// Writes a layer. If it is dropped unfinished, so is the file.
pub(super) struct LayerWriter<'a> {
    writer: Writer<PageWriter>,
    keys: Option<(Vec<u8>, Vec<u8>)>,
    stored: Vec<u8>,
    unfinished: Unfinished<'a>,
}

struct Unfinished<'a>(&'a dyn Disk, Option<String>);

/// A removed row is stored as no bytes, and any other as a byte and then its value.
pub(super) fn value_of(stored: &[u8]) -> Option<&[u8]> {
    stored.get(1..)
}

impl Layer {
    pub fn open(disk: &dyn Disk, listing: Listing) -> Result<Arc<Self>> {
        Self::new(PageReader::open(disk, listing.extent)?, listing.keys)
    }

    pub fn name(&self) -> String {
        self.listing.extent.name()
    }

    /// `None` if the layer says nothing of this key, and `Some(None)` if it says that the row was removed.
    pub fn get(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>> {
        if !self.may_have(&(key..=key)) {
            return Ok(None);
        }
        let idle = self.idle.lock().pop();
        let mut cursor = idle.map_or_else(|| self.cursor(), Ok)?;
        let found = cursor.move_on_key_equal_to(key)?.map(|(_, stored)| value_of(stored).map(Vec::from));
        self.idle.lock().push(cursor);
        Ok(found)
    }

    /// Adds to `found` what follows `prefix` in each key that starts with it.
    pub fn endings(&self, prefix: &[u8], found: &mut Vec<Vec<u8>>) -> Result<()> {
        let idle = self.idle.lock().pop();
        let mut cursor = idle.map_or_else(|| self.cursor(), Ok)?;
        let mut row = cursor.move_on_key_greater_than_or_equal_to(prefix)?;
        while let Some(ending) = row.and_then(|(key, _)| key.strip_prefix(prefix)) {
            // Step by searching for the next key, so that the cursor is only ever used for searches, as by its other users.
            let after = [prefix, ending, &[0]].concat();
            found.push(ending.to_vec());
            row = cursor.move_on_key_greater_than_or_equal_to(after)?;
        }
        self.idle.lock().push(cursor);
        Ok(())
    }

    /// Adds to `found` the rows of a range whose keys it lacks, each with its value unless it was removed. It stops and returns false
    /// once `found` would have more than `most`.
    pub fn few(&self, keys: &RangeInclusive<&[u8]>, most: usize, found: &mut Found) -> Result<bool> {
        if !self.may_have(keys) {
            return Ok(true);
        }
        let idle = self.idle.lock().pop();
        let mut cursor = idle.map_or_else(|| self.cursor(), Ok)?;
        let mut row = cursor.move_on_key_greater_than_or_equal_to(keys.start())?;
        while let Some((key, stored)) = row.filter(|(key, _)| keys.contains(key) && found.len() <= most) {
            let after = [key, &[0]].concat();
            found.entry(key.to_vec()).or_insert_with(|| value_of(stored).map(Vec::from));
            row = cursor.move_on_key_greater_than_or_equal_to(after)?;
        }
        self.idle.lock().push(cursor);
        Ok(found.len() <= most)
    }

    pub fn may_have(&self, keys: &RangeInclusive<&[u8]>) -> bool {
        self.listing.keys.start()[..] <= **keys.end() && **keys.start() <= self.listing.keys.end()[..]
    }

    /// For reading a few rows.
    pub fn cursor(&self) -> Result<Cursor> {
        Ok(self.reader.clone().into_cursor()?)
    }

    /// For reading all of them.
    pub fn stream(&self) -> Result<Cursor> {
        Ok(Reader::new(self.reader.get_ref().streaming())?.into_cursor()?)
    }

    fn new(pages: PageReader, keys: RangeInclusive<Vec<u8>>) -> Result<Arc<Self>> {
        let listing = Listing { extent: pages.extent(), keys };
        Ok(Arc::new(Self { listing, reader: Reader::new(pages)?, idle: Mutex::default() }))
    }
}

impl<'a> LayerWriter<'a> {
    pub fn create(disk: &'a dyn Disk) -> Result<Self> {
        let pages = PageWriter::create(disk)?;
        let unfinished = Unfinished(disk, Some(pages.name()));
        let writer = Writer::builder().block_size(BLOCK_BYTES).index_levels(INDEX_LEVELS).build(pages);
        Ok(Self { writer, keys: None, stored: Vec::new(), unfinished })
    }

    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        match &mut self.keys {
            Some((_, last)) => {
                assert!(last[..] < *key, "the keys of a layer ascend");
                key.clone_into(last);
            }
            None => self.keys = Some((key.to_vec(), key.to_vec())),
        }
        self.stored.clear();
        if let Some(value) = value {
            self.stored.push(0);
            self.stored.extend_from_slice(value);
        }
        Ok(self.writer.insert(key, &self.stored)?)
    }

    /// `None` if it has no rows.
    pub fn finish(mut self) -> Result<Option<Arc<Layer>>> {
        let Some((first, last)) = self.keys else { return Ok(None) };
        let layer = Layer::new(self.writer.into_inner()?.finish()?, first..=last)?;
        self.unfinished.1 = None;
        Ok(Some(layer))
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        let _else_removed_at_the_next_start = self.1.as_ref().map(|name| self.0.remove(name));
    }
}
