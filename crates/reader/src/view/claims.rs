//! Which remembered payments claim the same money.
//!
//! Most payers have one payment in memory, a few have many thousands, and almost none overlap. So each payer's
//! claims are kept sorted and disjoint, and the few that did overlap one are kept aside and searched in full.

use std::collections::BTreeMap;

use tallyline_protocol::{Account, Offset, Range};

use super::entry::Entry;
use super::lookup::Lookup;
use super::memory::{EntryKey, MAX_RIVALS};
use super::pages::Pages;

/// Beyond this, a payer's further double spends are matched only against its earlier payments. That can hide
/// a death or an offence from this reader, which an audit then finds; it never makes a report wrong.
const MAX_ASIDE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Claims {
    by_payer: Lookup<Line>,
    busy: Pages<(Account, Many)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Line {
    One(EntryKey),
    /// An index into `busy`.
    Many(u32),
}

#[derive(Debug, Default)]
struct Many {
    disjoint: BTreeMap<Offset, (Range, EntryKey)>,
    aside: Vec<(Range, EntryKey)>,
}

impl Claims {
    /// Adds a payment's claim, and returns up to [`MAX_RIVALS`] others that overlap it.
    pub(super) fn insert(&mut self, key: EntryKey, entries: &Pages<Entry>) -> Vec<EntryKey> {
        let Entry { payer, range, .. } = *key.of(entries);
        let is_payers = |line| match line {
            Line::One(other) => EntryKey::of(other, entries).payer == payer,
            Line::Many(at) => self.busy[at].0 == payer,
        };
        let at = match self.by_payer.find(&payer, is_payers) {
            None => {
                self.by_payer.insert(&payer, Line::One(key));
                return Vec::new();
            }
            Some(Line::One(first)) => {
                let at = self.busy.insert((payer, Many::default()));
                self.busy[at].1.insert(first.of(entries).range, first);
                self.by_payer.remove(&payer, Line::One(first));
                self.by_payer.insert(&payer, Line::Many(at));
                at
            }
            Some(Line::Many(at)) => at,
        };
        self.busy[at].1.insert(range, key)
    }

    /// Removes a payment's claim, if it is there.
    pub(super) fn remove(&mut self, key: EntryKey, &Entry { payer, range, .. }: &Entry) {
        let is_payers = |line| matches!(line, Line::Many(at) if self.busy[at].0 == payer);
        if !self.by_payer.remove(&payer, Line::One(key))
            && let Some(line @ Line::Many(at)) = self.by_payer.find(&payer, is_payers)
        {
            let many = &mut self.busy[at].1;
            many.remove(range, key);
            if many.disjoint.is_empty() && many.aside.is_empty() {
                self.busy.remove(at);
                self.by_payer.remove(&payer, line);
            }
        }
    }

    /// The payer's payments that start in `range`, lowest first, if it has several.
    pub(super) fn starting_in(&self, payer: &Account, range: Range) -> impl Iterator<Item = EntryKey> {
        let is_payers = |line| matches!(line, Line::Many(at) if self.busy[at].0 == *payer);
        let claims = match self.by_payer.find(payer, is_payers) {
            Some(Line::Many(at)) if !range.is_empty() => {
                Some(self.busy[at].1.disjoint.range(range.start..range.end))
            }
            _ => None,
        };
        claims.into_iter().flatten().map(|(_, &(_, key))| key)
    }

    pub(super) fn warm(&self, payers: impl Iterator<Item = Account>) {
        self.by_payer.warm(payers);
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
