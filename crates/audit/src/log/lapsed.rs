//! The payments of format 1 that had too few votes at the upgrade for anyone to have a receipt.
//!
//! An honest validator that has voted for a payment of format 2 gives no more votes of format 1. So the payment of format 2 with the
//! most yeses shows how many logs are whole. That follows from the cut, and changes no digest.

use std::collections::BTreeSet;

use tallyline_protocol::{Fate, Kind, Network, PaymentId};

use super::Log;
use crate::cut::Cut;
use crate::error::Error;

impl Log {
    /// Finds them, so that they count as neither pending nor contested. Call it once every receipt has been added.
    pub fn find_lapsed(&mut self, network: &Network, cut: &Cut) -> Result<(), Error> {
        if self.count(Fate::Pending) + self.count(Fate::Contested) == 0 {
            return Ok(());
        }
        let (mut upgraded, mut open) = (0, Vec::new());
        for entry in self.entries.iter() {
            match entry? {
                entry if entry.kind != Kind::Old => upgraded = upgraded.max(usize::from(entry.votes)),
                entry => open.extend((!entry.state.is_final()).then_some(entry)),
            }
        }
        let with_holes = BTreeSet::from_iter(cut.holes.iter().map(|hole| hole.validator()));
        let not_whole = network.quorum().validators() - upgraded + with_holes.len();
        for entry in open {
            let lost_votes = cut.losses.iter().filter(|notice| notice.lost.ids.contains(&entry.id)).count();
            if network.quorum().has_lapsed(usize::from(entry.votes) + lost_votes, not_whole)
                && self.lapsed.insert(entry.id)
            {
                self.counts[entry.state as usize] -= 1;
            }
        }
        Ok(())
    }

    /// What [`Self::find_lapsed`] has found.
    pub fn lapsed(&self) -> &BTreeSet<PaymentId> {
        &self.lapsed
    }
}
