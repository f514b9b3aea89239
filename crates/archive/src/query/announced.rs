//! Which payments have been confirmed, in journal order and without their proofs: for one account, for one bank, or all.
//!
//! These lists are what an archive owes to 60,000 tills and 150 banks that get their proofs elsewhere. An account's comes
//! from the index alone. The others come from outcomes, each of which is read once for all who ask.

use std::sync::Arc;

use tallyline_api::delivery::{MAX_WANTED, Page};
use tallyline_protocol::{Account, BankIndex, Timestamp, wire};

use super::QueryContext;
use crate::address::{Address, Location};
use crate::caches::Announced;
use crate::cursor::{Cursor, Unlisted};
use crate::disk::{Direction, account_tag};
use crate::error::Result;
use crate::store::Store;

/// A list ends at whichever of these it reaches first.
const MAX_OUTCOMES: usize = 4096;
const MAX_LISTED: usize = 16_384;
impl Store {
    /// The wanted payments that were announced in this stretch of the journal, and the first location that it did not get to.
    pub fn announced(
        &self,
        (from, end): (Location, Location),
        is_wanted: impl Fn(&[BankIndex]) -> bool,
    ) -> Result<(Vec<Announced>, Location)> {
        let range = [from.address().0]..=[end.address().0 - 1];
        let (rows, mut listed) =
            (self.index.outcomes.scan(range, Direction::Ascending, MAX_OUTCOMES + 1)?, Vec::new());
        for (count, ([address], banks)) in rows.into_iter().enumerate() {
            if count == MAX_OUTCOMES || listed.len() >= MAX_LISTED {
                return Ok((listed, Address(address).location(0)));
            }
            if is_wanted(&banks) {
                let all = self.announced_by(Address(address))?;
                listed.extend(all.iter().filter(|it| it.location >= from && is_wanted(&it.banks)));
            }
        }
        Ok((listed, end))
    }

    /// The answer to [`wire::ToArchive::Confirmed`].
    pub fn all_confirmed(&self, cursor: Option<Cursor>, since: Timestamp) -> Result<wire::FromArchive> {
        let unlisted @ Unlisted { from, end, .. } = self.unlisted(cursor.unwrap_or_default())?;
        let from = if cursor.is_some() { from } else { self.first_outcome_since(since, end)? };
        let (listed, next) = self.announced((from, end), |_| true)?;
        let mut times = Vec::from_iter(listed.iter().map(|it| it.issued_at));
        times.sort_unstable();
        Ok(wire::FromArchive::Confirmed {
            ids: listed.iter().map(|it| it.id).collect(),
            issued_at: times.get(times.len() / 2).copied().unwrap_or_default(),
            cursor: unlisted.cursor(next).to_string(),
            more: next < end,
        })
    }

    /// Where the newest run of outcomes begins whose bundles each have a payment that was issued after `since`.
    fn first_outcome_since(&self, since: Timestamp, end: Location) -> Result<Location> {
        let mut first = end;
        for ([address], _) in
            self.index.outcomes.scan([0]..=[end.address().0 - 1], Direction::Descending, MAX_OUTCOMES)?
        {
            if self.index.tally(self.outcome(Address(address))?.bundle, |tally| tally.issued_at)? < since {
                break;
            }
            first = Address(address).location(0);
        }
        Ok(first)
    }

    fn announced_by(&self, address: Address) -> Result<Arc<[Announced]>> {
        if let Some(cached) = self.announcements.lock().outcomes.get(&address) {
            return Ok(cached.clone());
        }
        let outcome = self.outcome(address)?;
        let contents = self.contents(outcome.bundle)?;
        let confirmed =
            contents.payments().iter().enumerate().filter(|(index, _)| outcome.confirmed.contains(*index));
        let all: Arc<[_]> = confirmed
            .map(|(index, payment)| Announced {
                id: contents.id(index, &self.network),
                issued_at: payment.terms.issued_at,
                banks: [payment.terms.payer.bank, payment.terms.payee.bank],
                is_scattered: outcome.scattered.contains(index),
                location: address.location(index),
            })
            .collect();
        self.announcements.lock().insert(address, all.clone());
        Ok(all)
    }
}

impl QueryContext<'_> {
    /// The ids of the next payments that an account's tills get.
    pub fn takings(&mut self, payee: &Account, cursor: Cursor) -> Result<Page> {
        let (tag, unlisted @ Unlisted { from, end, .. }) = (account_tag(payee), self.store.unlisted(cursor)?);
        let rows = self.store.index.incoming.scan(
            [tag, from.0]..=[tag, end.0 - 1],
            Direction::Ascending,
            MAX_WANTED + 1,
        )?;
        let next = rows.get(MAX_WANTED).map_or(end, |&([_, location], _)| Location(location));
        // A till stops offering a receipt to the archive that has listed it, so the votes must be durable.
        if let Some(&([_, newest], _)) = rows.last() {
            self.read_up_to = self.read_up_to.max(Location(newest).address());
        }
        Ok(Page {
            ids: rows.into_iter().take(MAX_WANTED).filter_map(|(_, id)| id).collect(),
            cursor: unlisted.cursor(next).to_string(),
            more: next < end,
            ..Page::default()
        })
    }
}
