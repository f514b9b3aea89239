//! Where each account's row starts. A usual hash table keeps its tags apart from its values, and so waits for memory twice.
//! Here they share a line of the cache, and a search goes on from slot to slot until it meets an empty one.

use super::AccountKey;

/// How many eighths of its slots an index has filled when it is new, and when it takes no more rows.
const EIGHTHS_FULL: (usize, usize) = (4, 6);

#[derive(Default)]
pub(super) struct Starts {
    slots: Vec<Slot>,
    used: usize,
}

/// A slot is empty if its tag is zero.
#[derive(Clone, Copy, Default)]
struct Slot {
    tag: u8,
    start: [u8; 4],
}

impl Starts {
    pub(super) fn with_room_for(rows: usize) -> Self {
        Self { slots: vec![Slot::default(); 8 * (rows + 1) / EIGHTHS_FULL.0], used: 0 }
    }

    pub(super) fn is_full(&self) -> bool {
        8 * (self.used + 1) > EIGHTHS_FULL.1 * self.slots.len()
    }

    /// The starts of all the rows that have this key, and now and then of another.
    pub(super) fn of(&self, key: AccountKey) -> impl Iterator<Item = usize> {
        let used = self.path(key).map(|at| self.slots[at]).take_while(|slot| slot.tag != 0);
        used.filter(move |slot| slot.tag == tag(key)).map(|slot| u32::from_le_bytes(slot.start) as usize)
    }

    /// A byte at each end of the slots that a search usually reads.
    pub(super) fn searched(&self, key: AccountKey) -> [&u8; 2] {
        [0, 4].map(|step| self.slots.get(self.first(key) + step).map_or(&0, |slot| &slot.tag))
    }

    pub(super) fn add(&mut self, key: AccountKey, start: usize) {
        let start = u32::try_from(start).expect("quotas keep a shard far below 4 GiB").to_le_bytes();
        let empty = self.path(key).find(|&at| self.slots[at].tag == 0).expect("room is made first");
        self.slots[empty] = Slot { tag: tag(key), start };
        self.used += 1;
    }

    fn path(&self, key: AccountKey) -> impl Iterator<Item = usize> + use<> {
        let first = self.first(key);
        (first..self.slots.len()).chain(0..first)
    }

    /// A key is a salted hash already. Its first bytes chose the shard, so its last are used here.
    fn first(&self, key: AccountKey) -> usize {
        let share = u32::from_le_bytes(*key.0.last_chunk().expect("16 bytes hold 4"));
        ((u64::from(share) * self.slots.len() as u64) >> u32::BITS) as usize
    }
}

fn tag(key: AccountKey) -> u8 {
    key.0[8].max(1)
}
