//! What a [`tallyline_reader::Resender`] needs of an archive's disk.

use std::collections::BTreeMap;

use tallyline_protocol::{Account, Payment, Range};
use tallyline_reader::PaymentStore;

use crate::address::Spot;
use crate::disk::{Direction, account_tag};
use crate::error::{Error, Result};
use crate::query::Inquiry;

/// A search of holes stops once it has read this much, which takes a few milliseconds. The next refusal names the rest.
const MAX_WORK: usize = 2048;

impl PaymentStore for Inquiry<'_> {
    type Key = Spot;
    type Error = Error;

    fn pending(&mut self, spot: Spot) -> Result<Option<Payment>> {
        let is_open = self.holdings.index.tally(spot.address(), |tally| tally.is_open(spot.index()))?;
        is_open.then(|| self.payment(spot)).transpose()
    }

    fn confirmed_in(&mut self, payer: &Account, holes: &[Range], limit: usize) -> Result<Vec<Payment>> {
        let (tag, mut rows, mut found) = (account_tag(payer), BTreeMap::new(), BTreeMap::new());
        for hole in holes {
            let ends = [tag, hole.start.0.saturating_add(1), 0]..=[tag, hole.end.0, u64::MAX];
            rows.extend(self.holdings.index.outgoing.scan(ends, Direction::Ascending, limit)?);
        }
        for [.., spot] in rows.into_keys() {
            if found.len() == limit || self.work >= MAX_WORK {
                break;
            }
            // This copy may be a liar's, with the right terms and a wrong signature.
            let id = self.payment(Spot(spot))?.id(&self.holdings.network);
            if let Some(dossier) = self.dossier(id)?
                && dossier.payment.terms.payer == *payer
                && dossier.is_confirmed(self.quorum)
            {
                found.insert(dossier.payment.terms.offset, dossier.payment);
            }
        }
        Ok(found.into_values().collect())
    }
}
