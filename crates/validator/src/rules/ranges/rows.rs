//! A hash table from accounts to a few bytes each, with next to nothing wasted.
//!
//! A validator that keeps missing payments has several holes in nearly every account. An ordinary map would spend
//! more on empty slots and on pointers than on the holes. Here the rows lie end to end in one allocation: a key, a length in
//! two bytes, and the value. A new row goes at the end, so it allocates nothing and waits for no memory. So does a row whose length changes,
//! which leaves a stale one behind. Checkpoints hold the live rows as they are, so a row's layout is part of the log's format.

use std::hint::black_box;
use std::ops::Range;

use smallvec::SmallVec;

use super::AccountKey;
use super::starts::Starts;

/// So many accounts are fetched from memory together. Those of a whole bundle would be out of the nearest caches again when their turn came.
pub(in crate::rules) const WARMED: usize = 32;

/// A full table is copied, with room for one more part in this many.
const SPARE_PART: usize = 8;
const KEY_BYTES: usize = size_of::<AccountKey>();
const HEAD_BYTES: usize = KEY_BYTES + size_of::<u16>();
/// The bit of a row's length that marks it as stale.
const STALE: u16 = 1 << 15;

#[derive(Default)]
pub(super) struct Rows {
    bytes: Vec<u8>,
    stale_bytes: usize,
    live_rows: usize,
    /// It has every live row, and some stale ones.
    starts: Starts,
}

struct Row {
    key: AccountKey,
    at: Range<usize>,
    is_stale: bool,
}

impl Rows {
    /// `None` unless every stretch is whole live rows, with keys that differ and sound values.
    pub(super) fn load(stretches: &[&[u8]], is_sound: impl Fn(&[u8]) -> bool) -> Option<Self> {
        let (mut table, mut end) = (Self { bytes: stretches.concat(), ..Self::default() }, 0);
        table.live_rows = rows(&table.bytes).count();
        table.starts = Starts::with_room_for(table.live_rows);
        for stretch in stretches {
            let stretch_end = end + stretch.len();
            while end < stretch_end {
                let row = Row::read(&table.bytes[..stretch_end], end)?;
                if row.is_stale || table.find(row.key).is_some() || !is_sound(&table.bytes[row.value()]) {
                    return None;
                }
                table.starts.add(row.key, end);
                end = row.at.end;
            }
        }
        Some(table)
    }

    /// The stretches of live rows.
    pub(super) fn save(&self) -> Vec<&[u8]> {
        let (mut stretches, mut start, mut stale_ahead) = (Vec::new(), 0, self.stale_bytes);
        let mut stale = rows(&self.bytes).filter(|row| row.is_stale);
        while stale_ahead > 0 {
            let at = stale.next().expect("every stale byte is in a stale row").at;
            stretches.extend((start < at.start).then(|| &self.bytes[start..at.start]));
            (start, stale_ahead) = (at.end, stale_ahead - at.len());
        }
        stretches.extend((start < self.bytes.len()).then(|| &self.bytes[start..]));
        stretches
    }

