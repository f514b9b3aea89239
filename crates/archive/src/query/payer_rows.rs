//! The rows of one payer's payments that a search for rivals has read, kept for the next search.

use std::sync::Arc;

use tallyline_protocol::{Claim, Tally};

use crate::address::Location;
use crate::known_payment::KnownPayment;

/// Consecutive rows of one payer's payments.
#[derive(Default)]
pub(super) struct Rows {
    /// No row lies between this key and the first of them.
    pub from: Option<[u64; 3]>,
    pub rows: Vec<Row>,
    /// The key of the row after the last, if there is one.
    pub next: Option<[u64; 3]>,
}

pub(super) struct Row {
    pub key: [u64; 3],
    pub claim: Claim,
    pub location: Location,
    /// Shared with the row before if they are equal, as those of one run mostly are.
    pub votes: Option<Arc<Tally>>,
    pub known: Option<Option<Arc<KnownPayment>>>,
}

impl Rows {
    pub fn starting_at(key: [u64; 3]) -> Self {
        Self { from: Some(key), rows: Vec::new(), next: Some(key) }
    }

    /// The position of the first row from `key` on. Unless these rows reach that far, they are dropped.
    pub fn seek(&mut self, key: [u64; 3]) -> usize {
        if self.from.is_none_or(|from| from[0] != key[0] || key < from)
            || self.next.is_some_and(|next| next < key)
        {
            *self = Self::starting_at(key);
        }
        self.rows.partition_point(|row| row.key < key)
    }
}
