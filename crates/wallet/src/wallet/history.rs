//! Reading all of a wallet's payments from its disk, from either end.

use std::convert::Infallible;
use std::ops::Range;

use tallyline_payer::Filed;

use super::Wallet;
use crate::{Error, OutgoingPayment, disk};

/// How many entries are read together. Most callers want only the newest, so the parts grow from there.
const SHORTEST_PART: u64 = 1024;
const LONGEST_PART: u64 = 1 << 17;

impl Wallet {
    /// Every payment that it has saved, in the order in which it did, read from the disk a part at a time. See [`Self::is_behind`].
    pub fn history(&self) -> impl DoubleEndedIterator<Item = Result<OutgoingPayment, Error>> {
        self.history_in(0..self.saved_entries())
    }

    /// The part of its [history](Self::history) that these saved entries added.
    pub fn history_in(
        &self,
        entries: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = Result<OutgoingPayment, Error>> {
        let Range { start, end: saved } = entries;
        let ending_at = |end: u64| {
            (end > start)
                .then(|| end.saturating_sub((saved - end).clamp(SHORTEST_PART, LONGEST_PART)).max(start)..end)
        };
        let parts = Vec::from_iter(std::iter::successors(ending_at(saved), |later| ending_at(later.start)));
        parts.into_iter().rev().flat_map(|entries| self.added_by(entries))
    }

    /// How many entries it has saved. No later payment has a lower [`OutgoingPayment::entry`].
    pub fn saved_entries(&self) -> u64 {
        *self.shared.saved.borrow()
    }

    /// [`Self::saved_entries`], once those have all that the wallet knows now.
    pub async fn all_saved(&self) -> Result<u64, Error> {
        self.save().await.map(|()| self.saved_entries())
    }

    fn added_by(&self, entries: Range<u64>) -> Vec<Result<OutgoingPayment, Error>> {
        let storage = &self.shared.storage;
        let read = |&entry: &u64| {
            storage.payment(entry).map(|it| it.map(|it| (entry, it.id(self.network()), Box::new(it))))
        };
        let Ok(added) =
            disk::search(&Vec::from_iter(entries), |entry| Ok::<_, Infallible>(read(entry).transpose()));
        // After a failure each payment is looked up by itself, which reports it.
        let filed = storage
            .filed_payments(added.iter().flatten().flatten().map(|&(_, id, _)| id))
            .unwrap_or_default();
        let complete = |added: Result<(u64, _, Box<_>), _>| {
            let (entry, id, payment) = added?;
            Ok(match filed.get(&entry) {
                Some(&Filed { state, proof, is_adopted, .. }) => {
                    Some(OutgoingPayment { id, payment: *payment, state, entry, proof, is_adopted })
                }
                None => Some(self.payment(id)?).filter(|it| it.entry == entry),
            })
        };
        added.into_iter().flatten().map(complete).filter_map(Result::transpose).collect()
    }
}
