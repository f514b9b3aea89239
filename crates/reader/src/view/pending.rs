//! What a [`crate::Resender`] needs of a reader's memory.

use std::convert::Infallible;

use tallyline_protocol::{Account, Fate, Payment, Range};

use super::index::Key;
use super::store::Store;
use crate::resend::PaymentStore;

impl PaymentStore for &Store {
    type Key = Key;
    type Error = Infallible;

    fn pending(&mut self, key: Key) -> Result<Option<Payment>, Infallible> {
        let is_pending = self.get(key.bundle).is_some() && self.entry(key).is_waiting();
        Ok(is_pending.then(|| *self.seen(key).payment()))
    }

    fn confirmed_in(
        &mut self,
        payer: &Account,
        holes: &[Range],
        limit: usize,
    ) -> Result<Vec<Payment>, Infallible> {
        let starts = holes.iter().map(|hole| hole.start).min();
        let Some((start, end)) = starts.zip(holes.iter().map(|hole| hole.end).max()) else {
            return Ok(Vec::new());
        };
        let mut found = self.claims_on(&[(*payer, Range { start, end })]).remove(0);
        found.retain(|&(key, claim)| {
            holes.iter().any(|hole| (hole.start..hole.end).contains(&claim.range.start))
                && self.entry(key).fate == Some(Fate::Confirmed)
        });
        found.sort_by_key(|(_, claim)| claim.range.start);
        Ok(found.iter().take(limit).map(|&(key, _)| *self.seen(key).payment()).collect())
    }
}
