//! A hash table from accounts to a few bytes each, with next to nothing wasted.
//!
//! A validator that keeps missing payments has several holes in nearly every account. An ordinary map would spend
//! more on empty slots and on pointers than on the holes. Here a bucket is one allocation that holds several records
//! end to end: a key, a length in two bytes, and the value. Checkpoints hold buckets as they are, so this layout and
//! the choice of a key's bucket are part of the log's format.

use std::ops::Range;

use super::AccountKey;

/// The table doubles when its buckets hold more records than this on average.
const LOAD: usize = 8;
/// A bucket grows in steps of this many bytes, so most insertions allocate nothing. Each allocation would miss the cache twice.
const GROWTH_BYTES: usize = 128;
const HEAD_BYTES: usize = size_of::<AccountKey>() + size_of::<u16>();

pub(super) struct Buckets {
    /// Their number is a power of two.
    buckets: Vec<Vec<u8>>,
    len: usize,
}

impl Default for Buckets {
    fn default() -> Self {
        Self { buckets: vec![Vec::new()], len: 0 }
    }
}

impl Buckets {
    /// `None` unless every bucket is whole records, with keys that belong there and differ, and with sound values.
    pub(super) fn load<'a>(
        saved: impl Iterator<Item = &'a [u8]>,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Option<Self> {
        let buckets: Vec<_> = saved.map(|bucket| copy_with_room(bucket, 0)).collect();
        let (mut len, mut keys) = (0, Vec::new());
        for (number, bucket) in buckets.iter().enumerate() {
            let mut end = 0;
            keys.clear();
            for (key, at) in records(bucket) {
                end = at.end;
                if index(key, buckets.len()) != number || !is_sound(&bucket.get(at)?[HEAD_BYTES..]) {
                    return None;
                }
                keys.push(u128::from_ne_bytes(key.0));
            }
            keys.sort_unstable();
            if end != bucket.len() || !keys.is_sorted_by(|one, next| one < next) {
                return None;
            }
            len += keys.len();
        }
        buckets.len().is_power_of_two().then_some(Self { buckets, len })
    }

    pub(super) fn save(&self) -> impl Iterator<Item = &[u8]> {
        self.buckets.iter().map(|bucket| &**bucket)
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (AccountKey, &[u8])> {
        self.buckets
            .iter()
            .flat_map(|bucket| records(bucket).map(|(key, at)| (key, &bucket[at][HEAD_BYTES..])))
    }

    /// The bytes that a search for `key` reads.
    pub(super) fn searched(&self, key: AccountKey) -> &[u8] {
        &self.buckets[index(key, self.buckets.len())]
    }

    pub(super) fn get(&self, key: AccountKey) -> Option<&[u8]> {
        let bucket = self.searched(key);
        find(bucket, key).map(|at| &bucket[at][HEAD_BYTES..])
    }

    pub(super) fn insert(&mut self, key: AccountKey, value: &[u8]) {
        let length = u16::try_from(value.len()).expect("values are short").to_le_bytes();
        let bucket = self.bucket(key);
        match find(bucket, key) {
            Some(at) if at.len() == HEAD_BYTES + value.len() => {
                bucket[at][HEAD_BYTES..].copy_from_slice(value)
            }
            old => {
                let is_new = old.map(|at| drop(bucket.drain(at))).is_none();
                let spare = bucket.capacity().checked_sub(bucket.len() + HEAD_BYTES + value.len());
                if spare.is_none_or(|spare| spare > 2 * GROWTH_BYTES) {
                    *bucket = copy_with_room(bucket, HEAD_BYTES + value.len());
                }
                [&key.0[..], &length, value].into_iter().for_each(|part| bucket.extend_from_slice(part));
                self.len += usize::from(is_new);
                self.make_room_for(self.len);
            }
        }
    }

    pub(super) fn remove(&mut self, key: AccountKey) {
        let bucket = self.bucket(key);
        if let Some(at) = find(bucket, key) {
            *bucket = [&bucket[..at.start], &bucket[at.end..]].concat();
            self.len -= 1;
        }
    }

    /// Grows, unless it is large enough for this many records in all.
    pub(super) fn make_room_for(&mut self, len: usize) {
        if len <= LOAD * self.buckets.len() {
            return;
        }
        let count = len.div_ceil(LOAD).next_power_of_two();
        // Each new bucket takes its records from one old one, so it is allocated once.
        let (old, mut gathered) = (&self.buckets, Vec::new());
        let gather = |number: usize| {
            let from = &old[number % old.len()];
            gathered.clear();
            let moving = records(from).filter(|&(key, _)| index(key, count) == number);
            moving.for_each(|(_, at)| gathered.extend_from_slice(&from[at]));
            copy_with_room(&gathered, 0)
        };
        let grown = (0..count).map(gather).collect();
        self.buckets = grown;
    }

    fn bucket(&mut self, key: AccountKey) -> &mut Vec<u8> {
        let index = index(key, self.buckets.len());
        &mut self.buckets[index]
    }
}

fn copy_with_room(bucket: &[u8], more_bytes: usize) -> Vec<u8> {
    let mut copy = Vec::with_capacity((bucket.len() + more_bytes).next_multiple_of(GROWTH_BYTES));
    copy.extend_from_slice(bucket);
    copy
}

/// A key is a salted hash already. Its first bytes chose the shard, so its last choose the bucket.
fn index(key: AccountKey, buckets: usize) -> usize {
    u32::from_le_bytes(*key.0.last_chunk().expect("16 bytes hold 4")) as usize & (buckets - 1)
}

fn find(bucket: &[u8], key: AccountKey) -> Option<Range<usize>> {
    records(bucket).find_map(|(held, at)| (held == key).then_some(at))
}

/// Each record's key, and where in the bucket the record is.
fn records(bucket: &[u8]) -> impl Iterator<Item = (AccountKey, Range<usize>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end;
        let (key, rest) = bucket[start..].split_first_chunk()?;
        end += HEAD_BYTES + usize::from(u16::from_le_bytes(*rest.first_chunk()?));
        Some((AccountKey(*key), start..end))
    })
}
