//! Ranges in a few bytes each: the distance from each end to the next, seven bits a byte.

use tallyline_protocol::{Offset, Range};

/// So many ranges are packed together at most, since any change unpacks them all.
pub(super) const MAX_PACKED: usize = 32;

/// Packs ranges that ascend.
pub(super) fn pack(ranges: &[Range], bytes: &mut Vec<u8>) {
    let mut last = 0;
    for Offset(point) in ranges.iter().flat_map(|range| [range.start, range.end]) {
        let mut distance = point - last;
        while distance >= 0x80 {
            bytes.push(distance as u8 | 0x80);
            distance >>= 7;
        }
        bytes.push(distance as u8);
        last = point;
    }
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
