//! Payments that the archive has seen, and that votes in the parts of the logs that it skipped may have confirmed.
//!
//! The horizon leaves out the β latest holes, which could all be liars'. If they are honest, a payment above the horizon
//! can lack only their votes. It shows as pending and is re-sent, like one whose votes liars hide. If that fails, only its
//! receipt can settle it. Meanwhile the horizon covers it, and the operator is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyline_protocol::{PaymentId, Timestamp};

use crate::address::Address;
use crate::store::Store;

const MAX_DOUBTS: usize = 1 << 16;

/// The bundles that had such a payment when they were last reviewed. A restart finds them again.
pub(super) struct Doubts {
    store: Arc<Store>,
    /// When the latest such payment of each was issued.
    issued_at: BTreeMap<Address, Timestamp>,
    by_time: BTreeSet<(Timestamp, Address)>,
    /// The latest time among those for which there was no room.
    dropped: Option<Timestamp>,
}

impl Doubts {
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, issued_at: BTreeMap::new(), by_time: BTreeSet::new(), dropped: None }
    }

    /// A review found such a payment, or none. Only one of the whole bundle shows that there is none.
    pub fn handle_reviewed(
        &mut self,
        bundle: Address,
        in_doubt: Option<(Timestamp, PaymentId)>,
        is_whole: bool,
    ) {
        match in_doubt {
            Some((time, id)) => {
                let before = self.remove(bundle);
                if before.is_none() && self.len() < MAX_DOUBTS {
                    tracing::warn!(%id, "votes that were skipped may have confirmed a payment; its receipt would tell");
                }
                self.insert(bundle, before.map_or(time, |before| before.max(time)));
                self.publish();
            }
            None if is_whole => self.clear(bundle),
            None => {}
        }
    }

    pub fn clear(&mut self, bundle: Address) {
        if self.remove(bundle).is_some() {
            self.publish();
        }
    }

    pub fn len(&self) -> usize {
        self.issued_at.len()
    }

    fn insert(&mut self, bundle: Address, time: Timestamp) {
        if self.len() < MAX_DOUBTS {
            self.issued_at.insert(bundle, time);
            self.by_time.insert((time, bundle));
        } else {
            self.dropped = self.dropped.max(Some(time));
        }
    }

    fn remove(&mut self, bundle: Address) -> Option<Timestamp> {
        self.issued_at.remove(&bundle).inspect(|&time| _ = self.by_time.remove(&(time, bundle)))
    }

    fn publish(&self) {
        self.store.recall.write().in_doubt = self.by_time.last().map(|&(time, _)| time).max(self.dropped);
    }
}
