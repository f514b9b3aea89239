//! The accounts whose keys share a prefix.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Range, RangeSet};

use super::holes::{check_room, opens_a_hole};
use super::packing::{MAX_PACKED, Packed, count_packed, including, pack, unpack};
use super::pages::Pages;
use super::{AccountKey, Later, Line, Rows, Taken, Yes};

/// The keys are salted already, and a fixed order makes the log's bytes a function of its inputs.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// An account is in `many` if it has more ranges than are packed together, and otherwise in `few`.
#[derive(Default)]
pub(super) struct Shard {
    /// Each value is the account's line, and then its ranges.
    few: Rows,
    many: HashMap<AccountKey, (Line, Pages)>,
    pub(super) later: Later,
    /// The holes of the accounts in `many`.
    busy_holes: usize,
}

/// A shard's form in the log, after its number and the number of shards.
#[derive(Serialize, Deserialize)]
pub(super) struct Saved<'a> {
    /// Stretches of whole rows.
    #[serde(borrow)]
    pub(super) rows: Vec<Raw<'a>>,
    /// The accounts with too many ranges for a row, each packed in one piece.
    pub(super) paged: Vec<(AccountKey, Bytes)>,
    pub(super) later: Vec<(AccountKey, super::LaterVote)>,
}

/// Bytes that are written and read whole, and not one at a time.
#[derive(Deserialize)]
pub(super) struct Raw<'a>(pub(super) &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(self.0)
    }
}

fn join(line: &Line, ranges: impl Iterator<Item = Range>) -> Packed {
    let mut value = Packed::from_slice(postcard::to_slice(line, &mut [0; 64]).expect("a line is shorter"));
    pack(ranges, &mut value);
    value
}

/// The line and the packed ranges that [`join`] was given.
fn split(value: &[u8]) -> Option<(Line, &[u8])> {
    postcard::take_from_bytes(value).ok()
}

impl Shard {
    /// `None` unless [`Self::save`] could have made this.
    pub(super) fn load(saved: &Saved) -> Option<Self> {
        let is_few = |value: &[u8]| {
            split(value).and_then(|(_, packed)| count_packed(packed)).is_some_and(|count| count <= MAX_PACKED)
        };
        let few = Rows::load(&Vec::from_iter(saved.rows.iter().map(|stretch| stretch.0)), is_few)?;
        let mut shard = Self { few, ..Self::default() };
        for (key, value) in &saved.paged {
            let (line, packed) = split(value)?;
            if count_packed(packed)? <= MAX_PACKED
                || shard.few.get(*key).is_some()
                || shard.many.contains_key(key)
            {
                return None;
            }
            shard.put(*key, line, &unpack(packed).collect::<Vec<_>>().into());
        }
        saved.later.iter().all(|(key, vote)| shard.later.insert(*key, vote)).then_some(shard)
    }

