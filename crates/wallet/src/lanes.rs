//! Numbered items in lanes that take turns, so that a long lane delays no other.

use std::collections::VecDeque;

use foldhash::HashMap;
use tallyline_protocol::Account;

/// An item's payer, if payers take turns.
pub(crate) type Lane = Option<Account>;

#[derive(Default)]
pub(crate) struct Lanes {
    /// None is empty.
    items: HashMap<Lane, VecDeque<u64>>,
    turns: VecDeque<Lane>,
    count: usize,
}

impl Lanes {
    pub fn push(&mut self, lane: Lane, number: u64) {
        let items = self.items.entry(lane).or_default();
        self.turns.extend(items.is_empty().then_some(lane));
        items.push_back(number);
        self.count += 1;
    }

    /// Removes the next so many, or all if there are fewer.
    pub fn take(&mut self, most: usize) -> Vec<u64> {
        std::iter::from_fn(|| self.pop()).take(most).collect()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.items.values().flatten().copied()
    }

    fn pop(&mut self) -> Option<u64> {
        let lane = self.turns.pop_front()?;
        let items = self.items.get_mut(&lane).expect("only a lane with items has a turn");
        let number = items.pop_front();
        match items.is_empty() {
            true => drop(self.items.remove(&lane)),
            false => self.turns.push_back(lane),
        }
        self.count -= 1;
        number
    }
}
