//! Which points of each account's line this validator has stamped. This is all the state that safety needs.
//!
//! Points are only ever added, so applying the same stamp or checkpoint slice twice, or in another order,
//! gives the same table. The table is sharded so that neither growing a shard nor copying one into the log
//! holds up a seal for long.

use std::hint::black_box;

use serde::{Deserialize, Serialize};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Account, Domain, Offset, Range, RangeSet, SecretKey, Terms};

/// The keys are salted already, and a fixed order makes the log's bytes a function of its inputs.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// An account with this many holes is refused new ones.
pub const MAX_HOLES: usize = 4096;

/// A refusal names this many holes, the lowest.
const NAMED_HOLES: usize = 16;

const TWO_TO_THE_32: f64 = (1u64 << 32) as f64;

/// A salted hash of an account. Half the size of the account, and nobody else can aim it at one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct AccountKey([u8; 16]);

/// Makes [`AccountKey`]s.
#[derive(Clone, Copy)]
pub(super) struct Salt([u8; 16]);

/// Everything below `solid`, and perhaps one range above it: the state of an account with at most one hole.
/// One outage leaves a hole in nearly every account, so that case must be as small as the usual one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Compact {
    solid: Offset,
    island: Range,
}

/// The accounts whose keys share a prefix. An account is in at most one of the two maps.
#[derive(Default, Serialize)]
pub(super) struct Shard {
    compact: HashMap<AccountKey, Compact>,
    scattered: HashMap<AccountKey, RangeSet>,
}

/// A [`Shard`] as read back from the log.
#[derive(Deserialize)]
pub(super) struct SavedShard {
    compact: Vec<(AccountKey, Compact)>,
    scattered: Vec<(AccountKey, RangeSet)>,
}

pub(super) struct Ranges {
    shards: Vec<Shard>,
}

impl Salt {
    pub(super) fn new(key: &SecretKey) -> Self {
        Self(first_half(Domain::Account.hash_bytes(&[b"salt", &key.seed()]).0))
    }

    pub(super) fn key(&self, account: &Account) -> AccountKey {
        AccountKey(first_half(
            Domain::Account.hash_bytes(&[&self.0, &account.bank.0.to_le_bytes(), &account.key.0]).0,
        ))
    }
}

fn first_half(digest: [u8; 32]) -> [u8; 16] {
    *digest.first_chunk().expect("32 bytes hold 16")
}

impl Ranges {
    pub(super) fn new(shard_bits: u8) -> Self {
        Self { shards: (0..1usize << shard_bits).map(|_| Shard::default()).collect() }
    }

    pub(super) fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub(super) fn accounts(&self) -> usize {
        self.shards.iter().map(|shard| shard.compact.len() + shard.scattered.len()).sum()
    }

    /// Brings these accounts into the processor's cache. The table is far larger than that, and the waits for memory
    /// overlap only in a loop that does nothing else.
    pub(super) fn warm(&self, keys: &[AccountKey]) {
        let shards: Vec<_> = keys.iter().map(|&key| &self.shards[self.index(key)].compact).collect();
        black_box(shards.iter().map(|shard| shard.len()).sum::<usize>());
        black_box(shards.iter().zip(keys).filter(|(shard, key)| shard.contains_key(key)).count());
    }

    /// Takes the payment's range and floor, unless a rule forbids it. A refusal changes nothing.
    pub(super) fn claim(&mut self, key: AccountKey, terms: &Terms) -> Result<(), Refusal> {
        let (shard, range) = (self.shard(key), terms.range());
        if shard.extend_solid(key, range) {
            return Ok(());
        }
        shard.update(key, |held| {
            if held.overlaps(&range) {
                return Err(Refusal::Overlaps);
            }
            check_holes(held, terms.floor, range)?;
            held.insert(Range::below(terms.floor));
            held.insert(range);
            Ok(())
        })
    }

    /// Takes a range and floor that were claimed before a restart.
    pub(super) fn restore(&mut self, key: AccountKey, floor: Offset, range: Range) {
        let shard = self.shard(key);
        if !shard.extend_solid(key, range) {
            shard.add(key, &[Range::below(floor), range]);
        }
    }

