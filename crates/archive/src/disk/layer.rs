//! The rows of a table that are in memory.
//!
//! A row whose key starts with a hash would miss the cache at every level of a B-tree. It is pushed on a small pile
//! instead, chosen by the key's first bits, and a lookup reads that whole pile. A pile that grows, as a busy
//! account's does, is emptied into the tree, so no choice of keys makes a lookup slow.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tallyline_store::Direction;

/// About 200 rows each, at a checkpoint of the default size.
const PILE_BITS: u32 = 12;
const MAX_PILE_ROWS: usize = 512;

pub(super) struct Layer<const N: usize, V> {
    tree: BTreeMap<[u64; N], V>,
    /// All or none.
    piles: Vec<Vec<([u64; N], V)>>,
    rows: usize,
    /// The keys whose rows in older layers are gone.
    hidden: BTreeSet<[u64; N]>,
}

/// So many of these sorted rows, from one end.
pub(super) fn first<T>(
    mut rows: impl DoubleEndedIterator<Item = T>,
    direction: Direction,
    limit: usize,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if direction == Direction::Ascending { rows.next() } else { rows.next_back() })
        .take(limit)
}

fn pile_of(key: &[u64]) -> usize {
    (key[0] >> (u64::BITS - PILE_BITS)) as usize
}

impl<const N: usize, V: Clone> Layer<N, V> {
    pub fn new() -> Self {
        Self { tree: BTreeMap::new(), piles: Vec::new(), rows: 0, hidden: BTreeSet::new() }
    }

    /// How many rows have been added.
    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn insert(&mut self, key: [u64; N], value: V) {
        self.rows += usize::from(self.tree.insert(key, value).is_none());
    }

    /// Adds a row that is as good as any other with its key, and that is looked for only with [`Self::range`].
    pub fn pile(&mut self, key: [u64; N], value: V) {
        self.piles.resize_with(1 << PILE_BITS, Vec::new);
        let pile = &mut self.piles[pile_of(&key)];
        pile.push((key, value));
        self.rows += 1;
        if pile.len() == MAX_PILE_ROWS {
            self.tree.extend(pile.drain(..));
        }
    }

    pub fn remove(&mut self, key: &[u64; N]) {
        self.tree.remove(key);
        self.piles.get_mut(pile_of(key)).into_iter().for_each(|pile| pile.retain(|(held, _)| held != key));
    }

    pub fn hide(&mut self, key: [u64; N]) {
        self.hidden.insert(key);
    }

    pub fn hidden(&self, range: &RangeInclusive<[u64; N]>) -> impl Iterator<Item = [u64; N]> {
        self.hidden.range(range.clone()).copied()
    }

    /// Every row and every hidden key once, in order.
    pub fn changes(&self) -> impl Iterator<Item = (&[u64; N], Option<&V>)> {
        let (mut rows, mut hidden) = (self.sorted().peekable(), self.hidden.iter().peekable());
        std::iter::from_fn(move || {
            let next_row = rows.peek().map(|&(key, _)| key);
            match hidden.next_if(|&key| next_row.is_none_or(|row| key <= row)) {
                Some(key) if Some(key) != next_row => Some((key, None)),
                _ => rows.next().map(|(key, value)| (key, Some(value))),
            }
        })
    }

    pub fn get(&self, key: &[u64; N]) -> Option<&V> {
        self.tree.get(key)
    }

    pub fn get_mut(&mut self, key: &[u64; N]) -> Option<&mut V> {
        self.tree.get_mut(key)
    }

    /// At least the first `limit` rows of a range, in no order.
    pub fn range(
        &self,
        range: &RangeInclusive<[u64; N]>,
        direction: Direction,
        limit: usize,
    ) -> impl Iterator<Item = ([u64; N], V)> {
        let piles = self.piles.get(pile_of(range.start())..=pile_of(range.end())).unwrap_or_default();
        let piled = piles.iter().flatten().filter(|(key, _)| range.contains(key)).cloned();
        first(self.tree.range(range.clone()), direction, limit)
            .map(|(key, value)| (*key, value.clone()))
            .chain(piled)
    }

    /// Every row once, in order.
    fn sorted(&self) -> impl Iterator<Item = (&[u64; N], &V)> {
        let mut tree = self.tree.iter().peekable();
        (0..1 << PILE_BITS).flat_map(move |pile| {
            let mut rows: Vec<_> =
                self.piles.get(pile).into_iter().flatten().map(|(key, value)| (key, value)).collect();
            rows.extend(std::iter::from_fn(|| tree.next_if(|(key, _)| pile_of(*key) == pile)));
            rows.sort_unstable_by_key(|&(key, _)| key);
            rows.dedup_by_key(|&mut (key, _)| key);
            rows
        })
    }
}
