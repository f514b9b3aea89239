//! Payments that the archive has seen, and that votes in the parts of the logs that it skipped may have confirmed.
//!
//! The horizon leaves out the β latest holes, which could all be liars'. If they are honest, a payment above the horizon
//! can lack only their votes. It shows as pending and is re-sent, like one whose votes liars hide. If that fails, only its
//! receipt can settle it, so the operator is told.

use std::collections::BTreeSet;

use tallyline_protocol::PaymentId;

use crate::address::Address;

const MAX_DOUBTS: usize = 1 << 16;

/// The bundles that had such a payment when they were last reviewed. A restart finds them again.
#[derive(Default)]
pub(super) struct Doubts(BTreeSet<Address>);

impl Doubts {
    /// A review found such a payment, or none. Only one of the whole bundle shows that there is none.
    pub fn handle_reviewed(&mut self, bundle: Address, in_doubt: Option<PaymentId>, is_whole: bool) {
        match in_doubt {
            Some(id) if self.0.len() < MAX_DOUBTS && self.0.insert(bundle) => {
                tracing::warn!(%id, "votes that were skipped may have confirmed a payment; its receipt would tell");
            }
            None if is_whole => self.clear(bundle),
            _ => {}
        }
    }

    pub fn clear(&mut self, bundle: Address) {
        self.0.remove(&bundle);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
