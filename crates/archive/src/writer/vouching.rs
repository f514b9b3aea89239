//! Finding the [dates](crate::dates) that the archive can vouch for.

use tallyline_protocol::Timestamp;

use super::Writer;
use crate::address::Address;
use crate::dates::Date;
use crate::disk::Direction;
use crate::error::Result;
use crate::tally::BundleTally;

/// How many parked bundles are looked at in one call.
const PARKED_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Vouching {
    last: Date,
    next: Option<Candidate>,
    /// No bundle before this is both parked and open.
    parked_from: Address,
}

/// A date whose payments have all been seen, in bundles before `end`.
#[derive(Clone, Copy)]
struct Candidate {
    date: Date,
    end: Address,
    /// Each bundle of the review queue before this has been closed since. One that a liar opens again holds nothing up.
    queued_from: Address,
}

impl Vouching {
    pub fn handle_parked(&mut self, bundle: Address) {
        self.parked_from = self.parked_from.min(bundle);
    }
}

impl Writer {
    /// Vouches for a later date, if all that was open when the logs reached it has ended.
    pub fn vouch(&mut self) -> Result<()> {
        self.indexer.update_review_queue(self.now)?;
        let Some(mut next) = self.vouching.next.map_or_else(|| self.candidate(), |it| Ok(Some(it)))? else {
            return Ok(());
        };
        next.queued_from = self.indexer.review_queue.first_from(next.queued_from).unwrap_or(next.end);
        self.vouching.next = Some(next);
        if next.queued_from >= next.end && self.have_parked_ended(next.end)? {
            self.store.vouched.write().push(self.appender.end(), next.date);
            (self.vouching.last, self.vouching.next) = (next.date, None);
        }
        Ok(())
    }

    fn candidate(&self) -> Result<Option<Candidate>> {
        let (store, quorum) = (&self.store, self.store.network.quorum());
        let has_every_log = store.recall.read().has_every_log();
        let summary = store.summary.read();
        // No review ends a payment of format 1, so only the logs of all validators show that it has had its last vote.
        if Date::seen_by(quorum, summary.head_times()) <= self.vouching.last
            || (summary.has_unended_old && !has_every_log)
        {
            return Ok(None);
        }
        let (has_losses, mut whole_until) = (!store.index.losses.is_empty()?, Vec::new());
        for ((validator, _), log) in store.network.validators().zip(&summary.validators) {
            let has_lost_a_body = has_losses && !store.index.losses.newest(validator, 1)?.is_empty();
            whole_until.push(if has_lost_a_body || log.whole_since.is_some() {
                Timestamp::ZERO
            } else {
                log.time()
            });
        }
        let date = Date::seen_by(quorum, whole_until);
        Ok((date > self.vouching.last).then_some(Candidate {
            date,
            end: summary.end,
            queued_from: Address(0),
        }))
    }

    fn have_parked_ended(&mut self, end: Address) -> Result<bool> {
        let (index, from) = (&self.store.index, &mut self.vouching.parked_from);
        let parked = index.parked.scan([from.0]..=[end.0 - 1], Direction::Ascending, PARKED_AT_ONCE)?;
        for &([bundle], ()) in &parked {
            if index.tally(Address(bundle), BundleTally::needs_review)? {
                return Ok(false);
            }
            *from = Address(bundle + 1);
        }
        Ok(parked.len() < PARKED_AT_ONCE)
    }
}
