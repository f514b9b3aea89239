//! Finding a payment by its id, and knowing afterwards that it was forgotten.
//!
//! A bundle with its votes takes about 900 bytes a payment, and at the peak is kept for seconds. A row here takes 16, and
//! outlives it by a minute or more. The row of a decided payment then goes to the [`Past`], so no late copy is ever listed again.
//!
//! There is one table for each second of `issued_at`, which the id fixes. New payments therefore meet only a small
//! table, and the rows of the oldest second go together. The end of that second is the **horizon**: a payment issued at
//! or before it may have had votes that the reader no longer knows of.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use tallyline_protocol::{PaymentId, Timestamp};

use super::past::Past;

/// A row, in a table that is about half full.
const ROW_BYTES: usize = 2 * (size_of::<Row>() + 1);
const SECOND_US: u64 = 1_000_000;
const FAR_ROWS: usize = 4096;
/// In place of a position, which is below 1,024.
const UNDECIDED: u16 = u16::MAX;

/// Numbers the bundles as they arrive. It wraps after weeks, long after any mention of a number has gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct BundleKey(pub(super) u32);

/// A position in a bundle, which may have been forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key {
    pub(super) bundle: BundleKey,
    pub(super) position: u16,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Found {
    Nothing,
    /// Its first copy. If that bundle has been forgotten, the payment was confirmed or dead.
    At(Key),
    /// It was forgotten with some votes, and no verdict.
    Undecided,
    /// It was confirmed or dead, so long ago that it has no row.
    Decided,
}

#[derive(Debug, Default)]
pub(super) struct Index {
    seconds: BTreeMap<u64, HashTable<Row>>,
    /// How many rows of each second are of forgotten payments, and their sum.
    forgotten: BTreeMap<u64, usize>,
    forgotten_rows: usize,
    horizon: Option<Timestamp>,
    seeds: [RandomState; 2],
}

/// The fingerprint has 80 bits and a secret key, so nobody can aim at a collision. At the peak, chance brings one
/// in three million years. No report depends on the table's order, so the key never shows.
#[derive(Clone, Copy, Debug)]
struct Row {
    fingerprint: u64,
    more: u16,
    position: u16,
    bundle: BundleKey,
}

impl Key {
    pub(super) fn index(self) -> usize {
        usize::from(self.position)
    }
}

impl Row {
    fn found(&self) -> Found {
        match self.position {
            UNDECIDED => Found::Undecided,
            position => Found::At(Key { bundle: self.bundle, position }),
        }
    }
}

impl Index {
    /// Says what was known of a payment. If that is nothing, or no verdict, `key` is its first copy from now on.
    pub(super) fn find_or_insert(
        &mut self,
        id: &PaymentId,
        issued_at: Timestamp,
        key: Key,
        past: &mut Past,
    ) -> Found {
        let ((fingerprint, more), second) = (self.fingerprint(id), issued_at.0 / SECOND_US);
        if past.is_decided((second, fingerprint, more)) {
            return Found::Decided;
        }
        let table = self.seconds.entry(second).or_default();
        let row = Row { fingerprint, more, position: key.position, bundle: key.bundle };
        match table.find_mut(fingerprint, |row| (row.fingerprint, row.more) == (fingerprint, more)) {
            None => {
                table.insert_unique(fingerprint, row, |row| row.fingerprint);
                Found::Nothing
            }
            Some(known) if known.position == UNDECIDED => {
                *known = row;
                self.forgotten.entry(second).and_modify(|rows| *rows -= 1);
                self.forgotten_rows -= 1;
                Found::Undecided
            }
            Some(known) => known.found(),
        }
    }

    /// What is known of a payment.
    pub(super) fn find(&self, id: &PaymentId, issued_at: Timestamp, past: &mut Past) -> Found {
        let ((fingerprint, more), second) = (self.fingerprint(id), issued_at.0 / SECOND_US);
        let is_it = |row: &Row| (row.fingerprint, row.more) == (fingerprint, more);
        match self.seconds.get(&second).and_then(|table| table.find(fingerprint, is_it)) {
            Some(row) => row.found(),
            None if past.is_decided((second, fingerprint, more)) => Found::Decided,
            None => Found::Nothing,
        }
    }

