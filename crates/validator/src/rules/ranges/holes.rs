//! How many holes an account may have.
//!
//! A hole takes memory, and only its payer can close it. Refusing a new one is always safe, but costs an honest payer
//! time if a quorum needs this validator. The limit is each account's own, and falls only in a shard that is crowded with holes.

use tallyline_protocol::wire::{MAX_NAMED_HOLES, Refusal};
use tallyline_protocol::{Offset, Range};

use super::Yes;
use super::pages::Pages;

/// A floor lags by an hour, so this is for 145 new holes a second. It is no higher because all of an account's ranges
/// must fit in one entry of the log.
pub const MOST_HOLES: usize = 1 << 19;

/// A whole shard must fit in one entry too, at up to 18 bytes a hole. Once its accounts have this many holes between them, each may
/// have only [`CROWDED_HOLES`]. Nobody can aim an account at a shard, so that takes hundreds of accounts that are at their limit.
const CROWDED_SHARD: usize = 2 * MOST_HOLES;
const CROWDED_HOLES: usize = 1024;

/// A holder can use up those limits, and its bank must still be able to freeze the account and move its money. So the bank has this
/// many more for an account, and four times as many for a shard. Without any limit it could make a shard too large for an entry.
const BANKS_HOLES: usize = 1 << 16;

/// Whether an account may have another hole, in a shard that has `in_shard`. Its holder may have `most`, which is `None` for its bank.
fn has_room(held: &Pages, most: Option<usize>, in_shard: usize) -> bool {
    let is_full = in_shard >= CROWDED_SHARD + 4 * BANKS_HOLES;
    let anyones = if is_full { 2 * CROWDED_HOLES } else { MOST_HOLES + BANKS_HOLES };
    let holders = most.map(|most| if in_shard < CROWDED_SHARD { most } else { most.min(CROWDED_HOLES) });
    held.holes() < anyones && holders.is_none_or(|most| held.holders_holes() < most)
}

/// Whether a yes for a range that `held` does not overlap leaves more holes than there were.
pub(super) fn opens_a_hole(held: &Pages, yes: &Yes) -> bool {
    let (floor, range) = (yes.floor, yes.claim.range);
    let widened =
        Range { start: Offset(range.start.0.saturating_sub(1)), end: Offset(range.end.0.saturating_add(1)) };
    let closes_a_hole =
        || held.ranges().find(|held| held.start > Offset(0)).is_some_and(|it| it.start <= floor);
    !(range.start == floor || held.overlapping(&widened).is_some() || closes_a_hole())
}

/// Whether there is room for a yes for a range that `held` does not overlap.
pub(super) fn check_room(
    held: &Pages,
    yes: &Yes,
    most: Option<usize>,
    in_shard: usize,
) -> Result<(), Refusal> {
    if has_room(held, most, in_shard) || !opens_a_hole(held, yes) {
        return Ok(());
    }
    let between = |pair: &[Range]| Range { start: pair[0].end, end: pair[1].start };
    // The refusal names the highest holes, since a busy wallet no longer has the payments of the lowest at hand.
    Err(Refusal::TooManyHoles(
        held.highest().windows(2).rev().take(MAX_NAMED_HOLES).rev().map(between).collect(),
    ))
}
