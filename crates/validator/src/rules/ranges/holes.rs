//! How many holes an account may have.
//!
//! A hole takes memory, and only its payer can close it. Refusing a new one is always safe, but costs an honest payer
//! time if a quorum needs this validator. Few accounts pay often enough to need very many, so those borrow from a
//! common stock. Whoever empties the stock takes nothing from what each account has of its own.

use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Offset, Range};

use super::pages::Pages;

/// A refusal names this many holes. They are the highest, since a busy wallet no longer has the lowest at hand.
const NAMED_HOLES: usize = 16;

/// When an account is refused a new hole. One with fewer than 32 never is.
#[derive(Clone, Copy, Debug)]
pub struct HoleLimits {
    /// What every account may have, whatever the others do.
    pub own: usize,
    /// What one may have by borrowing. All of an account's ranges must fit in one entry of the log.
    pub most: usize,
    /// What all together may borrow.
    pub stock: usize,
}

impl Default for HoleLimits {
    /// A floor lags by an hour, so `most` is for 145 new holes a second.
    fn default() -> Self {
        Self { own: 4096, most: 1 << 19, stock: 1 << 22 }
    }
}

impl HoleLimits {
    /// The defaults, but for an account having no more than this.
    pub fn at_most(most: usize) -> Self {
        let default = Self::default();
        Self { own: default.own.min(most), most: default.most.min(most), ..default }
    }
}

/// What all accounts have borrowed.
pub(super) struct Stock {
    limits: HoleLimits,
    borrowed: usize,
}

impl Stock {
    pub(super) fn new(limits: HoleLimits) -> Self {
        Self { limits, borrowed: 0 }
    }

    pub(super) fn borrowed(&self) -> usize {
        self.borrowed
    }

    /// An account that had `before` holes now has `after`.
    pub(super) fn note(&mut self, before: usize, after: usize) {
        let borrowed = |holes: usize| holes.saturating_sub(self.limits.own);
        self.borrowed = self.borrowed + borrowed(after) - borrowed(before);
    }

    /// Whether there is room for a range that `held` does not overlap, and its floor.
    pub(super) fn check(&self, held: &Pages, floor: Offset, range: Range) -> Result<(), Refusal> {
        let allowed = if self.borrowed < self.limits.stock { self.limits.most } else { self.limits.own };
        let widened = Range {
            start: Offset(range.start.0.saturating_sub(1)),
            end: Offset(range.end.0.saturating_add(1)),
        };
        let closes_a_hole =
            || held.ranges().find(|held| held.start > Offset(0)).is_some_and(|it| it.start <= floor);
        if held.holes() < allowed || range.start == floor || held.overlaps(&widened) || closes_a_hole() {
            return Ok(());
        }
        let between = |pair: &[Range]| Range { start: pair[0].end, end: pair[1].start };
        Err(Refusal::TooManyHoles(
            held.highest().windows(2).rev().take(NAMED_HOLES).rev().map(between).collect(),
        ))
    }
}
