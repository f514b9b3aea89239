//! How many holes an account may have.
//!
//! A hole takes memory, and only its payer can close it. Refusing a new one is always safe, but costs an honest payer
//! time if a quorum needs this validator. The limit is each account's own, and falls only in a shard that is crowded with holes.

use tallyline_protocol::wire::{MAX_NAMED_HOLES, Refusal};
use tallyline_protocol::{Offset, Range};

use super::pages::Pages;

/// A floor lags by an hour, so this is for 145 new holes a second. It is no higher because all of an account's ranges
/// must fit in one entry of the log.
pub const MOST_HOLES: usize = 1 << 19;

/// A whole shard must fit in one entry too, at up to 18 bytes a hole. Once its accounts have this many holes between them, each may
/// have only [`CROWDED_HOLES`]. Nobody can aim an account at a shard, so that takes hundreds of accounts that are at their limit.
const CROWDED_SHARD: usize = 2 * MOST_HOLES;
const CROWDED_HOLES: usize = 1024;

/// How many holes an account may have in a shard that has `in_shard`, where it could otherwise have `most`.
pub(super) fn allowed(most: usize, in_shard: usize) -> usize {
    if in_shard < CROWDED_SHARD { most } else { most.min(CROWDED_HOLES) }
}

/// Whether a range that `held` does not overlap, and its floor, leave more holes than there were.
pub(super) fn opens_a_hole(held: &Pages, floor: Offset, range: Range) -> bool {
    let widened =
        Range { start: Offset(range.start.0.saturating_sub(1)), end: Offset(range.end.0.saturating_add(1)) };
    let closes_a_hole =
        || held.ranges().find(|held| held.start > Offset(0)).is_some_and(|it| it.start <= floor);
    !(range.start == floor || held.overlaps(&widened) || closes_a_hole())
}

/// Whether an account that may have `most` holes has room for a range that `held` does not overlap, and its floor.
pub(super) fn check_room(held: &Pages, most: usize, floor: Offset, range: Range) -> Result<(), Refusal> {
    if held.holes() < most || !opens_a_hole(held, floor, range) {
        return Ok(());
    }
    let between = |pair: &[Range]| Range { start: pair[0].end, end: pair[1].start };
    // The highest are named, since a busy wallet no longer has the lowest at hand.
    Err(Refusal::TooManyHoles(
        held.highest().windows(2).rev().take(MAX_NAMED_HOLES).rev().map(between).collect(),
    ))
}
