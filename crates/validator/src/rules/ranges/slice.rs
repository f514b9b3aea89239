//! A shard as the log holds it: its buckets just as they are in memory, so that saving and loading are little more
//! than copying.
//!
//! The table trusts its own bytes, so loading checks all that it relies on, even though the log's checksums have
//! vouched for them. Nothing is allocated beyond a small multiple of the input.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tallyline_protocol::{Offset, Range, wire};

use super::shard::Shard;
use super::{AccountKey, shard_of};

/// Slices start with this. In the earlier form they started with their number, which was never zero.
const PACKED_FORM: u8 = 0;

/// A shard that has been read back from the log, and is ready to join the table. Making one needs no table.
pub(in crate::rules) struct Slice {
    pub(in crate::rules) number: usize,
    /// Whether its accounts all belong in that shard, as they do unless another version sharded differently.
    pub(in crate::rules) is_in_place: bool,
    /// Whether it is also known to have all of them. The earlier form does not say how many shards there were.
    pub(super) is_whole: bool,
    pub(super) shard: Shard,
}

/// A shard's form in the log, after its number and the number of shards.
#[derive(Serialize, Deserialize)]
pub(super) struct Saved<'a> {
    #[serde(borrow)]
    pub(super) buckets: Vec<Raw<'a>>,
    /// The accounts with too many ranges for a bucket, each packed in one piece.
    pub(super) paged: Vec<(AccountKey, Bytes)>,
}

/// Bytes that are written and read whole, and not one at a time.
#[derive(Deserialize)]
pub(super) struct Raw<'a>(pub(super) &'a [u8]);

/// The form that earlier versions wrote. It is only read.
#[derive(Deserialize)]
struct Unpacked {
    /// Everything below an offset, and perhaps one range above it.
    compact: Vec<(AccountKey, Offset, Range)>,
    scattered: Vec<(AccountKey, Vec<Range>)>,
}

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(self.0)
    }
}

impl Slice {
    /// Appends slices that [`super::Ranges::save_shard`] made to an entry's payload.
    pub(in crate::rules) fn append_all(slices: &[Bytes], payload: &mut Vec<u8>) {
        if !slices.is_empty() {
            payload.extend_from_slice(&wire::encode(&(PACKED_FORM, slices.len())));
            slices.iter().for_each(|slice| payload.extend_from_slice(slice));
        }
    }

    /// An entry's slices. `None` unless they are well formed, and of a table with so many `shards`.
    pub(in crate::rules) fn decode_all(bytes: &[u8], shards: usize) -> Option<Vec<Self>> {
        match bytes {
            [] => Some(Vec::new()),
            [PACKED_FORM, rest @ ..] => {
                let load = |(number, of, saved): (u16, usize, Saved)| {
                    let slice = Self::new(number, shards, Shard::load(&saved)?)?;
                    Some(Self { is_whole: slice.is_in_place && of == shards, ..slice })
                };
                wire::decode::<Vec<_>>(rest).ok()?.into_iter().map(load).collect()
            }
            _ => {
                let load = |(number, saved): (u16, Unpacked)| Self::new(number, shards, saved.pack());
                wire::decode::<Vec<_>>(bytes).ok()?.into_iter().map(load).collect()
            }
        }
    }

    fn new(number: u16, shards: usize, shard: Shard) -> Option<Self> {
        let number = usize::from(number);
        let is_in_place = shard.keys().all(|key| shard_of(key, shards) == number);
        (number < shards).then_some(Self { number, is_in_place, is_whole: false, shard })
    }
}

impl Unpacked {
    fn pack(&self) -> Shard {
        let mut shard = Shard::with_room_for(self.compact.len() + self.scattered.len());
        self.compact.iter().for_each(|&(key, solid, island)| shard.add(key, &[Range::below(solid), island]));
        self.scattered.iter().for_each(|(key, ranges)| shard.add(*key, ranges));
        shard
    }
}
