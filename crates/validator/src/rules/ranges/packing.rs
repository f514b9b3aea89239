//! Ranges in a few bytes each: the distance from each end to the next, seven bits a byte.

use smallvec::SmallVec;
use tallyline_protocol::{Offset, Range};

/// So many ranges are packed together at most, since any change unpacks them all.
pub(super) const MAX_PACKED: usize = 32;

/// Bytes in the making. Those of a usual account need no allocation.
pub(super) type Packed = SmallVec<[u8; 128]>;

/// Ranges that ascend and do not touch, with the points of one more.
pub(super) fn including(held: impl Iterator<Item = Range>, added: Range) -> impl Iterator<Item = Range> {
    let (mut held, mut added) = (held.peekable(), Some(added).filter(|added| !added.is_empty()));
    std::iter::from_fn(move || {
        let Some(mut joined) = added.take_if(|added| held.peek().is_none_or(|next| added.start <= next.end))
        else {
            return held.next();
        };
        while let Some(next) = held.next_if(|next| next.start <= joined.end) {
            joined = Range { start: joined.start.min(next.start), end: joined.end.max(next.end) };
        }
        Some(joined)
    })
}

/// Packs ranges that ascend.
pub(super) fn pack(ranges: impl Iterator<Item = Range>, bytes: &mut Packed) {
    let mut last = 0;
    for Offset(point) in ranges.flat_map(|range| [range.start, range.end]) {
        let mut distance = point - last;
        while distance >= 0x80 {
            bytes.push(distance as u8 | 0x80);
            distance >>= 7;
        }
        bytes.push(distance as u8);
        last = point;
    }
}

/// How many ranges there are, unless these bytes are not ranges that ascend and neither overlap nor touch.
pub(super) fn count_packed(bytes: &[u8]) -> Option<usize> {
    let (mut points, mut point, mut shift, mut is_sound) = (0, 0u128, 0, true);
    // Nothing here branches on a byte, since a processor cannot guess where a distance ends.
    for (at, &byte) in bytes.iter().enumerate() {
        // Only the first distance may be zero, and no other ends in a zero.
        is_sound &= ((byte != 0) | (at == 0)) & (shift < 64);
        point += u128::from(byte & 0x7f) << (shift % 64);
        shift = (shift + 7) * usize::from(byte >> 7);
        points += usize::from(byte < 0x80);
    }
    (is_sound && shift == 0 && points % 2 == 0 && point <= u64::MAX.into()).then_some(points / 2)
}

/// The ranges that [`pack`] was given.
pub(super) fn unpack(bytes: &[u8]) -> impl Iterator<Item = Range> {
    let (mut bytes, mut point) = (bytes.iter(), 0);
    let mut next_point = move || {
        let mut shift = 0;
        loop {
            let byte = bytes.next()?;
            point += u64::from(byte & 0x7f) << shift;
            if byte & 0x80 == 0 {
                return Some(Offset(point));
            }
            shift += 7;
        }
    };
    std::iter::from_fn(move || Some(Range { start: next_point()?, end: next_point()? }))
}
