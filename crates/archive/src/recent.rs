//! The newest bundles, as the follower decoded and hashed them.
//!
//! A bundle's outcome, its banks' feeds and its tills' receipts all want it within a moment of its arrival.

use std::collections::VecDeque;
use std::sync::Arc;

use tallyline_protocol::Bundle;

use crate::address::Address;

/// Half a second at peak, in about 40 MiB.
const MAX_PAYMENTS: usize = 1 << 16;
const MAX_BUNDLES: usize = 2048;

#[derive(Default)]
pub(crate) struct Recent {
    bundles: VecDeque<(Address, Arc<Bundle>)>,
    payments: usize,
}

impl Recent {
    /// Takes the journal's newest bundle.
    pub fn push(&mut self, address: Address, bundle: Arc<Bundle>) {
        self.payments += bundle.ids().len();
        self.bundles.push_back((address, bundle));
        while (self.payments > MAX_PAYMENTS || self.bundles.len() > MAX_BUNDLES)
            && let Some((_, oldest)) = self.bundles.pop_front()
        {
            self.payments -= oldest.ids().len();
        }
    }

    pub fn get(&self, address: Address) -> Option<Arc<Bundle>> {
        let position = self.bundles.binary_search_by_key(&address, |&(held, _)| held).ok()?;
        Some(self.bundles[position].1.clone())
    }
}
