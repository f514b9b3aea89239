//! Giving back the points that dead payments and cancels have taken.
//!
//! Only points below the limit, or at it, are released. An allowance that these books never gave can put void points above it,
//! and releasing those would mint money. Each is released when the limit reaches it, so the points that an account can spend
//! always come to what it has been paid.

use std::collections::BTreeMap;

use tallyline_protocol::{Offset, PublicKey, REVOKING_FROM, Range, ValidatorSet};

use super::stretch::{self, Count, Stretch};
use super::{Books, Key, Rows, Standing};
use crate::Result;

impl<R: Rows> Books<R> {
    /// The lowest unsettled points of an account below `end`, in up to `most` pieces that are cut at the edges of its void
    /// payments. A validator takes a cancel only if all its range is free. So for each piece it votes yes, or has on all of it.
    pub fn pieces(&self, account: &PublicKey, end: Offset, most: usize) -> Result<Vec<Range>> {
        let mut pieces = Vec::new();
        for Range { mut start, end } in self.standing(account)?.settled.missing(Range::below(end)) {
            let inside = Key::edge(account, Offset(start.0 + 1))..=Key::edge(account, Offset(end.0 - 1));
            for end in self.read_all(inside, most - pieces.len())?.into_iter().chain([end]) {
                if pieces.len() == most {
                    return Ok(pieces);
                }
                pieces.push(Range { start: std::mem::replace(&mut start, end), end });
            }
        }
        Ok(pieces)
    }

    /// Says whether any of the votes had not been counted.
    pub(super) fn count_void(
        &mut self,
        account: PublicKey,
        range: Range,
        voters: ValidatorSet,
    ) -> Result<bool> {
        let Some(range) = range.intersection(&Range::below(REVOKING_FROM)) else { return Ok(false) };
        let quorum = self.quorum.size();
        // For each range, how many of these validators had not been counted there.
        let mut new = BTreeMap::new();
        if voters.len() >= quorum {
            new.insert(range, quorum);
        } else {
            for voter in voters.iter() {
                for range in self.raise_count((account, Some(voter)), range, (1, 1))? {
                    *new.entry(range).or_default() += 1;
                }
            }
        }
        let (has_new_voters, mut releasable) = (voters.len() < quorum && !new.is_empty(), Vec::new());
        if has_new_voters {
            [range.start, range.end]
                .into_iter()
                .for_each(|edge| self.write(Key::edge(&account, edge), &edge));
            let standing = self.standing_mut(&account)?;
            standing.void_end = standing.void_end.max(range.end);
        }
        for (range, voters) in new {
            releasable.extend(self.raise_count((account, None), range, (voters, quorum))?);
        }
        let Some(end) = releasable.iter().map(|points| points.end).max() else { return Ok(has_new_voters) };
        self.raise_limit(&account, |standing| {
            let within = Range::below(standing.ceiling());
            let points = releasable.iter().filter_map(|points| points.intersection(&within));
            standing.released += points.map(|points| u128::from(points.amount().0)).sum::<u128>();
            standing.releasable_end = standing.releasable_end.max(end);
            releasable.iter().for_each(|&points| standing.settled.insert(points));
        })?;
        Ok(true)
    }

    /// Makes a change to an account's sums, and releases the points that its limit then passes.
    pub(super) fn raise_limit(
        &mut self,
        account: &PublicKey,
        change: impl FnOnce(&mut Standing),
    ) -> Result<()> {
        let standing = self.standing_mut(account)?;
        let mut point = standing.ceiling();
        change(standing);
        let (mut ceiling, end) = (standing.ceiling(), standing.releasable_end);
        while point < ceiling.min(end)
            && let Some(Stretch { range, voters }) = self.stretch((*account, None), point)?
            && range.start < ceiling
        {
            if voters == self.quorum.size() {
                let standing = self.standing_mut(account)?;
                standing.released += u128::from(range.end.0 - range.start.max(point).0);
                ceiling = standing.ceiling();
            }
            point = range.end;
        }
        Ok(())
    }

    /// Returns the points that have only now reached the most.
    fn raise_count(&mut self, count: Count, range: Range, step: (usize, usize)) -> Result<Vec<Range>> {
        let (mut old, mut point) = (Vec::new(), Offset(range.start.0.saturating_sub(1)));
        while let Some(stretch) = self.stretch(count, point)?.filter(|it| it.range.start <= range.end) {
            point = stretch.range.end;
            old.push(stretch);
        }
        let raised = stretch::raise(&old, range, step);
        if raised.stretches != old {
            old.iter().for_each(|it| self.rows.set(Key::stretch(count, it.range.end), None));
            raised.stretches.iter().for_each(|it| self.write(Key::stretch(count, it.range.end), it));
        }
        Ok(raised.filled)
    }

    /// The first stretch that ends after `point`.
    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>> {
        let [first, last] = [point.0 + 1, u64::MAX].map(|end| Key::stretch(count, Offset(end)));
        Ok(self.read_all(first..=last, 1)?.pop())
    }
}