    pub(super) fn save(&self) -> Saved<'_> {
        let paged =
            self.many.iter().map(|(&key, (line, pages))| (key, join(line, pages.ranges()).into_vec().into()));
        Saved {
            rows: self.few.save().into_iter().map(Raw).collect(),
            paged: paged.collect(),
            later: self.later.iter().collect(),
        }
    }

    pub(super) fn accounts(&self) -> usize {
        self.few.len() + self.many.len()
    }

    pub(super) fn busy_holes(&self) -> usize {
        self.busy_holes
    }

    pub(super) fn searched(&self) -> &Rows {
        // A vote reads these too, and they lie on other lines of the cache.
        std::hint::black_box((self.many.len(), self.later.len()));
        &self.few
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = AccountKey> {
        let later = self.later.iter().map(|(key, _)| key);
        self.few.iter().map(|(key, _)| key).chain(self.many.keys().copied()).chain(later)
    }

    #[cfg(test)]
    pub(super) fn for_each(&self, mut take: impl FnMut(AccountKey, &[Range])) {
        self.few.iter().for_each(|(key, _)| take(key, &self.one_of_few(key).1.collect::<Vec<_>>()));
        self.many.iter().for_each(|(&key, (_, pages))| take(key, &pages.ranges().collect::<Vec<_>>()));
    }

    /// An account's line, and how much of `range` is taken.
    pub(super) fn look(&self, key: AccountKey, range: Range) -> (Line, Taken) {
        let (line, overlapping) = match self.many.get(&key) {
            Some((line, pages)) => (*line, pages.overlapping(&range)),
            None => {
                let (line, mut ranges) = self.one_of_few(key);
                (line, ranges.find(|held| held.overlaps(&range)))
            }
        };
        // Held ranges that touch are joined, so `range` is wholly taken only if a single one covers it.
        let taken = match overlapping {
            None => Taken::Nothing,
            Some(held) if held.start <= range.start && range.end <= held.end => Taken::All,
            Some(_) => Taken::Part,
        };
        (line, taken)
    }

    /// Whether a free range may be taken by a signer who may leave `most_holes`, or by the bank if that is `None`.
    pub(super) fn check_holes(
        &self,
        key: AccountKey,
        yes: &Yes,
        most_holes: Option<usize>,
    ) -> Result<(), Refusal> {
        self.many.get(&key).map_or(Ok(()), |(_, pages)| check_room(pages, yes, most_holes, self.busy_holes))
    }

    /// Whether taking a free range would leave its account with more to keep.
    pub(super) fn would_grow(&self, key: AccountKey, yes: &Yes) -> bool {
        let Some((_, pages)) = self.many.get(&key) else {
            let joined: Vec<_> = self.one_of_few(key).1.chain(yes.points()).collect();
            return RangeSet::from(joined).ranges().len() > self.one_of_few(key).1.count();
        };
        opens_a_hole(pages, yes)
    }

    /// Each account, with the number of its ranges.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (AccountKey, usize)> {
        let few =
            self.few.iter().map(|(key, value)| (key, unpack(split(value).unwrap_or_default().1).count()));
        few.chain(self.many.iter().map(|(&key, (_, pages))| (key, pages.len())))
    }

    /// Records a yes, whatever the rules say. Returns how many more ranges the account now has, and the archive of each later
    /// vote that its floor has passed.
    pub(super) fn add(&mut self, key: AccountKey, yes: &Yes) -> (isize, Vec<u16>) {
        let (line, before, after) = if let Some((held, pages)) = self.many.get_mut(&key) {
            let (line, before) = (std::mem::replace(held, held.after_yes(yes)), pages.len());
            self.busy_holes -= pages.holes();
            yes.points().into_iter().for_each(|range| pages.insert(range));
            let after = pages.len();
            if after > MAX_PACKED {
                self.busy_holes += pages.holes();
            } else {
                let ranges: Vec<_> = pages.ranges().collect();
                self.many.remove(&key);
                self.put(key, line.after_yes(yes), &ranges.into());
            }
            (line, before, after)
        } else {
            let ((line, held), [below, claimed]) = (self.one_of_few(key), yes.points());
            let (mut before, mut after) = (0, 0);
            let ranges = including(including(held.inspect(|_| before += 1), below), claimed);
            let value = join(&line.after_yes(yes), ranges.inspect(|_| after += 1));
            if after <= MAX_PACKED {
                self.few.insert(key, &value);
            } else {
                let (line, packed) = split(&value).expect("it has just been joined");
                self.put(key, line, &unpack(packed).collect::<Vec<_>>().into());
            }
            (line, before, after)
        };
        let forgotten = if yes.floor > line.floor { self.later.forget(key, yes.floor) } else { Vec::new() };
        (after as isize - before as isize, forgotten)
    }

    /// The line and ranges of an account that is not in `many`.
    fn one_of_few(&self, key: AccountKey) -> (Line, impl Iterator<Item = Range>) {
        let held =
            self.few.get(key).map(|value| split(value).expect("values are checked as they are loaded"));
        let (line, packed) = held.unwrap_or_default();
        (line, unpack(packed))
    }

    /// Sets the line and ranges of such an account.
    fn put(&mut self, key: AccountKey, line: Line, set: &RangeSet) {
        if set.ranges().len() <= MAX_PACKED {
            self.few.insert(key, &join(&line, set.ranges().iter().copied()));
        } else {
            let pages = Pages::new(set);
            self.busy_holes += pages.holes();
            self.few.remove(key);
            self.many.insert(key, (line, pages));
        }
    }
}
