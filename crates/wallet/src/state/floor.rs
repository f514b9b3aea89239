//! The floor: how much of the line has been over and done with for an hour.

use std::collections::VecDeque;

use tallyline_protocol::{FLOOR_AGE, Offset, Timestamp};

const MINUTE_US: u64 = 60_000_000;

/// One mark for each minute of the last hour, so its size does not depend on how much is paid.
#[derive(Debug, Default)]
pub(super) struct Floor {
    reached: Offset,
    /// By this time, every point below this offset was done with.
    marks: VecDeque<(Timestamp, Offset)>,
}

impl Floor {
    /// At `now`, the lowest point that is neither confirmed nor released is `offset`. What it has passed stays passed.
    pub fn note(&mut self, now: Timestamp, offset: Offset) {
        // Rounding up, and never before the last mark, can only delay the floor.
        let minute = Timestamp(now.0.div_ceil(MINUTE_US).saturating_mul(MINUTE_US));
        let minute = self.marks.back().map_or(minute, |&(last, _)| last.max(minute));
        self.marks.retain(|&(time, _)| time < minute);
        self.reached = self.at(now);
        self.marks.retain(|&(time, _)| now.since(time) <= FLOOR_AGE);
        self.marks.push_back((minute, offset));
    }

    /// The floor for a payment made at `now`.
    pub fn at(&self, now: Timestamp) -> Offset {
        let old = self.marks.iter().take_while(|&&(time, _)| now.since(time) > FLOOR_AGE);
        old.map(|&(_, offset)| offset).fold(self.reached, Offset::max)
    }
}