    /// For questions, which do not say when the payment was issued.
    pub(super) fn search(&self, id: &PaymentId) -> Found {
        let (fingerprint, more) = self.fingerprint(id);
        let is_it = |row: &Row| (row.fingerprint, row.more) == (fingerprint, more);
        let row = self.seconds.values().rev().find_map(|table| table.find(fingerprint, is_it));
        row.map_or(Found::Nothing, Row::found)
    }

    /// Notes that a confirmed or dead payment is being forgotten. Its row says so as it is.
    pub(super) fn forget_decided(&mut self, issued_at: Timestamp) {
        *self.forgotten.entry(issued_at.0 / SECOND_US).or_default() += 1;
        self.forgotten_rows += 1;
    }

    pub(super) fn forget_undecided(&mut self, id: &PaymentId, issued_at: Timestamp) {
        let (fingerprint, more) = self.fingerprint(id);
        let table = self.seconds.get_mut(&(issued_at.0 / SECOND_US));
        let is_it = |row: &Row| (row.fingerprint, row.more) == (fingerprint, more);
        table.and_then(|table| table.find_mut(fingerprint, is_it)).expect("it has a row").position =
            UNDECIDED;
        self.forget_decided(issued_at);
    }

    /// Forgets a payment without a trace.
    pub(super) fn remove(&mut self, id: &PaymentId, issued_at: Timestamp) {
        let ((fingerprint, more), second) = (self.fingerprint(id), issued_at.0 / SECOND_US);
        let table = self.seconds.get_mut(&second).expect("it has a row");
        let row = table.find_entry(fingerprint, |row| (row.fingerprint, row.more) == (fingerprint, more));
        row.expect("it has a row").remove();
        if table.is_empty() {
            self.seconds.remove(&second);
        }
    }

    /// Drops the rows of forgotten payments that were issued before `expiry`, and then the oldest until the rest fit.
    /// The horizon never goes beyond `far_ahead`.
    pub(super) fn trim(
        &mut self,
        expiry: Timestamp,
        far_ahead: Timestamp,
        bytes: usize,
        is_remembered: impl Fn(BundleKey) -> bool,
        past: &mut Past,
    ) {
        let mut decided = Vec::new();
        while let Some(oldest) = self.forgotten.first_entry()
            && *oldest.key() <= far_ahead.0 / SECOND_US
            && (*oldest.key() < expiry.0 / SECOND_US || self.forgotten_rows * ROW_BYTES > bytes)
        {
            let (second, rows) = oldest.remove_entry();
            self.forgotten_rows -= rows;
            self.horizon =
                self.horizon.max(Some(Timestamp((second * SECOND_US).saturating_add(SECOND_US - 1))));
            let (table, mut kept) = (self.seconds.remove(&second).unwrap_or_default(), HashTable::new());
            for row in table.into_iter().filter(|row| row.position != UNDECIDED) {
                if is_remembered(row.bundle) {
                    kept.insert_unique(row.fingerprint, row, |row| row.fingerprint);
                } else {
                    decided.push((second, row.fingerprint, row.more));
                }
            }
            if !kept.is_empty() {
                self.seconds.insert(second, kept);
            }
        }
        if !decided.is_empty() {
            past.add_decided(decided);
        }
    }

    /// Whether there are few rows of forgotten payments that were issued after `far_ahead`.
    pub(super) fn has_room_after(&self, far_ahead: Timestamp) -> bool {
        let seconds = self.forgotten.range(far_ahead.0 / SECOND_US + 1..).take(FAR_ROWS);
        seconds.map(|(_, &rows)| rows.max(1)).sum::<usize>() < FAR_ROWS
    }

    pub(super) fn horizon(&self) -> Option<Timestamp> {
        self.horizon
    }

    pub(super) fn forgotten_bytes(&self) -> usize {
        self.forgotten_rows * ROW_BYTES
    }

    fn fingerprint(&self, id: &PaymentId) -> (u64, u16) {
        (self.seeds[0].hash_one(id), self.seeds[1].hash_one(id) as u16)
    }
}
