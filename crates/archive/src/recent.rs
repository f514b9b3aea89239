//! The newest bundles, as the follower decoded and hashed them.
//!
//! The writer needs a bundle until its quorum has come, and tills and banks want it for a moment after that. An archive that is
//! behind gets bundles far ahead of their stamps. If it dropped those, it would decode and hash each again just when it has no time.

use std::collections::VecDeque;
use std::sync::Arc;

use tallyline_protocol::Bundle;

use crate::address::Address;

/// No bundle is kept once so much has come after it. A payment takes about 900 bytes.
const MAX_PAYMENTS: usize = 640 << 10;
const MAX_BUNDLES: usize = 8192;
/// The most payments that are kept of bundles with an outcome.
const MAX_ANNOUNCED_PAYMENTS: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Recent {
    /// By address.
    slots: VecDeque<Slot>,
    payments: usize,
    /// In the order of their first outcomes, with their sizes.
    announced: VecDeque<(Address, usize)>,
    announced_payments: usize,
}

struct Slot {
    address: Address,
    payments: usize,
    is_announced: bool,
    bundle: Option<Arc<Bundle>>,
}

impl Recent {
    /// Takes the journal's newest bundle.
    pub fn push(&mut self, address: Address, bundle: Arc<Bundle>) {
        let payments = bundle.ids().len();
        self.payments += payments;
        self.slots.push_back(Slot { address, payments, is_announced: false, bundle: Some(bundle) });
        while (self.payments > MAX_PAYMENTS || self.slots.len() > MAX_BUNDLES)
            && let Some(oldest) = self.slots.pop_front()
        {
            self.payments -= oldest.payments;
        }
    }

    /// Some of a bundle's payments have been decided, so it may go sooner.
    pub fn handle_outcome(&mut self, address: Address) {
        let Some(slot) = self.slot(address).filter(|slot| !slot.is_announced) else { return };
        slot.is_announced = true;
        let payments = slot.payments;
        self.announced.push_back((address, payments));
        self.announced_payments += payments;
        while self.announced_payments > MAX_ANNOUNCED_PAYMENTS
            && let Some((oldest, payments)) = self.announced.pop_front()
        {
            self.announced_payments -= payments;
            self.slot(oldest).into_iter().for_each(|slot| slot.bundle = None);
        }
    }

    pub fn get(&self, address: Address) -> Option<Arc<Bundle>> {
        self.slots[self.position(address)?].bundle.clone()
    }

    fn slot(&mut self, address: Address) -> Option<&mut Slot> {
        self.position(address).map(|position| &mut self.slots[position])
    }

    fn position(&self, address: Address) -> Option<usize> {
        self.slots.binary_search_by_key(&address, |slot| slot.address).ok()
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn bundles_outlast_the_followers_lookahead_and_go_soon_after_their_outcomes() {
        let (sample, mut recent) = (Sample::new(1, 1), Recent::default());
        let bundle = Arc::new(Bundle::new(&sample.network, vec![sample.payment(1, 2, 0, 1); 256]));
        let held = |recent: &Recent| (0..3000).filter(|&at| recent.get(Address(at)).is_some()).count();
        (0..3000).for_each(|at| recent.push(Address(at), bundle.clone()));
        assert_eq!(held(&recent), 2560);
        (0..3000).filter(|&at| at != 1000).for_each(|at| recent.handle_outcome(Address(at)));
        assert_eq!(held(&recent), 513);
        assert!(recent.get(Address(1000)).is_some());
    }
}