    pub(super) fn len(&self) -> usize {
        self.live_rows
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (AccountKey, &[u8])> {
        rows(&self.bytes).filter(|row| !row.is_stale).map(|row| (row.key, &self.bytes[row.value()]))
    }

    /// Brings into the processor's cache what these keys' votes will read and write. Each step is taken for all the keys
    /// before the next, so that they share its wait for memory.
    pub(super) fn warm<'a>(searches: impl Iterator<Item = (&'a Self, AccountKey)>) {
        let searches: SmallVec<[_; WARMED]> = searches.collect();
        touch(searches.iter().map(|&(table, key)| {
            let [first, last] = table.starts.searched(key);
            [first, last, table.bytes.last().unwrap_or(&0)]
        }));
        touch(searches.iter().filter_map(|&(table, key)| {
            let row = &table.bytes[table.starts.of(key).next()?..];
            Some([&row[0], row.get(2 * HEAD_BYTES).unwrap_or(&0)])
        }));
    }

    pub(super) fn get(&self, key: AccountKey) -> Option<&[u8]> {
        self.find(key).map(|row| &self.bytes[row.value()])
    }

    pub(super) fn insert(&mut self, key: AccountKey, value: &[u8]) {
        match self.find(key) {
            Some(row) if row.value().len() == value.len() => {
                return self.bytes[row.value()].copy_from_slice(value);
            }
            Some(_) => self.remove(key),
            None => {}
        }
        let length =
            u16::try_from(value.len()).ok().filter(|&length| length < STALE).expect("values are short");
        self.make_room(HEAD_BYTES + value.len());
        self.starts.add(key, self.bytes.len());
        self.live_rows += 1;
        [&key.0[..], &length.to_le_bytes(), value]
            .into_iter()
            .for_each(|part| self.bytes.extend_from_slice(part));
    }

    pub(super) fn remove(&mut self, key: AccountKey) {
        let Some(row) = self.find(key) else { return };
        self.live_rows -= 1;
        let length = row.value().len() as u16 | STALE;
        self.bytes[row.at.clone()][KEY_BYTES..HEAD_BYTES].copy_from_slice(&length.to_le_bytes());
        self.stale_bytes += row.at.len();
    }

    fn find(&self, key: AccountKey) -> Option<Row> {
        let mut rows =
            self.starts.of(key).map(|start| Row::read(&self.bytes, start).expect("rows are whole"));
        rows.find(|row| row.key == key && !row.is_stale)
    }

    /// Makes room for one more row.
    fn make_room(&mut self, row_bytes: usize) {
        let mut have_moved = false;
        if self.bytes.capacity() - self.bytes.len() < row_bytes {
            let needed = self.bytes.len() - self.stale_bytes + row_bytes;
            let mut bytes = Vec::with_capacity(needed + needed / SPARE_PART);
            self.save().into_iter().for_each(|stretch| bytes.extend_from_slice(stretch));
            (self.bytes, have_moved) = (bytes, std::mem::take(&mut self.stale_bytes) > 0);
        }
        if have_moved || self.starts.is_full() {
            self.starts = Starts::with_room_for(self.live_rows + 1);
            for row in rows(&self.bytes).filter(|row| !row.is_stale) {
                self.starts.add(row.key, row.at.start);
            }
        }
    }
}

impl Row {
    /// `None` unless a whole row starts there.
    fn read(bytes: &[u8], start: usize) -> Option<Self> {
        let (key, rest) = bytes[start..].split_first_chunk()?;
        let length = u16::from_le_bytes(*rest.first_chunk()?);
        let at = start..start + HEAD_BYTES + usize::from(length & !STALE);
        (at.end <= bytes.len()).then_some(Self { key: AccountKey(*key), at, is_stale: length & STALE != 0 })
    }

    fn value(&self) -> Range<usize> {
        self.at.start + HEAD_BYTES..self.at.end
    }
}

fn rows(bytes: &[u8]) -> impl Iterator<Item = Row> {
    std::iter::successors(Row::read(bytes, 0), |row| Row::read(bytes, row.at.end))
}

/// Reads these bytes in a loop so short that the processor asks for them all at once.
fn touch<'a, const N: usize>(bytes: impl Iterator<Item = [&'a u8; N]>) {
    let bytes: SmallVec<[_; WARMED]> = bytes.collect();
    black_box(bytes.as_flattened().iter().fold(0, |all, &byte| all ^ byte));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_a_map_would_and_so_does_its_saved_form(
            changes in prop::collection::vec((0..200u8, prop::option::weighted(0.9, 0..40usize), any::<u8>()), 0..1500),
        ) {
            let (mut table, mut map) = (Rows::default(), BTreeMap::new());
            for (key, length, byte) in changes {
                let key = AccountKey([key; 16]);
                match length.map(|length| vec![byte; length]) {
                    Some(value) => (table.insert(key, &value), map.insert(key, value)),
                    None => (table.remove(key), map.remove(&key)),
                };
                prop_assert_eq!(table.get(key), map.get(&key).map(Vec::as_slice));
            }
            for table in [&table, &Rows::load(&table.save(), |_| true).unwrap()] {
                prop_assert_eq!((table.len(), table.iter().count()), (map.len(), map.len()));
                prop_assert!(map.iter().all(|(&key, value)| table.get(key) == Some(value)));
            }
        }
    }
}
