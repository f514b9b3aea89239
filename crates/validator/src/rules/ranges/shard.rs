//! The accounts whose keys share a prefix.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Offset, Range, RangeSet};

use super::AccountKey;
use super::buckets::Buckets;
use super::holes::{allowed, check_room, opens_a_hole};
use super::packing::{MAX_PACKED, count_packed, pack, unpack};
use super::pages::Pages;

/// The keys are salted already, and a fixed order makes the log's bytes a function of its inputs.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// An account is in `many` if it has more ranges than are packed together, and otherwise in `few`.
#[derive(Default)]
pub(super) struct Shard {
    few: Buckets,
    many: HashMap<AccountKey, Pages>,
    /// The holes of the accounts in `many`.
    busy_holes: usize,
}

/// A shard's form in the log, after its number and the number of shards.
#[derive(Serialize, Deserialize)]
pub(super) struct Saved<'a> {
    #[serde(borrow)]
    pub(super) buckets: Vec<Raw<'a>>,
    /// The accounts with too many ranges for a bucket, each packed in one piece.
    pub(super) paged: Vec<(AccountKey, Bytes)>,
}

/// Bytes that are written and read whole, and not one at a time.
#[derive(Deserialize)]
pub(super) struct Raw<'a>(pub(super) &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(self.0)
    }
}

impl Shard {
    /// `None` unless [`Self::save`] could have made this.
    pub(super) fn load(saved: &Saved) -> Option<Self> {
        let is_few = |packed: &[u8]| count_packed(packed).is_some_and(|count| count <= MAX_PACKED);
        let few = Buckets::load(saved.buckets.iter().map(|bucket| bucket.0), is_few)?;
        let mut shard = Self { few, ..Self::default() };
        for (key, packed) in &saved.paged {
            if count_packed(packed)? <= MAX_PACKED
                || shard.few.get(*key).is_some()
                || shard.many.contains_key(key)
            {
                return None;
            }
            shard.put(*key, &unpack(packed).collect::<Vec<_>>().into());
        }
        Some(shard)
    }

    pub(super) fn save(&self) -> Saved<'_> {
        let paged = self.many.iter().map(|(&key, pages)| {
            let mut packed = Vec::new();
            pack(pages.ranges(), &mut packed);
            (key, packed.into())
        });
        Saved { buckets: self.few.save().map(Raw).collect(), paged: paged.collect() }
    }

    pub(super) fn accounts(&self) -> usize {
        self.few.len() + self.many.len()
    }

    pub(super) fn busy_holes(&self) -> usize {
        self.busy_holes
    }

    pub(super) fn searched(&self, key: AccountKey) -> &[u8] {
        self.few.searched(key)
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = AccountKey> {
        self.few.iter().map(|(key, _)| key).chain(self.many.keys().copied())
    }

    #[cfg(test)]
    pub(super) fn for_each(&self, mut take: impl FnMut(AccountKey, &[Range])) {
        let mut ranges = Vec::new();
        for (key, packed) in self.few.iter() {
            ranges.clear();
            ranges.extend(unpack(packed));
            take(key, &ranges);
        }
        self.many.iter().for_each(|(&key, pages)| take(key, &pages.ranges().collect::<Vec<_>>()));
    }

    /// Whether a payment with this range and floor may be stamped.
    pub(super) fn check(
        &self,
        key: AccountKey,
        floor: Offset,
        range: Range,
        most_holes: usize,
    ) -> Result<(), Refusal> {
        match self.many.get(&key) {
            Some(pages) if pages.overlaps(&range) => Err(Refusal::Overlaps),
            Some(pages) => check_room(pages, allowed(most_holes, self.busy_holes), floor, range),
            None if self.few_ranges(key).any(|held| held.overlaps(&range)) => Err(Refusal::Overlaps),
            None => Ok(()),
        }
    }

    /// Whether a payment that passes [`Self::check`] would leave its account with more to keep.
    pub(super) fn would_grow(&self, key: AccountKey, floor: Offset, range: Range) -> bool {
        let Some(pages) = self.many.get(&key) else {
            let joined: Vec<_> = self.few_ranges(key).chain([Range::below(floor), range]).collect();
            return RangeSet::from(joined).ranges().len() > self.few_ranges(key).count();
        };
        opens_a_hole(pages, floor, range)
    }

    /// Each account, with the number of its ranges.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (AccountKey, usize)> {
        let few = self.few.iter().map(|(key, packed)| (key, unpack(packed).count()));
        few.chain(self.many.iter().map(|(&key, pages)| (key, pages.len())))
    }

    /// Adds points to an account, whether or not it has some of them. Returns how many more ranges it now has.
    pub(super) fn add(&mut self, key: AccountKey, added: &[Range]) -> isize {
        let Some(pages) = self.many.get_mut(&key) else {
            let mut ranges = Vec::with_capacity(MAX_PACKED + added.len());
            ranges.extend(self.few_ranges(key));
            let before = ranges.len();
            ranges.extend_from_slice(added);
            let set = RangeSet::from(ranges);
            self.put(key, &set);
            return set.ranges().len() as isize - before as isize;
        };
        let before = pages.len();
        self.busy_holes -= pages.holes();
        if added.len() <= MAX_PACKED {
            added.iter().for_each(|&range| pages.insert(range));
        } else {
            *pages = Pages::new(&pages.ranges().chain(added.iter().copied()).collect::<Vec<_>>().into());
        }
        let after = pages.len();
        if after > MAX_PACKED {
            self.busy_holes += pages.holes();
        } else {
            let ranges: Vec<_> = pages.ranges().collect();
            self.many.remove(&key);
            self.put(key, &ranges.into());
        }
        after as isize - before as isize
    }

    fn few_ranges(&self, key: AccountKey) -> impl Iterator<Item = Range> {
        unpack(self.few.get(key).unwrap_or_default())
    }

    /// Sets the ranges of an account that is not in `many`.
    fn put(&mut self, key: AccountKey, set: &RangeSet) {
        if set.ranges().len() <= MAX_PACKED {
            let mut packed = Vec::with_capacity(8 * set.ranges().len());
            pack(set.ranges().iter().copied(), &mut packed);
            self.few.insert(key, &packed);
        } else {
            let pages = Pages::new(set);
            self.busy_holes += pages.holes();
            self.few.remove(key);
            self.many.insert(key, pages);
        }
    }
}
