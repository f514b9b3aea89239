//! Ranges in a few bytes each: the distance from each end to the next, seven bits a byte.

use tallyline_protocol::{Offset, Range};

/// So many ranges are packed together at most, since any change unpacks them all.
pub(super) const MAX_PACKED: usize = 32;

/// Packs ranges that ascend.
pub(super) fn pack(ranges: impl Iterator<Item = Range>, bytes: &mut Vec<u8>) {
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
