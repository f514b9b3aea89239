//! The rows of one payer's payments that a search for rivals has read, kept for the next search.

use std::sync::Arc;

use tallyline_protocol::{Claim, Tally};

use crate::address::Location;
use crate::endings::hull::{BLOCK, Hull};
use crate::known_payment::KnownPayment;

/// Some ten megabytes. Searches that go further drop these rows for the next.
const MAX_KEPT_ROWS: usize = if cfg!(test) { 1 << 11 } else { 1 << 16 };

/// Consecutive rows of one payer's payments.
#[derive(Default)]
pub(super) struct Rows {
    /// No row lies between this key and the first of them.
    pub from: Option<[u64; 3]>,
    pub rows: Vec<Row>,
    /// One for each whole block of them.
    pub blocks: Vec<Block>,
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

pub(super) struct Block {
    pub hull: Hull,
    /// Whether a search has had to look inside. Summing up its votes pays only from the second on.
    pub was_entered: bool,
    /// Each tally that its rows have, with the hull of those rows.
    pub votes: Vec<(Arc<Tally>, Hull)>,
}

impl Rows {
    pub fn starting_at(key: [u64; 3]) -> Self {
        Self { from: Some(key), rows: Vec::new(), blocks: Vec::new(), next: Some(key) }
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= MAX_KEPT_ROWS
    }

    pub fn extend(&mut self, rows: impl Iterator<Item = Row>) {
        self.rows.extend(rows);
        for rows in self.rows.chunks_exact(BLOCK).skip(self.blocks.len()) {
            let mut hull = Hull::of(rows[0].claim);
            rows.iter().for_each(|row| hull.widen(&row.claim));
            self.blocks.push(Block { hull, was_entered: false, votes: Vec::new() });
        }
    }

    /// The position of the first row from `key` on. Unless these rows reach that far, they are dropped.
    pub fn seek(&mut self, key: [u64; 3]) -> usize {
        if self.from.is_none_or(|from| from[0] != key[0] || key < from)
            || self.next.is_some_and(|next| next < key || (next == key && self.is_full()))
        {
            *self = Self::starting_at(key);
        }
        self.rows.partition_point(|row| row.key < key)
    }
}
