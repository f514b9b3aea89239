//! Payments that have lately come in two bundles, as a hedge or a retry does.
//!
//! Neither bundle may ever get a quorum, and the docket would look only after its patience had run out. This lets the
//! writer look as soon as the two have enough votes between them. It is only a hint: whatever it forgets or
//! mistakes, the docket still examines, and only an examination announces.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tallyline_protocol::PaymentId;

use crate::address::{Address, Spot};

/// Two of these are one to two seconds at peak, which outlasts a hedge's delay.
const GENERATION_PAYMENTS: usize = 110_000;
/// Each is recounted whenever its bundle gets a stamp.
const MAX_PAIRS: usize = 2048;

#[derive(Default)]
pub(crate) struct Splits {
    /// Where each id was last seen, by its tag. The newer generation is first.
    seen: [HashMap<u64, Spot>; 2],
    /// Copies of one payment, each pair both ways round.
    pairs: BTreeSet<(Spot, Spot)>,
}

impl Splits {
    pub fn handle_bundle(&mut self, bundle: Address, ids: &[PaymentId]) {
        if self.seen[0].len() >= GENERATION_PAYMENTS {
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
        for (index, id) in ids.iter().enumerate() {
            let (tag, spot) = (u64::from_be_bytes(id.0.as_chunks().0[0]), bundle.spot(index));
            if let Some(earlier) = self.seen[0].insert(tag, spot).or_else(|| self.seen[1].get(&tag).copied())
            {
                self.pairs.extend([(spot, earlier), (earlier, spot)]);
            }
        }
        while self.pairs.len() > 2 * MAX_PAIRS
            && let Some(&oldest) = self.pairs.first()
        {
            self.forget(oldest);
        }
    }

    /// Each of a bundle's payments that has a copy, and that copy.
    pub fn of(&self, bundle: Address) -> Vec<(Spot, Spot)> {
        let from = self.pairs.range((bundle.spot(0), Spot(0))..);
        from.copied().take_while(|(spot, _)| spot.address() == bundle).collect()
    }

    pub fn forget(&mut self, (first, second): (Spot, Spot)) {
        self.pairs.remove(&(first, second));
        self.pairs.remove(&(second, first));
    }
}
