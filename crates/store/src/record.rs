//! A record's bytes: a header, the head, the payload, the attachment.
//!
//! The header's checksum covers the log's epoch and salt, the record's number and the previous header's checksum.
//! So bytes left over from another epoch, another position or a dropped tail do not pass for a record.

use bytes::{Buf, BufMut, Bytes};

use crate::name::SegmentId;
use crate::{Error, Result};

/// The largest head.
pub const MAX_HEAD_BYTES: usize = 32 << 20;
/// The largest payload, and the largest attachment.
pub const MAX_PAYLOAD_BYTES: usize = 64 << 20;

pub(crate) const HEADER_BYTES: usize = 48;

/// One record of a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The small part, which can be read alone.
    pub head: Bytes,
    /// The large part: the appended pieces, joined.
    pub payload: Bytes,
}

/// The length and checksum of one part of a record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    pub len: usize,
    checksum: u32,
}

impl Part {
    fn of(pieces: &[&[u8]]) -> Self {
        let mut hasher = crc32fast::Hasher::new();
        pieces.iter().for_each(|piece| hasher.update(piece));
        Self { len: pieces.iter().map(|piece| piece.len()).sum(), checksum: hasher.finalize() }
    }

    pub fn matches(self, bytes: &[u8]) -> bool {
        crc32fast::hash(bytes) == self.checksum
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub number: u64,
    /// Every record below this was durable before this one was written, so none of them can be torn.
    pub synced: u64,
    /// The previous header's checksum, or zero at the start of a segment.
    pub link: u32,
    pub head: Part,
    pub payload: Part,
    pub attachment: Part,
}

impl Header {
    pub fn new(number: u64, synced: u64, link: u32, parts: [&[&[u8]]; 3]) -> Result<Self> {
        let [head, payload, attachment] = parts.map(Part::of);
        let header = Self { number, synced, link, head, payload, attachment };
        if !header.is_within_limits() {
            return Err(Error::TooLarge {
                head_bytes: header.head.len,
                payload_bytes: payload.len.max(attachment.len),
            });
        }
        Ok(header)
    }

    fn is_within_limits(&self) -> bool {
        self.head.len <= MAX_HEAD_BYTES
            && self.payload.len.max(self.attachment.len) <= MAX_PAYLOAD_BYTES
            && self.number < u64::MAX
    }

    pub fn record_bytes(&self) -> u64 {
        (HEADER_BYTES + self.head.len + self.payload.len + self.attachment.len) as u64
    }

    /// Whether these bytes begin with the record's head, payload and attachment.
    pub fn matches(&self, mut contents: &[u8]) -> bool {
        let mut parts = [self.head, self.payload, self.attachment].into_iter();
        parts.all(|part| contents.split_off(..part.len).is_some_and(|bytes| part.matches(bytes)))
    }

    fn fields(&self) -> [u8; HEADER_BYTES - 4] {
        let mut fields = [0; HEADER_BYTES - 4];
        let mut out = &mut fields[..];
        out.put_u64_le(self.number);
        out.put_u64_le(self.synced);
        out.put_u32_le(self.link);
        for part in [self.head, self.payload, self.attachment] {
            out.put_u32_le(part.len as u32);
            out.put_u32_le(part.checksum);
        }
        fields
    }

    pub fn checksum(&self, id: SegmentId) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(id.salt);
        for piece in [&b"tallyline log 1"[..], &id.epoch.to_le_bytes(), &self.fields()] {
            hasher.update(piece);
        }
        hasher.finalize()
    }

    pub fn encode(&self, id: SegmentId, out: &mut Vec<u8>) {
        out.put_slice(&self.fields());
        out.put_u32_le(self.checksum(id));
    }

    /// The record that these bytes would be the header of.
    pub fn claimed_number(bytes: &[u8; HEADER_BYTES]) -> u64 {
        (&bytes[..]).get_u64_le()
    }

    /// The header of record `number`, if that is what these bytes are.
    pub fn decode(bytes: &[u8; HEADER_BYTES], id: SegmentId, number: u64) -> Option<Self> {
        let mut bytes = &bytes[..];
        let header = Self {
            number: bytes.get_u64_le(),
            synced: bytes.get_u64_le(),
            link: bytes.get_u32_le(),
            head: Part { len: bytes.get_u32_le() as usize, checksum: bytes.get_u32_le() },
            payload: Part { len: bytes.get_u32_le() as usize, checksum: bytes.get_u32_le() },
            attachment: Part { len: bytes.get_u32_le() as usize, checksum: bytes.get_u32_le() },
        };
        let intact = bytes.get_u32_le() == header.checksum(id);
        (intact && header.number == number && header.synced <= number && header.is_within_limits())
            .then_some(header)
    }
}
