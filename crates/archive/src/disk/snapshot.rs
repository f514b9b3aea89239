//! A keyspace's files as they were at one moment, read with no lock.
//!
//! fjall's own reads, snapshots included, take a lock that it holds over several fsyncs whenever it adds or merges
//! files, so on a busy disk every lookup stops for tens of milliseconds. Our rows arrive only by ingestion, so a list
//! of files taken after the last one stays complete, and holding it keeps merged files from being deleted.
//!
//! This and `find_damage` use what fjall's engine exports without documenting, so that has a narrow version range.

use std::ops::RangeInclusive;

use fjall::{AbstractTree, Keyspace, Slice};
use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{BoxedIterator, InternalValue, SeqNo, Tree};

use crate::error::Result;

type Get = dyn Fn(&[u8]) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync;
type Range = dyn Fn(RangeInclusive<Vec<u8>>) -> BoxedIterator<'static> + Send + Sync;

/// Its parts are closures because the engine's types for a list of files cannot be named.
pub(super) struct Snapshot {
    get: Box<Get>,
    range: Box<Range>,
}

impl Snapshot {
    pub fn of(keyspace: &Keyspace) -> Self {
        let (files, whole) =
            (keyspace.tree.current_version(), keyspace.tree.get_version_history_lock().latest_version());
        let get = move |key: &[u8]| {
            // Runs come newest first, and we never delete a row.
            let (runs, hash) = (files.iter_levels().flat_map(|level| level.iter()), Filter::get_hash(key));
            let mut candidates = runs.filter_map(|run| run.get_for_key(key));
            candidates.find_map(|file| file.get(key, SeqNo::MAX, hash).transpose()).transpose()
        };
        let range = move |keys| -> BoxedIterator {
            Box::new(Tree::create_internal_range(whole.clone(), &keys, SeqNo::MAX, None))
        };
        Self { get: Box::new(get), range: Box::new(range) }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>> {
        Ok((self.get)(key).map_err(fjall::Error::from)?.map(|row| row.value))
    }

    /// Keys and values.
    pub fn range(
        &self,
        keys: RangeInclusive<Vec<u8>>,
    ) -> impl DoubleEndedIterator<Item = Result<(Slice, Slice)>> {
        (self.range)(keys)
            .map(|row| Ok(row.map(|row| (row.key.user_key, row.value)).map_err(fjall::Error::from)?))
    }
}
