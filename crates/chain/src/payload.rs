//! The part of an entry that rebuilds the validator's table. A start reads only this, which is a fifth of the bytes.

use bytes::Bytes;
use serde::Deserialize;
use tallyline_protocol::wire;

use crate::{Cast, Entry, Error};

/// How a payload begins. A payload of format 1 began with its number of stamps, which was never as high as these bytes would say.
pub(crate) const FORMAT_TAG: [u8; 2] = [0xff, 0x7f];

/// An entry's payload.
#[derive(Deserialize)]
pub struct Payload<'a> {
    /// For each stamp, what it adds to the table.
    pub casts: Vec<Vec<Cast>>,
    /// The checkpoint's share.
    pub slices: &'a [u8],
}

impl<'a> Payload<'a> {
    /// `casts` has each stamp's, encoded. `slices` is told how many bytes those took.
    pub fn encode(casts: &[Bytes], slices: impl FnOnce(usize) -> Vec<u8>) -> Bytes {
        let count = wire::encode(&casts.len());
        let slices = slices(count.len() + casts.iter().map(Bytes::len).sum::<usize>());
        let length = wire::encode(&slices.len());
        let parts = [&FORMAT_TAG[..], &count].into_iter().chain(casts.iter().map(|casts| &casts[..]));
        parts.chain([&length[..], &slices]).collect::<Vec<_>>().concat().into()
    }

    /// The lines of format 1 are closed, so its entries add nothing to the table.
    pub fn decode(entry: &'a Entry) -> Result<Self, Error> {
        let payload = match entry.payload.strip_prefix(&FORMAT_TAG) {
            Some(payload) => wire::decode(payload).ok(),
            None => Some(Self { casts: vec![Vec::new(); entry.head.stamps.len()], slices: &[] }),
        };
        payload.filter(|it| it.casts.len() == entry.head.stamps.len()).ok_or(Error::Foreign(entry.sequence()))
    }
}

/// Whether the table was still empty after this entry, because it is the first of its log or is of format 1.
pub fn precedes_every_vote(entry: &Entry) -> bool {
    !entry.payload.starts_with(&FORMAT_TAG)
}
