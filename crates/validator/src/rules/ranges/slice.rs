//! A shard as the log holds it: its rows just as they are in memory, so that saving and loading are little more
//! than copying.
//!
//! The table trusts its own bytes, so loading checks all that it relies on, even though the log's checksums have
//! vouched for them. Nothing is allocated beyond a small multiple of the input.

use bytes::Bytes;
use tallyline_protocol::wire;

use super::shard::{Saved, Shard};
use super::shard_of;

/// A shard that has been read back from the log, and is ready to join the table. Making one needs no table.
pub(in crate::rules) struct Slice {
    pub(in crate::rules) number: usize,
    pub(super) shard: Shard,
}

impl Slice {
    /// Joins slices that [`super::Ranges::save_shard`] made, for one entry.
    pub(in crate::rules) fn join(slices: &[Bytes]) -> Vec<u8> {
        if slices.is_empty() {
            Vec::new()
        } else {
            [&[wire::encode(&slices.len())], slices].concat().concat()
        }
    }

    /// An entry's slices. `None` unless they are well formed, and of a table with so many `shards`.
    pub(in crate::rules) fn decode_all(bytes: &[u8], shards: usize) -> Option<Vec<Self>> {
        let load = |(number, of, saved): (usize, usize, Saved)| {
            let shard = Shard::load(&saved).filter(|_| of == shards && number < shards)?;
            let is_in_place = shard.keys().all(|key| shard_of(key, shards) == number);
            is_in_place.then_some(Self { number, shard })
        };
        let saved = if bytes.is_empty() { Vec::new() } else { wire::decode(bytes).ok()? };
        saved.into_iter().map(load).collect()
    }
}
