//! Receipts that clients post: counting their votes, and holding each validator to its log.
//!
//! A vote names a seal by number and time. Once the log has passed either, it bears the vote out or contradicts it. A
//! vote that is still ahead of its log is journalled, and compared when the log gets there.

use std::borrow::Cow;

use tallyline_protocol::{BundleRoot, Evidence, Receipt, SealOrVote, Vote};

use super::Writer;
use super::reviewing::Due;
use crate::disk::Entry;
use crate::error::{Error, Result};
use crate::query::QueryContext;

impl Writer {
    /// Takes a verified receipt as votes. It waits for no bundle, since one may never come.
    pub fn import(&mut self, receipt: &Receipt) -> Result<()> {
        let store = self.store.clone();
        let mut context = QueryContext::new(&store);
        let known = context.with_votes(*receipt.payment())?;
        self.compare_or_keep(context.unlogged(&known, receipt)?)?;
        if !known.is_confirmed(context.quorum) {
            let address = self.appender.end();
            self.commit(&[Entry::Receipt(Cow::Borrowed(receipt))])?;
            self.review(Due::whole(address))?;
        }
        Ok(())
    }

    /// Takes verified votes.
    pub(super) fn compare_or_keep(&mut self, votes: Vec<(BundleRoot, Vote)>) -> Result<()> {
        let mut ahead = Vec::new();
        for stored in votes {
            if !self.compare(&stored)? && !self.store.index.is_awaited(&stored)? {
                ahead.push(stored);
            }
        }
        if ahead.is_empty() { Ok(()) } else { self.commit(&[Entry::Awaited(ahead)]) }
    }

    /// Compares the kept votes that the logs have passed since the last call.
    pub(super) fn compare_awaited(&mut self) -> Result<()> {
        let (store, mut moved) = (self.store.clone(), Vec::new());
        for ((validator, _), log) in store.network.validators().zip(&mut store.summary.write().validators) {
            let to = (log.next(), log.time());
            let from = std::mem::replace(&mut log.compared, to);
            moved.extend((log.awaited >= Some(from.0) && from != to).then_some((validator, from, to)));
        }
        for (validator, from, to) in moved {
            for address in store.index.awaited(validator, from, to)? {
                let Entry::Awaited(votes) = store.journal.read(address)? else {
                    return Err(Error::DamagedIndex);
                };
                for stored in votes.iter().filter(|(_, vote)| vote.validator == validator) {
                    self.compare(stored)?;
                }
            }
        }
        Ok(())
    }

    /// Accuses the validator if its log contradicts the vote. Returns false if it is too soon to tell.
    fn compare(&mut self, (bundle, vote): &(BundleRoot, Vote)) -> Result<bool> {
        let Some(head) = self.store.summary.read().head(vote.validator) else { return Ok(false) };
        let said = SealOrVote::Vote(*bundle, vote.clone());
        let evidence = if vote.sequence > head.header.sequence {
            if vote.timestamp >= head.header.timestamp {
                return Ok(false);
            }
            Evidence::TimeReversed(SealOrVote::Seal(head), said)
        } else {
            // The record is missing only if that part of the log was skipped.
            let Some(record) = self.store.records(vote.validator, vote.sequence, 1)?.pop() else {
                return Ok(true);
            };
            if record.seal.header.timestamp != vote.timestamp {
                Evidence::Fork(SealOrVote::Seal(record.seal), said)
            } else if record.stamps.iter().any(|it| it.bundle == *bundle && it.exclusions == vote.exclusions)
            {
                return Ok(true);
            } else {
                Evidence::UnloggedVote(record, *bundle, vote.clone())
            }
        };
        self.accuse(&evidence).map(|()| true)
    }
}
