//! A bounded memory of payments' ids.

use foldhash::HashSet;
use tallyline_protocol::PaymentId;

/// At least the last `KEPT` ids, and at most twice as many.
#[derive(Default)]
pub struct RecentIds<const KEPT: usize> {
    newer: HashSet<PaymentId>,
    older: HashSet<PaymentId>,
}

impl<const KEPT: usize> RecentIds<KEPT> {
    /// Whether the id is remembered.
    pub fn contains(&self, id: &PaymentId) -> bool {
        self.newer.contains(id) || self.older.contains(id)
    }

    /// Says whether the id is new.
    pub fn insert(&mut self, id: PaymentId) -> bool {
        if self.newer.len() == KEPT {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        !self.older.contains(&id) && self.newer.insert(id)
    }
}
