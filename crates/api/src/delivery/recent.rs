//! A bounded memory of payments' ids.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tallyline_protocol::PaymentId;

/// At least the last `KEPT` ids, and at most twice as many, each with the note that it first came with.
pub struct RecentIds<const KEPT: usize, Note = ()> {
    newer: HashMap<PaymentId, Note>,
    older: HashMap<PaymentId, Note>,
}

impl<const KEPT: usize, Note> Default for RecentIds<KEPT, Note> {
    fn default() -> Self {
        Self { newer: HashMap::default(), older: HashMap::default() }
    }
}

impl<const KEPT: usize, Note> RecentIds<KEPT, Note> {
    /// The id's note, if it is remembered.
    pub fn get(&self, id: &PaymentId) -> Option<&Note> {
        self.newer.get(id).or_else(|| self.older.get(id))
    }

    /// Whether the id is remembered.
    pub fn contains(&self, id: &PaymentId) -> bool {
        self.get(id).is_some()
    }

    /// Says whether the id is new.
    pub fn note(&mut self, id: PaymentId, note: Note) -> bool {
        if self.newer.len() == KEPT {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        match self.newer.entry(id) {
            Entry::Vacant(place) if !self.older.contains_key(&id) => _ = place.insert(note),
            _ => return false,
        }
        true
    }
}

impl<const KEPT: usize> RecentIds<KEPT> {
    /// Says whether the id is new.
    pub fn insert(&mut self, id: PaymentId) -> bool {
        self.note(id, ())
    }
}
