//! When a decoded bundle is dropped for its body, which is a third of the size.
//!
//! Every event needs the decoded bundle, and decoding it again costs as much as all else that is done with it.
//! So one that is likely to have more events is spared for a while. That is when the reader is busiest.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::{BundleRoot, Timestamp};

use super::View;
use super::memory::TallyKey;

const SPARED_FOR: Duration = Duration::from_secs(3);
/// About 130 MB.
const MAX_SPARED_PAYMENTS: usize = 300_000;

#[derive(Debug, Default)]
pub(super) struct Spared {
    /// Oldest first, with the number of payments in each.
    bundles: VecDeque<(Timestamp, BundleRoot, usize)>,
    payments: usize,
}

impl View {
    /// To be called after each review of a bundle.
    pub(super) fn pack_or_spare(&mut self, key: TallyKey, now: Timestamp) {
        let tally = &self.memory[key];
        if !(self.memory.awaits_votes(key) || self.catching_up) {
            self.memory[key].pack();
        } else if !tally.was_spared {
            self.spared.bundles.push_back((now, tally.root, tally.residents.len()));
            self.spared.payments += tally.residents.len();
            self.memory[key].was_spared = true;
        }
    }

    pub(super) fn pack_spared(&mut self, now: Timestamp) {
        let Spared { bundles, payments } = &mut self.spared;
        while let Some((_, root, count)) = bundles
            .pop_front_if(|(since, ..)| *payments > MAX_SPARED_PAYMENTS || now.since(*since) >= SPARED_FOR)
        {
            *payments -= count;
            if let Some(key) = self.memory.tally_of(&root) {
                self.memory[key].pack();
            }
        }
    }
}
