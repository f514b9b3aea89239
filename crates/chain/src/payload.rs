//! The part of an entry that rebuilds the validator's table. A start reads only this, which is a fifth of the bytes.

use bytes::Bytes;
use tallyline_protocol::{BankIndex, Bucket, PublicKey, wire};

use crate::{Cast, Entry, Error};

/// How a payload begins. A payload of format 1 began with its number of stamps, which was never as high as these bytes would say.
pub(crate) const FORMAT_TAG: [u8; 2] = [0xff, 0x7f];

/// An entry's payload.
#[derive(Default)]
pub struct Payload<'a> {
    /// For each stamp, what it adds to the table.
    pub casts: Vec<Vec<Cast>>,
    /// The checkpoint's share.
    pub slices: &'a [u8],
    /// The link keys of the archives for which a start need not wait.
    pub excused: Vec<PublicKey>,
    /// The buckets of some banks' outflow. These two lists come last, and take no bytes at all while they are empty to the end.
    pub buckets: Vec<(BankIndex, Bucket)>,
}

impl<'a> Payload<'a> {
    /// `casts` has each stamp's, encoded. `checkpoint` is told how many bytes those took, and gives the slices and the buckets.
    pub fn encode(
        casts: &[Bytes],
        excused: &[PublicKey],
        checkpoint: impl FnOnce(usize) -> (Vec<u8>, Vec<(BankIndex, Bucket)>),
    ) -> Bytes {
        let count = wire::encode(&casts.len());
        let (slices, buckets) = checkpoint(count.len() + casts.iter().map(Bytes::len).sum::<usize>());
        let length = wire::encode(&slices.len());
        let lists = match (excused, &buckets[..]) {
            ([], []) => Bytes::new(),
            (_, []) => wire::encode(excused),
            both => wire::encode(&both),
        };
        let parts = [&FORMAT_TAG[..], &count].into_iter().chain(casts.iter().map(|casts| &casts[..]));
        parts.chain([&length[..], &slices, &lists]).collect::<Vec<_>>().concat().into()
    }

    /// The lines of format 1 are closed, so its entries add nothing to the table.
    pub fn decode(entry: &'a Entry) -> Result<Self, Error> {
        let payload = match entry.payload.strip_prefix(&FORMAT_TAG) {
            Some(payload) => Self::from_bytes(payload),
            None => Some(Self { casts: vec![Vec::new(); entry.head.stamps.len()], ..Self::default() }),
        };
        payload.filter(|it| it.casts.len() == entry.head.stamps.len()).ok_or(Error::Foreign(entry.sequence()))
    }

    fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        let ((casts, slices), rest) = postcard::take_from_bytes(bytes).ok()?;
        let (excused, rest) =
            if rest.is_empty() { (Vec::new(), rest) } else { postcard::take_from_bytes(rest).ok()? };
        let buckets = if rest.is_empty() { Vec::new() } else { wire::decode(rest).ok()? };
        Some(Self { casts, slices, excused, buckets })
    }
}

/// Whether the table was still empty after this entry, because it is the first of its log or is of format 1.
pub fn precedes_every_vote(entry: &Entry) -> bool {
    !entry.payload.starts_with(&FORMAT_TAG)
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::ValidatorIndex;

    use super::*;

    #[test]
    fn a_payload_that_excuses_nobody_has_the_bytes_that_earlier_releases_wrote() {
        let earlier = [0xff, 0x7f, 0, 2, 8, 9];
        assert_eq!(Payload::encode(&[], &[], |_| (vec![8, 9], Vec::new())), earlier[..]);
        let entry = Entry { payload: earlier.to_vec().into(), ..Entry::genesis(ValidatorIndex(0)) };
        let Payload { slices, excused, .. } = Payload::decode(&entry).unwrap();
        assert_eq!((slices, excused), (&[8, 9][..], Vec::new()));
    }

    #[test]
    fn a_payload_without_buckets_has_the_bytes_that_earlier_releases_wrote() {
        let (excused, earlier) = ([PublicKey([7; 32])], [&[0xff, 0x7f, 0, 0, 1][..], &[7; 32]].concat());
        assert_eq!(Payload::encode(&[], &excused, |_| Default::default()), earlier);
        for (excused, banks) in [(&excused[..], 0), (&excused, 2), (&[], 2)] {
            let buckets = vec![(BankIndex(3), Bucket::default()); banks];
            let payload = Payload::encode(&[], excused, |_| (Vec::new(), buckets.clone()));
            let entry = Entry { payload, ..Entry::genesis(ValidatorIndex(0)) };
            let read = Payload::decode(&entry).unwrap();
            assert_eq!((&read.excused[..], read.buckets), (excused, buckets));
        }
    }
}