    /// Whether a slice's accounts all belong in the shard that it is said to be of.
    pub(super) fn is_of_shard(&self, saved: &SavedShard, shard: usize) -> bool {
        let mut keys =
            saved.compact.iter().map(|(key, _)| key).chain(saved.scattered.iter().map(|(key, _)| key));
        keys.all(|&key| self.index(key) == shard)
    }

    /// Takes everything in a checkpoint's slice.
    pub(super) fn restore_shard(&mut self, saved: SavedShard) {
        if let Some(&(key, _)) = saved.compact.first() {
            let compact = &mut self.shard(key).compact;
            compact.reserve(saved.compact.len().saturating_sub(compact.len()));
        }
        for (key, compact) in saved.compact {
            let shard = self.shard(key);
            if shard.compact.contains_key(&key) || shard.scattered.contains_key(&key) {
                shard.add(key, &[Range::below(compact.solid), compact.island]);
            } else {
                shard.compact.insert(key, compact);
            }
        }
        for (key, held) in saved.scattered {
            self.shard(key).add(key, held.ranges());
        }
    }

    fn shard(&mut self, key: AccountKey) -> &mut Shard {
        let index = self.index(key);
        &mut self.shards[index]
    }

    /// The last shard gets twice the share of the first. Equal shards would all fill up and double in the same
    /// few seconds, on every validator at once.
    fn index(&self, key: AccountKey) -> usize {
        let uniform =
            f64::from(u32::from_le_bytes(*key.0.first_chunk().expect("16 bytes hold 4"))) / TWO_TO_THE_32;
        // IEEE 754 fixes every bit of a square root, so an account's shard is the same on any machine.
        let sloped = (1.0 + 3.0 * uniform).sqrt() - 1.0;
        (sloped * self.shards.len() as f64) as usize
    }
}

fn check_holes(held: &RangeSet, floor: Offset, range: Range) -> Result<(), Refusal> {
    if held.ranges().len() < MAX_HOLES {
        return Ok(());
    }
    let holes = |set: &RangeSet| set.missing(Range::below(set.end())).count();
    let mut floored = held.clone();
    floored.insert(Range::below(floor));
    let mut after = floored.clone();
    after.insert(range);
    if holes(&after) <= MAX_HOLES.max(holes(&floored)) {
        return Ok(());
    }
    Err(Refusal::TooManyHoles(after.missing(Range::below(after.end())).take(NAMED_HOLES).collect()))
}

impl Shard {
    /// The usual case: a payment that starts where an account without holes ends.
    fn extend_solid(&mut self, key: AccountKey, range: Range) -> bool {
        match self.compact.get_mut(&key) {
            Some(compact) if compact.solid == range.start && compact.island.is_empty() => {
                compact.solid = range.end
            }
            Some(_) => return false,
            None if range.start == Offset(0) && !self.scattered.contains_key(&key) => {
                self.compact.insert(key, Compact { solid: range.end, island: Compact::NO_ISLAND });
            }
            None => return false,
        }
        true
    }

    fn add(&mut self, key: AccountKey, ranges: &[Range]) {
        self.update(key, |held| ranges.iter().for_each(|&range| held.insert(range)));
    }

    fn update<T>(&mut self, key: AccountKey, change: impl FnOnce(&mut RangeSet) -> T) -> T {
        let mut held = match self.compact.get(&key) {
            Some(compact) => RangeSet::from(vec![Range::below(compact.solid), compact.island]),
            None => self.scattered.remove(&key).unwrap_or_default(),
        };
        let outcome = change(&mut held);
        if let Some(compact) = Compact::of(&held) {
            self.compact.insert(key, compact);
        } else {
            self.compact.remove(&key);
            self.scattered.insert(key, held);
        }
        outcome
    }
}

impl Compact {
    const NO_ISLAND: Range = Range { start: Offset(0), end: Offset(0) };

    fn of(held: &RangeSet) -> Option<Self> {
        let (solid, rest) = match held.ranges() {
            [first, rest @ ..] if first.start == Offset(0) => (first.end, rest),
            all => (Offset(0), all),
        };
        (rest.len() <= 1).then(|| Self { solid, island: rest.first().copied().unwrap_or(Self::NO_ISLAND) })
    }
}
