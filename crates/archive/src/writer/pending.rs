//! What a [`tallyline_reader::Resender`] needs of an archive's disk.

use std::collections::BTreeMap;

use tallyline_protocol::{Account, Payment, Range};
use tallyline_reader::PaymentStore;

use crate::address::Location;
use crate::disk::{Direction, account_tag};
use crate::error::{Error, Result};
use crate::query::QueryContext;
use crate::tally::Tally;

/// A search of holes stops once it has read this much, which takes a few milliseconds. The next refusal names the rest.
const MAX_WORK: usize = 2048;

impl PaymentStore for QueryContext<'_> {
    type Key = Location;
    type Error = Error;

    fn pending(&mut self, location: Location) -> Result<Option<Payment>> {
        let index = location.index();
        let lacks_votes = |tally: &Tally| tally.is_open(index) || tally.verdicts.awaits_logs.contains(index);
        self.store.index.tally(location.address(), lacks_votes)?.then(|| self.payment(location)).transpose()
    }

    fn confirmed_in(&mut self, payer: &Account, holes: &[Range], limit: usize) -> Result<Vec<Payment>> {
        let (tag, mut rows, mut found) = (account_tag(payer), BTreeMap::new(), BTreeMap::new());
        for hole in holes {
            let ends = [tag, hole.start.0.saturating_add(1), 0]..=[tag, hole.end.0, u64::MAX];
            rows.extend(self.store.index.outgoing.scan(ends, Direction::Ascending, limit)?);
        }
        for (.., location) in rows.into_values() {
            if found.len() == limit || self.work >= MAX_WORK {
                break;
            }
            // This copy may be a liar's, with the right terms and a wrong signature.
            let id = self.payment(location)?.id(&self.store.network);
            if let Some(known) = self.find(id)?
                && known.payment.terms.payer == *payer
                && known.is_confirmed(self.quorum)
            {
                found.insert(known.payment.terms.offset, known.payment);
            }
        }
        Ok(found.into_values().collect())
    }
}
