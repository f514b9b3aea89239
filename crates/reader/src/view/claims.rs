//! Which remembered payments claim the same money.
//!
//! Most payers have one payment in memory, a few have many thousands, and almost none overlap. So each payer's
//! claims are kept sorted and disjoint, and the few that did overlap one are kept aside and searched in full.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use tallyline_protocol::{Account, Offset, Range};

use super::memory::{EntryKey, MAX_RIVALS};
use crate::sharded::Sharded;

/// Beyond this, a payer's further double spends are matched only against its earlier payments. That can hide
/// a death or an offence from this reader, which an audit then finds; it never makes a report wrong.
const MAX_ASIDE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Claims(Sharded<Account, Line>);

#[derive(Debug)]
enum Line {
    One(Range, EntryKey),
    Many(Box<Many>),
}

#[derive(Debug, Default)]
struct Many {
    disjoint: BTreeMap<Offset, (Range, EntryKey)>,
    aside: Vec<(Range, EntryKey)>,
}

impl Claims {
    /// Adds a claim, and returns up to [`MAX_RIVALS`] others that overlap it.
    pub(super) fn insert(&mut self, payer: Account, range: Range, key: EntryKey) -> Vec<EntryKey> {
        let line = match self.0.of_mut(&payer).entry(payer) {
            Entry::Occupied(line) => line.into_mut(),
            Entry::Vacant(line) => {
                line.insert(Line::One(range, key));
                return Vec::new();
            }
        };
        let mut many = match std::mem::replace(line, Line::One(range, key)) {
            Line::Many(many) => many,
            Line::One(first, first_key) => {
                Box::new(Many { disjoint: [(first.start, (first, first_key))].into(), aside: Vec::new() })
            }
        };
        let rivals = many.insert(range, key);
        *line = Line::Many(many);
        rivals
    }

    /// Removes a claim, if it is there.
    pub(super) fn remove(&mut self, payer: &Account, range: Range, key: EntryKey) {
        let Entry::Occupied(mut line) = self.0.of_mut(payer).entry(*payer) else { return };
        let emptied = match line.get_mut() {
            Line::One(_, only) => *only == key,
            Line::Many(many) => {
                many.remove(range, key);
                many.disjoint.is_empty() && many.aside.is_empty()
            }
        };
        if emptied {
            line.remove();
        }
    }
}

impl Many {
    fn insert(&mut self, range: Range, key: EntryKey) -> Vec<EntryKey> {
        let below_end = self.disjoint.range(..range.end).rev().map(|(_, claim)| claim);
        let mut sorted = below_end.take_while(|(other, _)| other.overlaps(&range)).peekable();
        let is_disjoint = sorted.peek().is_none();
        let aside = self.aside.iter().filter(|(other, _)| other.overlaps(&range));
        let rivals = sorted.chain(aside).map(|&(_, rival)| rival).take(MAX_RIVALS).collect();
        if is_disjoint {
            self.disjoint.insert(range.start, (range, key));
        } else if self.aside.len() < MAX_ASIDE {
            self.aside.push((range, key));
        }
        rivals
    }

    fn remove(&mut self, range: Range, key: EntryKey) {
        if self.disjoint.get(&range.start) == Some(&(range, key)) {
            self.disjoint.remove(&range.start);
        } else {
            self.aside.retain(|&(_, other)| other != key);
        }
    }
}
